//! One direction of a TCP connection, as Linux runs it by default: Cubic, selective
//! acknowledgements, RACK, a tail probe, and a timeout of at least 200 ms that doubles.
//!
//! It holds both the sender's and the receiver's state. So an acknowledgement needs only the time
//! at which it left: it tells of all that had arrived by then. `journal/simulated-networks.md` compares it with a kernel.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use homing_quic::Time;

/// Windows count segments.
const FIRST_WINDOW: f64 = 10.0;
const CUBIC_C: f64 = 0.4;
const CUBIC_BETA: f64 = 0.7;
const FIRST_TIMEOUT: Duration = Duration::from_secs(1);
const LEAST_TIMEOUT: Duration = Duration::from_millis(200);
const MOST_TIMEOUTS: u32 = 10;

pub(super) struct Pipe<T> {
    /// Those not yet read, each with the offset of its end.
    messages: VecDeque<(u64, T)>,
    unsent: Range<u64>,
    /// From the first that is unacknowledged.
    segments: VecDeque<Segment>,
    /// The sending time and offset of the last segment known to have arrived.
    newest_arrived: (Time, u64),
    rtt: Option<Rtt>,
    window: Cubic,
    last_event: Time,
    timeouts: u32,
    /// A probe, or the first repair after a loss, does not wait for the window.
    may_exceed_window: bool,
}

struct Segment {
    bytes: Range<u64>,
    sent: Time,
    arrived: Time,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Flying,
    Lost,
    Acknowledged,
}

#[derive(Clone, Copy)]
struct Rtt {
    latest: Duration,
    least: Duration,
    smooth: Duration,
}

struct Cubic {
    size: f64,
    threshold: f64,
    /// When it was last reduced, and from what.
    reduced: (Time, f64),
    is_limiting: bool,
}

impl<T> Default for Pipe<T> {
    fn default() -> Self {
        Self {
            messages: VecDeque::new(),
            unsent: 0..0,
            segments: VecDeque::new(),
            newest_arrived: (Time::ZERO, 0),
            rtt: None,
            window: Cubic {
                size: FIRST_WINDOW,
                threshold: f64::INFINITY,
                reduced: (Time::ZERO, 0.0),
                is_limiting: false,
            },
            last_event: Time::ZERO,
            timeouts: 0,
            may_exceed_window: false,
        }
    }
}

impl<T> Pipe<T> {
    pub fn write(&mut self, len: u64, message: T) {
        self.unsent.end += len;
        self.messages.push_back((self.unsent.end, message));
    }

    /// The next message, once it and all before it have arrived.
    pub fn read(&mut self) -> Option<T> {
        let whole = self.whole();
        Some(self.messages.pop_front_if(|it| it.0 <= whole)?.1)
    }

    /// Every byte before this has arrived.
    pub fn whole(&self) -> u64 {
        let missing = self.segments.iter().find(|it| it.arrived == Time::NEVER);
        missing.map_or(self.unsent.start, |it| it.bytes.start)
    }

    pub fn unsent(&self) -> u64 {
        self.unsent.end - self.unsent.start
    }

    /// The bytes of the next segment to send, of `most` at most unless it is a repeat.
    pub fn poll_send(&mut self, now: Time, most: u64) -> Option<Range<u64>> {
        self.find_losses(now);
        let lost = self.segments.iter().position(|it| it.state == State::Lost);
        if lost.is_none() && self.unsent.is_empty() {
            return None;
        }
        if self.segments.is_empty() && now > self.last_event + self.patience() {
            self.window.size = self.window.size.min(FIRST_WINDOW);
        }
        let flying = self.flying().count() as f64 + 1.0;
        if !std::mem::take(&mut self.may_exceed_window) && flying > self.window.size {
            return None;
        }
        self.window.is_limiting = 2.0 * flying > self.window.size;
        self.last_event = now;
        if let Some(segment) = lost.map(|place| &mut self.segments[place]) {
            (segment.sent, segment.state) = (now, State::Flying);
            return Some(segment.bytes.clone());
        }
        let bytes = self.unsent.start..self.unsent.end.min(self.unsent.start + most);
        self.unsent.start = bytes.end;
        self.segments.push_back(Segment {
            bytes: bytes.clone(),
            sent: now,
            arrived: Time::NEVER,
            state: State::Flying,
        });
        Some(bytes)
    }

    pub fn on_arrival(&mut self, now: Time, offset: u64) {
        if let Ok(place) = (self.segments).binary_search_by_key(&offset, |it| it.bytes.start) {
            self.segments[place].arrived = self.segments[place].arrived.min(now);
        }
    }

    /// A packet has come that the receiver sent at `left`.
    pub fn on_acknowledgement(&mut self, now: Time, left: Time) {
        let is_news = |it: &&mut Segment| it.arrived <= left && it.state != State::Acknowledged;
        for segment in self.segments.iter_mut().filter(is_news) {
            segment.state = State::Acknowledged;
            self.last_event = now;
            // Timestamps show when it was the original that arrived, and not its repeat.
            if segment.arrived >= segment.sent {
                self.newest_arrived = self.newest_arrived.max((segment.sent, segment.bytes.start));
                let latest = now - segment.sent;
                let rtt = self.rtt.insert(Rtt {
                    latest,
                    least: self.rtt.map_or(latest, |it| it.least.min(latest)),
                    smooth: self.rtt.map_or(latest, |it| (7 * it.smooth + latest) / 8),
                });
                self.window.grow(segment.sent, now + rtt.least);
            }
        }
        while (self
            .segments
            .pop_front_if(|it| it.state == State::Acknowledged))
        .is_some()
        {}
        if self.last_event == now {
            self.find_losses(now);
            self.timeouts = 0;
        }
    }

