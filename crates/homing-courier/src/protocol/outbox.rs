//! The bytes that wait for room in a stream.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};
use homing::quic::{Connection, StreamId, WriteError};

use super::pattern::Pattern;
use super::wire::message_header;

/// The stack buffer that bytes pass through.
const CHUNK_BYTES: usize = 4096;

/// What waits for room in one stream. It holds no memory while empty.
#[derive(Debug, Default)]
pub(super) struct Outbox {
    parts: VecDeque<Part>,
    end: u64,
}

#[derive(Debug)]
enum Part {
    Bytes(Bytes),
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
        self.push([&message_header(kind, body.len() as u32), body].concat());
    }

    pub fn push_test_message(&mut self, kind: u8, contents: &mut Pattern, length: u32) {
        self.push(message_header(kind, length).to_vec());
        self.push_test(contents.skip(length.into()), length.into());
    }

    /// The stream's length, once everything here has been written.
    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    /// The memory held, roughly.
    pub fn held_bytes(&self) -> usize {
        let held = |part: &Part| match part {
            Part::Bytes(bytes) => size_of::<Part>() + bytes.len(),
            Part::Test(..) => size_of::<Part>(),
        };
        self.parts.iter().map(held).sum()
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
        self.parts = VecDeque::new();
        true
    }

    fn push_part(&mut self, part: Part) {
        self.end += part.len();
        self.parts.push_back(part);
    }

    fn peek(&self, chunk: &mut [u8]) -> usize {
        let mut filled = 0;
        for part in &self.parts {
            let room = &mut chunk[filled..];
            if room.is_empty() {
                break;
            }
            let length = part.len().min(room.len() as u64) as usize;
            match part {
                Part::Bytes(bytes) => room[..length].copy_from_slice(&bytes[..length]),
                Part::Test(contents, _) => contents.fill(&mut room[..length]),
            }
            filled += length;
        }
        filled
    }

    fn advance(&mut self, mut bytes: usize) {
        while let Some(part) = self.parts.pop_front_if(|part| part.len() <= bytes as u64) {
            bytes -= part.len() as usize;
        }
        match self.parts.front_mut() {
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
            Self::Test(_, length) => *length,
        }
    }
}
