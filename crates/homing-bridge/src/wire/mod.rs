//! Reads what a client sends, but for TLS's records: a proxy's header, the request, and WebSocket frames.
//!
//! Nothing here does I/O, and a [`Reader`] holds memory only while something is half read.

mod frame;
mod proxy;
mod request;

pub use self::frame::{Masked, write_datagram, write_drain, write_pong};
pub use self::proxy::{ProxyHeader, proxy_header};
pub use self::request::Request;
pub(crate) use self::request::last_address;

/// The longest request, or header of the PROXY protocol. Proxies add fields of their own.
pub const MAX_HEAD: usize = 4096;
pub const MAX_DATAGRAM: usize = 1500;

/// Why a connection ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ending {
    /// The client closed it, or it broke.
    Left,
    Full,
    Tls,
    /// A proxy did not name its client in the way that the settings say.
    Proxy,
    Malformed,
    Oversized,
    /// No backend has answered for too long.
    Silent,
    Flooding,
    /// It came to an address of this machine that is another pool's.
    OtherPool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Message<'a> {
    /// The first, and no other.
    Request(Request),
    Datagram(Masked<'a>),
    Ping(Masked<'a>),
    /// Text, a pong or a part of a message, which mean nothing here.
    Other,
}

/// What is at the start of some bytes, and its length. `None` if more must come.
type Parsed<T> = Result<Option<(T, usize)>, Ending>;

#[derive(Default)]
pub struct Reader {
    /// The request was for a bridge. Any other is meant for a service, and gets no answer in its place.
    is_asked: bool,
    is_websocket: bool,
    partial: Vec<u8>,
    fragments: Option<Box<frame::Fragments>>,
}

impl Reader {
    /// Gives `take` each message that these bytes complete. An error is final.
    #[inline]
    pub fn read(
        &mut self,
        mut bytes: &[u8],
        mut take: impl FnMut(Message<'_>) -> Result<(), Ending>,
    ) -> Result<(), Ending> {
        while !bytes.is_empty() {
            let (mut joined, mut start) = (std::mem::take(&mut self.partial), bytes);
            let held = joined.len();
            if held > 0 {
                let longest = if self.is_websocket {
                    frame::MAX_LEN
                } else {
                    MAX_HEAD
                };
                let more = &bytes[..bytes.len().min(longest - held)];
                joined.reserve_exact(more.len());
                joined.extend_from_slice(more);
                start = &joined;
            }
            let mut whole = Vec::new();
            let parsed = match self.is_websocket {
                true => frame::parse(start, &mut self.fragments, &mut whole)?,
                false => request::parse(start)?,
            };
            let Some((message, len)) = parsed else {
                self.partial = start.to_vec();
                break;
            };
            self.is_asked = true;
            take(message)?;
            (self.is_websocket, bytes) = (true, &bytes[len - held..]);
        }
        Ok(())
    }

    /// Whether a request has asked for a bridge.
    pub fn is_asked(&self) -> bool {
        self.is_asked
    }

    /// The last bytes to send, which tell the client why it is refused.
    pub fn write_refusal(&self, ending: Ending, out: &mut Vec<u8>) {
        let (status, code) = match ending {
            Ending::Left | Ending::Tls | Ending::OtherPool => (None, 1000),
            Ending::Full => (Some("503 Service Unavailable"), 1013),
            Ending::Proxy => (Some("400 Bad Request"), 1002),
            Ending::Malformed => (None, 1002),
            Ending::Oversized => (None, 1009),
            Ending::Silent => (None, 1001),
            Ending::Flooding => (None, 1008),
        };
        match status {
            _ if self.is_websocket => frame::write_close(code, out),
            Some(status) if self.is_asked => request::write_refusal(status, out),
            _ => {}
        }
    }
}

impl Ending {
    /// Each, with its label for metrics.
    pub const NAMED: [(&str, Self); 9] = [
        ("left", Self::Left),
        ("full", Self::Full),
        ("tls", Self::Tls),
        ("proxy", Self::Proxy),
        ("malformed", Self::Malformed),
        ("oversized", Self::Oversized),
        ("silent", Self::Silent),
        ("flooding", Self::Flooding),
        ("other_pool", Self::OtherPool),
    ];
}
