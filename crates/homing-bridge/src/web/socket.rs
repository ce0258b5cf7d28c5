//! A [`Stream`] as hyper reads and writes it.

use std::cell::RefCell;
use std::io::{self, ErrorKind, IoSlice, Read};
use std::net::Shutdown;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use hyper::rt::ReadBufCursor;
use socket2::TcpKeepalive;
use tokio::io::unix::AsyncFd;
use tokio::time::{Sleep, sleep};

use crate::connection::Buffers;
use crate::stream::{Stream, WRITE_LEN};
use crate::wire::Ending;

const READ_LEN: usize = 64 << 10;
/// A close with bytes unread is a reset, which can cost the client its answer. So they are read for this long.
pub(super) const LINGER: Duration = Duration::from_secs(5);
/// A WebSocket may be quiet for hours.
const KEEP_ALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(60))
    .with_interval(Duration::from_secs(10));

thread_local! {
    static BUFFERS: RefCell<Buffers> = RefCell::default();
}

pub(super) struct Socket {
    stream: AsyncFd<Stream>,
    /// Plain text that hyper has had no room for.
    text: Bytes,
    /// It adds what it reads.
    tally: Arc<AtomicUsize>,
    /// Set before an answer that only the connection's end delimits.
    ends_an_answer: Arc<AtomicBool>,
    /// Any end but an orderly one is a reset, even if the process dies, so that such an answer never looks whole.
    resets: bool,
    has_ended: bool,
    lingering: Option<Pin<Box<Sleep>>>,
}

impl Socket {
    pub fn new(
        stream: Stream,
        text: Vec<u8>,
        tally: Arc<AtomicUsize>,
        ends_an_answer: Arc<AtomicBool>,
    ) -> io::Result<Self> {
        stream.socket().set_tcp_keepalive(&KEEP_ALIVE)?;
        #[expect(unsafe_code)]
        // SAFETY: A stream owns its socket, and never replaces it.
        let stream = unsafe { AsyncFd::register(stream) }?;
        Ok(Self {
            stream,
            text: text.into(),
            tally,
            ends_an_answer,
            resets: false,
            has_ended: false,
            lingering: None,
        })
    }

    fn set_resets(&mut self, resets: bool) -> io::Result<()> {
        if std::mem::replace(&mut self.resets, resets) != resets {
            (self.stream.get_ref().socket()).set_linger(resets.then_some(Duration::ZERO))?;
        }
        Ok(())
    }

    fn poll_sent(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.stream.get_ref().unsent_len() > 0 {
            let mut ready = ready!(self.stream.poll_write_ready_mut(cx))?;
            ready.get_inner_mut().flush().map_err(broken)?;
            if ready.get_inner().unsent_len() > 0 {
                ready.clear_ready();
            }
        }
        Poll::Ready(Ok(()))
    }
}

/// Reads once, and says whether the kernel may have more.
fn read(stream: &mut Stream, mut take: impl FnMut(&[u8])) -> Result<bool, Ending> {
    BUFFERS.with_borrow_mut(|buffers| {
        let kept = stream.unread_len();
        let bytes = stream.read(&mut buffers.incoming, READ_LEN)?;
        let is_full = bytes.len() - kept == READ_LEN;
        let opened = stream.open(bytes, &mut buffers.outgoing, |text| {
            take(text);
            Ok(())
        });
        stream.send(&[], &mut buffers.outgoing).and(opened)?;
        // Only TLS's own answers can pile up.
        (stream.unsent_len() <= 2 * WRITE_LEN)
            .then_some(is_full)
            .ok_or(Ending::Flooding)
    })
}

impl hyper::rt::Read for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        mut room: ReadBufCursor<'_>,
    ) -> Poll<io::Result<()>> {
        let (this, at_first) = (&mut *self, room.remaining());
        let len = this.text.len().min(at_first);
        room.put_slice(&this.text[..len]);
        this.text.advance(len);
        if this.text.is_empty() {
            this.text = Bytes::new();
        }
        while room.remaining() == at_first && at_first > 0 && !this.has_ended {
            let (mut ready, mut rest) = (ready!(this.stream.poll_read_ready_mut(cx))?, Vec::new());
            let take = |text: &[u8]| {
                let (fits, more) = text.split_at(text.len().min(room.remaining()));
                this.tally.fetch_add(text.len(), Relaxed);
                room.put_slice(fits);
                rest.extend_from_slice(more);
            };
            match read(ready.get_inner_mut(), take) {
                Ok(true) => {}
                Ok(false) => ready.clear_ready(),
                // A request's own framing shows whether it is whole.
                Err(_) => this.has_ended = true,
            }
            this.text = rest.into();
        }
        Poll::Ready(Ok(()))
    }
}

impl hyper::rt::Write for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        text: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(text)])
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_sent(cx))?;
        let ends_an_answer = self.ends_an_answer.load(Relaxed);
        self.set_resets(ends_an_answer)?;
        BUFFERS.with_borrow_mut(|Buffers { text, outgoing, .. }| {
            text.clear();
            for part in parts {
                text.extend_from_slice(&part[..part.len().min(WRITE_LEN - text.len())]);
            }
            self.stream.get_mut().send(text, outgoing).map_err(broken)?;
            Poll::Ready(Ok(text.len()))
        })
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_sent(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.lingering.is_none() {
            ready!(self.poll_sent(cx))?;
            self.lingering = Some(Box::pin(sleep(LINGER)));
            BUFFERS
                .with_borrow_mut(|it| self.stream.get_mut().send_end(&mut it.outgoing))
                .map_err(broken)?;
        }
        ready!(self.poll_sent(cx))?;
        self.set_resets(false)?;
        _ = self.stream.get_ref().socket().shutdown(Shutdown::Write);
        let Self {
            stream, lingering, ..
        } = &mut *self;
        while (lingering.as_mut()).is_some_and(|it| it.as_mut().poll(cx).is_pending()) {
            let mut ready = ready!(stream.poll_read_ready(cx))?;
            if let Ok(Ok(0) | Err(_)) =
                ready.try_io(|it| it.get_ref().socket().read(&mut [0; 16 << 10]))
            {
                break;
            }
        }
        Poll::Ready(Ok(()))
    }
}

fn broken(_: Ending) -> io::Error {
    ErrorKind::BrokenPipe.into()
}
