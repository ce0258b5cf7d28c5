//! Which of a server's ways leads back to one address. In a fleet, a way is a balancer and a public
//! address.

use super::Arrival;
use crate::{Route, Time};

/// A way keeps its place until it has missed packets for this many milliseconds.
const TENURE_MS: u32 = 1000;

/// Replies follow the newest packet. An attacker can send a copy first, by any way, so a duplicate
/// may be all that the true way delivers.
#[derive(Clone, Copy, Debug)]
pub(super) struct WayBack {
    /// One more than the highest number that has come from this address.
    delivered_below: u64,
    /// The way that has long delivered. It gets the replies back if it delivers a packet second.
    settled: u32,
    /// When another way first delivered in its place, in milliseconds that wrap, or 0.
    missed_since: u32,
}

impl WayBack {
    pub fn new(route: Route) -> Self {
        Self {
            delivered_below: 0,
            settled: route.local,
            missed_since: 0,
        }
    }

    /// Turns `route` to the way that `arrival` came by, if that is right. `id` is the one that the
    /// address has been using.
    pub fn follow(&mut self, now: Time, route: &mut Route, arrival: &Arrival, id: u64) {
        // A replay of what was sent on another path, or has come from here before, is no news.
        let is_own = arrival.fresh || (arrival.non_probing && arrival.id == id);
        let is_settled = arrival.route.local == self.settled;
        if !is_own || arrival.number + u64::from(is_settled) < self.delivered_below {
            // Copies may run several packets ahead of their originals.
            if is_own && is_settled && !arrival.fresh {
                self.missed_since = 0;
            }
            return;
        }
        *route = arrival.route;
        self.delivered_below = self.delivered_below.max(arrival.number + 1);
        let millis = ((now.as_micros() / 1000) as u32).max(1);
        let is_due = self.missed_since != 0 && millis.wrapping_sub(self.missed_since) >= TENURE_MS;
        if is_settled || is_due {
            (self.settled, self.missed_since) = (arrival.route.local, 0);
        } else if self.missed_since == 0 {
            self.missed_since = millis;
        }
    }
}
