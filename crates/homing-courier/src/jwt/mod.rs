//! A company's own tokens: JWTs (RFC 7519), checked against a set of public keys (RFC 7517).

mod numbers;

use std::sync::Arc;

use arc_swap::{ArcSwap, ArcSwapOption};
use aws_lc_rs::digest::{SHA256, digest};
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::jwk::{Jwk, PublicKeyUse};
use jsonwebtoken::{Algorithm, AlgorithmFamily, DecodingKey, Validation};
use serde_json::{Value, json};
use tokio::sync::{Notify, watch};

use crate::protocol::renewals::Debts;
use crate::token::KeyId;
use crate::{Fault, Name, token};

/// A token may say that it begins this much later than the backend's clock shows.
const CLOCK_SKEW_S: u64 = 60;
/// Each may cost a bad token one more signature.
const MAX_WITHDRAWN_KEYS: usize = 2;

/// Says which JWTs are accepted. Whoever fetches the keys passes them to [`Self::set_keys`].
///
/// Until [`Self::begin_fetch`] or [`Self::wants_keys`] is called, the keys count as final, so a token
/// that none of them fits is refused at once.
#[derive(Debug)]
pub struct JwtVerifier {
    validation: Validation,
    audience: String,
    claim: String,
    /// Stands for the issuer, audience and claim.
    terms: KeyId,
    /// `None` until a set has been read.
    keys: ArcSwapOption<Vec<Key>>,
    /// The last keys to have left the set.
    withdrawn: ArcSwap<Vec<Key>>,
    /// The keys that an operator has withdrawn, whatever a set says.
    barred: ArcSwap<Vec<KeyId>>,
    fetches: watch::Sender<Fetches>,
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
    /// Stands for the key alone.
    material: KeyId,
    algorithms: Vec<Algorithm>,
    key: DecodingKey,
}

/// A key may be published at any time and under any ID, so a fetch speaks only for the tokens that
/// came before it. They are numbered from 1.
#[derive(Clone, Copy, Debug, Default)]
struct Fetches {
    begun: u64,
    succeeded: u64,
    /// The last to have ended has failed.
    is_failing: bool,
    /// Some program fetches the keys, so a newer set may come.
    are_made: bool,
}

impl JwtVerifier {
    /// `claim` is the one that holds the driver's name, such as `sub`.
    pub fn new(issuer: &str, audience: &str, claim: &str) -> Self {
        let mut validation = Validation::default();
        validation.set_issuer(&[issuer]);
        validation.validate_aud = false;
        validation.set_required_spec_claims(&["exp", "iss"]);
        // The session's own clock judges the times.
        validation.validate_exp = false;
        Self {
            validation,
            audience: audience.into(),
            claim: claim.into(),
            terms: fingerprint(&json!([issuer, audience, claim])),
            keys: ArcSwapOption::empty(),
            withdrawn: ArcSwap::default(),
            barred: ArcSwap::default(),
            debts: Debts::default(),
            fetches: watch::Sender::default(),
            wanted: Notify::new(),
        }
    }

    /// Returns once a token may have a key that is newer than the set.
    pub async fn wants_keys(&self) {
        self.fetches.send_modify(|it| it.are_made = true);
        self.wanted.notified().await;
    }

    /// Call it before each fetch, so that only tokens from before then are refused for its outcome.
    pub fn begin_fetch(&self) {
        self.fetches
            .send_modify(|it| (it.begun, it.are_made) = (it.begun + 1, true));
    }

    /// Call it after a fetch that brought no set, so that no phone waits for the next.
    pub fn fail_fetch(&self) {
        self.fetches.send_modify(|it| it.is_failing = true);
    }

    pub(crate) fn want_keys(&self) {
        self.wanted.notify_one();
    }

    /// Replaces the keys with those of a JWKS, and gives how many it can use, which may be none.
    /// Then call [`Courier::review`](crate::Courier::review). After an error the old keys stay.
    pub fn set_keys(&self, jwks: &[u8]) -> serde_json::Result<usize> {
        let count = self.set_saved_keys(jwks)?;
        (self.fetches).send_modify(|it| (it.succeeded, it.is_failing) = (it.begun, false));
        Ok(count)
    }

