//! Congestion control: a pace that follows the link's rate, and a window that bounds the queue.
//!
//! Every session watches its path's round trips and losses. Only one that has had to hold data back
//! keeps a [`Model`] of the link. `docs/congestion.md` gives the outline. Times are in
//! microseconds, and rates in bytes a second.

mod contest;
mod delay;
mod loss;
mod model;
mod narrow;
mod plateau;
mod queue;
mod search;
mod stretch;
#[cfg(test)]
mod tests;

use std::cmp::Ordering;
use std::num::NonZeroU16;

use self::delay::Delay;
use self::loss::Loss;
use self::model::Model;
use self::queue::{Queue, cycle};
use self::search::Search;
use super::pacer::Rate;
use super::received::ack_interval;
use crate::Time;

const PACKET: u64 = 1400;
pub(super) const INITIAL_WINDOW: u64 = 12_000;
/// A server's first window on a new path. What piled up while the phone had no coverage should
/// leave in one flight, since the newest message waits behind all of it.
pub(super) const WINDOW_AFTER_MOVE: u64 = 24_000;
const MIN_WINDOW: u64 = 2400;
const MAX_WINDOW: u64 = 1 << 26;
const SECOND: u64 = 1_000_000;
/// A rate that has not been used for this long is forgotten.
const MEMORY: u64 = 1800 * SECOND;
/// A narrow link's rate takes long to outgrow, so it outlasts only a change of port.
const NARROW_MEMORY: u64 = 3 * SECOND;

/// The round trip of one packet.
pub(super) struct Sample {
    pub sent: Time,
    /// Without the peer's delay.
    pub rtt: u64,
    /// The packet was a large one, which a slow link takes longer over.
    pub is_full: bool,
    /// It came before older ones. They may be lost, or it may be a racer's copy.
    pub overtook: bool,
}

/// What the path and the peer have shown.
#[derive(Debug)]
pub(super) struct Signs {
    delay: Delay,
    pub loss: Loss,
    /// The fleet is short of room, so no queue is competed for and nothing is risked.
    pub is_pressed: bool,
    /// The newest acknowledgement rode in a full packet, which a slow link took longer over.
    pub is_answered_in_full: bool,
    /// The link's rate, if it has been shown to be narrow.
    narrow: Option<NonZeroU16>,
}

/// What bulk data has shown of a path, for the next one on the same network.
#[derive(Clone, Copy, Debug)]
pub(super) struct Lesson {
    pub learned_at: Time,
    search: Search,
    loss: Loss,
    delay: Delay,
    narrow: Option<NonZeroU16>,
    /// What the spacing of packets has shown, or 0.
    ceiling: u16,
}

#[derive(Debug)]
pub(super) struct Congestion {
    pub signs: Signs,
    /// The window while no rate is known.
    first_window: u16,
    model: Option<Box<Model>>,
}

impl Congestion {
    pub fn new(first_window: u64) -> Self {
        Self {
            signs: Signs {
                delay: Delay::UNKNOWN,
                loss: Loss::default(),
                is_pressed: false,
                is_answered_in_full: false,
                narrow: None,
            },
            first_window: first_window as u16,
            model: None,
        }
    }

    pub fn window(&self) -> u64 {
        let model = self.model.as_ref();
        model.map_or(self.first_window.into(), |it| it.window())
    }

    pub fn widen_first_window(&mut self, window: u64) {
        self.first_window = window.clamp(self.first_window.into(), u16::MAX.into()) as u16;
    }

    pub fn is_cold(&self) -> bool {
        self.model.as_ref().is_none_or(|it| it.is_cold())
    }

