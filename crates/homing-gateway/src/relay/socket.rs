//! The TCP end of a connection or a request: how far its owner has read, and how to leave it without
//! costing it what it is owed.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use homing::quic::Inflow;
use homing::{SendStream, StreamError, StreamId};
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep};

use super::{CHUNK_BYTES, LEAST_CHUNK_BYTES};
use crate::line::Line;
use crate::tab::{KernelCharge, Progress, Tab};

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
pub(super) const FIRST_CHECK: Duration = Duration::from_millis(2);
pub(super) const PROGRESS_CHECK: Duration = Duration::from_millis(250);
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

pub(crate) struct Socket {
    tcp: Line,
    tab: Option<Tab>,
    /// What the kernel holds while the line is narrow, as of the last read, write or look at a wait.
    in_kernel: Option<Mutex<KernelCharge>>,
    expects_answer: bool,
    written: AtomicU64,
    /// Nothing more will be written.
    is_written: AtomicBool,
    /// When a slow reader would have read what was written.
    read_by: Mutex<Instant>,
    /// If nobody listens, that is a failure, and the owner's writes must fail too.
    must_fail: AtomicBool,
    has_discarded: AtomicBool,
}

impl Socket {
    /// Chunks that have to wait are counted on `tab`.
    pub fn new(tcp: Line, owner: Owner, tab: Option<Tab>) -> Self {
        Self {
            tcp,
            in_kernel: tab.as_ref().map(|it| KernelCharge::new(it).into()),
            expects_answer: false,
            tab,
            written: AtomicU64::new(0),
            is_written: AtomicBool::new(false),
            read_by: Mutex::new(Instant::now()),
            must_fail: AtomicBool::new(owner == Owner::Application),
            has_discarded: AtomicBool::new(false),
        }
    }

    /// Charges its receive buffer from the start, so that a burst of requests waits for room for the answers.
    pub fn expecting_answer(mut self) -> Self {
        self.expects_answer = true;
        self.charge_kernel(0);
        self
    }

    pub fn into_tcp(self) -> Line {
        self.tcp
    }

    pub fn note_written(&self) {
        self.is_written.store(true, Relaxed);
        self.charge_kernel(0);
    }

    pub fn is_written(&self) -> bool {
        self.is_written.load(Relaxed)
    }

    pub fn written_bytes(&self) -> u64 {
        self.written.load(Relaxed)
    }

    pub fn note_failed_listener(&self) {
        self.must_fail.store(true, Relaxed);
    }

    /// If the socket is gone, reading it will say how it ended.
    pub fn half_close(&self) {
        _ = SockRef::from(&*self.tcp).shutdown(std::net::Shutdown::Write);
    }

    pub fn close(self) -> io::Result<()> {
        SockRef::from(&*self.tcp).set_linger(None)
    }

    /// That frees what the kernel holds too.
    pub fn reset(self) {
        _ = super::prepare(&self.tcp);
    }

    pub fn chunk_bytes(&self) -> usize {
        self.tab.as_ref().map_or(CHUNK_BYTES, Tab::chunk_bytes)
    }

    pub async fn write_chunk(&self, id: StreamId, chunk: &Vec<u8>) -> io::Result<()> {
        if let Some(tab) = &self.tab {
            tab.note_chunk(id, || unsent(&self.tcp) > 0);
        }
        self.holding(id, chunk.capacity(), pin!(self.write_all(chunk)))
            .await?
    }

    /// Adds to `chunk`, unless `send` is unwanted. What that has no room for stays in the kernel, but
    /// for a small chunk.
    pub async fn read_for(
        &self,
        send: &mut SendStream,
        chunk: &mut Vec<u8>,
    ) -> Result<io::Result<usize>, StreamError> {
        loop {
            tokio::select! {
                biased;
                ready = poll_fn(|cx| self.tcp.poll_read_ready(cx)) => if let Err(error) = ready {
                    return Ok(Err(error));
                },
                code = send.stopped() => return Err(code?.map_or(StreamError::Ended, StreamError::Stopped)),
            }
            let room = send.session().with_connection(|it| {
                // A stop is told only once, and `send` must be the one to hear it, so only a live stream is asked.
                it.watch_delivery(send.id())?;
                it.write_room(send.id()).ok()
            });
            chunk.reserve_exact(room.unwrap_or(0).clamp(LEAST_CHUNK_BYTES, CHUNK_BYTES));
            if let Some(read) = self.try_read(chunk).transpose() {
                return Ok(read);
            }
            chunk.shrink_to_fit();
        }
    }

    /// A short read has emptied the socket, which saves the call that would find that out.
    fn try_read(&self, chunk: &mut Vec<u8>) -> io::Result<Option<usize>> {
        let mut read = None;
        let emptying = self.tcp.try_io(Interest::READABLE, || {
            match *read.insert(self.tcp.try_read_buf(chunk)?) {
                1.. if chunk.len() < chunk.capacity() => Err(ErrorKind::WouldBlock.into()),
                length => Ok(length),
            }
        });
        self.charge_kernel(read.unwrap_or(0));
        unless_blocked(emptying).map(|_| read)
    }

