//! Plays a large idle fleet around one real balancer: `idle_fleet SECRET_FILE BACKENDS BALANCERS THREADS`.
//!
//! Every node runs the product's own logic. The real balancer is 127.1.0.1:4434, the others follow it on
//! port 4435, and backends of 8 workers are 127.2.0.1 upward. What backends send to the other balancers
//! is dropped. `bench/scale/heartbeats.py` runs it.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use homing_fleet::{
    Action, BackendRange, Balancer, BalancerConfig, Forwarder, MAX_DATAGRAM, Secrets, Time, Worker,
    WorkerConfig,
};
use homing_route::tunnel::Kind;
use homing_udp::{Envelope, Options, RecvBatch, SendBatch, Socket};

const REAL: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(127, 1, 0, 1)), 4434);
const FIRST_BALANCER: u32 = 0x7f01_0002;
const FIRST_BACKEND: u32 = 0x7f02_0001;
const WORKERS: u16 = 8;
/// Backends start over this long.
const RAMP: Duration = Duration::from_secs(8);

struct Fleet {
    secrets: Secrets,
    range: BackendRange,
    balancers: u32,
    began: Instant,
}

fn main() -> anyhow::Result<()> {
    let args: Vec<_> = std::env::args().skip(1).collect();
    let [file, backends, balancers, threads] = &args[..] else {
        anyhow::bail!("usage: idle_fleet SECRET_FILE BACKENDS BALANCERS THREADS");
    };
    let (backends, threads): (u32, u16) = (backends.parse()?, threads.parse()?);
    let fleet = &Fleet {
        secrets: Secrets::parse(&std::fs::read(file)?)?,
        range: BackendRange::new([127, 2, 0, 0].into(), 16, 5000..=5255)?,
        balancers: balancers.parse()?,
        began: Instant::now(),
    };
    std::thread::scope(|scope| {
        for thread in 0..threads {
            let share = (0..backends).skip(thread.into()).step_by(threads.into());
            scope.spawn(move || fleet.be_backends(share.collect(), 5000 + thread * WORKERS));
        }
        fleet.be_balancers()
    })
}

impl Fleet {
    fn now(&self) -> Time {
        Time::ZERO + self.began.elapsed()
    }

    fn balancer(&self, address: SocketAddr) -> Balancer {
        let config = BalancerConfig {
            quorum: Some(homing_fleet::quorum_of(self.balancers)),
            ..BalancerConfig::new(address, self.range, vec![REAL])
        };
        Balancer::new(self.now(), config, self.secrets.clone(), None, seed())
            .expect("the address is valid")
    }

