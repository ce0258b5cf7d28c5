//! Signed driver tokens: `v1.DRIVER.EXPIRY.MAC`.
//!
//! One with topics is `v1.DRIVER.EXPIRY.TOPIC~TOPIC~MAC`. No app reads the last part, so every release carries it.
//!
//! A company's JWT travels as `jwt.DRIVER.JWT`. The app and the backend are each told which claim names
//! the driver, and the backend checks that both have found the same one.

use aws_lc_rs::{digest, hmac};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use serde_json::Value;
use thin_vec::ThinVec;
use zeroize::Zeroizing;

use crate::Name;

/// A token with the longest name has 154 bytes. A much longer one would not fit in a hello.
const MAX_TOKEN_BYTES: usize = 500;
pub(crate) const MAX_JWT_BYTES: usize = 8192;
/// The claim of a JWT that names its driver, unless another is chosen.
pub(crate) const SUBJECT: &str = "sub";
/// A token's further topics are ignored.
pub const MAX_TOPICS: usize = 16;

/// Signs and verifies driver tokens. The company's login service and the backends share it.
#[derive(Clone, Debug)]
pub struct TokenKey(hmac::Key, KeyId);

/// Tells which key signed a session's token, without keeping the token.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct KeyId([u8; 7]);

impl KeyId {
    pub fn from_digest(digest: impl AsRef<[u8]>) -> Self {
        Self(*digest.as_ref().first_chunk().expect("a digest is longer"))
    }

    pub fn fingerprint(self) -> u64 {
        self.0.iter().fold(0, |all, &it| all << 8 | u64::from(it))
    }

    #[cfg(feature = "server")]
    pub fn from_fingerprint(fingerprint: u64) -> Self {
        Self::from_digest(&fingerprint.to_be_bytes()[1..])
    }

    /// The same key under these terms, which [`Self::has_terms`] can tell without the key.
    #[cfg(feature = "server")]
    pub fn under(mut self, terms: Self) -> Self {
        self.0[..3].copy_from_slice(&terms.0[..3]);
        self
    }

