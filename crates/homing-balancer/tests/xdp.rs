//! The kernel path against the socket path, in network namespaces. `crates/homing-xdp/test` runs them.

mod support;

use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::Duration;

use fastrand::Rng;
use homing_balancer::{Balancer, Counters};

use homing_fleet::{Role, Serves, View, WorkerConfig};
use homing_route::Owner;
use homing_route::tunnel::{Header, Kind};
use homing_route::watch::{self, Place, Watch, Word};
use homing_udp::{Envelope, Options, RecvBatch, SendBatch, Socket};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
use support::echo::EchoBackend;
use support::network::{Network, new_secret, two_secrets};
use support::workers::StubWorker;
use support::{mint, packet, soon};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const PHONE_PORT: u16 = 7000;

/// How many packets a CPU passes up in a window, for overdue workers and again for invalid IDs.
const ALLOWANCE: u64 = 256;
const RUN: u64 = 4 * ALLOWANCE;

/// A balancer, two workers and one socket for all phones.
struct Rig {
    balancer: Balancer,
    workers: Vec<StubWorker>,
    phones: Socket,
}

/// Who received it, and its bytes. For a phone, also from where and with which ECN bits.
#[derive(Debug, PartialEq)]
enum Arrival {
    Worker(SocketAddr, Vec<u8>),
    Phone {
        to: SocketAddr,
        from: SocketAddr,
        ecn: u8,
        bytes: Vec<u8>,
    },
}

impl Rig {
    fn new(network: &Network, xdp: Option<&str>) -> Self {
        Self::with_pools(network, xdp, Default::default())
    }

    fn with_pools(network: &Network, xdp: Option<&str>, serves: [Serves; 2]) -> Self {
        let balancer = network.start(xdp).unwrap();
        let (workers, phones) = network.outside.enter(|| {
            let worker = |port| {
                let seeds = vec![balancer.tunnel_addr()];
                StubWorker::start_with(WorkerConfig {
                    serves: serves[usize::from(port % 2)].clone(),
                    ..WorkerConfig::new(network.address(2, port), network.range, seeds)
                })
            };
            let options = Options {
                ecn: true,
                ..Options::default()
            };
            (
                [5000, 5001].map(worker).into(),
                Socket::bind(SocketAddr::new([0u16; 8].into(), PHONE_PORT), options).unwrap(),
            )
        });
        soon("both workers", || {
            (balancer.is_ready()
                && matches!(balancer.report().role, Role::Balancer { workers: 2, .. }))
            .then_some(())
        });
        Self {
            balancer,
            workers,
            phones,
        }
    }

    fn send_from_phone(&self, header: &Header, bytes: &[u8]) {
        let mut batch = SendBatch::new();
        batch.push(
            Envelope {
                to: header.public,
                from: Some(header.client.ip()),
                ecn: header.ecn,
            },
            &[bytes],
        );
        assert_eq!(self.phones.send(&mut batch).failed, 0);
    }

    fn counter(&self, name: &str) -> u64 {
        self.balancer.counters().get(name).unwrap()
    }

    fn hears(&self, workers: u32) -> bool {
        matches!(self.balancer.report().role, Role::Balancer { workers: heard, .. } if heard == workers)
    }

    /// A phone's first packets wait for its next hop, and may be lost.
    fn open_kernel_path(&self, header: &Header, id: &[u8], rng: &mut Rng) {
        soon("the kernel path", || {
            self.send_from_phone(header, &packet(id, 100, rng));
            (self.counter("xdp_to_backend_packets") > 0).then_some(())
        });
    }

    /// Sends [`RUN`] different packets under `id`, and waits until all have been forwarded or
    /// dropped. Returns how many the kernel program forwarded.
    fn send_run(&self, header: &Header, id: &[u8], rng: &mut Rng) -> u64 {
        let done = || self.counter("to_backend_packets") + self.counter("invalid_id");
        let by_kernel = || self.counter("xdp_to_backend_packets");
        let before = (done(), by_kernel());
        (0..RUN).for_each(|_| self.send_from_phone(header, &packet(id, 100, rng)));
        soon("the run", || (done() >= before.0 + RUN).then_some(()));
        by_kernel() - before.1
    }

