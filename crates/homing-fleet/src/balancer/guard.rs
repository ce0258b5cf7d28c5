//! Keeps a flood at one connection ID from reaching that ID's worker.
//!
//! For a busy ID, old copies of a packet are dropped and young ones are capped.

use std::hash::BuildHasher;
use std::net::SocketAddr;

use homing_quic::Time;
use rand_chacha::rand_core::RngCore;
use rustc_hash::FxBuildHasher;
use siphasher::sip::SipHasher13;

/// Time passes in windows of 2^17 µs, about 131 ms.
const WINDOW_SHIFT: u32 = 17;
/// An ID is busy after this many packets in a window.
const BUSY: u32 = 32;
/// For this long after a packet is first seen, a copy may be the phone's own, outrun by a forger's.
const YOUNG_WINDOWS: u32 = 6;
const COPIES: u32 = 16;

pub(super) struct Guard {
    key: [u8; 16],
    /// Each ID's window, and its packets in that window.
    ids: Vec<(u32, u32)>,
    /// Each packet's hash, the window when it was first seen, and its copies.
    packets: Vec<(u64, u32, u32)>,
}

impl Guard {
    pub fn new(rng: &mut impl RngCore) -> Self {
        let mut key = [0; 16];
        rng.fill_bytes(&mut key);
        Self {
            key,
            ids: vec![(0, 0); 1 << 12],
            packets: vec![(0, 0, 0); 1 << 15],
        }
    }

    pub fn admit(&mut self, now: Time, id: &[u8], _source: SocketAddr, packet: &[u8]) -> bool {
        let window = (now.as_micros() >> WINDOW_SHIFT) as u32;
        let id = &mut self.ids[FxBuildHasher.hash_one((self.key, id)) as usize % (1 << 12)];
        *id = (window, if id.0 == window { id.1 + 1 } else { 1 });
        if id.1 <= BUSY {
            return true;
        }
        let hash = SipHasher13::new_with_key(&self.key).hash(packet);
        let seen = &mut self.packets[hash as usize % (1 << 15)];
        if seen.0 != hash {
            *seen = (hash, window, 0);
        }
        seen.2 += 1;
        window - seen.1 <= YOUNG_WINDOWS && seen.2 <= COPIES
    }
}