    /// When to call `poll_send` again. It is never if all has arrived, or the sender has given up.
    pub fn next_timeout(&self) -> Time {
        let overdue = self.flying().map(|it| self.overdue_at(it)).min();
        overdue.map_or(Time::NEVER, |at| at.min(self.probe_at()))
    }

    fn flying(&self) -> impl Iterator<Item = &Segment> {
        self.segments.iter().filter(|it| it.state == State::Flying)
    }

    fn find_losses(&mut self, now: Time) {
        for place in 0..self.segments.len() {
            let segment = &self.segments[place];
            if segment.state != State::Flying {
                continue;
            }
            if now >= self.overdue_at(segment) {
                self.may_exceed_window |= self.window.reduce(segment.sent, now, self.timeouts > 1);
            } else if now >= self.probe_at() {
                (self.last_event, self.may_exceed_window) = (now, true);
                self.timeouts += 1;
            } else {
                continue;
            }
            self.segments[place].state = State::Lost;
        }
    }

    fn overdue_at(&self, segment: &Segment) -> Time {
        let is_passed = (segment.sent, segment.bytes.start) < self.newest_arrived;
        let rtt = self.rtt.filter(|_| is_passed);
        rtt.map_or(Time::NEVER, |rtt| segment.sent + rtt.latest + rtt.least / 4)
    }

    fn probe_at(&self) -> Time {
        let wait = match (self.rtt, self.timeouts) {
            (_, MOST_TIMEOUTS..) => return Time::NEVER,
            (None, count) => FIRST_TIMEOUT * (1 << count),
            (Some(rtt), 0) if self.segments.len() > 1 => {
                (2 * rtt.smooth + Duration::from_millis(2)).min(self.patience())
            }
            (Some(_), count) => self.patience() * (1 << count.saturating_sub(1)),
        };
        self.last_event + wait
    }

    fn patience(&self) -> Duration {
        (self.rtt).map_or(FIRST_TIMEOUT, |it| {
            it.smooth + LEAST_TIMEOUT.max(it.smooth / 2)
        })
    }
}

impl Cubic {
    /// A segment that was `sent` then has arrived. The window aims at its size for `soon`.
    fn grow(&mut self, sent: Time, soon: Time) {
        let (since, peak) = self.reduced;
        if !self.is_limiting || sent < since {
            return;
        }
        let to_peak = (peak * (1.0 - CUBIC_BETA) / CUBIC_C).cbrt();
        let aim = peak + CUBIC_C * ((soon - since).as_secs_f64() - to_peak).powi(3);
        let as_reno = 3.0 * (1.0 - CUBIC_BETA) / (1.0 + CUBIC_BETA);
        self.size += match self.size < self.threshold {
            true => 1.0,
            false => ((aim - self.size).max(as_reno) / self.size).min(0.5),
        };
    }

    /// A segment that was `sent` then is lost. Says whether that is the first of its round trip.
    fn reduce(&mut self, sent: Time, now: Time, has_timed_out: bool) -> bool {
        let is_first = sent >= self.reduced.0;
        if is_first {
            self.reduced = (now, self.size);
            self.threshold = (self.size * CUBIC_BETA).max(2.0);
            self.size = if has_timed_out { 2.0 } else { self.threshold };
        }
        is_first
    }
}

#[cfg(test)]
mod tests {
    use super::super::agenda::Agenda;
    use super::super::dice::{Dice, Purpose};
    use super::super::link::Link;
    use super::*;
    use crate::scenario::{self, Conditions};

    /// The seconds until 2.5 MB are acknowledged, on a link of 5 Mbit/s and 65 ms.
    fn upload(loss: f64, seed: u64) -> f64 {
        let rtt = Duration::from_millis(65);
        let mut conditions = Conditions::with_rtt(scenario::Range::exactly(rtt));
        (conditions.loss, conditions.speed) = (loss, Some(5_000_000));
        let (mut pipe, mut agenda) = (Pipe::default(), Agenda::new());
        let (mut up, mut down) = (Link::default(), Link::default());
        let dice = &mut Dice::new(seed, Purpose::Packets, 0, 0);
        (0..2500).for_each(|number| pipe.write(1000, number));
        let (mut now, mut read) = (Time::ZERO, Vec::new());
        while pipe.unsent() > 0 || !pipe.segments.is_empty() {
            while let Some(bytes) = pipe.poll_send(now, 1448) {
                let len = bytes.end - bytes.start + 52;
                if let Ok(arrivals) = up.carry(now, len, rtt, &conditions, dice) {
                    agenda.add(arrivals.first, Ok(bytes.start));
                }
            }
            now = pipe
                .next_timeout()
                .min(agenda.next_due().unwrap_or(Time::NEVER));
            match agenda.take_due(now) {
                Some((_, Ok(offset))) => {
                    pipe.on_arrival(now, offset);
                    read.extend(std::iter::from_fn(|| pipe.read()));
                    if let Ok(arrivals) = down.carry(now, 52, rtt, &conditions, dice) {
                        agenda.add(arrivals.first, Err(now));
                    }
                }
                Some((_, Err(left))) => pipe.on_acknowledgement(now, left),
                None => {}
            }
        }
        assert!(read.into_iter().eq(0..2500));
        (now - Time::ZERO).as_secs_f64()
    }

    /// `scenarios/tcp/large-photo.toml` takes its goals from these times.
    #[test]
    fn a_bare_upload_arrives_in_order_and_slows_with_loss() {
        for (loss, seconds) in [(0.0, 4.27), (0.005, 4.47), (0.03, 15.1)] {
            let mut times: Vec<_> = (0..101).map(|seed| upload(loss, seed)).collect();
            times.sort_by(f64::total_cmp);
            assert!((times[50] / seconds - 1.0).abs() < 0.02, "{}", times[50]);
        }
    }
}
