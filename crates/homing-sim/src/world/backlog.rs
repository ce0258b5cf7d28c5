//! The order in which a late shard catches up.
//!
//! Real phones share no processor, with each other or with their networks. If a late shard went by
//! time alone, a phone would repeat itself, try ports and dial again while its answer waited in the
//! same shard, and that work would make the shard later still. See `journal/a-starved-simulator.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use homing_quic::Time;

use super::agenda::Agenda;
use super::phone::Phone;
use super::stage::Task;

/// More than a real engine's tick. On a virtual clock nothing is ever late.
const LATE: Duration = Duration::from_millis(2);

/// A handshake costs a phone as much as fifty packets, so a ramp that outruns a shard delays only
/// the phones that are connecting.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Whose {
    Session,
    Newcomer,
}

/// What is under way goes first, so that a shard starts no more than it finishes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Network,
    Timer,
    Load,
}

#[derive(Default)]
pub(super) struct Backlog {
    tasks: BTreeMap<(Whose, Kind, Time, u64), Task>,
    added: u64,
}

impl Backlog {
    /// The next task that is due by `now`, but for newcomers' tasks that have been put off.
    pub fn take(
        &mut self,
        now: Time,
        agenda: &mut Agenda<Task>,
        phones: &[Phone],
    ) -> Option<(Time, Task)> {
        while let Some((due, task)) = agenda.take_due(now) {
            if self.tasks.is_empty() && now - due < LATE {
                return Some((due, task));
            }
            let (whose, kind) = rank(&task, phones);
            self.added += 1;
            self.tasks.insert((whose, kind, due, self.added), task);
        }
        match self.tasks.first_key_value()? {
            ((Whose::Session, ..), _) => self.take_any(),
            _ => None,
        }
    }

    pub fn take_any(&mut self) -> Option<(Time, Task)> {
        let ((_, _, due, _), task) = self.tasks.pop_first()?;
        Some((due, task))
    }

    pub fn oldest_of_sessions(&self) -> Time {
        let first_of = |kind| {
            let of_kind =
                (Whose::Session, kind, Time::ZERO, 0)..(Whose::Session, kind, Time::NEVER, 0);
            self.tasks.range(of_kind).next().map(|(key, _)| key.2)
        };
        let firsts = [Kind::Network, Kind::Timer, Kind::Load]
            .into_iter()
            .filter_map(first_of);
        firsts.min().unwrap_or(Time::NEVER)
    }

    pub fn next_due(&self) -> Option<Time> {
        self.tasks.keys().next().map(|&(_, _, due, _)| due)
    }
}

fn rank(task: &Task, phones: &[Phone]) -> (Whose, Kind) {
    let whose = |phone: u32| match phones[phone as usize].is_newcomer() {
        true => Whose::Newcomer,
        false => Whose::Session,
    };
    match task {
        Task::ToPhone(packet) => (whose(packet.holder.phone), Kind::Network),
        Task::ToRouter(_)
        | Task::Raced(_)
        | Task::Segment(_)
        | Task::EndGap { .. }
        | Task::EndLinger(_)
        | Task::Network { .. } => (Whose::Session, Kind::Network),
        Task::ClientTimer(phone) => (whose(*phone), Kind::Timer),
        Task::TcpTimer(_) => (Whose::Session, Kind::Timer),
        Task::Connect(_) => (Whose::Newcomer, Kind::Load),
        Task::Attack(_) | Task::Ping(_) | Task::Photo(_) | Task::Move(_) | Task::Crowd { .. } => {
            (Whose::Session, Kind::Load)
        }
    }
}
