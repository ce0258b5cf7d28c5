//! Gives the device the public addresses, and routes what the server sends from them into it.
//!
//! What an earlier run left is changed in place, since the server is sending all the while.

use std::io;
use std::net::{IpAddr, SocketAddr};

use homing_netlink::Message;
use libc::{AF_INET, AF_INET6, NLM_F_CREATE, NLM_F_DUMP, NLM_F_REPLACE};

use crate::checks::checker;

/// From `linux/fib_rules.h` and `linux/ip.h`, which `libc` lacks.
const FRA_DST: u16 = 1;
const FRA_SRC: u16 = 2;
const FRA_PRIORITY: u16 = 6;
const FRA_TABLE: u16 = 15;
const FRA_IP_PROTO: u16 = 22;
const FRA_SPORT_RANGE: u16 = 23;
const FR_ACT_TO_TBL: u8 = 1;
const IFLA_INET_CONF: u16 = 1;
const IPV4_DEVCONF_RP_FILTER: u16 = 8;

/// Ahead of the rules that most programs add.
const PRIORITY: u32 = 90;
/// How many frames the server may send while the sidecar is busy.
const QUEUE: u32 = 4096;

pub struct Routes {
    pub device: u32,
    pub table: u32,
    pub mtu: u32,
    /// Each address, and whether replies leave straight from it.
    pub publics: Vec<(SocketAddr, bool)>,
}

impl Routes {
    pub fn apply(&self) -> io::Result<()> {
        self.raise_link()?;
        let mut rules = Vec::new();
        for &(public, is_direct) in &self.publics {
            self.add_address(public.ip())?;
            self.add_route(public.ip())?;
            rules.extend(self.rules(public, is_direct));
        }
        let old_rules = self.rules_in_force()?;
        for rule in rules
            .iter()
            .filter(|it| !old_rules.iter().any(|old| are_alike(it, old)))
        {
            rule.order(libc::RTM_NEWRULE, NLM_F_CREATE)?;
        }
        // The kernel deletes the first rule that matches, and puts new ones last.
        for old in old_rules
            .iter()
            .filter(|old| !rules.iter().any(|it| are_alike(it, old)))
        {
            old.order(libc::RTM_DELRULE, 0)?;
        }
        for (ip, old) in addresses()? {
            let is_ours = old.head[4..] == self.device.to_ne_bytes()
                && old.head[3] == libc::RT_SCOPE_UNIVERSE;
            if is_ours && self.publics.iter().all(|it| it.0.ip() != ip) {
                old.order(libc::RTM_DELADDR, 0)?;
            }
        }
        Ok(())
    }

    fn raise_link(&self) -> io::Result<()> {
        let up = libc::IFF_UP as u32;
        let head = [0, self.device, up, up].map(u32::to_ne_bytes);
        let mut link = Message::<16>::new(
            *head
                .as_flattened()
                .first_chunk()
                .expect("it has four words"),
        );
        link.put(libc::IFLA_MTU, &self.mtu.to_ne_bytes());
        link.put(libc::IFLA_TXQLEN, &QUEUE.to_ne_bytes());
        if self.publics.iter().any(|it| it.1) {
            // Replies then leave by another link, which a strict filter of sources would not allow.
            let kinds = [IPV4_DEVCONF_RP_FILTER, IFLA_INET_CONF, AF_INET as u16];
            let loose = kinds
                .into_iter()
                .fold(2u32.to_ne_bytes().to_vec(), |inner, kind| {
                    [
                        &(4 + inner.len() as u16).to_ne_bytes()[..],
                        &kind.to_ne_bytes(),
                        &inner,
                    ]
                    .concat()
                });
            link.put(libc::IFLA_AF_SPEC, &loose);
        }
        link.order(libc::RTM_NEWLINK, 0)
    }

    fn add_address(&self, ip: IpAddr) -> io::Result<()> {
        let mut address = Message::<8>::about_family_of(ip);
        (address.head[1], address.head[2]) = (bits(ip), libc::IFA_F_NODAD as u8);
        address.head[4..].copy_from_slice(&self.device.to_ne_bytes());
        address.put(libc::IFA_LOCAL, &octets(ip));
        address.order(libc::RTM_NEWADDR, NLM_F_CREATE | NLM_F_REPLACE)
    }

    fn add_route(&self, family: IpAddr) -> io::Result<()> {
        let mut route = Message::<12>::about_family_of(family);
        (route.head[5], route.head[7]) = (libc::RTPROT_STATIC, libc::RTN_UNICAST);
        route.put(libc::RTA_TABLE, &self.table.to_ne_bytes());
        route.put(libc::RTA_OIF, &self.device.to_ne_bytes());
        route.order(libc::RTM_NEWROUTE, NLM_F_CREATE | NLM_F_REPLACE)
    }

    /// One is for the server's datagrams, and one for the kernel's word that its port is closed.
    fn rules(&self, public: SocketAddr, is_direct: bool) -> [Message<12>; 2] {
        let ip = public.ip();
        let icmp = if ip.is_ipv4() {
            libc::IPPROTO_ICMP
        } else {
            libc::IPPROTO_ICMPV6
        };
        let [mut udp, icmp] = [libc::IPPROTO_UDP, icmp].map(|protocol| {
            let mut rule = Message::<12>::about_family_of(ip);
            (rule.head[2], rule.head[7]) = (bits(ip), FR_ACT_TO_TBL);
            rule.put(FRA_PRIORITY, &PRIORITY.to_ne_bytes());
            rule.put(FRA_TABLE, &self.table.to_ne_bytes());
            rule.put(FRA_SRC, &octets(ip));
            rule.put(FRA_IP_PROTO, &[protocol as u8]);
            rule
        });
        udp.put(
            FRA_SPORT_RANGE,
            [public.port().to_ne_bytes(); 2].as_flattened(),
        );
        if is_direct {
            udp.head[1] = bits(ip);
            udp.put(FRA_DST, &octets(checker(public)));
        }
        [udp, icmp]
    }

    fn rules_in_force(&self) -> io::Result<Vec<Message<12>>> {
        let mut rules = Message::new([0; 12]).ask(libc::RTM_GETRULE, NLM_F_DUMP)?;
        rules.retain(|it| it.number(FRA_TABLE) == Some(self.table));
        Ok(rules)
    }
}

fn are_alike(one: &Message<12>, other: &Message<12>) -> bool {
    let parts = [FRA_SRC, FRA_DST, FRA_IP_PROTO, FRA_SPORT_RANGE];
    parts.into_iter().all(|it| one.get(it) == other.get(it))
}

/// This machine's addresses.
pub fn addresses() -> io::Result<impl Iterator<Item = (IpAddr, Message<8>)>> {
    let all = Message::new([0; 8]).ask(libc::RTM_GETADDR, NLM_F_DUMP)?;
    Ok(all.into_iter().filter_map(|it| {
        let ip = match it.head[0].into() {
            AF_INET => (*it.get(libc::IFA_LOCAL)?.first_chunk::<4>()?).into(),
            AF_INET6 => (*it.get(libc::IFA_ADDRESS)?.first_chunk::<16>()?).into(),
            _ => return None,
        };
        Some((ip, it))
    }))
}

fn octets(ip: IpAddr) -> Vec<u8> {
    match ip {
        IpAddr::V4(ip) => ip.octets().into(),
        IpAddr::V6(ip) => ip.octets().into(),
    }
}

fn bits(ip: IpAddr) -> u8 {
    if ip.is_ipv4() { 32 } else { 128 }
}
