//! `recorder-phones relay RECORD_DIR LINK...`: the phones' networks and NAT, the router in front of the balancers,
//! and replays from forged addresses. It runs in the recorder's own network namespace, which has no way out.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap, HashSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::mpsc::TryRecvError;

use crate::socket::{bind, receive_at, send_from, wait_for};
use crate::{log, now, rtt};

pub const FRONT: &str = "127.0.1.1:4443";
const POOL: u32 = u32::from_be_bytes([100, 64, 0, 1]);
/// Phones from this number on have a slow uplink, and one in seven of them loses packets.
const FIRST_COURIER: u32 = 1000;
const UPLINK_BYTES_A_SECOND: f64 = 500_000.0;

/// A datagram's due time in µs, its number, whether it goes up, its public address and its bytes.
type Delayed = (u64, u64, bool, usize, Vec<u8>);

/// One public address, as the fleet sees it.
#[derive(Default)]
struct Outside {
    inside: Option<SocketAddr>,
    forged: bool,
    phones: Vec<u32>,
    sent: u64,
    received: u64,
    first_reply: Option<f64>,
    /// The most that it had been sent, for each byte of its own, while it cannot have been validated.
    worst: f64,
}

#[derive(Default)]
struct Relay {
    links: Vec<i32>,
    routed: u32,
    outside: Vec<Outside>,
    mapping: HashMap<SocketAddr, usize>,
    dead: HashSet<IpAddr>,
    ids: HashMap<[u8; 17], SocketAddr>,
    uplink_free: HashMap<u32, f64>,
    kept: Vec<(usize, Vec<u8>)>,
}

pub fn phone_ip(phone: u32, network: u8) -> Ipv4Addr {
    Ipv4Addr::new(127, 64 + network % 128, (phone >> 8) as u8, phone as u8)
}

fn phone_of(address: SocketAddr) -> u32 {
    let SocketAddr::V4(address) = address else {
        unreachable!()
    };
    u32::from(*address.ip()) & 0xffff
}

impl Relay {
    /// Rendezvous hashing of the 5-tuple, so that a withdrawal moves only that balancer's flows.
    fn balancer(&self, outside: usize) -> Option<usize> {
        (0..self.links.len())
            .filter(|b| self.routed >> b & 1 == 1)
            .max_by_key(|b| {
                let mut hasher = DefaultHasher::new();
                (outside, b).hash(&mut hasher);
                hasher.finish()
            })
    }

    fn send_up(&mut self, back: &UdpSocket, outside: usize, data: &[u8]) {
        if let Some(balancer) = self.balancer(outside) {
            self.outside[outside].sent += data.len() as u64;
            send_from(back, POOL + outside as u32, self.links[balancer], data);
        }
    }

    fn forge(&mut self, back: &UdpSocket, phone: u32, data: &[u8]) {
        if !(self.outside.last().is_some_and(|o| o.forged) && fastrand::u8(..5) == 0) {
            self.outside.push(Outside {
                forged: true,
                ..Outside::default()
            });
        }
        self.outside.last_mut().unwrap().phones.push(phone);
        self.send_up(back, self.outside.len() - 1, data);
    }

    /// A phone says what happens to one of its networks: `u` up, `d` down, `r` its NAT forgets it.
    fn obey(&mut self, verb: u8, ip: IpAddr) {
        for (_, index) in self.mapping.extract_if(|inside, _| inside.ip() == ip) {
            self.outside[index].inside = None;
        }
        match verb {
            b'u' => drop(self.dead.remove(&ip)),
            b'd' => drop(self.dead.insert(ip)),
            _ => {}
        }
    }

