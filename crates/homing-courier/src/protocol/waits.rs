//! A phone's report of the waits that it felt. It is the phone's own word, and decides nothing.

use bytes::{Buf, BufMut};

/// The upper bounds of the histograms of waits. A phone joins only waits that share a bucket.
pub const WAIT_BUCKETS_MS: [u32; 12] = [
    25, 50, 100, 200, 400, 1000, 2000, 5000, 10_000, 30_000, 60_000, 300_000,
];

/// The most entries in a report.
pub(super) const MAX_WAITS: usize = 32;
const ENTRY_BYTES: usize = 10;

/// One wait, or several of about one length.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wait {
    pub kind: WaitKind,
    pub count: u8,
    /// Their mean.
    pub millis: u32,
    /// When the last of them ended, and the phone's round trip then.
    pub ago_s: u16,
    pub rtt_ms: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WaitKind {
    /// From writing a ping or an answer until the backend acknowledged it.
    Message,
    /// From taking on an item until its receipt.
    Photo,
    /// From taking a new path until it answered.
    Move,
    /// A session went unanswered, and was then heard again.
    Silence,
    /// From having no session that works until a new one's welcome.
    Connect(Reason),
}

/// Why a phone opened a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    Start,
    Drain,
    Silence,
    Reset,
    Idle,
    OutOfIds,
    Closed,
    Error,
}

impl WaitKind {
    /// A kind's place here is its code, so a new one goes last.
    pub const ALL: [Self; 12] = [
        Self::Message,
        Self::Photo,
        Self::Move,
        Self::Silence,
        Self::Connect(Reason::Start),
        Self::Connect(Reason::Drain),
        Self::Connect(Reason::Silence),
        Self::Connect(Reason::Reset),
        Self::Connect(Reason::Idle),
        Self::Connect(Reason::OutOfIds),
        Self::Connect(Reason::Closed),
        Self::Connect(Reason::Error),
    ];

    pub(super) fn code(self) -> u8 {
        let code = Self::ALL.iter().position(|it| *it == self);
        code.expect("every kind is listed") as u8
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Message => "message",
            Self::Photo => "photo",
            Self::Move => "move",
            Self::Silence => "silence",
            Self::Connect(_) => "connect",
        }
    }

    pub fn reason(self) -> Option<&'static str> {
        let Self::Connect(reason) = self else {
            return None;
        };
        Some(match reason {
            Reason::Start => "start",
            Reason::Drain => "drain",
            Reason::Silence => "silence",
            Reason::Reset => "reset",
            Reason::Idle => "idle",
            Reason::OutOfIds => "out_of_ids",
            Reason::Closed => "closed",
            Reason::Error => "error",
        })
    }
}

impl Wait {
    /// Such a wait is reported soon and by itself, and gets a line in the log.
    pub fn is_notable(&self) -> bool {
        match self.kind {
            WaitKind::Connect(_) => true,
            WaitKind::Photo => self.millis > 2000,
            _ => self.millis > 1000,
        }
    }

    pub(super) fn bucket(&self) -> usize {
        WAIT_BUCKETS_MS.partition_point(|&bound| bound < self.millis)
    }

    pub fn encode_all(waits: impl IntoIterator<Item = Self>) -> Vec<u8> {
        let mut body = Vec::new();
        for wait in waits {
            body.put_u8(wait.kind.code());
            body.put_u8(wait.count);
            body.put_u32(wait.millis);
            body.put_u16(wait.ago_s);
            body.put_u16(wait.rtt_ms);
        }
        body
    }

    /// Skips what it does not know, since no report is worth a session.
    pub fn decode_all(body: &[u8]) -> Box<[Self]> {
        let entries = body.chunks_exact(ENTRY_BYTES).take(MAX_WAITS);
        let waits = entries.filter_map(|mut entry| {
            Some(Self {
                kind: *WaitKind::ALL.get(usize::from(entry.get_u8()))?,
                count: entry.get_u8(),
                millis: entry.get_u32(),
                ago_s: entry.get_u16(),
                rtt_ms: entry.get_u16(),
            })
        });
        waits.filter(|wait| wait.count > 0).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::super::pattern::mix;
    use super::*;

    #[test]
    fn any_bytes_give_a_bounded_report_that_is_written_back_the_same() {
        let mut most = 0;
        for seed in 0..500 {
            let bytes = Vec::from_iter(
                (0..seed * 3).map(|it| (seed % 2 + mix(seed << 32 | it) % (1 + seed % 16)) as u8),
            );
            let waits = Wait::decode_all(&bytes);
            assert_eq!(Wait::decode_all(&Wait::encode_all(waits.clone())), waits);
            most = most.max(waits.len());
        }
        assert_eq!(most, MAX_WAITS);
    }
}
