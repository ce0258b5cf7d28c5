//! Packs of drivers' pings, and a reader that drops their repeats. It does no I/O.
//!
//! `packs.proto` defines a pack, and says what each field means. In a stream, the first copy of each ping
//! follows those of its run's earlier pings. So a reader needs only each run's highest number.

use std::collections::HashMap;

pub use bytes::Bytes;
pub use prost::DecodeError;
use prost::Message;

/// A driver's runs that a reader remembers. Each phone that uses the name has one.
const MAX_RUNS: usize = 32;
/// A run is forgotten once its driver has begun another, this long after its last ping.
const RUN_LASTS_MS: u64 = 24 * 3_600_000;

#[derive(Clone, PartialEq, Message)]
pub struct Pack {
    #[prost(message, repeated, tag = "1")]
    pub pings: Vec<Ping>,
}

#[derive(Clone, PartialEq, Eq, Message)]
pub struct Ping {
    #[prost(string, tag = "1")]
    pub driver: String,
    #[prost(fixed64, tag = "2")]
    pub run: u64,
    #[prost(uint64, tag = "3")]
    pub number: u64,
    #[prost(uint64, tag = "4")]
    pub time_ms: u64,
    #[prost(uint64, tag = "5")]
    pub session_ms: u64,
    #[prost(bytes = "bytes", tag = "6")]
    pub body: Bytes,
}

impl Pack {
    /// The pings' bodies share `bytes`.
    pub fn read(bytes: Bytes) -> Result<Self, DecodeError> {
        Self::decode(bytes)
    }
}

impl Ping {
    /// What it adds to a pack.
    pub fn packed_len(&self) -> usize {
        prost::encoding::message::encoded_len(1, self)
    }

    /// Adds it to the bytes of a pack. An empty pack has none.
    pub fn pack_into(&self, pack: &mut Vec<u8>) {
        prost::encoding::message::encode(1, self, pack);
    }
}

/// A ping that its reader has not given before.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fresh {
    pub ping: Ping,
    /// The reader has given a ping of a run that connected later. This one was held up while its app restarted,
    /// or else it is another phone's.
    pub is_outdated: bool,
}

/// Give it one stream's packs, in that stream's order.
#[derive(Debug, Default)]
pub struct Reader {
    /// The run that was heard last comes last.
    drivers: HashMap<String, Vec<Run>>,
}

#[derive(Clone, Copy, Debug)]
struct Run {
    id: u64,
    number: u64,
    time_ms: u64,
    session_ms: u64,
}

impl Reader {
    pub fn read(&mut self, pack: Bytes) -> Result<Vec<Fresh>, DecodeError> {
        let pings = Pack::read(pack)?.pings.into_iter();
        Ok(pings.filter_map(|it| self.take(it)).collect())
    }

    /// All that it remembers, as a pack. A new reader that has read this goes on as this one would.
    pub fn memory(&self) -> Bytes {
        let mut pack = Vec::new();
        for (driver, runs) in &self.drivers {
            for run in runs {
                let ping = Ping {
                    driver: driver.clone(),
                    run: run.id,
                    number: run.number,
                    time_ms: run.time_ms,
                    session_ms: run.session_ms,
                    body: Bytes::new(),
                };
                ping.pack_into(&mut pack);
            }
        }
        pack.into()
    }

    /// Gives `None` for a repeat.
    pub fn take(&mut self, ping: Ping) -> Option<Fresh> {
        let runs = match self.drivers.get_mut(&ping.driver) {
            Some(runs) => runs,
            None => (self.drivers.entry(ping.driver.clone())).or_insert(Vec::with_capacity(1)),
        };
        let session_ms = match runs.iter().position(|it| it.id == ping.run) {
            Some(place) if runs[place].number >= ping.number => return None,
            Some(place) => runs.remove(place).session_ms.max(ping.session_ms),
            None => ping.session_ms,
        };
        runs.retain(|it| ping.time_ms.saturating_sub(it.time_ms) < RUN_LASTS_MS);
        runs.drain(..(runs.len() + 1).saturating_sub(MAX_RUNS));
        let is_outdated = runs.iter().any(|it| it.session_ms > session_ms);
        runs.push(Run {
            id: ping.run,
            number: ping.number,
            time_ms: ping.time_ms,
            session_ms,
        });
        Some(Fresh { ping, is_outdated })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ping(run: u64, number: u64) -> Ping {
        Ping {
            driver: "ann".into(),
            run,
            number,
            time_ms: 0,
            session_ms: run,
            body: vec![number as u8; 3].into(),
        }
    }

    /// Each session repeats its run's pings from any earlier one, and its packs come at any later time.
    #[test]
    fn each_ping_is_given_once_and_in_order_even_across_a_restart_of_the_reader() {
        let (mut repeats, mut outdated) = (0, 0);
        for seed in 0..300 {
            let (mut dice, mut reader) = (fastrand::Rng::with_seed(seed), Reader::default());
            let (mut saved, mut given) = ([0; 4], Vec::<Fresh>::new());
            for _ in 0..40 {
                let (run, mut pack) = (dice.usize(..4), Vec::new());
                let first = dice.u64(..=saved[run]);
                let numbers = first..first + dice.u64(..6);
                (numbers.clone()).for_each(|it| ping(run as u64, it).pack_into(&mut pack));
                saved[run] = saved[run].max(numbers.end);
                let fresh = reader.read(pack.into()).unwrap();
                repeats += numbers.count() - fresh.len();
                given.extend(fresh);
                if dice.bool() {
                    let memory = std::mem::take(&mut reader).memory();
                    reader.read(memory).unwrap();
                }
            }
            for (run, count) in (0..).zip(saved) {
                let own = given
                    .iter()
                    .map(|it| it.ping.clone())
                    .filter(|it| it.run == run);
                assert!(own.eq((0..count).map(|it| ping(run, it))), "seed {seed}");
            }
            for (place, fresh) in given.iter().enumerate() {
                let is_late = given[..place].iter().any(|it| it.ping.run > fresh.ping.run);
                assert_eq!(fresh.is_outdated, is_late, "seed {seed}");
                outdated += usize::from(is_late);
            }
        }
        assert!(repeats > 1000 && outdated > 1000);
    }

    #[test]
    fn a_driver_with_ever_new_runs_takes_bounded_memory() {
        let mut reader = Reader::default();
        (0..1000).for_each(|run| drop(reader.take(ping(run, 0))));
        assert_eq!(reader.drivers["ann"].len(), MAX_RUNS);
        let time_ms = RUN_LASTS_MS;
        reader.take(Ping {
            time_ms,
            ..ping(0, 0)
        });
        assert_eq!(reader.drivers["ann"].len(), 1);
    }
}
