//! What an operator can ask of a node. Only a holder of the fleet secret gets an answer.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::OnceLock;

use homing_route::BackendRange;
use homing_route::tunnel::{Header, Kind, TunnelKeys};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use crate::keys::Keys;
use crate::message::{Body, Message, Stamp};
use crate::{Fingerprint, Report, Secrets, Serves, Wait};

/// An application's answer travels in at most 255 parts of this size.
pub(crate) const PART_BYTES: usize = 1200;

/// The running program's answer to [`Request::Version`]. Set it before any node starts.
pub static PROGRAM_VERSION: OnceLock<&str> = OnceLock::new();

/// Each is safe to repeat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Of any node.
    Status,
    /// Of a balancer: a page of the nodes that it knows, itself included, in order of address.
    Nodes { after: Option<SocketAddr> },
    /// Of a balancer: leave epoch `from`, unless the fleet has left it already.
    Rotate { from: u32 },
    /// Of any node. Asking one worker drains its whole backend.
    Drain,
    /// Of any node.
    Version,
    /// Of any worker: a question for its backend's application.
    Ask(Vec<u8>),
    /// Of a balancer: whether the last that it heard of this other one was that it was stopping.
    Goodbye { of: SocketAddr },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    Status(Status),
    Nodes {
        nodes: Vec<NodeStatus>,
        /// Ask again with this as `after`, until it is `None`.
        next: Option<SocketAddr>,
        /// One for each of `nodes`, whose own form cf46680e fixes. An [`Exchange`] moves them there.
        #[serde(deserialize_with = "crate::message::unless_absent")]
        details: Vec<Details>,
        /// Some nodes that are older than cf46680e, and so get no sessions. Every page has the same.
        #[serde(deserialize_with = "crate::message::unless_absent")]
        outdated: Vec<SocketAddr>,
        /// The public addresses that backends have named in the last ten minutes. Only the last page has them.
        #[serde(deserialize_with = "crate::message::unless_absent")]
        pools: Vec<SocketAddr>,
    },
    Rotated {
        epoch: u32,
    },
    /// Nothing has changed, and nothing will unless the request is made again.
    Waiting(Wait),
    Draining,
    /// A worker was asked what only a balancer can answer.
    NotABalancer,
    Version(Option<String>),
    /// The node has no application that answers questions.
    NoApplication,
    /// An [`Exchange`] joins these into an `Answer`, or into `Nodes`.
    Part {
        index: u8,
        count: u8,
        bytes: Vec<u8>,
    },
    Answer(Vec<u8>),
    Goodbye {
        millis_ago: Option<u32>,
        /// That of the process which said it.
        #[serde(deserialize_with = "crate::message::unless_absent")]
        run: Option<u64>,
    },
}

impl Response {
    /// A long answer, which is cut off at 300 kB.
    pub(crate) fn parts(answer: &[u8]) -> impl Iterator<Item = Self> {
        let mut parts = answer.chunks(PART_BYTES);
        let count = parts.len().clamp(1, u8::MAX.into()) as u8;
        (0..count).map(move |index| Self::Part {
            index,
            count,
            bytes: parts.next().unwrap_or_default().to_vec(),
        })
    }

    pub(crate) fn version() -> Self {
        Self::Version(PROGRAM_VERSION.get().map(|it| it.to_string()))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub address: SocketAddr,
    pub report: Report,
    pub epoch_age_secs: u32,
    /// On a balancer, why a rotation asked for now would wait.
    pub rotation_waits: Option<Wait>,
    /// A worker whose sessions are still safe may have been silent for all of this balancer's life.
    pub has_just_started: bool,
}

/// A balancer or a backend, as a balancer last heard it. A backend's report sums its workers', and
/// where they differ the laggard shows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub address: SocketAddr,
    pub report: Report,
    /// The report's age.
    pub silent_millis: u32,
    /// It is not heard, or one of its workers is not.
    pub suspect: bool,
    #[serde(skip)]
    pub details: Details,
}

/// What a balancer knows of a node beside its report. One of cf46680e gives the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Details {
    /// Tells one process of a balancer from the next at the same address.
    pub run: Option<u64>,
    /// Each of a backend's workers that takes sessions refuses some address, which has its whole share there.
    pub refuses_some: bool,
    /// It is so impaired that it admits nobody.
    pub is_holding: bool,
    pub applications: Option<Applications>,
    /// A backend's addresses, or the one that a bridge stands for.
    pub serves: Serves,
}

/// Stands for the ALPN protocols that a backend accepts, in any order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Applications([u8; 4]);

