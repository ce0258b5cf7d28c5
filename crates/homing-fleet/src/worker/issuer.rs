//! Mints one worker's connection IDs.

use std::net::SocketAddrV4;

use homing_quic::{ID_BLOCK, IdIssuer, ResetToken, Serial};
use homing_route::{ID_LEN, Id, IdKey, Owner, ResetKey};

use crate::Fingerprint;
use crate::epoch::oldest_routable;
use crate::keys::Keys;

/// Counters start below this, and the worker begins a new incarnation at the next heartbeat after
/// they pass [`COUNTER_NEARLY_SPENT`].
const COUNTER_START_BELOW: u32 = 1 << 31;
const COUNTER_NEARLY_SPENT: u32 = u32::MAX - (1 << 26);

/// The [`IdIssuer`] of a fleet's worker.
pub struct Issuer {
    owner: Owner,
    counter: u32,
    /// The one last used is last. Empty until the worker has caught up.
    series: Vec<Series>,
    latest: u32,
}

/// The IDs of one counter under one key.
struct Series {
    owner: Owner,
    /// The first serial of each generation, and its incarnation, in order. There are several if the
    /// worker has gone back and forth between secrets, or has been out of a quorum's reach.
    starts: Vec<(Serial, u32)>,
    secret: Fingerprint,
    key: IdKey,
    reset: ResetKey,
}

impl Series {
    fn is_used_since(&self, generation: u32) -> bool {
        let last = self.starts.last();
        last.is_some_and(|(start, _)| start.generation >= generation)
    }
}

impl Issuer {
    pub(super) fn new(worker: SocketAddrV4, random: u64) -> Self {
        let mut issuer = Self {
            owner: Owner {
                worker,
                incarnation: 0,
            },
            counter: 0,
            series: Vec::new(),
            latest: 0,
        };
        issuer.reincarnate(random);
        issuer
    }

    /// This worker's present life.
    pub fn owner(&self) -> Owner {
        self.owner
    }

    /// Call [`Issuer::follow`] next. Neither disk nor clock has a say, so neither can repeat an ID.
    pub(super) fn reincarnate(&mut self, random: u64) {
        self.owner.incarnation = (random >> 32) as u32;
        if self.owner.is_guest() {
            self.owner.incarnation = !self.owner.incarnation;
        }
        self.counter = random as u32 % COUNTER_START_BELOW / ID_BLOCK * ID_BLOCK;
    }

    /// Stops recognising every ID issued so far.
    pub(super) fn forget_all(&mut self) {
        self.series.clear();
    }

    pub(super) fn is_nearly_spent(&self) -> bool {
        self.counter >= COUNTER_NEARLY_SPENT
    }

    /// Mints under the key in use from now on. True if that starts a generation.
    pub(super) fn follow(&mut self, keys: &Keys, oldest_in_use: Option<u32>) -> bool {
        let secret = keys.in_use();
        let wanted = (self.owner, secret.fingerprint, keys.epoch());
        let is_wanted =
            |series: &Series| (series.owner, series.secret, series.key.epoch()) == wanted;
        if self.series.last().is_some_and(is_wanted) {
            return false;
        }
        // An ID that still routes must be recognised even if no session uses it: a living
        // session's retired first ID would otherwise draw a reset, and some clients honour that.
        self.series.retain(|series| {
            oldest_in_use.is_some_and(|oldest| series.is_used_since(oldest))
                || series.key.epoch() >= oldest_routable(keys.epoch())
        });
        let series = match self.series.iter().position(is_wanted) {
            Some(index) => self.series.remove(index),
            None => Series {
                owner: self.owner,
                starts: Vec::new(),
                secret: secret.fingerprint,
                key: secret.id_key(keys.epoch()),
                reset: secret.reset_key(),
            },
        };
        self.begin_generation(series, self.owner.incarnation);
        true
    }

    /// Puts another incarnation in its IDs, until the next [`Issuer::follow`] that starts a generation. The key
    /// and the counter go on, so however often that is done, recognising an ID takes no more decryptions.
    pub(super) fn go_on_as(&mut self, incarnation: u32) {
        if let Some(mut series) = self.series.pop() {
            (series.starts).pop_if(|(unused, _)| unused.counter == self.counter);
            self.begin_generation(series, incarnation);
        }
    }

    fn begin_generation(&mut self, mut series: Series, incarnation: u32) {
        self.latest += 1;
        let start = Serial {
            generation: self.latest,
            counter: self.counter,
        };
        series.starts.push((start, incarnation));
        self.series.push(series);
    }

    /// The epoch and secret of each key used from generation `oldest` on; with `None`, of the newest.
    pub(super) fn keys_in_use(
        &self,
        oldest: Option<u32>,
    ) -> impl Iterator<Item = (u32, Fingerprint)> {
        let oldest = oldest.unwrap_or(self.latest);
        self.series
            .iter()
            .filter(move |series| series.is_used_since(oldest))
            .map(|series| (series.key.epoch(), series.secret))
    }
}

impl IdIssuer for Issuer {
    fn generation(&self) -> u32 {
        self.latest
    }

    fn reserve(&mut self) -> Option<Serial> {
        let serial = Serial {
            generation: self.series.last()?.starts.last()?.0.generation,
            counter: self.counter,
        };
        self.counter = self.counter.checked_add(ID_BLOCK)?;
        Some(serial)
    }

    fn mint(&self, serial: Serial) -> Option<([u8; ID_LEN], ResetToken)> {
        let (series, incarnation) = self.series.iter().rev().find_map(|series| {
            let starts = &series.starts;
            let found = starts.binary_search_by_key(&serial.generation, |it| it.0.generation);
            Some((series, starts[found.ok()?].1))
        })?;
        let id = series.key.encode(&Id {
            owner: Owner {
                incarnation,
                ..series.owner
            },
            counter: serial.counter,
        });
        Some((id, series.reset.token(&id)))
    }

    fn recognise(&self, id: &[u8; ID_LEN]) -> Option<Serial> {
        self.series.iter().rev().find_map(|series| {
            let Id { owner, counter } = series.key.decode(id)?;
            let begun = series
                .starts
                .partition_point(|(start, _)| start.counter <= counter);
            let &(start, incarnation) = series.starts[..begun].last()?;
            (owner.worker == series.owner.worker && owner.incarnation == incarnation)
                .then_some(Serial { counter, ..start })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Secrets;

    #[test]
    fn going_back_and_forth_between_secrets_keeps_two_keys_and_every_id() {
        let secrets = Secrets::new([7; 32]).with_new([8; 32]).unwrap();
        let keys = [secrets.clone(), secrets.using_new().unwrap()].map(|it| Keys::new(it, 0));
        let mut issuer = Issuer::new(SocketAddrV4::new([10, 0, 0, 1].into(), 5000), 0);
        let mut issued = Vec::new();
        for flip in 0..1000 {
            assert!(issuer.follow(&keys[flip % 2], Some(1)));
            for _ in 0..flip % 3 {
                let serial = issuer.reserve().unwrap();
                issued.push((serial, issuer.mint(serial).unwrap()));
            }
        }
        assert_eq!(issuer.keys_in_use(Some(1)).count(), 2);
        for (serial, minted) in issued {
            assert_eq!(issuer.recognise(&minted.0), Some(serial));
            assert_eq!(issuer.mint(serial), Some(minted));
        }
    }
}
