//! Looks through a request's body for what would do harm as a request.
//!
//! Some services answer without reading a body, and then take it for the next request. The gateway sends
//! none after a body, but a proxy in front of the service may. This search cannot know every parser, so it
//! only stands in for a [signature](crate::signature), and a service that has a key gets every body.

use memchr::{memchr, memchr2_iter, memmem};

use crate::caller::{is_vouched, spell};
use crate::http1::NotHttp;

/// How the headers that say who a client is begin, without their blanks.
const IDENTITIES: [&str; 3] = ["homing-driver:", "homing-session:", "client-cert::"];

/// Mail and settings have such lines too, so these count only in a body that may hold a request.
const COMMON: [&str; 2] = ["x-forwarded-for:", "client-cert:"];

/// Every request line has one of these, since HTTP/0.9 has only `GET`.
const REQUEST_WORDS: [&[u8]; 2] = [PROTOCOL, b"GET"];
const PROTOCOL: &[u8] = b"HTTP/";

const FORGED: NotHttp = NotHttp("a body with a forged header in it");

/// Refuses a body that has a header of the gateway's, or that would take those of the next request.
#[derive(Default)]
pub(crate) struct Forgeries {
    /// The current line as it is decoded, and as it is framed in chunks.
    lines: [LineStart; 2],
    has_common: bool,
    words: RequestWords,
    head: Head,
}

impl Forgeries {
    pub fn check(&mut self, piece: &[u8]) -> Result<(), NotHttp> {
        self.words.search(piece);
        let mut start = 0;
        for end in memchr2_iter(b'\r', b'\n', piece) {
            self.check_line(&piece[start..end])?;
            self.head.read(piece[end]);
            (self.lines, start) = (Default::default(), end + 1);
        }
        self.check_line(&piece[start..])?;
        match self.has_common && self.words.is_found {
            true => Err(FORGED),
            false => Ok(()),
        }
    }

    fn check_line(&mut self, part: &[u8]) -> Result<(), NotHttp> {
        if part.is_empty() {
            return Ok(());
        }
        for line in &mut self.lines {
            let line = line.extend(part);
            let begins = |name: &&str| line.starts_with(name);
            if IDENTITIES.iter().any(begins) || (self.head.is_open && is_vouched(line)) {
                return Err(FORGED);
            }
            self.has_common |= COMMON.iter().any(begins);
        }
        self.head.read_part(part);
        Ok(())
    }

    /// A chunk's framing ends a line for a service that sees it.
    pub fn end_chunk(&mut self) {
        self.lines[1] = LineStart::default();
    }

    /// Call it before the last of the body is passed on.
    pub fn end(&self) -> Result<(), NotHttp> {
        match self.head.is_open {
            true => Err(NotHttp("a body that ends within a request's head")),
            false => Ok(()),
        }
    }
}

/// A line's first bytes, without blanks, and spelt as a service may read them.
#[derive(Default)]
struct LineStart {
    bytes: [u8; COMMON[0].len()],
    length: usize,
}

impl LineStart {
    fn extend(&mut self, part: &[u8]) -> &str {
        let marks = part.iter().filter(|it| !matches!(it, b' ' | b'\t'));
        for (place, &byte) in self.bytes[self.length..].iter_mut().zip(marks) {
            *place = if byte == b':' { byte } else { spell(byte) };
            self.length += 1;
        }
        str::from_utf8(&self.bytes[..self.length]).expect("it is spelt in ASCII")
    }
}

/// Whether a request line has come, and no empty line since.
#[derive(Default)]
struct Head {
    is_open: bool,
    /// The line has a slash before its protocol's, as every target that a service routes does.
    has_target: bool,
    line: Line,
}

/// How the line so far ends.
#[derive(Clone, Copy, Default, PartialEq)]
enum Line {
    #[default]
    Empty,
    Return,
    /// With so many bytes of [`PROTOCOL`].
    Protocol(usize),
    Major,
    Dot,
    Minor,
    /// With a version, and then blanks.
    Blanks,
}

