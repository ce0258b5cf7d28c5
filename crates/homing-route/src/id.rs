//! Connection IDs in QUIC-LB's single-pass form: a first byte, then one AES-128 block.

use core::net::{Ipv4Addr, SocketAddrV4};

use crate::BackendRange;

/// The length of every ID that a backend issues.
pub const ID_LEN: usize = 17;

/// How many key labels there are. QUIC-LB reserves the eighth for unroutable IDs.
pub const LABELS: u32 = 7;

/// The keys to try on an ID, likeliest first.
pub const ATTEMPTS: [Attempt; 4] = [
    Attempt {
        second_secret: false,
        ahead: false,
    },
    Attempt {
        second_secret: true,
        ahead: false,
    },
    Attempt {
        second_secret: false,
        ahead: true,
    },
    Attempt {
        second_secret: true,
        ahead: true,
    },
];

/// The label that IDs minted in `epoch` carry.
pub const fn label_of(epoch: u32) -> u8 {
    (epoch % LABELS) as u8
}

/// One life of one backend worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Owner {
    /// The worker's address; in an IPv6 fleet, its last four bytes ([`BackendRange::expand`]).
    pub worker: SocketAddrV4,
    /// Drawn at random each time that the worker starts.
    pub incarnation: u32,
}

impl Owner {
    /// The upper half of each incarnation that [is a guest's](Self::is_guest).
    const GUEST: u32 = 0x6775;

    /// A life of the server behind the sidecar at `worker`.
    pub const fn guest(worker: SocketAddrV4, random: u16) -> Self {
        let incarnation = Self::GUEST << 16 | random as u32;
        Self {
            worker,
            incarnation,
        }
    }

    /// It is another QUIC server, behind a sidecar. It outlives the process that has its address.
    #[inline(always)]
    pub const fn is_guest(&self) -> bool {
        self.incarnation >> 16 == Self::GUEST
    }
}

/// What an ID holds under its encryption.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Id {
    pub owner: Owner,
    /// Never repeats within an incarnation.
    pub counter: u32,
}

impl Id {
    /// The block to encrypt.
    pub fn to_block(&self) -> [u8; 16] {
        let mut block = [0; 16];
        block[..4].copy_from_slice(&self.owner.worker.ip().octets());
        block[4..6].copy_from_slice(&self.owner.worker.port().to_be_bytes());
        block[8..12].copy_from_slice(&self.owner.incarnation.to_be_bytes());
        block[12..].copy_from_slice(&self.counter.to_be_bytes());
        block
    }

    /// Reads a decrypted block, unless its two check bytes show a forgery or a wrong key.
    #[inline(always)]
    pub fn from_block(block: &[u8; 16]) -> Option<Self> {
        // The kernel program would read an array's pattern one byte at a time.
        let block = u128::from_be_bytes(*block);
        let (ip, port, check) = (block >> 96, block >> 80, block >> 64);
        (check as u16 == 0).then(|| Self {
            owner: Owner {
                worker: SocketAddrV4::new(Ipv4Addr::from_bits(ip as u32), port as u16),
                incarnation: (block >> 32) as u32,
            },
            counter: block as u32,
        })
    }
}

/// One of the keys that a label may stand for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attempt {
    /// The key comes from the second fleet secret, held while the secret is being replaced.
    pub second_secret: bool,
    /// The key is that of the label's next epoch, which this node has not heard of yet.
    pub ahead: bool,
}

impl Attempt {
    /// This attempt's place in [`ATTEMPTS`].
    #[inline(always)]
    pub const fn index(self) -> usize {
        self.second_secret as usize + 2 * self.ahead as usize
    }

    /// The epoch that `label` stands for on a node in epoch `current`, if there is one.
    pub fn epoch(self, label: u8, current: u32) -> Option<u32> {
        let age = (u32::from(label_of(current)) + LABELS - u32::from(label)) % LABELS;
        if self.ahead {
            current.checked_add(LABELS - age)
        } else {
            current.checked_sub(age)
        }
    }
}

/// The keys that open IDs.
pub trait IdKeys {
    /// Decrypts `block` with one of the keys of `label` (below [`LABELS`]), if that key is held.
    fn decrypt(&self, label: u8, attempt: Attempt, block: &[u8; 16]) -> Option<[u8; 16]>;
}

/// A valid ID, and the key that opened it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Decoded {
    pub id: Id,
    pub label: u8,
    pub attempt: Attempt,
}

/// Opens an ID, if one of its label's keys gives zero check bytes and a worker within `range`.
#[inline(always)]
pub fn decode(wire: &[u8; ID_LEN], keys: &impl IdKeys, range: &BackendRange) -> Option<Decoded> {
    let [first, block @ ..] = wire;
    let label = label_in(wire);
    // The first byte is outside the cipher, so only one spelling of it may pass.
    if u32::from(label) >= LABELS || *first != first_byte(label) {
        return None;
    }
    for attempt in ATTEMPTS {
        if let Some(plain) = keys.decrypt(label, attempt, block)
            && let Some(id) = Id::from_block(&plain)
            && range.contains(id.owner.worker)
        {
            return Some(Decoded { id, label, attempt });
        }
    }
    None
}

/// The label that an ID claims, which may be none that is in use.
#[inline(always)]
pub const fn label_in(wire: &[u8; ID_LEN]) -> u8 {
    wire[0] >> 5
}

#[inline(always)]
pub(crate) const fn first_byte(label: u8) -> u8 {
    label << 5 | (ID_LEN as u8 - 1)
}
