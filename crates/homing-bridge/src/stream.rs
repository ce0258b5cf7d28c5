//! A TCP stream and its TLS. It borrows its thread's buffers, and keeps bytes of its own only while a
//! record is half read or half sent, so that an idle phone costs little more than its keys.

use std::io::{ErrorKind, Read};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::sync::Arc;

use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, UnbufferedStatus};
use socket2::Socket;

use crate::wire::Ending;

/// The most that one connection is read in a turn, and that is sealed for one write.
pub(crate) const READ_LEN: usize = 128 << 10;
pub(crate) const WRITE_LEN: usize = 64 << 10;
/// The longest TLS record. A handshake message may be no longer.
const MAX_UNREAD: usize = 5 + (16 << 10) + 256;

pub(crate) struct Stream {
    socket: Socket,
    tls: Option<Box<UnbufferedServerConnection>>,
    /// TLS has ended, and is not to be asked for more.
    has_failed: bool,
    unread: Box<[u8]>,
    unsent: Box<[u8]>,
}

/// Where a thread reads records to.
pub(crate) struct Incoming(Box<[u8]>);

/// Where a thread seals records. What is there is for the stream in hand, until its [`Stream::send`].
pub(crate) struct Outgoing {
    bytes: Box<[u8]>,
    len: usize,
}

impl Stream {
    pub fn new(socket: Socket, tls: Option<Arc<rustls::ServerConfig>>) -> Result<Self, Ending> {
        let tls = tls.map(UnbufferedServerConnection::new).transpose();
        Ok(Self {
            socket,
            tls: tls.or(Err(Ending::Tls))?.map(Box::new),
            has_failed: false,
            unread: Box::default(),
            unsent: Box::default(),
        })
    }

    /// Gives what was kept unread, and at `most` so much that has come since. Pass it to `open` or `keep`.
    pub fn read<'a>(
        &mut self,
        buffer: &'a mut Incoming,
        most: usize,
    ) -> Result<&'a mut [u8], Ending> {
        let (kept, rest) = buffer.0.split_at_mut(self.unread.len());
        kept.copy_from_slice(&self.unread);
        let len = kept.len()
            + match self.socket.read(&mut rest[..most]) {
                Ok(len @ 1..) => len,
                Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
                _ => return Err(Ending::Left),
            };
        Ok(&mut buffer.0[..len])
    }

    pub fn unread_len(&self) -> usize {
        self.unread.len()
    }

    pub fn socket(&self) -> &Socket {
        &self.socket
    }

    pub fn keep(&mut self, unread: &[u8]) -> Result<(), Ending> {
        self.unread = unread.into();
        (unread.len() <= MAX_UNREAD)
            .then_some(())
            .ok_or(Ending::Oversized)
    }

    /// Gives `take` the plain text in `bytes`, until it fails. TLS's own answers go in `out`.
    pub fn open(
        &mut self,
        mut bytes: &mut [u8],
        out: &mut Outgoing,
        mut take: impl FnMut(&[u8]) -> Result<(), Ending>,
    ) -> Result<(), Ending> {
        let Some(tls) = &mut self.tls else {
            return take(bytes).and(self.keep(&[]));
        };
        // TLS is brought up to date even so, or it could not send the refusal.
        let mut taken = Ok(());
        let take = |text: &[u8]| taken = taken.and_then(|()| take(text));
        let advanced = advance(tls, &mut bytes, take, &[], out);
        self.has_failed = advanced.is_err();
        taken.and(advanced).and(self.keep(bytes))
    }

    /// Sends what is in `out`, and then `text`. What the kernel has no room for is kept.
    pub fn send(&mut self, text: &[u8], out: &mut Outgoing) -> Result<(), Ending> {
        let Some(tls) = &mut self.tls else {
            return self.write(text);
        };
        let sealed = match text.is_empty() || self.has_failed {
            true => Ok(()),
            false => advance(tls, &mut &mut *self.unread, |_| {}, text, out),
        };
        let len = std::mem::take(&mut out.len);
        self.write(&out.bytes[..len]).and(sealed)
    }

    /// Tells the client that nothing was cut off.
    pub fn send_end(&mut self, out: &mut Outgoing) -> Result<(), Ending> {
        if let Some(tls) = self.tls.as_mut().filter(|_| !self.has_failed)
            && let Ok(ConnectionState::WriteTraffic(mut traffic)) =
                tls.process_tls_records(&mut self.unread).state
        {
            out.len +=
                (traffic.queue_close_notify(&mut out.bytes[out.len..])).or(Err(Ending::Tls))?;
        }
        self.send(&[], out)
    }

    pub fn unsent_len(&self) -> usize {
        self.unsent.len()
    }

    /// Call when the socket has room again.
    pub fn flush(&mut self) -> Result<(), Ending> {
        let unsent = std::mem::take(&mut self.unsent);
        self.write(&unsent)
    }

    fn write(&mut self, mut bytes: &[u8]) -> Result<(), Ending> {
        if self.unsent.is_empty() && !bytes.is_empty() {
            match self.socket.send(bytes) {
                Ok(len) => bytes = &bytes[len..],
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Err(_) => return Err(Ending::Left),
            }
        }
        if !bytes.is_empty() {
            self.unsent = [&self.unsent, bytes].concat().into();
        }
        Ok(())
    }
}

/// Takes every whole record from `incoming`, and then seals `text` if the handshake allows.
fn advance(
    tls: &mut UnbufferedServerConnection,
    incoming: &mut &mut [u8],
    mut take: impl FnMut(&[u8]),
    text: &[u8],
    out: &mut Outgoing,
) -> Result<(), Ending> {
    loop {
        let UnbufferedStatus { mut discard, state } = tls.process_tls_records(incoming);
        let room = &mut out.bytes[out.len..];
        let mut outcome = None;
        match state {
            Ok(ConnectionState::ReadTraffic(mut traffic)) => {
                while let Some(record) = traffic.next_record() {
                    let record = record.or(Err(Ending::Tls))?;
                    discard += record.discard;
                    take(record.payload);
                }
            }
            Ok(ConnectionState::EncodeTlsData(mut data)) => {
                out.len += data.encode(room).or(Err(Ending::Tls))?;
            }
            Ok(ConnectionState::TransmitTlsData(data)) => data.done(),
            Ok(ConnectionState::WriteTraffic(mut traffic)) => {
                out.len += traffic.encrypt(text, room).or(Err(Ending::Tls))?;
                outcome = Some(Ok(()));
            }
            Ok(ConnectionState::BlockedHandshake) => outcome = Some(Ok(())),
            Ok(_) => return Err(Ending::Left),
            Err(_) => return Err(Ending::Tls),
        }
        *incoming = &mut std::mem::take(incoming)[discard..];
        if let Some(outcome) = outcome {
            return outcome;
        }
    }
}

impl AsFd for Stream {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl AsRawFd for Stream {
    fn as_raw_fd(&self) -> RawFd {
        self.socket.as_raw_fd()
    }
}

impl Default for Incoming {
    fn default() -> Self {
        Self(vec![0; MAX_UNREAD + READ_LEN].into())
    }
}

impl Default for Outgoing {
    fn default() -> Self {
        Self {
            bytes: vec![0; 2 * WRITE_LEN].into(),
            len: 0,
        }
    }
}
