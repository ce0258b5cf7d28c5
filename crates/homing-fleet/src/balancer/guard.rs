//! Keeps a flood at one connection ID from reaching that ID's worker.
//!
//! A busy ID is watched. One whose packets keep repeating, or keep changing source, is besieged,
//! and only then is anything dropped. The tables are caches of fixed size: an entry that is lost
//! changes how many packets get through, and never where one goes.

use std::hash::BuildHasher;
use std::net::SocketAddr;

use homing_quic::Time;
use rand_chacha::rand_core::RngCore;
use rustc_hash::FxBuildHasher;
use siphasher::sip::SipHasher13;

/// Time passes in windows of 2^17 µs, about 131 ms.
const WINDOW_SHIFT: u32 = 17;

/// A source is recent for one or two moments of 2^15 µs, about 33 ms.
const MOMENT_SHIFT: u32 = 15;

/// An ID is watched after this many packets in a window.
const BUSY: u16 = 16;

/// Repeats and changes of source in a window that start or prolong a siege, if they are also most
/// of the ID's packets.
const STRIKES: u16 = 32;
const SIEGE_WINDOWS: u32 = 16;

/// For this long after a packet is first seen, a copy may be the phone's own, outrun by a forger's.
const YOUNG_WINDOWS: u32 = 6;

/// A besieged ID's allowances for each [`Familiarity`]: copies of one young packet, and packets in a
/// window (from 500 to 4,000 a second).
const COPIES: [u8; 4] = [6, 16, 16, 16];
const PACKETS: [u16; 4] = [64, 128, 128, 512];

/// Copies may not take this much of the strangers' allowance, which is left for new packets.
const KEPT_FOR_NEW: u16 = 32;

/// New packets in a row that make a source [`Familiarity::Original`]. When a siege begins, even old
/// packets are new here, so a replayer manages a few.
const ORIGINAL_RUN: u8 = 4;

/// In place of a source's count, once it has sent an old packet.
const REPLAYER: u8 = u8::MAX;

const IDS: usize = 4096;
const HOMES: usize = 1 << 16;
const RECENT: usize = 8192;
const SEEN_PACKETS: usize = 32768;
const SEEN_SOURCES: usize = 8192;

pub(super) struct Guard {
    key: [u8; 16],
    salt: u64,
    ids: Box<[IdRecord]>,
    /// Tags of the sources that IDs had while they were quiet.
    homes: Box<[u16]>,
    /// The tags of busy IDs' packets.
    recent: Box<[u32]>,
    /// These two are empty until the first siege.
    packets: Vec<Seen>,
    sources: Vec<Seen>,
}

#[derive(Clone, Copy, Default)]
struct IdRecord {
    id: u32,
    window: u32,
    siege_ends: u32,
    source: u32,
    /// The last source to be [`Familiarity::Original`].
    favourite: u32,
    packets: u16,
    strikes: u16,
    passed: [u16; 4],
}

#[derive(Clone, Copy, Default)]
struct Seen {
    name: u32,
    /// For a packet, the window when it was first seen. For a source, the moment when it last was.
    time: u32,
    /// For a packet, the copies passed. For a source, its new packets in a row.
    count: u8,
}

/// How much a source looks like the phone.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Familiarity {
    /// Not seen lately, or seen to send an old packet.
    Stranger,
    /// Seen lately, with young packets only, as a phone whose packets are raced is.
    Regular,
    /// This packet and its last were new here.
    Promising,
    /// Its last packets, and this one, were all new here.
    Original,
}

impl Guard {
    pub fn new(rng: &mut impl RngCore) -> Self {
        let mut key = [0; 16];
        rng.fill_bytes(&mut key);
        Self {
            key,
            salt: rng.next_u64(),
            ids: vec![IdRecord::default(); IDS].into(),
            // Not zeros, so that the memory is resident from the start.
            homes: vec![u16::MAX; HOMES].into(),
            recent: vec![u32::MAX; RECENT].into(),
            packets: Vec::new(),
            sources: Vec::new(),
        }
    }

