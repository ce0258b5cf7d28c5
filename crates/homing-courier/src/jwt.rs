//! A company's own tokens: JWTs (RFC 7519), checked against a set of public keys (RFC 7517).

use std::collections::HashSet;

use arc_swap::ArcSwap;
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use jsonwebtoken::jwk::{AlgorithmParameters, Jwk, PublicKeyUse};
use jsonwebtoken::{Algorithm, AlgorithmFamily, DecodingKey, Validation};
use parking_lot::Mutex;
use serde_json::Value;
use tokio::sync::Notify;

use crate::{Fault, Name, token};

/// A token may say that it begins this much later than the backend's clock shows.
const CLOCK_SKEW_S: u64 = 60;
const MAX_UNKNOWN_KEYS: usize = 256;

/// Says which JWTs are accepted. Whoever fetches the keys passes them to [`Self::set_keys`].
#[derive(Debug)]
pub struct JwtVerifier {
    validation: Validation,
    claim: String,
    keys: ArcSwap<Vec<Key>>,
    unknown: Mutex<Unknown>,
    wanted: Notify,
}

#[derive(Debug)]
struct Key {
    id: Option<String>,
    algorithms: Vec<Algorithm>,
    key: DecodingKey,
}

/// The IDs of keys that tokens have named, and that the set lacks.
#[derive(Debug, Default)]
struct Unknown {
    new: HashSet<String>,
    /// Named before the latest fetch began.
    sought: HashSet<String>,
    /// Sought in vain.
    absent: HashSet<String>,
}

impl JwtVerifier {
    /// `claim` is the one that holds the driver's name, such as `sub`.
    pub fn new(issuer: &str, audience: &str, claim: &str) -> Self {
        let mut validation = Validation::default();
        validation.set_issuer(&[issuer]);
        validation.set_audience(&[audience]);
        validation.set_required_spec_claims(&["exp", "iss", "aud"]);
        // The session's own clock judges the times.
        validation.validate_exp = false;
        Self {
            validation,
            claim: claim.into(),
            keys: ArcSwap::default(),
            unknown: Mutex::default(),
            wanted: Notify::new(),
        }
    }

    /// Returns once a token may have a key that is newer than the set.
    pub async fn wants_keys(&self) {
        self.wanted.notified().await;
    }

    /// Call it before each fetch, so that only tokens from before then are refused for its outcome.
    pub fn begin_fetch(&self) {
        let unknown = &mut *self.unknown.lock();
        unknown.sought = std::mem::take(&mut unknown.new);
    }

    /// Replaces the keys with those of a JWKS, and gives how many it can use. If none, the old ones stay.
    pub fn set_keys(&self, jwks: &[u8]) -> serde_json::Result<usize> {
        let set: Value = serde_json::from_slice(jwks)?;
        let listed = set["keys"].as_array().into_iter().flatten();
        let keys = Vec::from_iter(listed.filter_map(Key::read));
        let count = keys.len();
        if count > 0 {
            self.keys.store(keys.into());
            let unknown = &mut *self.unknown.lock();
            if unknown.absent.len() > MAX_UNKNOWN_KEYS {
                unknown.absent.clear();
            }
            unknown.absent.extend(unknown.sought.drain());
        }
        Ok(count)
    }

    pub fn has_keys(&self) -> bool {
        !self.keys.load().is_empty()
    }

    /// Gives the driver and the expiry.
    pub(crate) fn verify(&self, token: &str, now_s: u64) -> Result<(Name, u64), Fault> {
        let (expected, jwt) = token::split_jwt(token);
        let header = jsonwebtoken::decode_header(jwt).map_err(|_| Fault::InvalidToken)?;
        let keys = self.keys.load();
        let is_named = |it: &&Key| header.kid.is_none() || it.id.is_none() || it.id == header.kid;
        let mut named = keys.iter().filter(is_named).peekable();
        if named.peek().is_none() {
            return Err(self.seek(header.kid.clone().unwrap_or_default()));
        }
        let claims = named.find_map(|key| {
            let mut validation = self.validation.clone();
            validation.algorithms.clone_from(&key.algorithms);
            let decoded = jsonwebtoken::decode::<Value>(jwt, &key.key, &validation);
            Some(
                decoded
                    .inspect_err(|error| tracing::debug!(%error, "refused a JWT"))
                    .ok()?
                    .claims,
            )
        });
        let Some(claims) = claims else {
            // A new key may have its forerunner's ID, or none.
            self.wanted.notify_one();
            return Err(Fault::InvalidToken);
        };
        let driver = token::name_in(&claims[&self.claim]).ok_or(Fault::InvalidToken)?;
        let [start_s, expiry_s] =
            ["nbf", "exp"].map(|it| claims[it].as_f64().unwrap_or(0.0) as u64);
        if start_s > now_s + CLOCK_SKEW_S || expected.is_some_and(|it| it != driver) {
            return Err(Fault::InvalidToken);
        }
        (now_s < expiry_s)
            .then_some((driver, expiry_s))
            .ok_or(Fault::ExpiredToken)
    }

