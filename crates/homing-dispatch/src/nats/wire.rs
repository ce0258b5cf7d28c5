//! The lines of NATS's protocol.
//!
//! A server passes on any bytes that a publisher put in a subject or a header. So only the frame
//! can be malformed here, and what is inside it never fails a connection.

use std::borrow::Cow;
use std::fmt::{Display, Write};
use std::io;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use serde::Deserialize;

pub const OVERSIZED: &str = "a message is over the server's max_payload: set that to 1MB or more";

/// The oldest that the tests run. Replicated streams of some older ones lose what they acknowledge.
const OLDEST_VERSION: &str = "2.15.1";
/// NATS's default. Pings with their headers, and pages of drivers, are made to fit it.
const LEAST_MAX_PAYLOAD: usize = 1 << 20;
/// Far above a server's own limits. The longest line is a large cluster's list of servers.
const MAX_LINE_BYTES: usize = 1 << 20;
const MAX_MESSAGE_BYTES: usize = 128 << 20;

/// What a server says of itself.
#[derive(Clone, Debug, Default, Deserialize, PartialEq)]
#[serde(default)]
pub struct Info {
    pub max_payload: usize,
    pub server_id: String,
    pub version: String,
    pub cluster: String,
    /// It is about to hang up on its clients.
    #[serde(rename = "ldm")]
    pub is_leaving: bool,
    pub connect_urls: Vec<String>,
    pub tls_required: bool,
    pub tls_available: bool,
    pub nonce: String,
}

impl Info {
    /// Fails for a server that is too old, or that does not say how old it is.
    pub fn expect_recent(&self) -> io::Result<()> {
        if numbers(&self.version) >= numbers(OLDEST_VERSION) {
            return Ok(());
        }
        let version: String = self.version.escape_debug().take(32).collect();
        Err(io::Error::other(format!(
            "it is NATS {version}, which Homing does not trust with events: upgrade NATS to {OLDEST_VERSION} or later"
        )))
    }

    /// Why the server is unfit, if it is.
    pub fn fault(&self) -> Option<String> {
        let bytes = self.max_payload;
        (bytes < LEAST_MAX_PAYLOAD).then(|| {
            format!("would refuse large pings, since its max_payload is {bytes}: set that to 1MB or more")
        })
    }
}

fn numbers(version: &str) -> Vec<u64> {
    let parts = version.split(['.', '-', '+']);
    parts.take(3).map_while(|it| it.parse().ok()).collect()
}

#[derive(Debug, PartialEq)]
pub enum Op {
    Info(Info),
    /// With the number of its subscription.
    Message(u64, Message),
    Ping,
    Pong,
    Ok,
    Error(String),
}

/// In its subject and headers, a byte that is not UTF-8 is written `%XX`.
#[derive(Debug, PartialEq)]
pub struct Message {
    pub subject: String,
    /// One that is not UTF-8 is left out.
    pub reply: Option<String>,
    pub payload: Bytes,
    head: Bytes,
}

impl Message {
    /// Its first value. Clients differ on the case of a name.
    pub fn header(&self, wanted: &str) -> Option<String> {
        self.headers(wanted).into_iter().next()
    }

    /// Every value of a header that may be repeated.
    pub fn headers(&self, wanted: &str) -> Vec<String> {
        let head = text(&self.head);
        let mut lines = head.lines().skip(1).peekable();
        let next = || {
            let value = lines.find_map(|line| {
                let (name, value) = line.split_once(':')?;
                name.trim().eq_ignore_ascii_case(wanted).then_some(value)
            })?;
            let mut value = Cow::from(value);
            while let Some(more) = lines.next_if(|it| it.starts_with([' ', '\t'])) {
                value += more;
            }
            Some(value.trim().to_owned())
        };
        std::iter::from_fn(next).collect()
    }

    /// Whether it is the server's word that nobody listens where a request was sent.
    pub fn is_no_responders(&self) -> bool {
        self.head.starts_with(b"NATS/1.0 503")
    }
}

fn text(bytes: &[u8]) -> Cow<'_, str> {
    if let Ok(text) = str::from_utf8(bytes) {
        return text.into();
    }
    let mut text = String::new();
    for chunk in bytes.utf8_chunks() {
        text += chunk.valid();
        (chunk.invalid().iter()).for_each(|byte| _ = write!(text, "%{byte:02X}"));
    }
    text.into()
}

