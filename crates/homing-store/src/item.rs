//! What a sender says of an item. A photo is an item with no name.

use std::collections::BTreeMap;

use bytes::Bytes;
use homing_ledger::{Extras, ItemId};

use crate::drafts::Resumption;

#[derive(Clone, Debug, Default)]
pub struct Item {
    pub id: ItemId,
    pub headers: BTreeMap<String, String>,
    /// Its body goes in the ledger, and nothing in the store.
    pub is_small: bool,
    pub resumption: Option<Resumption>,
}

impl<T: Into<ItemId>> From<T> for Item {
    fn from(id: T) -> Self {
        Self {
            id: id.into(),
            ..Self::default()
        }
    }
}

impl Item {
    pub(crate) fn offset(&self) -> u64 {
        self.resumption.map_or(0, |it| it.offset)
    }

    pub(crate) fn extras(&self, body: &[Bytes]) -> Extras {
        Extras {
            headers: match self.headers.is_empty() {
                true => Vec::new(),
                false => serde_json::to_vec(&self.headers).expect("text is JSON"),
            },
            body: self.is_small.then(|| body.concat()),
        }
    }
}

/// The headers that the ledger has for an item.
pub fn headers(extras: &Extras) -> BTreeMap<String, String> {
    serde_json::from_slice(&extras.headers).unwrap_or_default()
}

/// The type to store an object with, if the item has one that HTTP can carry.
pub(crate) fn content_type(extras: &Extras) -> Option<String> {
    let (_, value) = (headers(extras).into_iter())
        .find(|(name, _)| name.eq_ignore_ascii_case("content-type"))?;
    let value = Vec::from_iter(value.split_ascii_whitespace()).join(" ");
    let is_plain = value.contains('/') && value.bytes().all(|it| (b' '..=b'~').contains(&it));
    is_plain.then_some(value)
}