    fn report(&self, record: &str) {
        let mut secrets = HashMap::<u32, Vec<Vec<u8>>>::new();
        for file in std::fs::read_dir(record)
            .unwrap()
            .flatten()
            .filter(|it| it.file_name().to_string_lossy().ends_with(".jsonl"))
        {
            for line in std::fs::read_to_string(file.path())
                .unwrap()
                .lines()
                .filter(|it| it.contains("\"e\":\"secret\""))
            {
                let line: serde_json::Value = serde_json::from_str(line).unwrap();
                secrets
                    .entry(line["phone"].as_u64().unwrap() as u32)
                    .or_default()
                    .push(hex::decode(line["hex"].as_str().unwrap()).unwrap());
            }
        }
        let read: Vec<_> = self
            .kept
            .iter()
            .map(|(i, packet)| {
                (
                    self.outside[*i].forged,
                    crate::peek::only_probes(&secrets, &self.outside[*i].phones, packet),
                )
            })
            .collect();
        let count = |kind| read.iter().filter(|r| **r == kind).count();
        for (index, outside) in self
            .outside
            .iter()
            .enumerate()
            .filter(|it| it.1.worst > 3.0)
            .take(100)
        {
            log!("amplified", "address": index, "forged": outside.forged, "ratio": outside.worst, "phones": outside.phones, "at": outside.first_reply);
        }
        log!("relay", "probes_to_forged": count((true, Some(true))), "data_to_forged": count((true, Some(false))),
            "unread_to_forged": count((true, None)), "data_to_true": count((false, Some(false))), "ids": self.ids.len(),
            "addresses": self.outside.len(), "forged": self.outside.iter().filter(|o| o.forged).count(),
            "worst": self.outside.iter().map(|o| o.worst).fold(0.0, f64::max));
    }
}

