//! Looks through requests' bodies for what would do harm as a request.
//!
//! Some services answer without reading a body, and then take it for the next request. Closing the
//! connection after every body would cost each `POST` a new one.

use memchr::{memchr2, memmem};

use crate::http1::NotHttp;

/// How the headers that say who a client is begin, without their blanks.
const IDENTITIES: [&[u8]; 3] = [b"homing-driver:", b"homing-session:", b"client-cert::"];

/// Mail and logs have such lines too, so this one counts only in a body that may hold a request.
const ADDRESS: &[u8] = b"x-forwarded-for:";

/// Every request line has one of these, since HTTP/0.9 has only `GET`.
const REQUEST_WORDS: [&[u8]; 2] = [b"HTTP/", b"GET"];

/// Refuses a body with a line that is a header of the gateway's.
#[derive(Default)]
pub(crate) struct Forgeries {
    line: [u8; ADDRESS.len() + 1],
    length: usize,
    has_address: bool,
    request_lines: RequestLines,
}

impl Forgeries {
    pub fn check(&mut self, mut piece: &[u8]) -> Result<(), NotHttp> {
        let mut has_identity = false;
        self.request_lines.search(piece);
        while let Some((&byte, rest)) = piece.split_first() {
            piece = rest;
            let is_begun = |it: &&[u8]| it.starts_with(&self.line[..self.length]);
            match byte {
                b'\r' | b'\n' => self.end_line(),
                _ if !IDENTITIES.iter().chain([&ADDRESS]).any(is_begun) => {
                    piece = &rest[memchr2(b'\r', b'\n', rest).unwrap_or(rest.len())..];
                }
                b' ' | b'\t' => {}
                _ => {
                    self.line[self.length] = match byte {
                        b':' => byte,
                        _ => crate::caller::spell(byte),
                    };
                    self.length += 1;
                    has_identity |= IDENTITIES.contains(&&self.line[..self.length]);
                    self.has_address |= ADDRESS == &self.line[..self.length];
                }
            }
        }
        match has_identity || self.has_address && self.may_hold_request() {
            true => Err(NotHttp("a body with a forged header in it")),
            false => Ok(()),
        }
    }

    /// A chunk's framing ends a line too.
    pub fn end_line(&mut self) {
        self.length = 0;
    }

    pub fn may_hold_request(&self) -> bool {
        self.request_lines.is_found
    }
}

/// Notices a body that may hold a request, whose response the connection's next client would get.
#[derive(Default)]
struct RequestLines {
    tail: [u8; 4],
    is_found: bool,
}

impl RequestLines {
    fn search(&mut self, piece: &[u8]) {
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
            ("Homing-Session: 7", true, false),
            ("PUT / HTTP/1.1\r\nX_Forwarded_For: 1.1.1.1", true, true),
            ("From: a\r\nX-Forwarded-For: b\r\n", false, false),
            ("Homing driver: Ann\nclient-cert: a.pem", false, false),
            ("{\n\"homing-driver\": 1}\nhoming-drivers:", false, false),
        ] {
            for step in 1..=body.len() {
                let mut forgeries = Forgeries::default();
                let mut pieces = body.as_bytes().chunks(step);
                let is_refused = pieces.any(|it| forgeries.check(it).is_err());
                assert_eq!(
                    (is_refused, forgeries.may_hold_request()),
                    (is_forged, has_request),
                    "{body:?}"
                );
            }
        }
    }
}
