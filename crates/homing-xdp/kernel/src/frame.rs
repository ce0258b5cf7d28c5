//! Reading and writing Ethernet, IP and UDP headers.
//!
//! Words are read and written in the machine's little-endian order, which the Internet checksum
//! does not mind (RFC 1071 §2).

use aya_ebpf::bindings::xdp_md;
use aya_ebpf::helpers::generated::bpf_xdp_adjust_head;
use aya_ebpf::programs::XdpContext;
use homing_route::{Endpoint, MIN_SHORT_LEN};

const ETHERNET_LEN: usize = 14;
const V4_HEADERS_LEN: usize = ETHERNET_LEN + 20 + UDP_LEN;
const V6_HEADERS_LEN: usize = ETHERNET_LEN + 40 + UDP_LEN;
const UDP_LEN: usize = 8;
const ETHERTYPE_V4: u16 = 0x0800;
const ETHERTYPE_V6: u16 = 0x86dd;
pub const UDP: u8 = 17;
const HOP_LIMIT: u8 = 64;
const DONT_FRAGMENT: u16 = 0x4000;

/// Longer payloads are left to the socket path, because the verifier must see every loop end.
const MAX_PAYLOAD_LEN: usize = 1536;

/// A UDP datagram, without its payload.
pub struct Datagram {
    pub from: Endpoint,
    pub to: Endpoint,
    pub ecn: u8,
    pub len: usize,
}

impl Datagram {
    #[inline(always)]
    pub fn ip_len(&self) -> usize {
        self.headers_len() - ETHERNET_LEN + self.len
    }

    /// The 0xffff in a mapped address is a zero to this sum, so it serves both families.
    #[inline(always)]
    fn pseudo_header_sum(&self) -> u64 {
        let (from, to) = (self.from.ip, self.to.ip);
        let numbers = u64::from(UDP) + (UDP_LEN + self.len) as u64;
        halves(from[0]) + halves(from[1]) + halves(to[0]) + halves(to[1]) + (numbers << 8)
    }

    /// Of the UDP header, without its checksum.
    #[inline(always)]
    fn header_sum(&self) -> u64 {
        ((UDP_LEN + self.len) as u64 + u64::from(self.from.port) + u64::from(self.to.port)) << 8
    }

    #[inline(always)]
    fn headers_len(&self) -> usize {
        if self.to.v4().is_some() {
            V4_HEADERS_LEN
        } else {
            V6_HEADERS_LEN
        }
    }
}

/// The destination's Ethernet address, then the source's.
pub type Link = [u32; 3];

pub struct Frame(XdpContext);

impl Frame {
    #[inline(always)]
    pub fn new(context: XdpContext) -> Self {
        Self(context)
    }

    #[inline(always)]
    pub fn context(&self) -> *mut xdp_md {
        self.0.ctx
    }

    #[inline(always)]
    pub fn interface(&self) -> u32 {
        self.0.ingress_ifindex() as u32
    }

