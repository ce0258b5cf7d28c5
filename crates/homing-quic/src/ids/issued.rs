//! The IDs that a server has issued to one session.
//!
//! They are reserved in blocks and kept as bits, so a deep pool costs a few bytes. An ID and its
//! token are minted again whenever a frame needs them.

use std::time::Duration;

use smallvec::{SmallVec, smallvec};

use crate::recovery::{SentFrame, SentFrames};
use crate::wire::frame::kind;
use crate::wire::varint::{Writer, varint_len};
use crate::{ErrorCode, ID_BLOCK, ResetToken, SERVER_ID_LEN, Serial, Time, TransportError};

/// A client that retires IDs as fast as it can gets one per this many microseconds.
const ISSUE_INTERVAL: Duration = Duration::from_millis(20);
const ISSUE_BURST: u32 = 128;
/// A validated move has cost its client a round trip, and earns this many IDs beyond that rate.
const EARNED_BY_A_MOVE: u32 = 4;
/// That ends at this many blocks, which bounds a session's memory. It is 32,000 IDs a second.
const MOST_EARNED_BLOCKS: usize = 1024;
/// Old IDs are forgotten this long after a client is seen to have moved on to new ones.
const STRAGGLERS: Duration = Duration::from_secs(3);
/// A retirement may overtake a move's packets on a slower path, so a spent block still leads to its
/// session for this long.
const LATE_PACKETS: Duration = Duration::from_secs(1);

/// The listener's side of issuing, for one session.
pub(crate) trait IdSource {
    fn generation(&self) -> u32;
    /// A new block, whose IDs lead to this session from now on.
    fn reserve(&mut self) -> Option<Serial>;
    /// The client holds no ID of this block any more, so its key need not be kept.
    fn release(&mut self, block: Serial);
    /// A released block's IDs lead to this session no more.
    fn forget(&mut self, block: Serial);
    fn mint(&self, serial: Serial) -> Option<([u8; SERVER_ID_LEN], ResetToken)>;
}

#[derive(Clone, Copy, Debug)]
struct Block {
    base: Serial,
    first_sequence: u64,
    /// A bit for each ID that is issued and not retired.
    held: u32,
    /// A bit for each held ID whose frame is to be sent.
    unsent: u32,
    issued: u32,
    /// `Time::NEVER` until it is released.
    forget_at: Time,
}

impl Block {
    fn new(base: Serial, first_sequence: u64) -> Self {
        Self {
            base,
            first_sequence,
            held: 0,
            unsent: 0,
            issued: 0,
            forget_at: Time::NEVER,
        }
    }

    fn is_released(&self) -> bool {
        self.forget_at != Time::NEVER
    }

    /// Writes one ID's frame, unless its key is gone, and returns its sequence number.
    fn write(
        &self,
        offset: u32,
        retire_prior_to: u64,
        out: &mut Writer<'_>,
        source: &dyn IdSource,
    ) -> Option<u64> {
        let sequence = self.first_sequence + u64::from(offset);
        let counter = self.base.counter + offset;
        let (id, token) = source.mint(Serial {
            counter,
            ..self.base
        })?;
        // An old ID that is sent again must not retire others before their successors have come.
        let prior = if sequence < retire_prior_to {
            0
        } else {
            retire_prior_to
        };
        out.try_varints(&[kind::NEW_CONNECTION_ID, sequence, prior]);
        out.byte_prefixed(&id);
        out.bytes(&token);
        Some(sequence)
    }

    fn bit(&self, sequence: u64) -> u32 {
        let offset = sequence.wrapping_sub(self.first_sequence);
        if offset < self.issued.into() {
            1 << offset
        } else {
            0
        }
    }
}

/// Empty on a client, whose own ID has no bytes.
#[derive(Debug, Default)]
pub(crate) struct IssuedIds {
    blocks: SmallVec<[Block; 1]>,
    next_sequence: u64,
    retire_prior_to: u64,
    /// The rate limit's virtual clock: each ID moves it on by `ISSUE_INTERVAL`.
    issue_clock: Time,
    /// When the pool, which is short, may be filled, or a spent block forgotten.
    refill_at: Option<Time>,
    retire_by: Option<Time>,
    /// The client has acted on the Retire Prior To, whether or not it has retired every old ID.
    moved_on: bool,
    /// The listener has called for the old IDs to be replaced. A move alone does not, or a storm
    /// after a rotation would carry a whole pool for each phone.
    renewal_due: bool,
    pool: u32,
}