    #[inline]
    pub fn admit(&mut self, now: Time, id: &[u8], source: SocketAddr, packet: &[u8]) -> bool {
        let window = (now.as_micros() >> WINDOW_SHIFT) as u32;
        let (slot, id) = split(FxBuildHasher.hash_one((self.salt, id)), IDS);
        let record = &mut self.ids[slot];
        let besieged = window < record.siege_ends;
        if record.window != window {
            (record.window, record.packets, record.strikes, record.passed) = (window, 0, 0, [0; 4]);
        }
        let source = FxBuildHasher.hash_one((self.salt, id, source));
        // Only an ID's first packet in a window counts, or a flood would bring its own homes.
        if record.id != id || (record.packets == 0 && !besieged) {
            let (place, name) = split(source, HOMES);
            self.homes[place] = name as u16;
        }
        if record.id != id {
            // Of the IDs that share a place, the busiest holds it (Boyer and Moore's vote).
            if besieged || record.packets > 0 {
                record.packets = record.packets.saturating_sub(1);
                return true;
            }
            (record.id, record.strikes) = (id, 0);
        }
        record.packets = record.packets.saturating_add(1);
        if record.packets <= BUSY && !besieged {
            return true;
        }
        let (place, tag) = split(
            FxBuildHasher.hash_one((self.salt, packet.last_chunk::<16>())),
            RECENT,
        );
        let repeated = std::mem::replace(&mut self.recent[place], tag) == tag;
        let moved = std::mem::replace(&mut record.source, source as u32) != source as u32;
        record.strikes = record.strikes.saturating_add(u16::from(repeated || moved));
        if record.strikes >= STRIKES.max(record.packets / 2) {
            record.siege_ends = window + SIEGE_WINDOWS;
        }
        !besieged || self.admit_in_siege(now, slot, source, packet)
    }

    /// A phone sends several packets in a row, all new or young. A replayer soon sends an old one,
    /// unless it has so many addresses that it seldom uses one twice.
    fn admit_in_siege(&mut self, now: Time, slot: usize, source: u64, packet: &[u8]) -> bool {
        let [window, moment] =
            [WINDOW_SHIFT, MOMENT_SHIFT].map(|shift| (now.as_micros() >> shift) as u32);
        self.packets.resize(SEEN_PACKETS, Seen::default());
        self.sources.resize(SEEN_SOURCES, Seen::default());
        // Every byte counts, or an altered copy would use up the true packet's allowance.
        let hash = SipHasher13::new_with_key(&self.key).hash(packet);
        let (packet, repeat) = look_up(&mut self.packets, hash, window);
        let (place, name) = split(source, HOMES);
        let is_home = self.homes[place] == name as u16;
        let (source, known) = look_up(&mut self.sources, source, moment);
        let recent = known && moment.wrapping_sub(source.time) <= 1;
        source.time = moment;
        if window.wrapping_sub(packet.time) > YOUNG_WINDOWS {
            source.count = REPLAYER;
            return false;
        }
        let record = &mut self.ids[slot];
        // An upload keeps its speed, and a quiet phone need not outshout made-up packets.
        if !repeat && (is_home || source.name == record.favourite) {
            packet.count = 1;
            return true;
        }
        let familiarity = match source.count {
            REPLAYER => Familiarity::Stranger,
            run => {
                source.count = if repeat { 0 } else { ORIGINAL_RUN.min(run + 1) };
                match (recent, source.count) {
                    (false, _) => Familiarity::Stranger,
                    (true, ORIGINAL_RUN) => Familiarity::Original,
                    (true, 2..) => Familiarity::Promising,
                    (true, _) => Familiarity::Regular,
                }
            }
        };
        if familiarity == Familiarity::Original {
            record.favourite = source.name;
        }
        let kept = KEPT_FOR_NEW * u16::from(repeat && familiarity == Familiarity::Stranger);
        let (familiarity, passed) = (
            familiarity as usize,
            &mut record.passed[familiarity as usize],
        );
        let admitted = packet.count < COPIES[familiarity] && *passed + kept < PACKETS[familiarity];
        packet.count += u8::from(admitted);
        *passed += u16::from(admitted);
        admitted
    }
}

/// The entry for `hash`, and whether it was there already. A new one replaces the older of two.
fn look_up(table: &mut [Seen], hash: u64, time: u32) -> (&mut Seen, bool) {
    let (place, name) = split(hash, table.len());
    // With one place each, two packets that shared it would be new every time that they took turns.
    let pair = table[place & !1..][..2].iter_mut();
    let entry = pair
        .min_by_key(|entry| (entry.name != name, entry.name != 0, entry.time))
        .expect("a pair is not empty");
    let known = entry.name == name;
    if !known {
        *entry = Seen {
            name,
            time,
            count: 0,
        };
    }
    (entry, known)
}

/// A place in a table of `len` entries, a power of two, and a name to keep there.
#[inline]
fn split(hash: u64, len: usize) -> (usize, u32) {
    (hash as usize & (len - 1), (hash >> 32) as u32)
}
