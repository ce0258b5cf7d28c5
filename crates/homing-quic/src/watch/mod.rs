//! A phone's watch on its own address: when it sends a watch, and what it makes of the answers.
//!
//! After a NAT rebinds, nothing reaches a phone until it sends. So a quiet phone sends
//! [watches](homing_route::watch), which balancers absorb. One from a new address draws a word, and the
//! phone then sends a real packet, which its backend validates as it would any other. One for a dead
//! owner draws the reset. A balancer whose link is full has them come more seldom. See `journal/watches.md`.

mod cuts;
mod nat;
mod radio;
#[cfg(test)]
mod tests;

use std::time::Duration;

use homing_route::watch::{self, LEN, Pace, Place, Word};

use self::cuts::Cuts;
use self::nat::Nat;
use self::radio::Radio;
use crate::{ResetToken, SERVER_ID_LEN, Time};

/// The quiet before each watch. With a verdict of death and a cellular handshake, it makes a second and a half.
pub(crate) const PERIOD: Duration = Duration::from_millis(800);
/// After this many watches from a port have drawn no word, a fleet that has never sent one is taken to know none.
const TRIES: u8 = 3;
/// It is then asked this often, beside a packet that leaves anyway.
const RETRY: Duration = Duration::from_secs(60);
/// In any other fleet, the gap between them grows to one part in this many of the time that they have gone unanswered.
const PATIENCE: u32 = 8;
/// At this pace real packets are the more frequent, so a new place is learnt beside one of them, and no sooner than a watch is due.
const SLOW: Pace = Pace::SLOWEST.quicker().quicker().quicker().quicker();
/// A word for an older watch is stale.
const OLDEST_WORD: Duration = Duration::from_secs(10);
/// A nonce gives the time of its watch to within this.
const TICK: Duration = Duration::from_millis(1);

/// When a quiet phone checks that the fleet can still reach it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Watching {
    /// While its radio is awake anyway, on an unmetered network, and in place of a cold standby's keep-alives.
    #[default]
    WhenCheap,
    /// This keeps a cellular radio awake.
    Always,
    Never,
}

impl Watching {
    /// As settings spell them.
    pub const NAMES: [(&str, Self); 3] = [
        ("when-cheap", Self::WhenCheap),
        ("always", Self::Always),
        ("never", Self::Never),
    ];
}

/// Where a session stands that could be watched: it is open, and answered on a UDP port.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Post {
    pub port: u32,
    pub network: u32,
    pub id: [u8; SERVER_ID_LEN],
    pub token: ResetToken,
    /// The fleet has told the phone to send less.
    pub is_hushed: bool,
    /// The network costs neither money nor much battery.
    pub is_unmetered: bool,
    /// Beside a cold standby, a watch that leaves later than this is answered too late to spare a keep-alive.
    pub ask_by: Time,
    /// A packet that has its own timers is on its way to the backend.
    pub awaits_answer: bool,
}

/// What the phone should do now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Watch([u8; LEN]),
    /// Send a real packet that asks for an answer.
    Ping,
}

/// A dialer's. It outlives sessions, since radios and NATs do.
#[derive(Debug)]
pub(crate) struct Watcher {
    pub watching: Watching,
    /// The port that all of the following is about.
    port: Option<u32>,
    /// Where balancers last saw that port.
    place: Option<Place>,
    /// The watches sent since it was last known, and when the first left.
    tries: u8,
    first_try: Time,
    /// What the last word asked for, whatever its port.
    pace: Pace,
    /// The time between watches at that pace.
    period: Duration,
    last_real: Time,
    last_heard: Time,
    last_watch: Time,
    /// When the watch left that drew the last word.
    answered: Time,
    /// The last watch asked for a word, and nothing has come since.
    is_asking: bool,
    last_doubt: Option<Time>,
    ping_at: Time,
    radio: Radio,
    nat: Nat,
    cuts: Cuts,
}

