//! Tells the phones that have not heard it that the fleet is full, when a queue has grown long.
//!
//! A phone that knows nothing takes a long queue for a dead node, and sends a dozen packets for its
//! next ping. Those keep the queue long. One packet with the news, which needs no answer, costs less.
//! See `journal/clearing-a-full-link.md`.

use std::time::Duration;

use super::Listener;
use super::renewal::Renewal;
use crate::{IdIssuer, Load, Time};

/// Behind a queue of this many seconds, a phone's answer is overdue.
const LONG_QUEUE: f64 = 0.06;
/// A round of all the sessions takes this long.
const ROUND: Duration = Duration::from_secs(2);

impl<I: IdIssuer + ?Sized> Listener<I> {
    /// Call it every few milliseconds while the load is not normal.
    pub(super) fn spread_news(&mut self, now: Time) {
        let long = std::env::var("Q").map_or(LONG_QUEUE, |q| q.parse().unwrap());
        if !crate::knob('C') || self.load() < Load::Full || self.governor.delay() < long {
            return self.herald.start(now, now, 0);
        }
        if self.herald.deadline().is_none() {
            let round = std::env::var("R").map_or(ROUND, |q| Duration::from_secs_f64(q.parse().unwrap()));
            self.herald.start(now, now + round, self.slots.end());
        }
        for key in self.herald.step(now) {
            if let Some(slot) = self.slots.get_mut(key)
                && slot.standing.told < Load::Full
            {
                slot.standing.is_owed_news = true;
                self.touch(key as u32);
            }
        }
    }
}
#[allow(dead_code)] type X = Renewal;