#[cfg_attr(not(feature = "server"), allow(dead_code))]
impl IssuedIds {
    /// `first` is the ID of the handshake.
    pub fn new(first: Serial) -> Self {
        let block = Block {
            held: 1,
            issued: 1,
            ..Block::new(first, 0)
        };
        Self {
            blocks: smallvec![block],
            next_sequence: 1,
            ..Self::default()
        }
    }

    pub fn set_pool(&mut self, pool: u32) {
        (self.pool, self.refill_at) = (pool, Some(Time::ZERO));
        // The call may have come during the handshake.
        self.renewal_due = true;
    }

    /// The session has come to a new address, which has answered its challenge.
    pub fn on_move(&mut self) {
        if self.pool > 0 && self.blocks.len() < MOST_EARNED_BLOCKS {
            let earned = crate::time::micros(EARNED_BY_A_MOVE * ISSUE_INTERVAL);
            let clock = self.issue_clock.as_micros().saturating_sub(earned);
            self.issue_clock = Time::from_micros(clock);
            self.refill_at = self.refill_at.map(|_| Time::ZERO);
        }
    }

    /// Less the one in use.
    pub fn spare(&self) -> u32 {
        self.held_from(self.retire_prior_to).saturating_sub(1)
    }

    pub fn sequence_of(&self, serial: Serial) -> Option<u64> {
        let offset = serial.counter % ID_BLOCK;
        let base = Serial {
            counter: serial.counter - offset,
            ..serial
        };
        let block = self
            .blocks
            .iter()
            .find(|block| block.base == base && offset < block.issued)?;
        Some(block.first_sequence + u64::from(offset))
    }

    /// Asks for the IDs to be replaced if they are of an old generation.
    pub fn renew(&mut self, generation: u32) {
        if self.pool > 0 && self.is_outdated(generation) {
            (self.refill_at, self.renewal_due) = (Some(Time::ZERO), true);
        }
    }

    /// Fills the pool, and gives back the blocks that are spent. In a renewal, the
    /// client has `patience` microseconds to retire the older IDs.
    pub fn refill(&mut self, now: Time, source: &mut dyn IdSource, patience: Duration) {
        if self.refill_at.is_none_or(|at| at > now) {
            return;
        }
        self.refill_at = None;
        // RFC 9000 §5.1.2: one Retire Prior To at a time.
        let generation = source.generation();
        self.renewal_due &= self.is_outdated(generation);
        if self.renewal_due && self.retire_by.is_none() && self.add_block(source) {
            self.retire_prior_to = self.next_sequence;
            (self.retire_by, self.moved_on) = (Some(now + patience), false);
            (self.issue_clock, self.renewal_due) = (Time::ZERO, false);
        }
        for _ in self.held_from(self.retire_prior_to)..self.pool {
            let full = self
                .blocks
                .last()
                .is_none_or(|block| block.issued == ID_BLOCK || block.base.generation < generation);
            let too_fast = self.issue_clock > now + ISSUE_BURST * ISSUE_INTERVAL;
            if too_fast || (full && !self.add_block(source)) {
                self.refill_at = Some(now + ISSUE_INTERVAL);
                break;
            }
            let block = self
                .blocks
                .last_mut()
                .expect("one has room, or was just added");
            block.held |= 1 << block.issued;
            block.unsent |= 1 << block.issued;
            block.issued += 1;
            self.next_sequence += 1;
            self.issue_clock = self.issue_clock.max(now) + ISSUE_INTERVAL;
        }
        self.give_back_spent(now, source);
    }

    pub fn release_all(&mut self, source: &mut dyn IdSource) {
        for block in self.blocks.iter_mut().filter(|it| !it.is_released()) {
            source.release(block.base);
            block.forget_at = Time::ZERO;
        }
    }

    /// Follows [`Self::release_all`].
    #[cfg(feature = "server")]
    pub fn forget_all(&mut self, source: &mut dyn IdSource) {
        for block in self.blocks.drain(..) {
            source.forget(block.base);
        }
    }

    pub fn deadline(&self) -> Time {
        self.refill_at
            .into_iter()
            .chain(self.retire_by)
            .min()
            .unwrap_or(Time::NEVER)
    }

    pub fn check_deadline(&mut self, now: Time) -> Result<(), TransportError> {
        if self
            .retire_by
            .take_if(|deadline| *deadline <= now)
            .is_none()
        {
            return Ok(());
        }
        if !self.moved_on {
            return Err(
                ErrorCode::PROTOCOL_VIOLATION.because("old connection IDs were not retired")
            );
        }
        // Some clients never retire an ID whose frame came after the Retire Prior To.
        let old = self
            .blocks
            .iter_mut()
            .filter(|block| block.first_sequence < self.retire_prior_to);
        old.for_each(|block| (block.held, block.unsent) = (0, 0));
        self.refill_at = Some(Time::ZERO);
        Ok(())
    }

