//! One record of the phone's file of updates.
//!
//! It has a `u64` that counts the updates from 1, an ID, six bytes of checksum, and two bytes
//! for what it [`Says`]. Its size keeps it inside one
//! sector, so a loss of power cannot tear it.

use std::ops::Range;

use aws_lc_rs::digest::{SHA256, digest};

use crate::UpdateId;

pub(super) const RECORD_BYTES: usize = 32;
pub(super) const BLANK: Encoded = [0; RECORD_BYTES];
/// The start of the SHA-256 of the record, with zeros here. Earlier releases left the zeros.
const CHECKSUM: Range<usize> = 24..30;

pub(super) type Encoded = [u8; RECORD_BYTES];

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Record {
    pub count: u64,
    pub id: UpdateId,
    pub says: Says,
}

/// A record's last two bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Says {
    Confirmed = 0,
    Unconfirmed = 1,
    /// A later run ignores it.
    KeptAndUnconfirmed = 2,
    /// This is the identity of the update that has the same count.
    Identity = 0x8002,
    /// This ID's sender is that update's digest.
    Digest = 0x8102,
}

impl Record {
    pub fn encode(self) -> Encoded {
        let mut bytes = BLANK;
        bytes[..8].copy_from_slice(&self.count.to_be_bytes());
        bytes[8..CHECKSUM.start].copy_from_slice(&self.id.encode());
        bytes[CHECKSUM.end..].copy_from_slice(&(self.says as u16).to_be_bytes());
        let checksum = digest(&SHA256, &bytes);
        bytes[CHECKSUM].copy_from_slice(&checksum.as_ref()[..CHECKSUM.len()]);
        bytes
    }

    /// Gives `None` for one that is blank or damaged.
    pub fn decode(bytes: &Encoded) -> Option<Self> {
        let (count, id) = bytes.split_first_chunk()?;
        let record = Self {
            count: Some(u64::from_be_bytes(*count)).filter(|&it| it > 0)?,
            id: UpdateId::decode(id).ok()?,
            says: match bytes {
                [.., 0x80, 2] => Says::Identity,
                [.., 0x81, 2] => Says::Digest,
                [.., 0] => Says::Confirmed,
                [.., 2] => Says::KeptAndUnconfirmed,
                _ => Says::Unconfirmed,
            },
        };
        (Self::lacks_checksum(bytes) || record.encode() == *bytes).then_some(record)
    }

    pub fn lacks_checksum(bytes: &Encoded) -> bool {
        bytes[CHECKSUM] == BLANK[CHECKSUM]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_with_any_bit_flipped_says_nothing() {
        use Says::*;
        for says in [Confirmed, Unconfirmed, KeptAndUnconfirmed, Identity, Digest] {
            let id = UpdateId {
                sender: 3,
                sequence: 4,
            };
            let record = Record { count: 1, id, says };
            assert_eq!(Record::decode(&record.encode()), Some(record));
            for bit in 0..RECORD_BYTES * 8 {
                let mut bytes = record.encode();
                bytes[bit / 8] ^= 1 << (bit % 8);
                assert_eq!(Record::decode(&bytes), None);
            }
        }
    }
}
