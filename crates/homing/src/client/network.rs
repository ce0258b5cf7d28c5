//! How a client gets sockets and addresses on one network.

#[cfg(target_vendor = "apple")]
mod dns_service;
mod exit;
#[cfg(not(target_vendor = "apple"))]
mod nameservers;
mod resolver;

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};

use socket2::SockRef;
use tokio::net::TcpSocket;

pub(super) use self::exit::Exit;
#[cfg(any(target_os = "linux", target_os = "android", target_vendor = "apple"))]
pub use self::interface::Interface;
pub use self::resolver::resolve_through;
use super::tcp::Proxy;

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

    /// A new TCP socket on this network, not yet connected to `server`, for where UDP fails. By
    /// default it gets the address, interface and routing mark of a [`socket`](Self::socket).
    fn tcp_socket(&self, server: SocketAddr) -> io::Result<TcpSocket> {
        let Siblings { address, ties } = Siblings::of(&self.socket(server)?)?;
        let socket = match server {
            SocketAddr::V4(_) => TcpSocket::new_v4(),
            SocketAddr::V6(_) => TcpSocket::new_v6(),
        }?;
        ties.apply((&socket).into(), server)?;
        if !address.ip().is_unspecified() {
            socket.bind(super::destination::canonical(address))?;
        }
        Ok(socket)
    }

    /// Its name in [`Client::link`](crate::Client::link), which a courier passes on to dispatch.
    fn name(&self) -> Option<String> {
        None
    }

    /// Whether packets here cost money or much battery, as on a cell, if that is known. Where they do
    /// not, a quiet client always [watches](crate::Watching). Where they do, a dial gives UDP longer
    /// before it tries a bridge. This is asked at each call that tells the client of a change.
    fn is_metered(&self) -> Option<bool> {
        None
    }

    /// The HTTP proxy for this network's TCP connections. By default it is the environment's.
    fn proxy(&self) -> Option<Proxy> {
        Some(Proxy::from_environment())
    }

    /// The addresses of `host` on this network. This runs on a thread of its own, and may block.
    fn resolve(&self, host: &str) -> io::Result<Vec<IpAddr>> {
        let addresses = (host, 0).to_socket_addrs()?;
        Ok(addresses.map(|address| address.ip()).collect())
    }
}

/// The device's address on its way to `server`. It fails if there is no route, and sends no packet.
pub(super) fn source_address(network: &dyn Network, server: SocketAddr) -> io::Result<IpAddr> {
    let socket = network.socket(server)?;
    socket.connect(super::socket::as_seen_from(socket.local_addr()?, server))?;
    Ok(socket.local_addr()?.ip())
}

/// Whether there is a route to `server`, from an address of the network's own. Linux lends an
/// interface that has no IPv4 address another's, which seldom leads anywhere.
pub(super) fn is_native(network: &dyn Network, server: SocketAddr) -> bool {
    #[cfg(target_os = "linux")]
    if server.is_ipv4() && (network.socket(server)).is_ok_and(|it| interface::lacks_ipv4(&it)) {
        return false;
    }
    source_address(network, server).is_ok()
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
        let ties = Ties::of(&socket.into(), address);
        Ok(Self { address, ties })
    }
}

impl Network for Siblings {
    fn socket(&self, _: SocketAddr) -> io::Result<UdpSocket> {
        let socket = UdpSocket::bind(self.address)?;
        self.ties.apply((&socket).into(), self.address)?;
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
    use std::ffi::{CStr, CString};
    use std::num::NonZeroU32;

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
        fn name(&self) -> Option<String> {
            let mut name = [0u8; libc::IF_NAMESIZE];
            // SAFETY: the buffer has the length that the call asks for.
            unsafe { libc::if_indextoname(self.index.get(), name.as_mut_ptr().cast()) };
            let name = CStr::from_bytes_until_nul(&name).ok()?.to_string_lossy();
            (!name.is_empty()).then(|| name.into())
        }

        fn socket(&self, server: SocketAddr) -> io::Result<UdpSocket> {
            let socket = DefaultRoute.socket(server)?;
            let ties = Ties {
                interface: Some(self.index),
                mark: 0,
            };
            ties.apply((&socket).into(), server)?;
            Ok(socket)
        }

        fn resolve(&self, host: &str) -> io::Result<Vec<IpAddr>> {
            resolve_through(self, host)
        }
    }

    /// Whether the socket is held to an interface that has no IPv4 address.
    #[cfg(target_os = "linux")]
    pub(super) fn lacks_ipv4(socket: &UdpSocket) -> bool {
        use std::os::fd::AsRawFd;
        let Ok(Some(name)) = SockRef::from(socket).device() else {
            return false;
        };
        // SAFETY: zeros are a valid request.
        let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
        (request.ifr_name.iter_mut().zip(name)).for_each(|(to, from)| *to = from as _);
        // SAFETY: the call takes an `ifreq`, which outlives it.
        let outcome =
            unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCGIFADDR as _, &mut request) };
        outcome != 0 && io::Error::last_os_error().kind() == io::ErrorKind::AddrNotAvailable
    }

    impl Ties {
        /// `family` is any address of the socket's family. A system that cannot report a tie has none.
        pub(super) fn of(socket: &SockRef<'_>, family: SocketAddr) -> Self {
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

        pub(super) fn apply(self, socket: SockRef<'_>, family: SocketAddr) -> io::Result<()> {
            if self.mark != Self::of(&socket, family).mark {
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
    fn of(_: &SockRef<'_>, _: SocketAddr) -> Self {
        Self::default()
    }

    fn apply(self, _: SockRef<'_>, _: SocketAddr) -> io::Result<()> {
        Ok(())
    }
}