    /// A phone is asked to come again until a fetch has shown that there is no such key.
    fn seek(&self, id: String) -> Fault {
        let mut unknown = self.unknown.lock();
        self.wanted.notify_one();
        if unknown.absent.contains(&id) {
            return Fault::InvalidToken;
        }
        if unknown.new.len() < MAX_UNKNOWN_KEYS {
            unknown.new.insert(id);
        }
        Fault::Busy
    }
}

impl Key {
    /// Gives `None` for anything but a public key for signatures.
    fn read(listed: &Value) -> Option<Self> {
        let mut jwk: Jwk = serde_json::from_value(listed.clone()).ok()?;
        // Java writes a modulus with a leading zero (RFC 7518, 6.3.1.1), under which nothing verifies.
        if let AlgorithmParameters::RSA(rsa) = &mut jwk.algorithm
            && let Ok([0, modulus @ ..]) = BASE64.decode(&rsa.n).as_deref()
        {
            rsa.n = BASE64.encode(modulus);
        }
        let key = DecodingKey::from_jwk(&jwk).ok()?;
        let mut algorithms = key.family().algorithms().to_vec();
        if let Some(stated) = listed["alg"].as_str() {
            algorithms.retain(|it| stated.parse().ok() == Some(*it));
        }
        let signs = matches!(
            jwk.common.public_key_use,
            None | Some(PublicKeyUse::Signature)
        );
        let is_usable = signs && key.family() != AlgorithmFamily::Hmac && !algorithms.is_empty();
        is_usable.then_some(Self {
            id: jwk.common.key_id,
            algorithms,
            key,
        })
    }
}

#[cfg(test)]
mod tests {
    use jsonwebtoken::{EncodingKey, Header};
    use serde_json::json;

    use super::*;

    /// A signing key, and a JWKS with its public half.
    fn new_key(id: &str) -> (EncodingKey, Vec<u8>) {
        let pair = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
        let key = EncodingKey::from_ec_der(&pair.serialize_der());
        let [x, y] = [1..33, 33..65].map(|it| BASE64.encode(&pair.public_key_raw()[it]));
        let public = json!({"kty": "EC", "crv": "P-256", "kid": id, "x": x, "y": y});
        let secret = json!({"kty": "oct", "kid": id, "k": "A".repeat(43)});
        (
            key,
            json!({"keys": [{"kty": "new"}, secret, public]})
                .to_string()
                .into(),
        )
    }

    fn sign(key: &EncodingKey, id: &str, changes: &Value) -> String {
        let mut claims = json!({"iss": "login", "aud": ["x", "homing"], "exp": 2000, "sub": "7f", "name": "ann"});
        let fields = claims.as_object_mut().unwrap();
        fields.extend(changes.as_object().unwrap().clone());
        fields.retain(|_, it| !it.is_null());
        let mut header = Header::new(key.family().algorithms()[0]);
        header.kid = Some(id.into());
        jsonwebtoken::encode(&header, &claims, key).unwrap()
    }

