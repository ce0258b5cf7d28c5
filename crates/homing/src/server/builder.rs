//! Starting a server.

use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use homing_fleet::{AddressError, Secrets, State, Worker, WorkerConfig};
use homing_quic::ServerConfig;
use homing_udp::Framing;
use tokio::sync::watch;

use super::alone::Alone;
use super::backend::Backend;
use super::driver::{Driver, Handler};
use super::engine::Engine;
use super::keeper::{self, Keeper};
use super::sockets::Sockets;
use super::{Server, Workers, qlog};
use crate::Session;
use crate::clock::{Clock, random_seed};
use crate::hub::Hub;

/// A backend's place in a fleet.
#[derive(Clone, Debug)]
pub struct FleetConfig {
    /// The first worker's settings. Worker n uses the port n higher, or any free port if this one
    /// is 0. The server fills in `direct_return`.
    pub worker: WorkerConfig,
    pub secrets: Secrets,
    /// One per core by default.
    pub workers: NonZeroU16,
    /// More balancers, as `NAME:PORT`. They are looked up again every few seconds.
    pub seed_names: Vec<String>,
    /// Where the key epoch and the known balancers are kept. It may be lost at any time.
    pub state_dir: Option<PathBuf>,
    /// The public addresses, to reply straight from them. This machine must own them too, as on a
    /// loopback interface. Replies from any other address go through the balancers.
    pub direct_return: Vec<SocketAddr>,
    /// How long sessions get to leave when an operator asks for a drain.
    pub drain_grace: Duration,
}

