//! Messages between nodes: postcard, under a tunnel header whose MAC covers all of it.
//!
//! New variants go at the end of an enum, and older nodes drop them. New fields go in [`Extras`],
//! which follows the message, and which release 0.1 ignores. Any other change needs a new
//! [`VERSION`].

use std::net::{IpAddr, SocketAddr, SocketAddrV4};

use homing_route::tunnel::{HEADER_LEN, Header, TunnelKeys};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use crate::admin::{Request, Response};
use crate::epoch::EpochNews;
use crate::note::Keeping;
use crate::roll::Told;
use crate::{Fingerprint, Neighbours, Note, Report, State};

const VERSION: u8 = 1;

/// The most entries in a message's list, which keeps it within 1,280 bytes even over IPv6.
pub(crate) const PAGE: usize = 36;

/// The most incarnations of other workers that a worker is told to leave alone.
pub(crate) const MAX_NAMESAKES: usize = 16;

/// A reading of one process's clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    /// Drawn at random when the process starts.
    pub run: u64,
    pub micros: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Message {
    /// Under the MAC, unlike the datagram's source. An operator's tool has none.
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
    Beat(Box<Beat>),
    /// Asks another balancer what it knows of some workers.
    Inquiry(Vec<Suspect>),
    /// What the sender knows of some workers, in answer to an inquiry or after a verdict of its own.
    Testimony(Vec<Finding>),
    Request(Request),
    Response(Response),
    /// The secret that this message is sealed under has been retired.
    Retired,
    /// Workers in doubt, each with the milliseconds that its process has left to be heard again.
    Speaking(Vec<(SocketAddr, u32)>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Beat {
    pub report: Report,
    pub news: EpochNews,
    /// The sender has served before: in this run, or by its state file. Only release 0.1 reads this.
    pub veteran: bool,
    /// Some balancers that the sender hears.
    pub balancers: Vec<SocketAddr>,
    /// The receiver should beat back at once.
    pub urgent: bool,
    /// An incarnation of the receiver that has been declared dead.
    pub condemned: Option<u32>,
    #[serde(skip)]
    pub extras: Extras,
    /// `None` from releases up to 0.2.
    #[serde(skip)]
    pub tail: Option<Tail>,
}

/// The last part of a heartbeat.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tail {
    pub roll: Option<Told>,
    /// From a balancer: it hears too little of the fleet to know what the rest has decided.
    pub out_of_touch: bool,
    /// From a worker: its address as its IDs hold it.
    pub named: Option<SocketAddrV4>,
    /// From a worker: the incarnations that it left after long silences, and that sessions still use.
    pub formers: Vec<u32>,
    /// From a balancer: another, which may be forwarding, is not known to hold its new secret.
    pub awaits_a_peer: bool,
    /// The secrets that lost workers' phones may hold IDs from, and for how many seconds more.
    pub secret_holds: Vec<(Fingerprint, u32)>,
    /// From a worker: no count of the fleet is known to include it.
    pub is_uncounted: bool,
    /// From a worker: it is impaired, whatever else its state has to say.
    pub is_impaired: bool,
    /// From a balancer: it has no way to some worker that it knows to live.
    pub misses_a_worker: bool,
    /// From a worker: it hears a ready balancer that misses none.
    pub hears_a_sound_balancer: bool,
    /// From a balancer: the workers whose reports it has, heard or not.
    pub known: Known,
    /// From a balancer: no phone can hold an ID of a worker that died before it started.
    pub is_veteran: bool,
    /// From a balancer: how many others are draining, or have drained and not yet been seen to stay away.
    pub restarting: u32,
    /// Some incarnations that balancers have heard.
    pub acquaintances: Vec<u32>,
    /// From a balancer: incarnations of other workers, whose IDs name the receiver by another range.
    pub namesakes: Vec<u32>,
    /// From a balancer: it has lost its route to phones, or lacks all that others have lost.
    pub cannot_reply: bool,
    /// From a worker: a note that it wants on the balancer's disk.
    pub awaited: Option<Note>,
    /// From a balancer, in its answer to that.
    pub keeping: Option<Keeping>,
    /// From a balancer: backends that its outlook leaves out may be serving phones beyond a cut.
    pub may_undercount: bool,
    /// From a balancer to another: some addresses that it has lost its route to.
    pub lost_routes: Vec<IpAddr>,
}

/// Tells whether two balancers know the same workers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Known {
    count: u32,
    digest: u32,
}

