//! What crosses a TCP port: a proxy's CONNECT, and a WebSocket with one datagram in each message.
//!
//! It works on any stream, and passes on that stream's `WouldBlock`. The call may then be repeated.

use std::io::{self, Read, Write};

use tungstenite::handshake::client::generate_key;
use tungstenite::handshake::derive_accept_key;
use tungstenite::protocol::{Role, WebSocketConfig};
use tungstenite::{Message, WebSocket};

const LONGEST_HEAD: usize = 16 << 10;
const MOST_HEADERS: usize = 100;
const LONGEST_MESSAGE: usize = 1500;

/// The head of an HTTP response, as far as it has come.
#[derive(Default)]
pub struct Head(Vec<u8>);

impl Head {
    /// Reads no byte past the head, and fails with its status unless it `is_consent`.
    fn expect(
        &mut self,
        mut stream: impl Read,
        is_consent: impl Fn(&httparse::Response<'_, '_>) -> bool,
    ) -> io::Result<()> {
        while !self.0.ends_with(b"\n\r\n") && !self.0.ends_with(b"\n\n") {
            if self.0.len() == LONGEST_HEAD {
                return Err(io::Error::other("its answer's head is too long"));
            }
            let mut byte = [0];
            stream.read_exact(&mut byte)?;
            self.0.extend(byte);
        }
        let mut headers = [httparse::EMPTY_HEADER; MOST_HEADERS];
        let mut response = httparse::Response::new(&mut headers);
        response.parse(&self.0).map_err(io::Error::other)?;
        let (code, reason) = (response.code.unwrap_or(0), response.reason.unwrap_or(""));
        let refusal = || io::Error::other(format!("it answered {code} {reason:?}"));
        is_consent(&response).then_some(()).ok_or_else(refusal)
    }

    pub fn expect_tunnel(&mut self, stream: impl Read) -> io::Result<()> {
        self.expect(stream, |response| matches!(response.code, Some(200..300)))
    }
}

/// What a bridge has sent.
pub enum Received {
    Datagram(Vec<u8>),
    /// It is stopping, and wants another connection opened.
    Drain,
    Nothing,
}

pub struct Datagrams<S>(WebSocket<Upgraded<S>>);

/// A stream less the answer to its upgrade, so that messages can leave before that has come.
struct Upgraded<S> {
    stream: S,
    /// With the key that it must hold.
    awaited: Option<(Head, String)>,
}

impl<S: Read + Write> Datagrams<S> {
    /// Asks for the upgrade. The stream must have room for that.
    pub fn new(mut stream: S, authority: &str) -> io::Result<Self> {
        let key = generate_key();
        let request = format!(
            "GET /homing HTTP/1.1\r\nHost: {authority}\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
             Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {key}\r\nSec-WebSocket-Protocol: homing.1\r\n\r\n"
        );
        stream.write_all(request.as_bytes())?;
        let awaited = Some((Head::default(), derive_accept_key(key.as_bytes())));
        let limits = WebSocketConfig::default()
            .read_buffer_size(4 << 10)
            .max_frame_size(Some(LONGEST_MESSAGE))
            .max_message_size(Some(LONGEST_MESSAGE));
        let stream = Upgraded { stream, awaited };
        let socket = WebSocket::from_raw_socket(stream, Role::Client, Some(limits));
        Ok(Self(socket))
    }

    pub fn stream(&self) -> &S {
        &self.0.get_ref().stream
    }

    pub fn expect_upgrade(&mut self) -> io::Result<()> {
        self.0.get_mut().expect_upgrade()
    }

    pub fn receive(&mut self) -> io::Result<Received> {
        match self.0.read().map_err(as_io)? {
            Message::Binary(datagram) => Ok(Received::Datagram(datagram.into())),
            Message::Text(text) if text == "drain" => Ok(Received::Drain),
            Message::Close(_) => Err(io::Error::other("it closed the connection")),
            _ => Ok(Received::Nothing),
        }
    }

    /// It leaves at the next `flush`.
    pub fn queue(&mut self, datagram: &[u8]) -> io::Result<()> {
        let message = Message::binary(datagram.to_vec());
        self.0.write(message).map_err(as_io)
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.0.flush().map_err(as_io)
    }
}

fn as_io(error: tungstenite::Error) -> io::Error {
    match error {
        tungstenite::Error::Io(error) => error,
        other => io::Error::other(other),
    }
}

impl<S: Read> Upgraded<S> {
    fn expect_upgrade(&mut self) -> io::Result<()> {
        if let Some((head, key)) = &mut self.awaited {
            let is_key = |header: &httparse::Header<'_>| {
                header.name.eq_ignore_ascii_case("sec-websocket-accept")
                    && header.value == key.as_bytes()
            };
            head.expect(&mut self.stream, |response| {
                response.code == Some(101) && response.headers.iter().any(is_key)
            })?;
            self.awaited = None;
        }
        Ok(())
    }
}

impl<S: Read> Read for Upgraded<S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.expect_upgrade()?;
        self.stream.read(buffer)
    }
}

impl<S: Write> Write for Upgraded<S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.stream.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.stream.flush()
    }
}
