//! A company's own tokens: JWTs (RFC 7519), checked against a set of public keys (RFC 7517).

mod numbers;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arc_swap::{ArcSwap, ArcSwapOption};
use aws_lc_rs::digest::{SHA256, digest};
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::jwk::{Jwk, PublicKeyUse};
use jsonwebtoken::{Algorithm, AlgorithmFamily, DecodingKey, Validation};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::sync::Notify;

use crate::protocol::renewals::Debts;
use crate::token::KeyId;
use crate::{Fault, Name, token};

/// A token may say that it begins this much later than the backend's clock shows.
const CLOCK_SKEW_S: u64 = 60;
const MAX_UNKNOWN_KEYS: usize = 16_384;
const MAX_RETIRED_IDS: usize = 256;
/// Each may cost a bad token one more signature.
const MAX_WITHDRAWN_KEYS: usize = 2;
/// A key that was sought in vain is sought in this many more fetches, and then forgotten.
const FETCHES_FOR_AN_ABSENT_KEY: u8 = 24;

/// Says which JWTs are accepted. Whoever fetches the keys passes them to [`Self::set_keys`].
#[derive(Debug)]
pub struct JwtVerifier {
    validation: Validation,
    claim: String,
    /// Stands for the issuer, audience and claim.
    terms: KeyId,
    /// `None` until a set has been read.
    keys: ArcSwapOption<Vec<Key>>,
    /// The last keys to have left the set.
    withdrawn: ArcSwap<Vec<Key>>,
    unknown: Mutex<Unknown>,
    wanted: Notify,
    pub(crate) debts: Debts,
}

#[derive(serde::Deserialize)]
struct KeySet {
    keys: Vec<Value>,
}

#[derive(Clone, Debug)]
struct Key {
    id: Option<String>,
    /// Stands for the key, and for the issuer, audience and claim that go with it.
    fingerprint: KeyId,
    algorithms: Vec<Algorithm>,
    key: DecodingKey,
}

