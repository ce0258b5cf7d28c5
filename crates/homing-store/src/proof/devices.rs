//! A clone of a folder that has its own ledger agrees with itself. But such a fleet shares one machine's
//! loopback, and there the clone is another device. So each backend holds a socket whose abstract name has
//! its label and its device, and gives way if that label is held on any other device.

use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use crate::label::{Accepted, Mismatch};
use crate::layout;

/// Nothing is ever sent or read on the socket. Its name goes when it does.
pub(super) fn hold(store: &Accepted) -> io::Result<UnixDatagram> {
    let label = format!("homing-store/{}/", store.label);
    let device = format!("{label}{}/", store.written.device.unwrap_or(0));
    let name = SocketAddr::from_abstract_name(device.clone() + &layout::fresh_name())?;
    let socket = UnixDatagram::bind_addr(&name)?;
    let all = std::fs::read("/proc/self/net/unix")?;
    let is_elsewhere = |line: &str| line.contains(&label) && !line.contains(&device);
    match String::from_utf8_lossy(&all).lines().any(is_elsewhere) {
        true => Err(Mismatch::Unseen.into()),
        false => Ok(socket),
    }
}
