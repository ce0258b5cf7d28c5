//! Lets an upload's datagrams wait for each other, so that they cross the kernel as one run.
//!
//! A phone's link spaces them a millisecond or two apart, and each would cost the balancer and its
//! worker a trip through the kernel. Nobody waits on any but the last. `journal/fewer-cores.md`
//! has the figures.

use std::net::SocketAddr;
use std::time::Duration;

use homing_fleet::Time;
use homing_udp::Class;
use rustc_hash::FxHashMap;

/// How often the datagrams that have waited leave.
fn every() -> Duration {
    static V: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var("H").map_or(8, |v| v.parse().unwrap()));
    Duration::from_millis(*V)
}

/// A convoy has room for this many senders. The datagrams of any more leave at once.
const SENDERS: usize = 1024;

#[derive(Default)]
pub(crate) struct Convoy {
    /// Who has sent a full datagram lately.
    senders: FxHashMap<SocketAddr, Sender>,
    leaves: Option<Time>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Sender {
    /// None of its datagrams is waiting.
    Streaming,
    Waiting,
}

impl Convoy {
    /// When the waiting datagrams must leave, if any sender is known.
    pub fn leaves(&self) -> Option<Time> {
        self.leaves
    }

    /// Whether this datagram should wait. A sender's first never does, so neither does a move or
    /// a single message. A small one waits only to stay behind its sender's earlier ones.
    #[inline]
    pub fn takes(&mut self, now: Time, from: SocketAddr, datagram: &[u8]) -> bool {
        let is_bulk = Class::of(datagram) == Class::Bulk;
        if let Some(sender) = self.senders.get_mut(&from) {
            if is_bulk {
                *sender = Sender::Waiting;
            }
            return *sender == Sender::Waiting;
        }
        if is_bulk && self.senders.len() < SENDERS && !every().is_zero() {
            self.senders.insert(from, Sender::Streaming);
            self.leaves.get_or_insert(now + every());
        }
        false
    }

    /// The waiting datagrams have left. A sender that had none among them is forgotten.
    pub fn depart(&mut self, now: Time) {
        self.senders
            .retain(|_, sender| std::mem::replace(sender, Sender::Streaming) == Sender::Waiting);
        self.leaves = (!self.senders.is_empty()).then(|| now + every());
    }
}
