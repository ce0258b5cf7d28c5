//! The things that a scenario makes happen at set times.

use std::time::Duration;

use rand::Rng;

use super::{Conditions, GroupId, MoveKind, NetworkId, Range};

#[derive(Clone, Debug, PartialEq)]
pub struct Event {
    pub at: Duration,
    pub kind: EventKind,
}

/// Shards play the first four kinds; engines play the rest.
#[derive(Clone, Debug, PartialEq)]
pub enum EventKind {
    Storm(Storm),
    Burst(Burst),
    Network(NetworkChange),
    Attack(Attack),
    Fault(Fault),
    Add { role: Role, count: u32 },
    RotateKey,
    ReplaceSecret(SecretChange),
}

/// An operator replaces the fleet secret by the runbook.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SecretChange {
    /// Between installing a file on one machine and on the next.
    pub stagger: Duration,
    /// Between retiring the old secret and installing that file.
    pub wait: Duration,
    /// A machine that is down misses its file, and comes back with the one that it had.
    pub skips_the_down: bool,
}

/// Many phones move once.
#[derive(Clone, Debug, PartialEq)]
pub struct Storm {
    pub group: GroupId,
    /// From 0 to 1.
    pub share: f64,
    pub over: Duration,
    pub kind: MoveKind,
    /// `None` picks a network as a steady move does.
    pub to: Option<NetworkId>,
}

/// Many phones get one extra message.
#[derive(Clone, Debug, PartialEq)]
pub struct Burst {
    pub group: GroupId,
    /// From 0 to 1.
    pub share: f64,
    pub over: Duration,
    pub kind: BurstKind,
    pub size: Range<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BurstKind {
    Photo,
    Update,
}

/// A network's conditions change for a while.
#[derive(Clone, Debug, PartialEq)]
pub struct NetworkChange {
    pub network: NetworkId,
    /// The network's own conditions with the event's values laid over them.
    pub conditions: Conditions,
    /// Whether the event sets `rtt`, which every path then draws afresh.
    pub redraws_rtt: bool,
    /// How long the conditions take to get there.
    pub ramp: Duration,
    /// `None` is the rest of the run.
    pub lasts: Option<Duration>,
}

/// Hostile packets at the public address.
#[derive(Clone, Debug, PartialEq)]
pub struct Attack {
    pub kind: AttackKind,
    /// Packets a second.
    pub rate: f64,
    pub lasts: Duration,
    /// How many forged addresses; at least 1.
    pub addresses: u32,
    /// The network whose shared IPs the forged addresses use.
    pub network: Option<NetworkId>,
    /// Whose packets are copied. `None` is all phones.
    pub group: Option<GroupId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AttackKind {
    /// A copy of a packet that reached the router in the last 5 seconds.
    Replay,
    /// A copy that arrives before the original.
    Race,
    /// A copy in place of the original.
    Rewrite,
    /// A replay with one byte changed, or cut short.
    Tamper,
    /// Random bytes.
    Junk,
    /// The first packet of a session that is never followed up.
    Connect,
}

/// Something goes wrong in the fleet.
#[derive(Clone, Debug, PartialEq)]
pub struct Fault {
    pub kind: FaultKind,
    pub target: Target,
    /// The number of the first node hit.
    pub first: u32,
    pub count: u32,
    /// The time between hitting one node and the next.
    pub stagger: Duration,
    /// How long each stays down (from its exit), frozen or cut off. `None` is the rest of the run.
    pub lasts: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FaultKind {
    Kill { disk: Disk },
    Stop { disk: Disk, grace: Duration },
    Pause,
    Cut { from: CutFrom },
    Degrade(Degradation),
}

/// What a node that is up and unwell does to its traffic with other nodes, each way.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Degradation {
    pub delay: Duration,
    /// From 0 to 1.
    pub loss: f64,
}

impl Degradation {
    /// The delay of a datagram that meets all of these, or `None` if one loses it.
    pub fn cross<'a>(
        all: impl IntoIterator<Item = &'a Self>,
        random: &mut impl Rng,
    ) -> Option<Duration> {
        let cross = |it: &Self| (!random.random_bool(it.loss)).then_some(it.delay);
        all.into_iter().map(cross).sum()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    Nodes(Role),
    /// Whatever hands out keys and membership. Homing has no such thing, so nothing happens.
    Config,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Role {
    Balancer,
    Backend,
    Bridge,
}

/// What a restarted node finds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    /// All that it had written.
    Kept,
    /// Only what an operator installs.
    Empty,
    /// Its files as they were at time 0.
    Old,
}

/// Which of a node's traffic is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CutFrom {
    All,
    /// Its exchange of keys and membership; session traffic still flows.
    Config,
    /// A backend's traffic with the balancer of this number.
    Balancer(u32),
    /// Its traffic with the nodes that have no such cut. Phones still reach it.
    Rest,
    /// What other nodes send to it.
    Inbound,
    /// The same, and its machine reports the port closed.
    InboundRejected,
    /// What it sends to other nodes.
    Outbound,
}