impl Default for Watcher {
    fn default() -> Self {
        Self {
            watching: Watching::default(),
            port: None,
            place: None,
            tries: 0,
            first_try: Time::ZERO,
            pace: Pace::default(),
            period: PERIOD,
            last_real: Time::ZERO,
            last_heard: Time::ZERO,
            last_watch: Time::ZERO,
            answered: Time::ZERO,
            is_asking: false,
            last_doubt: None,
            ping_at: Time::NEVER,
            radio: Radio::default(),
            nat: Nat::default(),
            cuts: Cuts::default(),
        }
    }
}

impl Watcher {
    /// A session's datagram has left by the active port.
    pub fn on_sent(&mut self, now: Time, port: u32) {
        if self.port != Some(port) {
            self.cuts.on_new_port(now, self.port.replace(port), port);
            (self.place, self.tries, self.last_doubt) = (None, 0, None);
            self.is_asking = false;
            self.nat.on_new_port();
        } else {
            self.nat.on_sent(now, now - self.last_sent());
        }
        self.last_real = now;
        self.radio.on_traffic(now);
    }

    /// A session's datagram has come to the active port.
    pub fn on_heard(&mut self, now: Time) {
        (self.last_heard, self.last_doubt) = (now, None);
        self.is_asking = false;
        self.radio.on_traffic(now);
    }

    /// The backend has found the active port at a new address.
    pub fn on_rebound(&mut self, now: Time, network: u32) {
        (self.place, self.tries) = (None, 0);
        self.nat.on_rebound(now, network);
    }

    /// If the datagram is a new word for this post, it gives the time of the watch that drew it.
    pub fn on_word(&mut self, now: Time, post: &Post, datagram: &[u8]) -> Option<Time> {
        let word = Word::read(&post.token, datagram)?;
        let age = TICK * nonce(now, post).wrapping_sub(word.nonce);
        let sent = Time::ZERO + (now - (Time::ZERO + age));
        if age > OLDEST_WORD || sent <= self.answered + TICK || self.port != Some(post.port) {
            return None;
        }
        (self.answered, self.last_doubt, self.tries) = (sent, None, 0);
        self.is_asking = false;
        if std::mem::replace(&mut self.pace, word.pace) != word.pace {
            self.period = period_at(word.pace, word.nonce as u8);
        }
        let is_news = match self.place.replace(word.place) {
            Some(known) => known != word.place,
            // A real packet that left or came as the watch left has used the same address.
            None => self.last_real.max(self.last_heard) + TICK < sent,
        };
        if is_news && !(post.awaits_answer && self.last_real > sent) {
            self.ping_at = now;
        }
        Some(sent)
    }

    /// A watch has drawn a doubt. A pause is likelier than a death, and every phone of that backend hears
    /// the same, so only the next watch's doubt leads to a packet, after a `jitter` of up to one period.
    /// Returns whether it does.
    pub fn on_doubt(&mut self, now: Time, jitter: impl FnOnce() -> u16) -> bool {
        self.is_asking = false;
        let first = self
            .last_doubt
            .filter(|&at| now < at + self.pace.stretch(3 * PERIOD));
        let is_second = first.is_some_and(|at| now >= at + PERIOD / 2);
        self.last_doubt = first.or(Some(now));
        let is_heeded = is_second && self.ping_at == Time::NEVER;
        if is_heeded {
            self.ping_at = now + PERIOD * u32::from(jitter()) / u32::from(u16::MAX);
            self.last_doubt = None;
        }
        is_heeded
    }

    /// When [`poll`](Self::poll) next has a step.
    pub fn deadline(&self, post: &Post) -> Time {
        self.ping_due(post).min(self.watch_due(post))
    }

    /// Whether [`poll`](Self::poll) can give nothing but a watch.
    pub fn only_watches(&self, now: Time, post: &Post) -> bool {
        !self.is_asking && now < self.ping_due(post)
    }

