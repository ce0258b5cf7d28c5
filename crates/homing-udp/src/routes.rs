//! Asking the kernel whether it has a route.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, UdpSocket};

/// Whether the kernel has no route for a datagram from `from` to `to`. Nothing is sent.
///
/// It is false while the machine lacks `from`, since a floating address may be given back only to a
/// node that is ready. An address of the other family stands for any.
pub fn lacks_route(from: IpAddr, to: IpAddr) -> bool {
    let (from, to) = (from.to_canonical(), to.to_canonical());
    let from = match (from.is_ipv4(), to.is_ipv4()) {
        (false, true) => Ipv4Addr::UNSPECIFIED.into(),
        (true, false) => Ipv6Addr::UNSPECIFIED.into(),
        _ => from,
    };
    let socket = UdpSocket::bind((from, 0));
    socket.is_ok_and(|it| it.connect((to, 9)).is_err_and(|error| is_no_route(&error)))
}

/// The route is missing, or is of type `unreachable`, `blackhole` or `prohibit`.
pub(crate) fn is_no_route(error: &io::Error) -> bool {
    matches!(
        error.raw_os_error(),
        Some(libc::ENETUNREACH | libc::EHOSTUNREACH | libc::EINVAL | libc::EACCES)
    )
}
