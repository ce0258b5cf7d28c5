//! Has the kernel choose among the sockets that share an address.
//!
//! The choice is a classic BPF program's, which needs no privilege. It returns a socket's place in
//! the order of binding.

use std::io;
use std::os::fd::AsRawFd;

use libc::{
    BPF_ABS, BPF_ALU, BPF_B, BPF_H, BPF_JGE, BPF_JMP, BPF_LD, BPF_MISC, BPF_MUL, BPF_RET, BPF_RSH,
    BPF_TAX, BPF_W, BPF_X, BPF_XOR, SKF_NET_OFF, SOL_SOCKET, sock_filter,
};

use super::Socket;
use crate::sys::{check, set_option};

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
        let skip_if_v6 = sock_filter {
            jt: v4.len() as u8,
            ..op(BPF_JMP | BPF_JGE, 6 << 4)
        };
        let by_version = [in_ip_header(BPF_B, 0), skip_if_v6];
        self.steer(&[&by_version[..], &v4, &v6].concat())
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
