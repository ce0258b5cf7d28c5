//! Joins one TCP connection to one stream, at either end of a session.
//!
//! One task owns both directions, and watches both ends even while a direction is held back. A
//! failure at either end resets both, behind the bytes that came before it. A stream that has arrived whole is owed to the socket, even
//! after its sender has gone.

mod drain;
mod last_bytes;
mod requests;
mod socket;

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::pin::pin;
use std::time::Duration;

use homing::quic::Inflow;
use homing::{RecvStream, SendStream, StreamId};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::{Notify, SetOnce};

pub(crate) use self::drain::AnswerOwed;
use self::last_bytes::Until;
pub(crate) use self::requests::{Requests, Route};
pub(crate) use self::socket::{Owner, STALL, Socket};
use crate::StreamCode;
use crate::http1::NotHttp;
use crate::line::Line;
use crate::rewrite::Pulled;
use crate::tab::Tab;
use crate::windows::Window;

/// The most that one direction holds. An idle connection holds nothing.
pub(crate) const CHUNK_BYTES: usize = 64 * 1024;

pub(crate) const LEAST_CHUNK_BYTES: usize = 8 * 1024;

/// Either end's own probes are answered by the relay's kernel, so the relay must probe the other end for it.
/// The system says how many may go unanswered.
const KEEP_ALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(30))
    .with_interval(Duration::from_secs(20));

pub(crate) fn tune(tcp: &TcpStream) -> io::Result<()> {
    tcp.set_nodelay(true)?;
    SockRef::from(tcp).set_tcp_keepalive(&KEEP_ALIVE)
}

/// Until a relay ends well, closing the socket resets it. So even when this process is killed, a
/// cut-off transfer does not end in a FIN.
pub(crate) fn prepare(tcp: &TcpStream) -> io::Result<()> {
    tune(tcp)?;
    SockRef::from(tcp).set_linger(Some(Duration::ZERO))
}

/// Ends when each end has all that it will get. Dropping it before then resets both.
/// `tcp` must have been through [`prepare`]. Chunks that have to wait are counted on `tab`.
pub(crate) async fn relay(
    mut tcp: Line,
    owner: Owner,
    (send, recv): (SendStream, RecvStream),
    tab: Option<Tab>,
    requests: Option<Box<Requests>>,
) -> io::Result<()> {
    let mut stream = Stream(send, recv);
    let Stream(send, recv) = &mut stream;
    let requests = requests.as_deref();
    loop {
        let place = tcp.place();
        let relay = Relay {
            socket: Socket::new(tcp, owner, tab.clone()),
            requests,
            reset: SetOnce::new(),
            retired: SetOnce::new(),
        };
        let end = relay.carry(send, recv).await.inspect_err(|error| {
            if error.get_ref().is_some_and(|it| it.is::<NotHttp>()) {
                tracing::info!(session = ?send.session().id(), %error, "refused a request");
                StreamCode::NotHttp.abort(send, recv);
            }
        })?;
        let is_retired = relay.retired.initialized();
        relay.socket.close()?;
        let Some(requests) = requests.filter(|_| is_retired) else {
            break;
        };
        if end != End::Finished
            && let Some(place) = place
            && let Some(next) = Box::pin(requests.follow(place)).await
        {
            tcp = next;
            continue;
        }
        // The client sees a server that closed between two requests.
        _ = send.finish();
        recv.stop(StreamCode::Broken as u64);
        break;
    }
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
    /// The stream goes on at the service's new address.
    Moved,
}

struct Relay<'a> {
    socket: Socket,
    requests: Option<&'a Requests>,
    /// The socket has failed. The kernel says so once, and what follows its last bytes then reads as an end.
    reset: SetOnce<ErrorKind>,
    /// A request waits that this connection may not take, after a reload or in a drain.
    retired: SetOnce<()>,
}

