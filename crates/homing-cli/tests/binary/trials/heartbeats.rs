//! Wrong MACs and replays, against a real balancer and a real backend.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use homing_fleet::{MAX_DATAGRAM, Secrets, State, Time, Worker, WorkerConfig};
use homing_route::tunnel::{COVERED_LEN, HEADER_LEN, Header, Kind};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::net::UdpSocket;

use super::load::{self, Load, Traffic};
use super::{flips, keys, range, receive, secrets, tunnel};
use crate::support::fleet::Node;
use crate::support::{Fleet, Role, stock, until, within};

const HEARD: &str = "homing_workers_heard";

/// A worker in this process, so that what it exchanges with the balancer can be recorded.
struct Recorder {
    worker: Worker,
    socket: UdpSocket,
    origin: Instant,
    sent: Vec<Vec<u8>>,
    received: Vec<Vec<u8>>,
}

impl Recorder {
    /// Takes the place of a dead backend, and returns once the balancer hears it.
    async fn join(fleet: &Fleet, balancer: &Node, backend: &Node) -> Self {
        let others = balancer.metric(HEARD).await;
        let chain = CertificateDer::from_pem_file(fleet.dir().join("server.pem")).unwrap();
        let key = PrivateKeyDer::from_pem_file(fleet.dir().join("server.key")).unwrap();
        let server = homing::tls::server_config(vec![chain], key, stock::ALPN).unwrap();
        let config = WorkerConfig::new(tunnel(backend), range(fleet), vec![tunnel(balancer)]);
        let mut recorder = Self {
            worker: Worker::new(Time::ZERO, config, server, secrets(fleet), None, [1; 32]).unwrap(),
            socket: UdpSocket::bind(tunnel(backend)).await.unwrap(),
            origin: Instant::now(),
            sent: Vec::new(),
            received: Vec::new(),
        };
        within("some heartbeats", async {
            while recorder.received.len() < 5 || balancer.metric(HEARD).await == others {
                recorder.turn().await;
            }
        })
        .await;
        recorder
    }

    async fn turn(&mut self) {
        for (to, datagram) in self.take_due() {
            self.socket.send_to(&datagram, to).await.unwrap();
            self.sent.push(datagram);
        }
        let mut buffer = [0; MAX_DATAGRAM];
        let wait = tokio::time::timeout(
            Duration::from_millis(10),
            self.socket.recv_from(&mut buffer),
        );
        if let Ok(Ok((len, from))) = wait.await {
            self.received.push(buffer[..len].to_vec());
            self.worker.receive(self.now(), from, &mut buffer[..len]);
        }
    }

    fn take_due(&mut self) -> Vec<(SocketAddr, Vec<u8>)> {
        let (now, mut buffer) = (self.now(), [0; MAX_DATAGRAM]);
        self.worker.handle_timeout(now);
        let transmit = || {
            let sent = self.worker.poll_transmit(now, &mut buffer)?;
            Some((sent.to, buffer[..sent.len].to_vec()))
        };
        std::iter::from_fn(transmit).collect()
    }

