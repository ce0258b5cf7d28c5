//! The balancer's common cases, in the network driver: a session's packets to a worker that is
//! known to be well, its watches, and a worker's replies. Everything else goes up to the socket path unchanged.

#![no_std]
#![no_main]
#![feature(asm_experimental_arch)]

mod aes;
mod allowance;
mod frame;
#[path = "../../src/layout.rs"]
mod layout;
mod lookout;
mod next_hop;
mod opened;
mod watches;
mod workers;

use aya_ebpf::bindings::xdp_action::{XDP_DROP, XDP_PASS, XDP_TX};
use aya_ebpf::helpers::generated::bpf_jiffies64;
use aya_ebpf::macros::{map, xdp};
use aya_ebpf::maps::{Array, PerCpuArray};
use aya_ebpf::programs::XdpContext;
use homing_route::tunnel::{COVERED_LEN, HEADER_LEN, Header, Kind};
use homing_route::{Endpoint, MIN_SHORT_LEN, watch};

use crate::frame::{Datagram, Frame};
use crate::layout::{Counters, Settings, worker_key};
use crate::workers::Reach;

/// Time passes in windows of 2^27 ns, about 134 ms.
const WINDOW_SHIFT: u32 = 27;

#[map]
static SETTINGS: Array<Settings> = Array::with_max_entries(2, 0);
/// Which of the two settings is in use.
#[map]
static ACTIVE: Array<u32> = Array::with_max_entries(1, 0);
#[map]
static COUNTERS: PerCpuArray<Counters> = PerCpuArray::with_max_entries(1, 0);

/// The kernel lends its routing table only to programs with a licence that the GPL accepts.
#[unsafe(link_section = "license")]
#[unsafe(no_mangle)]
static LICENSE: [u8; 13] = *b"Dual MIT/GPL\0";

#[xdp]
pub fn homing(context: XdpContext) -> u32 {
    balance(&Frame::new(context)).unwrap_or(XDP_PASS)
}

#[inline(always)]
fn balance(frame: &Frame) -> Option<u32> {
    frame.fetch_start();
    let settings = SETTINGS.get(*ACTIVE.get(0)?)?;
    // SAFETY: the entry is this CPU's, and XDP programs do not interrupt each other.
    let counters = unsafe { &mut *COUNTERS.get_ptr_mut(0)? };
    let (datagram, payload_at) = frame.parse()?;
    let action = if same(&datagram.to, &settings.tunnel) {
        to_phone(frame, &datagram, payload_at, settings, counters)
    } else if !is_public(&datagram.to, settings) {
        return None;
    } else if !frame::is_ordinary_source(&datagram.from, settings.takes_loopback != 0) {
        None
    } else if datagram.len == watch::LEN {
        watches::absorb(frame, &datagram, payload_at, settings, counters)
    } else {
        to_backend(frame, &datagram, payload_at, settings, counters)
    };
    counters.passed += u64::from(action.is_none());
    action
}

