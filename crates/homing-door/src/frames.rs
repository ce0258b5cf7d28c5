//! gRPC's framing: before each message, a byte that says whether it is compressed, and its length.

use std::future::poll_fn;

use bytes::{Buf, BufMut, Bytes};
use h2::SendStream;

use crate::{MAX_BATCH_BYTES, MAX_BATCH_UPDATES};

const HEADER_BYTES: usize = 5;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    #[error("a batch holds at most {MAX_BATCH_BYTES} bytes, but this has {0}")]
    TooLarge(usize),
    #[error("a batch holds at most {MAX_BATCH_UPDATES} updates")]
    TooMany,
    #[error("a batch must not be compressed")]
    Compressed,
    #[error(transparent)]
    Malformed(#[from] prost::DecodeError),
}

/// Cuts a call's bytes into messages. It passes over one that it cannot take, and holds none of it.
#[derive(Default)]
pub struct Frames {
    /// The start of the next message, with its header.
    partial: Vec<u8>,
    to_skip: usize,
}

impl Frames {
    /// Takes bytes up to the end of the next message, and gives that. After `None`, none is left.
    pub fn next(&mut self, bytes: &mut Bytes) -> Option<Result<Bytes, Unreadable>> {
        let skipped = self.to_skip.min(bytes.len());
        bytes.advance(skipped);
        self.to_skip -= skipped;
        self.fill(HEADER_BYTES, bytes)?;
        let len = (&self.partial[1..]).get_u32() as usize;
        let fault = match self.partial[0] {
            _ if len > MAX_BATCH_BYTES => Some(Unreadable::TooLarge(len)),
            0 => None,
            _ => Some(Unreadable::Compressed),
        };
        if let Some(fault) = fault {
            self.partial.clear();
            self.to_skip = len;
            return Some(Err(fault));
        }
        if self.partial.len() == HEADER_BYTES && bytes.len() >= len {
            self.partial.clear();
            return Some(Ok(bytes.split_to(len)));
        }
        self.fill(HEADER_BYTES + len, bytes)?;
        let whole = Bytes::from(std::mem::take(&mut self.partial));
        Some(Ok(whole.slice(HEADER_BYTES..)))
    }

    /// Whether no message has been begun and not ended.
    pub fn is_between_messages(&self) -> bool {
        self.partial.is_empty() && self.to_skip == 0
    }

    fn fill(&mut self, len: usize, bytes: &mut Bytes) -> Option<()> {
        let wanted = len.saturating_sub(self.partial.len());
        self.partial.reserve_exact(wanted);
        self.partial.put(bytes.take(wanted));
        (self.partial.len() >= len).then_some(())
    }
}

/// Waits until the peer has given credit for all that went before, and only then has the message made.
/// So whatever must wait does so with the caller, who can still reconsider it.
pub async fn send<M: prost::Message>(
    stream: &mut SendStream<Bytes>,
    message: impl FnOnce() -> M,
) -> Result<(), h2::Error> {
    stream.reserve_capacity(1);
    while stream.capacity() == 0 {
        let capacity = poll_fn(|cx| stream.poll_capacity(cx)).await;
        capacity.unwrap_or(Err(h2::Reason::CANCEL.into()))?;
    }
    stream.send_data(framed(&message()).into(), false)
}

fn framed(message: &impl prost::Message) -> Vec<u8> {
    let len = message.encoded_len();
    let mut bytes = Vec::with_capacity(HEADER_BYTES + len);
    bytes.put_u8(0);
    bytes.put_u32(len as u32);
    message.encode(&mut bytes).expect("a Vec takes any write");
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_come_whole_however_they_are_cut_and_whatever_lies_between_them() {
        let mut dice = fastrand::Rng::with_seed(1);
        for _ in 0..300 {
            let (mut wire, mut expected) = (Vec::new(), Vec::new());
            for _ in 0..dice.usize(1..8) {
                let flag = u8::from(dice.u8(..8) == 0);
                let lens = [0, 1, 4, 5, 300, MAX_BATCH_BYTES, MAX_BATCH_BYTES + 1];
                let len = dice.choice(lens).unwrap();
                let message = Bytes::from(vec![dice.u8(..); len]);
                wire.extend([&[flag][..], &(len as u32).to_be_bytes(), &message].concat());
                expected.push(match flag {
                    _ if len > MAX_BATCH_BYTES => Err(Unreadable::TooLarge(len)),
                    0 => Ok(message),
                    _ => Err(Unreadable::Compressed),
                });
            }
            let (mut wire, mut frames, mut read) = (Bytes::from(wire), Frames::default(), vec![]);
            while !wire.is_empty() {
                let most = 1 << dice.u8(..22);
                let mut piece = wire.split_to(dice.usize(..=most).min(wire.len()));
                read.extend(std::iter::from_fn(|| frames.next(&mut piece)));
                assert!(piece.is_empty() && frames.partial.len() <= MAX_BATCH_BYTES + 5);
            }
            assert!(read == expected && frames.is_between_messages());
        }
    }
}
