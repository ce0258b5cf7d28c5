//! A question to the system's nameservers, sent over one network's sockets.

use std::fs::read_to_string;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use simple_dns::rdata::RData;
use simple_dns::{CLASS, Name, Packet, PacketFlag, RCODE, TYPE};

use super::Network;
use crate::client::socket::as_seen_from;
use crate::clock::random_seed;

const MOST_SERVERS: usize = 4;
const REPEAT: Duration = Duration::from_millis(700);

pub(super) struct Question {
    /// Each is connected to a nameserver.
    sockets: Vec<UdpSocket>,
    /// One for each family, with its ID, until it is answered.
    queries: Vec<(u16, Vec<u8>)>,
    repeat_at: Instant,
}

impl Question {
    /// It gives `None` where the system's resolver is the better judge.
    pub fn ask(network: &dyn Network, host: &str) -> Option<Self> {
        let [resolv, hosts, switch] = ["resolv.conf", "hosts", "nsswitch.conf"]
            .map(|name| read_to_string(format!("/etc/{name}")).unwrap_or_default());
        let servers = servers_for(host, &resolv, &hosts, &switch);
        Self::ask_of(network, host, servers.map(|ip| (ip, 53).into()))
    }

    fn ask_of(
        network: &dyn Network,
        host: &str,
        servers: impl Iterator<Item = SocketAddr>,
    ) -> Option<Self> {
        let connect = |server| {
            let socket = network.socket(server).ok()?;
            socket.set_nonblocking(true).ok()?;
            let server = as_seen_from(socket.local_addr().ok()?, server);
            socket.connect(server).ok().map(|()| socket)
        };
        let sockets: Vec<_> = servers.filter_map(connect).take(MOST_SERVERS).collect();
        let [a, b, ..] = random_seed();
        let first = u16::from_ne_bytes([a, b]);
        let query = |(id, kind): (u16, TYPE)| {
            let (name, mut packet) = (Name::new(host).ok()?, Packet::new_query(id));
            packet.set_flags(PacketFlag::RECURSION_DESIRED);
            let question = simple_dns::Question::new(name, kind.into(), CLASS::IN.into(), false);
            packet.questions.push(question);
            Some((id, packet.build_bytes_vec().ok()?))
        };
        let queries = [(first, TYPE::A), (!first, TYPE::AAAA)].map(query);
        (!sockets.is_empty()).then_some(Self {
            sockets,
            queries: queries.into_iter().collect::<Option<_>>()?,
            repeat_at: Instant::now(),
        })
    }

    /// Adds the addresses that have come, without waiting. Says whether no more will.
    pub fn read(&mut self, found: &mut Vec<IpAddr>) -> bool {
        let is_due = Instant::now() >= self.repeat_at;
        if is_due {
            self.repeat_at = Instant::now() + REPEAT;
        }
        let mut buffer = [0; 1500];
        for socket in &self.sockets {
            for (_, query) in self.queries.iter().filter(|_| is_due) {
                _ = socket.send(query);
            }
            if let Ok(length) = socket.recv(&mut buffer)
                && let Ok(reply) = Packet::parse(&buffer[..length])
                && matches!(reply.rcode(), RCODE::NoError | RCODE::NameError)
                && let Some(index) = self.queries.iter().position(|(id, _)| *id == reply.id())
            {
                self.queries.remove(index);
                found.extend(reply.answers.iter().filter_map(|it| match &it.rdata {
                    RData::A(a) => Some(IpAddr::V4(a.address.into())),
                    RData::AAAA(aaaa) => Some(IpAddr::V6(aaaa.address.into())),
                    _ => None,
                }));
            }
        }
        self.queries.is_empty()
    }
}

/// The nameservers to which the system itself would send this name, in the clear. A resolver on this
/// machine is left out, since it has its own rules, and asks on each network by itself.
fn servers_for<'a>(
    host: &str,
    resolv: &'a str,
    hosts: &str,
    switch: &str,
) -> impl Iterator<Item = IpAddr> + use<'a> {
    fn words(line: &str) -> impl Iterator<Item = &str> {
        line.split_whitespace()
            .take_while(|it| !it.starts_with('#'))
    }
    let is_listed = (hosts.lines().flat_map(words)).any(|it| it.eq_ignore_ascii_case(host));
    let sources = switch.lines().find_map(|it| it.strip_prefix("hosts:"));
    let uses_dns = sources.is_none_or(|line| words(line).any(|it| it == "dns"));
    let is_asked = uses_dns && !is_listed && host.contains('.');
    let lines = resolv.lines().filter(move |_| is_asked);
    let servers = lines.filter_map(|it| words(it.strip_prefix("nameserver")?).next()?.parse().ok());
    servers.filter(|ip: &IpAddr| !ip.is_loopback())
}

#[cfg(test)]
mod tests {
    use simple_dns::ResourceRecord;

    use super::*;
    use crate::DefaultRoute;

    #[test]
    fn only_nameservers_that_the_system_would_ask_are_asked() {
        let resolv =
            "nameserver 127.0.0.53\n#nameserver 192.0.2.1\nnameserver\t192.0.2.2 # ours\r\n";
        let count = |host, hosts, switch| servers_for(host, resolv, hosts, switch).count();
        assert_eq!(
            count("fleet.test", "# 192.0.2.9 fleet.test", "hosts: files dns"),
            1
        );
        assert_eq!(count("fleet.test", "", ""), 1);
        assert_eq!(count("fleet.test", "192.0.2.9 Fleet.test", ""), 0);
        assert_eq!(count("fleet.test", "", "hosts: files # dns"), 0);
        assert_eq!(count("fleet", "", ""), 0);
    }

    #[test]
    fn junk_and_replies_to_other_questions_are_ignored() {
        let server = UdpSocket::bind("127.0.0.1:0").unwrap();
        let address = server.local_addr().into_iter();
        let mut question = Question::ask_of(&DefaultRoute, "fleet.test", address).unwrap();
        let (mut found, mut buffer) = (Vec::new(), [0; 512]);
        assert!(!question.read(&mut found));
        for ip in [[192, 0, 2, 1], [192, 0, 2, 2]] {
            let (length, client) = server.recv_from(&mut buffer).unwrap();
            let id = Packet::parse(&buffer[..length]).unwrap().id();
            for (id, ip) in [(id ^ 1, [6; 4]), (id, ip)] {
                let (mut reply, name) = (Packet::new_reply(id), Name::new("fleet.test").unwrap());
                let data = RData::A(std::net::Ipv4Addr::from(ip).into());
                (reply.answers).push(ResourceRecord::new(name, CLASS::IN, 60, data));
                let reply = reply.build_bytes_vec().unwrap();
                for cut in [3, reply.len() - 1, reply.len()] {
                    server.send_to(&reply[..cut], client).unwrap();
                }
            }
        }
        while !question.read(&mut found) {}
        assert_eq!(found, [[192, 0, 2, 1], [192, 0, 2, 2]].map(IpAddr::from));
    }
}
