//! P6: an account for each address of the bytes from it and to it, and of who has proved it.

use std::net::SocketAddrV4;
use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{Promise, Results, SessionId};

/// P6: the most that an unvalidated address may be sent, for each byte that came from it.
const AMPLIFICATION: u64 = 3;

/// Our client's own ID is empty, so a reply is matched to its session by trying the keys of those
/// whose packets came from that address. Only this many of the latest are kept.
const SENDERS_KEPT: usize = 64;

#[derive(Default)]
pub(super) struct Addresses(FxHashMap<SocketAddrV4, Account>);

#[derive(Default)]
pub(super) struct Account {
    bytes_in: u64,
    bytes_out: u64,
    /// The attacker sends from here, and no phone does.
    pub forged: bool,
    /// Some session has proved that it hears what is sent here.
    validated: bool,
    /// Oldest first.
    senders: SmallVec<[Sender; 1]>,
}

/// A session whose packets came from an address.
#[derive(Clone, Copy)]
pub(super) struct Sender {
    pub session: SessionId,
    pub validated: bool,
}

impl Addresses {
    pub fn reserve(&mut self, count: usize) {
        self.0.reserve(count);
    }

    pub fn credit(
        &mut self,
        from: SocketAddrV4,
        len: usize,
        forged: bool,
        session: Option<SessionId>,
    ) {
        let account = self.0.entry(from).or_default();
        account.bytes_in += len as u64;
        account.forged = forged;
        if let Some(session) = session {
            account.note_sender(session);
        }
    }

    /// Counts a datagram that the fleet sent, and judges it by P6.
    pub fn debit(
        &mut self,
        at: Duration,
        to: SocketAddrV4,
        len: usize,
        results: &mut Results,
    ) -> &Account {
        let account = self.0.entry(to).or_default();
        account.bytes_out += len as u64;
        let (bytes_in, bytes_out) = (account.bytes_in, account.bytes_out);
        if account.forged {
            let attack = &mut results.attack;
            attack.bytes_out += len as u64;
            attack.worst_ratio = attack
                .worst_ratio
                .max(bytes_out as f64 / bytes_in.max(1) as f64);
        } else {
            results.traffic.datagrams_out += 1;
            results.traffic.bytes_out += len as u64;
        }
        if !account.validated {
            results.check(
                Promise::P6,
                at,
                bytes_out <= AMPLIFICATION * bytes_in,
                || {
                    let kind = if account.forged {
                        "forged"
                    } else {
                        "unvalidated"
                    };
                    format!("{len} bytes to {kind} {to} make {bytes_out} out for {bytes_in} in")
                },
            );
        }
        account
    }

    pub fn validate(&mut self, address: SocketAddrV4, session: SessionId) {
        let account = self.0.entry(address).or_default();
        account.validated = true;
        account.note_sender(session).validated = true;
    }

    /// The sessions whose packets came from an address, latest first.
    pub fn senders(&self, address: SocketAddrV4) -> impl Iterator<Item = Sender> {
        self.0.get(&address).into_iter().flat_map(Account::senders)
    }

    pub fn is_validated(&self, address: SocketAddrV4) -> bool {
        self.0
            .get(&address)
            .is_some_and(|account| account.validated)
    }
}

impl Account {
    /// Latest first.
    pub fn senders(&self) -> impl Iterator<Item = Sender> {
        self.senders.iter().rev().copied()
    }

    fn note_sender(&mut self, session: SessionId) -> &mut Sender {
        let known = self
            .senders
            .iter()
            .rposition(|sender| sender.session == session);
        let sender = match known {
            Some(index) => self.senders.remove(index),
            None => Sender {
                session,
                validated: false,
            },
        };
        if self.senders.len() == SENDERS_KEPT {
            self.senders.remove(0);
        }
        self.senders.push(sender);
        self.senders.last_mut().expect("one was just pushed")
    }
}
