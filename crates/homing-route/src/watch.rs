//! Watches, by which a quiet phone learns that its address has changed, and the words that answer them.
//!
//! A watch proves that its sender holds an ID's reset token, and says at which [`Place`] the sender
//! believes itself to be. A balancer works the token out from the ID, so it needs no state, and it drops
//! a watch whose proof holds, and that keeps its [`Pace`]. Any other draws a word, which gives the true
//! place and the pace.
//!
//! Both are shorter than any QUIC packet under a fleet's ID, so neither can be taken for one.

use core::hash::Hasher;
use core::time::Duration;

use siphasher::sip::SipHasher24;
use siphasher::sip128::{self, Hasher128};

use crate::{Endpoint, ID_LEN, MIN_SHORT_LEN};

/// The length of a watch, and of a word.
pub const LEN: usize = 30;
const _: () = assert!(LEN < MIN_SHORT_LEN);

const FORM: u8 = 0xc0;
const SHORT_HEADER: u8 = 0x40;
const ASKS: u8 = 0x01;
const PACE: u8 = 0x0f;

/// What a hash under the token is for.
#[derive(Clone, Copy)]
enum Use {
    Watch,
    Question,
    Mask,
    Word,
    Offset,
}

impl Use {
    /// The first half of what is hashed.
    #[inline(always)]
    const fn of(self, nonce: u32) -> u64 {
        (self as u64) << 32 | nonce as u64
    }

    #[inline(always)]
    const fn at(self, pace: Pace, nonce: u32) -> u64 {
        (pace.0 as u64) << 48 | self.of(nonce)
    }
}

/// Whether a datagram from a phone has the form of a watch.
#[inline(always)]
pub fn is_watch(datagram: &[u8]) -> bool {
    datagram.len() == LEN && datagram[0] & FORM == SHORT_HEADER
}

/// A digest of a phone's address and of the public one that it sends to. A phone that has yet to be
/// told its own uses the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Place(u64);

impl Place {
    /// It needs no key: a source that is forged to share the phone's place only has its watch dropped.
    #[inline(always)]
    pub fn of(client: &Endpoint, public: &Endpoint) -> Self {
        // Each step can be undone, so a change to one word always changes the digest.
        let mix = |sum: u64, word: u64| {
            ((sum ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15)).rotate_left(29)
        };
        let ports = u64::from(client.port) << 16 | u64::from(public.port);
        let sum = mix(mix(ports << 8, client.ip[0]), client.ip[1]);
        Self(mix(mix(sum, public.ip[0]), public.ip[1]))
    }

    /// Another place for the same addresses. A phone that is given it sends one real packet.
    pub const fn shifted(self) -> Self {
        Self(!self.0)
    }
}

/// How seldom a balancer wants watches. Each two steps double the time between them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
#[repr(transparent)]
pub struct Pace(u8);

impl Pace {
    pub const SLOWEST: Self = Self(10);

    pub const fn steps(self) -> u8 {
        self.0
    }

    pub fn slower(self, steps: u8) -> Self {
        Self(self.0.saturating_add(steps)).min(Self::SLOWEST)
    }

    pub const fn quicker(self) -> Self {
        Self(self.0.saturating_sub(1))
    }

    /// What a time of the quickest pace becomes at this one.
    pub fn stretch(self, time: Duration) -> Duration {
        time * ((2 + u32::from(self.0 % 2)) << (self.0 / 2)) / 2
    }
}

/// A datagram in the form of a watch. Nothing in it can be trusted until it [`proves`](Self::proves) a place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Watch<'a> {
    pub id: &'a [u8; ID_LEN],
    pub nonce: u32,
    /// It wants a word even if its proof holds.
    pub asks: bool,
    pub pace: Pace,
    proof: u64,
}

impl<'a> Watch<'a> {
    pub fn new(
        id: &'a [u8; ID_LEN],
        token: &[u8; 16],
        (place, pace): (Place, Pace),
        nonce: u32,
        asks: bool,
    ) -> Self {
        Self {
            id,
            nonce,
            asks,
            pace,
            proof: proof(token, place, pace, nonce, asks),
        }
    }

