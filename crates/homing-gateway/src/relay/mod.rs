//! Joins one TCP connection to one stream, at either end of a session.
//!
//! One task owns both directions, and watches both ends even while a direction is held back. A
//! failure at either end resets both. A stream that has arrived whole is owed to the socket, even
//! after its sender has gone.

mod requests;

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use homing::quic::Inflow;
use homing::{RecvStream, SendStream, StreamId};
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

pub(crate) use self::requests::Requests;
use crate::StreamCode;
use crate::rewrite::NotHttp;
use crate::tab::{Progress, Tab};

/// The most that one direction holds. An idle connection holds nothing.
pub(crate) const CHUNK_BYTES: usize = 64 * 1024;

const LEAST_CHUNK_BYTES: usize = 8 * 1024;

/// How long a socket may take nothing of what it is owed, once the peer has gone or others wait for it.
pub(crate) const STALL: Duration = Duration::from_secs(180);
/// What a socket may write to a broken end while it takes nothing. Its writes then block. A reset
/// would drop what it is owed, and it may be a reader that is only busy.
const MOST_DISCARDED: usize = 4 << 20;
/// A service that has taken everything may not have read it, and a close would fail its next write.
/// So if its client left in good order, it has a second to close by itself, and the time that a
/// reader at this rate would still need, up to [`STALL`].
const SLOW_BYTES_PER_SECOND: u64 = 32 * 1024;
/// The pause between two looks at a socket's queue doubles from the one to the other.
const FIRST_CHECK: Duration = Duration::from_millis(2);
const PROGRESS_CHECK: Duration = Duration::from_millis(250);
/// After each chunk that nobody wants, so that an endless feed cannot take a whole core.
const DISCARD_PAUSE: Duration = Duration::from_millis(1);

/// Who is at the far end of the socket.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Owner {
    /// Its client may leave after an upload, and want no answer.
    Service,
    /// Its gateway stops listening only when something has failed.
    Application,
}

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
    requests: Option<Requests>,
) -> io::Result<()> {
    let mut stream = Stream(send, recv);
    let Stream(send, recv) = &mut stream;
    let mut socket = Socket::new(tcp, owner, tab, ReadBy::now());
    socket.requests = requests;
    socket.carry(send, recv).await.inspect_err(|error| {
        if error.get_ref().is_some_and(|it| it.is::<NotHttp>()) {
            tracing::info!(session = ?send.session().id(), %error, "refused a request");
            StreamCode::NotHttp.abort(send, recv);
        }
    })?;
    SockRef::from(&socket.tcp).set_linger(None)?;
    drop(socket);
    _ = send.stopped().await;
    Ok(())
}

/// For a service that has been written all of an upload, and whose answer nobody wants. Keeps its
/// socket open while a close could still cost it some of the upload.
pub(crate) async fn see_off_service(tcp: TcpStream, read_by: ReadBy) -> io::Result<()> {
    prepare(&tcp)?;
    _ = SockRef::from(&tcp).shutdown(std::net::Shutdown::Write);
    let socket = Socket::new(tcp, Owner::Service, None, read_by);
    socket.is_written.store(true, Relaxed);
    tokio::select! {
        outcome = socket.discard() => outcome?,
        outcome = socket.see_off(|| false) => outcome?,
    }
    SockRef::from(&socket.tcp).set_linger(None)
}

/// When a slow reader would have read what was written to a socket.
#[derive(Clone, Copy)]
pub(crate) struct ReadBy(Instant);

impl ReadBy {
    pub fn now() -> Self {
        Self(Instant::now())
    }

    pub fn add(&mut self, bytes: usize) {
        let now = Instant::now();
        self.0 = (self.0.max(now) + time_to_read(bytes as u64)).min(now + STALL);
    }

    pub fn left(self) -> Duration {
        self.0 - Instant::now()
    }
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

struct Socket {
    tcp: TcpStream,
    tab: Option<Tab>,
    requests: Option<Requests>,
    written: AtomicU64,
    /// Nothing more will be written.
    is_written: AtomicBool,
    read_by: Mutex<ReadBy>,
    /// If nobody listens, that is a failure, and the owner's writes must fail too.
    must_fail: AtomicBool,
    has_discarded: AtomicBool,
}

#[derive(PartialEq)]
enum End {
    Finished,
    Unwanted,
}

impl Socket {
    fn new(tcp: TcpStream, owner: Owner, tab: Option<Tab>, read_by: ReadBy) -> Self {
        Self {
            tcp,
            tab,
            requests: None,
            written: AtomicU64::new(0),
            is_written: AtomicBool::new(false),
            read_by: Mutex::new(read_by),
            must_fail: AtomicBool::new(owner == Owner::Application),
            has_discarded: AtomicBool::new(false),
        }
    }