/// Takes the first operation out of the buffer, if all of it is there.
pub fn read(buffer: &mut BytesMut) -> io::Result<Option<Op>> {
    let malformed = || io::Error::other("the server does not speak NATS's protocol");
    let Some(end) = buffer.iter().position(|&it| it == b'\n') else {
        return (buffer.len() <= MAX_LINE_BYTES)
            .then_some(None)
            .ok_or_else(malformed);
    };
    let line = buffer[..end].strip_suffix(b"\r").ok_or_else(malformed)?;
    let (verb, rest) = line.split_at(line.iter().position(|&it| it == b' ').unwrap_or(line.len()));
    let op = match verb {
        b"MSG" | b"HMSG" => {
            let (id, mut message, head_bytes, bytes) =
                read_arguments(rest, verb == b"HMSG").ok_or_else(malformed)?;
            if buffer.len() < end + 1 + bytes + 2 {
                return Ok(None);
            }
            buffer.advance(end + 1);
            message.payload = buffer.split_to(bytes).freeze();
            message.head = message.payload.split_to(head_bytes);
            buffer.advance(2);
            return Ok(Some(Op::Message(id, message)));
        }
        b"INFO" => Op::Info(serde_json::from_slice(rest).map_err(|_| malformed())?),
        b"PING" => Op::Ping,
        b"PONG" => Op::Pong,
        b"+OK" => Op::Ok,
        b"-ERR" => Op::Error(text(rest).trim_matches([' ', '\'']).to_owned()),
        _ => return Err(malformed()),
    };
    buffer.advance(end + 1);
    Ok(Some(op))
}

/// Gives the subscription, the message with no contents, and the sizes of its headers and of all.
fn read_arguments(line: &[u8], has_head: bool) -> Option<(u64, Message, usize, usize)> {
    let number = |word: Option<&[u8]>| str::from_utf8(word?).ok()?.parse::<usize>().ok();
    let mut words = line.split(|&it| it == b' ').filter(|it| !it.is_empty());
    let (subject, id) = (words.next()?, number(words.next())?);
    let bytes = number(words.next_back()).filter(|&it| it <= MAX_MESSAGE_BYTES)?;
    let head_bytes = match has_head {
        true => number(words.next_back()).filter(|&it| it <= bytes)?,
        false => 0,
    };
    let reply = words.next().and_then(|it| str::from_utf8(it).ok());
    let message = Message {
        subject: text(subject).into_owned(),
        reply: reply.map(str::to_owned),
        payload: Bytes::new(),
        head: Bytes::new(),
    };
    Some((id as u64, message, head_bytes, bytes))
}

/// The headers of a message that is to be published.
#[derive(Clone, Debug, Default)]
pub struct Headers(String);

impl Headers {
    const VERSION: &str = "NATS/1.0\r\n";

    /// Adds a whole line, with its end.
    pub fn add_line(&mut self, line: &str) {
        self.0 += line;
    }

    /// How many bytes they take in a message.
    pub fn size(&self) -> usize {
        match self.0.len() {
            0 => 0,
            bytes => Self::VERSION.len() + bytes + 2,
        }
    }

    /// Neither may hold the end of a line.
    pub fn add(&mut self, name: &str, value: impl Display) {
        _ = write!(self.0, "{name}: {value}\r\n");
    }
}

/// A message that is to be published.
pub struct Outgoing<'a> {
    pub subject: &'a str,
    pub reply: Option<&'a str>,
    pub headers: Headers,
    pub payload: &'a [u8],
}

impl<'a> Outgoing<'a> {
    pub fn new(subject: &'a str, payload: &'a [u8]) -> Self {
        Self {
            subject,
            reply: None,
            headers: Headers::default(),
            payload,
        }
    }