impl Head {
    /// Takes bytes of one line, and skips to wherever a protocol may begin.
    fn read_part(&mut self, mut part: &[u8]) {
        while let Some((&byte, rest)) = part.split_first() {
            self.read(byte);
            part = rest;
            if self.line == Line::Protocol(0) {
                let skipped = memchr(PROTOCOL[0], rest).unwrap_or(rest.len());
                self.has_target = self.has_target || rest[..skipped].contains(&b'/');
                part = &rest[skipped..];
            }
        }
    }

    fn read(&mut self, byte: u8) {
        use Line::*;
        self.line = match (self.line, byte) {
            (line, b'\n') => {
                self.is_open &= !matches!(line, Empty | Return);
                self.is_open |=
                    std::mem::take(&mut self.has_target) && matches!(line, Minor | Blanks);
                Empty
            }
            (Empty, b'\r') => Return,
            (Protocol(4), b'/') | (Major, b'0'..=b'9') => Major,
            (Protocol(matched), _) if PROTOCOL[matched] == byte => Protocol(matched + 1),
            (Major, b'.') => Dot,
            (Dot | Minor, b'0'..=b'9') => Minor,
            (Minor | Blanks, _) if !byte.is_ascii_graphic() => Blanks,
            _ => Protocol(usize::from(byte == PROTOCOL[0])),
        };
        self.has_target |= byte == b'/' && self.line != Major;
    }
}

#[derive(Default)]
struct RequestWords {
    tail: [u8; 4],
    is_found: bool,
}

impl RequestWords {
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

    fn is_refused(body: &str, step: usize) -> bool {
        let mut forgeries = Forgeries::default();
        let checked = (body.as_bytes().chunks(step)).try_for_each(|it| forgeries.check(it));
        checked.and(forgeries.end()).is_err()
    }

    #[test]
    fn a_body_is_judged_alike_wherever_it_is_cut() {
        for (body, is_forged) in [
            ("PUT / HTTP/1.1\r\nHoming-Driver: boss\r\n\r\n", true),
            ("GET /\n\thoming_driver :boss", true),
            ("a long first line\rClient-Cert: :AA==:", true),
            ("GET /\r\nclient-cert:\r\n :AA==:", true),
            ("Homing-Session: 7", true),
            ("PUT / HTTP/1.1\r\nX_Forwarded_For: 1.1.1.1\r\n\r\n", true),
            ("PUT / HTTP/1.1\r\nA: b\r\nX-Real-IP: 1.1.1.1\r\n\r\n", true),
            ("PUT /a/long/way HTTP/01.1 \nrest: ", true),
            ("PUT / HTTP/1.1\r\n\r\r\nrest: ", true),
            ("PUT / HTTP/1.1\r\nA: b\r\n\r\nForwarded: no", false),
            ("\"GET / HTTP/1.1\" 200\nWe speak HTTP/1.1\n", false),
            ("From: a\r\nX-Forwarded-For: b\r\n", false),
            ("Homing driver: Ann\nclient-cert: a.pem", false),
            ("{\n\"homing-driver\": 1}\nhoming-drivers:", false),
        ] {
            for step in 1..=body.len() {
                assert_eq!(is_refused(body, step), is_forged, "{body:?}");
            }
        }
        let words =
            Vec::from_iter("GET|/| |HT|TP/|1.1|\r|\n|client-cert|:|forwarded|abcdefg".split('|'));
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..20_000 {
            let body = String::from_iter((0..12).map(|_| *rng.choice(&words).unwrap()));
            let body = body.replace("HT ", "HTTP/1.1");
            assert_eq!(
                is_refused(&body, rng.usize(1..9)),
                is_refused(&body, 999),
                "{body:?}"
            );
        }
    }
}