    async fn carry(&self, send: &mut SendStream, recv: &mut RecvStream) -> io::Result<()> {
        let (session, id, cut_off) = (recv.session().clone(), recv.id(), recv.cut_off());
        let unwanted = Notify::new();
        let inbound = async {
            self.write_from(recv).await?;
            self.is_written.store(true, Relaxed);
            io::Result::Ok(())
        };
        let outbound = async {
            let end = self.read_into(send).await?;
            self.requests.iter().for_each(|it| it.note_answer(&[]));
            if end == End::Unwanted {
                if send.stopped().await == Ok(Some(StreamCode::Broken as u64)) {
                    self.must_fail.store(true, Relaxed);
                }
                unwanted.notify_one();
                // Its owner may not read what it is owed until it has written.
                self.discard().await?;
            }
            Ok(())
        };
        let deserted = async {
            tokio::select! {
                () = unwanted.notified() => {}
                _ = session.closed() => {}
            }
            let is_arriving = || session.with_connection(|it| it.inflow(id)) == Inflow::Open;
            Box::pin(self.see_off(is_arriving)).await
        };
        tokio::select! {
            biased;
            carried = async { tokio::try_join!(inbound, outbound) } => carried.map(drop),
            cause = cut_off => Err(cause.into()),
            Err(error) = self.failure() => Err(error),
            outcome = deserted => outcome,
        }
    }

    /// Counts a chunk while it waits. An error if the stream has to make way for others.
    async fn holding<T>(
        &self,
        id: StreamId,
        chunk: &Vec<u8>,
        step: impl Future<Output = T>,
    ) -> io::Result<T> {
        let Some(tab) = &self.tab else {
            return Ok(step.await);
        };
        let progress = || {
            let (written, queued) = self.progress().ok()?;
            let (inflow, delivery) =
                (tab.session()).with_connection(|it| (it.inflow(id), it.watch_delivery(id)));
            let is_taken = self.is_written.load(Relaxed) && queued == 0;
            (inflow == Inflow::Open || is_taken).then_some(Progress {
                written,
                queued,
                delivery,
            })
        };
        tokio::select! {
            biased;
            outcome = tab.while_waiting(chunk.capacity(), step) => Ok(outcome),
            () = tab.stall(id, progress) => {
                tracing::warn!("reset a stalled connection for want of memory");
                Err(ErrorKind::OutOfMemory.into())
            }
        }
    }

    async fn write_from(&self, recv: &mut RecvStream) -> io::Result<()> {
        loop {
            let (mut chunk, mut tight) = (Vec::new(), None);
            let read = poll_fn(|cx| {
                // A stream's buffer is freed only once it is empty, so a chunk that waits adds to it.
                tight = self.tab.as_ref().filter(|it| it.is_tight());
                let limit = tight.map_or(CHUNK_BYTES, |_| LEAST_CHUNK_BYTES);
                recv.poll_read_with(cx, |piece| append(&mut chunk, piece, limit))
            });
            if read.await?.is_none() {
                // If the socket is gone, reading it will say how it ended.
                _ = SockRef::from(&self.tcp).shutdown(std::net::Shutdown::Write);
                return Ok(());
            }
            if let Some(tab) = tight {
                tab.note_piece(recv.id(), is_behind(&self.tcp));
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
            return self.holding(id, &chunk, self.write_all(&chunk)).await?;
        };
        requests.push(chunk);
        while let Some(chunk) = self.holding(id, &Vec::new(), requests.pull()).await?? {
            self.holding(id, &chunk, self.write_all(&chunk)).await??;
        }
        Ok(())
    }

    async fn write_all(&self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            self.tcp.writable().await?;
            let length = unless_blocked(self.tcp.try_write(bytes))?.unwrap_or(0);
            self.written.fetch_add(length as u64, Relaxed);
            self.read_by.lock().add(length);
            bytes = &bytes[length..];
        }
        Ok(())
    }

