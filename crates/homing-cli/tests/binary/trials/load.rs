//! The simulator's phones and checkers, beside a trial: the traffic, moves and loss of
//! `scenarios/pelican.toml`, with 5,000 phones to a backend.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use homing_sim::check::{Fault, Node, Results};
use homing_sim::report::{FleetResults, Report};
use homing_sim::scenario::Scenario;
use homing_sim::world::{Shard, ShardConfig, usual_port};
use homing_udp::{Envelope, Options, RecvBatch, SendBatch, Socket};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::support::{Fleet, Role};

const PHONES_A_BACKEND: u32 = 5000;
const RAMP: Duration = Duration::from_secs(5);
/// Every phone sends within this time, so a session that a trial has broken shows it.
const AFTERMATH: Duration = Duration::from_secs(12);

/// The kernel picks a balancer for each packet, unseen, so the checkers take them all for one.
pub const ANY_BALANCER: Node = Node::Balancer(0);

#[derive(Clone, Copy, PartialEq)]
pub enum Traffic {
    /// Only the trial's own.
    None,
    Standard,
}

pub struct Load {
    scenario: Arc<Scenario>,
    began: Instant,
    shards: Vec<(Sender<Notice>, JoinHandle<Results>)>,
}

/// When a node died, or was back if not `began`.
struct Notice {
    at: Duration,
    node: Node,
    began: bool,
}

/// A fleet that serves both the echo service and the load's phones. Each node has `threads`.
pub async fn fleet(balancers: u8, backends: u8, threads: u8) -> Fleet {
    let args = format!(
        "--balancers {balancers} --backends {backends} --threads {threads} --set courier.discard=true \
         --set courier.load.backend=0 --set courier.load.hot_factor=1.0"
    );
    Fleet::echoing(&Vec::from_iter(args.split_whitespace())).await
}

/// Lets the checkers tell the backends apart, which they must if some are to be killed.
pub async fn number_backends(fleet: &mut Fleet) {
    let first = fleet.nodes(Role::Balancer).len();
    for (number, mut node) in fleet.nodes(Role::Backend).into_iter().enumerate().skip(1) {
        fleet.kill(&node).await;
        node.argv
            .extend(["--set".into(), format!("courier.load.backend={number}")]);
        node.pid = fleet.spawn(&node);
        crate::support::until("its return", async || node.is_ready().await).await;
        fleet.manifest.nodes[first + number] = node;
    }
}

impl Load {
    /// Returns when the phones of this many backends have connected.
    pub async fn start(fleet: &Fleet, traffic: Traffic, backends: u32) -> Self {
        let (scenario, began) = (Arc::new(scenario(backends)), Instant::now());
        let mut shards = Vec::new();
        if traffic == Traffic::Standard {
            let (public, root) = (fleet.manifest.public, &fleet.manifest.ca);
            let root = CertificateDer::from_pem_file(root).unwrap();
            let client =
                homing::tls::client_config(public, "localhost", [root], homing_courier::ALPN);
            let (client, key) = (
                client.unwrap(),
                std::fs::read(fleet.dir().join("token.key")),
            );
            let token_key = hex::decode(key.unwrap().trim_ascii()).unwrap();
            for index in 0..backends {
                let shard = Shard::new(ShardConfig {
                    scenario: scenario.clone(),
                    index,
                    shards: backends,
                    client: client.clone(),
                    token_key: token_key.clone(),
                });
                let (shard, port) = (shard.unwrap(), usual_port(index, backends));
                let (sender, notices) = mpsc::channel();
                shards.push((
                    sender,
                    thread::spawn(move || play(shard, port, public, began, &notices)),
                ));
            }
            tokio::time::sleep(2 * RAMP).await;
        }
        Self {
            scenario,
            began,
            shards,
        }
    }

    /// Call it just before the kill.
    pub fn killing(&self, node: Node) {
        self.tell(node, true);
    }

    pub fn is_back(&self, node: Node) {
        self.tell(node, false);
    }

    fn tell(&self, node: Node, began: bool) {
        let at = self.began.elapsed();
        for (shard, _) in &self.shards {
            shard.send(Notice { at, node, began }).unwrap();
        }
    }

    /// The load was offered in full, kept every promise, and lost no session but with its backend.
    pub async fn assert_unharmed(self) {
        if self.shards.is_empty() {
            return;
        }
        tokio::time::sleep(AFTERMATH).await;
        let (senders, threads): (Vec<_>, Vec<_>) = self.shards.into_iter().unzip();
        drop(senders);
        let mut results = Results::default();
        (threads.into_iter()).for_each(|thread| results.merge(thread.join().unwrap()));
        let report = Report::new("The load", &self.scenario, results, FleetResults::default());
        let (sessions, handovers) = (&report.sessions, &report.handover.all);
        assert!(report.exit_code() == 0 && sessions.broken == 0, "{report}");
        assert!(
            !report.offered.overloaded && handovers.count > 0,
            "{report}"
        );
        assert_eq!(sessions.peak, u64::from(self.scenario.phones()), "{report}");
        println!(
            "beside it {} phones made {} handovers, with {:.0} ms of excess at p99.9; {} sessions ended with a backend",
            sessions.peak, handovers.count, handovers.excess_ms.p999, sessions.ended_with_owner
        );
    }
}

fn scenario(backends: u32) -> Scenario {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/pelican.toml");
    let mut scenario = Scenario::load(&file).unwrap();
    let share = f64::from(backends * PHONES_A_BACKEND) / f64::from(scenario.phones());
    scenario.events.clear();
    scenario.groups.truncate(1);
    let road = &mut scenario.groups[0];
    (road.count, road.ramp) = (backends * PHONES_A_BACKEND, RAMP);
    for rate in [
        &mut road.moves.soft,
        &mut road.moves.hard,
        &mut road.moves.rebind,
    ] {
        *rate *= share;
    }
    // The trial ends it.
    scenario.duration = Duration::from_secs(3600);
    scenario
}

/// Plays until the notices end. Each phone speaks from a loopback address of its own.
fn play(
    mut shard: Shard,
    port: u16,
    public: SocketAddr,
    began: Instant,
    notices: &Receiver<Notice>,
) -> Results {
    let options = Options {
        buffer_bytes: 64 << 20,
        ..Options::default()
    };
    let socket = Socket::bind((Ipv4Addr::UNSPECIFIED, 0).into(), options).unwrap();
    let (mut incoming, mut outgoing) = (RecvBatch::new(64), SendBatch::new());
    loop {
        match notices.try_recv() {
            Ok(Notice {
                at,
                node,
                began: true,
            }) => shard.judge().fault_began(at, node, Fault::Dead),
            Ok(Notice { at, node, .. }) => shard.judge().fault_ended(at, node, Fault::Dead),
            Err(TryRecvError::Empty) => {}
            Err(TryRecvError::Disconnected) => return shard.finish(began.elapsed()),
        }
        // An error leaves the batch empty.
        let _ = socket.recv(&mut incoming);
        let now = began.elapsed();
        for datagram in incoming.iter_mut() {
            if let IpAddr::V4(ip) = datagram.to.ip() {
                shard.receive(now, SocketAddrV4::new(ip, port), datagram.bytes);
            }
        }
        shard.advance(now, &mut |source, datagram| {
            let from = Some((*source.ip()).into());
            outgoing.push(
                Envelope {
                    from,
                    ..Envelope::to(public)
                },
                &[datagram],
            );
            Some(0)
        });
        socket.send(&mut outgoing);
        if !incoming.is_full() && shard.next_deadline().is_none_or(|due| due > now) {
            thread::sleep(Duration::from_micros(800));
        }
    }
}