    #[test]
    fn every_claim_and_the_signature_must_be_right() {
        let (verifier, (key, jwks)) = (JwtVerifier::new("login", "homing", "name"), new_key("a"));
        assert_eq!(verifier.set_keys(&jwks).unwrap(), 1);
        let (good, ann) = (sign(&key, "a", &json!({})), "ann".parse::<Name>().unwrap());
        let sent = |driver: Option<&Name>| token::prepare(&good, driver).unwrap().1;
        for token in [&good, &sent(Some(&ann))] {
            assert_eq!(verifier.verify(token, 1999), Ok((ann.clone(), 2000)));
        }
        assert_eq!(verifier.verify(&good, 2000), Err(Fault::ExpiredToken));

        let changed = [
            json!({"iss": "other"}),
            json!({"iss": null}),
            json!({"aud": "other"}),
            json!({"aud": null}),
            json!({"exp": null}),
            json!({"nbf": 1100}),
            json!({"name": null}),
            json!({"name": ""}),
        ];
        let forgers = [new_key("a").0, EncodingKey::from_secret(&[0; 32]).unwrap()];
        let mut bad = Vec::from_iter(changed.iter().map(|it| sign(&key, "a", it)));
        bad.extend(forgers.iter().map(|it| sign(it, "a", &json!({}))));
        bad.extend([sent(None), good[..=good.rfind('.').unwrap()].into()]);
        for token in bad {
            assert_eq!(
                verifier.verify(&token, 1000),
                Err(Fault::InvalidToken),
                "{token}"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_key_under_an_old_id_starts_a_fetch() {
        let verifier = JwtVerifier::new("login", "homing", "sub");
        let [(_, old), (key, _)] = ["a", "a"].map(new_key);
        verifier.set_keys(&old).unwrap();
        assert!(verifier.verify(&sign(&key, "a", &json!({})), 0).is_err());
        let wanted = tokio::time::timeout(Default::default(), verifier.wants_keys());
        assert!(wanted.await.is_ok());
    }

    #[test]
    fn a_modulus_may_have_a_leading_zero() {
        use aws_lc_rs::signature::{KeyPair, RSA_PKCS1_SHA256};
        use aws_lc_rs::{rand::SystemRandom, rsa};

        let pair = rsa::KeyPair::generate(rsa::KeySize::Rsa2048).unwrap();
        let claims = json!({"iss": "login", "aud": "homing", "exp": 2000, "sub": "ann"});
        let parts = [json!({"alg": "RS256"}), claims].map(|it| BASE64.encode(it.to_string()));
        let (text, mut signature) = (parts.join("."), [0; 256]);
        let random = SystemRandom::new();
        (pair.sign(&RSA_PKCS1_SHA256, &random, text.as_bytes(), &mut signature)).unwrap();
        let token = format!("{text}.{}", BASE64.encode(signature));
        let modulus = pair.public_key().modulus();
        for zeros in [&[][..], &[0]] {
            let n = BASE64.encode([zeros, modulus.big_endian_without_leading_zero()].concat());
            let jwks = json!({"keys": [{"kty": "RSA", "n": n, "e": "AQAB"}]}).to_string();
            let verifier = JwtVerifier::new("login", "homing", "sub");
            verifier.set_keys(jwks.as_bytes()).unwrap();
            assert!(verifier.verify(&token, 0).is_ok());
        }
    }

    #[test]
    fn no_damaged_token_panics_or_names_another_driver() {
        let (verifier, (key, jwks)) = (JwtVerifier::new("login", "homing", "sub"), new_key("a"));
        verifier.set_keys(&jwks).unwrap();
        let (driver, good) = token::prepare(&sign(&key, "a", &json!({})), None).unwrap();
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..5000 {
            let (mut token, at) = (good.clone(), random.usize(..good.len()));
            let end = good.len().min(at + random.usize(..4).pow(4));
            token.replace_range(at..end, random.choice(["", ".", "A", "é", "jwt."]).unwrap());
            _ = token::bearer(&token);
            assert!(
                verifier
                    .verify(&token, 0)
                    .ok()
                    .is_none_or(|it| it == (driver.clone(), 2000))
            );
        }
    }

    #[test]
    fn a_key_is_called_unknown_only_after_a_fetch_that_began_after_its_token_came() {
        let verifier = JwtVerifier::new("login", "homing", "sub");
        let [(_, old), (key, new)] = ["a", "b"].map(new_key);
        let verify = || verifier.verify(&sign(&key, "b", &json!({})), 0).map(drop);
        for jwks in [&b"{}"[..], &old] {
            verifier.begin_fetch();
            verifier.begin_fetch();
            assert_eq!(verify(), Err(Fault::Busy));
            verifier.set_keys(jwks).unwrap();
            assert_eq!(verify(), Err(Fault::Busy));
        }
        for (jwks, outcome) in [
            (&old[..], Err(Fault::InvalidToken)),
            (&new, Ok(())),
            (b"[]", Ok(())),
        ] {
            verifier.begin_fetch();
            verifier.set_keys(jwks).unwrap();
            assert_eq!(verify(), outcome);
        }
    }
}
