//! Has the kernel choose among the sockets that share an address.
//!
//! The choice is a classic BPF program's, which needs no privilege. It sees a datagram's payload,
//! and returns a socket's place in the order of binding.

use std::io;
use std::ops::RangeInclusive;
use std::os::fd::AsRawFd;

use libc::{
    BPF_ABS, BPF_ALU, BPF_B, BPF_H, BPF_JGE, BPF_JGT, BPF_JMP, BPF_JSET, BPF_LD, BPF_LEN, BPF_MISC,
    BPF_MUL, BPF_RET, BPF_RSH, BPF_TAX, BPF_W, BPF_X, BPF_XOR, SKF_NET_OFF, SOL_SOCKET,
    sock_filter,
};

use super::{Options, Socket};
use crate::Framing;
use crate::sys::{check, set_option};

/// The lengths of the packets that a move waits on: a challenge or a response, with an
/// acknowledgement and perhaps a few bytes of data. A bare acknowledgement is shorter.
const BRIEF: RangeInclusive<usize> = 50..=120;

impl Framing {
    /// Whether a datagram of this length may be one that a move waits on.
    #[inline]
    pub fn is_brief(self, len: usize) -> bool {
        BRIEF.contains(&len.wrapping_sub(self.packet_at()))
    }
}

impl Socket {
    /// Gives all that comes to the shared address to the first `sockets` that were bound, by a hash
    /// of its source. `None` gives it to all of them again.
    pub fn narrow(&self, sockets: Option<u16>) -> io::Result<()> {
        let Some(sockets) = sockets else {
            return set_option(self, SOL_SOCKET, libc::SO_DETACH_REUSEPORT_BPF, 0);
        };
        let in_ip_header = |size, at: i32| op(BPF_LD | size | BPF_ABS, (SKF_NET_OFF + at) as u32);
        let place_by_source = |ip_end_at, port_at| {
            [
                in_ip_header(BPF_W, ip_end_at),
                op(BPF_ALU | BPF_MUL, 0x85eb_ca6b),
                op(BPF_MISC | BPF_TAX, 0),
                in_ip_header(BPF_H, port_at),
                op(BPF_ALU | BPF_XOR | BPF_X, 0),
                op(BPF_ALU | BPF_MUL, 0x9e37_79b9),
                op(BPF_ALU | BPF_RSH, 16),
                op(BPF_ALU | BPF_MUL, sockets.into()),
                op(BPF_ALU | BPF_RSH, 16),
                op(BPF_RET | libc::BPF_A, 0),
            ]
        };
        let (v4, v6) = (place_by_source(12, 20), place_by_source(20, 40));
        let by_version = [
            in_ip_header(BPF_B, 0),
            branch(BPF_JGE, 6 << 4, v4.len() as u8, 0),
        ];
        self.steer(&[&by_version[..], &v4, &v6].concat())
    }

    /// A second socket on this one's address, which gets nothing until [`Self::divert_brief`]. A
    /// socket that does not ask to share the address still cannot bind it.
    pub fn bind_express(&self, options: Options) -> io::Result<Self> {
        self.inner.set_reuse_port(true)?;
        let shared = Options {
            reuse_port: true,
            ..options
        };
        let express = Self::bind(self.local, shared)?;
        express.divert_brief(None).map(|()| express)
    }

    /// Gives phones' [brief](Framing::is_brief) datagrams to the express socket, or with `None`
    /// stops. Call it on either socket.
    pub fn divert_brief(&self, framing: Option<Framing>) -> io::Result<()> {
        /// Where the tunnel's header gives a datagram's kind, which is 0 for a phone's.
        const KIND: (u32, u32) = (1, 0xfc);
        let (to_main, to_express) = (op(BPF_RET, 0), op(BPF_RET, 1));
        let Some(framing) = framing else {
            return self.steer(&[to_main]);
        };
        let len = |packet_len: &usize| (framing.packet_at() + packet_len) as u32;
        let kind_bits = KIND.1 * u32::from(framing == Framing::Tunnel);
        self.steer(&[
            op(BPF_LD | BPF_W | BPF_LEN, 0),
            branch(BPF_JGE, len(BRIEF.start()), 0, 4),
            branch(BPF_JGT, len(BRIEF.end()), 3, 0),
            op(BPF_LD | BPF_B | BPF_ABS, KIND.0),
            branch(BPF_JSET, kind_bits, 1, 0),
            to_express,
            to_main,
        ])
    }

    fn steer(&self, program: &[sock_filter]) -> io::Result<()> {
        let program = libc::sock_fprog {
            len: program.len() as _,
            filter: program.as_ptr().cast_mut(),
        };
        // SAFETY: the pointer and the length describe `program`, which the kernel only copies.
        check(unsafe {
            libc::setsockopt(
                self.as_raw_fd(),
                SOL_SOCKET,
                libc::SO_ATTACH_REUSEPORT_CBPF,
                (&raw const program).cast(),
                size_of_val(&program) as _,
            )
        } as isize)
        .map(drop)
    }
}

fn op(code: u32, k: u32) -> sock_filter {
    let (code, jt, jf) = (code as u16, 0, 0);
    sock_filter { code, jt, jf, k }
}

fn branch(test: u32, value: u32, skip_if_so: u8, skip_if_not: u8) -> sock_filter {
    sock_filter {
        jt: skip_if_so,
        jf: skip_if_not,
        ..op(BPF_JMP | test, value)
    }
}
