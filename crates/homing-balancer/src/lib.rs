//! A running balancer: sockets and threads around the decisions of `homing-fleet`.
//!
//! Each packet thread owns a public socket and a tunnel socket, and routes by a frozen view of the
//! fleet. One control thread answers heartbeats and publishes new views. Nothing here needs
//! privileges, and nothing grows with the number of sessions.

#![forbid(unsafe_code)]

mod control;
mod counters;
mod crowd;
mod governor;
mod kernel;
mod narrowing;
mod packets;
mod pinning;
mod shared;
mod sockets;
mod state_file;
mod steering;
mod stride;
mod uplink;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::num::{NonZeroU16, NonZeroUsize};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, SyncSender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use homing_fleet::{AddressError, BackendRange, BalancerConfig, Forwarder, Report, Secrets};
use homing_xdp::Xdp;

use crate::control::{Control, Input};
pub use crate::counters::Counters;
pub use crate::governor::Governor;
pub use crate::kernel::XdpUse;
use crate::packets::PacketThread;
use crate::pinning::Pinning;
use crate::shared::Shared;
use crate::sockets::Sockets;
use crate::state_file::StateFile;
use crate::steering::Cores;

/// Heartbeats and reports waiting for the control thread: several seconds' worth in a large fleet.
const CONTROL_QUEUE: usize = 32_768;

pub struct Config {
    /// The public address. `[::]` takes IPv4 too. Port 0 picks one.
    pub listen: SocketAddr,
    /// The address that phones send to, if a router with no state turns that into `listen` and back. Any
    /// balancer can then carry any phone's replies. `listen` must be one address, and XDP is not used.
    pub known_as: Option<SocketAddr>,
    /// This balancer's address inside the fleet. Port 0 picks one.
    pub tunnel: SocketAddr,
    pub threads: NonZeroUsize,
    /// Whether each thread stays on one of the caller's cores, and takes the packets that the kernel
    /// receives there. With `None` they do while the network card spreads a heavy load over those cores.
    pub pin: Option<bool>,
    pub secrets: Secrets,
    /// The tunnel addresses of some balancers.
    pub seeds: Vec<SocketAddr>,
    pub grading: Grading,
    pub range: BackendRange,
    pub rotate_every: Duration,
    pub state_dir: PathBuf,
    /// If this file exists, no fleet has run under the secret, so rotations need not wait for the
    /// phones of an earlier one. The balancer removes it once it has caught up.
    pub new_fleet_file: Option<PathBuf>,
    /// Other balancers on this machine listen on the same address, so this one leaves the traffic
    /// to them while it starts or drains. Otherwise that is the router's job, and it forwards
    /// whatever arrives.
    pub shared_address: bool,
    pub xdp: XdpUse,
    pub zone: Option<homing_fleet::Zone>,
    pub region: Option<homing_fleet::Region>,
}

/// What the operator states, for a balancer to grade itself by.
#[derive(Clone, Debug, Default)]
pub struct Grading {
    /// Over half of the balancers that may run at once.
    pub quorum: Option<NonZeroU16>,
    /// It is unfit while the kernel has no route to one of these from the public address.
    pub routes_to: Vec<IpAddr>,
}

