//! Signed driver tokens: `v1.DRIVER.EXPIRY.MAC`.
//!
//! A company's JWT travels as `jwt.DRIVER.JWT`. Only the backend knows which claim names the driver,
//! so it checks that the phone has taken the token for the same one.

use aws_lc_rs::{digest, hmac};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use serde_json::Value;
use zeroize::Zeroizing;

use crate::Name;

/// A token with the longest name has 154 bytes. A much longer one would not fit in a hello.
const MAX_TOKEN_BYTES: usize = 500;
pub(crate) const MAX_JWT_BYTES: usize = 8192;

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
        let digest = hmac::sign(&self.0, b"fingerprint");
        u64::from_le_bytes(*digest.as_ref().first_chunk().expect("a digest is longer"))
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
        let claim = format!("v1.{}.{expiry_s}", BASE64.encode(driver.as_bytes()));
        let mac = BASE64.encode(hmac::sign(&self.0, claim.as_bytes()));
        format!("{claim}.{mac}")
    }

    pub fn verify(&self, token: &str, now_s: u64) -> Result<Name, TokenError> {
        let (claim, mac) = token.rsplit_once('.').ok_or(TokenError::Malformed)?;
        let mac = BASE64.decode(mac).map_err(|_| TokenError::Malformed)?;
        hmac::verify(&self.0, claim.as_bytes(), &mac).map_err(|_| TokenError::WrongSignature)?;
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

/// The driver whom a token in a hello names, whoever signed it.
pub(crate) fn bearer(token: &str) -> Option<Name> {
    split_jwt(token).0.or_else(|| Some(prepare(token, None)?.0))
}

/// Gives the driver whom an app's token names, and the token as a hello carries it. A JWT names
/// `expected` if any of its claims does, and otherwise its subject.
pub(crate) fn prepare(token: &str, expected: Option<&Name>) -> Option<(Name, String)> {
    if let Some((driver, _)) = claim(token) {
        return Some((driver, token.into()));
    }
    let claims = claims_of(token)?;
    let mut names = claims.as_object()?.values().filter_map(name_in);
    let driver = (names.find(|it| Some(it) == expected)).or_else(|| name_in(&claims["sub"]))?;
    let carried = format!("jwt.{}.{token}", BASE64.encode(driver.as_bytes()));
    (token.len() <= MAX_JWT_BYTES).then_some((driver, carried))
}

pub(crate) fn is_jwt(token: &str) -> bool {
    token.len() <= MAX_JWT_BYTES && claims_of(token).is_some()
}

/// Whether it is a JWT with some claim that could be a driver's name.
#[cfg(feature = "client")]
pub(crate) fn may_name_a_driver(token: &str) -> bool {
    let has_name = |it: Value| Some(it.as_object()?.values().any(|it| name_in(it).is_some()));
    is_jwt(token) && claims_of(token).and_then(has_name) == Some(true)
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
