//! A balancer as far as heartbeats go, which answers phones' datagrams as if it were their backend.

use std::net::SocketAddr;
use std::time::Instant;

use homing_fleet::{BackendRange, Balancer, BalancerConfig, Secrets, Time};
use homing_route::tunnel::{Header, Kind};
use homing_udp::{Envelope, Options, RecvBatch, SendBatch, Socket};
use rustix::event::{PollFd, PollFlags, poll};

/// It runs until the process ends. `answer` gets each phone's address and datagram, and a way to reply.
pub fn start(
    secrets: Secrets,
    mut answer: impl FnMut(SocketAddr, &[u8], &mut dyn FnMut(&[u8])) + Send + 'static,
) -> SocketAddr {
    let socket = Socket::bind(([127, 0, 0, 1], 0).into(), Options::default()).unwrap();
    let (address, started) = (socket.local_addr(), Instant::now());
    let range = BackendRange::new(address.ip(), 32, 1..=1).unwrap();
    let config = BalancerConfig::new(address, range, Vec::new());
    let mut balancer = Balancer::new(Time::ZERO, config, secrets, None, [0; 32]).unwrap();
    let keys = *balancer.view().tunnel_keys();
    let (mut received, mut batch) = (RecvBatch::new(16), SendBatch::new());
    std::thread::spawn(move || {
        loop {
            if socket.recv(&mut received).is_err() {
                let _ = poll(&mut [PollFd::new(&socket, PollFlags::IN)], None);
                continue;
            }
            for datagram in received.iter_mut() {
                let (mut header, payload) = Header::open(&keys, datagram.bytes).unwrap();
                if std::mem::replace(&mut header.kind, Kind::ToPhone) == Kind::FromBridge {
                    answer(header.client, payload, &mut |reply| {
                        let parts = [&header.seal(&keys.current, reply), reply];
                        batch.push(Envelope::to(header.public), &parts);
                    });
                } else {
                    balancer.handle_datagram(
                        Time::ZERO + started.elapsed(),
                        datagram.from,
                        datagram.bytes,
                    );
                }
            }
            while let Some((to, datagram)) = balancer.poll_transmit() {
                batch.push(Envelope::to(to), &[&datagram]);
            }
            socket.send(&mut batch);
        }
    });
    address
}
