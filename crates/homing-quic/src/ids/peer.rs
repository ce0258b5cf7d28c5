//! The IDs that the peer has issued: those in use, the spares, and those to retire.

use aws_lc_rs::constant_time::verify_slices_are_equal;
use smallvec::SmallVec;

use crate::range_set::{RangeSet, RareRanges};
use crate::recovery::{Fate, SentFrame, SentFrames};
use crate::wire::frame::kind;
use crate::wire::varint::Writer;
use crate::{ConnectionId, Doubt, DoubtEnd, ErrorCode, ResetToken, TransportError};

/// Gaps in the retired numbers, beyond those that held IDs leave, that reordering could explain.
const MAX_GAPS: usize = 64;

/// A search of further ports may leave this many spares, while it holds the other IDs itself.
const LOW_SPARES: u32 = 18;

#[derive(Debug)]
struct PeerId {
    sequence: u64,
    id: ConnectionId,
    token: Option<ResetToken>,
    used: bool,
}

#[derive(Debug)]
pub(crate) struct PeerIds {
    /// By sequence number.
    held: SmallVec<[PeerId; 1]>,
    /// A copy from `held`, which may lie on the heap. The oldest is nearly always the one in use.
    oldest: Option<(u64, ConnectionId)>,
    /// So that a late copy of a frame cannot bring a spent ID back.
    retired: RangeSet,
    to_retire: RareRanges,
    retire_prior_to: u64,
    /// Retirements that are unsent or in flight.
    unacked: u32,
    /// How many of those may be due to our own moves, which the peer is not to blame for.
    by_moves: u32,
    limit: u32,
    /// A last search for the peer has taken IDs that were kept for moves, and none has come since.
    pub is_reserve_spent: bool,
}

#[cfg(feature = "server")]
impl PeerIds {
    pub fn allocated(&self) -> usize {
        crate::heap::spilled(&self.held) + self.retired.allocated() + self.to_retire.allocated()
    }
}

impl PeerIds {
    pub fn new(first: ConnectionId, limit: u32) -> Self {
        Self {
            held: [PeerId {
                sequence: 0,
                id: first,
                token: None,
                used: true,
            }]
            .into(),
            oldest: Some((0, first)),
            retired: RangeSet::default(),
            to_retire: RareRanges::default(),
            retire_prior_to: 0,
            unacked: 0,
            by_moves: 0,
            limit,
            is_reserve_spent: false,
        }
    }

    /// A client learns the server's first ID from a Retry or an Initial packet.
    pub fn set_first(&mut self, id: ConnectionId) {
        if let Some(first) = self.held.first_mut().filter(|first| first.sequence == 0) {
            first.id = id;
            self.copy_oldest();
        }
    }

    pub fn id_len(&self) -> usize {
        self.held
            .first()
            .map_or(crate::SERVER_ID_LEN, |held| held.id.len())
    }

    pub fn set_first_token(&mut self, token: Option<ResetToken>) {
        if let Some(first) = self.held.first_mut().filter(|first| first.sequence == 0) {
            first.token = token;
        }
    }

    /// `None` once it is retired.
    pub fn get(&self, sequence: u64) -> Option<ConnectionId> {
        if let Some((_, id)) = self.oldest.filter(|oldest| oldest.0 == sequence) {
            return Some(id);
        }
        self.held
            .iter()
            .find(|held| held.sequence == sequence)
            .map(|held| held.id)
    }

    /// An ID and its reset token.
    pub fn with_token(&self, sequence: u64) -> Option<(ConnectionId, ResetToken)> {
        let held = self.held.iter().find(|held| held.sequence == sequence)?;
        Some((held.id, held.token?))
    }

    fn copy_oldest(&mut self) {
        self.oldest = self.held.first().map(|held| (held.sequence, held.id));
    }

    pub fn spare(&self) -> u32 {
        self.held.iter().filter(|held| !held.used).count() as u32
    }

    /// Moves have outrun the replacement of IDs, which takes a path that lasts two round trips.
    pub fn is_low(&self) -> bool {
        let most = self.limit * 3 / 4;
        self.held.len() as u32 <= most || self.spare() < most.min(LOW_SPARES)
    }

    /// An ID that has never been sent anywhere.
    pub fn take_spare(&mut self) -> Option<u64> {
        let spare = self.held.iter_mut().find(|held| !held.used)?;
        spare.used = true;
        Some(spare.sequence)
    }

    /// Makes an ID a spare again, which no datagram has left with.
    pub fn put_back(&mut self, sequence: u64) {
        if let Some(held) = self.held.iter_mut().find(|held| held.sequence == sequence) {
            held.used = false;
        }
    }

