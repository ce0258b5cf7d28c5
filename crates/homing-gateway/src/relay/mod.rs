//! Joins one TCP connection to one stream, at either end of a session.
//!
//! One task owns both directions, and watches both ends even while a direction is held back. A
//! failure at either end resets both, behind the bytes that came before it. A stream that has arrived whole is owed to the socket, even
//! after its sender has gone.

mod last_bytes;
mod requests;
mod socket;

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::pin::pin;
use std::time::Duration;

use homing::quic::Inflow;
use homing::{RecvStream, SendStream, StreamId};
use socket2::SockRef;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::{Notify, SetOnce};
use tokio::time::timeout;

use self::last_bytes::Until;
pub(crate) use self::requests::Requests;
pub(crate) use self::socket::{Owner, STALL, Socket};
use crate::StreamCode;
use crate::http1::NotHttp;
use crate::tab::Tab;

/// The most that one direction holds. An idle connection holds nothing.
pub(crate) const CHUNK_BYTES: usize = 64 * 1024;

pub(crate) const LEAST_CHUNK_BYTES: usize = 8 * 1024;

/// A service that is told to close does so without waiting for the end of a body. Many clients read their
/// answer only once they have sent that, so it is taken from them for this long.
const LINGER: Duration = Duration::from_secs(30);

/// Until a relay ends well, closing the socket resets it. So even when this process is killed, a
/// cut-off transfer does not end in a FIN.
pub(crate) fn prepare(tcp: &TcpStream) -> io::Result<()> {
    tcp.set_nodelay(true)?;
    SockRef::from(tcp).set_linger(Some(Duration::ZERO))
}

/// Ends when each end has all that it will get. Dropping it before then resets both.
/// `tcp` must have been through [`prepare`]. Chunks that have to wait are counted on `tab`.
pub(crate) async fn relay(
    tcp: TcpStream,
    owner: Owner,
    (send, recv): (SendStream, RecvStream),
    tab: Option<Tab>,
    requests: Option<Box<Requests>>,
) -> io::Result<()> {
    let mut stream = Stream(send, recv);
    let Stream(send, recv) = &mut stream;
    let socket = Socket::new(tcp, owner, tab);
    let relay = Relay {
        socket,
        requests,
        reset: SetOnce::new(),
    };
    relay.carry(send, recv).await.inspect_err(|error| {
        if error.get_ref().is_some_and(|it| it.is::<NotHttp>()) {
            tracing::info!(session = ?send.session().id(), %error, "refused a request");
            StreamCode::NotHttp.abort(send, recv);
        }
    })?;
    relay.socket.close()?;
    _ = send.stopped().await;
    Ok(())
}

/// Fills `chunk` up to `limit`, and returns how much of `piece` that took.
pub(crate) fn append(chunk: &mut Vec<u8>, piece: &[u8], limit: usize) -> usize {
    let length = piece.len().min(limit - chunk.len());
    chunk.extend_from_slice(&piece[..length]);
    length
}

/// Dropping it aborts each half that has not ended.
struct Stream(SendStream, RecvStream);

impl Drop for Stream {
    fn drop(&mut self) {
        StreamCode::Broken.abort(&mut self.0, &mut self.1);
    }
}

#[derive(PartialEq)]
enum End {
    Finished,
    Unwanted,
}

struct Relay {
    socket: Socket,
    requests: Option<Box<Requests>>,
    /// The socket has failed. The kernel says so once, and what follows its last bytes then reads as an end.
    reset: SetOnce<ErrorKind>,
}

