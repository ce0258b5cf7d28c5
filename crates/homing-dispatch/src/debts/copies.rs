//! Events that were published before their stream was known, and that hold up no later one.
//!
//! Only a listing shows whether an answer came from the event's own stream, so each copy stays until
//! then, with a note of who has answered it.

use std::collections::BTreeMap;

use super::Signer;
use super::queue::{Debt, KEPT_BYTES};
use crate::events::Class;
use crate::outbox::Weigh;

#[derive(Default)]
pub struct Copies {
    /// By [`Class`].
    lanes: [Lane; 3],
    signers: Vec<Signer>,
}

#[derive(Default)]
struct Lane {
    /// By their tickets' numbers, each with a bit for every signer that has answered it.
    copies: BTreeMap<u64, (Debt, u64)>,
    bytes: usize,
    dropped: u64,
}

/// A copy, and what is known of it.
pub struct Filed<'a> {
    pub number: u64,
    pub debt: Debt,
    pub signers: Vec<&'a Signer>,
    /// How many of its kind were dropped just before it, for lack of room.
    pub dropped: u64,
}

impl Copies {
    pub fn keep(&mut self, number: u64, debt: Debt) {
        let lane = &mut self.lanes[debt.record.class() as usize];
        lane.bytes += debt.weight();
        lane.copies.insert(number, (debt, 0));
        while lane.bytes > KEPT_BYTES
            && let Some((_, (debt, _))) = lane.copies.pop_first()
        {
            lane.bytes -= debt.weight();
            lane.dropped += 1;
        }
    }

    pub fn put_back(&mut self, copy: Filed) {
        self.lanes[copy.debt.record.class() as usize].dropped += copy.dropped;
        self.keep(copy.number, copy.debt);
        for signer in copy.signers {
            self.sign(copy.number, signer);
        }
    }

    /// An answer that finds no bit is left out, which costs only a repeat.
    pub fn sign(&mut self, number: u64, signer: &Signer) {
        let mut lanes = self.lanes.iter_mut();
        let Some((_, bits)) = lanes.find_map(|it| it.copies.get_mut(&number)) else {
            return;
        };
        if self.signers.len() < u64::BITS as usize && !self.signers.contains(signer) {
            self.signers.push(signer.clone());
        }
        if let Some(index) = self.signers.iter().position(|it| it == signer) {
            *bits |= 1 << index;
        }
    }

    pub fn drain(&mut self) -> Vec<Filed<'_>> {
        let mut all = Vec::new();
        for mut lane in std::mem::take(&mut self.lanes) {
            for (number, (debt, bits)) in lane.copies {
                let signers = self.signers.iter().enumerate();
                let signers = signers.filter(|(index, _)| bits >> index & 1 == 1);
                all.push(Filed {
                    number,
                    debt,
                    signers: signers.map(|it| it.1).collect(),
                    dropped: std::mem::take(&mut lane.dropped),
                });
            }
        }
        all
    }

    /// Forgets the events that were added from this number on.
    pub fn take_back(&mut self, first: u64) {
        for lane in &mut self.lanes {
            for (_, (debt, _)) in lane.copies.extract_if(first.., |_, it| it.0.first >= first) {
                lane.bytes -= debt.weight();
            }
        }
    }

    pub fn oldest_ping(&self) -> Option<&Debt> {
        let mut pings = self.lanes[Class::Ping as usize].copies.values();
        pings.next().map(|it| &it.0)
    }

    pub fn len(&self) -> usize {
        self.lanes.iter().map(|it| it.copies.len()).sum()
    }

    pub fn bytes(&self) -> usize {
        self.lanes.iter().map(|it| it.bytes).sum()
    }
}
