//! How a client gets sockets and addresses on one network.

#[cfg(target_vendor = "apple")]
mod dns_service;
#[cfg(not(target_vendor = "apple"))]
mod nameservers;
mod resolver;

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};

#[cfg(any(target_os = "linux", target_os = "android", target_vendor = "apple"))]
pub use self::interface::Interface;
pub use self::resolver::resolve_through;

/// One of the device's networks, such as its Wi-Fi. The client asks it for a socket whenever it
/// wants another port, and for the fleet's addresses there.
pub trait Network: Send + Sync + 'static {
    /// A new socket on this network, on a port that the system picks, that can send to `server`.
    /// This runs under the client's lock, so it must be quick and must not use the client.
    fn socket(&self, server: SocketAddr) -> io::Result<UdpSocket> {
        match server {
            SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)),
            SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)),
        }
    }

    /// The addresses of `host` on this network. This runs on a thread of its own, and may block.
    fn resolve(&self, host: &str) -> io::Result<Vec<IpAddr>> {
        let addresses = (host, 0).to_socket_addrs()?;
        Ok(addresses.map(|address| address.ip()).collect())
    }
}

/// Whichever network the system's routes choose, with the system's resolver.
#[derive(Clone, Copy, Debug)]
pub struct DefaultRoute;

impl Network for DefaultRoute {}

/// The network of a socket that the application made. Its other sockets get the same address,
/// interface and routing mark, and are refused if the process may not set those.
pub(super) struct Siblings {
    address: SocketAddr,
    ties: Ties,
}

impl Siblings {
    pub fn of(socket: &UdpSocket) -> io::Result<Self> {
        let mut address = socket.local_addr()?;
        address.set_port(0);
        let ties = Ties::of(socket, address);
        Ok(Self { address, ties })
    }
}

impl Network for Siblings {
    fn socket(&self, _: SocketAddr) -> io::Result<UdpSocket> {
        let socket = UdpSocket::bind(self.address)?;
        self.ties.apply(&socket, self.address)?;
        Ok(socket)
    }

    fn resolve(&self, host: &str) -> io::Result<Vec<IpAddr>> {
        resolve_through(self, host)
    }
}

/// What holds a socket to a network, besides its address.
#[derive(Clone, Copy, Debug, Default)]
struct Ties {
    interface: Option<std::num::NonZeroU32>,
    mark: u32,
}

#[cfg(any(target_os = "linux", target_os = "android", target_vendor = "apple"))]
mod interface {
    use std::ffi::CString;
    use std::num::NonZeroU32;

    use socket2::SockRef;

    use super::*;

    /// The network behind one interface, whatever the default route is.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct Interface {
        pub index: NonZeroU32,
    }

    impl Interface {
        /// The interface with a name such as `wlan0` or `en0`.
        pub fn named(name: &str) -> io::Result<Self> {
            let name = CString::new(name)?;
            // SAFETY: `name` is a string with a zero at its end, and it outlives the call.
            let index = NonZeroU32::new(unsafe { libc::if_nametoindex(name.as_ptr()) });
            let index = index.ok_or_else(io::Error::last_os_error)?;
            Ok(Self { index })
        }
    }

    impl Network for Interface {
        fn socket(&self, server: SocketAddr) -> io::Result<UdpSocket> {
            let socket = DefaultRoute.socket(server)?;
            let ties = Ties {
                interface: Some(self.index),
                mark: 0,
            };
            ties.apply(&socket, server)?;
            Ok(socket)
        }

        fn resolve(&self, host: &str) -> io::Result<Vec<IpAddr>> {
            resolve_through(self, host)
        }
    }

    impl Ties {
        /// `family` is any address of the socket's family. A system that cannot report a tie has none.
        pub(super) fn of(socket: &UdpSocket, family: SocketAddr) -> Self {
            let socket = SockRef::from(socket);
            let interface = match family {
                SocketAddr::V4(_) => socket.device_index_v4(),
                SocketAddr::V6(_) => socket.device_index_v6(),
            };
            Self {
                interface: interface.unwrap_or_default(),
                #[cfg(not(target_vendor = "apple"))]
                mark: socket.mark().unwrap_or_default(),
                #[cfg(target_vendor = "apple")]
                mark: 0,
            }
        }

        pub(super) fn apply(self, socket: &UdpSocket, family: SocketAddr) -> io::Result<()> {
            let socket = SockRef::from(socket);
            if self.mark != 0 {
                #[cfg(not(target_vendor = "apple"))]
                socket.set_mark(self.mark)?;
            }
            match (self.interface, family) {
                (None, _) => Ok(()),
                (_, SocketAddr::V4(_)) => socket.bind_device_by_index_v4(self.interface),
                (_, SocketAddr::V6(_)) => socket.bind_device_by_index_v6(self.interface),
            }
        }
    }
}

/// Other systems hold a socket to a network by its address alone.
#[cfg(not(any(target_os = "linux", target_os = "android", target_vendor = "apple")))]
impl Ties {
    fn of(_: &UdpSocket, _: SocketAddr) -> Self {
        Self::default()
    }

    fn apply(self, _: &UdpSocket, _: SocketAddr) -> io::Result<()> {
        Ok(())
    }
}