impl Relay {
    async fn carry(&self, send: &mut SendStream, recv: &mut RecvStream) -> io::Result<()> {
        let (session, id, cut_off) = (recv.session().clone(), recv.id(), recv.cut_off());
        let (socket, unwanted) = (&self.socket, Notify::new());
        let inbound = async {
            let written = tokio::select! {
                biased;
                &kind = self.reset.wait() => Err(kind.into()),
                written = self.write_from(recv) => written,
            };
            match written {
                Ok(()) => socket.note_written(),
                // The sender may not read its answer until its writes fail.
                Err(_) if self.reset.initialized() => self.refuse_rest(recv).await,
                Err(error) => return Err(error),
            }
            Ok(())
        };
        let outbound = async {
            let end = self.read_into(send).await?;
            self.requests
                .iter()
                .for_each(|it| it.note_answer(&mut Vec::new()));
            if end == End::Unwanted {
                if send.stopped().await == Ok(Some(StreamCode::Broken as u64)) {
                    socket.note_failed_listener();
                }
                unwanted.notify_one();
                // Its owner may not read what it is owed until it has written.
                socket.discard().await?;
            }
            Ok(())
        };
        let deserted = async {
            tokio::select! {
                () = unwanted.notified() => {}
                _ = session.closed() => {}
            }
            let is_arriving = || session.with_connection(|it| it.inflow(id)) == Inflow::Open;
            Box::pin(socket.see_off(is_arriving)).await
        };
        // Each direction reports a failure when it comes to it. These two do if it is held back.
        let stream_failed = async {
            let cause = cut_off.await;
            tokio::select! {
                () = last_bytes::forfeited(&session) => {}
                () = last_bytes::of_socket(socket, self.requests.is_some(), Until::Stalled) => {}
            }
            io::Error::from(cause)
        };
        let socket_failed = async {
            let kind = tokio::select! {
                &kind = self.reset.wait() => kind,
                Err(error) = socket.failure() => self.note_reset(error).kind(),
            };
            last_bytes::of_stream(&session, id, Until::Stalled).await;
            if self.requests.iter().any(|it| it.is_answered()) {
                std::future::pending().await
            }
            io::Error::from(kind)
        };
        tokio::select! {
            biased;
            carried = async { tokio::try_join!(inbound, outbound) } => carried.map(drop),
            error = stream_failed => Err(error),
            error = socket_failed => Err(error),
            outcome = deserted => outcome,
        }
    }

    fn note_reset(&self, error: io::Error) -> io::Error {
        _ = self.reset.set(error.kind());
        error
    }

    async fn refuse_rest(&self, recv: &mut RecvStream) {
        if self.requests.iter().any(|it| it.is_closing()) {
            let drain = async { while let Ok(Some(_)) = recv.read_with(<[u8]>::len).await {} };
            _ = Box::pin(timeout(LINGER, drain)).await;
        }
        recv.stop(StreamCode::Broken as u64);
    }

    async fn write_from(&self, recv: &mut RecvStream) -> io::Result<()> {
        loop {
            let mut chunk = Vec::new();
            let read = poll_fn(|cx| {
                let limit = self.socket.chunk_bytes();
                recv.poll_read_with(cx, |piece| append(&mut chunk, piece, limit))
            });
            let read = match read.await {
                // A request says where it ends, so the failure has cut nothing off.
                Err(_) if self.requests.iter().any(|it| it.is_complete()) => Ok(None),
                read => read,
            };
            if read.is_err() {
                last_bytes::of_socket(&self.socket, self.requests.is_some(), Until::Taken).await;
            }
            if read?.is_none() {
                self.socket.half_close();
                return Ok(());
            }
            match self.pass_on(recv.id(), chunk).await {
                // The other end closed in good order, and what it sent first may still be unread.
                Err(error) if error.kind() == ErrorKind::BrokenPipe => {
                    self.refuse_rest(recv).await;
                    return Ok(());
                }
                Err(error) if error.raw_os_error().is_some() => return Err(self.note_reset(error)),
                written => written?,
            }
        }
    }

    async fn pass_on(&self, id: StreamId, chunk: Vec<u8>) -> io::Result<()> {
        let Some(requests) = &self.requests else {
            return self.socket.write_chunk(id, &chunk).await;
        };
        requests.push(chunk);
        loop {
            let Some(chunk) = self.socket.holding(id, 0, pin!(requests.pull())).await?? else {
                return Ok(());
            };
            self.socket.write_chunk(id, &chunk).await?;
        }
    }

    async fn read_into(&self, send: &mut SendStream) -> io::Result<End> {
        loop {
            let (id, mut chunk) = (send.id(), Vec::new());
            let Ok(read) = self.socket.read_for(send, &mut chunk).await else {
                return Ok(End::Unwanted);
            };
            if !matches!(read.map_err(|error| self.note_reset(error)), Ok(1..)) {
                if let Some(&kind) = self.reset.get() {
                    drop(chunk);
                    last_bytes::of_stream(send.session(), id, Until::Taken).await;
                    return Err(kind.into());
                }
                break;
            }
            self.requests
                .iter()
                .for_each(|it| it.note_answer(&mut chunk));
            let writing = pin!(send.write_all(&chunk));
            if self
                .socket
                .holding(id, chunk.capacity(), writing)
                .await?
                .is_err()
            {
                return Ok(End::Unwanted);
            }
            if self.requests.iter().any(|it| it.is_answered()) {
                break;
            }
        }
        Ok(send.finish().map_or(End::Unwanted, |()| End::Finished))
    }
}