    /// Writes nothing that the server would hang up for.
    pub fn write(&self, buffer: &mut BytesMut, max_payload: usize) -> Result<(), &'static str> {
        let (subject, version, headers) = (self.subject, Headers::VERSION, &self.headers.0);
        let is_word = |it: &str| !it.is_empty() && !it.contains([' ', '\t', '\r', '\n']);
        if !is_word(subject) || !self.reply.is_none_or(is_word) {
            return Err("a subject is empty or has a space");
        }
        let head_bytes = self.headers.size();
        let bytes = head_bytes + self.payload.len();
        if bytes > max_payload {
            return Err(OVERSIZED);
        }
        let (space, reply) = self.reply.map_or(("", ""), |it| (" ", it));
        _ = match head_bytes {
            0 => write!(buffer, "PUB {subject}{space}{reply} {bytes}\r\n"),
            _ => write!(
                buffer,
                "HPUB {subject}{space}{reply} {head_bytes} {bytes}\r\n{version}{headers}\r\n"
            ),
        };
        buffer.put_slice(self.payload);
        buffer.put_slice(b"\r\n");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_server_as_recent_as_the_tested_one_is_taken() {
        let pinned = include_str!("../../../../rig/nats.txt");
        assert!(pinned.contains(&format!("=={OLDEST_VERSION} ")));
        let is_taken = |version: &str| {
            let version = version.into();
            let info = Info {
                version,
                ..Info::default()
            };
            info.expect_recent().is_ok()
        };
        for version in [OLDEST_VERSION, "2.15.10", "2.100.0-RC.1", "3.0.0"] {
            assert!(is_taken(version), "{version}");
        }
        for version in ["2.9.10", "2.15.0", "2.15", "1.99.99", "", "new", "2.é"] {
            assert!(!is_taken(version), "{version}");
        }
    }

    fn frame(subject: &[u8], reply: &[u8], head: &[u8], payload: &[u8]) -> Vec<u8> {
        let sizes = format!(" {} {}\r\n", head.len(), head.len() + payload.len());
        let sizes = sizes.as_bytes();
        [
            b"HMSG ", subject, b" 7 ", reply, sizes, head, payload, b"\r\n",
        ]
        .concat()
    }

    #[test]
    fn whatever_a_publisher_sends_is_one_message_however_it_is_split() {
        let mut rng = fastrand::Rng::with_seed(1);
        let wide = "\u{3000}".as_bytes();
        let letters: [&[u8]; 8] = [b"a", b":", b"\xff", b"\x0c", wide, b" ", b"\r\n", b"\n"];
        for _ in 0..5000 {
            let [subject, reply, head, payload] = [(1, 5), (0, 5), (0, 8), (0, 8)].map(|it| {
                let word = (0..rng.usize(it.0..8)).map(|_| letters[rng.usize(..it.1)]);
                Vec::from_iter(word).concat()
            });
            let bytes = [&frame(&subject, &reply, &head, &payload)[..], b"PING\r\n"].concat();
            let (mut buffer, mut ops) = (BytesMut::new(), Vec::new());
            for part in bytes.chunks(rng.usize(1..100)) {
                buffer.put_slice(part);
                ops.extend(std::iter::from_fn(|| read(&mut buffer).unwrap()));
            }
            let [Op::Message(7, message), Op::Ping] = &ops[..] else {
                panic!("{ops:?}");
            };
            assert_eq!((&*message.head, &*message.payload), (&*head, &*payload));
            assert_eq!(message.header("b"), None);
        }
    }

    #[test]
    fn text_that_is_not_utf8_stays_distinct_and_spoils_no_other_header() {
        let head = b"NATS/1.0\r\nno colon\r\na b: \xff\r\nhoming-sender: \xfe\r\n b\r\n\r\n";
        let mut buffer = BytesMut::from(&frame(b"ann\xff", b"\xff", head, b"")[..]);
        let Ok(Some(Op::Message(_, message))) = read(&mut buffer) else {
            panic!("it is a message");
        };
        assert_eq!((&*message.subject, &message.reply), ("ann%FF", &None));
        assert_eq!(message.header("Homing-Sender").unwrap(), "%FE b");
    }

    #[test]
    fn a_malformed_frame_is_an_error() {
        for line in [
            "MSG a",
            "MSG a 1 99999999999",
            "HMSG a 1 5 4",
            "INFO",
            "HTTP/1.1 400",
        ] {
            let mut buffer = BytesMut::from(format!("{line}\r\n").as_str());
            assert!(read(&mut buffer).is_err(), "{line}");
        }
        assert!(read(&mut BytesMut::zeroed(2 << 20)).is_err());
    }
}
