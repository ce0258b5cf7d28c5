//! The contents of the kernel program's maps. Both sides compile this file.

use homing_route::tunnel::TunnelKey;
use homing_route::{ATTEMPTS, BackendRange, Endpoint, ResetKey};

pub const MAX_WORKERS: u32 = 1 << 16;
pub const MAX_PUBLIC_IPS: usize = 8;

/// Everything that packets are routed by. There are two copies, so that one can be written while
/// the other is in use.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Settings {
    pub tunnel: Endpoint,
    pub public_ips: [[u64; 2]; MAX_PUBLIC_IPS],
    pub public_port: u32,
    pub epoch: u32,
    pub tunnel_key: TunnelKey,
    /// By `Attempt::second_secret`.
    pub reset_keys: [ResetKey; 2],
    pub range: BackendRange,
    /// Where this copy's keys start in the map of ciphers.
    pub first_cipher: u32,
    /// Bit n is set if the nth of them is held.
    pub id_keys_held: u32,
    /// Rises by one with each copy that is put in use.
    pub serial: u32,
    /// The length of the kernel's tick, in which the program tells the time.
    pub tick_ns: u32,
    /// Not zero if the socket path holds keys that the program does not.
    pub lacks_keys: u32,
    /// Not zero if the interface takes packets from 127.0.0.0/8, by its `route_localnet`.
    pub takes_loopback: u32,
    /// The steps of the pace that watches must keep.
    pub watch_pace: u64,
    /// The key to the program's cache of opened IDs. A new one empties it.
    pub mask_key: [u64; 10],
}

/// A key's place after [`Settings::first_cipher`].
#[inline(always)]
pub const fn id_key_index(label: u8, attempt: homing_route::Attempt) -> usize {
    label as usize * ATTEMPTS.len() + attempt.index()
}

/// A request to the kernel program `install`, to put a cipher in the map of ciphers.
#[repr(C)]
pub struct Install {
    /// From here to `index` is the kernel's `bpf_crypto_params`.
    pub kind: [u8; 16],
    pub algorithm: [u8; 128],
    pub key: [u8; 256],
    pub key_len: u32,
    pub tag_len: u32,
    pub index: u32,
}

/// aya can link neither the kernel's own functions nor a map of kernel pointers. The program uses
/// these numbers in their place, and the loader swaps the real ones in.
pub mod placeholder {
    pub const CIPHERS: u64 = 0x6873_6870_6963_6d68;
    pub const CREATE: u32 = 0x686d_0001;
    pub const RELEASE: u32 = 0x686d_0002;
    pub const DECRYPT: u32 = 0x686d_0003;
}

/// A key of the map of workers that packets may be sent straight to.
#[inline(always)]
pub const fn worker_key(worker: core::net::SocketAddrV4) -> u64 {
    (worker.ip().to_bits() as u64) << 16 | worker.port() as u64
}

/// A value of that map: the last answer of the kernel's routing table for that worker.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct NextHop {
    /// The destination's Ethernet address, then the source's.
    pub link: [u32; 3],
    /// The window of time that the answer is good for.
    pub window: u32,
    /// The longest payload known to fit.
    pub len: u32,
}

/// What the kernel program has done. Bytes are UDP payload, as sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct Counters {
    pub to_backend_packets: u64,
    pub to_backend_bytes: u64,
    pub to_phone_packets: u64,
    pub to_phone_bytes: u64,
    pub watches_absorbed: u64,
    pub watches_answered: u64,
    /// Dropped: a short header whose ID no key opens, beyond the few that are passed.
    pub invalid_id: u64,
    /// Left to the socket path: handshakes, heartbeats, relays, floods and anything odd.
    pub passed: u64,
    /// Left to the socket path: the next hop is unknown, on another interface, or has too small an MTU.
    pub no_next_hop: u64,
}