    fn arrival(&self) -> Option<Arrival> {
        let at_worker = |worker: &StubWorker| {
            Some(Arrival::Worker(
                worker.address,
                worker.packets.try_recv().ok()?,
            ))
        };
        self.workers.iter().find_map(at_worker).or_else(|| {
            let mut batch = RecvBatch::new(1);
            self.phones.recv(&mut batch).ok()?;
            let datagram = batch.iter_mut().next()?;
            Some(Arrival::Phone {
                to: datagram.to,
                from: datagram.from,
                ecn: datagram.ecn,
                bytes: datagram.bytes.to_vec(),
            })
        })
    }

    /// Sends one packet of a random sort. Returns its payload, if that should come out.
    fn send_random(&self, keys: &[&View; 2], rng: &mut Rng) -> Option<Vec<u8>> {
        let (worker, keys) = (
            rng.choice(&self.workers).unwrap(),
            keys[usize::from(rng.u8(..8) == 0)],
        );
        // Incarnations differ between runs, and routing does not depend on them.
        let owner = Owner {
            incarnation: 1,
            ..worker.owner
        };
        let header = random_header(rng);
        let len = if rng.bool() {
            rng.usize(38..100)
        } else {
            rng.usize(38..1400)
        };
        // IDs come again, whole or one bit off, so that they meet the kernel program's cache.
        let mut bytes = packet(&mint(keys, rng.u32(..8), owner, rng.u32(..16)), len, rng);
        let sort = rng.u8(..20);
        match sort {
            0 => bytes[rng.usize(1..18)] ^= 1 << rng.u8(..8),
            // One of 30 bytes would be a watch, whose answer depends on the incarnation.
            1 => bytes.truncate(
                rng.choice((21..38).filter(|&it| it != watch::LEN).collect::<Vec<_>>())
                    .unwrap(),
            ),
            10 => bytes.truncate(rng.usize(21..38)),
            2 => drop(bytes.splice(..1, [0xe0, 0, 0, 0, 1, 17])),
            _ => {}
        }
        if sort < 10 {
            self.send_from_phone(&header, &bytes);
            return (sort > 1).then_some(bytes);
        }
        let kind = if sort == 11 {
            Kind::Relayed
        } else {
            Kind::ToPhone
        };
        let mut tunnelled = [
            &Header { kind, ..header }.seal(&keys.tunnel_keys().current, &bytes)[..],
            &bytes,
        ]
        .concat();
        match sort {
            12 => tunnelled[rng.usize(..74)] ^= 1 << rng.u8(..8),
            13 => tunnelled.push(0),
            _ => {}
        }
        worker
            .socket
            .send_to(&tunnelled, self.balancer.tunnel_addr())
            .unwrap();
        (!matches!(sort, 12 | 13)).then_some(bytes)
    }
}

/// Each CPU has its own caches and allowances, and a veth receives on its sender's.
fn stay_on_this_cpu() {
    let mut this_cpu = CpuSet::new();
    this_cpu.set(sched_getcpu());
    sched_setaffinity(None, &this_cpu).unwrap();
}

fn random_header(rng: &mut Rng) -> Header {
    let host = rng.u8(1..=3);
    let (client, public) = match rng.bool() {
        true => (format!("198.51.100.{host}:{PHONE_PORT}"), "203.0.113.7:443"),
        false => (
            format!("[2001:db8:1::{host}]:{PHONE_PORT}"),
            "[2001:db8::7]:443",
        ),
    };
    Header {
        kind: Kind::ToBackend,
        ecn: rng.u8(..4),
        epoch: 0,
        client: client.parse().unwrap(),
        public: public.parse().unwrap(),
        bridged: false,
    }
}

/// What comes out of a balancer that is fed the same 4,000 packets as every other.
fn transcript(prefix: &'static str, xdp: Option<&str>) -> (Vec<Arrival>, Counters) {
    let network = Network::new(prefix);
    let (rig, mut rng) = (Rig::new(&network, xdp), Rng::with_seed(1));
    let keys =
        [support::secrets(), new_secret()].map(|secrets| support::keys(secrets, network.range));
    let mut arrivals = Vec::new();
    for index in 0..4000 {
        if let Some(sent) = rig.send_random(&[&keys[0], &keys[1]], &mut rng) {
            let arrival = soon(&format!("packet {index}"), || rig.arrival());
            let (Arrival::Worker(_, bytes) | Arrival::Phone { bytes, .. }) = &arrival;
            assert!(
                bytes.ends_with(&sent),
                "{xdp:?}, packet {index}: {arrival:?}"
            );
            arrivals.push(arrival);
        }
    }
    sleep(Duration::from_millis(200));
    assert_eq!(rig.arrival(), None);
    (arrivals, rig.balancer.counters())
}

