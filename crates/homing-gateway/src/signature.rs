//! A header that no client can make, so that a service can trust the others wherever it finds a request.

use std::time::{SystemTime, UNIX_EPOCH};

use aws_lc_rs::hmac;
use http::HeaderName;

use crate::caller::Header;

const SIGNED: [&str; 4] = [
    "homing-driver",
    "client-cert",
    "x-forwarded-for",
    "homing-session",
];
const LEAST_KEY_BYTES: usize = 32;

/// The key that a gateway shares with one service. `docs/gateways.md` says how to check its signatures.
#[derive(Clone, Debug)]
pub struct SigningKey(std::sync::Arc<hmac::Key>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "expected one line of at least {LEAST_KEY_BYTES} characters, as from `openssl rand -hex 32`"
)]
pub struct InvalidKey;

impl SigningKey {
    /// The key is the text itself, without the white space around it.
    pub fn new(text: &[u8]) -> Result<Self, InvalidKey> {
        let key = (text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text)).trim_ascii();
        let is_good = key.len() >= LEAST_KEY_BYTES && key.iter().all(u8::is_ascii_graphic);
        let key = is_good.then(|| hmac::Key::new(hmac::HMAC_SHA256, key));
        Ok(Self(key.ok_or(InvalidKey)?.into()))
    }

    /// It covers the method and the target, since a body can put its own before another client's headers.
    pub(crate) fn sign(&self, method: &str, target: &str, vouched: &[Header]) -> Header {
        let now = SystemTime::now().duration_since(UNIX_EPOCH);
        let time = now.unwrap_or_default().as_secs();
        let mut signed = hmac::Context::with_key(&self.0);
        signed.update(format!("{time}\n{method}\n{target}").as_bytes());
        for name in SIGNED {
            let header = vouched.iter().find(|it| it.0 == name);
            signed.update(b"\n");
            signed.update(header.map_or(&[], |it| it.1.as_bytes()));
        }
        let value = format!("{time}.{}", hex::encode(signed.sign()));
        let value = value.try_into().expect("it is printable ASCII");
        (HeaderName::from_static("homing-signature"), value)
    }
}
