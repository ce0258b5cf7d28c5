//! Has the kernel drop a share of QUIC datagrams before they are queued.
//!
//! A reader that is too slow cannot afford to read what it will not use. A socket filter drops a
//! datagram at no cost to the reader, and needs no privilege.

use std::io;

use libc::{
    BPF_ABS, BPF_ADD, BPF_ALU, BPF_B, BPF_H, BPF_JGE, BPF_JMP, BPF_JSET, BPF_LD, BPF_LEN, BPF_MISC,
    BPF_MUL, BPF_RET, BPF_RSH, BPF_TAX, BPF_TXA, BPF_W, BPF_X, BPF_XOR, SKF_NET_OFF,
};
use socket2::{SockFilter, SockRef};

use crate::Socket;

/// A datagram at least this long is a part of a handshake or of an upload.
const LARGE: usize = 1000;
const UDP_HEADER_LEN: u32 = 8;
const LONG_HEADER: u8 = 0x80;

/// What a QUIC datagram is for, as far as its length and its first byte tell. The most urgent is first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// Moves, acknowledgements and small messages.
    Small,
    Handshake,
    Bulk,
}

impl Class {
    pub const ALL: [Self; 3] = [Self::Small, Self::Handshake, Self::Bulk];

    #[inline]
    pub fn of(datagram: &[u8]) -> Self {
        match datagram {
            _ if datagram.len() < LARGE => Self::Small,
            [first, ..] if first & LONG_HEADER != 0 => Self::Handshake,
            _ => Self::Bulk,
        }
    }
}

/// Which senders' datagrams a socket takes.
///
/// Each source address and port has a place on a circle. For each class, the senders on an arc of
/// that circle are let in, and they lose nothing. An exchange of several datagrams then finishes,
/// where random loss would waste most of them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Sieve {
    /// By class, the length of the arc, from 0 to 1.
    pub shares: [f32; 3],
    /// Where the arcs begin, from 0 to 1.
    pub start: f32,
}

impl Sieve {
    /// A classic BPF program, which sees a datagram from its UDP header on.
    fn program(&self) -> [SockFilter; 20] {
        let op = |code: u32, value: u32| SockFilter::new(code as u16, 0, 0, value);
        let branch = |test: u32, value: u32, skip_if_so: u8, skip_if_not: u8| {
            SockFilter::new((BPF_JMP | test) as u16, skip_if_so, skip_if_not, value)
        };
        let [small, handshake, bulk] = self.shares.map(|share| (share * 65_536.0) as u32);
        let start = ((self.start * 65_536.0) as u32) << 16;
        [
            // An IPv4 source address, or the end of an IPv6 one's prefix; and the source port.
            op(BPF_LD | BPF_W | BPF_ABS, (SKF_NET_OFF + 12) as u32),
            op(BPF_MISC | BPF_TAX, 0),
            op(BPF_LD | BPF_H | BPF_ABS, 0),
            op(BPF_ALU | BPF_XOR | BPF_X, 0),
            op(BPF_ALU | BPF_MUL, 0x9e37_79b9),
            op(BPF_ALU | BPF_ADD, start.wrapping_neg()),
            op(BPF_ALU | BPF_RSH, 16),
            op(BPF_MISC | BPF_TAX, 0),
            op(BPF_LD | BPF_W | BPF_LEN, 0),
            branch(BPF_JGE, UDP_HEADER_LEN + LARGE as u32, 2, 0),
            op(BPF_MISC | BPF_TXA, 0),
            branch(BPF_JGE, small, 7, 6),
            op(BPF_LD | BPF_B | BPF_ABS, UDP_HEADER_LEN),
            branch(BPF_JSET, LONG_HEADER.into(), 0, 2),
            op(BPF_MISC | BPF_TXA, 0),
            branch(BPF_JGE, handshake, 3, 2),
            op(BPF_MISC | BPF_TXA, 0),
            branch(BPF_JGE, bulk, 1, 0),
            op(BPF_RET, u32::MAX),
            op(BPF_RET, 0),
        ]
    }
}

impl Socket {
    /// Replaces the socket's sieve. What it drops counts among the [`kernel_drops`](Self::kernel_drops).
    pub fn set_sieve(&self, sieve: &Sieve) -> io::Result<()> {
        SockRef::from(self).attach_filter(&sieve.program())
    }

    /// Takes every datagram again.
    ///
    /// # Errors
    /// `NotFound` if the socket had no sieve.
    pub fn remove_sieve(&self) -> io::Result<()> {
        SockRef::from(self).detach_filter()
    }
}