#[test]
#[ignore = "needs root and the kernel program"]
fn both_paths_give_the_same_bytes() {
    for prefix in ["10.1.0.", "fd00::"] {
        let (expected, by_sockets) = transcript(prefix, None);
        let (arrivals, by_kernel) = transcript(prefix, Some("arm"));
        assert_eq!(arrivals.len(), expected.len());
        for (arrival, expected) in arrivals.iter().zip(&expected) {
            assert_eq!(arrival, expected);
        }
        for name in [
            "to_backend_packets",
            "to_backend_bytes",
            "to_phone_packets",
            "to_phone_bytes",
            "invalid_id",
            "malformed",
            "wrong_mac",
        ] {
            assert_eq!(by_kernel.get(name), by_sockets.get(name), "{name}");
        }
        for name in ["xdp_to_backend_packets", "xdp_to_phone_packets"] {
            assert!(by_kernel.get(name) > Some(900), "{by_kernel:?}");
        }
    }
}

#[test]
#[ignore = "needs root and the kernel program"]
fn a_first_packet_goes_to_its_pool_and_the_kernel_takes_a_session_at_any_address() {
    let network = Network::new("10.1.0.");
    let publics = ["203.0.113.7:443", "[2001:db8::7]:443"].map(|it| it.parse().unwrap());
    let serves = publics.map(|it| Serves::new([it]).unwrap());
    let (rig, mut rng) = (
        Rig::with_pools(&network, Some("arm"), serves),
        Rng::with_seed(3),
    );
    // Workers take no session while a balancer holds a secret that they lack.
    rig.balancer.reload(support::secrets(), Vec::new());
    soon("both pools", || {
        let view = rig.balancer.view();
        publics.iter().all(|it| view.can_place(*it)).then_some(())
    });
    let headers = [(); 40].map(|()| random_header(&mut rng));
    for header in &headers {
        let mut first = packet(&[], 1200, &mut rng);
        first[..6].copy_from_slice(&[0xc0, 0, 0, 0, 1, 16]);
        rig.send_from_phone(header, &first);
        let pool = &rig.workers[usize::from(header.public.is_ipv6())];
        assert!(pool.next_packet().ends_with(&first));
    }
    let keys = support::keys(support::secrets(), network.range);
    for (counter, header) in (0..).zip(&headers) {
        let (id, before) = (
            mint(&keys, 0, rig.workers[0].owner, counter),
            rig.counter("xdp_to_backend_packets"),
        );
        soon("the kernel path", || {
            let sent = packet(&id, 100, &mut rng);
            rig.send_from_phone(header, &sent);
            assert!(rig.workers[0].next_packet().ends_with(&sent));
            (rig.counter("xdp_to_backend_packets") > before).then_some(())
        });
    }
}

#[test]
#[ignore = "needs root and the kernel program"]
fn a_flood_meets_the_guard_and_a_fast_phone_does_not() {
    let network = Network::new("10.1.0.");
    let (rig, mut rng) = (Rig::new(&network, Some("arm")), Rng::with_seed(2));
    let keys = support::keys(support::secrets(), network.range);
    let (header, id) = (
        random_header(&mut rng),
        mint(&keys, 0, rig.workers[0].owner, 1),
    );
    let counter = |name| rig.counter(name);
    let mut by_kernel = |id: &[u8], count: u64| {
        let before = counter("xdp_to_backend_packets");
        (0..count).for_each(|_| rig.send_from_phone(&header, &packet(id, 100, &mut rng)));
        (0..count).for_each(|_| drop(rig.workers[0].next_packet()));
        counter("xdp_to_backend_packets") - before
    };
    // A worker whose heartbeat is late leaves the kernel path with all its phones. So a burst is
    // judged only if a quiet phone's packets took that path just before and just after it.
    let mut quiet_ids = (2..).map(|counter| mint(&keys, 0, rig.workers[0].owner, counter));
    for _ in 0..200 {
        let burst = soon("a burst to a worker on the kernel path", || {
            let before = by_kernel(&quiet_ids.next()?, 1);
            let burst = by_kernel(&id, 20);
            (before + by_kernel(&quiet_ids.next()?, 1) == 2).then_some(burst)
        });
        assert_eq!(burst, 20);
    }

    let replayed = packet(&id, 100, &mut rng);
    soon("the guard", || {
        (0..20).for_each(|_| rig.send_from_phone(&random_header(&mut rng), &replayed));
        (counter("flood") > 100).then_some(())
    });
}

