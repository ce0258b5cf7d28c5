//! Finds the heads of requests in a body, as a lenient server would, and keeps a few bytes to do so.

const METHODS: [&str; 7] = ["GET", "POST", "PUT", "PATCH", "DELETE", "HEAD", "OPTIONS"];
const PROTOCOL: &[u8] = b"HTTP/";

#[derive(Default)]
pub(super) struct Heads {
    line: Line,
    /// The line that began the head which is open.
    open: Option<RequestLine>,
    /// Whether the first line that is not blank was a request's, once it has ended.
    begins: Option<bool>,
    is_past_first: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum RequestLine {
    /// It has no version, or other words first, as lines of logs do. So its head lasts only while headers follow.
    Doubtful,
    Plain,
}

impl Heads {
    /// Takes more of a line, without its `\n`.
    pub fn extend(&mut self, part: &[u8]) {
        self.line.extend(part);
    }

    pub fn end_line(&mut self) {
        let line = std::mem::take(&mut self.line);
        let goes_on = |it: &RequestLine| match it {
            RequestLine::Doubtful => line.is_header(),
            RequestLine::Plain => !matches!(line.whole.first(), b"" | b"\r"),
        };
        self.open = self.open.filter(goes_on).max(line.as_request());
        self.begins = (self.begins).or((line.count > 0).then(|| line.is_whole_request()));
        self.is_past_first |= self.begins == Some(false) || self.is_idle();
    }

    /// Whether only a request line would change anything.
    pub fn is_idle(&self) -> bool {
        self.begins.is_some() && !self.is_open()
    }

    /// Whether the body began with no head, or that one is over.
    pub fn is_past_first(&self) -> bool {
        self.is_past_first
    }

    pub fn is_open(&self) -> bool {
        self.open.is_some()
    }

    /// Whether the body begins with a request line.
    pub fn begins(&self, has_ended: bool) -> bool {
        (self.begins).unwrap_or(has_ended && self.line.is_whole_request())
    }

    /// Whether the next request's line would become part of a header, and its other headers would follow that.
    pub fn swallows(&self) -> bool {
        self.is_open() && self.line.is_header()
    }

    /// Whether they would follow for a server that skips a line which is no header.
    pub fn may_swallow(&self) -> bool {
        self.open == Some(RequestLine::Plain)
    }
}

#[derive(Default)]
struct Line {
    whole: Ends,
    /// Its first colon or blank.
    first_mark: Option<u8>,
    last_words: [Word; 3],
    /// Of words, up to four.
    count: u8,
    is_in_word: bool,
}

impl Line {
    fn extend(&mut self, mut part: &[u8]) {
        self.whole.extend(part);
        let mark = || memchr::memchr3(b':', b' ', b'\t', part).map(|it| part[it]);
        self.first_mark = self.first_mark.or_else(mark);
        if let Some(word) = part.rsplit(is_blank).filter(|it| !it.is_empty()).nth(3) {
            part = &part[word.as_ptr().addr() - part.as_ptr().addr()..];
        }
        for (place, letters) in part.split(is_blank).enumerate() {
            self.is_in_word &= place == 0;
            if !letters.is_empty() && !std::mem::replace(&mut self.is_in_word, true) {
                self.last_words = [self.last_words[1], self.last_words[2], Word::default()];
                self.count = 4.min(self.count + 1);
            }
            self.last_words[2].extend(letters);
        }
    }

    /// Python's parser of mail, which its server uses, also goes on after a line that begins `From `.
    fn is_header(&self) -> bool {
        let begins = |it: &&str| self.whole.first().starts_with(it.as_bytes());
        self.first_mark == Some(b':') || [" ", "\t", "From "].iter().any(begins)
    }

    /// A service that has read some of the body may begin within a word, so before a path or a version only a method's end counts.
    fn as_request(&self) -> Option<RequestLine> {
        let [method, target, version] = &self.last_words;
        let is_known = || METHODS.iter().any(|it| method.ends_with(it));
        match self.count {
            _ if self.is_bare_get() => Some(RequestLine::Doubtful),
            0 | 1 => None,
            count if count == 2 || !version.is_version() || !(target.is_path() || is_known()) => {
                (target.ends_with("GET") && version.has_slash).then_some(RequestLine::Doubtful)
            }
            3 if method.ends.last[END_BYTES - 1].is_ascii_alphabetic() => Some(RequestLine::Plain),
            _ => Some(RequestLine::Doubtful),
        }
    }

    fn is_whole_request(&self) -> bool {
        self.as_request() == Some(RequestLine::Plain) || self.is_bare_get()
    }

    /// HTTP/0.9 has no version.
    fn is_bare_get(&self) -> bool {
        self.count == 2 && self.last_words[1].ends.first() == b"GET"
    }
}

/// As Python splits a line of Latin-1.
fn is_blank(byte: &u8) -> bool {
    matches!(byte, b'\t'..=b'\r' | 0x1c..=b' ' | 0x85 | 0xa0)
}

#[derive(Clone, Copy, Default)]
struct Word {
    ends: Ends,
    /// Past the length of [`PROTOCOL`], it has more than a number may.
    has_more: bool,
    /// Or an escape, which may be one.
    has_slash: bool,
}

impl Word {
    fn extend(&mut self, letters: &[u8]) {
        let skipped = PROTOCOL.len().saturating_sub(self.ends.first().len());
        let is_more = |it: &u8| !it.is_ascii_digit() && !b".+-_".contains(it);
        self.has_more = self.has_more || letters.iter().skip(skipped).any(is_more);
        self.has_slash = self.has_slash || memchr::memchr2(b'/', b'%', letters).is_some();
        self.ends.extend(letters);
    }

    fn is_version(&self) -> bool {
        self.ends.first().starts_with(PROTOCOL) && !self.has_more
    }

    fn is_path(&self) -> bool {
        let first = self.ends.first();
        first.starts_with(b"/") || first.windows(3).any(|it| it == b"://")
    }

    fn ends_with(&self, method: &str) -> bool {
        self.ends.last.ends_with(method.as_bytes())
    }
}

const END_BYTES: usize = 8;

/// The first and the last bytes of a text of any length.
#[derive(Clone, Copy, Default)]
struct Ends {
    first: [u8; END_BYTES],
    filled: u8,
    last: [u8; END_BYTES],
}

impl Ends {
    fn extend(&mut self, bytes: &[u8]) {
        for (place, &byte) in self.first[self.filled.into()..].iter_mut().zip(bytes) {
            (*place, self.filled) = (byte, self.filled + 1);
        }
        for &byte in &bytes[bytes.len().saturating_sub(END_BYTES)..] {
            self.last = (u64::from_be_bytes(self.last) << 8 | u64::from(byte)).to_be_bytes();
        }
    }

    fn first(&self) -> &[u8] {
        &self.first[..self.filled.into()]
    }
}
