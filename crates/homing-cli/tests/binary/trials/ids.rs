//! What an ID draws from real nodes, when it is misdirected, altered, made up or retired.

use std::net::{SocketAddr, SocketAddrV4};
use std::time::{Duration, Instant};

use homing_fleet::View;
use homing_route::tunnel::{Header, Kind};
use homing_route::{ID_LEN, Id, LABELS, MIN_SHORT_LEN, Owner};
use homing_sim::check::Node::Backend;
use homing_udp::{Envelope, Options, SendBatch, Socket};
use tokio::net::UdpSocket;

use super::load::{self, Load, Traffic};
use super::phone::Phone;
use super::{INVALID_ID, flips, keys, mint, packet, receive, secrets, tunnel};
use crate::support::{Conditions, Fleet, Nat, Role, any_port, stock, until, within};

const FORWARDED: &str = "homing_forwarded_packets_total{to=\"backend\"}";

/// Sends packets to the public address or, as a balancer that misroutes would, to one worker.
struct Sender<'a> {
    socket: UdpSocket,
    public: SocketAddr,
    keys: &'a View,
    sent: usize,
    replies: Vec<Vec<u8>>,
}

impl Sender<'_> {
    async fn send(&mut self, worker: Option<SocketAddrV4>, packet: &[u8]) {
        let header = Header {
            kind: Kind::ToBackend,
            client: self.socket.local_addr().unwrap(),
            public: self.public,
            ..Header::control(0)
        };
        let sealed = [
            &header.seal(&self.keys.tunnel_keys().current, packet),
            packet,
        ]
        .concat();
        let sent = match worker {
            Some(worker) => self.socket.send_to(&sealed, worker).await,
            None => self.socket.send_to(packet, self.public).await,
        };
        sent.unwrap();
        self.sent += 1;
    }

    /// Sends the packets, and keeps every reply. An ID of an earlier life of `last` follows them by
    /// the same way. It is shorter, and so is its reset, which shows that they have been dealt with.
    async fn try_all(&mut self, to: Option<SocketAddrV4>, last: SocketAddrV4, packets: &[Vec<u8>]) {
        let owner = Owner {
            worker: last,
            incarnation: 0,
        };
        for packets in packets.chunks(48) {
            for packet in packets {
                self.send(to, packet).await;
            }
            let counter = self.sent as u32;
            let marker = packet(&mint(self.keys, &Id { owner, counter }));
            self.send(to, &marker[..40]).await;
            while self.replies.push_mut(receive(&self.socket).await).len() != 39 {}
        }
    }
}

#[tokio::test]
async fn no_reply_holds_a_live_token_wherever_its_id_goes_and_whatever_bit_flips() {
    misdirect_live_ids(Traffic::None).await;
}

#[tokio::test]
#[ignore = "is timed: run scenarios/fleet/run"]
async fn misdirected_live_ids_under_load() {
    misdirect_live_ids(Traffic::Standard).await;
}

