//! Sockets that speak from, and listen at, every address of the NAT's pool.

use std::io::{IoSlice, IoSliceMut};
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::os::fd::{AsFd, AsRawFd};

use nix::libc::{in_addr, in_pktinfo};
use nix::poll::{PollFd, PollFlags, poll};
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, SockaddrIn, recvmsg, sendmsg, setsockopt,
    sockopt,
};

use crate::log;

const PUBLIC: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(203, 0, 113, 7), 443);
const BUFFER_BYTES: usize = 32 << 20;

pub fn bind(address: &str) -> UdpSocket {
    let socket = UdpSocket::bind(address).unwrap();
    socket.set_nonblocking(true).unwrap();
    setsockopt(&socket, sockopt::RcvBufForce, &BUFFER_BYTES).unwrap();
    setsockopt(&socket, sockopt::SndBufForce, &BUFFER_BYTES).unwrap();
    setsockopt(&socket, sockopt::Ipv4PacketInfo, &true).unwrap();
    socket
}

/// Waits for a datagram, for a millisecond at most.
pub fn wait_for(sockets: [&UdpSocket; 2]) {
    _ = poll(
        &mut sockets.map(|it| PollFd::new(it.as_fd(), PollFlags::POLLIN)),
        1_u8,
    );
}

/// Sends to the public address, over the link with this index.
pub fn send_from(socket: &UdpSocket, source: u32, link: i32, data: &[u8]) {
    let info = in_pktinfo {
        ipi_ifindex: link,
        ipi_spec_dst: in_addr {
            s_addr: source.to_be(),
        },
        ipi_addr: in_addr { s_addr: 0 },
    };
    let (control, to) = (
        [ControlMessage::Ipv4PacketInfo(&info)],
        SockaddrIn::from(PUBLIC),
    );
    _ = sendmsg(
        socket.as_raw_fd(),
        &[IoSlice::new(data)],
        &control,
        MsgFlags::empty(),
        Some(&to),
    );
}

/// The length of the next datagram from the public address, and the address that it was sent to.
pub fn receive_at(socket: &UdpSocket, buffer: &mut [u8]) -> Option<(usize, u32)> {
    let (mut parts, mut control) = ([IoSliceMut::new(buffer)], nix::cmsg_space!(in_pktinfo));
    let flags = MsgFlags::empty();
    let got =
        recvmsg::<SockaddrIn>(socket.as_raw_fd(), &mut parts, Some(&mut control), flags).ok()?;
    let from = SocketAddrV4::from(got.address?);
    if from != PUBLIC {
        log!("stray", "from": from.to_string());
    }
    match got.cmsgs().ok()?.next()? {
        ControlMessageOwned::Ipv4PacketInfo(info) => {
            Some((got.bytes, u32::from_be(info.ipi_addr.s_addr)))
        }
        _ => None,
    }
}
