//! The memory that a server's session holds, and whose it is.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::num::NonZeroU16;

use super::{Connection, Intake};
use crate::paths::Paths;
use crate::streams::{Footprint, Leeway};
use crate::{ErrorCode, StreamId, Time};

/// A session that holds less for its uploads may always begin another.
const LEAST_UPLOAD_KIB: u16 = 4;

/// Who answers for a session. A worker shares its memory and its uploads' turns between accounts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Account {
    /// The session answers for itself.
    #[default]
    Own,
    /// The peer has yet to say who it is. All strangers share one small budget.
    Stranger,
    /// A hash of the peer's proven name.
    Named(u64),
    /// A hash of what a gateway knows of its client. It may use whatever memory is free, never makes
    /// memory short, and gives way as one holder when the worker runs out.
    Gateway(u64),
}

impl Account {
    pub fn named(name: &[u8]) -> Self {
        Self::Named(hash(name))
    }

    pub fn gateway(client: &[u8]) -> Self {
        Self::Gateway(hash(client))
    }
}

fn hash(bytes: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    bytes.hash(&mut hasher);
    hasher.finish()
}

/// How far a gateway's client is held back for its worker's memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Restraint {
    #[default]
    None,
    Wait,
    OverShare,
}

#[derive(Debug, Default)]
pub(super) struct Holdings {
    account: Account,
    application_bytes: u32,
    lasting_bytes: u32,
    upload_kib: u16,
    kernel_kib: u16,
    /// How far `upload_kib` may grow, while the worker is short of room for uploads.
    upload_share_kib: Option<NonZeroU16>,
    is_evicted: bool,
    pub intake: Intake,
    pub starves_a_reader: bool,
    /// When a refusal last had the peer pinged.
    pub prompted: Time,
    pub awaits_answer: bool,
    restraint: Restraint,
}

impl Connection {
    /// Server: says who answers for this session from now on.
    pub fn set_account(&mut self, account: Account) {
        self.holdings.account = account;
    }

    /// Server: counts what the application holds for this session in the worker's budget.
    pub fn set_application_bytes(&mut self, bytes: usize) {
        self.holdings.application_bytes = bytes.try_into().unwrap_or(u32::MAX);
    }

    /// Server: the same for what it holds for [lasting](Self::mark_lasting) streams, as a change.
    pub fn add_lasting_bytes(&mut self, change: i32) {
        self.holdings.lasting_bytes = self.holdings.lasting_bytes.saturating_add_signed(change);
    }

    /// Server: says how much of a gateway's [bytes](Self::set_application_bytes) its service has put in the kernel's
    /// buffers. They hold new work back, but close no session, since those buffers have fixed sizes.
    pub fn set_kernel_bytes(&mut self, bytes: usize) {
        self.holdings.kernel_kib = (bytes >> 10).try_into().unwrap_or(u16::MAX);
    }

    pub(crate) fn kernel_kib(&self) -> u16 {
        self.holdings.kernel_kib
    }

    /// Server: counts what the application holds until its uploads end, which no waiting frees.
    pub fn set_upload_bytes(&mut self, bytes: usize) {
        self.holdings.upload_kib = (bytes >> 10).try_into().unwrap_or(u16::MAX);
    }

    /// Server: whether a new upload should be put off, since such bytes take their part of the worker's budget
    /// and this session has its share of them. No event tells of a change.
    pub fn has_its_share_of_uploads(&self) -> bool {
        (self.holdings.upload_share_kib).is_some_and(|it| self.holdings.upload_kib >= it.get())
    }

    /// Server: counts what a reset of this [lasting](Self::mark_lasting) stream would free outside the
    /// transport. The stream can then be reset in place of closing its session.
    pub fn set_sheddable_bytes(&mut self, id: StreamId, bytes: usize) {
        self.streams.set_outside_bytes(id, bytes);
    }

    pub(crate) fn set_upload_share(&mut self, kib: Option<usize>) {
        let kib = kib.map(|it| u16::try_from(it).unwrap_or(u16::MAX).max(LEAST_UPLOAD_KIB));
        self.holdings.upload_share_kib = kib.and_then(NonZeroU16::new);
    }

    pub(crate) fn upload_kib(&self) -> u16 {
        self.holdings.upload_kib
    }

    pub(crate) fn lasting_bytes(&self) -> usize {
        self.holdings.lasting_bytes as usize
    }

    /// Server: whether the worker is nearly full and this gateway's client holds much of it, so that
    /// new work should wait. No event tells of a change.
    pub fn should_wait_for_memory(&self) -> bool {
        self.holdings.restraint != Restraint::None
    }

