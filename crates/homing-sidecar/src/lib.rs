//! `homing sidecar`: a backend to the fleet, and the network to another QUIC server on the same machine.
//!
//! [`Worker`] decides everything that concerns the fleet. This crate moves the datagrams, checks on the
//! server, and writes the files that it mints its IDs by. See `docs/sidecar.md`.

mod checks;
mod device;
mod folder;
pub mod frame;
mod keeper;
mod pump;
mod routes;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{fs, io};

use homing_fleet::{AddressError, Secrets, State, Time, Worker, WorkerConfig};
use homing_route::tunnel::HEADER_LEN;
use homing_udp::{Options, Socket};
use parking_lot::Mutex;

use self::{checks::Checks, device::Device, keeper::Keeper, pump::Pump, routes::Routes};

const STATE_FILE: &str = "worker-0.state";
/// A packet thread that holds its lock for this long is stuck.
const STUCK: Duration = Duration::from_secs(1);
/// Its routing table has this number plus its port in the fleet.
const TABLES: u32 = 4_430_000;

pub struct Config {
    /// The server listens on what this `serves`. Its replies from `direct_return` go straight to the phones.
    pub worker: WorkerConfig,
    pub secrets: Secrets,
    /// Where the server finds the settings of its IDs.
    pub folder: PathBuf,
    pub state_dir: PathBuf,
    /// The server's.
    pub idle_timeout: Duration,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot bind {0}: {1}")]
    Bind(SocketAddr, io::Error),
    #[error(transparent)]
    Address(#[from] AddressError),
    #[error(
        "the balancer {0} is on this machine, where the server needs the public address for itself"
    )]
    BesideBalancer(SocketAddr),
    #[error("cannot set up the device {0}, which takes /dev/net/tun and CAP_NET_ADMIN: {1}")]
    Device(String, io::Error),
    #[error("cannot use the directory {0}: {1}")]
    Directory(PathBuf, io::Error),
    #[error("cannot start a thread: {0}")]
    Thread(io::Error),
}

/// Datagrams of phones.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    pub to_server: u64,
    /// Those of them that the device refused.
    pub unwritten: u64,
    pub to_phones: u64,
    /// Those of them that could not be sent to a balancer.
    pub unsent: u64,
}

pub struct Sidecar {
    shared: Arc<Shared>,
    pump: JoinHandle<()>,
}

struct Shared {
    core: Mutex<Core>,
    socket: Socket,
    began: Instant,
    has_published: AtomicBool,
}

struct Core {
    worker: Worker,
    counts: Counts,
    is_dismissed: bool,
    is_server_down: bool,
}

impl Shared {
    fn now(&self) -> Time {
        Time::ZERO + self.began.elapsed()
    }
}

impl Sidecar {
    pub fn start(config: Config) -> Result<Self, StartError> {
        let (folder, publics) = (config.folder, config.worker.serves.named());
        let options = Options {
            unbundle: true,
            fragment: true,
            ..Options::default()
        };
        let address = config.worker.address;
        let socket = Socket::bind(address, options).map_err(|it| StartError::Bind(address, it))?;
        let state_file = config.state_dir.join(STATE_FILE);
        let stored = homing_host::read_state(&state_file);
        let own = WorkerConfig {
            direct_return: Vec::new(),
            ..config.worker.clone()
        };
        let (now, secrets) = (Time::ZERO, config.secrets);
        let mut worker = Worker::new(now, own, no_server(), secrets, stored.as_deref(), random())?;
        worker.host(config.idle_timeout, folder::keys_in_use(&folder));
        fs::create_dir_all(&folder).map_err(|it| StartError::Directory(folder.clone(), it))?;
        let (device, routes) = set_up_device(&config.worker, publics, &socket)?;

        let shared = Arc::new(Shared {
            core: Mutex::new(Core {
                worker,
                counts: Counts::default(),
                is_dismissed: false,
                is_server_down: false,
            }),
            socket,
            began: Instant::now(),
            has_published: false.into(),
        });
        let pump = Pump::new(shared.clone(), device, Checks::new(publics));
        let keeper = Keeper {
            shared: shared.clone(),
            folder,
            state_file,
            routes,
        };
        spawn("homing-keeper", || keeper.run())?;
        let pump = spawn("homing-sidecar", || {
            if let Err(error) = pump.run() {
                tracing::error!(%error, "the device has gone");
            }
        })?;
        Ok(Self { shared, pump })
    }

