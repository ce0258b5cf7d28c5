//! The socket of one of a client's paths.

use std::io::{self, IoSliceMut};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::task::{Context, Poll, ready};

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use tokio::io::Interest;
use tokio::net::UdpSocket;

/// A stream's whole window may arrive while the application is busy.
const KERNEL_QUEUE: usize = 2 << 20;

/// Reads in a row that may each report an ICMP error.
const READ_TRIES: usize = 16;

pub(super) struct PathSocket {
    socket: UdpSocket,
    state: UdpSocketState,
    /// The server, in this socket's address family.
    server: SocketAddr,
}

pub(super) fn bind_for(server: SocketAddr) -> io::Result<std::net::UdpSocket> {
    match server {
        SocketAddr::V4(_) => std::net::UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)),
        SocketAddr::V6(_) => std::net::UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)),
    }
}

impl PathSocket {
    pub fn new(socket: std::net::UdpSocket, server: SocketAddr) -> io::Result<Self> {
        let server = match (socket.local_addr()?, server) {
            (SocketAddr::V6(_), SocketAddr::V4(v4)) => (v4.ip().to_ipv6_mapped(), v4.port()).into(),
            (SocketAddr::V4(_), SocketAddr::V6(_)) => {
                let message = format!("an IPv4 socket cannot reach {server}");
                return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
            }
            _ => server,
        };
        let state = UdpSocketState::new((&socket).into())?;
        // Some systems refuse a large queue instead of capping it, and theirs will do.
        let _ = socket2::SockRef::from(&socket).set_recv_buffer_size(KERNEL_QUEUE);
        Ok(Self {
            socket: UdpSocket::from_std(socket)?,
            state,
            server,
        })
    }

    /// How many datagrams one `send` may carry.
    pub fn longest_run(&self) -> usize {
        self.state.max_gso_segments()
    }

    /// Sends datagrams of `segment_len` bytes, the last maybe shorter. What the kernel refuses is
    /// lost, as it might be anywhere on the path.
    pub fn send(&self, run: &[u8], segment_len: usize) {
        let send = |contents: &[u8]| {
            let transmit = Transmit {
                destination: self.server,
                ecn: None,
                contents,
                segment_size: (contents.len() > segment_len).then_some(segment_len),
                src_ip: None,
            };
            self.state.try_send((&self.socket).into(), &transmit)
        };
        // A size probe that is refused must not take the datagram after it down too.
        if send(run).is_err() && run.len() > segment_len {
            run.chunks(segment_len)
                .for_each(|single| drop(send(single)));
        }
    }

    /// Fills some of `buffers`, and returns how many.
    pub fn poll_recv(
        &self,
        cx: &mut Context<'_>,
        buffers: &mut [IoSliceMut<'_>],
        metas: &mut [RecvMeta],
    ) -> Poll<usize> {
        self.poll_recv_with(cx, || {
            self.state.recv((&self.socket).into(), buffers, metas)
        })
    }

    fn poll_recv_with(
        &self,
        cx: &mut Context<'_>,
        mut recv: impl FnMut() -> io::Result<usize>,
    ) -> Poll<usize> {
        while ready!(self.socket.poll_recv_ready(cx)).is_ok() {
            // An ICMP error is unauthenticated, so it decides nothing. A socket that keeps failing
            // counts as empty, so that the next datagram wakes the task.
            let past_errors = || {
                let mut tries = (0..READ_TRIES).map(|_| recv());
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

    pub fn is_server(&self, address: SocketAddr) -> bool {
        (address.ip(), address.port()) == (self.server.ip(), self.server.port())
    }

    /// The server's address as it was configured.
    pub fn server(&self) -> SocketAddr {
        let mut server = self.server;
        server.set_ip(server.ip().to_canonical());
        server
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn a_datagram_wakes_the_reader_after_any_number_of_icmp_errors() {
        for errors in [1, 2, 3 * READ_TRIES] {
            let udp = std::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
            let (raw, address) = (udp.try_clone().unwrap(), udp.local_addr().unwrap());
            let path = PathSocket::new(udp, address).unwrap();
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
