//! One shard's share of the attacker, who sees what phones send, holds no keys and forges sources.

mod hello;
mod recording;

use std::net::SocketAddrV4;
use std::time::Duration;

use homing_quic::Time;

use self::hello::FakeHello;
use self::recording::{MEMORY, Recording};
use super::ShardConfig;
use super::address::{Addresses, Forged};
use super::dice::Dice;
use crate::check::Note;
use crate::scenario::{Attack, AttackKind, GroupId};

const LONGEST_JUNK: usize = 1400;
/// Phones send unevenly, so a racer may fall this many packets behind its rate and catch up.
const RACE_CREDIT: f64 = 32.0;

/// One `attack` event.
pub(super) struct Campaign {
    method: Method,
    group: Option<GroupId>,
    forged: Forged,
    start: Time,
    end: Time,
    gap_micros: f64,
    next_micros: f64,
}

enum Method {
    Replay(Recording),
    Tamper(Recording),
    Junk,
    Connect(Box<FakeHello>),
    Race { drops_original: bool },
}

/// A datagram from a forged address.
pub(super) struct Forgery {
    pub from: SocketAddrV4,
    /// Set on an exact copy of a phone's datagram.
    pub copy_of: Option<Note>,
}

/// The attacker copies a datagram as its phone sends it.
pub(super) struct Interception {
    pub from: SocketAddrV4,
    pub drops_original: bool,
}

impl Campaign {
    /// `None` if other shards play all of this attack.
    ///
    /// An address belongs to one shard, so an attack runs on no more shards than it has addresses.
    /// Races are the exception: they must see every phone, and get at least one address a shard.
    pub fn new(
        start: Time,
        attack: &Attack,
        config: &ShardConfig,
        addresses: &mut Addresses,
    ) -> anyhow::Result<Option<Self>> {
        let (scenario, shards) = (&config.scenario, config.shards);
        let (first, phones) = match attack.group {
            Some(group) => (scenario.first_phone(group), scenario.groups[group].count),
            None => (0, scenario.phones()),
        };
        let players = shards.min(match attack.kind {
            AttackKind::Race | AttackKind::Rewrite => phones,
            AttackKind::Replay | AttackKind::Tamper => phones.min(attack.addresses),
            AttackKind::Junk | AttackKind::Connect => attack.addresses,
        });
        let rank = (config.index + shards - first % shards) % shards;
        if rank >= players || attack.rate == 0.0 {
            return Ok(None);
        }
        let own_part = |whole: u32| whole / players + u32::from(rank < whole % players);
        let rate = match attack.kind {
            AttackKind::Junk | AttackKind::Connect => attack.rate / f64::from(players),
            _ => attack.rate * f64::from(own_part(phones)) / f64::from(phones),
        };
        let method = match attack.kind {
            AttackKind::Replay => Method::Replay(Recording::new(rate)),
            AttackKind::Tamper => Method::Tamper(Recording::new(rate)),
            AttackKind::Junk => Method::Junk,
            AttackKind::Connect => Method::Connect(Box::new(FakeHello::new(&config.client)?)),
            AttackKind::Race => Method::Race {
                drops_original: false,
            },
            AttackKind::Rewrite => Method::Race {
                drops_original: true,
            },
        };
        Ok(Some(Self {
            method,
            group: attack.group,
            forged: addresses.forge(attack.network, own_part(attack.addresses).max(1))?,
            start,
            end: start + attack.lasts,
            gap_micros: 1e6 / rate,
            next_micros: start.as_micros() as f64 + f64::from(rank) * 1e6 / attack.rate,
        }))
    }

    /// When [`forge`](Self::forge) is next to be called. Races follow the phones instead.
    pub fn next_due(&self) -> Option<Time> {
        let due = Time::from_micros(self.next_micros as u64);
        (due < self.end && !matches!(self.method, Method::Race { .. })).then_some(due)
    }

    /// How many datagrams fell due by `now` and were not sent.
    pub fn backlog(&self, now: Time) -> u64 {
        self.next_due().map_or(0, |due| {
            ((now.min(self.end) - due).as_micros() as f64 / self.gap_micros) as u64
        })
    }

    /// Writes the next datagram. `None` if there is nothing to copy.
    pub fn forge(&mut self, now: Time, datagram: &mut Vec<u8>, dice: &mut Dice) -> Option<Forgery> {
        self.next_micros += self.gap_micros;
        datagram.clear();
        let mut copy_of = None;
        match &mut self.method {
            Method::Replay(recording) => copy_of = Some(recording.copy(now, datagram, dice)?),
            Method::Tamper(recording) => {
                recording.copy(now, datagram, dice)?;
                tamper(datagram, dice);
            }
            Method::Junk => {
                datagram.resize(1 + dice.below(LONGEST_JUNK), 0);
                dice.fill(datagram);
            }
            Method::Connect(hello) => hello.write(datagram, dice)?,
            Method::Race { .. } => return None,
        }
        Some(Forgery {
            from: self.forged.draw(dice),
            copy_of,
        })
    }

    /// A phone's datagram reached the router.
    pub fn overhear(
        &mut self,
        now: Time,
        group: GroupId,
        datagram: &[u8],
        note: Note,
        dice: &mut Dice,
    ) {
        if self.listens(now, MEMORY, group)
            && let Method::Replay(recording) | Method::Tamper(recording) = &mut self.method
        {
            recording.offer(now, datagram, note, dice);
        }
    }

    /// A phone is sending a datagram.
    pub fn intercept(
        &mut self,
        now: Time,
        group: GroupId,
        dice: &mut Dice,
    ) -> Option<Interception> {
        let Method::Race { drops_original } = self.method else {
            return None;
        };
        let now_micros = now.as_micros() as f64;
        if !self.listens(now, Duration::ZERO, group) || now_micros < self.next_micros {
            return None;
        }
        let oldest_credit = now_micros - RACE_CREDIT * self.gap_micros;
        self.next_micros = self.next_micros.max(oldest_credit) + self.gap_micros;
        Some(Interception {
            from: self.forged.draw(dice),
            drops_original,
        })
    }

    fn listens(&self, now: Time, ahead: Duration, group: GroupId) -> bool {
        now < self.end && now + ahead >= self.start && self.group.is_none_or(|own| own == group)
    }
}

fn tamper(datagram: &mut Vec<u8>, dice: &mut Dice) {
    if datagram.len() > 1 && dice.chance(0.5) {
        datagram.truncate(1 + dice.below(datagram.len() - 1));
    } else {
        let position = dice.below(datagram.len());
        datagram[position] ^= 1 + dice.below(255) as u8;
    }
}

/// A watch never reaches a backend, so an attacker would rather copy other packets. It takes one in 16.
pub(super) fn is_worth_copying(datagram: &[u8]) -> bool {
    !homing_route::watch::is_watch(datagram) || datagram.last().is_some_and(|it| it % 16 == 0)
}
