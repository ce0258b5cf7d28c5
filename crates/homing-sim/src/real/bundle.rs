//! Phones' datagrams between machines: many in one, each with its virtual IP.
//!
//! A bundle starts with a [`Stamp`]. An entry is the IP (4 bytes), the shard (2), the balancer (2), the length (2) and the datagram.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use homing_udp::{Envelope, SendBatch};

use super::weather::Stamp;

/// How long a datagram waits for company. Links between machines are short of packets, not bytes.
const WAIT: Duration = Duration::from_millis(2);
const ENTRY_HEADER_LEN: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry<'a> {
    pub ip: Ipv4Addr,
    pub shard: u16,
    pub balancer: u16,
    pub datagram: &'a [u8],
}

impl Entry<'_> {
    pub fn append_to(&self, bytes: &mut Vec<u8>) {
        bytes.extend(self.ip.octets());
        bytes.extend(self.shard.to_be_bytes());
        bytes.extend(self.balancer.to_be_bytes());
        bytes.extend((self.datagram.len() as u16).to_be_bytes());
        bytes.extend(self.datagram);
    }
}

/// The entries that wait for one peer.
pub struct Bundle {
    to: Envelope,
    limit: usize,
    bytes: Vec<u8>,
    /// It gives the time of the first entry.
    stamp: Stamp,
}

impl Bundle {
    /// `mtu` is the largest IP packet that reaches `to`.
    pub fn new(to: SocketAddrV4, mtu: u16) -> Self {
        let (to, limit) = (Envelope::to(to.into()), usize::from(mtu) - 28 - Stamp::LEN);
        Self {
            to,
            limit,
            bytes: Vec::new(),
            stamp: Stamp {
                number: 0,
                sent: Duration::ZERO,
            },
        }
    }

    pub fn push(&mut self, now: Duration, entry: Entry, out: &mut SendBatch) {
        if self.bytes.len() + ENTRY_HEADER_LEN + entry.datagram.len() > self.limit {
            self.close(out);
        }
        if self.bytes.is_empty() {
            self.stamp.sent = now;
        }
        entry.append_to(&mut self.bytes);
    }

    /// Hands over the bundle if its first entry has waited long enough.
    pub fn close_if_due(&mut self, now: Duration, out: &mut SendBatch) {
        if now >= self.stamp.sent + WAIT {
            self.close(out);
        }
    }

    fn close(&mut self, out: &mut SendBatch) {
        if !self.bytes.is_empty() {
            out.push(self.to, &[&self.stamp.to_bytes(), &self.bytes]);
            self.stamp.number += 1;
            self.bytes.clear();
        }
    }
}

/// A bundle's entries, up to the first that is cut short.
pub fn entries(mut bundle: &[u8]) -> impl Iterator<Item = Entry<'_>> {
    std::iter::from_fn(move || {
        let (&[a, b, c, d, s0, s1, n0, n1, l0, l1], rest) = bundle.split_first_chunk()?;
        let datagram;
        (datagram, bundle) = rest.split_at_checked(u16::from_be_bytes([l0, l1]).into())?;
        Some(Entry {
            ip: Ipv4Addr::new(a, b, c, d),
            shard: u16::from_be_bytes([s0, s1]),
            balancer: u16::from_be_bytes([n0, n1]),
            datagram,
        })
    })
}
