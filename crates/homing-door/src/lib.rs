//! What a dispatcher and a backend's door say to each other, over gRPC.
//!
//! `door.proto` defines the messages and says what each field means. They are spelt out here so that
//! the build needs no `protoc`, and clients that are generated from that file test that both agree.
//! gRPC's framing is done here on `h2`, since a general library ends the call at the first bad message.

mod frames;

pub use bytes::Bytes;
use prost::Message;

pub use self::frames::{Frames, Unreadable, send};

pub const PATH: &str = "/homing.door.v1.Door/Push";
pub const CONTENT_TYPE: &str = "application/grpc";
pub const MAX_BATCH_BYTES: usize = 1 << 20;
pub const MAX_BATCH_UPDATES: usize = 4096;
pub const MAX_BODY_BYTES: usize = 65_536;

#[derive(Clone, PartialEq, Message)]
pub struct Batch {
    #[prost(message, repeated, tag = "1")]
    pub updates: Vec<Update>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Update {
    #[prost(uint64, tag = "1")]
    pub tag: u64,
    #[prost(string, tag = "2")]
    pub driver: String,
    #[prost(uint64, tag = "3")]
    pub sequence: u64,
    #[prost(bytes = "bytes", tag = "4")]
    pub body: Bytes,
    #[prost(string, tag = "5")]
    pub sender: String,
    #[prost(uint32, tag = "6")]
    pub keep_seconds: u32,
    #[prost(string, tag = "7")]
    pub key: String,
}

#[derive(Clone, PartialEq, Message)]
pub struct Answers {
    #[prost(message, repeated, tag = "1")]
    pub answers: Vec<Answer>,
    #[prost(message, repeated, tag = "2")]
    pub refusals: Vec<Refusal>,
    #[prost(string, tag = "3")]
    pub backend: String,
}

#[derive(Clone, PartialEq, Message)]
pub struct Answer {
    #[prost(uint64, tag = "1")]
    pub tag: u64,
    #[prost(enumeration = "Verdict", tag = "2")]
    pub verdict: i32,
    #[prost(string, tag = "3")]
    pub via: String,
    #[prost(string, tag = "4")]
    pub error: String,
}

/// What became of an update.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, prost::Enumeration)]
#[repr(i32)]
pub enum Verdict {
    /// The phone may have read the update, or may yet.
    Unknown = 0,
    /// The app on one of the driver's phones has confirmed it.
    Read = 1,
    /// No backend has the driver.
    Offline = 2,
    /// The phone or the fleet has no room for it now.
    BackedUp = 3,
    /// The phone has read a higher sequence, and will never show this one.
    Superseded = 4,
    /// The update is malformed.
    Invalid = 5,
    /// It is committed, and the driver's next session will get it.
    Kept = 6,
}

#[derive(Clone, PartialEq, Message)]
pub struct Refusal {
    #[prost(uint64, tag = "1")]
    pub batch: u64,
    #[prost(string, tag = "2")]
    pub error: String,
}

/// A batch, of which only the number of updates is read.
#[derive(Message)]
struct Outline {
    #[prost(message, repeated, tag = "1")]
    updates: Vec<()>,
}

impl Batch {
    /// Each body is copied out, so an update that waits for its phone holds no more than its own bytes.
    pub fn read(bytes: &[u8]) -> Result<Self, Unreadable> {
        // An empty update takes two bytes here, and sixty times that in memory.
        if bytes.len() > 2 * MAX_BATCH_UPDATES
            && Outline::decode(bytes)?.updates.len() > MAX_BATCH_UPDATES
        {
            return Err(Unreadable::TooMany);
        }
        Ok(Self::decode(bytes)?)
    }
}

impl Answers {
    pub fn read(bytes: &[u8]) -> Result<Self, Unreadable> {
        Ok(Self::decode(bytes)?)
    }
}

impl Update {
    /// No less than what it adds to a batch.
    pub fn batched_len(&self) -> usize {
        self.encoded_len() + 16
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_has_a_limited_number_of_updates_however_small() {
        let empty = |count| [0x0a, 0].repeat(count);
        let most = Batch::read(&empty(MAX_BATCH_UPDATES)).unwrap();
        assert_eq!(most.updates.len(), MAX_BATCH_UPDATES);
        let more = Batch::read(&empty(MAX_BATCH_UPDATES + 1));
        assert_eq!(more, Err(Unreadable::TooMany));
    }
}