/// The fingerprints of tokens whose keys the set lacks. A key may be published at any time and under
/// any ID, so a fetch speaks only for the tokens that came before it.
#[derive(Debug, Default)]
struct Unknown {
    new: HashSet<u64>,
    /// Named before the latest fetch began.
    sought: HashSet<u64>,
    /// Sought in vain, with the fetches that each has left.
    absent: HashMap<u64, u8>,
    /// The IDs that have left the set. All their tokens count as one, so that their phones soon get others.
    retired: Vec<String>,
    /// How many fetches have begun since one succeeded.
    tries: u32,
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
            terms: fingerprint(&json!([issuer, audience, claim])),
            keys: ArcSwapOption::empty(),
            withdrawn: ArcSwap::default(),
            debts: Debts::default(),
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
        unknown.tries = unknown.tries.saturating_add(1);
    }

    /// Replaces the keys with those of a JWKS, and gives how many it can use, which may be none.
    /// Then call [`Courier::review`](crate::Courier::review). After an error the old keys stay.
    pub fn set_keys(&self, jwks: &[u8]) -> serde_json::Result<usize> {
        let set: KeySet = serde_json::from_slice(jwks)?;
        let keys = Vec::from_iter(set.keys.iter().filter_map(|it| Key::read(it, self.terms)));
        let count = keys.len();
        let keys = Arc::new(keys);
        let former = self.keys.swap(Some(keys.clone())).unwrap_or_default();
        let unknown = &mut *self.unknown.lock();
        let earlier = self.withdrawn.load_full();
        let has_left = |key: &&Key| keys.iter().all(|it| it.fingerprint != key.fingerprint);
        let withdrawn = former.iter().chain(earlier.iter()).filter(has_left);
        let withdrawn = Vec::from_iter(withdrawn.take(MAX_WITHDRAWN_KEYS).cloned());
        self.withdrawn.store(withdrawn.into());
        let retired = &mut unknown.retired;
        retired.splice(..0, former.iter().filter_map(|it| it.id.clone()));
        retired.retain(|id| keys.iter().all(|it| it.id.as_ref() != Some(id)));
        retired.truncate(MAX_RETIRED_IDS);
        let is_new = |key: &Key| former.iter().all(|it| it.fingerprint != key.fingerprint);
        // A new key may be the one that was sought. A token that still lacks its own asks again.
        let has_news = keys.iter().any(is_new);
        let fetches = if has_news {
            1
        } else {
            FETCHES_FOR_AN_ABSENT_KEY
        };
        if has_news || unknown.absent.len() > MAX_UNKNOWN_KEYS {
            unknown.absent.clear();
        }
        unknown.tries = 0;
        unknown.absent.values_mut().for_each(|left| *left -= 1);
        let sought = unknown.sought.drain();
        (unknown.absent).extend(sought.map(|id| (id, fetches)));
        unknown.absent.retain(|_, left| *left > 0);
        if !unknown.absent.is_empty() {
            self.wanted.notify_one();
        }
        Ok(count)
    }

    pub(crate) fn claim(&self) -> &str {
        &self.claim
    }

    /// Whether it has had a set, even an empty one.
    pub fn has_keys(&self) -> bool {
        self.keys.load().is_some()
    }

    /// Whether the key is known to be no longer accepted.
    pub(crate) fn has_withdrawn(&self, key: KeyId) -> bool {
        !key.has_terms(self.terms)
            || (self.keys.load().as_ref())
                .is_some_and(|all| all.iter().all(|it| it.fingerprint != key))
    }

    #[cfg(test)]
    fn verify(&self, token: &str, now_s: u64) -> Result<(Name, u64), Fault> {
        Ok(self.prove(token, now_s)?.0)
    }

    /// Gives the driver and the expiry, and the key that they rest on.
    pub(crate) fn prove(&self, token: &str, now_s: u64) -> Result<((Name, u64), KeyId), Fault> {
        let (expected, jwt) = token::split_jwt(token);
        let header = jsonwebtoken::decode_header(jwt).map_err(|_| Fault::InvalidToken)?;
        let keys = self.keys.load();
        let is_named = |it: &&Key| header.kid.is_none() || it.id.is_none() || it.id == header.kid;
        let mut is_signed = false;
        let named = || keys.iter().flat_map(|it| it.iter()).filter(is_named);
        let decode = |key: &Key| {
            let mut validation = self.validation.clone();
            validation.algorithms.clone_from(&key.algorithms);
            jsonwebtoken::decode::<Value>(jwt, &key.key, &validation)
        };
        let signed = named().find_map(|key| {
            let decoded = decode(key).inspect_err(|error| {
                use ErrorKind::*;
                is_signed |= matches!(
                    error.kind(),
                    InvalidIssuer
                        | InvalidAudience
                        | MissingRequiredClaim(_)
                        | InvalidClaimFormat(_)
                        | Json(_)
                );
                tracing::debug!(%error, "refused a JWT")
            });
            Some((decoded.ok()?.claims, key.fingerprint))
        });
        let Some((claims, key)) = signed else {
            let is_hopeless = is_signed || AlgorithmFamily::Hmac.algorithms().contains(&header.alg);
            // If no key would make it good, its phone should get another at once.
            let expiry_s = token::claims_of(jwt).and_then(|it| it["exp"].as_f64());
            let withdrawn = self.withdrawn.load();
            let mut former = withdrawn.iter().filter(is_named);
            return Err(match expiry_s.filter(|_| !is_hopeless) {
                None => Fault::InvalidToken,
                Some(expiry_s) if expiry_s as u64 <= now_s => Fault::ExpiredToken,
                // Its key is not a new one, but the one whose place another has taken.
                Some(_) if named().next().is_some() && former.any(|it| decode(it).is_ok()) => {
                    self.wanted.notify_one();
                    Fault::InvalidToken
                }
                Some(_) => self.seek(jwt, header.kid.as_ref()),
            });
        };
        let driver = token::name_in(&claims[&self.claim]).ok_or(Fault::InvalidToken)?;
        let time = |name: &str| match &claims[name] {
            Value::Null => Some(0.0),
            time => time.as_f64(),
        };
        let (Some(start_s), Some(expiry_s)) = (time("nbf"), time("exp")) else {
            return Err(Fault::InvalidToken);
        };
        if start_s as u64 > now_s + CLOCK_SKEW_S || !claims["iss"].is_string() {
            return Err(Fault::InvalidToken);
        }
        if expected.is_some_and(|it| it != driver) {
            return Err(Fault::OtherDriver);
        }
        (now_s < expiry_s as u64)
            .then_some(((driver, expiry_s as u64), key))
            .ok_or(Fault::ExpiredToken)
    }

    /// A phone is asked to come again unless the latest fetch has shown that there is no such key.
    fn seek(&self, jwt: &str, key_id: Option<&String>) -> Fault {
        let mut unknown = self.unknown.lock();
        let retired = key_id.filter(|it| unknown.retired.contains(it));
        let id = token::fingerprint(retired.map_or(jwt, |it| it).as_bytes());
        self.wanted.notify_one();
        if unknown.absent.contains_key(&id) && unknown.tries <= 1 {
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
    fn read(listed: &Value, terms: KeyId) -> Option<Self> {
        let Some(listed) = &numbers::mend(listed) else {
            tracing::warn!(kid = %listed["kid"], "skipped a key of JWTs that is malformed, too short or of an unknown kind");
            return None;
        };
        let jwk: Jwk = serde_json::from_value(listed.clone()).ok()?;
        let key = DecodingKey::from_jwk(&jwk).ok()?;
        let mut algorithms = key.family().algorithms().to_vec();
        if let Some(stated) = listed["alg"].as_str() {
            algorithms.retain(|it| stated.parse().ok() == Some(*it));
        }
        let signs = matches!(
            jwk.common.public_key_use,
            None | Some(PublicKeyUse::Signature)
        ) && (listed["key_ops"].as_array())
            .is_none_or(|uses| uses.iter().any(|it| it == "verify" || it == "sign"));
        let is_usable = signs && key.family() != AlgorithmFamily::Hmac && !algorithms.is_empty();
        is_usable.then_some(Self {
            fingerprint: fingerprint(&json!(jwk.algorithm)).under(terms),
            id: jwk.common.key_id,
            algorithms,
            key,
        })
    }
}

fn fingerprint(value: &Value) -> KeyId {
    KeyId::from_digest(digest(&SHA256, value.to_string().as_bytes()))
}

#[cfg(test)]
mod tests {
    use base64::Engine;
    use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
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
            json!({"nbf": "1100"}),
            json!({"nbf": [0]}),
            json!({"iss": ["other", "login"]}),
            json!({"name": null}),
            json!({"name": ""}),
        ];
        let forgers = [new_key("a").0, EncodingKey::from_secret(&[0; 32]).unwrap()];
        let mut bad = Vec::from_iter(changed.iter().map(|it| sign(&key, "a", it)));
        bad.extend(forgers.iter().map(|it| sign(it, "a", &json!({}))));
        bad.extend([sent(None), good[..=good.rfind('.').unwrap()].into()]);
        // A wrong signature may be a new key's, until the set has been fetched again.
        for token in [&bad[changed.len()], bad.last().unwrap()] {
            assert_eq!(verifier.verify(token, 1000), Err(Fault::Busy));
        }
        verifier.begin_fetch();
        verifier.set_keys(&jwks).unwrap();
        for token in bad {
            assert_eq!(
                verifier.verify(&token, 1000).map_err(Fault::code),
                Err(Fault::InvalidToken.code()),
                "{token}"
            );
        }
    }

    #[test]
    fn a_key_is_withdrawn_by_any_set_without_it_and_by_other_terms() {
        let (verifier, (key, jwks)) = (JwtVerifier::new("login", "homing", "sub"), new_key("a"));
        verifier.set_keys(&jwks).unwrap();
        let (_, key) = verifier.prove(&sign(&key, "a", &json!({})), 0).unwrap();
        let for_secrets = String::from_utf8(jwks.clone()).unwrap();
        let for_secrets = for_secrets.replace(r#""crv""#, r#""key_ops":["encrypt"],"crv""#);
        for (set, is_withdrawn) in [
            (&br#"{"error": "busy"}"#[..], false),
            (br#"{"keys": []}"#, true),
            (&jwks, false),
            (&new_key("a").1, true),
            (for_secrets.as_bytes(), true),
        ] {
            _ = verifier.set_keys(set);
            assert_eq!(verifier.has_withdrawn(key), is_withdrawn);
        }
        for terms in [
            "login homing sub",
            "x homing sub",
            "login x sub",
            "login homing x",
        ] {
            let words = Vec::from_iter(terms.split(' '));
            let other = JwtVerifier::new(words[0], words[1], words[2]);
            assert_eq!(other.has_withdrawn(key), words.contains(&"x"));
            other.set_keys(&jwks).unwrap();
            assert_eq!(other.has_withdrawn(key), words.contains(&"x"));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_key_under_an_old_id_starts_a_fetch() {
        let verifier = JwtVerifier::new("login", "homing", "sub");
        let [(_, old), (key, _)] = ["a", "a"].map(new_key);
        verifier.set_keys(&old).unwrap();
        assert_eq!(
            verifier.verify(&sign(&key, "a", &json!({})), 0),
            Err(Fault::Busy)
        );
        let wanted = tokio::time::timeout(Default::default(), verifier.wants_keys());
        assert!(wanted.await.is_ok());
    }

    #[test]
    fn a_key_is_not_called_unknown_by_a_stale_fetch() {
        let [(_, old), (key, _)] = ["a", "b"].map(new_key);
        let token = sign(&key, "b", &json!({}));
        for (later, count) in [(&old[..], FETCHES_FOR_AN_ABSENT_KEY), (b"503", 2)] {
            let verifier = JwtVerifier::new("login", "homing", "sub");
            let fetch = |jwks| (verifier.begin_fetch(), verifier.set_keys(jwks)).0;
            assert_eq!(verifier.verify(&token, 2000), Err(Fault::ExpiredToken));
            assert_eq!(verifier.verify(&token, 0), Err(Fault::Busy));
            fetch(&old);
            assert_eq!(verifier.verify(&token, 0), Err(Fault::InvalidToken));
            (0..count).for_each(|_| fetch(later));
            assert_eq!(verifier.verify(&token, 0), Err(Fault::Busy));
        }
    }

    #[test]
    fn one_fetch_refuses_all_the_tokens_of_a_withdrawn_key_but_not_of_an_unknown_one() {
        let verifier = JwtVerifier::new("login", "homing", "sub");
        let [(key, old), (_, new)] = ["a", "b"].map(new_key);
        let verify = |id, sub| verifier.verify(&sign(&key, id, &json!({"sub": sub})), 0);
        verifier.set_keys(&old).unwrap();
        verifier.set_keys(&new).unwrap();
        assert_eq!(
            ["a", "c"].map(|it| verify(it, "ann")),
            [Fault::Busy; 2].map(Err)
        );
        verifier.begin_fetch();
        verifier.set_keys(&new).unwrap();
        assert_eq!(
            ["a", "c"].map(|it| verify(it, "bob")),
            [Fault::InvalidToken, Fault::Busy].map(Err)
        );
    }

    #[test]
    fn a_replaced_keys_token_is_refused_with_no_fetch_until_that_key_is_back() {
        let verifier = JwtVerifier::new("login", "homing", "sub");
        let [(first, old), (_, new), (third, _)] = ["a", "a", "a"].map(new_key);
        let verify = |key| verifier.verify(&sign(key, "a", &json!({})), 0).map(drop);
        for jwks in [&old, &new, &new, &new, &new] {
            verifier.set_keys(jwks).unwrap();
        }
        assert_eq!(verify(&first), Err(Fault::InvalidToken));
        assert_eq!(verify(&third), Err(Fault::Busy));
        verifier.set_keys(&old).unwrap();
        assert_eq!(verify(&first), Ok(()));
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
        let token = sign(&key, "b", &json!({}));
        let verify = || verifier.verify(&token, 0).map(drop);
        for jwks in [&b"{}"[..], &old] {
            verifier.begin_fetch();
            verifier.begin_fetch();
            assert_eq!(verify(), Err(Fault::Busy));
            _ = verifier.set_keys(jwks);
            assert_eq!(verify(), Err(Fault::Busy));
        }
        for (jwks, outcome) in [
            (&old[..], Err(Fault::InvalidToken)),
            (&new, Ok(())),
            (b"[]", Ok(())),
        ] {
            verifier.begin_fetch();
            _ = verifier.set_keys(jwks);
            assert_eq!(verify(), outcome);
        }
    }
}
