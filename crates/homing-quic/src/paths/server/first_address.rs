//! A server's paths until a session has an address that works, though its client's may change meanwhile.
//!
//! The handshake's own packets go to whichever address last sent one, within that address's budget.
//! That validates nothing, since anyone who sees a packet can send a copy. So another address gets
//! the session only as after any move, by answering a challenge. See `journal/moves-in-a-handshake.md`.

use super::ServerPaths;
use crate::paths::way_back::WayBack;
use crate::{Route, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    Handshake,
    /// The client's last flight came from elsewhere. The first address may be dead, and gets nothing until it is heard.
    Unheard,
    Settled,
}

impl ServerPaths {
    pub fn is_first_address(&self, route: Route) -> bool {
        route.remote == self.route.remote
    }

    /// A fresh packet of the handshake has come by `route`. From the first address it shows the way
    /// back, and a Handshake packet validates that address (RFC 9000 §8.1).
    pub fn on_long_packet(&mut self, route: Route, validates: bool) {
        if self.is_first_address(route) {
            (self.route, self.way) = (route, WayBack::new(route));
            self.budget.take_if(|_| validates);
        }
    }

    /// The client has finished, so it has read what the first address was sent.
    pub fn on_confirmed(&mut self) {
        self.stage = match self.budget {
            Some(_) => Stage::Unheard,
            None => Stage::Settled,
        };
        self.turn_to(None);
    }

    /// A datagram of the handshake has come by `route`, and `unpaid` of its bytes have yet to earn their
    /// budget. Returns whether the server's flight now goes to another address than before.
    pub fn follow_handshake(&mut self, now: Time, route: Route, unpaid: usize) -> bool {
        if self.is_first_address(route) {
            return self.turn_to(None);
        }
        let index = self.candidate_for(now, route, 0);
        let is_confirmed = self.stage != Stage::Handshake;
        self.candidates[index].on_handshake_datagram(now, route, unpaid, is_confirmed);
        !is_confirmed && self.turn_to(Some(index))
    }

    /// The flight has drawn no answer, so the address that it went to may have been a forger's.
    pub fn try_next_address(&mut self) {
        let next = self.detour().map_or(0, |index| index + 1);
        self.turn_to((next < self.candidates.len()).then_some(next));
    }

    /// The candidate that gets the server's flight in place of the first address.
    pub(super) fn detour(&self) -> Option<usize> {
        self.candidates.iter().position(|it| it.gets_flight)
    }

    fn turn_to(&mut self, detour: Option<usize>) -> bool {
        let before = self.detour();
        for (index, candidate) in self.candidates.iter_mut().enumerate() {
            candidate.gets_flight = Some(index) == detour;
        }
        before != detour
    }
}