impl Relay<'_> {
    async fn carry(&self, send: &mut SendStream, recv: &mut RecvStream) -> io::Result<End> {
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
                Err(_) if self.reset.initialized() => recv.stop(StreamCode::Broken as u64),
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
            Ok(end)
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
            last_bytes::of_socket(socket, self.requests.is_some(), Until::Stalled).await;
            io::Error::from(cause)
        };
        let socket_failed = async {
            let kind = tokio::select! {
                &kind = self.reset.wait() => kind,
                Err(error) = socket.failure() => self.note_reset(error).kind(),
            };
            last_bytes::of_stream(&session, id, Until::Stalled).await;
            io::Error::from(kind)
        };
        let sent_away = async {
            let requests = self.requests?;
            session.draining().await;
            Some(Box::pin(drain::see_out(requests, &session, id)).await)
        };
        tokio::select! {
            biased;
            carried = async { tokio::try_join!(inbound, outbound) } => carried.map(|it| it.1),
            error = stream_failed => Err(error),
            error = socket_failed => Err(error),
            outcome = deserted => outcome.map(|()| End::Unwanted),
            Some(never) = sent_away => match never {},
        }
    }

    fn note_reset(&self, error: io::Error) -> io::Error {
        _ = self.reset.set(error.kind());
        error
    }

    async fn write_from(&self, recv: &mut RecvStream) -> io::Result<()> {
        let (mut chunk, mut window) = (Vec::new(), Window::default());
        loop {
            window.note_read(recv, chunk.len());
            // At first this passes on what the last connection left.
            match self.pass_on(recv.id(), std::mem::take(&mut chunk)).await {
                // The other end closed in good order, and what it sent first may still be unread.
                Err(error) if error.kind() == ErrorKind::BrokenPipe => {
                    recv.stop(StreamCode::Broken as u64);
                    return Ok(());
                }
                Err(error) if error.raw_os_error().is_some() => return Err(self.note_reset(error)),
                written => written?,
            }
            if self.retired.initialized() {
                return Ok(());
            }
            let read = poll_fn(|cx| {
                let limit = self.socket.chunk_bytes();
                recv.poll_read_with(cx, |piece| append(&mut chunk, piece, limit))
            });
            let read = match read.await {
                // A request says where it ends, so the failure has cut nothing off.
                Err(_) if self.requests.is_some_and(Requests::is_complete) => Ok(None),
                read => read,
            };
            if read.is_err() {
                last_bytes::of_socket(&self.socket, self.requests.is_some(), Until::Taken).await;
            }
            if read?.is_none() {
                self.socket.half_close();
                return Ok(());
            }
        }
    }

    async fn pass_on(&self, id: StreamId, chunk: Vec<u8>) -> io::Result<()> {
        let requests = match self.requests {
            Some(requests) => requests,
            None if chunk.is_empty() => return Ok(()),
            None => return self.socket.write_chunk(id, &chunk).await,
        };
        requests.push(chunk);
        loop {
            match self.socket.holding(id, 0, pin!(requests.pull())).await?? {
                Pulled::Bytes(chunk) => self.socket.write_chunk(id, &chunk).await?,
                Pulled::NeedsConnection => break,
                _ => return Ok(()),
            }
        }
        _ = self.retired.set(());
        Ok(())
    }

    /// Ends once a request waits for the service's new address, and the old one has taken all that it is owed.
    async fn handed_over(&self) {
        self.retired.wait().await;
        last_bytes::of_socket(&self.socket, true, Until::Taken).await;
    }

    async fn read_into(&self, send: &mut SendStream) -> io::Result<End> {
        loop {
            let (id, mut chunk) = (send.id(), Vec::new());
            let read = tokio::select! {
                biased;
                () = self.handed_over() => return Ok(End::Moved),
                read = self.socket.read_for(send, &mut chunk) => read,
                Some(farewell) = async { self.requests?.farewell().await } => {
                    match send.write_all(farewell).await {
                        Ok(()) => continue,
                        Err(_) => return Ok(End::Unwanted),
                    }
                }
            };
            let Ok(read) = read else {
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
        }
        Ok(send.finish().map_or(End::Unwanted, |()| End::Finished))
    }
}
