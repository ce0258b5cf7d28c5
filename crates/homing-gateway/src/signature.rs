//! A header that no client can make, so that a service can trust the others wherever it finds a request.

use std::collections::BTreeMap;
use std::time::{SystemTime, UNIX_EPOCH};

use aws_lc_rs::hmac;
use http::HeaderName;

use crate::caller::{Field, Header};

/// Every proxy writes these anew.
const UNSIGNED: [&str; 10] = [
    "connection",
    "expect",
    "host",
    "keep-alive",
    "proxy-connection",
    "te",
    "transfer-encoding",
    "upgrade",
    "via",
    "x-forwarded-proto",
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

/// A signature that has yet to be told whether its request has a body.
pub(crate) struct Signing {
    time: u64,
    signed: hmac::Context,
    names: Vec<String>,
}

impl SigningKey {
    /// The key is the text itself, without the white space around it.
    pub fn new(text: &[u8]) -> Result<Self, InvalidKey> {
        let key = (text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text)).trim_ascii();
        let is_good = key.len() >= LEAST_KEY_BYTES && key.iter().all(u8::is_ascii_graphic);
        let key = is_good.then(|| hmac::Key::new(hmac::HMAC_SHA256, key));
        Ok(Self(key.ok_or(InvalidKey)?.into()))
    }

    /// A key that the service does not have.
    pub(crate) fn another(&self) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, self.fingerprint().as_ref()).into())
    }

    fn fingerprint(&self) -> hmac::Tag {
        hmac::sign(&self.0, b"fingerprint")
    }

    /// It covers the whole head, since a body can put its own first line and headers before another client's.
    pub(crate) fn begin<'a>(
        &self,
        method: &str,
        target: &str,
        headers: impl Iterator<Item = Field<'a>>,
    ) -> Signing {
        let mut named = BTreeMap::<_, Vec<_>>::new();
        for (name, value) in headers {
            named
                .entry(name.to_ascii_lowercase())
                .or_default()
                .push(value.trim_ascii());
        }
        named.retain(|name, _| !UNSIGNED.contains(&name.as_str()));
        let now = SystemTime::now().duration_since(UNIX_EPOCH);
        let time = now.unwrap_or_default().as_secs();
        let mut signed = hmac::Context::with_key(&self.0);
        signed.update(format!("{time}\n{method}\n{target}").as_bytes());
        for (name, values) in &named {
            signed.update(format!("\n{name}:").as_bytes());
            let mut joined = values.join(if name == "cookie" { b"; " } else { b", " }.as_slice());
            // Some servers join values with a bare comma.
            let mut last = 0;
            joined.retain(|&it| [std::mem::replace(&mut last, it), it] != *b", ");
            signed.update(&joined);
        }
        let names = named.into_keys().collect();
        Signing {
            time,
            signed,
            names,
        }
    }
}

impl PartialEq for SigningKey {
    fn eq(&self, other: &Self) -> bool {
        self.fingerprint().as_ref() == other.fingerprint().as_ref()
    }
}

impl Signing {
    /// A request with no body is signed as one of no length, so that another's body cannot give it one.
    pub fn finish(mut self, has_body: bool) -> Header {
        if !has_body && !self.names.iter().any(|it| it == "content-length") {
            self.signed.update(b"\ncontent-length:0");
            self.names.push("content-length".into());
        }
        let mac = hex::encode(self.signed.sign());
        let value = format!("{} {mac} {}", self.time, self.names.join(" "));
        let value = value.try_into().expect("it is printable ASCII");
        (HeaderName::from_static("homing-signature"), value)
    }
}
