//! What a backend can show about its own place in the fleet, which decides what it may assert.
//!
//! A revocation is confirmed once every backend that the balancers count has it. So a backend knows
//! them all only if it has caught up since the balancers last began to count it.

use std::time::Duration;

use homing_courier::Presence;

/// Within this time of the balancers' counting a backend, every other backend counts it too.
const NEWS_SPREADS: Duration = Duration::from_secs(3);
/// How much longer than the gap between ticks an echo may take.
const ECHO_PATIENCE: Duration = Duration::from_millis(400);

#[derive(Default)]
pub struct Footing {
    /// The balancers have counted it since the first time, and will until the second.
    counted: Option<(Duration, Duration)>,
    /// How many backends the balancers know of.
    known: Option<u32>,
    caught_up: bool,
    /// When it sent the latest tick that NATS has brought back.
    echoed: Option<Duration>,
}

impl Footing {
    pub fn review(&mut self, now: Duration, presence: Option<Presence>) {
        let is_unbroken =
            |since: &Duration| presence.is_some_and(|it| now - *since <= it.counted_for);
        let since = self.counted.map(|it| it.0).filter(is_unbroken);
        self.caught_up &= since.is_some();
        self.counted = presence.map(|it| (since.unwrap_or(now), now + it.counted_on));
        self.known = presence.and_then(|it| it.known);
    }

    /// It has learnt every revocation that was confirmed before `time`.
    pub fn learnt(&mut self, time: Duration) {
        self.caught_up |= self.was_counted_at(time);
    }

    fn was_counted_at(&self, time: Duration) -> bool {
        self.counted.is_some_and(|(since, _)| since <= time)
    }

    /// Until when it is sure to know every confirmed revocation.
    pub fn caught_up_until(&self) -> Option<Duration> {
        Some(self.counted.filter(|_| self.caught_up)?.1)
    }

    pub fn is_catching_up(&self) -> bool {
        self.counted.is_some() && !self.caught_up
    }

    pub fn hear_echo(&mut self, sent: Duration) {
        self.echoed = self.echoed.max(Some(sent));
    }

    pub fn has_echo_since(&self, time: Duration) -> bool {
        self.echoed >= Some(time)
    }

    /// Whether what it reads from NATS has only just been sent to it. NATS keeps the order, so
    /// whatever had waited longer came before the echo.
    pub fn is_current(&self, now: Duration, between_ticks: Duration) -> bool {
        (self.echoed).is_some_and(|sent| now <= sent + between_ticks + ECHO_PATIENCE)
    }

    /// Whether `heard` backends on NATS are all that there are.
    pub fn is_everyone(&self, heard: usize) -> bool {
        self.known.is_some_and(|known| heard >= known as usize)
    }

    /// Whether they are so few that this backend's NATS server may be cut from the others.
    pub fn is_minority(&self, heard: usize) -> bool {
        self.known.is_some_and(|known| 2 * heard < known as usize)
    }

    /// Whether no revocation can be confirmed without this backend from now on, since every other
    /// has heard of it, over NATS or from the balancers.
    pub fn is_awaited(&self, now: Duration, heard: usize) -> bool {
        let on_nats = self.echoed.is_some_and(|sent| self.was_counted_at(sent));
        on_nats && self.is_everyone(heard)
            || (now.checked_sub(NEWS_SPREADS)).is_some_and(|time| self.was_counted_at(time))
    }
}
