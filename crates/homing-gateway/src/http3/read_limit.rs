//! Keeps hyper's buffers for a response within what has been charged for them.
//!
//! hyper doubles its buffer whenever a read fills it, and reads ahead of the exchange. So reads stop
//! a byte short of a size, which the exchange raises only while its worker has the memory.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use hyper::rt::ReadBufCursor;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::TcpStream;

use crate::relay::CHUNK_BYTES;
use crate::tab::Charge;

/// The size of hyper's first buffer.
pub(super) const FIRST_BYTES: usize = 8 << 10;

/// A connection's limit, as the times that it has doubled. Clones share it.
#[derive(Clone, Default)]
pub(super) struct ReadLimit(Arc<AtomicU8>);

impl ReadLimit {
    fn size(&self) -> usize {
        FIRST_BYTES << self.0.load(Relaxed)
    }

    pub fn reset(&self) {
        self.0.store(0, Relaxed);
    }

    /// For the exchange, which has been given a piece of this length. `buffer` is its charge for hyper's.
    /// Returns the new size if it has grown, and otherwise 0.
    pub fn adapt(&self, length: usize, buffer: &mut Charge) -> usize {
        if length < FIRST_BYTES / 2 {
            return 0;
        }
        let size = self.size();
        if buffer.tab().is_tight() {
            self.reset();
        } else if length >= size / 2 && size < CHUNK_BYTES {
            buffer.raise_to(2 * size);
            self.0
                .store((2 * size / FIRST_BYTES).ilog2() as u8, Relaxed);
            return 2 * size;
        }
        0
    }

    pub fn poll_read(
        &self,
        tcp: &mut TcpStream,
        cx: &mut Context<'_>,
        mut cursor: ReadBufCursor<'_>,
    ) -> Poll<io::Result<()>> {
        let length = cursor.remaining().min(self.size() - 1);
        // SAFETY: `ReadBuf` makes no byte uninitialised, and has initialised those that it says are filled.
        unsafe {
            let mut buffer = ReadBuf::uninit(&mut cursor.as_mut()[..length]);
            ready!(Pin::new(tcp).poll_read(cx, &mut buffer))?;
            let filled = buffer.filled().len();
            cursor.advance(filled);
        }
        Poll::Ready(Ok(()))
    }
}