impl Applications {
    pub(crate) fn of(protocols: &[Vec<u8>]) -> Self {
        let hashes = protocols
            .iter()
            .map(|it| SipHasher13::new().hash(it) as u32);
        let distinct = std::collections::BTreeSet::from_iter(hashes);
        Self(
            distinct
                .into_iter()
                .fold(0, u32::wrapping_add)
                .to_le_bytes(),
        )
    }
}

/// One request to one node. Send [`Exchange::datagrams`], and again whenever
/// [`Exchange::receive`] says so or some 200 ms pass without an answer.
///
/// The node first answers with a reading of its clock, and acts only on a request that echoes a
/// recent one. So a recorded request is worth nothing later, or at another node.
pub struct Exchange {
    keys: TunnelKeys,
    request: Request,
    stamp: Stamp,
    echo: Stamp,
    /// The parts that have come of the latest answer, and its stamp. A repeat may be answered differently.
    parts: (Stamp, BTreeMap<u8, Vec<u8>>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Progress {
    /// The datagram brought nothing to act on.
    Pending,
    SendAgain,
    Done(Response),
}

impl Exchange {
    /// `nonce` must be random, and new for each exchange.
    pub fn new(secrets: &Secrets, request: Request, nonce: u64) -> Self {
        Self {
            keys: TunnelKeys {
                current: secrets.old.tunnel_key(),
                other: secrets.new.as_ref().map(|new| new.tunnel_key()),
            },
            request,
            stamp: Stamp {
                run: nonce | 1,
                micros: nonce,
            },
            echo: Stamp::default(),
            parts: Default::default(),
        }
    }

    /// The request, once under each secret held.
    pub fn datagrams(&self) -> Vec<Vec<u8>> {
        let message = Message {
            from: None,
            stamp: self.stamp,
            serial: 1,
            echo: self.echo,
            body: Body::Request(self.request.clone()),
        };
        let keys = std::iter::once(self.keys.current).chain(self.keys.other);
        keys.map(|key| message.seal(&key, 0)).collect()
    }

    pub fn receive(&mut self, datagram: &[u8]) -> Progress {
        let answer = Header::open(&self.keys, datagram)
            .ok()
            .filter(|(header, _)| header.kind == Kind::Control)
            .and_then(|(_, payload)| Message::parse(payload))
            .filter(|message| message.echo == self.stamp);
        match answer.map(|message| (message.stamp, message.body)) {
            Some((
                stamp,
                Body::Response(Response::Part {
                    index,
                    count,
                    bytes,
                }),
            )) => {
                let (latest, parts) = &mut self.parts;
                if std::mem::replace(latest, stamp) != stamp {
                    parts.clear();
                }
                parts.insert(index, bytes);
                if parts.len() < count.into() {
                    return Progress::Pending;
                }
                let whole = Vec::from_iter(parts.values().flatten().copied());
                match self.request {
                    Request::Nodes { .. } => postcard::from_bytes(&whole)
                        .map_or(Progress::Pending, |it| Progress::Done(with_details(it))),
                    _ => Progress::Done(Response::Answer(whole)),
                }
            }
            Some((_, Body::Response(response))) => Progress::Done(response),
            Some((stamp, Body::Challenge { .. })) => {
                if std::mem::replace(&mut self.echo, stamp).run == stamp.run {
                    Progress::Pending
                } else {
                    Progress::SendAgain
                }
            }
            _ => Progress::Pending,
        }
    }
}

fn with_details(mut response: Response) -> Response {
    if let Response::Nodes { nodes, details, .. } = &mut response {
        for (node, details) in nodes.iter_mut().zip(details.drain(..)) {
            node.details = details;
        }
    }
    response
}

/// What a connection ID holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DecodedId {
    pub worker: SocketAddr,
    pub incarnation: u32,
    pub counter: u32,
    pub epoch: u32,
    pub secret: Fingerprint,
}

/// Opens an ID as a balancer in `epoch` would. `None` if that balancer would not route it.
pub fn decode_id(
    secrets: &Secrets,
    range: &BackendRange,
    epoch: u32,
    id: &[u8],
) -> Option<DecodedId> {
    let decoded = Keys::new(secrets.clone(), epoch).ids.decode(id, range)?;
    Some(DecodedId {
        worker: range.expand(decoded.id.owner.worker),
        incarnation: decoded.id.owner.incarnation,
        counter: decoded.id.counter,
        epoch: decoded.attempt.epoch(decoded.label, epoch)?,
        secret: secrets
            .fingerprints()
            .nth((decoded.attempt.second_secret != secrets.uses_new).into())?,
    })
}
