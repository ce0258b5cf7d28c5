//! The header on every datagram inside the fleet.

use core::fmt;
use core::hash::Hasher;
use core::net::{IpAddr, Ipv6Addr, SocketAddr};

use siphasher::sip::SipHasher24;

use crate::Endpoint;

/// The bytes that the tunnel adds to a datagram.
pub const HEADER_LEN: usize = FIELDS_LEN + MAC_LEN;

/// How much of a phone's datagram the MAC covers: its ID and some ciphertext. QUIC authenticates
/// the rest, and a balancer in the kernel need not read it.
pub const COVERED_LEN: usize = 24;

const VERSION: u8 = 1;
const FIELDS_LEN: usize = 42;
const MAC_LEN: usize = 8;
/// A bit of the byte that holds the kind.
const BRIDGED: u8 = 0x40;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Kind {
    /// A phone's datagram, from a balancer to a worker.
    ToBackend = 0,
    /// A worker's datagram, for a balancer to send from the public address.
    ToPhone = 1,
    /// A phone's datagram, from a balancer that cannot hear the owner to one that can.
    Relayed = 2,
    /// A message between nodes. The MAC covers all of it.
    Control = 3,
    /// A test of the way to a node, passed from node to node. The MAC covers all of it.
    Probe = 4,
    /// A balancer's own reset or doubt, for a bridge to pass to its phone.
    Verdict = 5,
    /// A phone's datagram, from a bridge to a balancer. It differs from `ToBackend` by one bit, which a sieve ignores.
    FromBridge = 8,
    /// As `ToBackend`, but the balancer has answered it with a doubt, so it earns its source no
    /// amplification credit. A sieve ignores this bit too.
    Doubted = 32,
}

impl Kind {
    pub const ALL: [Self; 8] = [
        Self::ToBackend,
        Self::ToPhone,
        Self::Relayed,
        Self::Control,
        Self::Probe,
        Self::Verdict,
        Self::FromBridge,
        Self::Doubted,
    ];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header<Address = SocketAddr> {
    pub kind: Kind,
    /// The two ECN bits of the packet on the public side.
    pub ecn: u8,
    /// The sender's key epoch.
    pub epoch: u32,
    /// The phone's address. [`Header::open`] never gives an IPv4-mapped one.
    pub client: Address,
    /// The address that the phone sends to, or the address in the fleet of its bridge's socket.
    pub public: Address,
    /// The phone is on TCP, behind a bridge.
    pub bridged: bool,
}

impl Header {
    /// The header of a message between nodes, which concerns no phone.
    pub const fn control(epoch: u32) -> Self {
        let nobody = SocketAddr::new(IpAddr::V6(Ipv6Addr::UNSPECIFIED), 0);
        Self {
            kind: Kind::Control,
            ecn: 0,
            epoch,
            client: nobody,
            public: nobody,
            bridged: false,
        }
    }

    /// The bytes to put in front of `payload`.
    #[inline]
    pub fn seal(&self, key: &TunnelKey, payload: &[u8]) -> [u8; HEADER_LEN] {
        let Self {
            kind,
            ecn,
            epoch,
            client,
            public,
            bridged,
        } = *self;
        let header = Header {
            kind,
            ecn,
            epoch,
            client: Endpoint::from(client),
            public: Endpoint::from(public),
            bridged,
        };
        let mut bytes = [0; HEADER_LEN];
        let mac = header.mac(key, covered(kind, payload), payload.len());
        header.write(mac, &mut bytes);
        bytes
    }

    /// Seals a datagram whose payload is already in place, after room for the header.
    ///
    /// # Panics
    /// If `datagram` is shorter than [`HEADER_LEN`].
    #[inline]
    pub fn seal_in_place(&self, key: &TunnelKey, datagram: &mut [u8]) {
        let (header, payload) = datagram.split_at_mut(HEADER_LEN);
        header.copy_from_slice(&self.seal(key, payload));
    }

    /// Authenticates a tunnel datagram, and splits it into header and payload.
    #[inline]
    pub fn open<'a>(keys: &TunnelKeys, datagram: &'a [u8]) -> Result<(Self, &'a [u8]), OpenError> {
        let (bytes, payload) = datagram.split_first_chunk().ok_or(OpenError::Malformed)?;
        let header = Header::read_unchecked(bytes).ok_or(OpenError::Malformed)?;
        let Header {
            kind,
            ecn,
            epoch,
            client,
            public,
            bridged,
        } = header;
        let sealed_by = |key: &TunnelKey| key.verify(bytes, covered(kind, payload), payload.len());
        if !sealed_by(&keys.current) && !keys.other.as_ref().is_some_and(sealed_by) {
            return Err(OpenError::WrongMac);
        }
        Ok((
            Self {
                kind,
                ecn,
                epoch,
                client: client.into(),
                public: public.into(),
                bridged,
            },
            payload,
        ))
    }

    /// The header of these datagrams, if they all have the same one and are all authentic. It costs
    /// about half of an `open` for each.
    #[inline]
    pub fn open_run(keys: &TunnelKeys, run: &[impl AsRef<[u8]>]) -> Option<Self> {
        let (first, rest) = run.split_first()?;
        let (header, payload) = Self::open(keys, first.as_ref()).ok()?;
        let fields = words(first.as_ref().first_chunk()?);
        let sealed_by = |key: &TunnelKey| {
            let usual = key.begin_mac(fields, payload.len());
            rest.iter().all(|datagram| {
                datagram
                    .as_ref()
                    .split_first_chunk()
                    .is_some_and(|(bytes, other)| {
                        let begun = match other.len() {
                            len if len == payload.len() => usual,
                            len => key.begin_mac(fields, len),
                        };
                        words(bytes) == fields
                            && has_mac(bytes, end_mac(begun, covered(header.kind, other)))
                    })
            })
        };
        let sealed = rest.is_empty()
            || sealed_by(&keys.current)
            || keys.other.as_ref().is_some_and(sealed_by);
        sealed.then_some(header)
    }
}

