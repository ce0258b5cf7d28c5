//! TLS on a TCP socket that never blocks, and that holds little unsent.

use std::io::{self, ErrorKind::WouldBlock, Read, Write};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use rustls::ClientConnection;
use socket2::SockRef;
use tokio::io::Interest;
use tokio::net::TcpStream;

/// What the kernel has taken cannot be passed, so a ping waits behind this much of a photo at most.
#[cfg(any(target_os = "linux", target_os = "android", target_vendor = "apple"))]
const MOST_UNSENT: u32 = 8 << 10;

pub(super) struct TlsStream {
    pub tcp: TcpStream,
    tls: ClientConnection,
    is_corked: AtomicBool,
}

/// Writes as tokio does, which raises no SIGPIPE.
struct Sender<'a>(&'a TcpStream);

impl TlsStream {
    /// The handshake's last flight is left for the first `flush`, to go with the first data.
    pub async fn connect(tcp: TcpStream, tls: ClientConnection) -> io::Result<Self> {
        tcp.set_nodelay(true)?;
        // Without it pings are late, which is better than no connection.
        let _ = limit_unsent(SockRef::from(&tcp));
        let mut stream = Self {
            tcp,
            tls,
            is_corked: AtomicBool::new(false),
        };
        while stream.tls.is_handshaking() {
            stream.flush()?;
            stream.tcp.readable().await?;
            unless_blocked(stream.read_records())?;
        }
        Ok(stream)
    }

    /// Ready once the kernel is short of data. It takes far more before it refuses a write.
    pub fn poll_low(&self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            ready!(self.tcp.poll_write_ready(cx))?;
            let asked = self
                .tcp
                .try_io(Interest::WRITABLE, || ensure_low(&self.tcp));
            if unless_blocked(asked)?.is_some() {
                return Poll::Ready(Ok(()));
            }
        }
    }

    /// Says whether more is about to be written, for which a part of a segment should wait. TCP's
    /// window counts segments, so short ones slow an upload.
    pub fn set_corked(&self, is_corked: bool) {
        if self.is_corked.swap(is_corked, Relaxed) != is_corked {
            #[cfg(any(target_os = "linux", target_os = "android"))]
            let _ = cork(SockRef::from(&self.tcp), is_corked);
        }
    }

    fn read_records(&mut self) -> io::Result<()> {
        let Self { tcp, tls, .. } = self;
        let len = tcp.try_io(Interest::READABLE, || {
            tls.read_tls(&mut &*SockRef::from(&*tcp))
        })?;
        if len == 0 {
            let why = "it closed the connection";
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, why));
        }
        let processed = tls.process_new_packets().map(drop);
        processed.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}

/// Gives `None` for `WouldBlock`.
pub(super) fn unless_blocked<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == WouldBlock => Ok(None),
        other => other.map(Some),
    }
}

impl Read for TlsStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            match unless_blocked(self.tls.reader().read(buffer))? {
                Some(len) => return Ok(len),
                None => self.read_records()?,
            }
        }
    }
}

impl Write for TlsStream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.tls.writer().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        while self.tls.wants_write() {
            self.tls.write_tls(&mut Sender(&self.tcp))?;
        }
        Ok(())
    }
}

impl Write for Sender<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.try_write(bytes)
    }

    fn write_vectored(&mut self, pieces: &[io::IoSlice<'_>]) -> io::Result<usize> {
        self.0.try_write_vectored(pieces)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(unix)]
fn ensure_low(tcp: &TcpStream) -> io::Result<()> {
    use rustix::event::{PollFd, PollFlags, Timespec, poll};
    let mut asked = [PollFd::new(tcp, PollFlags::OUT)];
    match rustix::io::retry_on_intr(|| poll(&mut asked, Some(&Timespec::default())))? {
        0 => Err(WouldBlock.into()),
        _ => Ok(()),
    }
}

#[cfg(not(unix))]
fn ensure_low(_: &TcpStream) -> io::Result<()> {
    Ok(())
}

/// A socket is not writable while half of `MOST_UNSENT` is unsent. So a part of a larger segment, as on
/// the way to a local proxy, would wait 200 ms for bytes that wait for it.
#[cfg(any(target_os = "linux", target_os = "android"))]
fn cork(socket: SockRef<'_>, is_corked: bool) -> io::Result<()> {
    socket.set_tcp_cork(is_corked && socket.tcp_mss()? < MOST_UNSENT / 2)
}

#[cfg(any(target_os = "linux", target_os = "android"))]
fn limit_unsent(socket: SockRef<'_>) -> io::Result<()> {
    socket.set_tcp_notsent_lowat(MOST_UNSENT)
}

#[cfg(target_vendor = "apple")]
fn limit_unsent(socket: SockRef<'_>) -> io::Result<()> {
    use std::os::fd::AsRawFd;
    const TCP_NOTSENT_LOWAT: libc::c_int = 0x201;
    let (fd, value) = (socket.as_raw_fd(), std::ptr::from_ref(&MOST_UNSENT).cast());
    // SAFETY: the socket is open, and the pointer and the length are those of a static `u32`.
    match unsafe { libc::setsockopt(fd, libc::IPPROTO_TCP, TCP_NOTSENT_LOWAT, value, 4) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(not(any(target_os = "linux", target_os = "android", target_vendor = "apple")))]
fn limit_unsent(_: SockRef<'_>) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
