//! What a stream says first: which item follows, or which service it is for.

use aws_lc_rs::digest::{SHA256, digest};
use bytes::{Buf, BufMut};
use homing::quic::StreamId;

use crate::{Headers, ItemId, Name};

pub(super) const RECEIPT_BYTES: usize = 32;
/// A short heading starts with the length of its delivery's ID, which is never this.
const LONG: u8 = 0;
/// An empty long heading. A service's name follows it.
const SERVICE: [u8; 3] = [LONG, 0, 0];
/// That with a name which is no text. Latest values follow it, and a backend that knows none refuses just this stream.
pub(super) const LATEST: [u8; 5] = [LONG, 0, 0, 1, 0xff];
const MAX_BYTES: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Heading {
    pub id: ItemId,
    /// Of the whole body.
    pub size: u64,
    pub headers: Headers,
    /// Earlier streams, at most 255, whose outcomes this one need not wait for.
    pub passes: Vec<StreamId>,
    pub resumption: Option<Resumption>,
    /// Earlier streams, at most 255, that it does not pass, and whose outcomes the phone had yet to take.
    pub follows: Vec<StreamId>,
}

/// A backend's word that the start of an item is in the fleet's store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Saved {
    pub draft: u64,
    pub bytes: u64,
}

/// The stream carries only what follows the saved start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Resumption {
    pub saved: Saved,
    /// The SHA-256 of the whole body.
    pub digest: [u8; 32],
}

impl Saved {
    pub(crate) fn encode(self) -> Vec<u8> {
        [self.draft, self.bytes].map(u64::to_be_bytes).concat()
    }

    pub(crate) fn decode(input: &mut &[u8]) -> Option<Self> {
        let (draft, bytes) = (input.try_get_u64().ok()?, input.try_get_u64().ok()?);
        Some(Self { draft, bytes })
    }
}

impl Heading {
    pub fn is_small(&self) -> bool {
        self.id.is_small(self.size)
    }

    /// Where in the body the stream begins.
    pub fn offset(&self) -> u64 {
        self.resumption.map_or(0, |it| it.saved.bytes)
    }

    /// Whether the delivery and the size say it all.
    pub(super) fn is_short(&self) -> bool {
        self.id.name.is_none()
            && self.headers.as_map().is_empty()
            && self.passes.is_empty()
            && self.follows.is_empty()
            && self.resumption.is_none()
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut out = self.short();
        if self.is_short() {
            return out;
        }
        put_name(&mut out, self.id.name.as_ref());
        self.headers.encode(&mut out);
        put_streams(&mut out, &self.passes);
        out.put_u8(self.resumption.is_some().into());
        if let Some(Resumption { saved, digest }) = self.resumption {
            out.extend([&saved.encode(), &digest[..]].concat());
        }
        if !self.follows.is_empty() {
            put_streams(&mut out, &self.follows);
        }
        let [high, low] = (out.len() as u16).to_be_bytes();
        [&[LONG, high, low], &out[..]].concat()
    }

    /// How long a heading that starts so is, as far as that tells, unless it is too long.
    pub(super) fn length(start: &[u8]) -> Option<usize> {
        let length = match *start {
            [] => 1,
            [LONG, 0, 0] => 4,
            [LONG, 0, 0, name, ..] => 4 + usize::from(name),
            [LONG, high, low, ..] => 3 + usize::from(u16::from_be_bytes([high, low])),
            [LONG, ..] => 3,
            [delivery, ..] => 1 + usize::from(delivery) + 8,
        };
        (length <= MAX_BYTES).then_some(length)
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (is_long, mut input) = match bytes {
            [LONG, _, _, rest @ ..] => (true, rest),
            _ => (false, bytes),
        };
        let input = &mut input;
        let mut heading = Self {
            id: take_name(input)??.into(),
            size: input.try_get_u64().ok()?,
            headers: Headers::default(),
            passes: Vec::new(),
            resumption: None,
            follows: Vec::new(),
        };
        if is_long {
            heading.id.name = take_name(input)?;
            heading.headers = Headers::decode(input)?;
            heading.passes = take_streams(input)?;
            if input.try_get_u8().ok()? != 0 {
                let (saved, digest) = (Saved::decode(input)?, *input.first_chunk()?);
                heading.resumption = Some(Resumption { saved, digest });
                input.advance(digest.len());
            }
            heading.follows = take_streams(input).unwrap_or_default();
        }
        (heading.offset() <= heading.size).then_some(heading)
    }

    /// Names the driver, the item and its size, so that it cannot pass for another's.
    pub(crate) fn receipt(&self, driver: &Name) -> [u8; RECEIPT_BYTES] {
        let mut text = Vec::new();
        put_name(&mut text, Some(driver));
        text.extend(self.short());
        text.extend(self.id.name.iter().flat_map(Name::as_bytes));
        (digest(&SHA256, &text).as_ref().try_into()).expect("SHA-256 gives 32 bytes")
    }

    fn short(&self) -> Vec<u8> {
        let mut out = Vec::new();
        put_name(&mut out, Some(&self.id.delivery));
        out.put_u64(self.size);
        out
    }
}

pub(super) fn encode_service(service: &Name) -> Vec<u8> {
    let mut out = SERVICE.to_vec();
    put_name(&mut out, Some(service));
    out
}

pub(super) fn decode_service(bytes: &[u8]) -> Option<Name> {
    take_name(&mut bytes.strip_prefix(&SERVICE)?)?
}

pub(super) fn may_name_service(start: &[u8]) -> bool {
    start.iter().zip(SERVICE).all(|(byte, mark)| *byte == mark)
}

fn put_streams(out: &mut Vec<u8>, streams: &[StreamId]) {
    out.put_u8(streams.len() as u8);
    streams.iter().for_each(|stream| out.put_u64(stream.0));
}

fn take_streams(input: &mut &[u8]) -> Option<Vec<StreamId>> {
    let count = input.try_get_u8().ok()?;
    (0..count)
        .map(|_| input.try_get_u64().ok().map(StreamId))
        .collect()
}

fn put_name(out: &mut Vec<u8>, name: Option<&Name>) {
    let bytes = name.map_or(&[][..], Name::as_bytes);
    out.put_u8(bytes.len() as u8);
    out.put_slice(bytes);
}

fn take_name(input: &mut &[u8]) -> Option<Option<Name>> {
    match input.try_get_u8().ok()?.into() {
        0 => Some(None),
        length => Name::from_bytes(input.split_off(..length)?).ok().map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_heading_comes_back_and_no_damage_panics() {
        let mut dice = fastrand::Rng::with_seed(1);
        for _ in 0..5000 {
            let [passes, follows] = [(); 2].map(|()| (0..dice.u64(..3)).map(StreamId).collect());
            let (saved, digest) = (Saved { draft: 1, bytes: 0 }, [dice.u8(..); 32]);
            let heading = Heading {
                id: Name::from(dice.u64(..)).into(),
                size: dice.u64(..),
                headers: Headers::default(),
                passes,
                resumption: dice.bool().then_some(Resumption { saved, digest }),
                follows,
            };
            let mut bytes = heading.encode();
            assert_eq!(Heading::length(&bytes), Some(bytes.len()));
            assert_eq!(Heading::decode(&bytes), Some(heading));
            let [changed, end] = [(); 2].map(|()| dice.usize(..bytes.len()));
            bytes[changed] = dice.u8(..);
            let damaged = Heading::decode(&bytes[..=end]);
            assert!(damaged.is_none_or(|it| it.offset() <= it.size));
        }
    }
}
