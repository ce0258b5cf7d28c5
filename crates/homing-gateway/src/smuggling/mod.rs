//! Looks through a request's body for what would do harm as a request.
//!
//! Some services answer without reading a body, and then take it for the next request. The gateway sends
//! none after a body, but a proxy in front of the service may. This search cannot know every parser, so it
//! stands in for a [signature](crate::signature). With a key it looks only at a head that begins the body.

mod heads;

use std::sync::LazyLock;
use std::time::Duration;

use memchr::memmem::Finder;
use memchr::{memchr, memchr2_iter, memrchr};

use self::heads::Heads;
use crate::caller::{is_vouched, spell};
use crate::http1::NotHttp;

/// How the headers that say who a client is begin, without their blanks.
const IDENTITIES: [&str; 3] = ["homing-driver:", "homing-session:", "client-cert::"];

/// Mail and settings have such lines too, so these count only in a body that may hold a request.
const COMMON: [&str; 2] = ["x-forwarded-for:", "client-cert:"];

/// Every request line has one of these, since HTTP/0.9 has only `GET`.
const REQUEST_WORDS: [&[u8]; 2] = [b"HTTP/", b"GET"];
static FINDERS: LazyLock<[Finder<'_>; 2]> = LazyLock::new(|| REQUEST_WORDS.map(Finder::new));

const FORGED: NotHttp = NotHttp("a body with a forged header in it");
const OPEN_HEAD: NotHttp = NotHttp(
    "a body that ends within a request's head: end it with a blank line, or give the service a key_file",
);
const REQUEST: NotHttp = NotHttp(
    "a large or late body that begins as a request, which only a service with a key_file may get",
);

/// A head waits so long for a body of up to this size, in case that [is a request](is_request).
pub(crate) const SMALL_BODY_PATIENCE: Duration = Duration::from_millis(250);
pub(crate) const SMALL_BODY_BYTES: u64 = 4 << 10;

/// Such a body passes only if its head says `Connection: close`. A server then drops whatever it has not
/// read by the end of its answer, so that is said only of a small body, which shares a write with its head.
pub(crate) fn is_request(body: &[u8]) -> bool {
    let mut heads = Heads::default();
    heads.extend((body.trim_ascii_start().split(|&it| it == b'\n').next()).unwrap_or_default());
    heads.begins(true)
}

/// Refuses a body that has a header of the gateway's, would take those of the next request, or is itself one.
pub(crate) struct Forgeries {
    is_signed: bool,
    is_bare: bool,
    /// The current line as it is decoded, and as it is framed in chunks.
    lines: [LineStart; 2],
    has_common: bool,
    words: RequestWords,
    heads: Heads,
}

impl Forgeries {
    pub fn new(is_signed: bool) -> Self {
        Self {
            is_signed,
            is_bare: false,
            lines: Default::default(),
            has_common: false,
            words: RequestWords::default(),
            heads: Heads::default(),
        }
    }

    /// A bare body directly follows an HTTP/1 head that keeps its connection. A chunk's size would stop a service that took it for a request.
    pub fn set_bare(&mut self, is_bare: bool) {
        self.is_bare = is_bare;
    }

    pub fn check(&mut self, piece: &[u8]) -> Result<(), NotHttp> {
        self.search(piece, true)
    }

    /// For bytes that follow an upgrade. They have no end, and no request comes after them.
    pub fn check_identities(&mut self, piece: &[u8]) -> Result<(), NotHttp> {
        self.search(piece, false)
    }

    fn search(&mut self, piece: &[u8], finds_heads: bool) -> Result<(), NotHttp> {
        let (mut rest, mut next_words) = (piece, [None; REQUEST_WORDS.len()]);
        while !rest.is_empty() && !(self.is_signed && (!finds_heads || self.heads.is_past_first()))
        {
            let (line, after) = rest.split_at(memchr(b'\n', rest).map_or(rest.len(), |it| it + 1));
            self.read_line(line, finds_heads)?;
            rest = after;
            if !self.is_signed && (!finds_heads || self.heads.is_idle()) {
                let word = next_word(piece, piece.len() - rest.len(), &mut next_words);
                rest = &rest[harmless_lines(&rest[..word])..];
            }
        }
        if self.is_signed {
            return Ok(());
        }
        self.words.search(piece);
        if self.has_common && self.words.is_found {
            return Err(FORGED);
        }
        self.check_start(false)
    }

    /// Some servers end a line at a `\r` too.
    fn read_line(&mut self, piece: &[u8], finds_heads: bool) -> Result<(), NotHttp> {
        let mut start = 0;
        for end in memchr2_iter(b'\r', b'\n', piece).chain([piece.len()]) {
            self.check_line(&piece[start..end])?;
            match piece.get(end) {
                _ if !finds_heads => {}
                Some(b'\n') => {
                    self.heads.extend(&piece[start..end]);
                    self.heads.end_line();
                }
                Some(_) => self.heads.extend(&piece[start..=end]),
                None => self.heads.extend(&piece[start..]),
            }
            if end < piece.len() {
                (self.lines, start) = (Default::default(), end + 1);
            }
        }
        Ok(())
    }

    fn check_line(&mut self, part: &[u8]) -> Result<(), NotHttp> {
        if part.is_empty() || self.is_signed {
            return Ok(());
        }
        for line in &mut self.lines {
            let line = line.extend(part);
            let begins = |name: &&str| line.starts_with(name);
            if IDENTITIES.iter().any(begins) || (self.heads.is_open() && is_vouched(line)) {
                return Err(FORGED);
            }
            self.has_common |= COMMON.iter().any(begins);
        }
        Ok(())
    }

    fn check_start(&self, has_ended: bool) -> Result<(), NotHttp> {
        match self.is_bare && !self.is_signed && self.heads.begins(has_ended) {
            true => Err(REQUEST),
            false => Ok(()),
        }
    }

    /// A chunk's framing ends a line for a service that sees it.
    pub fn end_chunk(&mut self) {
        self.lines[1] = LineStart::default();
    }

    /// Call it before the last of the body is passed on.
    pub fn end(&self) -> Result<(), NotHttp> {
        let swallows = match self.is_signed {
            true => self.heads.swallows() && !self.heads.is_past_first(),
            false => self.heads.swallows() || self.heads.may_swallow(),
        };
        match swallows {
            true => Err(OPEN_HEAD),
            false => self.check_start(true),
        }
    }
}

/// How far it is from `start` to one of [`REQUEST_WORDS`], or to the end. `found` keeps their places between calls.
fn next_word(piece: &[u8], start: usize, found: &mut [Option<usize>]) -> usize {
    let distances = FINDERS.iter().zip(found).map(|(finder, found)| {
        found.take_if(|it| *it < start);
        let find = || {
            finder
                .find(&piece[start..])
                .map_or(piece.len(), |it| start + it)
        };
        *found.get_or_insert_with(find) - start
    });
    distances.min().unwrap_or(0)
}

/// The length of the whole lines before any that may begin with a header of the gateway's.
fn harmless_lines(text: &[u8]) -> usize {
    let may_be_header = |start: &usize| {
        let mut marks = text[*start..]
            .iter()
            .filter(|it| !matches!(it, b' ' | b'\t'));
        let first = [(); 2].map(|()| marks.next().map_or(0, |&it| spell(it)));
        IDENTITIES
            .iter()
            .chain(&COMMON)
            .any(|it| it.as_bytes().starts_with(&first))
    };
    let mut starts = [0]
        .into_iter()
        .chain(memchr2_iter(b'\r', b'\n', text).map(|it| it + 1));
    let suspect = starts.find(may_be_header).unwrap_or(text.len());
    memrchr(b'\n', &text[..suspect]).map_or(0, |it| it + 1)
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

#[derive(Default)]
struct RequestWords {
    tail: [u8; 4],
    is_found: bool,
}

impl RequestWords {
    fn search(&mut self, piece: &[u8]) {
        let reach = piece.len().min(self.tail.len());
        let seam = [&self.tail, &piece[..reach]].concat();
        let has_word = |text| FINDERS.iter().any(|it| it.find(text).is_some());
        self.is_found = self.is_found || has_word(&seam) || has_word(piece);
        self.tail[..reach].copy_from_slice(&piece[piece.len() - reach..]);
        self.tail.rotate_left(reach);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_refused(body: &str, step: usize) -> bool {
        refuses(Forgeries::new(false), body, step)
    }

    fn refuses(mut forgeries: Forgeries, body: &str, step: usize) -> bool {
        let checked = (body.as_bytes().chunks(step)).try_for_each(|it| forgeries.check(it));
        checked.and(forgeries.end()).is_err()
    }

    #[test]
    fn a_key_lets_all_pass_but_an_unfinished_head() {
        for (body, without_key, with_key) in [
            ("\r\nGET /a HTTP/1.1\r\n\r\n", true, false),
            ("DELETE /a HTTP/1.1", true, false),
            ("GET /a\n", true, false),
            ("GET a\n", true, false),
            ("TARGET 12\neta: 5", false, false),
            ("BUDGET EUR/km\n12\n", false, false),
            ("a note GET /a\nrest: ", true, false),
            ("GET some milk\n", false, false),
            ("DELETE FROM vans\n", false, false),
            (
                "--batch\r\n\r\nGET /a HTTP/1.1\r\n\r\n--batch--",
                false,
                false,
            ),
            ("homing-driver: boss", true, false),
            ("a log\nGET /a HTTP/1.1\n", true, false),
            ("a log\nGET /a HTTP/1.1\nrest: ", true, false),
            ("GET /a HTTP/1.1\n\nGET /a HTTP/1.1\nrest: ", true, false),
            ("GET /a HTTP/1.1\nrest: ", true, true),
        ] {
            for step in 1..=body.len() {
                let found = [false, true].map(|it| {
                    refuses(
                        Forgeries {
                            is_bare: true,
                            ..Forgeries::new(it)
                        },
                        body,
                        step,
                    )
                });
                assert_eq!(found, [without_key, with_key], "{body:?}");
            }
        }
    }

    /// Whether Python's server would run this as a `GET` of a path, with the next request's headers.
    fn takes_next_headers(rest: &str) -> bool {
        let is_header = |line: &str| {
            let name = line.split_once(':').map(|it| it.0);
            line.starts_with([' ', '\t']) || name.is_some_and(|it| !it.contains([' ', '\t', '\r']))
        };
        rest.split_once('\n').is_some_and(|(first, head)| {
            let words = Vec::from_iter(first.split_whitespace());
            matches!(words[..], ["GET", path] | ["GET", path, "HTTP/1.1"] if path.contains(['/', '%']))
                && head.split('\n').all(is_header)
        })
    }

    #[test]
    fn no_rest_of_a_body_that_passes_gets_a_path_with_the_next_headers() {
        let words = "GET |GET |GET|/|%|a|abcdefghi| HTTP/1.1| |\t|\r|\n|\na:|\na:";
        let words = Vec::from_iter(words.split('|'));
        let (mut rng, mut harmful) = (fastrand::Rng::with_seed(3), 0);
        for _ in 0..100_000 {
            let body = String::from_iter((0..rng.u8(..14)).map(|_| *rng.choice(&words).unwrap()));
            if (0..body.len()).any(|read| takes_next_headers(&body[read..])) {
                harmful += 1;
                assert!(is_refused(&body, rng.usize(1..40)), "{body:?}");
            }
        }
        assert!(harmful > 1000, "{harmful}");
    }

    /// A body that comes byte by byte has no line skipped.
    #[test]
    fn skipping_lines_changes_no_verdict() {
        let words = "GET /a|PUT / HTTP/1.1|homing|Homing_Driver|-session|x-forwarded-for|:|:| |\t|\r|\n|\n|\n|ho|a";
        let (words, mut rng) = (
            Vec::from_iter(words.split('|')),
            fastrand::Rng::with_seed(2),
        );
        for _ in 0..100_000 {
            let body = String::from_iter((0..rng.u8(..20)).map(|_| *rng.choice(&words).unwrap()));
            let (is_signed, is_bare) = (rng.bool(), rng.bool());
            let search = || Forgeries {
                is_bare,
                ..Forgeries::new(is_signed)
            };
            assert_eq!(
                refuses(search(), &body, rng.usize(2..99)),
                refuses(search(), &body, 1),
                "{body:?}"
            );
        }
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
            ("POST %2Fa HTTP/1.1\r\nrest: ", true),
            ("POST\x1c%2Fa\rHTTP/+1.1\r\nrest: ", true),
            ("GET a?b\r\nrest: ", true),
            ("GET /a\r\nA: b\r\n b\r\nFrom ", true),
            ("read this far.GET /a HTTP/1.1\r\nrest: ", true),
            ("date,ms,protocol\n2027/01/09,84,HTTP/1.1\n", false),
            ("2027/01/09\t84\tHTTP/1.1\n84\t/a\tHTTP/1.1\n", false),
            ("12:00 GET /a HTTP/1.1\n12:01 GET /b HTTP/1.1\n", false),
            ("12:00 GET /a\n12:01 GET /b\n", false),
            ("12:00 GET /a\n12:01 GET /b", true),
            ("read this far.GET api/a\r\nrest: ", true),
            ("read this far GET %2Fa\r\nA: b\r\n ", true),
            ("a note GET /a\r\nX-Real-IP: 1.1.1.1\r\n\r\n", true),
            ("{\n  \"asked\": \"GET /a\",\n  \"ms\": 1\n}", false),
            ("GET /a\nGET /b?at=12:00", false),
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
