//! Phones' packets that wait for the verdict on a worker whose port is reported closed.
//!
//! A reset can only answer a packet, and a phone whose last was a bare acknowledgement sends no other
//! for many seconds. A held packet has not been sent on, so its worker has spent none of its credit (P6).

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::net::{SocketAddr, SocketAddrV4};
use std::time::Duration;

use homing_quic::Time;
use homing_route::ID_LEN;
use homing_route::tunnel::Header;

/// A thread holds at most this many, which is 3 MB of full packets.
const MOST: usize = 2048;

/// A packet that has waited for longer is dropped, since its phone may have left that address.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// The first packet under each ID from each address.
#[derive(Default)]
pub(super) struct Held(BTreeMap<([u8; ID_LEN], SocketAddr), Packet>);

pub(super) struct Packet {
    pub came: Time,
    pub worker: SocketAddrV4,
    pub header: Header,
    /// Room for the tunnel's header, and then the phone's datagram.
    pub buffer: Vec<u8>,
}

impl Held {
    /// Returns false if it has such a packet already, or no room.
    #[cold]
    pub fn hold(&mut self, id: [u8; ID_LEN], packet: Packet) -> bool {
        let has_room = self.0.len() < MOST;
        match self.0.entry((id, packet.header.client)) {
            Entry::Vacant(entry) if has_room => _ = entry.insert(packet),
            _ => return false,
        }
        true
    }

    /// Takes out the packets of the workers that are no longer `closed`.
    pub fn release(&mut self, now: Time, closed: impl Fn(SocketAddrV4) -> bool) -> Vec<Packet> {
        self.0.retain(|_, packet| now - packet.came <= LONGEST_WAIT);
        let settled = self.0.extract_if(.., |_, packet| !closed(packet.worker));
        settled.map(|(_, packet)| packet).collect()
    }
}