async fn misdirect_live_ids(traffic: Traffic) {
    let mut fleet = load::fleet(1, 3, 2).await;
    if traffic == Traffic::Standard {
        load::number_backends(&mut fleet).await;
    }
    let load = Load::start(&fleet, traffic, 3).await;
    let (phone, keys) = (Phone::connect(&fleet).await, keys(&fleet, secrets(&fleet)));
    let decode = |id: &[u8; ID_LEN]| keys.id_keys().decode(id, keys.range()).unwrap().id;
    let owner = decode(&phone.ids[&1].0).owner;
    let backends = fleet.nodes(Role::Backend);
    let workers: Vec<_> = (5000..5006)
        .map(|port| SocketAddrV4::new(*owner.worker.ip(), port))
        .collect();
    let own = usize::from(owner.worker.port() - 5000) / 2;
    let mut sender = Sender {
        socket: super::socket().await,
        public: fleet.manifest.public,
        keys: &keys,
        sent: 0,
        replies: Vec::new(),
    };
    let mut packets = Vec::new();
    for (id, _) in phone.ids.values() {
        let live = decode(id);
        packets.push(packet(id));
        packets.extend(flips(&packet(id), 1 + ID_LEN));
        for &worker in &workers {
            // The same counter, in another life or at another worker.
            let owners = [owner.incarnation, !owner.incarnation].map(|incarnation| Owner {
                worker,
                incarnation,
            });
            let others = owners.into_iter().filter(|other| *other != owner);
            packets.extend(others.map(|owner| packet(&mint(&keys, &Id { owner, ..live }))));
        }
    }
    for life in 0..2 {
        for &worker in &workers {
            sender.try_all(Some(worker), worker, &packets).await;
        }
        sender.try_all(None, owner.worker, &packets).await;
        for index in (0..3).filter(|index| *index != own && life == 0) {
            load.killing(Backend(index as u32));
            fleet.kill(&backends[index]).await;
            fleet.start_again(&backends[index]).await;
            load.is_back(Backend(index as u32));
        }
    }
    let holds_a_token = |reply: &Vec<u8>| {
        let mut tokens = phone.ids.values().map(|(_, token)| token);
        tokens.any(|token| reply.windows(token.len()).any(|part| part == token))
    };
    assert!(!sender.replies.iter().any(holds_a_token));
    println!(
        "{} packets made from {} live IDs drew {} replies, none with a live token",
        sender.sent,
        phone.ids.len(),
        sender.replies.len()
    );

    load.assert_unharmed().await;

    // Once the owner is dead, the same ID does draw its token.
    fleet.kill(&backends[own]).await;
    sender.send(None, &packets[0]).await;
    until("the verdict", async || {
        fleet
            .log()
            .contains(&format!("({:08x}) is gone", owner.incarnation))
    })
    .await;
    sender.send(None, &packets[0]).await;
    while !holds_a_token(&receive(&sender.socket).await) {}
}

#[tokio::test]
async fn a_million_random_ids_do_not_route() {
    send_random_ids(1_000_000, Traffic::None).await;
}

#[tokio::test]
#[ignore = "takes minutes: run scenarios/fleet/run"]
async fn a_billion_random_ids_do_not_route() {
    send_random_ids(1_000_000_000, Traffic::Standard).await;
}

async fn send_random_ids(count: u64, traffic: Traffic) {
    let mut fleet = load::fleet(1, 1, 1).await;
    let (mut balancer, backend) = (
        fleet.nodes(Role::Balancer).remove(0),
        &fleet.nodes(Role::Backend)[0],
    );
    // Every label then has two keys to try, and the range is as wide as the manual allows for.
    for _ in 1..LABELS {
        rotate(&fleet).await;
    }
    let SocketAddr::V4(worker) = tunnel(backend) else {
        unreachable!()
    };
    let [a, b, ..] = worker.ip().octets();
    fleet.kill(&balancer).await;
    balancer.argv.extend([
        "--set".into(),
        format!("fleet.backend_network={a}.{b}.0.0/16"),
    ]);
    fleet.start_again(&balancer).await;

    let load = Load::start(&fleet, traffic, 1).await;
    // No more are under way than the balancer's socket holds, so each must be counted as invalid.
    let batches = if traffic == Traffic::Standard { 32 } else { 1 };

    let socket = Socket::bind(any_port(), Options::default()).unwrap();
    let (mut batch, mut rng) = (SendBatch::new(), fastrand::Rng::with_seed(count));
    let (to, began) = (Envelope::to(fleet.manifest.public), Instant::now());
    let mut sent = 0;
    while sent < count {
        for _ in 0..batches {
            for _ in 0..1024 {
                let packet = batch.space(MIN_SHORT_LEN);
                // Any other first byte would be refused before the cipher.
                (packet[0], packet[1]) = (0x40, rng.u8(..LABELS as u8) << 5 | (ID_LEN as u8 - 1));
                rng.fill(&mut packet[2..1 + ID_LEN]);
                batch.commit(to, MIN_SHORT_LEN);
            }
            sent += socket.send(&mut batch).datagrams;
        }
        within("each to be dropped", async {
            while balancer.metric(INVALID_ID).await as u64 != sent {}
        })
        .await;
    }
    assert_eq!(balancer.metric("homing_resets_total").await, 0.0);
    if traffic == Traffic::None {
        assert_eq!(balancer.metric(FORWARDED).await, 0.0);
        assert_eq!(backend.metric("homing_received_packets_total").await, 0.0);
    }
    println!(
        "{sent} random IDs were read and dropped in {:.0?}; none routed",
        began.elapsed()
    );
    load.assert_unharmed().await;

    // An ID under the fleet's key does route.
    let owner = Owner {
        worker,
        incarnation: 0,
    };
    let id = mint(&keys(&fleet, secrets(&fleet)), &Id { owner, counter: 0 });
    let phone = super::socket().await;
    phone
        .send_to(&packet(&id), fleet.manifest.public)
        .await
        .unwrap();
    assert!(
        receive(&phone).await.len() < packet(&id).len(),
        "its worker resets it"
    );
}

