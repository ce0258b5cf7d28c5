//! Checks a body against its `Content-Digest` (RFC 9530).

use aws_lc_rs::digest::{Context, SHA256, SHA512};
use base64::Engine;
use base64::prelude::BASE64_STANDARD_NO_PAD;
use http::HeaderMap;

/// A body's digests so far, each with what it should come to.
pub(super) struct Digests([Option<(Context, Vec<u8>)>; 2]);

impl Digests {
    /// `None` if the header is malformed. The last digest of an algorithm counts, and deprecated ones are passed over.
    pub fn of(headers: &HeaderMap) -> Option<Self> {
        let mut digests = [None, None];
        for line in headers.get_all("content-digest") {
            for member in line.to_str().ok()?.split(',') {
                let (name, value) = member.trim().split_once('=')?;
                let (place, algorithm) = match &*name.to_ascii_lowercase() {
                    "sha-256" => (0, &SHA256),
                    "sha-512" => (1, &SHA512),
                    _ => continue,
                };
                let (text, _parameters) = value.strip_prefix(':')?.split_once(':')?;
                let due = BASE64_STANDARD_NO_PAD.decode(text.trim_end_matches('='));
                digests[place] = Some((Context::new(algorithm), due.ok()?));
            }
        }
        Some(Self(digests))
    }

    pub fn add(&mut self, piece: &[u8]) {
        (self.0.iter_mut().flatten()).for_each(|it| it.0.update(piece));
    }

    pub fn agree(&self) -> bool {
        (self.0.iter().flatten()).all(|(sum, due)| sum.clone().finish().as_ref() == due)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// RFC 9530's own example.
    const BODY: &[u8] = b"{\"hello\": \"world\"}\n";
    const RIGHT: &str = "sha-256=:RK/0qy18MlBSVnWgjwz6lZEWjP/lF5HF9bvEF8FabDg=:";

    fn judge(header: &[u8]) -> Option<bool> {
        let name = "content-digest".try_into().unwrap();
        let headers = HeaderMap::from_iter([(name, header.try_into().unwrap())]);
        let mut digests = Digests::of(&headers)?;
        BODY.chunks(7).for_each(|it| digests.add(it));
        Some(digests.agree())
    }

    #[test]
    fn every_known_digest_must_agree() {
        for (header, verdict) in [
            (RIGHT.into(), Some(true)),
            (format!("md5=:AAAA:, {RIGHT};a=b"), Some(true)),
            (format!("{RIGHT}, sha-512=:AAAA:"), Some(false)),
            ("sha-256=::".into(), Some(false)),
            ("sha-256=AAAA".into(), None),
            ("sha-256".into(), None),
        ] {
            assert_eq!(judge(header.as_bytes()), verdict, "{header}");
        }
    }

    #[test]
    fn no_damage_to_a_digests_value_lets_it_pass_or_panics() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..20_000 {
            let mut header = RIGHT.as_bytes().to_vec();
            let (place, byte) = (random.usize(..header.len()), random.u8(b' '..));
            let is_changed = std::mem::replace(&mut header[place], byte) != byte;
            if byte != 0x7f && judge(&header) == Some(true) && is_changed {
                assert!(place < "sha-256=".len() + 1 || place >= RIGHT.len() - 2);
            }
        }
    }
}
