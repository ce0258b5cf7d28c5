//! The kernel's routes to the fleet, and sockets that keep to them. No packet is sent.

use std::io;
use std::net::{IpAddr, Ipv6Addr, SocketAddr, UdpSocket};
use std::num::NonZeroU32;
use std::os::fd::AsRawFd;

use homing::Network;
use homing_netlink::{Message, attribute};
use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::TcpSocket;

/// An `rtmsg`, with the places of its fields. A rule's head has the same length.
type RouteMessage = Message<12>;
const DESTINATION_BITS: usize = 1;
const SOURCE_BITS: usize = 2;
const TABLE: usize = 4;
const KIND: usize = 7;
const FLAGS: usize = 8;

const RTA_IP_PROTO: u16 = 27;
const RTA_SPORT: u16 = 28;
const RTA_DPORT: u16 = 29;
const RTM_F_FIB_MATCH: u32 = 0x2000;
const FRA_FWMASK: u16 = 16;
/// One port stands for all that the system picks, so that a route that hashes them does not waver.
const EPHEMERAL_PORT: u16 = 50_000;

/// The way that packets leave this machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct HostRoute {
    pub source: IpAddr,
    /// A route to one of this machine's own addresses has none.
    interface: Option<NonZeroU32>,
    hold: Hold,
}

/// How a socket is kept to its route. IPv6 takes the interface of a socket that has an address as a mere hint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Hold {
    /// This suits IPv4, and an IPv6 route that a rule on the address has chosen.
    AddressAndInterface,
    /// This suits IPv6 where a rule routes by marks, which a firewall may set after the route was chosen.
    InterfaceAlone,
    /// The socket is bound to the interface, for its answers too.
    Binding,
}

impl HostRoute {
    /// The route that the kernel would choose now for this process's UDP, if it has one.
    pub fn to(server: SocketAddr) -> io::Result<Option<Self>> {
        Ok(Self::look_up(server, None)?.map(|(route, _)| route))
    }

    /// The default route that the system would use next. There is none if a rule or a narrower route
    /// chose the present one, as a VPN's do.
    pub fn spare_to(server: SocketAddr) -> io::Result<Option<Self>> {
        let Some((present, flow)) = Self::look_up(server, None)? else {
            return Ok(None);
        };
        if !takes_default_route(flow)? {
            return Ok(None);
        }
        let table = RouteMessage::about_family_of(server.ip());
        let mut others = table.ask(libc::RTM_GETROUTE, libc::NLM_F_DUMP)?;
        others.retain(|entry| is_default(entry) && interface_of(entry) != present.interface);
        let next = others.iter().min_by_key(|it| it.number(libc::RTA_PRIORITY));
        let Some(interface) = next.and_then(interface_of) else {
            return Ok(None);
        };
        let route = Self::look_up(server, Some(interface))?.map(|(route, _)| route);
        Ok(route
            .filter(|route| route.interface == Some(interface) && present.may_give_way_to(*route)))
    }

    /// The two families' routes to `servers`, the better first, if they are the default routes of
    /// different links and neither is a tunnel.
    pub fn first_and_second(servers: &[SocketAddr]) -> io::Result<Option<(Self, Self)>> {
        let mut ranked = Vec::new();
        for &server in servers {
            if let Some((route, flow)) = Self::look_up(server, None)? {
                let Some(entry) = default_entry_for(flow)? else {
                    return Ok(None);
                };
                ranked.push((entry.number(libc::RTA_PRIORITY), route));
            }
        }
        let ends = ranked.iter().min().zip(ranked.iter().max());
        let ends = ends.filter(|((least, first), (most, second))| {
            (least < most && first.interface != second.interface)
                && first.source.is_ipv6() != second.source.is_ipv6()
                && first.may_give_way_to(*second)
                && second.is_plain_link()
        });
        Ok(ends.map(|(first, second)| (first.1, second.1)))
    }

