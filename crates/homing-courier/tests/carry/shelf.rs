//! A desk whose store is in memory.

use std::collections::BTreeMap;

use aws_lc_rs::digest::{SHA256, digest};
use homing::quic::{Connection, StreamId};
use homing_courier::protocol::{BackendSession, Desk, Heading, Saved};
use homing_courier::{Fault, Headers, ItemId, Name, Refusal};

#[derive(Default)]
pub struct Shelf {
    pub stored: BTreeMap<ItemId, (Headers, Vec<u8>)>,
    pub commits: Vec<Name>,
    pub drafts: BTreeMap<u64, Vec<u8>>,
    pub pieces: u64,
    /// The ledger is failing over.
    pub is_away: bool,
    /// What is stored, in its order.
    pub order: Vec<ItemId>,
}

/// One session's items.
#[derive(Default)]
pub struct Tray(BTreeMap<StreamId, Arriving>, Vec<u64>);

struct Arriving {
    heading: Heading,
    bytes: Vec<u8>,
    draft: Option<u64>,
    wants_piece: bool,
    is_whole: bool,
}

impl Arriving {
    fn so_far(&self, shelf: &Shelf) -> Result<Vec<u8>, Refusal> {
        let draft = self.draft.and_then(|it| shelf.drafts.get(&it));
        let start = draft
            .map_or(&[][..], |it| it)
            .get(..self.heading.offset() as usize);
        Ok([start.ok_or(Refusal::PiecesLost)?, &self.bytes].concat())
    }

    fn commit(self, shelf: &mut Shelf) -> Result<(), Refusal> {
        let (body, heading) = (self.so_far(shelf)?, self.heading);
        assert!(
            heading
                .resumption
                .is_none_or(|it| it.digest == digest(&SHA256, &body).as_ref())
        );
        shelf.commits.push(heading.id.delivery.clone());
        shelf.order.push(heading.id.clone());
        shelf.stored.insert(heading.id, (heading.headers, body));
        Ok(())
    }
}

impl Tray {
    pub fn store(
        &mut self,
        (protocol, connection): (&mut BackendSession, &mut Connection),
        shelf: &mut Shelf,
        fails: impl Fn(&Name) -> bool,
        now_us: u64,
    ) {
        let Self(arriving, cancelled) = self;
        cancelled
            .drain(..)
            .for_each(|draft| _ = shelf.drafts.remove(&draft));
        for (&stream, item) in &mut *arriving {
            if std::mem::take(&mut item.wants_piece)
                && let Ok(start) = item.so_far(shelf)
            {
                shelf.pieces += 1;
                let (draft, bytes) = (*item.draft.get_or_insert(shelf.pieces), start.len() as u64);
                let kept = shelf.drafts.entry(draft).or_default();
                kept.extend(start.iter().skip(kept.len()));
                protocol.piece_saved(connection, stream, Saved { draft, bytes }, now_us);
            }
        }
        while let Some((stream, item)) = {
            self.0
                .extract_if(.., |stream, it| it.is_whole && protocol.may_commit(*stream))
                .next()
        } {
            let outcome = match fails(&item.heading.id.delivery) {
                true => Err(Refusal::StoreFailed),
                false if shelf.is_away => Err(Refusal::Deferred),
                false => item.commit(shelf),
            };
            protocol.item_stored(connection, self, stream, outcome);
        }
    }
}

impl Desk for Tray {
    fn admit(&mut self, driver: &Name, _: u64) -> Result<(), Fault> {
        let is_welcome = driver.as_str() != "revoked";
        is_welcome.then_some(()).ok_or(Fault::InvalidToken)
    }

    fn begin_item(&mut self, stream: StreamId, _: &Name, heading: &Heading) -> Result<(), Refusal> {
        let item = Arriving {
            heading: heading.clone(),
            bytes: Vec::new(),
            draft: heading.resumption.map(|it| it.saved.draft),
            wants_piece: false,
            is_whole: false,
        };
        self.0.insert(stream, item);
        Ok(())
    }

    fn item_bytes(&mut self, stream: StreamId, bytes: &[u8]) {
        self.0.get_mut(&stream).unwrap().bytes.extend(bytes);
    }

    fn save_piece(&mut self, stream: StreamId) {
        self.0.get_mut(&stream).unwrap().wants_piece = true;
    }

    fn end_item(&mut self, stream: StreamId) {
        self.0.get_mut(&stream).unwrap().is_whole = true;
    }

    fn abandon_item(&mut self, stream: StreamId, is_cancelled: bool) {
        self.1.extend(
            self.0
                .remove(&stream)
                .unwrap()
                .draft
                .filter(|_| is_cancelled),
        );
    }
}