    /// The same, for a set from an earlier fetch. No token is refused only because that lacks its key.
    pub fn set_saved_keys(&self, jwks: &[u8]) -> serde_json::Result<usize> {
        let set: KeySet = serde_json::from_slice(jwks)?;
        let keys = Vec::from_iter(set.keys.iter().filter_map(|it| Key::read(it, self.terms)));
        let count = keys.len();
        let keys = Arc::new(keys);
        let former = self.keys.swap(Some(keys.clone())).unwrap_or_default();
        let earlier = self.withdrawn.load_full();
        let has_left = |key: &&Key| keys.iter().all(|it| it.fingerprint != key.fingerprint);
        let withdrawn = former.iter().chain(earlier.iter()).filter(has_left);
        let withdrawn = Vec::from_iter(withdrawn.take(MAX_WITHDRAWN_KEYS).cloned());
        self.withdrawn.store(withdrawn.into());
        Ok(count)
    }

    /// The `kid` and the fingerprint of each key in its set.
    pub fn fingerprints(&self) -> Vec<(Option<String>, u64)> {
        let keys = self.keys.load();
        let keys = keys.iter().flat_map(|it| it.iter());
        Vec::from_iter(keys.map(|it| (it.id.clone(), it.material.fingerprint())))
    }

    /// Refuses the keys with these [fingerprints](Self::fingerprints), and no others, in whatever set they come.
    /// Then call [`Courier::review`](crate::Courier::review).
    pub fn bar(&self, fingerprints: &[u64]) {
        let barred = fingerprints.iter().map(|&it| KeyId::from_fingerprint(it));
        self.barred.store(Arc::new(barred.collect()));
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
        let barred = self.barred.load();
        let is_other = |it: &Key| it.fingerprint != key || barred.contains(&it.material);
        !key.has_terms(self.terms)
            || (self.keys.load().as_ref()).is_some_and(|all| all.iter().all(is_other))
    }

    #[cfg(test)]
    fn verify(&self, token: &str, now_s: u64) -> Result<(Name, u64), Fault> {
        Ok(self.prove(token, now_s)?.0)
    }