    /// Whether it would go round a VPN that the system now routes the server into.
    pub fn bypasses_vpn(self, server: SocketAddr) -> io::Result<bool> {
        let Some((present, flow)) = Self::look_up(server, None)? else {
            return Ok(false);
        };
        Ok(present.interface != self.interface
            && !(takes_default_route(flow)? && present.may_give_way_to(self)))
    }

    /// Also gives the question that found it.
    fn look_up(
        server: SocketAddr,
        by: Option<NonZeroU32>,
    ) -> io::Result<Option<(Self, RouteMessage)>> {
        // A VRF or a cgroup's program may tie or mark every new socket.
        let sample = Socket::new(Domain::for_address(server), Type::DGRAM, None)?;
        let tie = by.or(sample.device_index_v4().unwrap_or_default());
        let (mut flow, target) = (
            RouteMessage::about_family_of(server.ip()),
            octets(server.ip()),
        );
        flow.head[DESTINATION_BITS] = 8 * target.len() as u8;
        flow.put(libc::RTA_DST, &target);
        flow.put(RTA_IP_PROTO, &[libc::IPPROTO_UDP as u8]);
        flow.put(RTA_SPORT, &EPHEMERAL_PORT.to_be_bytes());
        flow.put(RTA_DPORT, &server.port().to_be_bytes());
        flow.put(libc::RTA_MARK, &sample.mark()?.to_ne_bytes());
        flow.put(libc::RTA_OIF, &tie.map_or(0, NonZeroU32::get).to_ne_bytes());
        let mut found = flow.ask(libc::RTM_GETROUTE, 0)?.pop();
        let Some(source) = found.as_ref().and_then(source_of) else {
            return Ok(None);
        };
        let usual_interface = found.as_ref().and_then(interface_of);
        if by.is_none() {
            // The kernel looks again once it has picked a source, since rules may name that too.
            flow.head[SOURCE_BITS] = flow.head[DESTINATION_BITS];
            flow.put(libc::RTA_SRC, &octets(source));
            found = flow.ask(libc::RTM_GETROUTE, 0)?.pop();
        }
        let rules =
            || RouteMessage::about_family_of(source).ask(libc::RTM_GETRULE, libc::NLM_F_DUMP);
        let interface = found.as_ref().and_then(interface_of);
        let hold = if source.is_ipv4() || interface != usual_interface {
            Hold::AddressAndInterface
        } else if rules()?.iter().any(|rule| rule.get(FRA_FWMASK).is_some()) {
            Hold::InterfaceAlone
        } else {
            Hold::Binding
        };
        let route = Self {
            source,
            interface,
            hold,
        };
        Ok(found.map(|_| (route, flow)))
    }

    /// Whether the machine still sends from the address, and the interface is up.
    pub fn is_usable(self, server: SocketAddr) -> bool {
        let source = |socket: UdpSocket| socket.connect(server).and_then(|()| socket.local_addr());
        let source = self.socket(server).and_then(source);
        source.is_ok_and(|source| source.ip() == self.source)
    }

    pub fn tcp_socket(self, server: SocketAddr) -> io::Result<TcpSocket> {
        let socket = Network::tcp_socket(&self, server)?;
        if self.interface.is_some() && SockRef::from(&socket).device_index_v4()?.is_none() {
            SockRef::from(&socket).bind_device_by_index_v4(self.interface)?;
        }
        Ok(socket)
    }

    /// Wi-Fi or a cable may give way to any link. Others may be a VPN's, and give way only to their like.
    fn may_give_way_to(self, other: Self) -> bool {
        self.link_kind().is_some_and(|kind| {
            (kind.0 == libc::ARPHRD_ETHER && kind.1 != b"tun\0") || Some(kind) == other.link_kind()
        })
    }

    /// Whether it is hardware, a modem's channel or a container's cable.
    fn is_plain_link(self) -> bool {
        (self.link_kind()).is_some_and(|(_, kind)| matches!(&*kind, b"" | b"rmnet\0" | b"veth\0"))
    }