    fn charge_kernel(&self, carried: usize) {
        self.tcp.carry(carried);
        if let Some(charge) = &self.in_kernel {
            let (unsent, unread) = match self.tcp.receive_charge() {
                0 => (0, 0),
                most if self.expects_answer => (unsent(&self.tcp), most),
                _ => (unsent(&self.tcp), unread(&self.tcp)),
            };
            charge.lock().set(unsent, unread);
        }
    }

    async fn write_all(&self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            poll_fn(|cx| self.tcp.poll_write_ready(cx)).await?;
            let length = unless_blocked(self.tcp.try_write(bytes))?.unwrap_or(0);
            self.written.fetch_add(length as u64, Relaxed);
            self.charge_kernel(length);
            let (mut read_by, now) = (self.read_by.lock(), Instant::now());
            *read_by = (now.max(*read_by) + time_to_read(length as u64)).min(now + STALL);
            bytes = &bytes[length..];
        }
        Ok(())
    }

    /// For a service that has been written all of an upload, and whose answer nobody wants. Keeps its
    /// socket open while a close could still cost it some of the upload.
    pub async fn see_off_service(self) -> io::Result<()> {
        super::prepare(&self.tcp)?;
        self.half_close();
        tokio::select! {
            outcome = self.discard() => outcome?,
            outcome = self.see_off(|| false) => outcome?,
        }
        self.close()
    }

    /// Counts a chunk while it waits. An error if the stream has to make way for others.
    pub async fn holding<T>(
        &self,
        id: StreamId,
        bytes: usize,
        step: Pin<&mut impl Future<Output = T>>,
    ) -> io::Result<T> {
        let Some(tab) = &self.tab else {
            return Ok(step.await);
        };
        let progress = || {
            self.charge_kernel(0);
            let (written, queued) = self.progress().ok()?;
            let (inflow, delivery) =
                (tab.session()).with_connection(|it| (it.inflow(id), it.watch_delivery(id)));
            let is_taken = self.is_written.load(Relaxed) && queued == 0;
            (inflow != Inflow::Over || is_taken).then_some(Progress {
                written,
                queued,
                delivery,
            })
        };
        tokio::select! {
            biased;
            outcome = tab.while_waiting(bytes, step) => Ok(outcome),
            () = tab.stall(id, progress) => {
                tracing::warn!("reset a stalled connection for want of memory");
                Err(ErrorKind::OutOfMemory.into())
            }
        }
    }

    /// Reads to the socket's end.
    pub async fn discard(&self) -> io::Result<()> {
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
    pub fn progress(&self) -> io::Result<(u64, libc::c_int)> {
        Ok((self.written.load(Relaxed), queued(&self.tcp)?))
    }

    /// Learns of a reset without reading or writing. `Ok` if an orderly close came before it, or if
    /// a read or a write has had the error.
    pub async fn failure(&self) -> io::Result<()> {
        self.tcp.ready(Interest::ERROR).await?;
        let error = self.tcp.take_error()?;
        (error.filter(|error| error.kind() != ErrorKind::BrokenPipe)).map_or(Ok(()), Err)
    }

    /// Whether its client can spare a stream whose socket has stood `still` for so long.
    pub fn keeps_unanswered(&self, still: Duration) -> bool {
        (self.tab.as_ref()).is_none_or(|it| it.keeps_unanswered(still))
    }

    /// Bounds the life of a socket that nobody listens to. `Ok` if it may be closed in good order.
    pub async fn see_off(&self, is_arriving: impl Fn() -> bool) -> io::Result<()> {
        let (mut progress, mut since) = (None, Instant::now());
        let (mut reading, mut pause) = (Duration::ZERO, FIRST_CHECK);
        loop {
            let (written, queued) = self.progress()?;
            if progress.replace((written, queued)) != Some((written, queued)) {
                since = Instant::now();
            }
            let backlog = *self.read_by.lock() - Instant::now();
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
            let still = since.elapsed();
            let is_kept = still < STALL || (is_arriving() && self.keeps_unanswered(still));
            if !is_kept {
                return Err(io::Error::new(ErrorKind::TimedOut, "it reads no more"));
            } else if still >= STALL {
                since = Instant::now();
            }
            sleep(pause).await;
            pause = PROGRESS_CHECK.min(pause * 2);
        }
    }
}

/// What was written and is not yet acknowledged.
fn queued(tcp: &TcpStream) -> io::Result<libc::c_int> {
    count(tcp, libc::TIOCOUTQ)
}

/// What was written and has yet to be sent.
fn unsent(tcp: &TcpStream) -> usize {
    count(tcp, libc::SIOCOUTQNSD as _).unwrap_or(0) as usize
}

/// What has arrived and has yet to be read.
fn unread(tcp: &TcpStream) -> usize {
    count(tcp, libc::FIONREAD).unwrap_or(0) as usize
}

fn count(tcp: &TcpStream, request: libc::Ioctl) -> io::Result<libc::c_int> {
    let mut bytes = 0;
    // SAFETY: The socket is open, and each request writes one `int`.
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
