//! Messages between nodes: postcard, under a tunnel header whose MAC covers all of it.
//!
//! New variants go at the end of an enum, and older nodes drop them. Any other change needs a new
//! [`VERSION`].

use std::net::SocketAddr;

use homing_route::tunnel::{HEADER_LEN, Header, TunnelKey};
use serde::{Deserialize, Serialize};

use crate::Report;
use crate::admin::{Request, Response};
use crate::epoch::EpochNews;

const VERSION: u8 = 1;

/// The most entries in a message's list, which keeps it within 1,280 bytes even over IPv6.
pub(crate) const PAGE: usize = 36;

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
    Beat(Beat),
    /// Asks another balancer what it knows of some workers.
    Inquiry(Vec<Suspect>),
    /// Only what the sender knows: it leaves out workers that it does not hear either.
    Testimony(Vec<Finding>),
    Request(Request),
    Response(Response),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Beat {
    pub report: Report,
    pub news: EpochNews,
    /// The sender has served before: in this run, or by its state file.
    pub veteran: bool,
    /// From a balancer, some of the others that it hears. From a worker, some that it knows of.
    pub balancers: Vec<SocketAddr>,
    /// The receiver should beat back at once.
    pub urgent: bool,
    /// An incarnation of the receiver that has been declared dead.
    pub condemned: Option<u32>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Suspect {
    pub worker: SocketAddr,
    pub incarnation: u32,
    /// It is reported closed, or may be at any moment, so the witness should prod the worker.
    pub port_closed: bool,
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

impl Message {
    /// `payload` is what follows an authentic control header.
    pub fn parse(payload: &[u8]) -> Option<Self> {
        postcard::from_bytes(payload.strip_prefix(&[VERSION])?).ok()
    }

    pub fn seal(&self, key: &TunnelKey, epoch: u32) -> Vec<u8> {
        let mut datagram = Vec::with_capacity(192);
        datagram.resize(HEADER_LEN, 0);
        datagram.push(VERSION);
        let mut datagram = postcard::to_extend(self, datagram).expect("plain data always encodes");
        Header::control(epoch).seal_in_place(key, &mut datagram);
        datagram
    }
}