    /// Its last heartbeat, which it does not send.
    async fn goodbye(&mut self) -> Vec<u8> {
        self.worker.drain(self.now(), Duration::ZERO);
        loop {
            let last = self.take_due().pop();
            if self.worker.state() == State::Stopped {
                return last.unwrap().1;
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    fn now(&self) -> Time {
        Time::ZERO + self.origin.elapsed()
    }
}

/// Sends datagrams that `node` must count as forged or malformed, and waits until it has.
async fn assert_refused(node: &Node, datagrams: impl Iterator<Item = Vec<u8>>) -> usize {
    let refused = async || {
        let mut sum = 0.0;
        let malformed = match node.role {
            Role::Balancer => "malformed",
            _ => "tunnel_malformed",
        };
        for reason in ["wrong_mac", malformed] {
            let name = format!("homing_dropped_packets_total{{reason=\"{reason}\"}}");
            sum += node.metric(&name).await;
        }
        sum as usize
    };
    let (socket, datagrams) = (super::socket().await, Vec::from_iter(datagrams));
    for datagrams in datagrams.chunks(128) {
        let expected = refused().await + datagrams.len();
        for datagram in datagrams {
            socket.send_to(datagram, tunnel(node)).await.unwrap();
        }
        within("the refusals", async {
            while refused().await != expected {}
        })
        .await;
    }
    datagrams.len()
}

#[tokio::test]
async fn a_tunnel_packet_with_a_wrong_mac_has_no_effect() {
    send_wrong_macs(Traffic::None).await;
}

#[tokio::test]
#[ignore = "is timed: run scenarios/fleet/run"]
async fn wrong_macs_under_load() {
    send_wrong_macs(Traffic::Standard).await;
}

async fn send_wrong_macs(traffic: Traffic) {
    let fleet = load::fleet(1, 1, 1).await;
    let load = Load::start(&fleet, traffic, 1).await;
    let [balancer, backend, _bridge] = &fleet.manifest.nodes[..] else {
        unreachable!()
    };
    let (phone, payload) = (super::socket().await, [0x40; 60]);
    let seal = |kind, secrets, epoch| {
        let header = Header {
            kind,
            client: phone.local_addr().unwrap(),
            public: fleet.manifest.public,
            ..Header::control(epoch)
        };
        let key = keys(&fleet, secrets).tunnel_keys().current;
        [&header.seal(&key, &payload), &payload[..]].concat()
    };
    let mut count = 0;
    for kind in Kind::ALL {
        for node in [balancer, backend] {
            // An epoch would be taken from any packet that passed.
            let (true_one, foreign) = (
                seal(kind, secrets(&fleet), 3),
                seal(kind, Secrets::new([9; 32]), 3),
            );
            let forged = flips(&true_one, HEADER_LEN + COVERED_LEN).chain([foreign]);
            count += assert_refused(node, forged).await;
        }
    }
    assert!(phone.try_recv(&mut [0; 100]).is_err());
    if traffic == Traffic::None {
        assert_eq!(backend.metric("homing_received_packets_total").await, 0.0);
        assert_eq!(balancer.metric("homing_forwarded_packets_total").await, 0.0);
    }
    assert!(!fleet.log().contains("key epoch"));
    println!("{count} tunnel packets with a wrong MAC had no effect");

    let true_one = seal(Kind::ToPhone, secrets(&fleet), 3);
    phone.send_to(&true_one, tunnel(balancer)).await.unwrap();
    assert_eq!(receive(&phone).await, payload);
    until("the epoch", async || fleet.log().contains("key epoch 3")).await;
    load.assert_unharmed().await;
}

#[tokio::test]
async fn a_heartbeat_that_is_altered_or_replayed_revives_nothing_and_kills_nothing() {
    replay_heartbeats(Traffic::None).await;
}

#[tokio::test]
#[ignore = "is timed: run scenarios/fleet/run"]
async fn replayed_heartbeats_under_load() {
    replay_heartbeats(Traffic::Standard).await;
}

async fn replay_heartbeats(traffic: Traffic) {
    // The load has a backend of its own.
    let others = u8::from(traffic == Traffic::Standard);
    let mut fleet = load::fleet(1, 1 + others, 1).await;
    let (balancer, backend) = (
        &fleet.nodes(Role::Balancer)[0],
        &fleet.nodes(Role::Backend)[0],
    );
    let is_unheard = async || balancer.metric(HEARD).await == f64::from(others);
    fleet.kill(backend).await;
    until("the verdict", async || {
        fleet.log().contains("is gone") && is_unheard().await
    })
    .await;
    let load = Load::start(&fleet, traffic, 1).await;
    let mut recorder = Recorder::join(&fleet, balancer, backend).await;
    let deaths = |fleet: &Fleet| fleet.log().matches("is gone").count();

    let goodbye = recorder.goodbye().await;
    let altered = assert_refused(balancer, flips(&goodbye, goodbye.len())).await;
    assert!(!fleet.log().contains("it said goodbye"));
    let Recorder {
        socket,
        mut sent,
        received,
        ..
    } = recorder;
    socket.send_to(&goodbye, tunnel(balancer)).await.unwrap();
    drop(socket);
    until("its death", async || {
        deaths(&fleet) == 2 && is_unheard().await
    })
    .await;

    // For longer than a heartbeat stays fresh, and with no goodbye among them.
    let replayer = super::socket().await;
    let mut replays = 0;
    let mut replay = async |tape: &[Vec<u8>], node| {
        for datagram in tape {
            replayer.send_to(datagram, tunnel(node)).await.unwrap();
            replays += 1;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    };
    for _ in 0..35 {
        replay(&sent, balancer).await;
        assert!(is_unheard().await);
    }

    fleet.start_again(backend).await;
    let session = stock::session(&fleet).await;
    sent.push(goodbye);
    for _ in 0..10 {
        replay(&sent, balancer).await;
        replay(&received, backend).await;
        stock::echo(&session, 1000).await;
    }
    assert_eq!(deaths(&fleet), 2);
    println!("{altered} altered goodbyes and {replays} replayed heartbeats had no effect");
    load.assert_unharmed().await;
}
