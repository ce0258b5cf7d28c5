//! A bridge: it ends TLS, takes QUIC datagrams in a WebSocket, and passes them into the fleet's tunnel.
//! It also carries web clients' requests to the fleet's HTTP/3 gateway.
//!
//! Its rules are in [`homing_fleet::bridge`], and [`wire`] reads what clients send. The rest is their
//! sockets and threads. `docs/bridges.md` describes it for operators.

#![deny(unsafe_code)]

mod connection;
mod control;
mod packets;
mod places;
mod shared;
mod stream;
mod tunnel;
mod web;
pub mod wire;

use std::io;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use homing_fleet::bridge::MAX_SOCKETS;
use homing_fleet::{Report, Secrets, Time};
use homing_quic::last_resort;
use homing_udp::{Options, Socket};
use ipnet::IpNet;
use rustix::process::{Resource, getrlimit};
use rustls::sign::CertifiedKey;
use socket2::{Domain, Type};

pub use self::shared::Counts;
pub use self::web::Web;
use self::{packets::PacketThread, shared::Shared};

/// What the kernel holds unsent for one phone. Past it the phone's datagrams are dropped, as at a
/// router's full queue, and its backend slows down.
const DOWNLINK_QUEUE: u32 = 128 << 10;
/// A phone that acknowledges nothing for this long loses its connection, and that queue.
const UNACKNOWLEDGED: Duration = Duration::from_secs(30);
/// A thread that has not run for this long is stuck.
const STUCK: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct Config {
    /// The TCP address that phones reach.
    pub listen: SocketAddr,
    /// Its address in the fleet. Each thread for packets or for the web takes a free port beside it.
    pub tunnel: SocketAddr,
    pub threads: NonZeroUsize,
    pub secrets: Secrets,
    /// Some balancers. The rest are learnt from them.
    pub seeds: Vec<SocketAddr>,
    /// It prefers this region's balancers.
    pub region: Option<homing_fleet::Region>,
    /// The public address whose pool gets its phones' new sessions, if that is not `listen`.
    pub serves: Option<SocketAddr>,
    pub admission: Admission,
}

/// How new connections are treated. It can change while the bridge runs.
#[derive(Clone, Default)]
pub struct Admission {
    /// `None` where a proxy in front ends TLS.
    pub tls: Option<Arc<rustls::ServerConfig>>,
    /// Connections from these must begin with a header of the PROXY protocol, which names the client.
    pub proxy_protocol_from: Vec<IpNet>,
    /// Requests from these must have `X-Forwarded-For`, whose last address is the client's.
    pub forwarded_for_from: Vec<IpNet>,
    /// With `None`, a connection that asks for anything but a bridge is closed with no answer.
    pub web: Option<Web>,
    /// The limit on open files can lower it.
    pub max_phones: usize,
}

/// Settings for [`Admission::tls`]. They allow TLS 1.2, which is all that some inspecting proxies speak.
pub fn tls(identity: Arc<CertifiedKey>) -> Result<Arc<rustls::ServerConfig>, rustls::Error> {
    let provider = last_resort::provider(rustls::crypto::aws_lc_rs::default_provider());
    let mut tls = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_cert_resolver(last_resort::resolver(identity));
    tls.alpn_protocols = vec![b"http/1.1".into()];
    tls.ticketer = rustls::crypto::aws_lc_rs::Ticketer::new()?;
    tls.send_tls13_tickets = 1;
    Ok(tls.into())
}

/// A running bridge. Dropping it closes every connection.
pub struct Bridge {
    shared: Arc<Shared>,
    listen: SocketAddr,
    threads: Vec<JoinHandle<()>>,
}