/// The steps of `seal` and `open`, for the kernel program, which can name only a fixed part of a
/// payload. `covered` is the first [`COVERED_LEN`] bytes of a payload that has `len` in all.
impl Header<Endpoint> {
    #[inline(always)]
    pub fn mac(&self, key: &TunnelKey, covered: &[u8], len: usize) -> u64 {
        key.mac(self.words(), covered, len)
    }

    #[inline(always)]
    pub fn write(&self, mac: u64, bytes: &mut [u8; HEADER_LEN]) {
        // The MAC takes the place of the last word's six spare bytes.
        for (index, word) in self.words().into_iter().enumerate() {
            bytes[index * 8..][..8].copy_from_slice(&word.to_le_bytes());
        }
        bytes[FIELDS_LEN..].copy_from_slice(&mac.to_le_bytes());
    }

    #[inline(always)]
    fn words(&self) -> [u64; 6] {
        let flags = (self.kind as u8) << 2 | (u8::from(self.bridged) * BRIDGED) | self.ecn & 3;
        let first = u64::from(VERSION) << 56
            | u64::from(flags) << 48
            | u64::from(self.epoch) << 16
            | u64::from(self.client.port);
        let ([a, b], [c, d]) = (self.client.ip, self.public.ip);
        let last = self.public.port.swap_bytes().into();
        [first.swap_bytes(), a, b, c, d, last]
    }

    /// Nothing in the result can be trusted until [`TunnelKey::verify`] has passed.
    #[inline(always)]
    pub fn read_unchecked(bytes: &[u8; HEADER_LEN]) -> Option<Self> {
        let [first, a, b, c, d, last] = words(bytes);
        let first = first.swap_bytes();
        let flags = (first >> 48) as u8;
        let kind = match ((first >> 56) as u8, (flags & !BRIDGED) >> 2) {
            (VERSION, 0) => Kind::ToBackend,
            (VERSION, 1) => Kind::ToPhone,
            (VERSION, 2) => Kind::Relayed,
            (VERSION, 3) => Kind::Control,
            (VERSION, 4) => Kind::Probe,
            (VERSION, 5) => Kind::Verdict,
            (VERSION, 8) => Kind::FromBridge,
            (VERSION, 32) => Kind::Doubted,
            _ => return None,
        };
        Some(Self {
            kind,
            ecn: flags & 3,
            epoch: (first >> 16) as u32,
            client: Endpoint {
                ip: [a, b],
                port: first as u16,
            },
            public: Endpoint {
                ip: [c, d],
                port: (last as u16).swap_bytes(),
            },
            bridged: flags & BRIDGED != 0,
        })
    }
}

#[inline]
fn covered(kind: Kind, payload: &[u8]) -> &[u8] {
    match payload.first_chunk::<COVERED_LEN>() {
        Some(start) if !matches!(kind, Kind::Control | Kind::Probe) => start,
        _ => payload,
    }
}

/// The fields as SipHash reads them.
#[inline(always)]
fn words(bytes: &[u8; HEADER_LEN]) -> [u64; 6] {
    let word = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
    [
        word(0),
        word(1),
        word(2),
        word(3),
        word(4),
        word(5) & 0xffff,
    ]
}

/// The MAC key of one fleet secret. It is the same in every epoch, so that a stale node can
/// authenticate the header that brings it up to date.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct TunnelKey([u8; 16]);

impl TunnelKey {
    pub const fn new(bytes: [u8; 16]) -> Self {
        Self(bytes)
    }

    /// Whether this key sealed the header.
    #[inline(always)]
    pub fn verify(&self, bytes: &[u8; HEADER_LEN], covered: &[u8], len: usize) -> bool {
        has_mac(bytes, self.mac(words(bytes), covered, len))
    }

    #[inline(always)]
    fn mac(&self, fields: [u64; 6], covered: &[u8], len: usize) -> u64 {
        end_mac(self.begin_mac(fields, len), covered)
    }

    #[inline(always)]
    fn begin_mac(&self, [a, b, c, d, e, last]: [u64; 6], len: usize) -> SipHasher24 {
        let mut hasher = SipHasher24::new_with_key(&self.0);
        // A loop would stay one in the kernel program, and keep its words on the stack.
        hasher.write_u64(a);
        hasher.write_u64(b);
        hasher.write_u64(c);
        hasher.write_u64(d);
        hasher.write_u64(e);
        hasher.write_u64(last | (len as u64) << 16);
        hasher
    }
}

#[inline(always)]
fn end_mac(mut hasher: SipHasher24, covered: &[u8]) -> u64 {
    hasher.write(covered);
    hasher.finish()
}

/// Comparing whole words takes the same time wherever they differ.
#[inline(always)]
fn has_mac(bytes: &[u8; HEADER_LEN], mac: u64) -> bool {
    bytes.last_chunk().map(|found| u64::from_le_bytes(*found)) == Some(mac)
}

impl fmt::Debug for TunnelKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("TunnelKey(..)")
    }
}

/// The keys that a node accepts.
#[derive(Clone, Copy, Debug)]
pub struct TunnelKeys {
    /// The key that it seals with.
    pub current: TunnelKey,
    /// That of its second fleet secret, while the secret is being replaced.
    pub other: Option<TunnelKey>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenError {
    /// Too short, or of an unknown version or kind.
    Malformed,
    WrongMac,
}
