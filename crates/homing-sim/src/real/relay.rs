//! Passes [twins](super::twins) on, where a balancer and a backend would pass on a phone's packet.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};
use std::os::fd::AsRawFd;
use std::time::Duration;

use homing_udp::{Envelope, RecvBatch, SendBatch, Socket};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};

use super::clock::Clock;
use super::layout::Layout;
use super::link::{self, BATCH};
use super::twins::{Bound, TWIN_IP, Twin};
use crate::check::Node;

const LOOK_UP_EVERY: Duration = Duration::from_millis(100);

pub struct Relay<'a> {
    layout: &'a Layout,
    direct_return: bool,
    socket: Socket,
    poll: Poll,
}

impl<'a> Relay<'a> {
    pub fn open(layout: &'a Layout, host: Ipv4Addr, direct_return: bool) -> anyhow::Result<Self> {
        let (socket, poll) = (link::bind(Layout::relay(host))?, Poll::new()?);
        let source = &mut SourceFd(&socket.as_raw_fd());
        (poll.registry()).register(source, Token(0), Interest::READABLE)?;
        Ok(Self {
            layout,
            direct_return,
            socket,
            poll,
        })
    }

    /// Wakes for each twin, so that it adds nothing to what the machine costs.
    pub fn run(mut self, clock: &Clock) {
        let (mut incoming, mut outgoing) = (RecvBatch::new(BATCH), SendBatch::new());
        let mut events = Events::with_capacity(1);
        while !clock.is_stopped() {
            // An interrupted wait is only a short one.
            let _ = self.poll.poll(&mut events, Some(LOOK_UP_EVERY));
            while self.socket.recv(&mut incoming).is_ok() {
                for datagram in incoming.iter_mut() {
                    let next = Twin::read(datagram.bytes).and_then(|it| {
                        next_hop(self.layout, self.direct_return, datagram.from, it)
                    });
                    if let Some((to, twin)) = next {
                        outgoing.push(Envelope::to(to.into()), &[&twin.to_bytes()]);
                    }
                }
                self.socket.send(&mut outgoing);
            }
        }
    }
}

/// Twins are taken only from the hop before, and go only to the run's own machines.
fn next_hop(
    layout: &Layout,
    direct_return: bool,
    from: SocketAddr,
    twin: Twin,
) -> Option<(SocketAddrV4, Twin)> {
    let IpAddr::V4(from) = from.ip() else {
        return None;
    };
    let is_expected = match twin.bound {
        Bound::Balancer => from == TWIN_IP,
        Bound::Backend => layout.balancer_hosts.contains(&from),
        Bound::Phone => layout.backend_hosts.contains(&from),
    };
    if !is_expected || twin.owner >= layout.backends || u32::from(twin.shard) >= layout.shards {
        return None;
    }
    let owner = *layout.tunnel(Node::Backend(twin.owner)).ip();
    let lane = SocketAddrV4::new(TWIN_IP, Layout::lane_port(twin.shard.into()));
    let (to, bound) = match twin.bound {
        Bound::Balancer => (Layout::relay(owner), Bound::Backend),
        Bound::Backend if !direct_return => (Layout::relay(from), Bound::Phone),
        Bound::Backend | Bound::Phone => (lane, Bound::Phone),
    };
    Some((to, Twin { bound, ..twin }))
}

#[cfg(test)]
mod tests {
    use super::super::tests::three_roles;
    use super::*;

    #[test]
    fn a_twin_takes_its_handovers_hops_and_no_strangers() {
        let layout = three_roles();
        let (balancer, backend) = (layout.balancer_hosts[2], layout.backend_hosts[1]);
        let first = Twin {
            bound: Bound::Balancer,
            shard: 0,
            owner: 1,
            serial: 7,
        };
        let way = |direct_return| {
            let (mut twin, mut way) = (first, Vec::new());
            for from in [TWIN_IP, balancer, backend] {
                let to;
                (to, twin) = next_hop(&layout, direct_return, (from, 1).into(), twin).unwrap();
                way.push(*to.ip());
                if *to.ip() == TWIN_IP {
                    break;
                }
            }
            way
        };
        assert_eq!(way(false), [backend, balancer, TWIN_IP]);
        assert_eq!(way(true), [backend, TWIN_IP]);

        let stranger = SocketAddr::from(([198, 51, 100, 1], 1));
        for bound in [Bound::Balancer, Bound::Backend, Bound::Phone] {
            assert!(next_hop(&layout, false, stranger, Twin { bound, ..first }).is_none());
        }
        for unknown in [Twin { owner: 2, ..first }, Twin { shard: 1, ..first }] {
            assert!(next_hop(&layout, false, (TWIN_IP, 1).into(), unknown).is_none());
        }
    }
}
