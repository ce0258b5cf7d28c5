//! What names an item, and what the ledger keeps of it beside its digest. A photo is one kind of item.

use crate::script::{Row, Value};

/// No UTF-8 holds this byte.
const SEPARATOR: u8 = 0xff;

/// One of a delivery's items. The one whose name is empty is the delivery's photo.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ItemId {
    pub delivery: String,
    pub name: String,
}

impl<T: Into<String>> From<T> for ItemId {
    fn from(delivery: T) -> Self {
        let (delivery, name) = (delivery.into(), String::new());
        Self { delivery, name }
    }
}

impl ItemId {
    pub(super) fn column(&self) -> Vec<u8> {
        match self.name.as_bytes() {
            [] => self.delivery.clone().into(),
            name => [self.delivery.as_bytes(), name].join(&SEPARATOR),
        }
    }

    pub(super) fn read(row: &mut Row) -> Self {
        let column = row.bytes();
        let mut parts = column.split(|&byte| byte == SEPARATOR);
        let mut next = || String::from_utf8_lossy(parts.next().unwrap_or_default()).into_owned();
        let (delivery, name) = (next(), next());
        Self { delivery, name }
    }
}

impl From<&ItemId> for Value {
    fn from(item: &ItemId) -> Self {
        Self::Bytes(item.column())
    }
}

/// What only the ledger has of an item.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Extras {
    /// A JSON object of at most 65,535 bytes, or nothing.
    pub headers: Vec<u8>,
    /// A small item's body. The store then has nothing under its key.
    pub body: Option<Vec<u8>>,
}

/// The column is empty for a plain photo. Otherwise it starts with one of these.
const UNKNOWN: u8 = 0;
pub(super) const HEADERS: u8 = 1;
const HEADERS_AND_BODY: u8 = 2;

impl Extras {
    pub(super) fn column(extras: Option<&Self>) -> Value {
        Value::Bytes(match extras.map(|it| (&it.headers[..], &it.body)) {
            None => vec![UNKNOWN],
            Some(([], None)) => Vec::new(),
            Some((headers, None)) => [&[HEADERS], headers].concat(),
            Some((headers, Some(body))) => {
                let [high, low] = (headers.len() as u16).to_be_bytes();
                [&[HEADERS_AND_BODY, high, low], headers, body].concat()
            }
        })
    }

    pub(super) fn read(row: &mut Row) -> Option<Self> {
        let column = row.bytes();
        let (headers, body) = match &column[..] {
            headers @ [] | [HEADERS, headers @ ..] => (headers, None),
            [HEADERS_AND_BODY, high, low, rest @ ..] => {
                let (headers, body) =
                    rest.split_at_checked(u16::from_be_bytes([*high, *low]).into())?;
                (headers, Some(body.to_vec()))
            }
            _ => return None,
        };
        let headers = headers.to_vec();
        Some(Self { headers, body })
    }
}
