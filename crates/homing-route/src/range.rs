//! The addresses and ports that workers may have.

use core::fmt;
use core::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4};
use core::ops::RangeInclusive;

use crate::Endpoint;

/// The widest IPv6 network is a /32.
const MAX_FREE_BITS: u8 = 96;

/// A network and a span of ports. An ID that names anything else is invalid, so the narrower the
/// range, the rarer a forgery: a /16 with 256 ports lets one in 2^40 pass for each key tried.
///
/// An ID has four bytes for the address. In an IPv6 network of /96 or less they are its last four.
/// In a wider one they are the two after the prefix and the last two, and all between must be zero.
/// That fits Kubernetes, which numbers nodes' subnets after the prefix and pods from one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(C)]
pub struct BackendRange {
    /// As an IPv6 address; IPv4-mapped in an IPv4 fleet.
    network: [u8; 16],
    /// How many bits of the address come after the first two of an ID's four bytes.
    shift: u64,
    /// Over an ID's four bytes.
    mask: u32,
    first_port: u16,
    last_port: u16,
}

impl BackendRange {
    pub fn new(
        network: IpAddr,
        prefix_len: u8,
        ports: RangeInclusive<u16>,
    ) -> Result<Self, RangeError> {
        let (network, free_bits) = match network {
            IpAddr::V4(v4) => (v4.to_ipv6_mapped(), 32u8.checked_sub(prefix_len)),
            IpAddr::V6(v6) => (v6, 128u8.checked_sub(prefix_len)),
        };
        let free_bits = free_bits
            .filter(|bits| *bits <= MAX_FREE_BITS)
            .ok_or(RangeError::PrefixLength)?;
        if ports.is_empty() || *ports.start() == 0 {
            return Err(RangeError::Ports);
        }
        let mask = u128::MAX << free_bits;
        Ok(Self {
            network: (network.to_bits() & mask).to_be_bytes(),
            shift: u64::from(free_bits.max(32) - 16),
            mask: mask as u32,
            first_port: *ports.start(),
            last_port: *ports.end(),
        })
    }

    /// Whether an ID may name this worker.
    #[inline(always)]
    pub fn contains(&self, worker: SocketAddrV4) -> bool {
        let [.., a, b, c, d] = self.network;
        worker.ip().to_bits() & self.mask == u32::from_be_bytes([a, b, c, d])
            && worker.port() >= self.first_port
            && worker.port() <= self.last_port
    }

    /// The real address of the worker that an ID names.
    #[inline]
    pub fn expand(&self, worker: SocketAddrV4) -> SocketAddr {
        self.endpoint(worker).into()
    }

    /// [`expand`](Self::expand), in the kernel program's form.
    #[inline(always)]
    pub fn endpoint(&self, worker: SocketAddrV4) -> Endpoint {
        let (network, short) = (
            u128::from_le_bytes(self.network),
            u64::from(worker.ip().to_bits()),
        );
        // The kernel program has no shift of 128 bits.
        let (high, low) = match self.shift {
            shift @ ..64 => (short >> 16 >> (64 - shift), short >> 16 << shift),
            shift => (short >> 16 << (shift - 64), 0),
        };
        Endpoint {
            ip: [
                network as u64 | high.swap_bytes(),
                (network >> 64) as u64 | (low | short & 0xffff).swap_bytes(),
            ],
            port: worker.port(),
        }
    }

    /// How an ID names the worker at `address`, if that is within the range.
    pub fn compress(&self, address: SocketAddr) -> Option<SocketAddrV4> {
        let bits = mapped(address.ip()).to_bits();
        let short = ((bits >> self.shift) as u32) << 16 | u32::from(bits as u16);
        let worker = SocketAddrV4::new(Ipv4Addr::from_bits(short), address.port());
        (self.contains(worker) && mapped(self.expand(worker).ip()).to_bits() == bits)
            .then_some(worker)
    }

    /// How many workers an ID can name.
    pub fn size(&self) -> u64 {
        (self.ports().len() as u64) << self.mask.count_zeros()
    }

    #[inline(always)]
    pub fn network(&self) -> IpAddr {
        Ipv6Addr::from(self.network).to_canonical()
    }

    pub fn prefix_len(&self) -> u8 {
        let free_bits = self.mask.count_zeros() as u8 + self.shift as u8 - 16;
        (if self.network().is_ipv6() { 128 } else { 32 }) - free_bits
    }

    pub fn ports(&self) -> RangeInclusive<u16> {
        self.first_port..=self.last_port
    }
}

impl fmt::Display for BackendRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{}/{}, ports {}-{}",
            self.network(),
            self.prefix_len(),
            self.first_port,
            self.last_port
        )
    }
}

/// Why a [`BackendRange`] was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RangeError {
    PrefixLength,
    Ports,
}

impl fmt::Display for RangeError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::PrefixLength => {
                "the backend network must be /0 to /32 for IPv4, or /32 to /128 for IPv6"
            }
            Self::Ports => {
                "the backend ports must start at 1 or above, and not end before they start"
            }
        })
    }
}

impl core::error::Error for RangeError {}

#[inline(always)]
pub(crate) fn mapped(ip: IpAddr) -> Ipv6Addr {
    match ip {
        IpAddr::V4(v4) => v4.to_ipv6_mapped(),
        IpAddr::V6(v6) => v6,
    }
}
