//! Gathers pings into packs, each of which is then one event of the [queue](super::queue). It does no I/O.
//!
//! A driver's pings all belong to one *part*, whose packs reach their stream one at a time, and a phone repeats its
//! pings in order. So each ping's first copy follows those of its run's earlier ones, which is all that a reader needs.
//! `journal/packs-of-pings.md` has the reasons.

use std::collections::HashMap;
use std::time::Duration;

use homing_courier::Name;
use homing_ledger::Part;
use homing_packs::Ping;

use super::message::Class;
use super::queue::SHARE;

/// It holds the largest ping.
pub const MAX_BYTES: usize = 96 << 10;
/// The least time between two packs of one part that are not full. NATS pays for each pack, and hardly for its size.
pub const PACE: Duration = Duration::from_millis(200);
/// A pack stays open while its stream has yet to answer an earlier one, but no longer than this, for subscribers' sake.
const LONGEST: Duration = Duration::from_millis(300);
/// What a ping takes beside its place in a pack.
const PING_WEIGHT: usize = 128;

/// `S` stands for a ping's source.
pub struct Packer<S> {
    parts: Vec<Shelf<S>>,
    /// The weight of each driver's pings that are not yet saved.
    drivers: HashMap<Name, usize>,
}

struct Shelf<S> {
    open: Option<Pack<S>>,
    /// Its packs that are closed and not yet saved.
    closed: usize,
    weight: usize,
}

/// A pack's bytes, and what to hand back once it is saved.
pub type Closed<S> = (Vec<u8>, Pack<S>);

pub struct Pack<S> {
    pub part: usize,
    bytes: Vec<u8>,
    opened_at: Duration,
    pings: Vec<(Name, usize, S)>,
}

impl<S> Packer<S> {
    pub fn new(parts: usize) -> Self {
        let shelf = |_| Shelf {
            open: None,
            closed: 0,
            weight: 0,
        };
        Self {
            parts: (0..parts).map(shelf).collect(),
            drivers: HashMap::new(),
        }
    }

    /// Gives the driver's part, if that has room for another of its pings. No part or driver can take all room.
    pub fn room_for(&self, driver: &Name) -> Option<usize> {
        let part = match self.parts.len() {
            1 => 0,
            parts => Part::of_driver(driver.as_str(), parts).index,
        };
        let limit = Class::Pings.limit_bytes() / self.parts.len();
        let held = self.drivers.get(driver).copied().unwrap_or(0);
        (held * SHARE < limit.saturating_sub(self.parts[part].weight)).then_some(part)
    }

    pub fn weight(&self) -> usize {
        self.parts.iter().map(|it| it.weight).sum()
    }

    pub fn has_open(&self) -> bool {
        self.parts.iter().any(|it| it.open.is_some())
    }

    /// Gives the pack that it had to close, if any.
    pub fn add(
        &mut self,
        now: Duration,
        (part, driver): (usize, Name),
        ping: &Ping,
        source: S,
    ) -> Option<Closed<S>> {
        let (shelf, size) = (&mut self.parts[part], ping.packed_len());
        let full = shelf.close_if(|it| it.bytes.len() + size > MAX_BYTES);
        let pack = shelf.open.get_or_insert_with(|| Pack {
            part,
            bytes: Vec::new(),
            opened_at: now,
            pings: Vec::new(),
        });
        ping.pack_into(&mut pack.bytes);
        let weight = size + PING_WEIGHT;
        shelf.weight += weight;
        *self.drivers.entry(driver.clone()).or_default() += weight;
        pack.pings.push((driver, weight, source));
        full
    }

    /// Call it at once when a pack has been opened, but no sooner than [`PACE`] after the last call, and so on while one is open.
    pub fn close(&mut self, now: Duration) -> Vec<Closed<S>> {
        let close = |shelf: &mut Shelf<S>| {
            let is_free = shelf.closed == 0;
            shelf.close_if(|it| is_free || now >= it.opened_at + LONGEST)
        };
        self.parts.iter_mut().filter_map(close).collect()
    }

    /// Takes a pack that is saved, and gives its pings' sources in order.
    pub fn unpack(&mut self, pack: Pack<S>) -> impl Iterator<Item = S> + use<S> {
        let shelf = &mut self.parts[pack.part];
        shelf.closed -= 1;
        for (driver, weight, _) in &pack.pings {
            shelf.weight -= weight;
            let held = self.drivers.get_mut(driver).expect("it has a ping here");
            *held -= weight;
            if *held == 0 {
                self.drivers.remove(driver);
            }
        }
        pack.pings.into_iter().map(|it| it.2)
    }
}

impl<S> Shelf<S> {
    fn close_if(&mut self, is_due: impl FnOnce(&mut Pack<S>) -> bool) -> Option<Closed<S>> {
        let mut pack = self.open.take_if(is_due)?;
        self.closed += 1;
        Some((std::mem::take(&mut pack.bytes), pack))
    }
}
