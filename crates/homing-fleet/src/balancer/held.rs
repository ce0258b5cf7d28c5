//! Phones' packets that wait for the verdict on a worker whose port is reported closed, or whose silence
//! is being voted on again because a balancer has come or gone.
//!
//! A reset can only answer a packet, and a phone whose last was a bare acknowledgement sends no other
//! for many seconds. A held packet has not been sent on, so its worker has spent none of its credit (P6).
//! The same is true of the packets that drew the report, which come back in it.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::net::SocketAddr;
use std::time::Duration;

use homing_quic::Time;
use homing_route::tunnel::{Header, TunnelKeys};
use homing_route::{ID_LEN, Owner};

use super::View;

/// A thread holds at most this many, which is 3 MB of full packets, and this many watches, which is 2 MB.
pub(super) const MOST_PACKETS: usize = 2048;
pub(super) const MOST_WATCHES: usize = 8192;

/// A packet that has waited for longer is dropped, since its phone may have left that address. It
/// covers a verdict that waits for a slow worker's last heartbeats.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

/// A report cuts a long packet short, and its length must be guessed, which takes up to 50 µs. A
/// thread does that this often, and at most `GUESS_BURST` times in a row.
const GUESS_GAP: Duration = Duration::from_millis(1);
const GUESS_BURST: u32 = 128;

pub(super) struct Held {
    most: usize,
    /// One packet under each ID from each address.
    packets: BTreeMap<([u8; ID_LEN], SocketAddr), Packet>,
    /// When the guesses so far would have been made, at their steady rate.
    guessed_until: Time,
}

pub(super) struct Packet {
    pub came: Time,
    pub owner: Owner,
    /// It was quoted in a report and may not be whole, so it can only draw a reset.
    pub came_back: bool,
    pub header: Header,
    /// Room for the tunnel's header, and then the phone's datagram.
    pub buffer: Vec<u8>,
}

impl Held {
    pub fn new(most: usize) -> Self {
        Self {
            most,
            packets: BTreeMap::new(),
            guessed_until: Time::ZERO,
        }
    }

    /// Returns false if it has such a packet already, or no room. One that came back gives way.
    #[cold]
    pub fn hold(&mut self, id: [u8; ID_LEN], packet: Packet) -> bool {
        let has_room = self.packets.len() < self.most;
        match self.packets.entry((id, packet.header.client)) {
            Entry::Vacant(entry) if has_room => _ = entry.insert(packet),
            Entry::Occupied(mut entry) if entry.get().came_back => _ = entry.insert(packet),
            _ => return false,
        }
        true
    }

    /// The header of an authentic tunnel datagram that begins with `quote`.
    pub fn open_quote(&mut self, now: Time, keys: &TunnelKeys, quote: &[u8]) -> Option<Header> {
        if let Ok((header, _)) = Header::open(keys, quote) {
            return Some(header);
        }
        if self.guessed_until - now >= GUESS_GAP * GUESS_BURST {
            return None;
        }
        self.guessed_until = self.guessed_until.max(now) + GUESS_GAP;
        let mut whole = [0; crate::MAX_DATAGRAM];
        whole.get_mut(..quote.len())?.copy_from_slice(quote);
        // The MAC covers the length, and only the start of the payload.
        let mut lengths = (quote.len()..=whole.len()).rev();
        lengths.find_map(|len| Some(Header::open(keys, &whole[..len]).ok()?.0))
    }

    /// Takes out the packets that `view` has settled.
    pub fn release(&mut self, now: Time, view: &View) -> Vec<Packet> {
        (self.packets).retain(|_, packet| now - packet.came <= LONGEST_WAIT);
        let settled = self.packets.extract_if(.., |_, it| match it.came_back {
            true => view.dead.contains(&it.owner),
            false => !view.undecided.contains(&it.owner.worker),
        });
        settled.map(|(_, packet)| packet).collect()
    }
}