    /// Retires the ID of a path that a client has left.
    pub fn leave(&mut self, sequence: u64) {
        self.retire(sequence);
        self.by_moves = self.unacked.min(self.by_moves + 1);
    }

    pub fn retire(&mut self, sequence: u64) {
        self.held.retain(|held| held.sequence != sequence);
        self.copy_oldest();
        if !self.retired.contains(sequence) {
            self.retired.insert(sequence..sequence + 1);
            self.to_retire.insert(sequence..sequence + 1);
            self.unacked += 1;
        }
    }

    /// RFC 9000 §19.15 and §5.1.2.
    pub fn on_new(
        &mut self,
        sequence: u64,
        retire_prior_to: u64,
        id: ConnectionId,
        token: ResetToken,
    ) -> Result<(), TransportError> {
        let conflicts =
            |held: &PeerId| held.id.is_empty() || (held.sequence == sequence) != (held.id == id);
        if self.held.iter().any(conflicts) {
            return Err(ErrorCode::PROTOCOL_VIOLATION.because("conflicting connection IDs"));
        }
        self.is_reserve_spent = false;
        self.retire_prior_to = self.retire_prior_to.max(retire_prior_to);
        while let Some(old) = self
            .held
            .first()
            .filter(|held| held.sequence < self.retire_prior_to)
        {
            self.retire(old.sequence);
        }
        if sequence < self.retire_prior_to {
            self.retire(sequence);
        } else if let Err(place) = self
            .held
            .binary_search_by_key(&sequence, |held| held.sequence)
            && !self.retired.contains(sequence)
        {
            self.held
                .reserve_exact((self.limit as usize).saturating_sub(self.held.len()));
            self.held.insert(
                place,
                PeerId {
                    sequence,
                    id,
                    token: Some(token),
                    used: false,
                },
            );
            self.copy_oldest();
        }
        // The bounds on retirements answer CVE-2024-22189 and CVE-2024-1410.
        if self.held.len() > self.limit as usize
            || self.unacked - self.by_moves > 4 * self.limit + 32
            || self.retired.len() > self.limit as usize + MAX_GAPS
        {
            return Err(ErrorCode::CONNECTION_ID_LIMIT_ERROR.because("too many connection IDs"));
        }
        Ok(())
    }

    pub fn is_reset(&self, tail: &ResetToken) -> bool {
        is_among(tail, self.tokens())
    }

    pub fn read_doubt(&self, end: &DoubtEnd) -> Option<Doubt> {
        self.tokens().filter_map(|it| Doubt::read(end, &it)).min()
    }

    /// Only the tokens of IDs that are in use count (RFC 9000 §10.3.1).
    pub fn tokens(&self) -> impl Iterator<Item = ResetToken> {
        let used = self.held.iter().filter(|held| held.used);
        used.filter_map(|held| held.token)
    }

    pub fn has_unsent(&self) -> bool {
        !self.to_retire.is_empty()
    }

    pub fn write_frames(&mut self, out: &mut Writer<'_>, sent: &mut SentFrames) {
        while let Some(sequence) = self.to_retire.first().map(|range| range.start)
            && out.try_varints(&[kind::RETIRE_CONNECTION_ID, sequence])
        {
            self.to_retire.take_lowest(1);
            sent.push(SentFrame::RetireId(sequence));
        }
    }

    /// Writes the latest retirements once more, untracked.
    pub fn write_copies(&self, out: &mut Writer<'_>) {
        let latest = self
            .retired
            .iter()
            .rev()
            .flat_map(|range| range.clone().rev());
        for sequence in latest.take(2 * self.limit as usize) {
            out.try_varints(&[kind::RETIRE_CONNECTION_ID, sequence]);
        }
    }

    pub fn settle(&mut self, sequence: u64, fate: Fate) {
        match fate {
            Fate::Acked => {
                self.unacked -= 1;
                self.by_moves = self.by_moves.min(self.unacked);
            }
            Fate::Lost => self.to_retire.insert(sequence..sequence + 1),
        }
    }
}

/// It takes the same time whichever token matches.
fn is_among(tail: &ResetToken, tokens: impl Iterator<Item = ResetToken>) -> bool {
    tokens.fold(false, |found, token| {
        found | verify_slices_are_equal(&token, tail).is_ok()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_retirements_that_the_peer_forced_count_against_it() {
        let id = |sequence: u64| ConnectionId::new(&sequence.to_be_bytes()).unwrap();
        let mut ids = PeerIds::new(id(0), 2);
        for sequence in 1..=1000 {
            ids.on_new(sequence, 0, id(sequence), [0; _]).unwrap();
            ids.leave(sequence - 1);
        }
        let forced = (1001..).take_while(|&at| ids.on_new(at, at, id(at), [0; _]).is_ok());
        assert_eq!(forced.count(), 40);
    }
}