#[tokio::test]
async fn a_session_outlives_twenty_rotations_and_a_new_secret_and_its_old_ids_do_not() {
    retire_keys(Traffic::None).await;
}

#[tokio::test]
#[ignore = "is timed: run scenarios/fleet/run"]
async fn twenty_rotations_and_a_new_secret_under_load() {
    retire_keys(Traffic::Standard).await;
}

async fn retire_keys(traffic: Traffic) {
    let fleet = load::fleet(1, 1, 1).await;
    let load = Load::start(&fleet, traffic, 1).await;
    let balancer = &fleet.nodes(Role::Balancer)[0];
    let nat = Nat::start(fleet.manifest.public, Conditions::default()).await;
    let session = stock::session_at(&stock::endpoint(&fleet), nat.address).await;
    let assert_dropped = async |packet: &[u8], earlier_drops: f64| {
        assert_eq!(balancer.metric(INVALID_ID).await, earlier_drops);
        let socket = super::socket().await;
        socket.send_to(packet, fleet.manifest.public).await.unwrap();
        until("the drop", async || {
            balancer.metric(INVALID_ID).await > earlier_drops
        })
        .await;
    };
    let under_the_first_key = nat.seen().recent[0].clone();
    for _ in 0..20 {
        rotate(&fleet).await;
        stock::echo(&session, 1000).await;
    }
    assert_dropped(&under_the_first_key, 0.0).await;

    let under_the_first_secret = nat.seen().recent[0].clone();
    let succeeds = async |command| fleet.homing(&["keys", command]).await.status.success();
    assert!(succeeds("new-secret").await);
    fleet.reload("reloaded").await;
    until("every node to hold it", async || {
        succeeds("use-secret").await
    })
    .await;
    fleet.reload("reloaded").await;
    if traffic == Traffic::Standard {
        // A worker moves 50 sessions a second to the new secret.
        for _ in 0..100 {
            tokio::time::sleep(Duration::from_secs(1)).await;
            stock::echo(&session, 1000).await;
        }
    }
    until("the old secret's end", async || {
        succeeds("retire-secret").await
    })
    .await;
    let before = balancer.metric("homing_secrets_held").await;
    fleet.reload("reloaded").await;
    until("one secret", async || {
        balancer.metric("homing_secrets_held").await < before
    })
    .await;
    stock::echo(&session, 1000).await;
    assert_dropped(&under_the_first_secret, 1.0).await;
    load.assert_unharmed().await;
}

pub async fn rotate(fleet: &Fleet) {
    until("a rotation", async || {
        fleet.homing(&["keys", "rotate"]).await.status.success()
    })
    .await;
}