    fn be_balancers(&self) -> ! {
        let (socket, mut received, mut out) = (bind(4435), RecvBatch::new(64), SendBatch::new());
        let address =
            |index: u32| SocketAddr::from((Ipv4Addr::from_bits(FIRST_BALANCER + index), 4435));
        let mut cores =
            Vec::from_iter((0..self.balancers - 1).map(|it| self.balancer(address(it))));
        loop {
            while socket.recv(&mut received).is_ok_and(|count| count > 0) {
                for it in received.iter_mut() {
                    if let Some(core) = cores.get_mut(number(it.to, FIRST_BALANCER)) {
                        core.handle_datagram(self.now(), it.from, it.bytes);
                    }
                }
            }
            for index in 0..cores.len() {
                let from = address(index as u32);
                cores[index].handle_timeout(self.now());
                while cores[index].poll_event().is_some() {}
                while let Some((to, datagram)) = cores[index].poll_transmit() {
                    match cores.get_mut(number(to, FIRST_BALANCER)) {
                        Some(other) => other.handle_datagram(self.now(), from, &datagram),
                        None => send(&socket, &mut out, from, to, &datagram),
                    }
                }
            }
            socket.send(&mut out);
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// Each thread has ports of its own, so that it can read them with one socket each.
    fn be_backends(&self, numbers: Vec<u32>, first_port: u16) -> ! {
        let sockets = Vec::from_iter((first_port..first_port + WORKERS).map(bind));
        let mut outs = Vec::from_iter(sockets.iter().map(|_| SendBatch::new()));
        let (mut received, mut buffer) = (RecvBatch::new(64), [0; MAX_DATAGRAM]);
        // A worker's probes go to each balancer in turn, and here only the real one answers it. So this
        // turns round all but the real one's share.
        let mut stand_in = Forwarder::new(self.balancer(REAL).view().clone(), seed());
        let mut backends: Vec<Vec<(Worker, Time)>> = Vec::new();
        loop {
            let started =
                self.began.elapsed().div_duration_f64(RAMP).min(1.0) * numbers.len() as f64;
            let starting = numbers[backends.len()..started as usize].iter();
            backends.extend(starting.map(|it| {
                self.backend((Ipv4Addr::from_bits(FIRST_BACKEND + it), first_port).into())
            }));
            for (lane, socket) in sockets.iter().enumerate() {
                while socket.recv(&mut received).is_ok_and(|count| count > 0) {
                    for it in received.iter_mut() {
                        let place = numbers.binary_search(&(number(it.to, FIRST_BACKEND) as u32));
                        if let Some(backend) = place.ok().and_then(|it| backends.get_mut(it)) {
                            backend[lane].0.receive(self.now(), it.from, it.bytes);
                            backend[lane].1 = Time::ZERO;
                        }
                    }
                }
            }
            let round = self.now();
            for (backend, number) in backends.iter_mut().zip(&numbers) {
                let from = (Ipv4Addr::from_bits(FIRST_BACKEND + number), 0).into();
                for (lane, (worker, due)) in
                    backend.iter_mut().enumerate().filter(|it| it.1.1 <= round)
                {
                    let now = self.now();
                    worker.handle_timeout(now);
                    while let Some(sent) = worker.poll_transmit(now, &mut buffer) {
                        let datagram = &mut buffer[..sent.len];
                        let is_own_probe =
                            datagram[1] >> 2 == Kind::Probe as u8 && datagram[50] == 0;
                        if is_own_probe && fastrand::u32(..self.balancers) != 0 {
                            assert!(matches!(
                                stand_in.fleet_packet(now, from, datagram),
                                Action::Probe { .. }
                            ));
                            worker.receive(now, REAL, datagram);
                        } else {
                            send(&sockets[lane], &mut outs[lane], from, sent.to, datagram);
                        }
                    }
                    while worker.poll_event().is_some() {}
                    *due = worker.next_timeout();
                }
            }
            sockets
                .iter()
                .zip(&mut outs)
                .for_each(|(socket, out)| _ = socket.send(out));
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    fn backend(&self, first: SocketAddr) -> Vec<(Worker, Time)> {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let tls = rustls::ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .expect("the provider has them")
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(rustls::server::ResolvesServerCertUsingSni::new()));
        let (now, server) = (self.now(), homing::ServerConfig::new(Arc::new(tls)));
        let config = WorkerConfig::new(first, self.range, vec![REAL]);
        let worker = Worker::new(now, config, server, self.secrets.clone(), None, seed())
            .expect("it is in the range");
        let siblings =
            (1..WORKERS).map(|it| worker.sibling(now, first.port() + it).expect("so are they"));
        let siblings: Vec<_> = siblings.collect();
        [worker]
            .into_iter()
            .chain(siblings)
            .map(|it| (it, now))
            .collect()
    }
}

fn seed() -> [u8; 32] {
    std::array::from_fn(|_| fastrand::u8(..))
}

fn bind(port: u16) -> Socket {
    let options = Options {
        buffer_bytes: 64 << 20,
        ..Options::default()
    };
    Socket::bind(([0; 4], port).into(), options).expect("the port is free")
}

/// How far an address is from the first of its kind.
fn number(address: SocketAddr, first: u32) -> usize {
    match address.ip() {
        IpAddr::V4(ip) => ip.to_bits().wrapping_sub(first) as usize,
        IpAddr::V6(_) => usize::MAX,
    }
}

/// Drops what is neither for the real balancer nor for an operator.
fn send(socket: &Socket, out: &mut SendBatch, from: SocketAddr, to: SocketAddr, datagram: &[u8]) {
    if to != REAL && to.ip() != Ipv4Addr::LOCALHOST {
        return;
    }
    out.push(
        Envelope {
            from: Some(from.ip()),
            ..Envelope::to(to)
        },
        &[datagram],
    );
    if out.is_full() {
        socket.send(out);
    }
}