    async fn read_into(&self, send: &mut SendStream) -> io::Result<End> {
        loop {
            tokio::select! {
                biased;
                ready = self.tcp.readable() => ready?,
                _ = send.stopped() => return Ok(End::Unwanted),
            }
            // What the stream has no room for stays in the kernel, but for a small chunk.
            let room = send.session().with_connection(|it| {
                // A stop is told only once, and `send` must be the one to hear it, so only a live stream is asked.
                it.watch_delivery(send.id())?;
                it.write_room(send.id()).ok()
            });
            let mut chunk =
                Vec::with_capacity(room.unwrap_or(0).clamp(LEAST_CHUNK_BYTES, CHUNK_BYTES));
            match unless_blocked(self.tcp.try_read_buf(&mut chunk))? {
                Some(0) => return Ok(send.finish().map_or(End::Unwanted, |()| End::Finished)),
                Some(_) => {
                    self.requests.iter().for_each(|it| it.note_answer(&chunk));
                    let written = self.holding(send.id(), &chunk, send.write_all(&chunk));
                    if written.await?.is_err() {
                        return Ok(End::Unwanted);
                    }
                }
                None => {}
            }
        }
    }

    /// Reads to the socket's end.
    async fn discard(&self) -> io::Result<()> {
        let (mut progress, mut discarded) = (None, 0);
        loop {
            let now = Some(self.progress()?);
            if std::mem::replace(&mut progress, now) != now {
                discarded = 0;
            } else if discarded >= MOST_DISCARDED && self.must_fail.load(Relaxed) {
                Box::pin(sleep(PROGRESS_CHECK)).await;
                continue;
            }
            self.tcp.readable().await?;
            let read = self.tcp.try_read_buf(&mut Vec::with_capacity(CHUNK_BYTES));
            match unless_blocked(read)? {
                Some(0) => return Ok(()),
                Some(length) => {
                    discarded += length;
                    self.has_discarded.store(true, Relaxed);
                }
                None => {}
            }
            Box::pin(sleep(DISCARD_PAUSE)).await;
        }
    }

    /// What has been written, and how much of that is still queued. It changes as the socket takes bytes.
    fn progress(&self) -> io::Result<(u64, libc::c_int)> {
        Ok((self.written.load(Relaxed), queued(&self.tcp)?))
    }

    /// Learns of a reset without reading or writing. `Ok` if an orderly close came before it, or if
    /// a read or a write has had the error.
    async fn failure(&self) -> io::Result<()> {
        self.tcp.ready(Interest::ERROR).await?;
        let error = self.tcp.take_error()?;
        (error.filter(|error| error.kind() != ErrorKind::BrokenPipe)).map_or(Ok(()), Err)
    }

    /// Bounds the life of a socket that nobody listens to. `Ok` if it may be closed in good order.
    async fn see_off(&self, is_arriving: impl Fn() -> bool) -> io::Result<()> {
        let (mut progress, mut since) = (None, Instant::now());
        let (mut reading, mut pause) = (Duration::ZERO, FIRST_CHECK);
        loop {
            let (written, queued) = self.progress()?;
            if progress.replace((written, queued)) != Some((written, queued)) {
                since = Instant::now();
            }
            let backlog = self.read_by.lock().left();
            reading = reading.max(backlog).max(time_to_read(queued as u64));
            if self.is_written.load(Relaxed) && queued == 0 {
                if !self.must_fail.load(Relaxed) {
                    sleep(STALL.min(Duration::from_secs(1) + reading)).await;
                } else if self.has_discarded.load(Relaxed) {
                    let reason = "the far end has gone";
                    return Err(io::Error::new(ErrorKind::BrokenPipe, reason));
                }
                return Ok(());
            }
            if since.elapsed() >= STALL {
                // A peer that is still sending can give up for itself.
                if !is_arriving() {
                    return Err(io::Error::new(ErrorKind::TimedOut, "it reads no more"));
                }
                since = Instant::now();
            }
            sleep(pause).await;
            pause = PROGRESS_CHECK.min(pause * 2);
        }
    }
}

/// What was written and is not yet acknowledged.
pub(crate) fn queued(tcp: &TcpStream) -> io::Result<libc::c_int> {
    count(tcp, libc::TIOCOUTQ)
}

/// Whether some of what was written has yet to be sent.
pub(crate) fn is_behind(tcp: &TcpStream) -> bool {
    count(tcp, libc::SIOCOUTQNSD as _).is_ok_and(|it| it > 0)
}

fn count(tcp: &TcpStream, request: libc::Ioctl) -> io::Result<libc::c_int> {
    let mut bytes = 0;
    // SAFETY: The socket is open, and both requests write one `int`.
    match unsafe { libc::ioctl(tcp.as_raw_fd(), request, &raw mut bytes) } {
        0 => Ok(bytes),
        _ => Err(io::Error::last_os_error()),
    }
}

fn time_to_read(bytes: u64) -> Duration {
    Duration::from_micros(bytes * 1_000_000 / SLOW_BYTES_PER_SECOND)
}

fn unless_blocked(outcome: io::Result<usize>) -> io::Result<Option<usize>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        outcome => outcome.map(Some),
    }
}
