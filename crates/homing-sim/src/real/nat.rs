//! Gives each of the world's addresses a socket of its own, so that a fleet anywhere sees phones move.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4};
use std::time::Duration;

use mio::net::UdpSocket;
use mio::{Events, Interest, Poll, Token};
use rustc_hash::FxHashMap;

/// An address that has sent nothing for this long loses its socket. Phones send every 25 s at the least.
const IDLE: Duration = Duration::from_secs(40);

pub struct Nat {
    fleet: SocketAddr,
    poll: Poll,
    events: Events,
    /// Each with the time when it last sent.
    sockets: FxHashMap<SocketAddrV4, (UdpSocket, Duration)>,
}

impl Nat {
    pub fn new(fleet: SocketAddr) -> io::Result<Self> {
        Ok(Self {
            fleet,
            poll: Poll::new()?,
            events: Events::with_capacity(1024),
            sockets: FxHashMap::default(),
        })
    }

    /// Fails only if no socket can be opened.
    pub fn send(&mut self, now: Duration, from: SocketAddrV4, datagram: &[u8]) -> io::Result<()> {
        let socket = match self.sockets.remove(&from) {
            Some((socket, _)) => socket,
            None => self.open(from)?,
        };
        // The network may lose it too.
        _ = socket.send(datagram);
        self.sockets.insert(from, (socket, now));
        Ok(())
    }

    fn open(&self, from: SocketAddrV4) -> io::Result<UdpSocket> {
        let mut socket = UdpSocket::bind(match self.fleet {
            SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, 0).into(),
            SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, 0).into(),
        })?;
        socket.connect(self.fleet)?;
        let token = Token((from.ip().to_bits() as usize) << 16 | usize::from(from.port()));
        (self.poll.registry()).register(&mut socket, token, Interest::READABLE)?;
        Ok(socket)
    }

    /// Passes on all that has come, without waiting.
    pub fn receive(&mut self, mut take: impl FnMut(SocketAddrV4, &[u8])) -> io::Result<()> {
        self.poll.poll(&mut self.events, Some(Duration::ZERO))?;
        let mut buffer = [0; homing_quic::MAX_DATAGRAM];
        for Token(token) in self.events.iter().map(mio::event::Event::token) {
            let to = SocketAddrV4::new(((token >> 16) as u32).into(), token as u16);
            loop {
                match self.sockets[&to].0.recv(&mut buffer) {
                    Ok(len) => take(to, &buffer[..len]),
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                    // Each report by ICMP is given once.
                    Err(_) => {}
                }
            }
        }
        Ok(())
    }

    pub fn close_idle(&mut self, now: Duration) {
        self.sockets.retain(|_, (_, sent)| now < *sent + IDLE);
    }
}