    /// Server: whether the worker is full and this gateway's client holds more than its share. Its
    /// streams get only the bytes that a reader is waiting for, so the gateway should refuse new
    /// ones. No event tells of a change.
    pub fn is_over_memory_share(&self) -> bool {
        self.holdings.restraint == Restraint::OverShare
    }

    /// Server: whether this stream's bytes have been refused for memory since the last call, while
    /// another's reader waits. A stock client repeats them, so its other streams hardly get a turn.
    pub fn holds_up_session(&mut self, id: StreamId) -> bool {
        self.streams.take_hindrance(id)
    }

    /// Server: says whether this stream's reader passes its bytes to someone who has yet to take
    /// earlier ones. While memory is full, the room that is left goes to the other streams.
    pub fn set_reader_behind(&mut self, id: StreamId, is_behind: bool) {
        self.streams.set_reader_behind(id, is_behind);
    }

    /// Server: whether the worker is nearly full, so that a gateway or a lasting stream should make no
    /// buffer larger. The session's streams then take little from their writers. No event tells of a change.
    pub fn is_memory_tight(&self) -> bool {
        self.streams.is_tight()
    }

    pub(crate) fn set_restraint(&mut self, restraint: Restraint) {
        if std::mem::replace(&mut self.holdings.restraint, restraint) != restraint {
            self.streams.set_narrow(restraint != Restraint::None);
        }
    }

    pub(crate) fn set_intake(&mut self, intake: Intake) {
        if std::mem::replace(&mut self.holdings.intake, intake) != intake {
            self.streams.set_leeway(match intake {
                Intake::AskedNewOrBusy => Leeway::Bursts,
                Intake::AskedOrNew | Intake::Asked => Leeway::Steps,
                Intake::All | Intake::AwaitedUploads | Intake::Awaited => Leeway::Any,
            });
        }
    }

    /// Whether this gateway's session has been refused one stream's bytes while another's reader waited.
    pub(crate) fn starves_a_reader(&self) -> bool {
        self.holdings.starves_a_reader && self.closing.is_none()
    }

    pub(super) fn takes_all(&self) -> bool {
        self.holdings.intake == Intake::All
    }

    pub(crate) fn application_bytes(&self) -> usize {
        self.holdings.application_bytes as usize
    }

    /// Server: who answers for this session.
    pub fn account(&self) -> Account {
        if self.confirmed {
            self.holdings.account
        } else {
            Account::Stranger
        }
    }

    /// The memory that it holds beyond an idle session's.
    pub fn held_bytes(&self) -> usize {
        let sum = self.footprint();
        sum.unread + sum.in_transit + sum.standing
    }

    /// Everything that the peer can make grow.
    #[inline]
    pub(crate) fn footprint(&self) -> Footprint {
        let mut sum = self.streams.footprint();
        sum.in_transit += self.data.allocated() + self.application_bytes();
        sum.standing += self.handshake.as_ref().map_or(0, |it| it.allocated())
            + size_of_val(self.client_chain())
            + self.client_chain().iter().map(|it| it.len()).sum::<usize>()
            + self.lasting_bytes()
            + (usize::from(self.holdings.upload_kib) << 10)
            + self.peer_ids.allocated()
            + self.gate.allocated();
        if let Paths::Server(paths) = &self.paths {
            sum.standing += paths.allocated();
        }
        sum
    }

    /// Whether no packet has come since before `time`.
    pub(crate) fn is_unheard_since(&self, time: Time) -> bool {
        self.data.received.silence(time) > 0
    }

    /// For a session that no application holds. Once closed, it lingers only to repeat its close.
    pub(crate) fn discard_if_closed(&mut self) {
        if self.closing.is_some() {
            self.streams.discard_all();
            self.identity.client_chain = None;
        }
    }

    pub(crate) fn is_evicted(&self) -> bool {
        self.holdings.is_evicted
    }

    /// Closes the session and drops what it holds, but for the acknowledged bytes that are in order.
    pub(crate) fn evict(&mut self, now: Time) {
        let error = ErrorCode::CONNECTION_REFUSED.because("over the server's memory budget");
        if self.confirmed {
            self.fail(now, error);
        } else {
            self.abandon(now, crate::CloseReason::Transport(error));
        }
        self.handshake = None;
        // A gateway goes on passing what has arrived to its service.
        if !matches!(self.holdings.account, Account::Gateway(_)) {
            self.holdings.application_bytes = 0;
        }
        self.holdings.upload_kib = 0;
        self.holdings.is_evicted = true;
        self.streams.discard_unordered();
    }
}
