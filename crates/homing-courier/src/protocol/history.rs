//! A phone's account of its last sessions, which outlives their backends. It is the phone's own word, and decides nothing.

use bytes::{Buf, BufMut};
use homing::quic::ConnectionId;

use super::{Reason, WaitKind};

/// The most sessions in a history.
pub(super) const MAX_PAST: usize = 6;

/// A session that a newer one has followed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PastSession {
    pub id: ConnectionId,
    pub reason: Reason,
    pub lasted_s: u32,
    /// How long before the history was sent it stopped working, or was replaced.
    pub ago_s: u32,
    /// From then until the next session's welcome.
    pub gap_ms: u32,
}

impl PastSession {
    pub fn encode_all(sessions: impl IntoIterator<Item = Self>) -> Vec<u8> {
        let mut body = Vec::new();
        for past in sessions {
            body.put_u8(WaitKind::Connect(past.reason).code());
            body.put_u32(past.lasted_s);
            body.put_u32(past.ago_s);
            body.put_u32(past.gap_ms);
            body.put_u8(past.id.len() as u8);
            body.put_slice(&past.id);
        }
        body
    }

    /// Stops at what it cannot read, since no history is worth a session.
    pub fn decode_all(mut body: &[u8]) -> Box<[Self]> {
        let sessions = std::iter::from_fn(|| Self::decode(&mut body));
        sessions.take(MAX_PAST).collect()
    }

    fn decode(body: &mut &[u8]) -> Option<Self> {
        let reason = match WaitKind::ALL.get(usize::from(body.try_get_u8().ok()?)) {
            Some(WaitKind::Connect(reason)) => *reason,
            _ => Reason::Error,
        };
        let mut number = || body.try_get_u32().ok();
        let (lasted_s, ago_s, gap_ms) = (number()?, number()?, number()?);
        let length = usize::from(body.try_get_u8().ok()?);
        let id = ConnectionId::new(body.split_off(..length)?)?;
        Some(Self {
            id,
            reason,
            lasted_s,
            ago_s,
            gap_ms,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::super::pattern::mix;
    use super::*;

    #[test]
    fn any_bytes_give_a_bounded_history_that_is_written_back_the_same() {
        let mut most = 0;
        for seed in 0..500 {
            let bytes =
                Vec::from_iter((0..seed).map(|it| (mix(seed << 32 | it) % (1 + seed % 24)) as u8));
            let history = PastSession::decode_all(&bytes);
            let again = PastSession::encode_all(history.clone());
            assert_eq!(PastSession::decode_all(&again), history);
            most = most.max(history.len());
        }
        assert_eq!(most, MAX_PAST);
    }
}