    /// Gives the driver and the expiry, and the key that they rest on. A token that a newer set
    /// might make good gets [`Fault::Busy`].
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
                    InvalidIssuer | MissingRequiredClaim(_) | InvalidClaimFormat(_) | Json(_)
                );
                tracing::debug!(%error, "refused a JWT")
            });
            Some((decoded.ok()?.claims, key))
        });
        let Some((claims, key)) = signed else {
            let is_hopeless = is_signed
                || jwt.ends_with('.')
                || AlgorithmFamily::Hmac.algorithms().contains(&header.alg);
            // If no key would make it good, its phone should get another at once.
            let expiry_s = token::claims_of(jwt).and_then(|it| it["exp"].as_f64());
            let (withdrawn, fetches) = (self.withdrawn.load(), *self.fetches.borrow());
            let mut former = withdrawn.iter().filter(is_named);
            return Err(match expiry_s.filter(|_| !is_hopeless) {
                None => Fault::InvalidToken,
                Some(expiry_s) if expiry_s as u64 <= now_s => Fault::ExpiredToken,
                Some(_) if !fetches.are_made && keys.is_some() => Fault::InvalidToken,
                // No newer set can be had, and the last one had withdrawn its key.
                Some(_) if fetches.is_failing && former.any(|it| decode(it).is_ok()) => {
                    Fault::InvalidToken
                }
                Some(_) => Fault::Busy,
            });
        };
        if self.barred.load().contains(&key.material) || !self.is_audience_of(&claims) {
            return Err(Fault::InvalidToken);
        }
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
            .then_some(((driver, expiry_s as u64), key.fingerprint))
            .ok_or(Fault::ExpiredToken)
    }

    fn is_audience_of(&self, claims: &Value) -> bool {
        match &claims["aud"] {
            // Amazon Cognito's access tokens name their app in this way.
            Value::Null => claims["token_use"] == "access" && claims["client_id"] == self.audience,
            Value::Array(all) => all.iter().any(|it| *it == self.audience),
            one => *one == self.audience,
        }
    }

    /// Judges a token that no key fits by the first fetch that begins from now on. It gives
    /// [`Fault::Busy`] only if a fetch fails.
    pub(crate) async fn prove_after_fetch(&self, token: &str, now_s: u64) -> Result<(), Fault> {
        let mut fetches = self.fetches.subscribe();
        let came = *fetches.borrow();
        self.want_keys();
        let mut seen = came;
        loop {
            let news = fetches.wait_for(|it| it.succeeded > seen.succeeded || it.is_failing);
            seen = *news.await.expect("the verifier has the sender");
            match self.prove(token, now_s) {
                Err(Fault::Busy) if seen.succeeded > came.begun => return Err(Fault::InvalidToken),
                Err(Fault::Busy) if !seen.is_failing => {}
                verdict => return verdict.map(drop),
            }
        }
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
        let material = fingerprint(&json!(jwk.algorithm));
        is_usable.then_some(Self {
            fingerprint: material.under(terms),
            material,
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
    use std::pin::Pin;
    use std::task::{Context, Poll, Waker};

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

    /// A phone's one visit, which may have to wait for its answer.
    type Visit<'a> = Pin<Box<dyn Future<Output = Result<(), Fault>> + 'a>>;

    fn visit<'a>(verifier: &'a JwtVerifier, token: &'a str) -> Visit<'a> {
        Box::pin(async move {
            match verifier.verify(token, 1000) {
                Err(Fault::Busy) => verifier.prove_after_fetch(token, 1000).await,
                verdict => verdict.map(drop),
            }
        })
    }

    fn answer(visit: &mut Visit) -> Poll<Result<(), Fault>> {
        visit.as_mut().poll(&mut Context::from_waker(Waker::noop()))
    }

    fn fetch(verifier: &JwtVerifier, jwks: &[u8]) {
        verifier.begin_fetch();
        if verifier.set_keys(jwks).is_err() {
            verifier.fail_fetch();
        }
    }

    const REFUSED: Poll<Result<(), Fault>> = Poll::Ready(Err(Fault::InvalidToken));

    #[test]
    fn every_claim_and_the_signature_must_be_right() {
        let (verifier, (key, jwks)) = (JwtVerifier::new("login", "homing", "name"), new_key("a"));
        assert_eq!(verifier.set_keys(&jwks).unwrap(), 1);
        let (good, ann) = (sign(&key, "a", &json!({})), "ann".parse::<Name>().unwrap());
        let sent = |claim| token::prepare(&good, claim).unwrap().1;
        let cognitos = json!({"aud": null, "token_use": "access", "client_id": "homing"});
        for token in [&good, &sent("name"), &sign(&key, "a", &cognitos)] {
            assert_eq!(verifier.verify(token, 1999), Ok((ann.clone(), 2000)));
        }
        assert_eq!(verifier.verify(&good, 2000), Err(Fault::ExpiredToken));

        let changed = [
            json!({"iss": "other"}),
            json!({"iss": null}),
            json!({"aud": "other"}),
            json!({"aud": null}),
            json!({"aud": ["other", 1]}),
            json!({"aud": null, "client_id": "homing"}),
            json!({"aud": null, "token_use": "access", "client_id": "other"}),
            json!({"aud": "other", "token_use": "access", "client_id": "homing"}),
            json!({"exp": null}),
            json!({"nbf": 1100}),
            json!({"nbf": "1100"}),
            json!({"nbf": [0]}),
            json!({"iss": ["other", "login"]}),
            json!({"name": null}),
            json!({"name": ""}),
        ];
        let hmac = EncodingKey::from_secret(&[0; 32]).unwrap();
        let mut bad = Vec::from_iter(changed.iter().map(|it| sign(&key, "a", it)));
        bad.extend([sign(&hmac, "a", &json!({})), sent("sub")]);
        bad.push(good[..=good.rfind('.').unwrap()].into());
        for token in bad {
            let verdict = verifier.verify(&token, 1000).map_err(Fault::code);
            assert_eq!(verdict, Err(Fault::InvalidToken.code()), "{token}");
        }
    }

    #[test]
    fn one_fetch_refuses_every_token_that_no_key_fits_on_its_first_visit() {
        let verifier = JwtVerifier::new("login", "homing", "sub");
        let [(withdrawn, old), (_, new), (forger, _)] = ["a", "b", "b"].map(new_key);
        fetch(&verifier, &old);
        fetch(&verifier, &new);
        let signers = [(&withdrawn, "a"), (&forger, "b"), (&forger, "c")];
        let tokens =
            ["ann", "bob"].map(|it| signers.map(|(key, id)| sign(key, id, &json!({"sub": it}))));
        let mut visits = Vec::from_iter(tokens.iter().flatten().map(|it| visit(&verifier, it)));
        assert!(visits.iter_mut().all(|it| answer(it).is_pending()));
        fetch(&verifier, &new);
        assert!(visits.iter_mut().all(|it| answer(it) == REFUSED));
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
        fetch(&verifier, &old);
        let token = sign(&key, "a", &json!({}));
        assert!(answer(&mut visit(&verifier, &token)).is_pending());
        let wanted = tokio::time::timeout(Default::default(), verifier.wants_keys());
        assert!(wanted.await.is_ok());
    }

    #[test]
    fn keys_that_nobody_fetches_are_final() {
        let verifier = JwtVerifier::new("login", "homing", "sub");
        let [(_, jwks), (forger, _)] = ["a", "a"].map(new_key);
        let token = sign(&forger, "a", &json!({}));
        assert_eq!(verifier.verify(&token, 0), Err(Fault::Busy));
        verifier.set_keys(&jwks).unwrap();
        assert_eq!(verifier.verify(&token, 0), Err(Fault::InvalidToken));
        verifier.begin_fetch();
        assert_eq!(verifier.verify(&token, 0), Err(Fault::Busy));
    }

    #[test]
    fn a_key_is_not_called_unknown_by_a_stale_fetch() {
        let verifier = JwtVerifier::new("login", "homing", "sub");
        let [(_, old), (key, new)] = ["a", "b"].map(new_key);
        let token = sign(&key, "b", &json!({}));
        assert_eq!(verifier.verify(&token, 2000), Err(Fault::ExpiredToken));
        for (jwks, verdict) in [
            (&old[..], Err(Fault::InvalidToken)),
            (&new, Ok(())),
            (&old, Ok(())),
            (&old, Err(Fault::InvalidToken)),
            (&new, Ok(())),
        ] {
            let mut visit = visit(&verifier, &token);
            let early = answer(&mut visit);
            fetch(&verifier, jwks);
            let given = if early.is_ready() {
                early
            } else {
                answer(&mut visit)
            };
            assert_eq!(given, Poll::Ready(verdict));
        }
    }

    #[test]
    fn in_an_outage_no_token_waits_and_only_a_withdrawn_keys_is_refused() {
        let verifier = JwtVerifier::new("login", "homing", "sub");
        let [(first, old), (_, new), (third, _)] = ["a", "a", "a"].map(new_key);
        let [first, third] = [first, third].map(|it| sign(&it, "a", &json!({})));
        for jwks in [&old[..], &new, &new, &new, &new, b"503"] {
            fetch(&verifier, jwks);
        }
        let verdict = |token| answer(&mut visit(&verifier, token));
        assert_eq!(verdict(&first), REFUSED);
        assert_eq!(verdict(&third), Poll::Ready(Err(Fault::Busy)));
        fetch(&verifier, &old);
        assert_eq!(verdict(&first), Poll::Ready(Ok(())));
    }

    #[test]
    fn an_empty_member_says_nothing_of_a_keys_use() {
        let (key, jwks) = new_key("a");
        let jwks = String::from_utf8(jwks).unwrap();
        for member in [r#""key_ops":[]"#, r#""use":"""#, r#""alg":"""#] {
            let verifier = JwtVerifier::new("login", "homing", "sub");
            let jwks = jwks.replace(r#""crv""#, &format!(r#"{member},"crv""#));
            verifier.set_keys(jwks.as_bytes()).unwrap();
            assert!(
                verifier.verify(&sign(&key, "a", &json!({})), 0).is_ok(),
                "{member}"
            );
        }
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
        let (driver, good) = token::prepare(&sign(&key, "a", &json!({})), "sub").unwrap();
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
        for (jwks, verdict) in [
            (&old[..], Err(Fault::InvalidToken)),
            (b"{}", Err(Fault::Busy)),
            (&new, Ok(())),
        ] {
            fetch(&verifier, &old);
            verifier.begin_fetch();
            let mut visit = visit(&verifier, &token);
            assert!(answer(&mut visit).is_pending());
            verifier.set_keys(&old).unwrap();
            assert!(answer(&mut visit).is_pending());
            fetch(&verifier, jwks);
            assert_eq!(answer(&mut visit), Poll::Ready(verdict));
        }
    }
}
