//! The courier's items, as the bindings see them.

use std::collections::HashMap;

use homing_courier::{Headers, Priority, Progress};

use crate::{HomingError, PhotoRefusal};

#[derive(Clone, Debug, PartialEq, Eq, uniffi::Record)]
pub struct ItemId {
    pub delivery: String,
    /// Without one, the item is the delivery's photo.
    #[uniffi(default = None)]
    pub name: Option<String>,
}

/// A named item of at most 4,096 bytes passes larger ones, and comes to dispatch inside its event.
#[derive(Clone, Debug, uniffi::Record)]
pub struct Item {
    pub id: ItemId,
    pub body: Vec<u8>,
    /// They may take 1,024 bytes. A bucket serves the item with its `content-type`.
    #[uniffi(default)]
    pub headers: HashMap<String, String>,
    /// Without one, it is normal.
    #[uniffi(default = None)]
    pub priority: Option<ItemPriority>,
}

/// An item passes those of a lower priority, even if they have begun.
#[derive(Clone, Copy, Debug, uniffi::Enum)]
pub enum ItemPriority {
    Low,
    Normal,
    High,
}

#[derive(Clone, Debug, PartialEq, Eq, uniffi::Record)]
pub struct ItemOutcome {
    pub id: ItemId,
    /// With none, this is the receipt.
    pub refusal: Option<PhotoRefusal>,
}

#[derive(Clone, Debug, PartialEq, Eq, uniffi::Record)]
pub struct ItemProgress {
    pub id: ItemId,
    /// The bytes that the fleet has. If a session ends, this falls back to where the item resumes.
    pub sent: u64,
    pub size: u64,
}

impl ItemId {
    pub(crate) fn parse(self) -> Result<homing_courier::ItemId, HomingError> {
        let parse = |name: String| name.parse().map_err(HomingError::invalid);
        Ok(homing_courier::ItemId {
            delivery: parse(self.delivery)?,
            name: self.name.map(parse).transpose()?,
        })
    }
}

impl From<&homing_courier::ItemId> for ItemId {
    fn from(id: &homing_courier::ItemId) -> Self {
        Self {
            delivery: id.delivery.as_str().into(),
            name: id.name.as_ref().map(|it| it.as_str().into()),
        }
    }
}

impl From<&Progress> for ItemProgress {
    fn from(&Progress { ref id, sent, size }: &Progress) -> Self {
        let id = id.into();
        Self { id, sent, size }
    }
}

impl TryFrom<Item> for homing_courier::Item {
    type Error = HomingError;

    fn try_from(item: Item) -> Result<Self, HomingError> {
        Ok(Self {
            id: item.id.parse()?,
            headers: Headers::new(item.headers).map_err(HomingError::invalid)?,
            priority: match item.priority {
                Some(ItemPriority::Low) => Priority::Low,
                Some(ItemPriority::Normal) | None => Priority::Normal,
                Some(ItemPriority::High) => Priority::High,
            },
            body: item.body.into(),
        })
    }
}
