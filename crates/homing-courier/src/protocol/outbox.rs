//! The bytes that wait for room in a stream.

use std::cell::Cell;
use std::collections::VecDeque;

use bytes::{Buf, Bytes};
use homing::quic::{Connection, StreamId, WriteError};

use super::pattern::Pattern;
use super::wire::message_header;

/// The stack buffer that bytes pass through.
const CHUNK_BYTES: usize = 4096;

/// The longest message that a part holds without growing.
const SHORT_BYTES: usize = 30;
/// A longer list of parts is not kept for the next outbox.
const SPARE_PARTS: usize = 8;

type Parts = Box<VecDeque<Part>>;

thread_local! {
    /// Most outboxes empty at once, so one list serves them all and stays in the CPU's cache.
    static SPARE: Cell<Option<Parts>> = const { Cell::new(None) };
}

/// What waits for room in one stream. It holds no memory while empty.
#[derive(Debug, Default)]
pub(super) struct Outbox {
    parts: Option<Parts>,
    end: u64,
}

#[derive(Debug)]
enum Part {
    Bytes(Bytes),
    /// Its bytes are the last so many.
    Short([u8; SHORT_BYTES], u8),
    Test(Pattern, u64),
}

impl Outbox {
    pub fn push(&mut self, bytes: impl Into<Bytes>) {
        self.push_part(Part::Bytes(bytes.into()));
    }

    pub fn push_test(&mut self, contents: Pattern, length: u64) {
        self.push_part(Part::Test(contents, length));
    }

    pub fn push_message(&mut self, kind: u8, body: &[u8]) {
        self.push_joined(&message_header(kind, body.len() as u32), body);
    }

    pub fn push_test_message(&mut self, kind: u8, contents: &mut Pattern, length: u32) {
        self.push_joined(&message_header(kind, length), &[]);
        self.push_test(contents.skip(length.into()), length.into());
    }

    /// The stream's length, once everything here has been written.
    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn is_empty(&self) -> bool {
        self.parts().next().is_none()
    }

    /// The memory held, roughly.
    pub fn held_bytes(&self) -> usize {
        let held = |part: &Part| match part {
            Part::Bytes(bytes) => size_of::<Part>() + bytes.len(),
            Part::Short(..) | Part::Test(..) => size_of::<Part>(),
        };
        self.parts().map(held).sum()
    }

    /// Writes what the stream will take, and says whether nothing is left to write.
    pub fn flush(&mut self, session: &mut Connection, stream: StreamId) -> bool {
        while !self.is_empty() {
            let room = match session.write_room(stream) {
                Ok(room) => room.min(CHUNK_BYTES),
                Err(WriteError::Blocked) => return false,
                Err(_) => break,
            };
            let mut chunk = [0; CHUNK_BYTES];
            let offered = self.peek(&mut chunk[..room]);
            self.advance(session.write(stream, &chunk[..offered]).unwrap_or(0));
        }
        if let Some(mut parts) = self.parts.take().filter(|it| it.capacity() <= SPARE_PARTS) {
            parts.clear();
            SPARE.set(Some(parts));
        }
        true
    }

    fn push_part(&mut self, part: Part) {
        self.end += part.len();
        let spare = || SPARE.take().unwrap_or_default();
        self.parts.get_or_insert_with(spare).push_back(part);
    }

    fn push_joined(&mut self, head: &[u8], body: &[u8]) {
        let length = head.len() + body.len();
        let Some(start) = SHORT_BYTES.checked_sub(length) else {
            return self.push([head, body].concat());
        };
        let mut bytes = [0; SHORT_BYTES];
        bytes[start..][..head.len()].copy_from_slice(head);
        bytes[start + head.len()..].copy_from_slice(body);
        self.push_part(Part::Short(bytes, length as u8));
    }

    fn parts(&self) -> impl Iterator<Item = &Part> {
        self.parts.as_deref().into_iter().flatten()
    }

    fn peek(&self, chunk: &mut [u8]) -> usize {
        let mut filled = 0;
        for part in self.parts() {
            let room = &mut chunk[filled..];
            if room.is_empty() {
                break;
            }
            let length = part.len().min(room.len() as u64) as usize;
            match part {
                Part::Bytes(bytes) => room[..length].copy_from_slice(&bytes[..length]),
                Part::Short(bytes, left) => room[..length]
                    .copy_from_slice(&bytes[SHORT_BYTES - usize::from(*left)..][..length]),
                Part::Test(contents, _) => contents.fill(&mut room[..length]),
            }
            filled += length;
        }
        filled
    }

    fn advance(&mut self, mut bytes: usize) {
        let Some(parts) = &mut self.parts else { return };
        while let Some(part) = parts.pop_front_if(|part| part.len() <= bytes as u64) {
            bytes -= part.len() as usize;
        }
        match parts.front_mut() {
            Some(Part::Short(_, left)) => *left -= bytes as u8,
            Some(Part::Bytes(rest)) => rest.advance(bytes),
            Some(Part::Test(contents, length)) => {
                contents.skip(bytes as u64);
                *length -= bytes as u64;
            }
            None => {}
        }
    }
}

impl Part {
    fn len(&self) -> u64 {
        match self {
            Self::Bytes(bytes) => bytes.len() as u64,
            Self::Short(_, length) => (*length).into(),
            Self::Test(_, length) => *length,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gives_the_same_bytes_however_the_stream_takes_them() {
        for seed in 0..200 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let (mut outbox, mut pushed, mut taken) =
                (Outbox::default(), Vec::new(), Vec::<u8>::new());
            for round in 0.. {
                if round < 30 && rng.bool() {
                    let body = Vec::from_iter((0..rng.usize(..60)).map(|_| rng.u8(..)));
                    outbox.push_message(7, &body);
                    pushed.extend([&message_header(7, body.len() as u32), &body[..]].concat());
                } else if round >= 30 && outbox.is_empty() {
                    break;
                }
                let mut chunk = vec![0; rng.usize(..40)];
                let offered = outbox.peek(&mut chunk);
                let written = rng.usize(..=offered);
                taken.extend(&chunk[..written]);
                outbox.advance(written);
            }
            assert_eq!(outbox.end(), pushed.len() as u64);
            assert_eq!(taken, pushed, "seed {seed}");
        }
    }
}
