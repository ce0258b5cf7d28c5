//! An item as a phone takes it, and how far it has come.

use crate::item::Rank;
use crate::protocol::{Contents, Saved};
use crate::{Headers, Item, ItemId, Priority};

/// An item that a phone is to send.
#[derive(Clone, Debug, PartialEq)]
pub struct Outgoing {
    /// The caller's own name for this upload, since an item may be queued twice.
    pub ticket: u64,
    pub id: ItemId,
    pub headers: Headers,
    pub priority: Priority,
    pub contents: Contents,
    /// Where it can resume.
    pub saved: Option<Saved>,
}

impl Outgoing {
    pub fn new(ticket: u64, id: impl Into<ItemId>, contents: Contents) -> Self {
        Self {
            ticket,
            id: id.into(),
            headers: Headers::default(),
            priority: Priority::Normal,
            contents,
            saved: None,
        }
    }

    pub fn of_item(ticket: u64, item: Item) -> Self {
        Self {
            headers: item.headers,
            priority: item.priority,
            ..Self::new(ticket, item.id, Contents::Bytes(item.body))
        }
    }

    /// Resumes at its end, from a draft that nobody has, so no body is sent. A backend refuses that if the item has
    /// no room or the store is away, and otherwise has it sent from its start. Every release does one or the other.
    pub(super) fn question(&self) -> Self {
        let (draft, bytes) = (0, self.contents.size());
        Self {
            saved: Some(Saved { draft, bytes }),
            ..self.clone()
        }
    }

    pub(crate) fn rank(&self) -> Rank {
        Rank {
            priority: self.priority,
            is_small: self.id.is_small(self.contents.size()),
        }
    }
}

/// How far an item has come that has no outcome yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Progress {
    pub id: ItemId,
    /// The bytes that the fleet has. If a session ends, this falls back to where the item resumes.
    pub sent: u64,
    pub size: u64,
}