#[test]
#[ignore = "needs root and the kernel program"]
fn a_dead_workers_packets_leave_the_kernel_path() {
    let network = Network::new("10.1.0.");
    let (mut rig, mut rng) = (Rig::new(&network, Some("arm")), Rng::with_seed(3));
    let keys = support::keys(support::secrets(), network.range);
    let header = random_header(&mut rng);
    let id = mint(&keys, 0, rig.workers[0].owner, 1);
    rig.open_kernel_path(&header, &id, &mut rng);

    drop(rig.workers.remove(0));
    soon("a reset", || {
        rig.send_from_phone(&header, &packet(&id, 100, &mut rng));
        matches!(rig.arrival()?, Arrival::Phone { .. }).then_some(())
    });
    let before = rig.counter("xdp_to_backend_packets");
    rig.send_from_phone(&header, &packet(&id, 100, &mut rng));
    soon("another reset", || rig.arrival());
    assert_eq!(rig.counter("xdp_to_backend_packets"), before);
}

#[test]
#[ignore = "needs root and the kernel program"]
fn the_kernel_absorbs_and_answers_only_the_watches_that_hold_for_a_living_owner() {
    let network = Network::new("10.1.0.");
    let (mut rig, mut rng) = (Rig::new(&network, Some("arm")), Rng::with_seed(3));
    let keys = support::keys(support::secrets(), network.range);
    let owner = rig.workers[0].owner;
    let send = |rig: &Rig, header: &Header, owner, place, asks| {
        let id = mint(&keys, 0, owner, 1);
        let token = keys.reset_keys()[0].token(&id);
        let known = (place, Default::default());
        rig.send_from_phone(header, &Watch::new(&id, &token, known, 7, asks).to_bytes());
        token
    };
    let answer = |rig: &Rig, header: &Header| match soon("an answer", || rig.arrival()) {
        Arrival::Phone {
            to, from, bytes, ..
        } if (to, from) == (header.client, header.public) => bytes,
        other => panic!("{other:?}"),
    };
    // Gives the place in the word, and whether the kernel sent that.
    let ask = |rig: &Rig, header: &Header, owner, place, asks| {
        let before = rig.counter("xdp_watch_packets");
        let token = send(rig, header, owner, place, asks);
        let word = Word::read(&token, &answer(rig, header));
        (
            word.map(|it| it.place),
            rig.counter("xdp_watch_packets") > before,
        )
    };
    // A worker whose heartbeat is late leaves the kernel path for a moment.
    for header in [(); 8].map(|()| random_header(&mut rng)) {
        let place = soon("a word", || {
            ask(&rig, &header, owner, Place::default(), false).0
        });
        soon("the kernel's word", || {
            (ask(&rig, &header, owner, place, true) == (Some(place), true)).then_some(())
        });
        let (by_kernel, absorbed) = (
            rig.counter("xdp_watch_packets"),
            rig.counter("watches_absorbed"),
        );
        soon("the kernel to absorb one", || {
            send(&rig, &header, owner, place, false);
            (rig.counter("xdp_watch_packets") > by_kernel).then_some(())
        });
        assert!(rig.counter("watches_absorbed") > absorbed);
        sleep(Duration::from_millis(50));
        while rig.arrival().is_some() {}

        let earlier = Owner {
            incarnation: !owner.incarnation,
            ..owner
        };
        assert!(!ask(&rig, &header, earlier, place, false).1);
        assert!(!ask(&rig, &header, owner, place.shifted(), false).1);
    }
    assert_eq!(rig.counter("to_backend_packets"), 0);

    let header = random_header(&mut rng);
    let place = soon("a word", || {
        ask(&rig, &header, owner, Place::default(), false).0
    });
    drop(rig.workers.remove(0));
    soon("a reset", || {
        let token = send(&rig, &header, owner, place, false);
        sleep(Duration::from_millis(20));
        let is_reset = |it| matches!(it, Arrival::Phone { bytes, .. } if bytes.ends_with(&token));
        std::iter::from_fn(|| rig.arrival())
            .any(is_reset)
            .then_some(())
    });
}