    /// RFC 9000 §19.16. `carrier` is the ID that the packet came under.
    pub fn on_retire(
        &mut self,
        now: Time,
        sequence: u64,
        carrier: u64,
    ) -> Result<(), TransportError> {
        if sequence >= self.next_sequence || sequence == carrier {
            return Err(ErrorCode::PROTOCOL_VIOLATION.because("retired an unissued or current ID"));
        }
        for block in &mut self.blocks {
            block.held &= !block.bit(sequence);
            block.unsent &= block.held;
        }
        self.refill_at = Some(Time::ZERO);
        if self.held_from(0) == self.held_from(self.retire_prior_to) {
            self.retire_by = None;
        } else if (self.retire_prior_to..self.next_sequence).contains(&carrier) {
            self.moved_on = true;
            self.retire_by = self.retire_by.min(Some(now + STRAGGLERS));
        }
        Ok(())
    }

    /// Whether the peer has yet to retire this one.
    pub fn is_held(&self, sequence: u64) -> bool {
        (self.blocks.iter()).any(|block| block.held & block.bit(sequence) != 0)
    }

    pub fn on_lost(&mut self, sequence: u64) {
        self.blocks
            .iter_mut()
            .for_each(|block| block.unsent |= block.bit(sequence) & block.held);
    }

    pub fn has_unsent(&self) -> bool {
        self.blocks.iter().any(|block| block.unsent != 0)
    }

    pub fn write_frames(
        &mut self,
        out: &mut Writer<'_>,
        sent: &mut SentFrames,
        source: &dyn IdSource,
    ) {
        // The first frame to arrive retires every old ID, so all the new ones travel with it.
        let renewing = self.retire_by.is_some()
            && (self.blocks.iter())
                .any(|it| it.unsent != 0 && it.first_sequence >= self.retire_prior_to);
        let frame_len = frame_len(self.next_sequence);
        let together = renewing && out.room() >= self.pool as usize * frame_len;
        for block in self.blocks.iter_mut().rev() {
            if together && block.first_sequence >= self.retire_prior_to {
                block.unsent = block.held;
            }
            while block.unsent != 0 && out.room() >= frame_len {
                let offset = block.unsent.trailing_zeros();
                block.unsent &= !(1 << offset);
                sent.extend(
                    block
                        .write(offset, self.retire_prior_to, out, source)
                        .map(SentFrame::NewId),
                );
            }
        }
    }

    /// Writes the IDs that the client should hold once more, untracked, as far as they fit.
    pub fn write_copies(&self, out: &mut Writer<'_>, source: &dyn IdSource) {
        for block in self.blocks.iter().rev() {
            for offset in (0..ID_BLOCK)
                .rev()
                .filter(|offset| block.held >> offset & 1 != 0)
            {
                if out.room() >= frame_len(self.next_sequence) {
                    block.write(offset, self.retire_prior_to, out, source);
                }
            }
        }
    }

    fn give_back_spent(&mut self, now: Time, source: &mut dyn IdSource) {
        let newest = self.blocks.last().map(|block| block.base);
        self.blocks.retain(|block| {
            if block.held == 0 && Some(block.base) != newest && !block.is_released() {
                source.release(block.base);
                block.forget_at = now + LATE_PACKETS;
            }
            let keep = now < block.forget_at;
            if !keep {
                source.forget(block.base);
            }
            keep
        });
        self.blocks.shrink_to_fit();
        let released = self.blocks.iter().filter(|block| block.is_released());
        self.refill_at = (released.map(|block| block.forget_at).chain(self.refill_at)).min();
    }

    /// Whether IDs of an older generation are held that the client has not been told to retire.
    fn is_outdated(&self, generation: u32) -> bool {
        let mut current = self
            .blocks
            .iter()
            .filter(|block| block.first_sequence >= self.retire_prior_to);
        current.any(|block| block.base.generation < generation && !block.is_released())
    }

    fn add_block(&mut self, source: &mut dyn IdSource) -> bool {
        let Some(base) = source.reserve() else {
            return false;
        };
        self.blocks.push(Block::new(base, self.next_sequence));
        true
    }

    /// `sequence` is the start of a block.
    fn held_from(&self, sequence: u64) -> u32 {
        let blocks = self
            .blocks
            .iter()
            .filter(|block| block.first_sequence >= sequence);
        blocks.map(|block| block.held.count_ones()).sum()
    }
}

/// The most that a NEW_CONNECTION_ID frame takes, up to this sequence number.
fn frame_len(sequence: u64) -> usize {
    2 + 2 * varint_len(sequence) + SERVER_ID_LEN + size_of::<ResetToken>()
}