#[inline(always)]
fn to_backend(
    frame: &Frame,
    from_phone: &Datagram,
    payload_at: usize,
    settings: &Settings,
    counters: &mut Counters,
) -> Option<u32> {
    let start = frame.bytes::<MIN_SHORT_LEN>(payload_at)?;
    if start[0] & 0x80 != 0 {
        return None;
    }
    let id = start[1..].first_chunk()?;
    let set = opened::Set::fetch(id)?;
    let header = Header {
        kind: Kind::ToBackend,
        ecn: from_phone.ecn,
        epoch: settings.epoch,
        client: from_phone.from,
        public: from_phone.to,
        bridged: false,
    };
    // The MAC takes about as long as the set takes to come.
    let covered = &start[..COVERED_LEN];
    let mac = frame::by_now(header.mac(&settings.tunnel_key, covered, from_phone.len));
    let Some(owner) = set.owner(id, settings) else {
        let comes_again = || allowance::take_again(window(settings), opened::mask(id, settings));
        return refuse_unless(comes_again, settings, counters);
    };
    let window = window(settings);
    if lookout::suspects_flood(window, start, &from_phone.from)? {
        return None;
    }
    let tunnelled = Datagram {
        from: settings.tunnel,
        to: settings.range.endpoint(owner),
        ecn: 0,
        len: HEADER_LEN + from_phone.len,
    };
    let (worker, serial) = (worker_key(owner), settings.serial);
    let Reach::Link(link) = workers::reach(frame, worker, &tunnelled, window, serial)? else {
        counters.no_next_hop += 1;
        return Some(XDP_PASS);
    };
    let packet_sum = frame.payload_sum(from_phone, payload_at);
    let sent = frame.replace_headers(payload_at, HEADER_LEN, &tunnelled, &link, |at| {
        let bytes = frame.bytes(at)?;
        header.write(mac, bytes);
        Some(packet_sum.map(|sum| sum + frame::sum_words(bytes)))
    })?;
    counters.to_backend_packets += 1;
    counters.to_backend_bytes += tunnelled.len as u64;
    Some(if sent { XDP_TX } else { XDP_DROP })
}

#[inline(always)]
fn refuse_invalid_id(settings: &Settings, counters: &mut Counters) -> Option<u32> {
    refuse_unless(|| false, settings, counters)
}

#[inline(always)]
fn refuse_unless(
    is_spared: impl FnOnce() -> bool,
    settings: &Settings,
    counters: &mut Counters,
) -> Option<u32> {
    if settings.lacks_keys != 0 || allowance::take(window(settings)) || is_spared() {
        return None;
    }
    counters.invalid_id += 1;
    Some(XDP_DROP)
}

#[inline(always)]
fn to_phone(
    frame: &Frame,
    tunnelled: &Datagram,
    header_at: usize,
    settings: &Settings,
    counters: &mut Counters,
) -> Option<u32> {
    let (bytes, covered) = frame
        .bytes::<{ HEADER_LEN + COVERED_LEN }>(header_at)?
        .split_first_chunk()?;
    let header = Header::read_unchecked(bytes)?;
    let len = tunnelled.len - HEADER_LEN;
    // A newer epoch is news, and a wrong MAC may be right under the second secret.
    if header.kind != Kind::ToPhone
        || header.bridged
        || header.epoch > settings.epoch
        || !is_public(&header.public, settings)
        || header.public.v4().is_some() != header.client.v4().is_some()
        || !settings.tunnel_key.verify(bytes, covered, len)
    {
        return None;
    }

    let reply = Datagram {
        from: header.public,
        to: header.client,
        ecn: header.ecn,
        len,
    };
    let Some(link) = next_hop::find(frame, &reply) else {
        counters.no_next_hop += 1;
        return Some(XDP_PASS);
    };
    let sent = frame.replace_headers(header_at + HEADER_LEN, 0, &reply, &link, |_| Some(None))?;
    counters.to_phone_packets += 1;
    counters.to_phone_bytes += len as u64;
    Some(if sent { XDP_TX } else { XDP_DROP })
}

#[inline(always)]
fn window(settings: &Settings) -> u32 {
    // SAFETY: the helper has no conditions. The kernel makes it a load, where a clock is a call.
    ((unsafe { bpf_jiffies64() } * u64::from(settings.tick_ns)) >> WINDOW_SHIFT) as u32
}

#[inline(always)]
fn same(a: &Endpoint, b: &Endpoint) -> bool {
    a.port == b.port && a.ip[1] == b.ip[1] && a.ip[0] == b.ip[0]
}

#[inline(always)]
fn is_public(address: &Endpoint, settings: &Settings) -> bool {
    u32::from(address.port) == settings.public_port
        && settings
            .public_ips
            .iter()
            .any(|ip| ip[1] == address.ip[1] && ip[0] == address.ip[0])
}

#[panic_handler]
fn panic(_: &core::panic::PanicInfo) -> ! {
    // The verifier refuses a program that can get here.
    loop {}
}
