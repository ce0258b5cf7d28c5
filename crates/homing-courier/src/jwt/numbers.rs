//! The numbers of a public key, as login services really write them.

use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED, ECDSA_P384_SHA384_FIXED, ParsedPublicKey};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use serde_json::Value;

/// Gives the key as RFC 7518 would write it, or `None` if nothing could be verified with it.
pub fn mend(listed: &Value) -> Option<Value> {
    let mut key = listed.clone();
    let mut mend = |name: &str, width: usize| {
        let text = listed[name].as_str()?.replace('+', "-").replace('/', "_");
        let bytes = BASE64.decode(text.trim_end_matches('=')).ok()?;
        let digits = &bytes[bytes.iter().position(|&it| it != 0)?..];
        let number = [&vec![0; width.saturating_sub(digits.len())], digits].concat();
        key[name] = BASE64.encode(&number).into();
        Some(number)
    };
    let mut is_on = |curve, width| {
        let point = [vec![4], mend("x", width)?, mend("y", width)?].concat();
        Some(ParsedPublicKey::new(curve, point).is_ok())
    };
    let is_sound = match (listed["kty"].as_str()?, listed["crv"].as_str()) {
        ("EC", Some("P-256")) => is_on(&ECDSA_P256_SHA256_FIXED, 32)?,
        ("EC", Some("P-384")) => is_on(&ECDSA_P384_SHA384_FIXED, 48)?,
        ("OKP", Some("Ed25519")) => mend("x", 32)?.len() == 32,
        ("RSA", _) => (256..=1024).contains(&mend("n", 0)?.len()) && mend("e", 0)?.len() <= 5,
        _ => false,
    };
    // RFC 9864's name for it.
    if key["alg"] == "Ed25519" {
        key["alg"] = "EdDSA".into();
    }
    // Some write every member, and leave those empty that say nothing.
    let says_nothing = |it: &Value| it == "" || it.as_array().is_some_and(Vec::is_empty);
    key.as_object_mut()?.retain(|_, it| !says_nothing(it));
    is_sound.then_some(key)
}

#[cfg(test)]
mod tests {
    use base64::engine::general_purpose::STANDARD;
    use serde_json::json;

    use super::*;

    #[test]
    fn any_spelling_of_a_point_is_mended_and_one_off_its_curve_is_refused() {
        let write = |x: String, y: &[u8]| json!({"kty": "EC", "crv": "P-256", "x": x, "y": BASE64.encode(y)});
        let pairs = std::iter::repeat_with(|| {
            rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap()
        });
        let mut points = pairs.map(|it| it.public_key_raw().to_vec());
        let point = points.find(|it| it[1] == 0).unwrap();
        let (x, y) = point[1..].split_at(32);
        for spelt in [x, &x[1..], &[&[0], x].concat()] {
            for text in [BASE64.encode(spelt), STANDARD.encode(spelt)] {
                assert_eq!(mend(&write(text, y)), Some(write(BASE64.encode(x), y)));
            }
        }
        assert_eq!(mend(&write(BASE64.encode(x), x)), None);
    }

    #[test]
    fn a_short_modulus_and_what_is_no_key_are_refused() {
        let short = json!({"kty": "RSA", "n": BASE64.encode([255; 128]), "e": "AQAB"});
        for listed in [
            short,
            json!([]),
            json!("kty"),
            json!({"kty": "RSA", "n": ""}),
        ] {
            assert_eq!(mend(&listed), None);
        }
    }
}
