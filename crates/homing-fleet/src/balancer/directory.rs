//! The living backends and their notes, as a balancer describes them to each worker.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};

use super::members::{Member, Members};
use crate::message::Outlook;
use crate::{Neighbours, Note, Role, State};

/// A backend process: its address, and the number that its workers share.
type Backend = (Ipv4Addr, u32);

#[derive(Default)]
pub(super) struct Directory {
    /// Every living backend, and the place of its note in `notes`.
    backends: BTreeMap<Backend, Option<usize>>,
    notes: Vec<Note>,
    ready_workers: u32,
    impaired_workers: u32,
}

impl Directory {
    pub fn new(members: &Members) -> Self {
        let mut directory = Self::default();
        for (worker, member) in &members.by_address {
            directory.add(*worker, member);
        }
        directory
    }

    pub fn add(&mut self, worker: SocketAddrV4, member: &Member) {
        let (Some(backend), Some(report)) = (backend_of(worker, member), member.report) else {
            return;
        };
        let place = self.backends.entry(backend).or_default();
        if let (None, Some(note)) = (&place, &member.note) {
            *place = Some(self.notes.len());
            self.notes.push(note.clone());
        }
        if member.is_heard() {
            self.ready_workers += u32::from(report.state == State::Ready);
            self.impaired_workers += u32::from(report.state == State::Impaired);
        }
    }

    /// The fleet without `worker`'s own backend. `random` picks the notes.
    pub fn outlook(&self, worker: SocketAddrV4, member: &Member, random: u32) -> Outlook {
        let own = backend_of(worker, member).and_then(|it| self.backends.get(&it));
        let own_note = own.copied().flatten();
        let (first, count) = (random as usize, self.notes.len());
        let notes = (0..count)
            .map(|step| (first % count + step) % count)
            .filter(|place| Some(*place) != own_note)
            .take(Neighbours::SAMPLE * usize::from(member.note.is_some()));
        Outlook {
            neighbours: Neighbours {
                backends: self.backends.len() as u32 - u32::from(own.is_some()),
                noted: count as u32 - u32::from(own_note.is_some()),
                notes: notes.map(|place| self.notes[place].clone()).collect(),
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
