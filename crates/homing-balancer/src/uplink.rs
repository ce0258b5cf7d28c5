//! Whether this machine can send to the addresses that the operator has said stand for phones.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use homing_fleet::Time;
use homing_udp::lacks_route;
use rustix::io::Errno;
use rustix::net::{SendFlags, sendto};

use crate::shared::Shared;

const LOOK: Duration = Duration::from_millis(250);
/// A firewall may pass replies and refuse the test, so the test counts only this long after a refused reply.
const SUSPICION: Duration = Duration::from_secs(60);
const DISCARD_PORT: u16 = 9;

#[derive(Default)]
pub(crate) struct Uplink {
    pub routes_to: Vec<IpAddr>,
    is_lost: bool,
    next_look: Time,
    /// How many replies had left at the last look, and how many had been refused.
    replies: (u64, u64),
    suspects_firewall_until: Time,
}

impl Uplink {
    /// Looks again if that is due.
    pub fn is_lost(&mut self, shared: &Shared) -> bool {
        let now = shared.now();
        if now >= self.next_look {
            self.next_look = now + LOOK;
            let fault = self.find_fault(now, shared);
            match (std::mem::replace(&mut self.is_lost, fault.is_some()), fault) {
                (false, Some((to, fault))) => {
                    tracing::error!(%to, "phones cannot be reached: this machine {fault} an address in `balancer.routes_to`")
                }
                (true, None) => tracing::info!("the routes to phones are back"),
                _ => {}
            }
        }
        self.is_lost
    }

    fn find_fault(&mut self, now: Time, shared: &Shared) -> Option<(IpAddr, &'static str)> {
        let socket = shared.sockets.lock().public.sockets[0].clone();
        let public = socket.local_addr().ip();
        // Rules may choose a route by its source, and a wildcard socket has many.
        let sources = || {
            homing_host::public_ips(public)
                .unwrap_or_default()
                .into_iter()
        };
        let is_unrouted = |to: &IpAddr| {
            lacks_route(public, *to)
                && (sources().filter(|it| it.to_canonical().is_ipv4() == to.is_ipv4()))
                    .all(|it| lacks_route(it, *to))
        };
        if let Some(to) = self.routes_to.iter().copied().find(is_unrouted) {
            return Some((to, "has no route to"));
        }

        // Only a send shows a firewall. Refused replies alone prove nothing, since anyone can forge their addresses.
        let replies = shared.lanes.iter().map(|it| it.counts.replies());
        let replies = replies.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        let (sent, refused) = std::mem::replace(&mut self.replies, replies);
        if replies.1 > refused {
            self.suspects_firewall_until = now + SUSPICION;
        }
        let is_refused = |to: &IpAddr| {
            let to = SocketAddr::new(*to, DISCARD_PORT);
            replies.0 == sent
                && now < self.suspects_firewall_until
                && sendto(&*socket, &[], SendFlags::DONTWAIT, &to) == Err(Errno::PERM)
        };
        let found = self.routes_to.iter().copied().find(is_refused);
        if found.is_none() {
            self.suspects_firewall_until = now;
        }
        found.map(|to| (to, "has a firewall that refuses packets to"))
    }
}
