//! Reads a worker's socket, and hands the datagrams out in turns that fit the CPU's cache.

use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};

use homing_udp::{Datagrams, RecvBatch, Socket};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Handlers run after this many datagrams or bytes, so that little piles up in the streams.
pub(super) const TURN: usize = 64;
const TURN_BYTES: usize = 40 << 10;
/// With GRO a slot holds up to 64 kB. While runs are long, fewer slots are read at once, or the
/// first would have left the cache by the time that it is decrypted.
const SLOTS: [usize; 2] = [64, 4];
const LONG_RUN: usize = 6 << 10;

pub(super) struct Intake {
    socket: AsyncFd<Arc<Socket>>,
    readable: bool,
    /// Indexed by `long_runs`.
    batches: [RecvBatch; 2],
    long_runs: bool,
}

impl Intake {
    /// Call it inside the worker's runtime.
    pub fn new(socket: Arc<Socket>) -> io::Result<Self> {
        Ok(Self {
            // SAFETY: a `Socket` keeps its one descriptor open until it is dropped.
            socket: unsafe { AsyncFd::register_with_interest(socket, Interest::READABLE) }?,
            readable: true,
            batches: SLOTS.map(RecvBatch::new),
            long_runs: false,
        })
    }

    /// The next few datagrams, if any have come.
    pub fn turn(&mut self) -> Datagrams<'_> {
        if !self.is_mid_batch() {
            if let run_len @ 1.. = self.batches[usize::from(self.long_runs)].mean_run_len() {
                self.long_runs = run_len >= LONG_RUN;
            }
            self.read();
        }
        self.batches[usize::from(self.long_runs)].take(TURN, TURN_BYTES)
    }

    /// Some of what was read has not been handed out.
    pub fn is_mid_batch(&self) -> bool {
        self.batches[usize::from(self.long_runs)].has_untaken()
    }

    /// The last read may have left more in the socket.
    pub fn is_readable(&self) -> bool {
        self.readable
    }

    pub fn poll_readable(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        self.socket.poll_read_ready(cx).map(drop)
    }

    fn read(&mut self) {
        let batch = &mut self.batches[usize::from(self.long_runs)];
        let outcome = self.socket.try_io(Interest::READABLE, |socket| {
            socket.recv(batch)?;
            // A short batch has emptied the socket, which saves the call that would say so.
            let full = batch.is_full().then_some(());
            full.ok_or_else(|| io::ErrorKind::WouldBlock.into())
        });
        self.readable = !outcome.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock);
    }
}