impl FleetConfig {
    pub fn new(worker: WorkerConfig, secrets: Secrets) -> Self {
        let cores = thread::available_parallelism().ok();
        Self {
            worker,
            secrets,
            workers: (cores.and_then(|cores| cores.try_into().ok())).unwrap_or(NonZeroU16::MIN),
            seed_names: Vec::new(),
            state_dir: None,
            direct_return: Vec::new(),
            drain_grace: Duration::from_secs(30),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot bind {0}: {1}")]
    Bind(SocketAddr, io::Error),
    #[error(transparent)]
    Address(#[from] AddressError),
    #[error("{1} workers need more ports than there are from {0} up")]
    Ports(SocketAddr, NonZeroU16),
    #[error("cannot use the directory {0}: {1}")]
    Directory(PathBuf, io::Error),
    #[error("cannot start a thread: {0}")]
    Thread(io::Error),
}

/// For the options that [`Server::bind`] and [`Server::join`] leave out.
pub struct ServerBuilder {
    config: ServerConfig,
    handler: Handler,
    qlog_dir: Option<PathBuf>,
    gather: Duration,
    answers_until_exit: bool,
}

impl ServerBuilder {
    pub fn new<F>(
        config: ServerConfig,
        handler: impl Fn(Session) -> F + Send + Sync + 'static,
    ) -> Self
    where
        F: Future<Output = ()> + Send + 'static,
    {
        Self {
            config,
            handler: Arc::new(move |session| drop(tokio::spawn(handler(session)))),
            qlog_dir: None,
            gather: Duration::from_millis(6),
            answers_until_exit: false,
        }
    }

    /// Writes a qlog of each session to `ID.sqlog` in this directory. It is slow.
    pub fn qlog_dir(mut self, directory: Option<PathBuf>) -> Self {
        self.qlog_dir = directory;
        self
    }

    /// A worker that hears from more than one session in each such span lets datagrams gather for
    /// up to this long, which saves much of its CPU. The default is 6 ms. A worker that gets over
    /// 15,000 datagrams a second waits less, down to 1 ms. A server with no fleet waits only while it would
    /// otherwise take over 60% of a core.
    pub fn gather(mut self, longest: Duration) -> Self {
        self.gather = longest;
        self
    }

    /// Has workers that have stopped keep their ports, and answer operators there, until the process
    /// exits. It is for a program whose own work outlasts its drain.
    pub fn answer_until_exit(mut self) -> Self {
        self.answers_until_exit = true;
        self
    }

    /// See [`Server::bind`].
    pub fn bind(self, address: SocketAddr) -> Result<Server, StartError> {
        let (clock, sockets) = (Clock::start(), Sockets::public(address)?);
        let alone = Alone::new(clock.now(), self.config.clone(), sockets.local_addr());
        let engine = Engine::Alone(Box::new(alone));
        self.start(clock, vec![(engine, sockets)], Duration::ZERO)
    }

    /// See [`Server::join`].
    pub fn join(self, fleet: FleetConfig) -> Result<Server, StartError> {
        fleet.state_dir.iter().try_for_each(create_dir)?;
        let (clock, first) = (Clock::start(), fleet.worker.address);
        let bind = |index| {
            let offset = if first.port() == 0 { 0 } else { index };
            let port = first.port().checked_add(offset);
            let port = port.ok_or(StartError::Ports(first, fleet.workers))?;
            Sockets::tunnel((first.ip(), port).into(), &fleet.direct_return)
        };
        let sockets: Vec<_> = (0..fleet.workers.get())
            .map(bind)
            .collect::<Result<_, _>>()?;
        let config = WorkerConfig {
            address: sockets[0].local_addr(),
            direct_return: fleet.direct_return.clone(),
            ..fleet.worker.clone()
        };
        let stored = fleet.state_dir.as_deref().and_then(keeper::load);
        let (server, secrets) = (self.config.clone(), fleet.secrets.clone());
        let mut workers = vec![Worker::new(
            clock.now(),
            config,
            server,
            secrets,
            stored.as_deref(),
            random_seed(),
        )?];
        for it in &sockets[1..] {
            workers.push(workers[0].sibling(clock.now(), it.local_addr().port())?);
        }
        if let Some(len) = sockets[0].main().largest_payload() {
            let len = len.saturating_sub(Framing::Tunnel.packet_at());
            (workers.iter_mut()).for_each(|it| it.listener_mut().set_largest_datagram(len));
        }
        let engines = workers.into_iter().map(|it| Engine::Member(Box::new(it)));
        let parts = engines.zip(sockets).collect();
        let server = self.start(clock, parts, fleet.drain_grace)?;
        let keeper = Keeper::new(server.workers.clone(), fleet);
        keeper.spawn().map_err(StartError::Thread)?;
        Ok(server)
    }

    fn start(
        self,
        clock: Clock,
        parts: Vec<(Engine, Sockets)>,
        grace: Duration,
    ) -> Result<Server, StartError> {
        self.qlog_dir.iter().try_for_each(create_dir)?;
        let (mut hubs, mut all_sockets) = (Vec::new(), Vec::new());
        for (mut engine, sockets) in parts {
            engine.listener_mut().put_sessions_first();
            if let Some(directory) = &self.qlog_dir {
                engine
                    .listener_mut()
                    .set_observers(qlog::observers(directory));
            }
            hubs.push(Hub::new(clock, Backend::new(engine, sockets.main())));
            all_sockets.push(sockets);
        }
        // From here on, an error drops the server, which stops the threads that have started.
        let server = Server {
            addresses: all_sockets.iter().map(Sockets::local_addr).collect(),
            workers: Arc::new(Workers {
                states: watch::Sender::new(vec![Ok(State::Starting); hubs.len()]),
                hubs,
                grace: grace.into(),
                drain_limit: Duration::ZERO.into(),
                drain_began: Default::default(),
                answers_until_exit: self.answers_until_exit,
                kept_ports: Default::default(),
            }),
        };
        for (index, sockets) in all_sockets.into_iter().enumerate() {
            let (workers, handler) = (server.workers.clone(), self.handler.clone());
            Driver::spawn(workers, index, sockets, handler, self.gather)
                .map_err(StartError::Thread)?;
        }
        Ok(server)
    }
}

fn create_dir(directory: &PathBuf) -> Result<(), StartError> {
    let failed = |error| StartError::Directory(directory.clone(), error);
    std::fs::create_dir_all(directory).map_err(failed)
}
