//! The kernel's routes, asked for over netlink. No packet is sent.

use std::io::{self, Read};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::num::NonZeroU32;
use std::os::fd::AsRawFd;

use homing::Network;
use socket2::{Domain, SockRef, Socket, Type};

/// The lengths of a netlink header, and of that with the `rtmsg` after it.
const HEADER: usize = 16;
const ATTRIBUTES: usize = HEADER + 12;
const RTA_IP_PROTO: u16 = 27;
const RTA_SPORT: u16 = 28;
const RTA_DPORT: u16 = 29;
/// One port stands for all that the system picks, so that a route that hashes them does not waver.
const EPHEMERAL_PORT: u16 = 50_000;

/// The way that packets leave this machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct HostRoute {
    pub source: IpAddr,
    /// A route to one of this machine's own addresses has none.
    interface: Option<NonZeroU32>,
}

impl HostRoute {
    /// The route that the kernel would choose now for this process's UDP, if it has one.
    pub fn to(server: SocketAddr) -> io::Result<Option<Self>> {
        // A VRF or a cgroup's program may tie or mark every new socket.
        let sample = Socket::new(Domain::for_address(server), Type::DGRAM, None)?;
        let tie = sample.device_index_v4().unwrap_or_default();
        let mut flow = vec![
            (libc::RTA_DST, octets(server.ip())),
            (RTA_IP_PROTO, vec![libc::IPPROTO_UDP as u8]),
            (RTA_SPORT, EPHEMERAL_PORT.to_be_bytes().into()),
            (RTA_DPORT, server.port().to_be_bytes().into()),
            (libc::RTA_MARK, sample.mark()?.to_ne_bytes().into()),
            (
                libc::RTA_OIF,
                tie.map_or(0, NonZeroU32::get).to_ne_bytes().into(),
            ),
        ];
        let Some((Some(source), _)) = look_up(server.ip(), &flow)? else {
            return Ok(None);
        };
        // The kernel looks again once it has picked a source, since rules may name that too.
        flow.push((libc::RTA_SRC, octets(source)));
        let route = look_up(server.ip(), &flow)?;
        Ok(route.map(|(_, interface)| Self { source, interface }))
    }

    /// Whether the machine still has the address, and the interface is up.
    pub fn is_usable(self, server: SocketAddr) -> bool {
        let socket = self.socket(server);
        socket.and_then(|socket| socket.connect(server)).is_ok()
    }
}

/// A route's preferred source and its interface.
type Found = (Option<IpAddr>, Option<NonZeroU32>);

fn octets(ip: IpAddr) -> Vec<u8> {
    match ip {
        IpAddr::V4(ip) => ip.octets().into(),
        IpAddr::V6(ip) => ip.octets().into(),
    }
}

fn look_up(server: IpAddr, flow: &[(u16, Vec<u8>)]) -> io::Result<Option<Found>> {
    let mut request = vec![0; ATTRIBUTES];
    let bits = 8 * octets(server).len() as u8;
    request[HEADER] = if server.is_ipv4() {
        libc::AF_INET
    } else {
        libc::AF_INET6
    } as u8;
    for (kind, value) in flow {
        request.extend((4 + value.len() as u16).to_ne_bytes());
        request.extend(kind.to_ne_bytes());
        request.extend(value);
        request.resize(request.len().next_multiple_of(4), 0);
        match *kind {
            libc::RTA_DST => request[HEADER + 1] = bits,
            libc::RTA_SRC => request[HEADER + 2] = bits,
            _ => {}
        }
    }
    let length = request.len() as u32;
    request[..4].copy_from_slice(&length.to_ne_bytes());
    request[4..6].copy_from_slice(&libc::RTM_GETROUTE.to_ne_bytes());
    request[6..8].copy_from_slice(&(libc::NLM_F_REQUEST as u16).to_ne_bytes());

    let kernel = Socket::new(Domain::from(libc::AF_NETLINK), Type::DGRAM, None)?;
    kernel.send(&request)?;
    let mut reply = [0; 1024];
    let len = (&kernel).read(&mut reply)?;
    Ok(parse(&reply[..len]))
}

fn parse(reply: &[u8]) -> Option<Found> {
    let number = |bytes: &[u8]| Some(u16::from_ne_bytes(*bytes.first_chunk()?));
    let (head, mut rest) = reply.split_at_checked(ATTRIBUTES)?;
    if number(&head[4..])? != libc::RTM_NEWROUTE {
        return None;
    }
    let is_local = head[HEADER + 7] == libc::RTN_LOCAL;
    let (mut source, mut interface) = (None, None);
    while let Some(len) = number(rest).map(usize::from) {
        let value = rest.get(4..len)?;
        match number(&rest[2..])? {
            libc::RTA_PREFSRC => {
                let v4 = <[u8; 4]>::try_from(value).map(IpAddr::from);
                source = v4.or(<[u8; 16]>::try_from(value).map(IpAddr::from)).ok();
            }
            libc::RTA_OIF if !is_local => {
                interface = NonZeroU32::new(u32::from_ne_bytes(value.try_into().ok()?));
            }
            _ => {}
        }
        rest = rest.get(len.next_multiple_of(4)..).unwrap_or_default();
    }
    Some((source, interface))
}

/// A route's sockets keep to it when the default route changes, so they cannot carry an old
/// connection ID onto a new network.
impl Network for HostRoute {
    fn socket(&self, _: SocketAddr) -> io::Result<UdpSocket> {
        let mut address = SocketAddr::new(self.source, 0);
        if let SocketAddr::V6(address) = &mut address {
            address.set_scope_id(self.interface.map_or(0, NonZeroU32::get));
        }
        let socket = UdpSocket::bind(address)?;
        match (self.interface, self.source) {
            (None, _) => {}
            (Some(interface), IpAddr::V4(_)) => send_by(&socket, interface)?,
            (_, IpAddr::V6(_)) => SockRef::from(&socket).bind_device_by_index_v6(self.interface)?,
        }
        Ok(socket)
    }
}

/// Unlike binding to the interface, this lets answers come by any. With two interfaces on one IPv4
/// subnet, they often do.
fn send_by(socket: &UdpSocket, interface: NonZeroU32) -> io::Result<()> {
    let (fd, index) = (socket.as_raw_fd(), interface.get().to_be_bytes());
    // SAFETY: the socket is open, and the pointer and the length are those of `index`.
    let outcome = unsafe {
        libc::setsockopt(
            fd,
            libc::IPPROTO_IP,
            libc::IP_UNICAST_IF,
            index.as_ptr().cast(),
            4,
        )
    };
    (outcome == 0)
        .then_some(())
        .ok_or_else(io::Error::last_os_error)
}