    /// What that changes goes out within 100 ms.
    pub fn with_worker<T>(&self, act: impl FnOnce(&mut Worker, Time) -> T) -> T {
        act(&mut self.shared.core.lock().worker, self.shared.now())
    }

    /// The server's files are there, and up to date.
    pub fn has_published(&self) -> bool {
        self.shared.has_published.load(Relaxed)
    }

    /// An operator has asked for a drain.
    pub fn is_dismissed(&self) -> bool {
        self.shared.core.lock().is_dismissed
    }

    /// It has drained, or failed.
    pub fn has_ended(&self) -> bool {
        self.pump.is_finished()
    }

    pub fn is_alive(&self) -> bool {
        let core = self.shared.core.try_lock_for(STUCK);
        core.is_some_and(|it| !self.has_ended() || it.worker.state() == State::Stopped)
    }

    pub fn counts(&self) -> Counts {
        self.shared.core.lock().counts
    }

    /// See [`Socket::kernel_drops`].
    pub fn kernel_drops(&self) -> u32 {
        self.shared.socket.kernel_drops().unwrap_or(0)
    }
}

fn set_up_device(
    worker: &WorkerConfig,
    publics: &[SocketAddr],
    tunnel: &Socket,
) -> Result<(Device, Routes), StartError> {
    let port = worker.address.port();
    let name = format!("homing{port}");
    let failed = |error| StartError::Device(name.clone(), error);
    // That balancer's replies would be routed into the device, and so back to it, for ever.
    let own = Vec::from_iter(routes::addresses().map_err(failed)?.map(|it| it.0));
    let is_here = |it: &&SocketAddr| it.ip().is_loopback() || own.contains(&it.ip());
    if let Some(balancer) = worker.seeds.iter().find(is_here) {
        return Err(StartError::BesideBalancer(*balancer));
    }
    let device = Device::open(&name).map_err(failed)?;
    let index = rustix::net::netdevice::name_to_index(tunnel, &name);
    // A server that looks for the longest datagram should find one that the tunnel carries whole.
    let payload = tunnel
        .largest_payload()
        .map_or(0, |it| it.saturating_sub(HEADER_LEN));
    let headers = if publics.iter().any(SocketAddr::is_ipv4) {
        28
    } else {
        48
    };
    let is_direct =
        |it| (worker.direct_return.iter()).any(|from| homing_fleet::can_send_from(*from, it));
    let routes = Routes {
        device: index.map_err(|it| failed(it.into()))?,
        table: TABLES + u32::from(port),
        mtu: (payload + headers).clamp(1280, 1500) as u32,
        publics: Vec::from_iter(publics.iter().map(|it| (*it, is_direct(*it)))),
    };
    routes.apply().map_err(failed)?;
    Ok((device, routes))
}

/// The worker's own listener gets no datagram, so it needs no certificate. Its protocol tells
/// `homing status` of a pool that mixes sidecars with other backends.
fn no_server() -> homing_quic::ServerConfig {
    let no_certificates = Arc::new(rustls::server::ResolvesServerCertUsingSni::new());
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let tls =
        rustls::ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let tls = tls
        .expect("the provider has those versions")
        .with_no_client_auth();
    let mut tls = tls.with_cert_resolver(no_certificates);
    tls.alpn_protocols = vec![b"sidecar".into()];
    homing_quic::ServerConfig::new(Arc::new(tls))
}

fn spawn(name: &str, run: impl FnOnce() + Send + 'static) -> Result<JoinHandle<()>, StartError> {
    (thread::Builder::new().name(name.into()).spawn(run)).map_err(StartError::Thread)
}

fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    aws_lc_rs::rand::fill(&mut bytes).expect("the system has random numbers");
    bytes
}