    /// A name for traces.
    pub fn phase(&self) -> &'static str {
        (self.model.as_ref()).map_or("application_limited", |it| it.phase())
    }

    pub fn base_rtt(&self) -> u64 {
        self.signs.delay.base()
    }

    /// The path loses packets though it has room for more.
    pub fn is_lossy(&self) -> bool {
        let signs = &self.signs;
        signs.loss.is_the_radios() && !signs.is_pressed && !self.queue().is_crowded()
    }

    /// How long the link takes over a packet, if it is known to be narrow.
    pub fn narrow_packet_time(&self) -> u64 {
        self.signs
            .narrow_rate()
            .map_or(0, |rate| PACKET * SECOND / rate)
    }

    /// The least time between two full packets, if the link has been seen to spread them out.
    pub fn spacing(&self) -> Option<u64> {
        Some(PACKET * SECOND / self.model.as_ref()?.spacing.ceiling()?)
    }

    /// With no rate known, a first window may leave at once.
    pub fn pace(&self, rtt: u64) -> Rate {
        let known = self.model.as_ref().and_then(|it| it.pace(rtt));
        known.unwrap_or_else(|| Rate::new(2 * self.window(), rtt, INITIAL_WINDOW))
    }

    /// Data has to wait, for the window or for the pacer.
    pub fn on_limited(&mut self, now: Time, in_flight: u64) {
        let new = || Box::new(Model::new(self.first_window.into()));
        let model = self.model.get_or_insert_with(new);
        model.on_limited(now, in_flight, &self.signs);
    }

    /// A round trip that no data took part in: a handshake's or a challenge's.
    pub fn on_timed(&mut self, rtt: u64) {
        self.signs.delay.on_sample(rtt, None);
        // Their sizes differ, and on a slow link that would pass for jitter.
        self.signs.delay.forget_trend();
    }

    pub fn on_acked(&mut self, sent: Time, size: u16) {
        if let Some(model) = &mut self.model {
            model.on_acked(sent, size, &mut self.signs);
        }
        self.signs.loss.on_arrived();
    }

    /// Comes after `on_acked`.
    pub fn on_rtt(&mut self, now: Time, mut sample: Sample) {
        // A racer's copy can only make the link look faster by this measure.
        if let Some(model) = self.model.as_mut().filter(|_| sample.is_full) {
            model.spacing.on_full_sample(sample.sent, sample.rtt);
        }
        let delay = &mut self.signs.delay;
        if sample.overtook && delay.is_timed() {
            sample.rtt = sample.rtt.max(delay.base());
        }
        // The others' queue would soon pass for the base.
        if !self.model.as_ref().is_some_and(|it| it.is_competing()) {
            delay.age(now);
        }
        match &mut self.model {
            Some(model) => model.on_rtt(now, &sample, &mut self.signs),
            None => delay.on_sample(sample.rtt, None),
        }
    }

    /// Returns whether the window was cut. `follows_loss` says that the packet before it was lost too.
    pub fn on_lost(&mut self, now: Time, sent: Time, size: u16, follows_loss: bool) -> bool {
        if self
            .model
            .as_ref()
            .is_some_and(|it| it.has_answered_loss(sent))
        {
            return false;
        }
        let queue = self.queue();
        self.signs.loss.on_lost(follows_loss, queue);
        match &mut self.model {
            Some(model) => model.on_lost(now, sent, size, &mut self.signs),
            None if queue.is_crowded() => {
                self.first_window = INITIAL_WINDOW as u16 / 2;
                true
            }
            None => false,
        }
    }

    /// The next round trip becomes the base, and the cuts that the rise has caused are taken back.
    pub fn on_longer_way(&mut self) {
        self.signs.delay.forget_base();
        if let Some(model) = &mut self.model {
            model.take_back_cuts(&self.signs);
        }
    }

    /// The last loss was only reordering.
    pub fn undo_loss(&mut self) {
        match &mut self.model {
            Some(model) => model.undo_loss(&mut self.signs),
            None => self.first_window = self.first_window.max(INITIAL_WINDOW as u16),
        }
    }

    /// Sending resumes after a pause. The rate stands if it was the link's own, and small messages
    /// have met no queue since.
    pub fn on_idle(&mut self, now: Time) {
        let is_crowded = self.queue().is_crowded() && !self.signs.delay.is_in_bulk();
        match (self.lesson(), &mut self.model) {
            (Some(lesson), Some(model)) if lesson.is_fresh(now) && !is_crowded => {
                model.restart(lesson.search, &self.signs);
            }
            (_, Some(_)) => {
                self.first_window = self.window().clamp(INITIAL_WINDOW / 2, INITIAL_WINDOW) as u16;
                self.model = None;
            }
            _ => {}
        }
        self.signs.delay.on_idle();
    }

    pub fn lesson(&self) -> Option<Lesson> {
        let model = self.model.as_ref()?;
        Some(Lesson {
            learned_at: model.busy_at,
            search: model.proven(&self.signs)?,
            loss: self.signs.loss,
            delay: self.signs.delay,
            narrow: self.signs.narrow,
            ceiling: model.spacing.ceiling().unwrap_or(0) as u16,
        })
    }

    /// Starts at a remembered rate, if the path looks as it did then (after RFC 9959).
    pub fn resume(&mut self, now: Time, lesson: &Lesson) {
        let (base, then) = (self.signs.delay.base(), &lesson.delay);
        let is_alike = then.base() / 4 <= base && base <= 3 * then.unqueued();
        let is_cold = self.is_cold();
        // So low a rate is from a bad spell, unless the link has just shown itself to be that narrow.
        let is_narrow = lesson.narrow.is_some() && now < lesson.learned_at.after(NARROW_MEMORY);
        let is_the_links = lesson.search.rate() >= narrow::NARROW || is_narrow;
        if is_cold && is_alike && is_the_links && lesson.is_fresh(now) && !self.signs.is_pressed {
            (self.signs.loss, self.signs.narrow) = (lesson.loss, lesson.narrow);
            self.signs.delay.recall(then);
            let mut model = Model::resumed(now, lesson.search, &self.signs);
            if is_narrow {
                model.spacing.recall(lesson.ceiling.into());
            }
            self.model = Some(Box::new(model));
        }
    }

    fn queue(&self) -> Queue {
        match &self.model {
            Some(model) => model.queue(&self.signs),
            None => Queue::of_window(&self.signs, self.window()),
        }
    }
}

impl Signs {
    /// Bulk data may overflow a queue, and a busy fleet sheds packets, so neither says anything of the radio.
    pub fn on_peer_packet(&mut self, order: Ordering) {
        let counts = !(self.is_pressed || self.is_answered_in_full);
        (self.loss).on_peer_packet(if counts { order } else { Ordering::Equal });
    }

    fn narrow_rate(&self) -> Option<u64> {
        self.narrow.map(|rate| rate.get().into())
    }
}

impl Lesson {
    fn is_fresh(&self, now: Time) -> bool {
        now.micros_since(self.learned_at) <= MEMORY
    }
}