    /// Its interface's type of hardware, and its kind if it is virtual.
    fn link_kind(self) -> Option<(u16, Vec<u8>)> {
        let mut head = [0; size_of::<libc::ifinfomsg>()];
        head[4..8].copy_from_slice(&self.interface?.get().to_ne_bytes());
        let link = Message::new(head).ask(libc::RTM_GETLINK, 0).ok()?.pop()?;
        let details = link.get(libc::IFLA_LINKINFO).unwrap_or_default();
        let kind = attribute(details, libc::IFLA_INFO_KIND).unwrap_or_default();
        Some((
            u16::from_ne_bytes([link.head[2], link.head[3]]),
            kind.into(),
        ))
    }
}

fn is_default(entry: &RouteMessage) -> bool {
    [DESTINATION_BITS, TABLE, KIND].map(|field| entry.head[field])
        == [0, libc::RT_TABLE_MAIN, libc::RTN_UNICAST]
}

fn takes_default_route(flow: RouteMessage) -> io::Result<bool> {
    Ok(default_entry_for(flow)?.is_some())
}

fn default_entry_for(mut flow: RouteMessage) -> io::Result<Option<RouteMessage>> {
    flow.head[FLAGS..].copy_from_slice(&RTM_F_FIB_MATCH.to_ne_bytes());
    let entries = flow.ask(libc::RTM_GETROUTE, 0)?;
    Ok(entries.into_iter().find(is_default))
}

fn octets(ip: IpAddr) -> Vec<u8> {
    match ip {
        IpAddr::V4(ip) => ip.octets().into(),
        IpAddr::V6(ip) => ip.octets().into(),
    }
}

fn source_of(route: &RouteMessage) -> Option<IpAddr> {
    let value = route.get(libc::RTA_PREFSRC)?;
    let v4 = <[u8; 4]>::try_from(value).map(IpAddr::from);
    v4.or(<[u8; 16]>::try_from(value).map(IpAddr::from)).ok()
}

fn interface_of(route: &RouteMessage) -> Option<NonZeroU32> {
    NonZeroU32::new(route.number(libc::RTA_OIF)?).filter(|_| route.head[KIND] != libc::RTN_LOCAL)
}

/// A route's sockets keep to it when the default route changes, so they cannot carry an old
/// connection ID onto a new network.
impl Network for HostRoute {
    fn socket(&self, _: SocketAddr) -> io::Result<UdpSocket> {
        let mut address = SocketAddr::new(self.source, 0);
        if let SocketAddr::V6(address) = &mut address {
            address.set_scope_id(self.interface.map_or(0, NonZeroU32::get));
        }
        match (self.interface, self.hold) {
            (None, _) => UdpSocket::bind(address),
            (Some(interface), Hold::AddressAndInterface) => sending_by(interface, address),
            (Some(interface), Hold::InterfaceAlone) => {
                sending_by(interface, (Ipv6Addr::UNSPECIFIED, 0).into())
            }
            (Some(_), Hold::Binding) => {
                let socket = UdpSocket::bind(address)?;
                SockRef::from(&socket).bind_device_by_index_v6(self.interface)?;
                Ok(socket)
            }
        }
    }
}

/// Unlike a socket that is bound to the interface, this one follows a firewall's marks, and takes
/// answers by any interface. With two on one IPv4 subnet, they often come by the other.
fn sending_by(interface: NonZeroU32, address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind(address)?;
    let (fd, index) = (socket.as_raw_fd(), interface.get().to_be_bytes());
    let (level, option) = match address {
        SocketAddr::V4(_) => (libc::IPPROTO_IP, libc::IP_UNICAST_IF),
        SocketAddr::V6(_) => (libc::IPPROTO_IPV6, libc::IPV6_UNICAST_IF),
    };
    // SAFETY: the socket is open, and the pointer and the length are those of `index`.
    match unsafe { libc::setsockopt(fd, level, option, index.as_ptr().cast(), 4) } {
        0 => Ok(socket),
        _ => Err(io::Error::last_os_error()),
    }
}