#[test]
#[ignore = "needs root and the kernel program"]
fn a_cached_id_passes_only_whole_and_only_while_its_key_is_held() {
    let network = Network::new("10.1.0.");
    let (rig, mut rng) = (Rig::new(&network, Some("arm")), Rng::with_seed(4));
    let keys = support::keys(support::secrets(), network.range);
    let header = random_header(&mut rng);
    let id = mint(&keys, 0, rig.workers[0].owner, 1);
    let counter = |name| rig.counter(name);
    stay_on_this_cpu();
    rig.open_kernel_path(&header, &id, &mut rng);

    let bits = 8 * id.len();
    for bit in 0..bits {
        let mut altered = id;
        altered[bit / 8] ^= 1 << (bit % 8);
        rig.send_from_phone(&header, &packet(&altered, 100, &mut rng));
        soon("a drop", || {
            (counter("invalid_id") > bit as u64).then_some(())
        });
    }

    rig.balancer.reload(new_secret(), Vec::new());
    // A stale cache would go on forwarding it until the worker fell silent, and then pass it all up.
    soon("the kernel program to drop the ID", || {
        let passed = counter("xdp_passed_packets");
        let forwarded = rig.send_run(&header, &id, &mut rng);
        let passed = counter("xdp_passed_packets") - passed;
        (forwarded == 0 && passed < RUN).then_some(())
    });
}

#[test]
#[ignore = "needs root and the kernel program"]
fn the_socket_path_sees_a_few_invalid_ids_but_not_a_flood() {
    let network = Network::new("10.1.0.");
    let (rig, mut rng) = (Rig::new(&network, Some("arm")), Rng::with_seed(5));
    let keys = support::keys(support::secrets(), network.range);
    let header = random_header(&mut rng);
    stay_on_this_cpu();
    rig.open_kernel_path(&header, &mint(&keys, 0, rig.workers[0].owner, 1), &mut rng);
    soon("a run within one window", || {
        let before = rig.counter("xdp_passed_packets");
        rig.send_run(&header, &[0x10; 17], &mut rng);
        let passed = rig.counter("xdp_passed_packets") - before;
        // Heartbeats are passed too.
        (ALLOWANCE..ALLOWANCE + 10).contains(&passed).then_some(())
    });
}

#[test]
#[ignore = "needs root and the kernel program"]
fn a_lost_heartbeat_sends_no_packet_up_and_a_longer_silence_all() {
    let network = Network::new("10.1.0.");
    let (rig, mut rng) = (Rig::new(&network, Some("arm")), Rng::with_seed(6));
    let keys = support::keys(support::secrets(), network.range);
    let (header, worker) = (random_header(&mut rng), &rig.workers[0]);
    let id = mint(&keys, 0, worker.owner, 1);
    stay_on_this_cpu();
    rig.open_kernel_path(&header, &id, &mut rng);
    worker.muted.store(true, Relaxed);
    // Long enough for a worker that answered no probe to be in doubt.
    sleep(Duration::from_secs(1));
    soon("a whole run in the kernel while it answers probes", || {
        (rig.send_run(&header, &id, &mut rng) == RUN).then_some(())
    });
    worker.silent.store(true, Relaxed);
    soon("a whole run to draw doubts in the socket path", || {
        let doubts = rig.counter("doubts");
        let by_kernel = rig.send_run(&header, &id, &mut rng);
        (by_kernel == 0 && rig.counter("doubts") > doubts).then_some(())
    });
    // Its verdict would have the same effect, but then the packets would draw resets.
    assert_eq!(rig.counter("stand_in_resets"), 0);
}