/// Why a balancer could not start.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot listen on the {role} address {address}: {cause}")]
    Bind {
        role: &'static str,
        address: SocketAddr,
        cause: io::Error,
    },
    #[error("cannot use the state directory {}: {cause}", .path.display())]
    State { path: PathBuf, cause: io::Error },
    #[error(transparent)]
    Address(#[from] AddressError),
    #[error(transparent)]
    Xdp(#[from] homing_xdp::Error),
    #[error("a balancer that is known as {0} must listen on one address, and cannot use XDP")]
    KnownAs(SocketAddr),
    #[error("cannot pin {threads} threads to a core each: this process may use only {cores}")]
    TooFewCores { threads: NonZeroUsize, cores: usize },
    #[error("cannot start the balancer's threads: {0}")]
    Threads(#[from] io::Error),
}

/// Fails if this machine cannot pin that many threads, or run XDP on that interface. It starts nothing.
pub fn check_host(pinned: Option<NonZeroUsize>, xdp: &XdpUse) -> Result<(), Error> {
    if let Some(threads) = pinned {
        Cores::allowed()?.check_enough(threads)?;
    }
    if let XdpUse::On(interface) = xdp {
        Xdp::check(interface)?;
    }
    Ok(())
}

/// The handle of a running balancer. Dropping it stops the balancer.
pub struct Balancer {
    shared: Arc<Shared>,
    inputs: SyncSender<Input>,
    threads: Vec<JoinHandle<()>>,
}

impl Balancer {
    /// Returns once the sockets are bound, which is before the balancer [is ready](Self::is_ready).
    pub fn start(config: Config) -> Result<Self, Error> {
        if let Some(known_as) = config.known_as
            && ([known_as, config.listen]
                .iter()
                .any(|it| it.ip().is_unspecified())
                || matches!(config.xdp, XdpUse::On(_)))
        {
            return Err(Error::KnownAs(known_as));
        }
        let (cores, threads) = (Cores::allowed()?, config.threads.get());
        let pinned = config.pin == Some(true);
        if pinned {
            cores.check_enough(config.threads)?;
        }
        // With cores to spare, or other balancers on them, the scheduler places threads better.
        let owns_cores = threads > 1 && threads == cores.numbers().len() && !config.shared_address;
        let pinning = (config.pin.is_none() && owns_cores).then(|| Pinning::new(threads));
        let sockets = Sockets::bind(&config)?;
        let new_fleet_file = config
            .new_fleet_file
            .filter(|it| state_file::is_removable(it));
        let (state_file, stored) = StateFile::open(&config.state_dir, new_fleet_file.clone())?;
        let core_config = BalancerConfig {
            rotate_every: Some(config.rotate_every),
            zone: config.zone,
            region: config.region,
            new_fleet: new_fleet_file.is_some() && stored.is_none(),
            publics: public_addresses(config.known_as.unwrap_or(sockets.public_addr()))?,
            known_as: config.known_as,
            ..BalancerConfig::new(sockets.tunnel_addr(), config.range, config.seeds)
        };
        let new_core = |takes_bundles| -> Result<_, Error> {
            let core_config = BalancerConfig {
                takes_bundles,
                ..core_config.clone()
            };
            let (secrets, stored) = (config.secrets.clone(), stored.as_deref());
            Ok(homing_fleet::Balancer::new(
                shared::START,
                core_config,
                secrets,
                stored,
                seed()?,
            )?)
        };
        let (public, tunnel) = (sockets.public_addr(), sockets.tunnel_addr());
        // One program would take the packets of every balancer on the address.
        let is_free = !config.shared_address || config.xdp != XdpUse::Auto;
        let is_free = is_free && config.known_as.is_none();
        let interface =
            is_free.then(|| config.xdp.interface(tunnel.ip(), &config.grading.routes_to));
        let xdp = match interface.flatten() {
            Some(it) => (config.xdp).attach(&it, public, tunnel, new_core(false)?.view())?,
            None => None,
        };
        let core = new_core(xdp.is_none())?;

        let shared = Arc::new(Shared::new(&core, sockets, xdp, cores)?);
        shared.set_pinned(pinned);
        let (inputs, queue) = mpsc::sync_channel(CONTROL_QUEUE);
        let mut balancer = Self {
            shared: shared.clone(),
            inputs: inputs.clone(),
            threads: Vec::new(),
        };
        for index in 0..threads {
            let (view, seed) = (core.view().clone(), seed()?);
            let (shared, inputs) = (shared.clone(), inputs.clone());
            // Each fills its own memory, which one thread would take too long to do for all.
            balancer.spawn(format!("packets-{index}"), move || {
                PacketThread::new(index, shared, Forwarder::new(view, seed), inputs).run()
            })?;
        }
        if shared.xdp.is_some() && config.xdp == XdpUse::Auto {
            let shared = shared.clone();
            balancer.spawn("filters".into(), move || {
                kernel::yield_to_filters(&shared);
                Ok(())
            })?;
        }
        let control = Control::new(core, shared, state_file, pinning, config.grading);
        balancer.spawn("control".into(), move || control.run(&queue))?;
        Ok(balancer)
    }

    pub fn public_addr(&self) -> SocketAddr {
        self.shared.sockets.lock().public_addr()
    }

    pub fn tunnel_addr(&self) -> SocketAddr {
        self.shared.sockets.lock().tunnel_addr()
    }

    /// Whether it passes its health check, as it does while degraded.
    pub fn is_ready(&self) -> bool {
        self.report().state.is_fit() && self.is_alive()
    }

    /// Whether every thread is running. If not, the process should exit.
    pub fn is_alive(&self) -> bool {
        self.failure().is_none()
    }

    /// Why the balancer no longer works.
    pub fn failure(&self) -> Option<String> {
        let ended = self.threads.iter().find(|thread| thread.is_finished())?;
        let cause = self.shared.failure.get().cloned();
        Some(cause.unwrap_or_else(|| {
            format!(
                "thread {} panicked",
                ended.thread().name().unwrap_or_default()
            )
        }))
    }

    /// Whether an operator has asked for a drain.
    pub fn drain_requested(&self) -> bool {
        self.shared.drain_requested.load(Relaxed)
    }

    /// Stops being ready, and has backends reply through other balancers. What still arrives is
    /// forwarded until the handle is dropped, which should wait for the router to notice.
    pub fn start_drain(&self) {
        self.tell(Input::Drain);
    }

    pub fn reload(&self, secrets: Secrets, seeds: Vec<SocketAddr>) {
        self.tell(Input::Reload {
            secrets: Box::new(secrets),
            seeds,
        });
    }

    pub fn set_grading(&self, grading: Grading) {
        self.tell(Input::Grading(grading));
    }

    /// Its state and epoch, as its heartbeats give them.
    pub fn report(&self) -> Report {
        self.shared.report.lock().0
    }

    /// The grade to tell the router, which may fall later than its state.
    pub fn announced(&self) -> homing_fleet::State {
        self.shared.report.lock().1
    }

    pub fn counters(&self) -> Counters {
        Counters::collect(&self.shared)
    }

    fn tell(&self, input: Input) {
        // Sending fails only if the control thread has ended, which `failure` reports.
        let _ = self.inputs.send(input);
    }

    fn spawn(
        &mut self,
        name: String,
        run: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let shared = self.shared.clone();
        let thread = thread::Builder::new().name(name.clone()).spawn(move || {
            if let Err(error) = run() {
                shared
                    .failure
                    .get_or_init(|| format!("thread {name} failed: {error}"));
            }
        })?;
        self.threads.push(thread);
        Ok(())
    }
}

impl Drop for Balancer {
    fn drop(&mut self) {
        self.tell(Input::Stop);
        self.shared.stop();
        for thread in self.threads.drain(..) {
            thread.thread().unpark();
            // A panic has been printed already.
            let _ = thread.join();
        }
    }
}

/// The addresses that a socket on `listen` can send from.
fn public_addresses(listen: SocketAddr) -> io::Result<Vec<SocketAddr>> {
    let ips = homing_host::public_ips(listen.ip())?;
    Ok(ips
        .into_iter()
        .map(|ip| (ip.to_canonical(), listen.port()).into())
        .collect())
}

fn seed() -> io::Result<[u8; 32]> {
    let mut seed = [0; 32];
    getrandom::fill(&mut seed).map_err(io::Error::other)?;
    Ok(seed)
}
