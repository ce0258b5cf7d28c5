//! Joins one TCP connection to one stream, at either end of a session.
//!
//! One task owns both directions, and watches both ends even while a direction is held back. A
//! failure at either end resets both. A stream that has arrived whole is owed to the socket, even
//! after its sender has gone.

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
use tokio::sync::Notify;

pub(crate) use self::requests::Requests;
pub(crate) use self::socket::{Owner, STALL, Socket};
use crate::StreamCode;
use crate::http1::NotHttp;
use crate::tab::Tab;

/// The most that one direction holds. An idle connection holds nothing.
pub(crate) const CHUNK_BYTES: usize = 64 * 1024;

pub(crate) const LEAST_CHUNK_BYTES: usize = 8 * 1024;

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
    let relay = Relay { socket, requests };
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
}

impl Relay {
    async fn carry(&self, send: &mut SendStream, recv: &mut RecvStream) -> io::Result<()> {
        let (session, id, cut_off) = (recv.session().clone(), recv.id(), recv.cut_off());
        let (socket, unwanted) = (&self.socket, Notify::new());
        let inbound = async {
            self.write_from(recv).await?;
            socket.note_written();
            io::Result::Ok(())
        };
        let outbound = async {
            let end = self.read_into(send).await?;
            self.requests.iter().for_each(|it| it.note_answer(&[]));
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
        tokio::select! {
            biased;
            carried = async { tokio::try_join!(inbound, outbound) } => carried.map(drop),
            cause = cut_off => Err(cause.into()),
            Err(error) = socket.failure() => Err(error),
            outcome = deserted => outcome,
        }
    }

    async fn write_from(&self, recv: &mut RecvStream) -> io::Result<()> {
        loop {
            let mut chunk = Vec::new();
            let read = poll_fn(|cx| {
                let limit = self.socket.chunk_bytes();
                recv.poll_read_with(cx, |piece| append(&mut chunk, piece, limit))
            });
            if read.await?.is_none() {
                self.socket.half_close();
                return Ok(());
            }
            match self.pass_on(recv.id(), chunk).await {
                // The other end closed in good order, and what it sent first may still be unread.
                Err(error) if error.kind() == ErrorKind::BrokenPipe => {
                    recv.stop(StreamCode::Broken as u64);
                    return Ok(());
                }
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
            if read? == 0 {
                return Ok(send.finish().map_or(End::Unwanted, |()| End::Finished));
            }
            self.requests.iter().for_each(|it| it.note_answer(&chunk));
            let writing = pin!(send.write_all(&chunk));
            if self
                .socket
                .holding(id, chunk.capacity(), writing)
                .await?
                .is_err()
            {
                return Ok(End::Unwanted);
            }
        }
    }
}