    #[inline(always)]
    pub fn read(datagram: &'a [u8]) -> Option<Self> {
        let (id, rest) = datagram.get(1..)?.split_first_chunk()?;
        let (nonce, proof) = rest.split_first_chunk()?;
        is_watch(datagram).then_some(Self {
            id,
            nonce: u32::from_le_bytes(*nonce),
            asks: datagram[0] & ASKS != 0,
            pace: Pace(datagram[0] >> 1 & PACE),
            proof: u64::from_le_bytes(*proof.first_chunk()?),
        })
    }

    pub fn to_bytes(&self) -> [u8; LEN] {
        let mut bytes = [SHORT_HEADER | self.pace.0 << 1 | u8::from(self.asks); LEN];
        bytes[1..18].copy_from_slice(self.id);
        bytes[18..22].copy_from_slice(&self.nonce.to_le_bytes());
        bytes[22..].copy_from_slice(&self.proof.to_le_bytes());
        bytes
    }

    /// `token` is the reset token of its ID, so the proof covers that too.
    #[inline(always)]
    pub fn proves(&self, token: &[u8; 16], place: Place) -> bool {
        self.proof == proof(token, place, self.pace, self.nonce, self.asks)
    }
}

/// A balancer's answer: the watch with this nonce came from this place, and the next should keep this pace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Word {
    pub nonce: u32,
    pub place: Place,
    pub pace: Pace,
}

impl Word {
    /// It looks like a stateless reset.
    pub fn to_bytes(&self, token: &[u8; 16]) -> [u8; LEN] {
        let mut bytes = [0; LEN];
        self.write(token, &mut bytes);
        bytes
    }

    /// The same in place, since the kernel program's stack takes no unaligned words.
    #[inline(always)]
    pub fn write(&self, token: &[u8; 16], bytes: &mut [u8; LEN]) {
        let [mask, noise] = wide_hash(token, Use::Mask.of(self.nonce), 0);
        let [first, last] = wide_hash(token, Use::Word.at(self.pace, self.nonce), self.place.0);
        bytes[0] = noise as u8 & !FORM | SHORT_HEADER;
        bytes[1] = (noise >> 8) as u8 ^ self.pace.0;
        bytes[2..6].copy_from_slice(&self.nonce.to_le_bytes());
        bytes[6..14].copy_from_slice(&(self.place.0 ^ mask).to_le_bytes());
        bytes[14..22].copy_from_slice(&first.to_le_bytes());
        bytes[22..].copy_from_slice(&last.to_le_bytes());
    }

    /// The word, if the datagram is one under this token.
    pub fn read(token: &[u8; 16], datagram: &[u8]) -> Option<Self> {
        let bytes: &[u8; LEN] = datagram.try_into().ok()?;
        let nonce = u32::from_le_bytes(*bytes[2..].first_chunk()?);
        let [mask, noise] = wide_hash(token, Use::Mask.of(nonce), 0);
        let place = Place(u64::from_le_bytes(*bytes[6..].first_chunk()?) ^ mask);
        let pace = Pace((bytes[1] ^ (noise >> 8) as u8) & PACE);
        let word = Self { nonce, place, pace };
        let pairs = word.to_bytes(token).into_iter().zip(bytes);
        // It takes the same time wherever they differ.
        (pairs.fold(0, |any, (a, b)| any | (a ^ b)) == 0).then_some(word)
    }
}

/// What a phone adds to its clock to make a nonce. It differs for each ID, so nonces link none (P5).
pub fn nonce_offset(token: &[u8; 16]) -> u32 {
    wide_hash(token, Use::Offset.of(0), 0)[0] as u32
}

#[inline(always)]
fn proof(token: &[u8; 16], place: Place, pace: Pace, nonce: u32, asks: bool) -> u64 {
    let purpose = if asks { Use::Question } else { Use::Watch };
    feed(
        SipHasher24::new_with_key(token),
        purpose.at(pace, nonce),
        place.0,
    )
    .finish()
}

#[inline(always)]
fn wide_hash(token: &[u8; 16], head: u64, word: u64) -> [u64; 2] {
    let hasher = sip128::SipHasher24::new_with_key(token);
    let hash = feed(hasher, head, word).finish128();
    [hash.h1, hash.h2]
}

#[inline(always)]
fn feed<H: Hasher>(mut hasher: H, head: u64, word: u64) -> H {
    hasher.write_u64(head);
    hasher.write_u64(word);
    hasher
}