pub fn run(record: &str, links: Vec<i32>) {
    let (front, back) = (bind(FRONT), bind("0.0.0.0:40000"));
    let (cue, cues) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        std::io::stdin()
            .lines()
            .map_while(Result::ok)
            .try_for_each(|line| cue.send(line))
    });
    let mut nat = Relay {
        links,
        ..Relay::default()
    };
    let mut queue: BinaryHeap<Reverse<Delayed>> = BinaryHeap::new();
    let (mut buffer, mut seen, mut firsts) =
        (vec![0; 65536], vec![(0, Vec::new()); 4096], Vec::new());
    let (mut replayed, mut attack_until, mut dark_until, mut last, mut packets) =
        (now(), 0.0, 0.0, now(), 0u64);
    let micros = |t: f64| (t * 1e6) as u64;
    let is_lost = |phone: u32| phone >= FIRST_COURIER && phone % 7 == 3 && fastrand::u8(..100) < 3;
    loop {
        wait_for([&front, &back]);
        let t = now();
        if t - std::mem::replace(&mut last, t) > 0.04 {
            log!("lag", "who": "relay");
        }
        match cues
            .try_recv()
            .as_deref()
            .map(|it| it.split_once(' ').unwrap())
        {
            Ok(("route", mask)) => nat.routed = mask.parse().unwrap(),
            Ok(("attack", seconds)) => attack_until = t + seconds.parse::<f64>().unwrap(),
            Ok(("dark", seconds)) => dark_until = t + seconds.parse::<f64>().unwrap(),
            Err(TryRecvError::Disconnected) => return nat.report(record),
            _ => {}
        }
        let attack = t < attack_until;
        for _ in 0..256 {
            let Ok((length, inside)) = front.recv_from(&mut buffer) else {
                break;
            };
            let (data, phone) = (&buffer[..length], phone_of(inside));
            if let [0, verb, a, b, c, d] = *data {
                nat.obey(verb, [a, b, c, d].into());
                continue;
            }
            let id: Option<[u8; 17]> =
                (length >= 38 && data[0] & 0x80 == 0).then(|| data[1..18].try_into().unwrap());
            // A handshake's IDs count too, padded with zeros or cut to the length of the fleet's own.
            let long = (data[0] & 0x80 != 0 && length > 26)
                .then(|| std::array::from_fn(|i| if i < data[5].into() { data[6 + i] } else { 0 }));
            // quinn answers stray packets with stateless resets, which look like packets with forged IDs.
            if let Some(id) =
                id.filter(|id| (500..FIRST_COURIER).contains(&phone) && !nat.ids.contains_key(id))
            {
                log!("stock_id", "id": hex::encode(id));
            }
            if let Some(id) = id.or(long)
                && let Some(before) = nat.ids.insert(id, inside)
                && before != inside
            {
                log!("id_reused", "phone": phone, "other": phone_of(before), "id": hex::encode(id), "from": before.to_string(), "to": inside.to_string());
            }
            if nat.dead.contains(&inside.ip()) || t < dark_until || is_lost(phone) {
                continue;
            }
            let mut leaves = t;
            if phone >= FIRST_COURIER {
                let free = nat.uplink_free.entry(phone).or_default();
                if *free > t + 0.2 {
                    continue;
                }
                let slowness = if crate::SLOW_PHONES.contains(&phone) {
                    5.0
                } else {
                    1.0
                };
                *free = free.max(t) + slowness * length as f64 / UPLINK_BYTES_A_SECOND;
                leaves = *free;
            }
            let outside = *nat.mapping.entry(inside).or_insert_with(|| {
                nat.outside.push(Outside {
                    inside: Some(inside),
                    phones: vec![phone],
                    ..Outside::default()
                });
                nat.outside.len() - 1
            });
            if id.is_none() && firsts.len() < 1024 {
                firsts.push((phone, data.to_vec()));
            }
            packets += 1;
            queue.push(Reverse((
                micros(leaves + rtt(phone) / 2.0),
                packets,
                true,
                outside,
                data.to_vec(),
            )));
            if length < 200 || packets % 16 == 0 {
                seen[fastrand::usize(..4096)] = (phone, data.to_vec());
                if attack {
                    nat.forge(&back, phone, data);
                }
            }
        }
        while replayed < t {
            replayed += 1.0 / 2000.0;
            let from = if fastrand::u8(..20) == 0 {
                &firsts
            } else {
                &seen
            };
            if attack
                && let Some((phone, data)) = fastrand::choice(from).filter(|d| !d.1.is_empty())
            {
                nat.forge(&back, *phone, data);
            }
        }
        for _ in 0..256 {
            let Some((length, to)) = receive_at(&back, &mut buffer) else {
                break;
            };
            let index = to.wrapping_sub(POOL) as usize;
            let Some(outside) = nat.outside.get_mut(index) else {
                log!("stray", "to": Ipv4Addr::from(to).to_string());
                continue;
            };
            let phone = outside.phones[0];
            outside.received += length as u64;
            packets += 1;
            if buffer[0] & 0x80 == 0 && (outside.forged || attack && packets % 64 == 0) {
                nat.kept.push((index, buffer[..length].to_vec()));
            }
            // A true address cannot have answered until a round trip after its first reply, or half of one if a racer carries its answer.
            let soonest = *outside.first_reply.get_or_insert(t)
                + rtt(phone) / if attack_until > t - 1.0 { 2.0 } else { 1.0 };
            if outside.forged || t < soonest {
                outside.worst = outside
                    .worst
                    .max(outside.received as f64 / outside.sent.max(1) as f64);
            }
            if outside.inside.is_some() && t >= dark_until && !is_lost(phone) {
                queue.push(Reverse((
                    micros(t + rtt(phone) / 2.0),
                    packets,
                    false,
                    index,
                    buffer[..length].to_vec(),
                )));
            }
        }
        while queue
            .peek()
            .is_some_and(|Reverse(next)| next.0 <= micros(t))
        {
            let Reverse((_, _, up, outside, data)) = queue.pop().unwrap();
            if up {
                nat.send_up(&back, outside, &data);
            } else if let Some(inside) = nat.outside[outside].inside {
                let _ = front.send_to(&data, inside);
            }
        }
    }
}
