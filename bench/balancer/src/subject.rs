//! The balancers under test.

use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroUsize;
use std::process::{Child, Command};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use homing_balancer::Balancer;
use homing_fleet::{MAX_DATAGRAM, Role, Time};
use homing_udp::{Envelope, Options, RecvBatch, SendBatch, Socket};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tempfile::TempDir;

use crate::cores::pin;
use crate::load::{self, PUBLIC, TUNNEL, WORKER_PORT, WORKERS};
use crate::rig::Rig;
use crate::support;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Subject {
    /// Sends each frame straight back: the rig's own limit.
    Mirror,
    Nginx,
    Nftables,
    Sockets,
    /// Sockets, with `balancer.pin = false`. It differs only on several cores.
    Unpinned,
    Xdp,
}

/// Dropping it stops the balancer.
#[derive(Default)]
pub struct Running {
    pub homing: Option<Balancer>,
    nginx: Option<Child>,
    heartbeats: Option<(Arc<AtomicBool>, JoinHandle<()>)>,
    dir: Option<TempDir>,
}

impl Subject {
    pub fn is_homing(self) -> bool {
        matches!(self, Self::Sockets | Self::Unpinned | Self::Xdp)
    }

    pub fn uses_sockets(self) -> bool {
        matches!(self, Self::Nginx | Self::Sockets | Self::Unpinned)
    }

    /// nginx needs a descriptor for each client, so it gets fewer clients where that is limited.
    pub fn max_addresses(self) -> Result<usize> {
        let (_, descriptors) = getrlimit(Resource::RLIMIT_NOFILE)?;
        Ok(if self == Self::Nginx {
            descriptors.min(200_000) as usize - 1000
        } else {
            usize::MAX
        })
    }

    pub fn start(self, rig: &mut Rig, with_bundles: bool) -> Result<Running> {
        let mut running = Running::default();
        let dir = running.dir.insert(TempDir::new()?).path().to_owned();
        let workers = (0..WORKERS).map(load::worker);
        match self {
            Self::Mirror => {
                let arm = [rig.arm.name.clone()];
                rig.inside.enter(|| rig.programs.attach("reflect", &arm))?;
            }
            Self::Nftables => {
                let map: Vec<_> = workers
                    .enumerate()
                    .map(|(n, worker)| format!("{n}: {} . {WORKER_PORT}", worker.ip()))
                    .collect();
                let rule = format!(
                    "udp dport {} dnat ip to jhash ip saddr mod {WORKERS} map {{ {} }}",
                    PUBLIC.port(),
                    map.join(", ")
                );
                fs::write(
                    dir.join("rules"),
                    format!(
                        "table ip bench {{\n chain in {{\n type nat hook prerouting priority dstnat\n {rule}\n }}\n}}\n"
                    ),
                )?;
                rig.inside.shell(&format!("nft -f {}/rules", dir.display()));
            }
            Self::Nginx => {
                let servers: String = workers
                    .map(|worker| format!("server {worker} max_fails=0;\n"))
                    .collect();
                let config = format!(
                    "load_module /usr/lib/nginx/modules/ngx_stream_module.so;
                     daemon off; master_process off; pid nginx.pid;
                     events {{ worker_connections {}; multi_accept on; }}
                     stream {{
                         upstream workers {{ hash $remote_addr consistent; {servers} }}
                         server {{ listen {PUBLIC} udp rcvbuf=4m; proxy_pass workers; proxy_buffer_size 2k; }}
                     }}",
                    2 * self.max_addresses()? + 100
                );
                fs::write(dir.join("nginx.conf"), config)?;
                let (_, descriptors) = getrlimit(Resource::RLIMIT_NOFILE)?;
                setrlimit(Resource::RLIMIT_NOFILE, descriptors, descriptors)?;
                running.nginx = Some(rig.inside.enter(|| {
                    pin(0, &rig.cores)?;
                    let mut nginx = Command::new("nginx");
                    nginx
                        .args(["-e", "stderr", "-c", "nginx.conf", "-p"])
                        .arg(&dir)
                        .spawn()
                        .context("cannot run nginx")
                })?);
                support::soon("nginx", || dir.join("nginx.pid").exists().then_some(()));
            }
            Self::Sockets | Self::Unpinned | Self::Xdp => {
                let mut config = support::config(PUBLIC.into(), TUNNEL.into(), load::range(), &dir);
                config.threads = NonZeroUsize::new(rig.cores.len()).context("no threads")?;
                config.pin = (self == Self::Unpinned).then_some(false);
                if self == Self::Xdp {
                    config.xdp = rig.arm.name.as_str().into();
                }
                let balancer = running.homing.insert(rig.inside.enter(|| {
                    pin(0, &rig.cores)?;
                    anyhow::Ok(Balancer::start(config)?)
                })?);
                let socket = rig
                    .outside
                    .enter(|| Socket::bind(([0; 4], WORKER_PORT).into(), Options::default()))?;
                let stop = Arc::new(AtomicBool::new(false));
                running.heartbeats = Some((
                    stop.clone(),
                    thread::spawn(move || be_workers(&socket, &stop, with_bundles)),
                ));
                support::soon("the workers", || {
                    (balancer.is_ready() && matches!(balancer.report().role, Role::Balancer { workers, .. } if workers == WORKERS)).then_some(())
                });
            }
        }
        Ok(running)
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if let Some(nginx) = &mut self.nginx {
            let _ = nginx.kill().and_then(|()| nginx.wait());
        }
        if let Some((stop, thread)) = self.heartbeats.take() {
            stop.store(true, Relaxed);
            let _ = thread.join();
        }
        self.homing = None;
    }
}

/// Runs every worker's real heartbeats, so that the balancer has the whole fleet to look after.
fn be_workers(socket: &Socket, stop: &AtomicBool, with_bundles: bool) {
    let core =
        |index| support::workers::core(load::worker(index).into(), load::range(), &[TUNNEL.into()]);
    let mut workers: Vec<_> = (0..WORKERS).map(core).collect();
    let (started, mut received, mut outgoing) =
        (Instant::now(), RecvBatch::new(64), SendBatch::new());
    while !stop.load(Relaxed) {
        let now = Time::ZERO + started.elapsed();
        while socket.recv(&mut received).is_ok() {
            for datagram in received.iter_mut() {
                let SocketAddr::V4(to) = datagram.to else {
                    continue;
                };
                let index = to.ip().to_bits() - load::worker(0).ip().to_bits();
                workers[index as usize].receive(now, datagram.from, datagram.bytes);
            }
        }
        for (index, worker) in (0..).zip(&mut workers) {
            worker.set_takes_bundles(now, with_bundles);
            worker.handle_timeout(now);
            while let Some(transmit) = worker.poll_transmit(now, outgoing.space(MAX_DATAGRAM)) {
                let from = Some(IpAddr::V4(*load::worker(index).ip()));
                outgoing.commit(
                    Envelope {
                        to: transmit.to,
                        from,
                        ecn: 0,
                    },
                    transmit.len,
                );
            }
            socket.send(&mut outgoing);
        }
        thread::sleep(Duration::from_millis(2));
    }
}