    /// `N` bytes of the frame. The verifier rejects any use of them after the frame is resized.
    #[inline(always)]
    #[expect(
        clippy::mut_from_ref,
        reason = "the frame belongs to the kernel, and no two views are used at once"
    )]
    pub fn bytes<const N: usize>(&self, at: usize) -> Option<&mut [u8; N]> {
        let start = opaque(self.0.data() + at);
        // SAFETY: the bytes lie within the frame.
        (start + N <= self.0.data_end()).then(|| unsafe { &mut *(start as *mut [u8; N]) })
    }

    /// Starts loading the frame's second cache line, where an ID's packet goes on. A frame is cold,
    /// and this way the waits for its first two lines overlap.
    #[inline(always)]
    pub fn fetch_start(&self) {
        if let Some(start) = self.bytes::<{ V4_HEADERS_LEN + MIN_SHORT_LEN }>(0) {
            // SAFETY: it is a reference.
            unsafe { (&raw const start[start.len() - 1]).read_volatile() };
        }
    }

    /// The datagram that fills this frame exactly, and where its payload starts. Options,
    /// extension headers, fragments and VLAN tags give `None`.
    #[inline(always)]
    pub fn parse(&self) -> Option<(Datagram, usize)> {
        let frame = self.bytes::<V6_HEADERS_LEN>(0)?;
        let (ip, frame_len) = (&frame[ETHERNET_LEN..], self.0.data_end() - self.0.data());
        let (from, to, ecn, ip_end, udp, payload_at);
        match be16(frame, 12) {
            ETHERTYPE_V4 if ip[0] == 0x45 && be16(ip, 6) & !DONT_FRAGMENT == 0 && ip[9] == UDP => {
                (udp, payload_at) = (le64(ip, 20), V4_HEADERS_LEN);
                from = Endpoint::from_v4(le32(ip, 12), 0).ip;
                to = Endpoint::from_v4(le32(ip, 16), 0).ip;
                (ecn, ip_end) = (ip[1] & 3, ETHERNET_LEN + usize::from(be16(ip, 2)));
            }
            // An address that starts with 64 zero bits is IPv4-mapped or otherwise not for the wire.
            ETHERTYPE_V6
                if ip[0] >> 4 == 6 && ip[6] == UDP && le64(ip, 8) != 0 && le64(ip, 24) != 0 =>
            {
                (udp, payload_at) = (le64(ip, 40), V6_HEADERS_LEN);
                from = [le64(ip, 8), le64(ip, 16)];
                to = [le64(ip, 24), le64(ip, 32)];
                (ecn, ip_end) = (
                    ip[1] >> 4 & 3,
                    V6_HEADERS_LEN - UDP_LEN + usize::from(be16(ip, 4)),
                );
            }
            _ => return None,
        }
        let udp = udp.swap_bytes();
        let len = usize::from((udp >> 16) as u16).wrapping_sub(UDP_LEN);
        let from = Endpoint {
            ip: from,
            port: (udp >> 48) as u16,
        };
        let to = Endpoint {
            ip: to,
            port: (udp >> 32) as u16,
        };
        (len <= MAX_PAYLOAD_LEN && ip_end == frame_len && payload_at + len == frame_len)
            .then_some((Datagram { from, to, ecn, len }, payload_at))
    }

    /// Replaces everything before `keep_from` with the headers of `datagram`, followed by
    /// `inserted` bytes for `fill` to write. That gives the new payload's sum, if it knows it. `None` means that the frame is untouched, and
    /// `Some(false)` that it is spoilt.
    ///
    /// Even IPv4 gets a UDP checksum, since a receiver merges no datagrams that lack one.
    #[inline(always)]
    pub fn replace_headers(
        &self,
        keep_from: usize,
        inserted: usize,
        datagram: &Datagram,
        link: &Link,
        fill: impl FnOnce(usize) -> Option<Option<u64>>,
    ) -> Option<bool> {
        let payload_at = datagram.headers_len();
        let shift = keep_from as i32 - (payload_at + inserted) as i32;
        // SAFETY: the context is the one that the kernel passed.
        if unsafe { bpf_xdp_adjust_head(self.context(), shift) } != 0 {
            return None;
        }
        let written = fill(payload_at).and_then(|sum| {
            self.write_headers(datagram, link)?;
            let sum = sum.unwrap_or_else(|| sum_to_end(self.context(), payload_at));
            let sum = fold(datagram.pseudo_header_sum() + datagram.header_sum() + sum);
            *self.bytes(payload_at - 2)? = if sum == 0xffff { sum } else { !sum }.to_le_bytes();
            Some(())
        });
        Some(written.is_some())
    }

    /// The sum of an incoming datagram's payload, worked out from its checksum without reading it.
    ///
    /// IPv4 may come with no checksum. A frame from a virtual device may never have been given one
    /// either, and then holds the sum of its pseudo-header.
    #[inline(always)]
    pub fn payload_sum(&self, datagram: &Datagram, payload_at: usize) -> Option<u64> {
        let checksum = u16::from_le_bytes(*self.bytes(payload_at - 2)?);
        let pseudo_header = datagram.pseudo_header_sum();
        let rest = fold(pseudo_header + datagram.header_sum() + u64::from(checksum));
        (checksum != 0 && checksum != fold(pseudo_header)).then_some(u64::from(!rest))
    }

    #[inline(always)]
    fn write_headers(&self, datagram: &Datagram, link: &Link) -> Option<()> {
        let Datagram { from, to, ecn, len } = *datagram;
        let frame = self.bytes::<V6_HEADERS_LEN>(0)?;
        for (index, word) in link.iter().enumerate() {
            put(frame, index * 4, word.to_le_bytes());
        }
        let udp_len = (UDP_LEN + len) as u64;
        let udp =
            (u64::from(from.port) << 48 | u64::from(to.port) << 32 | udp_len << 16).to_be_bytes();
        if let (Some(from), Some(to)) = (from.v4(), to.v4()) {
            put(frame, 12, ETHERTYPE_V4.to_be_bytes());
            let ip = &mut frame[ETHERNET_LEN..];
            let first = (0x45 << 56
                | u64::from(ecn) << 48
                | (20 + udp_len) << 32
                | u64::from(DONT_FRAGMENT))
            .swap_bytes();
            let protocol = u16::from_le_bytes([HOP_LIMIT, UDP]);
            put(ip, 0, first.to_le_bytes());
            put(ip, 8, protocol.to_le_bytes());
            put(
                ip,
                10,
                (!fold(halves(first) + u64::from(protocol) + u64::from(from) + u64::from(to)))
                    .to_le_bytes(),
            );
            put(ip, 12, from.to_le_bytes());
            put(ip, 16, to.to_le_bytes());
            put(ip, 20, udp);
        } else {
            put(frame, 12, ETHERTYPE_V6.to_be_bytes());
            let ip = &mut frame[ETHERNET_LEN..];
            let first = 6 << 60
                | u64::from(ecn) << 52
                | udp_len << 16
                | u64::from(UDP) << 8
                | u64::from(HOP_LIMIT);
            put(ip, 0, first.to_be_bytes());
            for (index, word) in [from.ip[0], from.ip[1], to.ip[0], to.ip[1]]
                .into_iter()
                .enumerate()
            {
                put(ip, 8 + index * 8, word.to_le_bytes());
            }
            put(ip, 40, udp);
        }
        Some(())
    }
}

