//! Absorbs the watches whose proofs hold and whose owners are sound, and answers those of them that ask.

use aya_ebpf::bindings::xdp_action::{XDP_DROP, XDP_TX};
use aya_ebpf::macros::map;
use aya_ebpf::maps::HashMap;
use homing_route::decode;
use homing_route::watch::{LEN, Place, Watch, Word};

use crate::frame::{self, Datagram, Frame};
use crate::layout::{Counters, MAX_WORKERS, Settings, worker_key};
use crate::{next_hop, refuse_invalid_id};

/// The incarnation of each worker that is sound.
#[map]
static LIVES: HashMap<u64, u32> = HashMap::with_max_entries(MAX_WORKERS, 0);

/// An ID is watched under once a second, which is too seldom for a cache of opened IDs to pay.
#[inline(always)]
pub fn absorb(
    frame: &Frame,
    from_phone: &Datagram,
    payload_at: usize,
    settings: &Settings,
    counters: &mut Counters,
) -> Option<u32> {
    let watch = Watch::read(frame.bytes::<LEN>(payload_at)?)?;
    let Some(decoded) = decode(watch.id, settings, &settings.range) else {
        return refuse_invalid_id(settings, counters);
    };
    let owner = decoded.id.owner;
    // SAFETY: the entry stays in memory until this program ends.
    if *unsafe { LIVES.get(worker_key(owner.worker)) }? != owner.incarnation {
        return None;
    }
    let [first, second] = &settings.reset_keys;
    let key = if decoded.attempt.second_secret {
        second
    } else {
        first
    };
    let (token, place) = (
        key.token(watch.id),
        Place::of(&from_phone.from, &from_phone.to),
    );
    let pace = watch.pace;
    if u64::from(pace.steps()) != settings.watch_pace || !watch.proves(&token, place) {
        return None;
    }
    if !watch.asks {
        counters.watches_absorbed += 1;
        return Some(XDP_DROP);
    }
    let reply = Datagram {
        from: from_phone.to,
        to: from_phone.from,
        ecn: 0,
        len: LEN,
    };
    let link = next_hop::find(frame, &reply)?;
    let sent = frame.replace_headers(payload_at, 0, &reply, &link, |at| {
        let (nonce, bytes) = (watch.nonce, frame.bytes(at)?);
        Word { nonce, place, pace }.write(&token, bytes);
        Some(Some(frame::sum_words(bytes)))
    })?;
    counters.watches_answered += 1;
    counters.to_phone_packets += 1;
    counters.to_phone_bytes += LEN as u64;
    Some(if sent { XDP_TX } else { XDP_DROP })
}