#[test]
#[ignore = "needs root and the kernel program"]
fn where_it_cannot_run_the_error_says_why() {
    let network = Network::new("10.1.0.");
    let error = |interface| network.start(Some(interface)).err().unwrap().to_string();
    assert_eq!(
        error("eth9"),
        "cannot use XDP on eth9: there is no such interface"
    );
    network
        .balancer
        .shell("echo 0 > /proc/sys/net/ipv4/conf/lo/forwarding");
    assert!(error("lo").contains("sysctl -w net/ipv4/conf/lo/forwarding=1"));
    network
        .balancer
        .shell("for v in 4 6; do echo 1 > /proc/sys/net/ipv$v/conf/lo/forwarding; done");
    assert!(
        error("lo").contains("its driver has no native XDP"),
        "{}",
        error("lo")
    );

    let mut other = support::config(
        "[::]:444".parse().unwrap(),
        network.address(1, 4435),
        network.range,
        network.state.path(),
    );
    other.xdp = "arm".into();
    let other = network.balancer.enter(|| Balancer::start(other)).unwrap();
    assert!(
        error("arm").ends_with("another XDP program is attached there"),
        "{}",
        error("arm")
    );
    drop(other);
    network.start(Some("arm")).unwrap();
}

const HOOK: &str =
    "nft add table ip t; nft 'add chain ip t c { type nat hook prerouting priority 0; }'";

fn tc_filter(way: &str) -> String {
    format!("tc qdisc add dev arm clsact; tc filter add dev arm {way} u32 match ip dport 9 0xffff")
}

#[test]
#[ignore = "needs root and the kernel program"]
fn by_default_it_gives_way_to_a_filter_that_comes_later() {
    for filter in [HOOK, &tc_filter("ingress")] {
        let network = Network::new("10.1.0.");
        let (rig, mut rng) = (Rig::new(&network, Some("auto")), Rng::with_seed(9));
        let keys = support::keys(support::secrets(), network.range);
        let id = mint(&keys, 0, rig.workers[0].owner, 1);
        let header = random_header(&mut rng);
        rig.open_kernel_path(&header, &id, &mut rng);
        network.balancer.shell(filter);
        soon("the program's removal", || {
            (!network.balancer.shell("ip link show arm").contains("xdp")).then_some(())
        });
        let by_sockets =
            || rig.counter("to_backend_packets") - rig.counter("xdp_to_backend_packets");
        let before = by_sockets();
        soon("the socket path", || {
            rig.send_from_phone(&header, &packet(&id, 100, &mut rng));
            (by_sockets() > before).then_some(())
        });
        assert_eq!(rig.balancer.failure(), None);
    }
}

#[test]
#[ignore = "needs root and the kernel program"]
fn by_default_it_runs_only_where_it_changes_nothing_but_the_cost() {
    let second =
        "ip link add other type veth; ip link set other up; ip route add 198.51.100.1 dev other";
    for (inside, outside, is_used) in [
        ("true", "true", true),
        (
            "nft add table ip t; nft add chain ip t unused",
            "true",
            true,
        ),
        (
            "for it in lo:0 arm:1; do echo ${it#*:} > /proc/sys/net/ipv4/conf/${it%:*}/forwarding; done",
            "true",
            true,
        ),
        (HOOK, "true", false),
        ("tc qdisc add dev arm clsact", "true", true),
        (&tc_filter("ingress"), "true", false),
        (&tc_filter("egress"), "true", false),
        (second, "true", false),
        (
            "ip xfrm policy add dst 203.0.113.0/24 dir out action block",
            "true",
            false,
        ),
        (
            "echo 0 > /proc/sys/net/ipv4/conf/lo/forwarding",
            "true",
            false,
        ),
        ("true", "ethtool -K wire gro off", false),
    ] {
        let network = Network::new("10.1.0.");
        network.balancer.shell(inside);
        network.outside.shell(outside);
        let (rig, mut rng) = (Rig::new(&network, Some("auto")), Rng::with_seed(9));
        let has_program = rig.balancer.counters().get("xdp_passed_packets").is_some();
        assert_eq!(has_program, is_used, "after `{inside}` and `{outside}`");
        if is_used {
            let keys = support::keys(support::secrets(), network.range);
            let id = mint(&keys, 0, rig.workers[0].owner, 1);
            rig.open_kernel_path(&random_header(&mut rng), &id, &mut rng);
        }
    }
}