impl Bridge {
    pub fn start(config: Config) -> io::Result<Self> {
        let options = Options {
            fragment: true,
            ..Options::default()
        };
        let bind = |at| Socket::bind(at, options).map_err(cannot_listen_on(at));
        let listener = listen(config.listen).map_err(cannot_listen_on(config.listen))?;
        let socket = bind(config.tunnel)?;
        let (tunnel, mut seed) = (socket.local_addr(), [0; 32]);
        getrandom::fill(&mut seed)?;
        let core =
            homing_fleet::Bridge::new(Time::ZERO, tunnel, config.seeds, config.secrets, seed);
        let mut core = core.map_err(io::Error::other)?;
        core.set_region(config.region);
        let beside = || bind((tunnel.ip(), 0).into());
        let tunnels = (0..config.threads.get()).map(|_| Ok([beside()?, beside()?]));
        let tunnels = tunnels.collect::<io::Result<Vec<_>>>()?;
        let ports = tunnels
            .as_flattened()
            .iter()
            .map(|it| it.local_addr().port());
        if config.serves.is_some() && ports.len() > MAX_SOCKETS {
            let most = MAX_SOCKETS / 2;
            return Err(io::Error::other(format!(
                "a bridge of a pool may have {most} threads at most"
            )));
        }
        core.stand_for(config.serves.unwrap_or(config.listen), ports);
        if config.serves.is_some() {
            core.insist_on_pool();
        }
        let mut bridge = Self {
            shared: Arc::new(Shared::new(Instant::now(), core, config.threads.get())),
            listen: (listener.local_addr()?.as_socket()).expect("it is an IP socket"),
            threads: Vec::new(),
        };
        bridge.set_admission(config.admission);
        for (index, [tunnel, web_tunnel]) in tunnels.into_iter().enumerate() {
            let listener = listener.try_clone()?;
            let (web, visitors) = tokio::sync::mpsc::unbounded_channel();
            bridge.spawn(format!("packets-{index}"), move |shared| {
                PacketThread::new(shared, listener, tunnel, web)?.run(index)
            })?;
            bridge.spawn(format!("web-{index}"), move |shared| {
                web::run(shared, web_tunnel, visitors, config.threads.get() + index)
            })?;
        }
        bridge.spawn("control".into(), move |shared| {
            control::run(shared, &socket)
        })?;
        Ok(bridge)
    }

    fn spawn(
        &mut self,
        name: String,
        run: impl FnOnce(&Arc<Shared>) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let shared = self.shared.clone();
        let thread = std::thread::Builder::new().name(name).spawn(move || {
            if let Err(error) = run(&shared) {
                tracing::error!(%error, "a thread has failed");
            }
        })?;
        self.threads.push(thread);
        Ok(())
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.listen
    }

    pub fn report(&self) -> Report {
        self.shared.core().report(self.shared.now())
    }

    /// As of a tenth of a second ago.
    pub fn counts(&self) -> Counts {
        self.shared.counts.lock().clone()
    }

    /// The limit that is in force.
    pub fn max_phones(&self) -> usize {
        self.shared.admission.load().max_phones
    }

    pub fn web_clients(&self) -> usize {
        self.shared.web_places.taken()
    }

    pub fn is_alive(&self) -> bool {
        let now = self.shared.now();
        (self.shared.ran_at.lock().iter()).all(|at| now - *at < STUCK)
    }

    /// A thread has ended, and has logged why.
    pub fn has_failed(&self) -> bool {
        self.threads.iter().any(JoinHandle::is_finished)
    }

    /// An operator has asked for [`Self::drain`].
    pub fn drain_requested(&self) -> bool {
        self.shared.drain_requested.load(Relaxed)
    }

    pub fn set_admission(&self, mut admission: Admission) {
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) as usize;
        // The admin port may have 128 connections.
        let other_files = 128 + 64 + 5 * self.shared.ran_at.lock().len();
        admission.max_phones = admission.max_phones.min(files.saturating_sub(other_files));
        if let (Some(tls), Some(_)) = (&mut admission.tls, admission.web) {
            let protocols = ["h2", "http/1.1", "http/1.0"];
            Arc::make_mut(tls).alpn_protocols = protocols.map(Vec::from).into();
        }
        self.shared.admission.store(admission.into());
    }

    pub fn set_fleet(&self, secrets: Secrets, seeds: Vec<SocketAddr>) {
        let mut core = self.shared.core();
        core.set_secrets(secrets);
        core.set_seeds(self.shared.now(), seeds);
    }

    /// See [`homing_fleet::Bridge::drain`].
    pub fn drain(&self, grace: Duration) {
        let now = self.shared.now();
        self.shared.core().drain(now, grace);
        let mut last_call = self.shared.last_call.lock();
        *last_call = last_call.min(now + grace / 3 * 2);
    }

    /// Whether a drain is over, and the balancers have been told.
    pub fn has_drained(&self) -> bool {
        self.shared.has_drained.load(Relaxed)
    }
}

impl Drop for Bridge {
    fn drop(&mut self) {
        self.shared.is_stopped.store(true, Relaxed);
        self.threads.drain(..).for_each(|it| drop(it.join()));
    }
}

/// Its connections inherit its options.
fn listen(address: SocketAddr) -> io::Result<socket2::Socket> {
    let domain = Domain::for_address(address);
    let socket = socket2::Socket::new(domain, Type::STREAM.nonblocking(), None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.set_reuse_address(true)?;
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_notsent_lowat(DOWNLINK_QUEUE)?;
    socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED))?;
    socket.bind(&address.into())?;
    socket.listen(i32::MAX)?;
    Ok(socket)
}

fn cannot_listen_on(address: SocketAddr) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
}