    #[cfg(feature = "server")]
    pub fn has_terms(self, terms: Self) -> bool {
        self == self.under(terms)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TokenError {
    #[error("the token is not of the form v1.DRIVER.EXPIRY.MAC")]
    Malformed,
    #[error("the token was not signed with this key")]
    WrongSignature,
    #[error("the token has expired")]
    Expired,
}

impl TokenKey {
    pub fn new(secret: &[u8; 32]) -> Self {
        let key = hmac::Key::new(hmac::HMAC_SHA256, secret);
        let id = KeyId::from_digest(hmac::sign(&key, b"key ID"));
        Self(key, id)
    }

    /// Names the key, and does not reveal it.
    pub fn fingerprint(&self) -> u64 {
        self.1.fingerprint()
    }

    pub(crate) fn id(&self) -> KeyId {
        self.1
    }

    /// Reads a key file: one key on each line, as 64 hexadecimal digits. It must hold at least one.
    pub fn parse_all(file: &[u8]) -> Option<Vec<Self>> {
        let lines = file.split(u8::is_ascii_whitespace);
        let keys = lines.filter(|line| !line.is_empty()).map(|line| {
            let mut secret = Zeroizing::new([0; 32]);
            hex::decode_to_slice(line, &mut *secret).ok()?;
            Some(Self::new(&secret))
        });
        keys.collect::<Option<Vec<_>>>()
            .filter(|keys| !keys.is_empty())
    }

    /// A token that opens sessions for `driver` until `expiry_s`, in Unix time.
    pub fn sign(&self, driver: &Name, expiry_s: u64) -> String {
        (self.sign_with_topics(driver, expiry_s, &[])).expect("any name fits")
    }

    /// The same, for a driver whom updates to these topics are to reach. `None` if they are too many or too long.
    pub fn sign_with_topics(
        &self,
        driver: &Name,
        expiry_s: u64,
        topics: &[Name],
    ) -> Option<String> {
        let mut token = format!("v1.{}.{expiry_s}.", BASE64.encode(driver.as_bytes()));
        token.extend(topics.iter().map(|it| BASE64.encode(it.as_bytes()) + "~"));
        let mac = hmac::sign(&self.0, &token.as_bytes()[..token.len() - 1]);
        BASE64.encode_string(mac, &mut token);
        (token.len() <= MAX_TOKEN_BYTES && topics.len() <= MAX_TOPICS).then_some(token)
    }

    pub fn verify(&self, token: &str, now_s: u64) -> Result<Name, TokenError> {
        let (claim, last) = token.rsplit_once('.').ok_or(TokenError::Malformed)?;
        let (signed, mac) = match last.contains('~') {
            true => token.rsplit_once('~').expect("it has one"),
            false => (claim, last),
        };
        let mac = BASE64.decode(mac).map_err(|_| TokenError::Malformed)?;
        hmac::verify(&self.0, signed.as_bytes(), &mac).map_err(|_| TokenError::WrongSignature)?;
        let (driver, expiry_s) = parse_claim(claim).ok_or(TokenError::Malformed)?;
        if now_s >= expiry_s {
            return Err(TokenError::Expired);
        }
        Ok(driver)
    }
}

/// The driver and the expiry that a token names, whoever signed it.
pub(crate) fn claim(token: &str) -> Option<(Name, u64)> {
    let (claim, _) = token.rsplit_once('.')?;
    parse_claim(claim).filter(|_| token.len() <= MAX_TOKEN_BYTES)
}

/// The topics that a token in a hello names, whoever signed it. A JWT has a list or one name in its claim `topics`.
pub(crate) fn topics(token: &str) -> ThinVec<Name> {
    if claim(token).is_some() {
        let listed = token.rsplit('.').next().and_then(|it| it.rsplit_once('~'));
        let topics = listed.into_iter().flat_map(|it| it.0.split('~'));
        let named = topics.filter_map(|it| Name::from_bytes(&BASE64.decode(it).ok()?).ok());
        return named.take(MAX_TOPICS).collect();
    }
    let claims = claims_of(split_jwt(token).1).unwrap_or_default();
    let listed = claims["topics"].as_array();
    let topics = listed.map_or(std::slice::from_ref(&claims["topics"]), Vec::as_slice);
    topics.iter().filter_map(name_in).take(MAX_TOPICS).collect()
}

/// The driver whom a token in a hello names, whoever signed it.
pub(crate) fn bearer(token: &str) -> Option<Name> {
    split_jwt(token)
        .0
        .or_else(|| Some(prepare(token, SUBJECT)?.0))
}

/// Gives the driver whom an app's token names, and the token as a hello carries it. A JWT names its
/// driver in `naming_claim`.
pub(crate) fn prepare(token: &str, naming_claim: &str) -> Option<(Name, String)> {
    if let Some((driver, _)) = claim(token) {
        return Some((driver, token.into()));
    }
    let driver = name_in(&claims_of(token)?[naming_claim])?;
    let carried = format!("jwt.{}.{token}", BASE64.encode(driver.as_bytes()));
    (token.len() <= MAX_JWT_BYTES).then_some((driver, carried))
}

pub(crate) fn is_jwt(token: &str) -> bool {
    token.len() <= MAX_JWT_BYTES && claims_of(token).is_some()
}

/// Each claim of a JWT that could be a driver's name.
#[cfg(feature = "client")]
pub(crate) fn names_in(token: &str) -> Vec<(String, Name)> {
    let Some(Value::Object(claims)) = claims_of(token).filter(|_| is_jwt(token)) else {
        return Vec::new();
    };
    let named = |(claim, value)| Some((claim, name_in(&value)?));
    claims.into_iter().filter_map(named).collect()
}

/// A JWT's claims, whoever signed it.
pub(crate) fn claims_of(jwt: &str) -> Option<Value> {
    let [_, claims, _] = Vec::from_iter(jwt.split('.')).try_into().ok()?;
    serde_json::from_slice(&BASE64.decode(claims).ok()?).ok()
}

/// Takes off the driver that [`prepare`] has put before a JWT, if it has.
pub(crate) fn split_jwt(token: &str) -> (Option<Name>, &str) {
    let split = || {
        let (driver, jwt) = token.strip_prefix("jwt.")?.split_once('.')?;
        Some((
            Some(Name::from_bytes(&BASE64.decode(driver).ok()?).ok()?),
            jwt,
        ))
    };
    split().unwrap_or((None, token))
}

pub(crate) fn name_in(claim: &Value) -> Option<Name> {
    match claim {
        Value::String(text) => text.parse().ok(),
        _ => claim.as_u64()?.to_string().parse().ok(),
    }
}

/// What a backend's verdict names a token by.
pub(crate) fn fingerprint(token: &[u8]) -> u64 {
    bytes::Buf::get_u64(&mut digest::digest(&digest::SHA256, token).as_ref())
}

fn parse_claim(claim: &str) -> Option<(Name, u64)> {
    let (driver, expiry_s) = claim.strip_prefix("v1.")?.split_once('.')?;
    let driver = Name::from_bytes(&BASE64.decode(driver).ok()?).ok()?;
    Some((driver, expiry_s.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Made with Python's `hmac` and `base64`, as the manual describes.
    const SAMPLE: &str = "v1.ZHJpdmVyLTE3.2000000000.JQWT4LnPXm-WiKbl2xeijHGb2wV-Qo3YXjh8JU-zWC8";

    #[test]
    fn topics_are_signed_with_the_rest_and_hidden_from_no_backend() {
        let (key, driver) = (TokenKey::new(&[7; 32]), Name::from(17));
        let named = ["depot.7", "~ é"].map(|it| it.parse().unwrap());
        let token = key.sign_with_topics(&driver, 9, &named).unwrap();
        assert_eq!(key.verify(&token, 0), Ok(driver.clone()));
        assert_eq!(
            (claim(&token), &topics(&token)[..]),
            (Some((driver.clone(), 9)), &named[..])
        );

        let plain = key.sign(&driver, 9);
        assert!(topics(&plain).is_empty());
        let (start, mac) = plain.rsplit_once('.').unwrap();
        let other_mac = token.rsplit('~').next().unwrap();
        for forged in [
            format!("{start}.ZGVwb3QuNw~{mac}"),
            format!("{start}.~{mac}"),
            format!("{start}~{mac}"),
            format!("{start}.ZGVwb3QuNw~{other_mac}"),
            format!("{start}.{other_mac}"),
            token.replace('~', "."),
        ] {
            assert!(key.verify(&forged, 0).is_err(), "{forged}");
        }
        let long = vec!["a".repeat(64).parse().unwrap(); 6];
        assert_eq!(key.sign_with_topics(&driver, 9, &long), None);
    }

    #[test]
    fn a_jwt_has_a_list_of_topics_or_one() {
        for (claims, expected) in [
            (r#"{"topics": ["a", 7, {}, ""]}"#, &["a", "7"][..]),
            (r#"{"topics": "a b"}"#, &["a b"]),
            ("{}", &[]),
            ("[]", &[]),
        ] {
            let jwt = format!("e30.{}.c2ln", BASE64.encode(claims));
            for token in [format!("jwt.YW5u.{jwt}"), jwt] {
                assert!(
                    topics(&token)
                        .iter()
                        .map(Name::as_str)
                        .eq(expected.iter().copied())
                );
            }
        }
    }

    #[test]
    fn a_token_from_another_implementation_is_valid_until_its_expiry() {
        let key = TokenKey::new(&[7; 32]);
        let driver: Name = "driver-17".parse().unwrap();
        assert_eq!(key.sign(&driver, 2_000_000_000), SAMPLE);
        assert_eq!(key.verify(SAMPLE, 1_999_999_999), Ok(driver));
        assert_eq!(key.verify(SAMPLE, 2_000_000_000), Err(TokenError::Expired));
    }

    #[test]
    fn a_key_file_holds_one_key_or_more_and_nothing_else() {
        let (old, new) = ("07".repeat(32), "08".repeat(32));
        let keys = TokenKey::parse_all(format!("{new}\r\n\n{old}\n").as_bytes()).unwrap();
        let accepts = keys.iter().map(|key| key.verify(SAMPLE, 0).is_ok());
        assert_eq!(accepts.collect::<Vec<_>>(), [false, true]);
        for file in ["", "\n", &old[1..], &old.repeat(2), &format!("{old}\nx")] {
            assert!(TokenKey::parse_all(file.as_bytes()).is_none(), "{file}");
        }
    }

    #[test]
    fn any_changed_character_or_another_key_is_refused() {
        let key = TokenKey::new(&[7; 32]);
        for at in 0..SAMPLE.len() {
            let mut token = SAMPLE.as_bytes().to_vec();
            token[at] ^= 1;
            assert!(key.verify(str::from_utf8(&token).unwrap(), 0).is_err());
        }
        let other = TokenKey::new(&[8; 32]);
        assert_eq!(other.verify(SAMPLE, 0), Err(TokenError::WrongSignature));
    }
}