/// A receiver merges only datagrams that have a checksum, and drops those whose checksum is wrong.
#[test]
#[ignore = "needs root and the kernel program"]
fn tunnel_packets_have_a_checksum_whether_or_not_the_phones_was_finished() {
    use rustix::net::{AddressFamily, RecvFlags, SocketType, ipproto, recv, socket};
    for offload in ["on", "off"] {
        let network = Network::new("10.1.0.");
        network
            .outside
            .shell(&format!("ethtool -K wire tx {offload}"));
        let (rig, mut rng) = (Rig::new(&network, Some("arm")), Rng::with_seed(8));
        let keys = support::keys(support::secrets(), network.range);
        let (worker, open_tap) = (&rig.workers[0], || {
            socket(AddressFamily::INET, SocketType::RAW, Some(ipproto::UDP)).unwrap()
        });
        let before = rig.counter("xdp_to_backend_packets");
        for len in 200..400 {
            let id = mint(&keys, 0, worker.owner, len as u32);
            let (header, sent) = (random_header(&mut rng), packet(&id, len, &mut rng));
            let tap = network.outside.enter(open_tap);
            rig.send_from_phone(&header, &sent);
            assert!(worker.next_packet().ends_with(&sent));
            let mut seen = [0; 2048];
            while !{
                let (len, _) = recv(&tap, &mut seen[..], RecvFlags::DONTWAIT).unwrap();
                seen[..len].ends_with(&sent)
            } {}
            assert_ne!(seen[26..28], [0, 0]);
        }
        assert!(rig.counter("xdp_to_backend_packets") > before + 100);
    }
}

#[test]
#[ignore = "needs root and the kernel program"]
fn no_packet_is_dropped_under_an_old_epoch_that_a_session_still_uses() {
    let network = Network::new("10.1.0.");
    let (rig, mut rng) = (Rig::new(&network, Some("arm")), Rng::with_seed(8));
    let keys = support::keys(support::secrets(), network.range);
    let (header, tunnel) = (random_header(&mut rng), rig.balancer.tunnel_addr());
    let worker = WorkerConfig::new(network.address(2, 5002), network.range, vec![tunnel]);
    let backend =
        (network.outside).enter(|| EchoBackend::with_secrets(two_secrets(), worker, 1, Vec::new()));
    soon("the backend", || rig.hears(3).then_some(()));
    // The stubs would answer no handshake.
    let mute = |muted| {
        let flags = rig.workers.iter().flat_map(|it| [&it.muted, &it.silent]);
        flags.for_each(|it| it.store(muted, Relaxed));
    };
    mute(true);
    soon("the backend alone", || rig.hears(1).then_some(()));
    // The phone's runtime stops once it has a session, so it takes no new IDs.
    let _phone = network.outside.enter(|| {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.enable_all().build().unwrap();
        let session = runtime.block_on(async {
            let client = backend.client("203.0.113.7:443".parse().unwrap());
            let session = client.session().await.unwrap();
            let (mut send, mut recv) = session.open_bi().await.unwrap();
            send.write_u8(1).await.unwrap();
            recv.read_u8().await.unwrap();
            (client, session)
        });
        (session, runtime)
    });
    mute(false);
    soon("every worker", || rig.hears(3).then_some(()));

    let news = Header {
        kind: Kind::ToPhone,
        epoch: 30,
        ..header
    };
    let news = news.seal(&keys.tunnel_keys().current, &[]);
    rig.workers[0].socket.send_to(&news, tunnel).unwrap();
    soon("the epoch", || {
        (rig.balancer.report().epoch == 30).then_some(())
    });
    let id = mint(&keys, 0, rig.workers[0].owner, 1);
    stay_on_this_cpu();
    soon("a whole run to be forwarded", || {
        let dropped = rig.counter("invalid_id");
        let by_kernel = rig.send_run(&header, &id, &mut rng);
        (by_kernel == 0 && rig.counter("invalid_id") == dropped).then_some(())
    });
}
