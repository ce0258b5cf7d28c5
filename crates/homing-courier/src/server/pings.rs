//! Hands each ping to its next owner, and brings that owner's word back to the phone.

use std::sync::{Arc, Weak};
use std::time::Duration;

use homing::quic::{Connection, ConnectionId};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::line::Line;
use crate::{Mark, Name, PingOutcome};

/// Phones are asked to repeat this much at once, and as much each second, lest they fill the owner
/// again. A ping weighs its bytes and `PING_WEIGHT` more.
const REPEAT_WEIGHT: usize = 8 << 20;
const PING_WEIGHT: usize = 256;

/// Whatever takes pings onward from a backend. See [`Courier::set_ping_owner`](super::Courier::set_ping_owner).
pub trait PingOwner: Send + Sync {
    /// It is called on the session's task, in the order of that phone's pings, so it must not block.
    /// An owner that is full drops the ping, which leaves it and the later ones with the phone.
    fn take(&self, ping: Ping);

    /// Whether phones may be asked now for the pings that were left with them.
    fn has_room(&self) -> bool;
}

#[derive(Debug)]
pub struct Ping {
    pub driver: Name,
    pub bytes: Arc<[u8]>,
    /// A ping that comes again, on any backend, has the same mark.
    pub mark: Option<Mark>,
    pub ticket: PingTicket,
}

/// The phone keeps its ping until this is settled. If it is dropped instead, the phone is asked to
/// send that ping again, with those that followed it. The default belongs to no phone.
#[derive(Debug, Default)]
pub struct PingTicket {
    line: Weak<Line>,
    number: u64,
}

impl PingTicket {
    pub(super) fn new(line: &Arc<Line>, number: u64) -> Self {
        let line = Arc::downgrade(line);
        Self { line, number }
    }

    /// The ping's session, and whether no earlier ping of it awaits an outcome. It is `None` if the phone
    /// would not send the ping again.
    pub fn place(&self) -> Option<(ConnectionId, bool)> {
        let line = self.line.upgrade()?;
        let leads = line.state.lock().protocol.ping_leads(self.number)?;
        Some((line.session.id(), leads))
    }

    /// When the session's handshake began, or just before. The phone has answered since, so its app still ran then.
    pub fn ran_at(&self) -> Option<Instant> {
        let (now, line) = (Instant::now(), self.line.upgrade()?);
        now.checked_sub(line.session.look(Connection::age))
    }

    /// As dropping it, but the phone is asked at once if no earlier ping awaits its outcome.
    pub fn ask_again(mut self) {
        if let Some(line) = std::mem::take(&mut self.line).upgrade() {
            line.act(|protocol, _, now_us| {
                let leads = protocol.ping_leads(self.number) == Some(true);
                protocol.give_back_ping(self.number, now_us);
                if leads {
                    protocol.want_pings_back(now_us);
                }
            });
            line.ask_for_new_alarm();
        }
    }

    /// Tickets may be settled on any thread, and in any order.
    pub fn settle(mut self, outcome: PingOutcome) {
        if let Some(line) = std::mem::take(&mut self.line).upgrade() {
            line.act(|it, session, now_us| it.settle_ping(session, (self.number, outcome), now_us));
        }
    }
}

impl Drop for PingTicket {
    fn drop(&mut self) {
        if let Some(line) = self.line.upgrade() {
            line.act(|protocol, _, now_us| protocol.give_back_ping(self.number, now_us));
            line.ask_for_new_alarm();
        }
    }
}

/// The owner, and the pace at which phones are asked to repeat their pings for it.
pub(super) struct Outlet {
    pub owner: Arc<dyn PingOwner>,
    /// When the repeats that have been asked for are paid off.
    repeats_until: Mutex<Instant>,
}

impl Outlet {
    pub fn new(owner: Arc<dyn PingOwner>) -> Self {
        let repeats_until = Instant::now().into();
        Self {
            owner,
            repeats_until,
        }
    }

    pub fn admits_repeat(&self, pings: usize, bytes: usize) -> bool {
        let (now, mut until) = (Instant::now(), self.repeats_until.lock());
        let is_admitted = *until < now + Duration::from_secs(1);
        if is_admitted {
            let seconds = (pings * PING_WEIGHT + bytes) as f64 / REPEAT_WEIGHT as f64;
            *until = now.max(*until) + Duration::from_secs_f64(seconds);
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl PingOwner for () {
        fn take(&self, _: Ping) {}

        fn has_room(&self) -> bool {
            true
        }
    }

    #[tokio::test(start_paused = true)]
    async fn phones_are_asked_to_repeat_a_few_at_a_time() {
        let (outlet, mut phones) = (Outlet::new(Arc::new(())), vec![(); 24]);
        for left in [16, 8, 0] {
            phones.retain(|()| !outlet.admits_repeat(1, (1 << 20) - PING_WEIGHT));
            assert_eq!(phones.len(), left);
            tokio::time::advance(Duration::from_secs(1)).await;
        }
    }
}
