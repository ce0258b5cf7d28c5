//! A dispatcher's socket, which a busy door reads only on the [beat](crate::beat), or once it holds much.
//!
//! A dispatcher's own batches cannot do that, since thirty of them would still wake a backend for
//! nearly every update. The kernel is told to wake nobody below a low-water mark.

use std::ffi::c_int;
use std::io::{self, IoSlice, Read};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep_until};

use crate::beat::{self, BEAT};

/// It is well under half of a call's credit, so a dispatcher that has run out is always read at once.
const LOW_WATER: c_int = 64 << 10;
/// A door is busy after a period of so many beats, if it has had more reads than that.
const PERIOD_BEATS: u32 = 25;

/// How often all of a door's sockets have something to read.
#[derive(Default)]
pub struct Bustle(Mutex<Period>);

#[derive(Default)]
struct Period {
    ends: Option<Instant>,
    reads: u32,
    was_busy: bool,
}

impl Bustle {
    fn is_busy(&self, now: Instant, has_read: bool) -> bool {
        let period = &mut *self.0.lock();
        let length = BEAT * PERIOD_BEATS;
        if period.ends.is_none_or(|it| now >= it) {
            period.was_busy =
                period.reads > PERIOD_BEATS && period.ends.is_some_and(|it| now < it + length);
            (period.ends, period.reads) = (Some(now + length), 0);
        }
        period.reads += u32::from(has_read);
        period.was_busy
    }
}

pub struct Gathered {
    socket: TcpStream,
    bustle: Arc<Bustle>,
    /// The next beat, while the low-water mark is raised.
    beat: Option<Pin<Box<Sleep>>>,
}

impl Gathered {
    pub fn new(socket: TcpStream, bustle: Arc<Bustle>) -> Self {
        Self {
            socket,
            bustle,
            beat: None,
        }
    }

    /// Call it once the socket is empty.
    fn plan(&mut self, has_read: bool) -> io::Result<()> {
        let now = Instant::now();
        let (is_busy, next) = (self.bustle.is_busy(now, has_read), beat::after(now));
        if is_busy != self.beat.is_some() {
            set_low_water(&self.socket, if is_busy { LOW_WATER } else { 1 })?;
            self.beat = is_busy.then(|| Box::pin(sleep_until(next)));
        } else if let Some(beat) = &mut self.beat {
            beat.as_mut().reset(next);
        }
        Ok(())
    }
}

impl AsyncRead for Gathered {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        while Pin::new(&mut self.socket)
            .poll_read(cx, buffer)?
            .is_pending()
        {
            let Some(beat) = &mut self.beat else {
                return Poll::Pending;
            };
            ready!(beat.as_mut().poll(cx));
            match (&*socket2::SockRef::from(&self.socket)).read(buffer.initialize_unfilled()) {
                Ok(len) => {
                    buffer.advance(len);
                    break;
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.plan(false)?,
                Err(error) => return Poll::Ready(Err(error)),
            }
        }
        if buffer.remaining() > 0 {
            self.plan(true)?;
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Gathered {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

/// No library that the build has sets this option.
fn set_low_water(socket: &TcpStream, bytes: c_int) -> io::Result<()> {
    let (value, len) = (
        (&raw const bytes).cast(),
        size_of::<c_int>() as libc::socklen_t,
    );
    // SAFETY: The socket is open, and the option is an `int` that outlives the call.
    match unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_RCVLOWAT,
            value,
            len,
        )
    } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    /// It goes from quiet to busy and back, twice, with pieces on both sides of the mark.
    #[tokio::test]
    async fn every_byte_comes_in_order_with_nothing_behind_it() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        sender.set_nodelay(true).unwrap();
        let bustle = Arc::<Bustle>::default();
        let mut gathered = Gathered::new(listener.accept().await.unwrap().0, bustle.clone());
        let mut dice = fastrand::Rng::with_seed(1);
        for is_busy in [false, true, false, true] {
            for turn in 0..12 {
                *bustle.0.lock() = Period {
                    ends: Some(Instant::now() + 1000 * BEAT),
                    reads: 0,
                    was_busy: is_busy,
                };
                let len = dice
                    .choice([1, 300, LOW_WATER as usize + 1, 300_000])
                    .unwrap();
                let (sent, mut came) = (vec![dice.u8(..); len], vec![0; len + 1]);
                let read = async {
                    let mut count = 0;
                    while count < len {
                        count += gathered.read(&mut came[count..]).await.unwrap();
                    }
                };
                let both = async { tokio::join!(sender.write_all(&sent), read).0.unwrap() };
                tokio::time::timeout(1000 * BEAT, both).await.unwrap();
                assert!(
                    came[..len] == sent && gathered.beat.is_some() == is_busy,
                    "{turn}"
                );
            }
        }
        drop(sender);
        assert_eq!(gathered.read(&mut [0; 9]).await.unwrap(), 0);
    }
}
