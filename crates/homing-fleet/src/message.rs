//! Messages between nodes: postcard, under a tunnel header whose MAC covers all of it.
//!
//! A reader ignores what follows a message, so a new field goes
//! after the last one of its body. A new variant goes at the end of its enum, and older nodes drop
//! it. Any other change needs a new [`VERSION`].

use std::net::{Ipv4Addr, SocketAddr};

use homing_route::tunnel::{HEADER_LEN, Header, TunnelKey};
use serde::{Deserialize, Deserializer, Serialize};

use crate::admin::{Request, Response};
use crate::epoch::EpochNews;
use crate::share::Pool;
use crate::{Fingerprint, Report, SecretUse, State, Takers, Zone};

const VERSION: u8 = 2;
/// The most entries in a message's list, which keeps it within 1,400 bytes even over IPv6.
pub(crate) const PAGE: usize = 32;

/// A reading of one process's clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    /// Drawn at random when the process starts.
    pub run: u64,
    pub micros: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Message {
    /// Where to answer. It is under the MAC, unlike the datagram's source. An operator's tool has none.
    pub from: Option<SocketAddr>,
    pub stamp: Stamp,
    /// Rises with each message of a run.
    pub serial: u64,
    /// The receiver's latest stamp, which shows that this is no replay.
    pub echo: Stamp,
    pub body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    /// The answer to a message whose echo was stale: it brings a stamp to echo.
    Challenge {
        from_balancer: bool,
    },
    Backend(BackendBeat),
    /// To another balancer, or in answer to a backend or a bridge.
    Balancer(BalancerBeat),
    /// Asks another balancer what it knows of some workers.
    Inquiry(Vec<Life>),
    /// The answer to an inquiry, or the news of a death.
    Testimony(Vec<(Life, Finding)>),
    Request(Request),
    Response(Response),
    /// A bridge's heartbeat.
    Bridge(Report),
}

/// What every heartbeat says of the fleet as a whole.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct News {
    pub epoch_number: u32,
    pub epoch: EpochNews,
    /// The secrets that lost workers' phones may hold IDs from, and for how many seconds more.
    pub secret_holds: Vec<(Fingerprint, u32)>,
    /// Some balancers that the sender hears.
    pub balancers: Vec<SocketAddr>,
}

/// A backend's heartbeat. One with more than a [`PAGE`] of workers sends several.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct BackendBeat {
    pub news: News,
    pub secrets: SecretUse,
    /// The backend's address as its IDs hold it.
    pub named: Ipv4Addr,
    pub worker_count: u16,
    pub workers: Vec<WorkerNews>,
    /// No balancer but this one answers the backend.
    pub has_no_other: bool,
    pub zone: Option<Zone>,
    /// Since this backend last read the ledger, if it ever has.
    #[serde(deserialize_with = "unless_absent")]
    pub ledger_unread_ms: Option<u32>,
    /// It is so impaired that it admits nobody.
    #[serde(deserialize_with = "unless_absent")]
    pub is_holding: bool,
    /// Its wall clock.
    #[serde(deserialize_with = "unless_absent")]
    pub unix_s: Option<u32>,
    /// A bit for each of `workers`, from the lowest, which is set if it refuses some address.
    #[serde(deserialize_with = "unless_absent")]
    pub refusers: u32,
}

impl BackendBeat {
    pub fn refuses_some(&self, port: u16) -> bool {
        let mut places = self.workers.iter().zip(0..u32::BITS);
        self.refusers != 0 && places.any(|(it, at)| it.port == port && self.refusers >> at & 1 == 1)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WorkerNews {
    pub port: u16,
    pub incarnation: u32,
    pub progress: Progress,
    pub state: State,
    /// Whatever else its state has to say.
    pub is_impaired: bool,
    pub busy: bool,
    pub takes_bundles: bool,
    pub weight: u16,
    pub sessions: u32,
    pub oldest_epoch: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Progress {
    Running,
    /// It runs, but nothing has come to its port since it last asked for an answer, or nothing from this balancer.
    Deaf,
    /// Its thread has not run lately.
    Stuck,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct BalancerBeat {
    pub news: News,
    pub report: Report,
    /// Some public addresses that it can send from.
    pub publics: Vec<SocketAddr>,
    /// Its machine has no route to phones, so replies should leave by another.
    pub lacks_route: bool,
    pub takes_bundles: bool,
    /// Only to a backend.
    pub answer: Option<Answer>,
    #[serde(deserialize_with = "unless_absent")]
    pub offer: Offer,
    /// Since a backend that it hears last read the ledger. An answer also counts those that its peers hear.
    #[serde(deserialize_with = "unless_absent")]
    pub ledger_unread_ms: Option<u32>,
    /// How many workers it reaches by any way, and how many it knows of.
    #[serde(deserialize_with = "unless_absent")]
    pub workers_reached: (u32, u32),
    /// The middle two of its own wall clock and its backends'.
    #[serde(deserialize_with = "unless_absent")]
    pub fleet_unix_s: Option<[u32; 2]>,
}

/// The best sort of worker that a balancer can give a new session to, from the worst up. A full worker
/// refuses it, which is better than silence. Hearing nobody says more about the balancer than about the workers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Offer {
    #[default]
    Nothing,
    UnheardAndImpaired,
    Unheard,
    Full,
    Holding,
    CordonedAndImpaired,
    Impaired,
    Cordoned,
    /// It has room, but one address has its whole share. Behind a proxy, that is every phone's.
    RefusesSome,
    Ready,
}

/// For a last field, which an earlier release's message lacks.
pub(crate) fn unless_absent<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    field: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(field).unwrap_or_default())
}

/// What a balancer says to one backend.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Answer {
    /// Its range holds every worker of that heartbeat.
    pub can_route: bool,
    /// The incarnations of that heartbeat that are proved dead.
    pub dead: Vec<u32>,
    /// The other backends' workers.
    pub others: Takers,
    /// All the workers that are ready.
    pub ready: Pool,
}

/// One incarnation of one worker.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Life {
    pub worker: SocketAddr,
    pub incarnation: u32,
}

/// Times are in milliseconds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Finding {
    Dead,
    Unproved {
        /// Since the witness knew it to be in reach, if it ever did.
        reached: Option<u32>,
        /// How long its process has left to be heard again, before a closed port proves anything.
        may_speak: u32,
        /// How much silence the witness has counted.
        counted: u32,
    },
}

impl Message {
    /// `payload` is what follows an authentic control header.
    pub fn parse(payload: &[u8]) -> Option<Self> {
        postcard::from_bytes(payload.strip_prefix(&[VERSION])?).ok()
    }

    pub fn seal(&self, key: &TunnelKey, epoch: u32) -> Vec<u8> {
        let mut datagram = Vec::with_capacity(320);
        datagram.resize(HEADER_LEN, 0);
        datagram.push(VERSION);
        let mut datagram = postcard::to_extend(self, datagram).expect("plain data always encodes");
        Header::control(epoch).seal_in_place(key, &mut datagram);
        datagram
    }
}

#[cfg(test)]
mod tests;