impl Known {
    pub fn add(&mut self, worker: SocketAddrV4) {
        let bits = u64::from(worker.ip().to_bits()) << 16 | u64::from(worker.port());
        let hash = SipHasher13::new().hash(&bits.to_be_bytes());
        (self.count, self.digest) = (self.count + 1, self.digest ^ hash as u32);
    }

    /// It surely has a worker that `other` lacks.
    pub fn exceeds(self, other: Self) -> bool {
        self != other && self.count >= other.count
    }
}

/// The fields that heartbeats have gained since release 0.1. Its heartbeats read as the default.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Extras {
    /// From a worker, its application's note.
    pub note: Option<Note>,
    /// From a ready balancer to a worker, the rest of the fleet.
    pub outlook: Option<Outlook>,
    /// From a balancer: what it is turning away for want of CPU.
    pub shedding: crate::Shed,
    /// From a balancer to a worker, some public addresses that it can send from.
    pub publics: Option<Vec<SocketAddr>>,
}

/// What a balancer tells a worker of the other workers that it hears.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Outlook {
    pub neighbours: Neighbours,
    pub ready_workers: u32,
    pub impaired_workers: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Suspect {
    pub worker: SocketAddr,
    pub incarnation: u32,
    /// The asker cannot wait for the worker's next heartbeat, so the witness should ask for one.
    pub urgent: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Finding {
    Heard {
        worker: SocketAddr,
        millis_ago: u32,
    },
    Dead {
        worker: SocketAddr,
        incarnation: u32,
    },
}

impl Body {
    fn reports(&mut self) -> Vec<&mut Report> {
        match self {
            Self::Beat(beat) => vec![&mut beat.report],
            Self::Response(Response::Status(status)) => vec![&mut status.report],
            Self::Response(Response::Nodes { nodes, .. }) => {
                nodes.iter_mut().map(|node| &mut node.report).collect()
            }
            _ => Vec::new(),
        }
    }
}

impl Message {
    /// `payload` is what follows an authentic control header.
    pub fn parse(payload: &[u8]) -> Option<Self> {
        let (mut message, rest): (Self, _) =
            postcard::take_from_bytes(payload.strip_prefix(&[VERSION])?).ok()?;
        let ((impaired, mut extras), rest): ((Vec<usize>, Extras), _) =
            postcard::take_from_bytes(rest).unwrap_or_default();
        // Older releases end the trailer sooner, so each later part is read by itself.
        let (greatest, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
        if let Some(Outlook { neighbours, .. }) = &mut extras.outlook {
            (
                neighbours.greatest,
                neighbours.greatest_silent,
                neighbours.greatest_ever,
            ) = greatest;
        }
        let mut reports = message.body.reports();
        for index in impaired {
            reports.get_mut(index)?.state = State::Impaired;
        }
        if let Body::Beat(beat) = &mut message.body {
            beat.extras = extras;
            // Fields that an older sender lacks read as zeros, which are empty, false or absent.
            beat.tail = postcard::from_bytes(&[rest, &[0; 16]].concat()).unwrap_or_default();
        }
        Some(message)
    }

    /// One datagram under each of `keys`.
    ///
    /// Release 0.1 would drop a message with [`State::Impaired`] in it. That state therefore travels
    /// as [`State::Full`], which 0.1 places sessions on in the same way, and the trailer says where.
    pub fn seal(mut self, keys: &TunnelKeys, epoch: u32) -> impl Iterator<Item = Vec<u8>> + use<> {
        let mut impaired = Vec::new();
        for (index, report) in self.body.reports().into_iter().enumerate() {
            if report.state == State::Impaired {
                report.state = State::Full;
                impaired.push(index);
            }
        }
        let (extras, tail) = match &mut self.body {
            Body::Beat(beat) => (std::mem::take(&mut beat.extras), beat.tail.take()),
            _ => (Extras::default(), None),
        };
        let neighbours = extras.outlook.as_ref().map(|it| &it.neighbours);
        let greatest = neighbours.map_or((&None, &None, &None), |it| {
            (&it.greatest, &it.greatest_silent, &it.greatest_ever)
        });
        let mut datagram = Vec::with_capacity(256);
        datagram.resize(HEADER_LEN, 0);
        datagram.push(VERSION);
        let datagram = postcard::to_extend(&(self, impaired, &extras, greatest, tail), datagram)
            .expect("plain data always encodes");
        let keys = std::iter::once(keys.current).chain(keys.other);
        keys.map(move |key| {
            let mut datagram = datagram.clone();
            Header::control(epoch).seal_in_place(&key, &mut datagram);
            datagram
        })
    }
}
