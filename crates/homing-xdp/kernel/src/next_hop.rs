//! Asking the kernel's routing and neighbour tables where a frame goes.

use aya_ebpf::bindings::{BPF_FIB_LKUP_RET_FWD_DISABLED, BPF_FIB_LKUP_RET_SUCCESS, bpf_fib_lookup};
use aya_ebpf::helpers::generated;

use crate::frame::{Datagram, Frame, Link, UDP, opaque};

const AF_INET: u8 = 2;
const AF_INET6: u8 = 10;
const LOOPBACK: u32 = 1;

/// The kernel's `bpf_fib_lookup`, in aligned words and without its unions.
#[repr(C)]
struct Lookup {
    family: u8,
    protocol: u8,
    ports: [u16; 2],
    ip_len: u16,
    interface: u32,
    tos: u32,
    from: [u64; 2],
    to: [u64; 2],
    /// Four bytes for a VLAN, the source's Ethernet address, then the destination's.
    answer: [u64; 2],
}

const _: () = assert!(size_of::<Lookup>() == size_of::<bpf_fib_lookup>());

/// The Ethernet addresses for `datagram`, if it fits through the interface that `frame` came in by.
#[inline(always)]
pub fn find(frame: &Frame, datagram: &Datagram) -> Option<Link> {
    let (family, from, to) = match (datagram.from.v4(), datagram.to.v4()) {
        (Some(from), Some(to)) => (AF_INET, [from.into(), 0], [to.into(), 0]),
        (None, None) => (AF_INET6, datagram.from.ip, datagram.to.ip),
        _ => return None,
    };
    let mut lookup = Lookup {
        family,
        protocol: UDP,
        ports: [datagram.from.port.to_be(), datagram.to.port.to_be()],
        ip_len: datagram.ip_len() as u16,
        interface: frame.interface(),
        tos: 0,
        from,
        to,
        // Plain zeros would become a call of `memset`.
        answer: [opaque(0) as u64; 2],
    };
    let (context, len) = (frame.context().cast(), size_of::<Lookup>() as i32);
    // SAFETY: the pointer and the length describe `lookup`.
    let mut result =
        unsafe { generated::bpf_fib_lookup(context, (&raw mut lookup).cast(), len, 0) };
    if result == BPF_FIB_LKUP_RET_FWD_DISABLED.into() {
        // A socket's datagram is routed as if it came from there too.
        lookup.interface = LOOPBACK;
        // SAFETY: as above.
        result = unsafe { generated::bpf_fib_lookup(context, (&raw mut lookup).cast(), len, 0) };
    }
    let [low, high] = lookup.answer;
    let (from, to) = (low >> 32 | (high & 0xffff) << 32, high >> 16);
    let link = [to, to >> 32 | from << 16, from >> 16].map(|word| word as u32);
    (result == BPF_FIB_LKUP_RET_SUCCESS.into() && lookup.interface == frame.interface())
        .then_some(link)
}