    pub fn poll(&mut self, now: Time, post: Option<&Post>) -> Option<Step> {
        let Some(post) = post.filter(|it| !it.is_hushed) else {
            self.ping_at = Time::NEVER;
            return None;
        };
        let is_watch_due = self.watch_due(post) <= now;
        // A later word must not make up for one that has not come.
        let is_missed = is_watch_due && std::mem::take(&mut self.is_asking);
        if is_missed {
            self.cuts.on_miss(now);
        }
        if self.ping_due(post) <= now || is_missed {
            // The ping may have to wait, and must not be asked for again meanwhile.
            self.on_sent(now, post.port);
            self.ping_at = Time::NEVER;
            return Some(Step::Ping);
        }
        if !is_watch_due {
            return None;
        }
        // One that spares a keep-alive costs the radio nothing.
        let is_free = self.is_free(post) || now >= post.ask_by;
        // A timer that fires late, as after a sleep, must not wake the radio.
        if !is_free && now > self.radio.awake_until() + PERIOD {
            self.radio.give_up();
            return None;
        }
        self.nat.on_sent(now, now - self.last_sent());
        self.radio.on_watch(now, is_free);
        self.last_watch = now;
        if self.tries == 0 {
            self.first_try = now;
        }
        self.tries = self.tries.saturating_add(self.place.is_none().into());
        let asks =
            (self.place.is_some() && self.cuts.take_question()) || now + PERIOD > post.ask_by;
        self.is_asking = asks && self.place.is_some();
        let known = (self.place.unwrap_or_default(), self.pace);
        let watch = watch::Watch::new(&post.id, &post.token, known, nonce(now, post), asks);
        Some(Step::Watch(watch.to_bytes()))
    }

    fn ping_due(&self, post: &Post) -> Time {
        match post.is_hushed || self.port != Some(post.port) {
            true => Time::NEVER,
            false => (self.ping_at).min(self.nat.keep_alive_at(self.last_sent(), post.network)),
        }
    }

    fn watch_due(&self, post: &Post) -> Time {
        if self.watching == Watching::Never || post.is_hushed || self.port != Some(post.port) {
            return Time::NEVER;
        }
        // The place is learnt beside a real packet, where that costs no radio time and no second packet.
        // It waits for a pause, since a port may not outlast the transfer for which it was opened.
        let period = self.period;
        let is_slow = self.pace >= SLOW;
        let is_unknown = self.answered == Time::ZERO && self.tries >= TRIES;
        let gap = match self.tries {
            0 if self.place.is_none() && !is_slow => Duration::ZERO,
            0 if self.is_asking => PERIOD,
            0 => period,
            _ if is_unknown => RETRY,
            _ => period.max(RETRY.min((self.last_watch - self.first_try) / PATIENCE)),
        };
        let is_after_real = self.last_real > self.last_watch + gap;
        let due = match self.place {
            None if is_after_real && !post.awaits_answer => self.last_real,
            None if is_unknown || is_slow => return Time::NEVER,
            _ => self.last_sent() + PERIOD,
        };
        if !self.cuts.allows_watch_at(due) {
            return Time::NEVER;
        }
        let paced = due.max(self.last_watch + gap);
        let is_cheap = self.is_free(post) || paced <= self.radio.awake_until();
        // One that spares a keep-alive adds nothing to a link either.
        let is_question = self.place.is_some() && due <= post.ask_by;
        let times = [(paced, is_cheap), (post.ask_by, is_question)].into_iter();
        (times.filter(|it| it.1)).fold(Time::NEVER, |first, it| first.min(it.0))
    }

    /// Whether watches need not mind the radio.
    fn is_free(&self, post: &Post) -> bool {
        self.watching == Watching::Always || post.is_unmetered
    }

    fn last_sent(&self) -> Time {
        self.last_real.max(self.last_watch)
    }
}

/// All of a balancer's phones are slowed within a second, and must not come back together. So each draws
/// its own period, from half to one and a half times the pace's.
fn period_at(pace: Pace, draw: u8) -> Duration {
    match pace == Pace::default() {
        true => PERIOD,
        false => PERIOD.max(pace.stretch(PERIOD) * (128 + u32::from(draw)) / 256),
    }
}

/// A nonce is the time, so a word says by itself how old it is.
fn nonce(now: Time, post: &Post) -> u32 {
    let ticks = now.as_micros() / TICK.as_micros() as u64;
    (ticks as u32).wrapping_add(watch::nonce_offset(&post.token))
}
