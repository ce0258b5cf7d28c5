//! A worker's sockets, and the datagrams that wait to leave by them.

use std::net::SocketAddr;
use std::sync::Arc;

use homing_fleet::{MAX_DATAGRAM, can_send_from};
use homing_udp::{Envelope, Options, SendBatch, Socket};

use super::StartError;

pub(super) struct Sockets {
    main: Arc<Socket>,
    batch: SendBatch,
    /// For direct return. These take nothing in.
    direct: Vec<(Socket, SendBatch)>,
    unsendable: u64,
}

impl Sockets {
    /// For a server that clients reach directly.
    pub fn public(address: SocketAddr) -> Result<Self, StartError> {
        Self::bind(address, true, &[])
    }

    /// A phone's ECN bits come in the tunnel's header.
    pub fn tunnel(address: SocketAddr, direct_return: &[SocketAddr]) -> Result<Self, StartError> {
        Self::bind(address, false, direct_return)
    }

    fn bind(
        address: SocketAddr,
        ecn: bool,
        direct_return: &[SocketAddr],
    ) -> Result<Self, StartError> {
        let options = Options {
            ecn,
            ..Options::default()
        };
        let main = Socket::bind(address, options);
        let main = main.map_err(|error| StartError::Bind(address, error))?;
        let direct = direct_return.iter().map(|&public| {
            let socket = Socket::bind_to_send(public, Options::default());
            let socket = socket.map_err(|error| StartError::Bind(public, error))?;
            Ok((socket, SendBatch::new()))
        });
        Ok(Self {
            main: Arc::new(main),
            batch: SendBatch::new(),
            direct: direct.collect::<Result<_, StartError>>()?,
            unsendable: 0,
        })
    }

    pub fn main(&self) -> Arc<Socket> {
        self.main.clone()
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.main.local_addr()
    }

    /// Room for the next datagram.
    pub fn space(&mut self) -> &mut [u8] {
        self.batch.space(MAX_DATAGRAM)
    }

    /// Queues what was written to `space`.
    pub fn commit(&mut self, envelope: Envelope, len: usize) {
        self.batch.commit(envelope, len);
    }

    /// Queues what was written to `space`, to leave from a public address.
    pub fn commit_direct(&mut self, source: SocketAddr, to: SocketAddr, len: usize) {
        let serves = |bound| can_send_from(bound, source);
        let mut direct = self.direct.iter_mut();
        let Some((_, batch)) = direct.find(|(socket, _)| serves(socket.local_addr())) else {
            return self.unsendable += 1;
        };
        let envelope = Envelope {
            from: Some(source.ip()),
            ..Envelope::to(to)
        };
        batch.push(envelope, &[self.batch.space(len)]);
    }

    /// Sends what is queued, and returns how many datagrams could not be sent.
    pub fn flush(&mut self) -> u64 {
        let mut failed = std::mem::take(&mut self.unsendable);
        for (socket, batch) in &mut self.direct {
            failed += socket.send(batch).failed;
        }
        failed + self.main.send(&mut self.batch).failed
    }
}

#[cfg(test)]
mod tests {
    use homing_udp::RecvBatch;

    use super::*;

    /// RFC 9000 §13.4.1.
    #[test]
    fn a_public_socket_reads_ecn_marks() {
        let socket = Sockets::public(([127, 0, 0, 1], 0).into()).unwrap().main();
        let (mut marked, mut received) = (SendBatch::new(), RecvBatch::new(1));
        let to_itself = Envelope::to(socket.local_addr());
        marked.push(
            Envelope {
                ecn: 3,
                ..to_itself
            },
            &[b"congested"],
        );
        socket.send(&mut marked);
        let arrived = (0..1000).any(|_| {
            std::thread::sleep(std::time::Duration::from_millis(1));
            socket.recv(&mut received).is_ok()
        });
        assert!(arrived);
        assert_eq!(received.iter_mut().next().unwrap().ecn, 3);
    }
}