/// Whether the kernel would take this for a phone's address. It drops loopback, multicast and the
/// like before a socket sees them, and link-local addresses need their interface.
#[inline(always)]
pub fn is_ordinary_source(source: &Endpoint, takes_loopback: bool) -> bool {
    match source.v4() {
        Some(ip) if ip as u8 == 127 => takes_loopback,
        Some(ip) => !matches!(ip as u8, 0 | 224..),
        None => (source.ip[0] as u8) < 0xfe,
    }
}

/// `bytes` has an even length.
#[inline(always)]
pub fn sum_words(bytes: &[u8]) -> u64 {
    let (words, rest) = bytes.as_chunks();
    let words = words
        .iter()
        .map(|word| u64::from(u32::from_le_bytes(*word)));
    words.sum::<u64>()
        + rest
            .first_chunk()
            .map_or(0, |it| u16::from_le_bytes(*it).into())
}

#[inline(always)]
fn sum_to_end(context: *mut xdp_md, from: usize) -> u64 {
    let context = XdpContext::new(context);
    let (mut at, end, mut sum) = (context.data() + from, context.data_end(), 0);
    let mut take = |len: usize, sum_of: fn(&[u8]) -> u64| {
        at = opaque(at);
        let fits = at + len <= end;
        if fits {
            // SAFETY: the bytes lie within the frame.
            sum += sum_of(unsafe { core::slice::from_raw_parts(at as *const u8, len) });
            at += len;
        }
        fits
    };
    for _ in 0..=MAX_PAYLOAD_LEN / 64 {
        if !take(64, sum_words) {
            break;
        }
    }
    take(32, sum_words);
    take(16, sum_words);
    take(8, sum_words);
    take(4, sum_words);
    take(2, sum_words);
    take(1, |bytes| bytes[0].into());
    sum
}

/// Hides where a value came from, so that the compiler keeps the bounds check that the verifier
/// needs to see, on the very register that is then used.
#[inline(always)]
pub fn opaque(mut value: usize) -> usize {
    // SAFETY: there are no instructions.
    unsafe {
        core::arch::asm!("/* {} */", inout(reg) value, options(nomem, nostack, preserves_flags))
    };
    value
}

/// Has `value` worked out by this point, and nothing that follows loaded before it.
#[inline(always)]
pub fn by_now(mut value: u64) -> u64 {
    // SAFETY: there are no instructions.
    unsafe { core::arch::asm!("/* {} */", inout(reg) value, options(nostack, preserves_flags)) };
    value
}

#[inline(always)]
fn halves(word: u64) -> u64 {
    (word >> 32) + (word & 0xffff_ffff)
}

#[inline(always)]
fn fold(sum: u64) -> u16 {
    let sum = halves(halves(sum));
    let sum = (sum >> 16) + (sum & 0xffff);
    ((sum >> 16) + sum) as u16
}

#[inline(always)]
fn array<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    let mut array = [0; N];
    array.copy_from_slice(&bytes[at..][..N]);
    array
}

#[inline(always)]
fn put<const N: usize>(bytes: &mut [u8], at: usize, value: [u8; N]) {
    bytes[at..][..N].copy_from_slice(&value);
}

#[inline(always)]
fn be16(bytes: &[u8], at: usize) -> u16 {
    u16::from_be_bytes(array(bytes, at))
}

#[inline(always)]
pub fn le32(bytes: &[u8], at: usize) -> u32 {
    u32::from_le_bytes(array(bytes, at))
}

#[inline(always)]
pub fn le64(bytes: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(array(bytes, at))
}
