//! The living backends and their notes, as a balancer describes them to each worker.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddrV4};

use super::Balancer;
use super::members::{Member, Members};
use crate::message::Outlook;
use crate::note::Keeping;
use crate::stored::Stored;
use crate::{Neighbours, Note, Role, State};

/// A backend process: its address, and the number that its workers share.
type Backend = (Ipv4Addr, u32);

#[derive(Default)]
pub(super) struct Directory {
    /// Every living backend, and the place of its note in `notes`.
    backends: BTreeMap<Backend, Option<usize>>,
    notes: Vec<Note>,
    /// For each kind of note, the places of the two greatest, since one may be the asker's own.
    greatest: BTreeMap<u8, Vec<usize>>,
    /// The places of the notes whose backends have no worker that is heard.
    silent: BTreeSet<usize>,
    pub greatest_ever: Option<Note>,
    disk: Disk,
    /// A kind of note has been heard that `greatest` lacks. A backend may act on a kind's absence.
    pub lacks_a_kind: bool,
    ready_workers: u32,
    impaired_workers: u32,
}

/// The greatest note as of the last write of the state file that succeeded, and the last that ended.
#[derive(Default)]
struct Disk {
    written: Option<Note>,
    tried: Option<Note>,
}

impl Balancer {
    /// Call when a write of the `file` from [`Self::take_stored`] has ended.
    pub fn confirm_stored(&mut self, file: &[u8], is_written: bool) {
        if let Ok(stored) = Stored::parse(file, &self.node.keys.secrets) {
            let disk = &mut self.directory.disk;
            disk.tried = stored.later.greatest_note;
            if is_written {
                disk.written.clone_from(&disk.tried);
            }
        }
    }
}

impl Directory {
    pub fn new(greatest_ever: Option<Note>) -> Self {
        Self {
            greatest_ever,
            ..Self::default()
        }
    }

    pub fn rebuild(&mut self, members: &Members) {
        *self = Self {
            disk: std::mem::take(&mut self.disk),
            ..Self::new(self.greatest_ever.take())
        };
        let workers = |is_heard| {
            let all = members.by_address.iter();
            all.filter(move |(_, member)| member.is_heard() == is_heard)
        };
        // A backend's note is taken from a worker that is heard, if it has one.
        for (worker, member) in workers(true).chain(workers(false)) {
            self.add(*worker, member);
        }
    }

    /// Takes every note that is heard, since its backend may be gone before the next rebuild.
    pub fn remember(&mut self, note: Option<&Note>) {
        let kind = note.and_then(|it| it.rank().first());
        self.lacks_a_kind |= kind.is_some_and(|it| !self.greatest.contains_key(it));
        self.raise(note);
    }

    /// Remembers a note that a worker wants on the disk, and says how far it is.
    pub fn keep(&mut self, note: &Note) -> Keeping {
        self.raise(Some(note));
        let covers = |it: &Option<Note>| it.as_ref().map(Note::weight) >= Some(note.weight());
        match (covers(&self.disk.written), covers(&self.disk.tried)) {
            (true, _) => Keeping::Done,
            (false, true) => Keeping::Unable,
            (false, false) => Keeping::Writing,
        }
    }

    fn raise(&mut self, note: Option<&Note>) {
        if note.map(Note::weight) > self.greatest_ever.as_ref().map(Note::weight) {
            self.greatest_ever = note.cloned();
        }
    }

    pub fn add(&mut self, worker: SocketAddrV4, member: &Member) {
        let (Some(backend), Some(report)) = (backend_of(worker, member), member.report) else {
            return;
        };
        let place = self.backends.entry(backend).or_default();
        if let (None, Some(note)) = (&place, &member.note) {
            let place = *place.insert(self.notes.len());
            self.notes.push(note.clone());
            if !member.is_heard() {
                self.silent.insert(place);
            } else if let Some(&kind) = note.rank().first() {
                let greatest = self.greatest.entry(kind).or_default();
                greatest.push(place);
                greatest.sort_by_key(|&place| Reverse(self.notes[place].rank()));
                greatest.truncate(2);
            }
        }
        if member.is_heard() {
            self.ready_workers += u32::from(report.state == State::Ready);
            self.impaired_workers += u32::from(member.is_impaired);
        }
    }

    /// The fleet without `worker`'s own backend. `random` picks the notes.
    pub fn outlook(&self, worker: SocketAddrV4, member: &Member, random: u32) -> Outlook {
        let own = backend_of(worker, member).and_then(|it| self.backends.get(&it));
        let own_note = own.copied().flatten();
        let (first, count) = (random as usize, self.notes.len());
        let notes = (0..count)
            .map(|step| (first % count + step) % count)
            .filter(|place| Some(*place) != own_note && !self.silent.contains(place))
            .take(Neighbours::SAMPLE * usize::from(member.note.is_some()));
        let other = |place: &usize| (Some(*place) != own_note).then(|| &self.notes[*place]);
        let kinds = self.greatest.values().rev();
        let greatest = kinds.filter_map(|places| places.iter().find_map(other));
        let silent = self.silent.iter().filter_map(other);
        // The heartbeat to a worker that is starting has no room for these.
        let is_told =
            member.note.is_some() && member.report.is_some_and(|it| it.state != State::Starting);
        Outlook {
            neighbours: Neighbours {
                backends: self.backends.len() as u32 - u32::from(own.is_some()),
                noted: count as u32 - u32::from(own_note.is_some()),
                notes: notes.map(|place| self.notes[place].clone()).collect(),
                greatest: is_told.then(|| greatest.take(Neighbours::SAMPLE).cloned().collect()),
                greatest_silent: (silent.filter(|_| is_told))
                    .max_by_key(|note| note.rank().get(1..))
                    .cloned(),
                greatest_ever: self.greatest_ever.clone().filter(|_| is_told),
            },
            ready_workers: self.ready_workers,
            impaired_workers: self.impaired_workers,
        }
    }
}

fn backend_of(worker: SocketAddrV4, member: &Member) -> Option<Backend> {
    match member.report?.role {
        Role::Worker { backend, .. } => Some((*worker.ip(), backend)),
        Role::Balancer { .. } => None,
    }
}
