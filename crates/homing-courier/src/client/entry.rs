//! How an item is kept in the queue's folder.
//!
//! A plain photo is a file named `NUMBER-DELIVERY-CHECKSUM`. The delivery is in hexadecimal, and so is the
//! checksum, which is the first 8 bytes of the file's SHA-256. Any other item adds `-RANK-NAME`, with the
//! name in base64url, and its file has its headers before its body. An outcome is added as `.CODE`, where 0 is a receipt.

use aws_lc_rs::digest::{SHA256, digest};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use bytes::Bytes;

use crate::item::Rank;
use crate::{Headers, Item, ItemId, Name, Priority, Refusal};

pub(super) type Outcome = Result<(), Refusal>;

const PRIORITIES: [Priority; 3] = [Priority::Low, Priority::Normal, Priority::High];

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Entry {
    pub number: u64,
    pub id: ItemId,
    pub checksum: Option<String>,
    /// A plain photo states none.
    rank: Option<Rank>,
}

impl Entry {
    /// Also gives the file's contents.
    pub fn of_item(number: u64, item: Item) -> (Self, Bytes) {
        let is_plain = item.id.name.is_none()
            && item.headers.as_map().is_empty()
            && item.priority == Priority::Normal;
        let rank = (!is_plain).then(|| Rank {
            priority: item.priority,
            is_small: item.id.is_small(item.body.len() as u64),
        });
        let mut contents = item.body;
        if !is_plain {
            let mut file = Vec::new();
            item.headers.encode(&mut file);
            file.extend_from_slice(&contents);
            contents = file.into();
        }
        let (id, checksum) = (item.id, Some(checksum(&contents)));
        (
            Self {
                number,
                id,
                checksum,
                rank,
            },
            contents,
        )
    }

    /// Gives `None` if the file is damaged.
    pub fn item(&self, file: Bytes) -> Option<Item> {
        if self
            .checksum
            .as_ref()
            .is_some_and(|it| *it != checksum(&file))
        {
            return None;
        }
        let mut rest = &file[..];
        Some(Item {
            id: self.id.clone(),
            headers: match self.rank {
                Some(_) => Headers::decode(&mut rest)?,
                None => Headers::default(),
            },
            priority: self.rank().priority,
            body: file.slice_ref(rest),
        })
    }

    pub fn rank(&self) -> Rank {
        self.rank.unwrap_or_default()
    }

    pub fn file_name(&self, outcome: Option<Outcome>) -> String {
        let mut fields = vec![
            self.number.to_string(),
            hex::encode(self.id.delivery.as_bytes()),
        ];
        fields.extend(self.checksum.clone());
        if let Some(Rank { priority, is_small }) = self.rank {
            fields.push((priority as u8 * 2 + u8::from(is_small)).to_string());
            fields.extend(
                self.id
                    .name
                    .iter()
                    .map(|it| BASE64_URL_SAFE_NO_PAD.encode(it.as_bytes())),
            );
        }
        let code = outcome.map(|outcome| outcome.err().map_or(0, Refusal::code));
        fields.join("-") + &code.map(|code| format!(".{code}")).unwrap_or_default()
    }

    pub fn parse(name: &str) -> Option<(Self, Option<Outcome>)> {
        let (name, outcome) = match name.split_once('.') {
            None => (name, None),
            Some((name, "0")) => (name, Some(Ok(()))),
            Some((name, code)) => (name, Some(Err(Refusal::from_code(code.parse().ok()?)))),
        };
        let mut fields = name.splitn(5, '-');
        let mut entry = Self {
            number: fields.next()?.parse().ok()?,
            id: Name::from_bytes(&hex::decode(fields.next()?).ok()?)
                .ok()?
                .into(),
            checksum: fields.next().map(str::to_owned),
            rank: None,
        };
        if let Some(rank) = fields.next() {
            let rank: usize = rank.parse().ok()?;
            let (priority, is_small) = (*PRIORITIES.get(rank / 2)?, rank % 2 == 1);
            entry.rank = Some(Rank { priority, is_small });
        }
        if let Some(name) = fields.next() {
            entry.id.name =
                Some(Name::from_bytes(&BASE64_URL_SAFE_NO_PAD.decode(name).ok()?).ok()?);
        }
        Some((entry, outcome))
    }
}

pub(super) fn checksum(file: &[u8]) -> String {
    hex::encode(&digest(&SHA256, file).as_ref()[..8])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_item_comes_back_from_its_file() {
        let mut random = fastrand::Rng::with_seed(1);
        let names = ["a", "../-.\0", &"é".repeat(32), &"~".repeat(64)]
            .map(|it| it.parse::<Name>().unwrap());
        for _ in 0..2000 {
            let [delivery, name] = [(); 2].map(|()| names[random.usize(..4)].clone());
            let item = Item {
                headers: Headers::new(random.bool().then_some((name.as_str(), "\r\n"))).unwrap(),
                id: ItemId {
                    delivery,
                    name: random.bool().then_some(name),
                },
                priority: PRIORITIES[random.usize(..3)],
                body: vec![random.u8(..); [0, 1, 5000][random.usize(..3)]].into(),
            };
            let (entry, file) = Entry::of_item(random.u32(..).into(), item.clone());
            let outcome = [None, Some(Ok(())), Some(Err(Refusal::Conflict))][random.usize(..3)];
            assert!(entry.file_name(None).len() + ".draft".len() <= 255);
            assert_eq!(entry.item(file), Some(item));
            assert_eq!(
                Entry::parse(&entry.file_name(outcome)),
                Some((entry, outcome))
            );
        }
    }
}
