//! The interface by which a socket's datagrams would leave the device.

use std::net::{IpAddr, UdpSocket};

use super::Ties;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// The socket is held to its network, whatever the routes say.
    Held,
    /// The routes choose the interface with this index.
    Routed(u32),
    /// The routes choose, and the system does not tell how.
    Unknown,
}

impl Exit {
    /// No packet is sent.
    pub fn of(socket: &UdpSocket, server: IpAddr) -> Self {
        let ties = socket.local_addr().map(|it| Ties::of(&socket.into(), it));
        let Ties { interface, mark } = ties.unwrap_or_default();
        if interface.is_some() || kernel::has_own_interface(socket) {
            return Self::Held;
        }
        match kernel::interface_to(server.to_canonical(), mark) {
            Some(index) => Self::Routed(index),
            // Android binds a socket to a network by its mark.
            None if mark != 0 => Self::Held,
            None => Self::Unknown,
        }
    }
}

/// A list of the interfaces' addresses would not do. Two may have the same one, and the kernel makes
/// that list wait for any change of a link.
#[cfg(any(target_os = "linux", target_os = "android"))]
mod kernel {
    use std::net::UdpSocket;
    use std::os::fd::AsRawFd;

    pub use homing_netlink::interface_to;

    const IP_UNICAST_IF: libc::c_int = 50;
    const IPV6_UNICAST_IF: libc::c_int = 76;

    pub fn has_own_interface(socket: &UdpSocket) -> bool {
        let is_set = |level, option| {
            let (mut index, mut len) = (0u32, 4);
            // SAFETY: the socket is open, and the pointer and the length are those of `index`.
            unsafe {
                let index = (&raw mut index).cast();
                libc::getsockopt(socket.as_raw_fd(), level, option, index, &mut len)
            };
            index != 0
        };
        is_set(libc::IPPROTO_IP, IP_UNICAST_IF) || is_set(libc::IPPROTO_IPV6, IPV6_UNICAST_IF)
    }

    #[cfg(test)]
    mod tests {
        use std::net::{Ipv4Addr, SocketAddr};

        use super::super::Exit;
        use crate::client::network::{DefaultRoute, Interface, Network};

        #[test]
        fn only_a_socket_that_is_not_held_follows_the_routes() {
            let server = SocketAddr::from((Ipv4Addr::LOCALHOST, 443));
            let loopback = Interface::named("lo").unwrap();
            let exit = |it: &dyn Network| Exit::of(&it.socket(server).unwrap(), server.ip());
            assert_eq!(exit(&DefaultRoute), Exit::Routed(loopback.index.get()));
            assert_eq!(exit(&loopback), Exit::Held);
        }
    }
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
mod kernel {
    pub fn has_own_interface(_: &std::net::UdpSocket) -> bool {
        false
    }

    pub fn interface_to(_: std::net::IpAddr, _: u32) -> Option<u32> {
        None
    }
}
