//! Messages between nodes: postcard, under a tunnel header whose MAC covers all of it.
//!
//! A reader ignores what follows a message, so a new field goes
//! after the last one of its body. A new variant goes at the end of its enum, and older nodes drop
//! it. Any other change needs a new [`VERSION`].

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use homing_route::tunnel::{HEADER_LEN, Header, TunnelKey};
use serde::{Deserialize, Deserializer, Serialize};

use crate::admin::{Applications, Request, Response};
use crate::epoch::EpochNews;
use crate::share::Loads;
use crate::{Fingerprint, Region, Report, SecretUse, Serves, State, Takers, Zone};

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
    Bridge(BridgeBeat),
    /// Follows a heartbeat to another balancer, in a fleet that has pools.
    Offers(Offers),
    /// Comes before the answer to a bridge that may be of a pool, and shows that its sender knows of pools.
    Neighbours(Neighbours),
    /// A backend's or balancer's heartbeat that lacks a field which cf46680e sends. It is never sent.
    #[serde(skip)]
    Outdated,
}

/// The places of [`Body::Backend`] and [`Body::Balancer`].
const HEARTBEATS: [u32; 2] = [1, 2];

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
    /// The age of its application's [`Note`](crate::note::Note).
    pub note_age_ms: Option<u32>,
    /// It is so impaired that it admits nobody.
    pub is_holding: bool,
    /// It keeps the place of a field that the release before reads. It is sent empty, and never read.
    pub vacant: Option<u32>,
    /// A bit for each of `workers`, from the lowest, which is set if it refuses some address.
    pub refusers: u32,
    #[serde(deserialize_with = "unless_absent")]
    pub region: Option<Region>,
    #[serde(deserialize_with = "unless_absent")]
    pub applications: Option<Applications>,
    #[serde(deserialize_with = "unless_absent")]
    pub pools: Option<Membership>,
}

/// What a backend that names addresses adds to its heartbeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Membership {
    pub serves: Serves,
    /// A bit for each of the heartbeat's workers, from the lowest, which is set if it only says that it is full.
    pub has_room: u32,
    /// A sidecar's server has had the old secret's key for this epoch, and may take the new one's only with the next.
    pub outworn_epoch: Option<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct BridgeBeat {
    pub report: Report,
    #[serde(deserialize_with = "unless_absent")]
    pub entrance: Option<Entrance>,
}

/// The public address that a bridge stands for, and the ports from which it sends its phones' datagrams.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entrance {
    pub public: SocketAddr,
    pub ports: Vec<u16>,
    /// It uses only balancers that know of pools, so it needs [`Neighbours`] even if there are none.
    pub is_of_a_pool: bool,
}

/// The addresses that backends name at a bridge's port, each by its [`tag`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Neighbours {
    /// Every backend of the bridge's pool serves these too.
    pub own: Vec<Tag>,
    pub foreign: Vec<Tag>,
}

pub(crate) type Tag = [u8; 4];

/// It is so short that all of a fleet's fit in one message. An IPv4 address is its own, and any other's is its FNV-1a.
pub(crate) fn tag(ip: IpAddr) -> Tag {
    let add = |hash: u32, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193);
    match ip.to_canonical() {
        IpAddr::V4(ip) => ip.octets(),
        IpAddr::V6(ip) => ip.octets().into_iter().fold(0x811c_9dc5, add).to_be_bytes(),
    }
}

/// A balancer's offer for each pool. One with more than a [`PAGE`] of them sends several.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Offers {
    /// For the addresses that no backend names. Only the first page has it.
    pub rest: Option<Offer>,
    pub named: Vec<(SocketAddr, Offer)>,
}

impl BackendBeat {
    /// A balancer of cf46680e would give these workers any address's sessions. It takes them for full,
    /// and so passes new sessions to a balancer that can offer better, which knows of pools.
    pub fn only_for(mut self, serves: &Serves, outworn_epoch: Option<u32>) -> Self {
        if !serves.is_all() {
            let mut has_room = 0;
            for (at, news) in self.workers.iter_mut().enumerate() {
                if matches!(news.state, State::Ready | State::Impaired) {
                    (news.state, has_room) = (State::Full, has_room | 1 << at);
                }
            }
            let serves = serves.clone();
            self.pools = Some(Membership {
                serves,
                has_room,
                outworn_epoch,
            });
        }
        self
    }

    /// The workers as they really are.
    pub fn workers(&self) -> impl Iterator<Item = WorkerNews> {
        let has_room = self.pools.as_ref().map_or(0, |it| it.has_room);
        self.workers.iter().zip(0..).map(move |(news, at)| {
            let state = match has_room.checked_shr(at).is_some_and(|it| it & 1 == 1) {
                true if news.is_impaired => State::Impaired,
                true => State::Ready,
                false => news.state,
            };
            WorkerNews { state, ..*news }
        })
    }

    pub fn serves(&self) -> Serves {
        (self.pools.as_ref()).map_or_else(Serves::default, |it| it.serves.clone())
    }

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
    /// The best for any pool.
    pub offer: Offer,
    /// The age of the latest note of the backends that it hears. An answer also counts those that its peers hear.
    pub note_age_ms: Option<u32>,
    /// How many workers it reaches by any way, and how many it knows of. Only backends of cf46680e use it.
    pub workers_reached: (u32, u32),
    /// It keeps the place of a field that the release before reads. It is sent empty, and never read.
    pub vacant: Option<[u32; 2]>,
    #[serde(deserialize_with = "unless_absent")]
    pub region: Option<Region>,
    /// Only to a backend that names a region: the ready workers of that region.
    #[serde(deserialize_with = "unless_absent")]
    pub ready_in_region: Option<Loads>,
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

/// For a last field, which a message of cf46680e lacks.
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
    /// The workers of the other backends that serve all of its addresses.
    pub others: Takers,
    /// Those of them that are ready, and its own that are.
    pub ready: Loads,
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
        let bytes = payload.strip_prefix(&[VERSION])?;
        match postcard::from_bytes(bytes) {
            Err(postcard::Error::DeserializeUnexpectedEnd) => {
                let (from, stamp, serial, echo, kind) = postcard::from_bytes(bytes).ok()?;
                HEARTBEATS.contains(&kind).then_some(Self {
                    from,
                    stamp,
                    serial,
                    echo,
                    body: Body::Outdated,
                })
            }
            parsed => parsed.ok(),
        }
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
