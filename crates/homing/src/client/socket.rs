//! The socket of one of a client's ports.

use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Waker, ready};

use parking_lot::Mutex;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use tokio::io::Interest;
use tokio::net::UdpSocket;

/// A stream's whole window may arrive while the application is busy.
const KERNEL_QUEUE: usize = 2 << 20;

/// Reads in a row that may each report an ICMP error.
const READ_TRIES: usize = 16;

/// A socket, and the one address of the fleet that it speaks to.
pub(super) struct Port {
    /// The dialer's name for it.
    pub local: u32,
    pub socket: PathSocket,
    pub server: SocketAddr,
    /// The server, in the socket's address family.
    destination: SocketAddr,
}

pub(super) struct PathSocket {
    socket: Arc<UdpSocket>,
    /// It ends if the system kills the socket, which wakes no reader on Linux.
    killed: Mutex<Pin<Box<dyn Future<Output = ()> + Send>>>,
    state: UdpSocketState,
    pub address: SocketAddr,
    is_dead: AtomicBool,
}

/// `server` as a socket at `local` must name it.
pub(super) fn as_seen_from(local: SocketAddr, server: SocketAddr) -> SocketAddr {
    match (local, server) {
        (SocketAddr::V6(_), SocketAddr::V4(v4)) => (v4.ip().to_ipv6_mapped(), v4.port()).into(),
        _ => server,
    }
}

impl Port {
    pub fn new(local: u32, socket: PathSocket, server: SocketAddr) -> Self {
        Self {
            local,
            destination: as_seen_from(socket.address, server),
            socket,
            server,
        }
    }

    pub fn is_server(&self, address: SocketAddr) -> bool {
        (address.ip(), address.port()) == (self.destination.ip(), self.destination.port())
    }

    /// Sends datagrams of `segment_len` bytes, the last maybe shorter. What the kernel refuses is
    /// lost, as it might be anywhere on the path.
    pub fn send(&self, run: &[u8], segment_len: usize) {
        let send = |contents: &[u8]| {
            // Linux unbinds a socket that it kills, which would then send its ID on any network.
            if self.socket.is_dead() {
                return Ok(());
            }
            let transmit = Transmit {
                destination: self.destination,
                ecn: None,
                contents,
                segment_size: (contents.len() > segment_len).then_some(segment_len),
                src_ip: None,
            };
            let PathSocket { socket, state, .. } = &self.socket;
            let sent = state.try_send((&**socket).into(), &transmit);
            sent.inspect_err(|error| self.socket.note(error))
        };
        // A size probe that is refused must not take the datagram after it down too.
        if send(run).is_err() && run.len() > segment_len {
            run.chunks(segment_len)
                .for_each(|single| drop(send(single)));
        }
    }
}

impl PathSocket {
    pub fn new(socket: std::net::UdpSocket) -> io::Result<Self> {
        let state = UdpSocketState::new((&socket).into())?;
        // Some systems refuse a large queue instead of capping it, and theirs will do.
        let _ = socket2::SockRef::from(&socket).set_recv_buffer_size(KERNEL_QUEUE);
        let socket = Arc::new(UdpSocket::from_std(socket)?);
        Ok(Self {
            address: socket.local_addr()?,
            killed: Mutex::new(Box::pin(killed(socket.clone()))),
            socket,
            state,
            is_dead: AtomicBool::new(false),
        })
    }

    /// False for an IPv4 socket and an IPv6 server.
    pub fn suits(&self, server: SocketAddr) -> bool {
        self.address.is_ipv6() || server.is_ipv4()
    }

    /// Whether the system has shut it down, as iOS does to a suspended application's sockets.
    pub fn is_dead(&self) -> bool {
        self.is_dead.load(Ordering::Relaxed)
    }

    /// How many datagrams one `send` may carry.
    pub fn longest_run(&self) -> usize {
        self.state.max_gso_segments()
    }

    /// Fills some of `buffers`, and returns how many. A dead socket is pending for ever.
    pub fn poll_recv(
        &self,
        cx: &mut Context<'_>,
        buffers: &mut [IoSliceMut<'_>],
        metas: &mut [RecvMeta],
    ) -> Poll<usize> {
        self.poll_recv_with(cx, || {
            self.state.recv((&*self.socket).into(), buffers, metas)
        })
    }

    fn poll_recv_with(
        &self,
        cx: &mut Context<'_>,
        mut recv: impl FnMut() -> io::Result<usize>,
    ) -> Poll<usize> {
        while !self.is_dead() {
            // A socket that was shut down stays readable, and never has anything to read.
            if self.killed.lock().as_mut().poll(cx).is_ready()
                || ready!(self.socket.poll_recv_ready(cx)).is_err()
                || self.is_shut_down()
            {
                self.is_dead.store(true, Ordering::Relaxed);
                break;
            }
            // An ICMP error is unauthenticated, so it decides nothing. A socket that keeps failing
            // counts as empty, so that the next datagram wakes the task.
            let past_errors = || {
                let mut tries = (0..READ_TRIES).map(|_| recv().inspect_err(|it| self.note(it)));
                let is_empty = |error: &io::Error| error.kind() == io::ErrorKind::WouldBlock;
                let outcome = tries.find(|outcome| outcome.as_ref().err().is_none_or(is_empty));
                outcome.unwrap_or(Err(io::ErrorKind::WouldBlock.into()))
            };
            if let Ok(count) = self.socket.try_io(Interest::READABLE, past_errors) {
                return Poll::Ready(count);
            }
        }
        Poll::Pending
    }

    fn is_shut_down(&self) -> bool {
        let readiness = pin!(self.socket.ready(Interest::READABLE));
        let readiness = readiness.poll(&mut Context::from_waker(Waker::noop()));
        matches!(readiness, Poll::Ready(Ok(ready)) if ready.is_read_closed())
    }

    fn note(&self, error: &io::Error) {
        if is_fatal(error) {
            self.is_dead.store(true, Ordering::Relaxed);
        }
    }
}

/// No ICMP message causes these errors, so only this device can have.
fn is_fatal(error: &io::Error) -> bool {
    use io::ErrorKind::{BrokenPipe, ConnectionAborted, NotConnected};
    matches!(error.kind(), BrokenPipe | ConnectionAborted | NotConnected)
}

async fn killed(socket: Arc<UdpSocket>) {
    let take = || match socket.take_error() {
        Ok(Some(error)) if is_fatal(&error) => Ok(()),
        _ => Err(io::ErrorKind::WouldBlock.into()),
    };
    _ = socket.async_io(Interest::ERROR, take).await;
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::net::Ipv4Addr;
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn a_datagram_wakes_the_reader_after_any_number_of_icmp_errors() {
        for errors in [1, 2, 3 * READ_TRIES] {
            let udp = std::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
            let (raw, address) = (udp.try_clone().unwrap(), udp.local_addr().unwrap());
            let path = PathSocket::new(udp).unwrap();
            let sender = raw.try_clone().unwrap();
            let reader = tokio::spawn(async move {
                let mut errors = (0..errors).map(|_| Err(io::ErrorKind::HostUnreachable.into()));
                let mut recv = || errors.next().unwrap_or_else(|| raw.recv(&mut [0; 8]));
                poll_fn(|cx| path.poll_recv_with(cx, &mut recv)).await
            });
            for _ in 0..1000 {
                if !reader.is_finished() {
                    sender.send_to(b"news", address).unwrap();
                    tokio::time::sleep(Duration::from_millis(5)).await;
                }
            }
            assert!(reader.is_finished(), "asleep after {errors} errors");
            assert_eq!(reader.await.unwrap(), 4);
        }
    }
}
