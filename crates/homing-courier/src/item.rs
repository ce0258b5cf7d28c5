//! What a phone sends until it has a receipt. A photo is an item with no name.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut, Bytes};

use crate::Name;

/// A named item of at most this size is *small*. It passes larger ones of its priority unless that
/// is `Low`, is kept in the ledger, and comes to dispatch inside its event.
pub const SMALL_ITEM_BYTES: u64 = 4096;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item {
    pub id: ItemId,
    pub headers: Headers,
    pub priority: Priority,
    pub body: Bytes,
}

impl Item {
    pub fn new(id: impl Into<ItemId>, body: impl Into<Bytes>) -> Self {
        Self {
            id: id.into(),
            headers: Headers::default(),
            priority: Priority::Normal,
            body: body.into(),
        }
    }
}

/// Of a driver's items with one ID, only one ever gets a receipt.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct ItemId {
    pub delivery: Name,
    /// Without one, the item is the delivery's photo.
    pub name: Option<Name>,
}

/// A delivery's photo.
impl From<Name> for ItemId {
    fn from(delivery: Name) -> Self {
        let name = None;
        Self { delivery, name }
    }
}

/// A delivery, and a name.
impl From<(Name, Name)> for ItemId {
    fn from((delivery, name): (Name, Name)) -> Self {
        let name = Some(name);
        Self { delivery, name }
    }
}

impl ItemId {
    pub(crate) fn is_small(&self, size: u64) -> bool {
        self.name.is_some() && size <= SMALL_ITEM_BYTES
    }
}

/// An item passes those of a lower priority, even if they have begun.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// These keep their order whatever their sizes, so a small marker can come last.
    Low,
    #[default]
    Normal,
    High,
}

/// Items go highest rank first, and otherwise in the order in which they were queued.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Rank {
    pub priority: Priority,
    pub is_small: bool,
}

impl Rank {
    /// Whether an item of this rank goes before an `earlier` one.
    pub fn passes(self, earlier: Self) -> bool {
        let height = |it: Self| (it.priority, it.is_small && it.priority > Priority::Low);
        height(self) > height(earlier)
    }
}

/// Names and values, which may be any text. A bucket serves an item with its `content-type`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Headers(BTreeMap<String, String>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("an item's headers may take 1,024 bytes, where each counts 4 beside its name and value")]
pub struct HeadersTooLarge;

impl Headers {
    pub const MAX_BYTES: usize = 1024;

    pub fn new<N: Into<String>, V: Into<String>>(
        headers: impl IntoIterator<Item = (N, V)>,
    ) -> Result<Self, HeadersTooLarge> {
        let owned = headers
            .into_iter()
            .map(|(name, value)| (name.into(), value.into()));
        let headers: BTreeMap<String, String> = owned.collect();
        let bytes: usize = headers
            .iter()
            .map(|(name, value)| 4 + name.len() + value.len())
            .sum();
        (bytes <= Self::MAX_BYTES)
            .then_some(Self(headers))
            .ok_or(HeadersTooLarge)
    }

    pub fn as_map(&self) -> &BTreeMap<String, String> {
        &self.0
    }

    /// About what they take of the heap: each has two allocations, and a slot in a half-empty node.
    #[cfg(feature = "server")]
    pub(crate) fn held_bytes(&self) -> usize {
        match self.0.len() {
            0 => 0,
            count => Self::MAX_BYTES + count * 160,
        }
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        out.put_u8(self.0.len() as u8);
        for text in self.0.iter().flat_map(|(name, value)| [name, value]) {
            out.put_u16(text.len() as u16);
            out.put_slice(text.as_bytes());
        }
    }

    pub(crate) fn decode(input: &mut &[u8]) -> Option<Self> {
        let count = input.try_get_u8().ok()?;
        let mut text = || {
            let length = input.try_get_u16().ok()?.into();
            str::from_utf8(input.split_off(..length)?).ok()
        };
        let headers: Option<Vec<_>> = (0..count).map(|_| text().zip(text())).collect();
        Self::new(headers?).ok()
    }
}
