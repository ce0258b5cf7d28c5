//! Latest values on the wire, and a backend's reading of them.
//!
//! They have a stream of their own, so that no ping is ever ahead of one. See `journal/latest-values.md`.

use bytes::{Buf, BufMut, Bytes};
use homing::quic::{Connection, StreamId};

use super::{Fault, Mark};
use crate::Name;

/// How many keys one run of an app may set.
pub const MAX_LATEST_KEYS: usize = 16;
/// A value fits one packet with its key.
pub const MAX_LATEST_BYTES: usize = 1024;

const FIXED_BYTES: usize = 1 + 16 + 2;

/// What an app has last set under one key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Latest {
    pub key: Name,
    /// Its run, and its number among all the values that this run has set.
    pub mark: Mark,
    pub value: Bytes,
}

impl Latest {
    pub fn encode(&self) -> Vec<u8> {
        let mut out = vec![self.key.as_bytes().len() as u8];
        out.put_slice(self.key.as_bytes());
        out.put_u64(self.mark.instance);
        out.put_u64(self.mark.sequence);
        out.put_u16(self.value.len() as u16);
        out.put_slice(&self.value);
        out
    }

    /// Takes one from the front of `input`, if all of it is there.
    pub fn decode(input: &mut &[u8]) -> Result<Option<Self>, Fault> {
        let Some(key_bytes) = input.first().map(|&it| usize::from(it)) else {
            return Ok(None);
        };
        let Some((head, rest)) = input.split_at_checked(FIXED_BYTES + key_bytes) else {
            return Ok(None);
        };
        let (key, mut numbers) = head[1..].split_at(key_bytes);
        let key = Name::from_bytes(key).map_err(|_| Fault::Malformed)?;
        let (instance, sequence) = (numbers.get_u64(), numbers.get_u64());
        let length = usize::from(numbers.get_u16());
        if length > MAX_LATEST_BYTES {
            return Err(Fault::Malformed);
        }
        Ok(rest.split_at_checked(length).map(|(value, rest)| {
            *input = rest;
            Self {
                key,
                mark: Mark { instance, sequence },
                value: Bytes::copy_from_slice(value),
            }
        }))
    }
}

/// The backend's side of that stream.
#[derive(Debug)]
pub(super) struct Reader {
    pub stream: StreamId,
    keys: Vec<Name>,
    partial: Vec<u8>,
}

impl Reader {
    pub fn new(stream: StreamId) -> Self {
        Self {
            stream,
            keys: Vec::new(),
            partial: Vec::new(),
        }
    }

    /// Gives the last value that has come for each key.
    pub fn read(&mut self, session: &mut Connection) -> Result<Vec<Latest>, Fault> {
        let mut values = Vec::new();
        while let Ok(bytes @ [_, ..]) = session.peek(self.stream) {
            let length = bytes.len().min(MAX_LATEST_BYTES);
            self.feed(&bytes[..length], &mut values)?;
            session.consume(self.stream, length);
        }
        self.partial.shrink_to_fit();
        Ok(values)
    }

    #[cfg(feature = "server")]
    pub fn held_bytes(&self) -> usize {
        self.partial.capacity() + self.keys.len() * 2 * Name::MAX_BYTES
    }

    fn feed(&mut self, bytes: &[u8], values: &mut Vec<Latest>) -> Result<(), Fault> {
        self.partial.extend_from_slice(bytes);
        let mut input = &self.partial[..];
        while let Some(latest) = Latest::decode(&mut input)? {
            match self.keys.contains(&latest.key) {
                true => values.retain(|it| it.key != latest.key),
                false if self.keys.len() == MAX_LATEST_KEYS => return Err(Fault::Malformed),
                false => self.keys.push(latest.key.clone()),
            }
            values.push(latest);
        }
        self.partial.drain(..self.partial.len() - input.len());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::super::pattern::mix;
    use super::*;

    fn latest(key: u64, sequence: u64, bytes: usize) -> Latest {
        let instance = 7;
        Latest {
            key: key.into(),
            mark: Mark { instance, sequence },
            value: vec![sequence as u8; bytes].into(),
        }
    }

    fn read(sent: &[Latest], cut: usize) -> Result<Vec<Latest>, Fault> {
        let (mut reader, mut values) = (Reader::new(StreamId(8)), Vec::new());
        let stream = Vec::from_iter(sent.iter().flat_map(Latest::encode));
        (stream.chunks(cut)).try_for_each(|it| reader.feed(it, &mut values))?;
        assert!(reader.partial.is_empty());
        Ok(values)
    }

    #[test]
    fn each_keys_last_value_comes_out_wherever_the_stream_is_cut() {
        for seed in 0..200 {
            let mut draws = (seed << 32..).map(mix);
            let mut draw = |below: usize| draws.next().unwrap() as usize % below;
            let mut value = |n| latest(draw(16) as u64, n, draw(MAX_LATEST_BYTES + 1));
            let sent = Vec::from_iter((0..40).map(&mut value));
            let is_last = |it: &&Latest| sent.iter().rfind(|last| last.key == it.key) == Some(it);
            let last = Vec::from_iter(sent.iter().filter(is_last).cloned());
            assert_eq!(read(&sent, 1 + draw(1500)), Ok(last), "seed {seed}");
        }
    }

    #[test]
    fn a_phone_that_passes_a_limit_is_malformed() {
        let keys = Vec::from_iter((0..=MAX_LATEST_KEYS as u64).map(|it| latest(it, it, 1)));
        assert_eq!(read(&keys, 100), Err(Fault::Malformed));
        let long = [latest(0, 0, MAX_LATEST_BYTES + 1)];
        assert_eq!(read(&long, 100), Err(Fault::Malformed));
    }
}
