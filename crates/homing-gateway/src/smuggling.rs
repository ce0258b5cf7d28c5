//! Looks through requests' bodies for what would do harm as a request.
//!
//! Some services answer without reading a body, and then take it for the next request. Closing the
//! connection after every body would cost each `POST` a new one.

use memchr::{memchr2, memmem};

use crate::http1::NotHttp;

/// How the headers that say who a client is begin, without their blanks.
const IDENTITIES: [&[u8]; 2] = [b"homing-driver:", b"client-cert::"];

/// Every request line has one of these, since HTTP/0.9 has only `GET`.
const REQUEST_WORDS: [&[u8]; 2] = [b"HTTP/", b"GET"];

/// Refuses a body with a line that is a header of identity.
#[derive(Default)]
pub(crate) struct Forgeries {
    line: [u8; IDENTITIES[0].len()],
    length: usize,
}

impl Forgeries {
    pub fn check(&mut self, mut piece: &[u8]) -> Result<(), NotHttp> {
        while let Some((&byte, rest)) = piece.split_first() {
            piece = rest;
            let line = &self.line[..self.length];
            match byte {
                b'\r' | b'\n' => self.length = 0,
                _ if !IDENTITIES.iter().any(|it| it.starts_with(line)) => {
                    piece = &rest[memchr2(b'\r', b'\n', rest).unwrap_or(rest.len())..];
                }
                b' ' | b'\t' => {}
                _ => {
                    self.line[self.length] = match byte {
                        b':' => byte,
                        _ => crate::caller::spell(byte),
                    };
                    if IDENTITIES.contains(&&self.line[..=self.length]) {
                        return Err(NotHttp("a body with a forged header in it"));
                    }
                    self.length += 1;
                }
            }
        }
        Ok(())
    }
}

/// Notices a body that may hold a request, whose response the connection's next client would get.
#[derive(Default)]
pub(crate) struct RequestLines {
    tail: [u8; 4],
    pub is_found: bool,
}

impl RequestLines {
    pub fn search(&mut self, piece: &[u8]) {
        let reach = piece.len().min(self.tail.len());
        let seam = [&self.tail, &piece[..reach]].concat();
        let has_word = |text| (REQUEST_WORDS.iter()).any(|it| memmem::find(text, it).is_some());
        self.is_found = self.is_found || has_word(&seam) || has_word(piece);
        self.tail[..reach].copy_from_slice(&piece[piece.len() - reach..]);
        self.tail.rotate_left(reach);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_body_is_judged_alike_wherever_it_is_cut() {
        for (body, is_forged, has_request) in [
            ("PUT / HTTP/1.1\r\nHoming-Driver: boss", true, true),
            ("GET /\n\thoming_driver :boss", true, true),
            ("a long first line\rClient-Cert: :AA==:", true, false),
            ("Homing driver: Ann\nclient-cert: a.pem", false, false),
            ("{\n\"homing-driver\": 1}\nhoming-drivers:", false, false),
        ] {
            for step in 1..=body.len() {
                let (mut forgeries, mut lines) = (Forgeries::default(), RequestLines::default());
                let mut pieces = body.as_bytes().chunks(step);
                pieces.clone().for_each(|it| lines.search(it));
                let is_refused = pieces.any(|it| forgeries.check(it).is_err());
                assert_eq!(
                    (is_refused, lines.is_found),
                    (is_forged, has_request),
                    "{body:?}"
                );
            }
        }
    }
}
