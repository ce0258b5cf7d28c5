//! The backend's end.

mod alone;
mod backend;
mod builder;
mod driver;
mod engine;
mod headroom;
mod intake;
mod keeper;
mod nap;
mod qlog;
mod shedder;
mod sockets;
mod sources;
mod stats;
mod strain;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use homing_fleet::{Neighbours, Note, Secrets, State};
use homing_quic::{ServerConfig, Time};
use tokio::sync::watch;

use self::backend::Backend;
pub use self::builder::{FleetConfig, ServerBuilder, StartError};
use self::engine::Engine;
pub use self::stats::{MOVE_BUCKETS, ServerStats};
use crate::Session;
use crate::hub::Hub;

/// Each waits 0.1 ms longer than the last, so together they outlast the next regular heartbeat.
const EXCHANGE_POLLS: u64 = 150;
/// How long a note waits for the balancers' disks: once one has it, if none answers, and at most.
const KEEPING_BY_ALL: Duration = Duration::from_millis(200);
const KEEPING_IN_SILENCE: Duration = Duration::from_secs(1);
const KEEPING_BY_ANY: Duration = Duration::from_secs(20);

/// A worker that holds its lock for this long is stuck.
const STUCK: Duration = Duration::from_secs(1);

/// Runs a handler for each session, on worker threads of its own.
///
/// A handler runs on the thread that owns its session, as do the tasks that it spawns, so it must
/// not block. Dropping the server closes every session.
pub struct Server {
    workers: Arc<Workers>,
    addresses: Vec<SocketAddr>,
}

/// A worker thread panicked, or lost its socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a worker thread failed")]
pub struct WorkerFailed;

/// What a server and its threads share.
struct Workers {
    hubs: Vec<Arc<Hub<Backend>>>,
    /// For each worker, in order.
    states: watch::Sender<Vec<Result<State, WorkerFailed>>>,
    /// The last worker to have exchanged notes. Those before it have stopped, and know less.
    best_informed: AtomicUsize,
    /// For a drain that `homing drain` asks for.
    grace: parking_lot::Mutex<Duration>,
}

impl Server {
    /// A server with no fleet and one worker, that takes plain QUIC on `address`.
    pub fn bind<F>(
        address: SocketAddr,
        config: ServerConfig,
        handler: impl Fn(Session) -> F + Send + Sync + 'static,
    ) -> Result<Self, StartError>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        ServerBuilder::new(config, handler).bind(address)
    }

    /// A backend behind the fleet's balancers.
    pub fn join<F>(
        fleet: FleetConfig,
        config: ServerConfig,
        handler: impl Fn(Session) -> F + Send + Sync + 'static,
    ) -> Result<Self, StartError>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        ServerBuilder::new(config, handler).join(fleet)
    }

    /// The first worker's address.
    pub fn local_addr(&self) -> SocketAddr {
        self.addresses[0]
    }

    pub fn worker_addresses(&self) -> &[SocketAddr] {
        &self.addresses
    }

    /// Every worker has caught up with the fleet, and none is draining or impaired.
    pub fn is_ready(&self) -> bool {
        all_ready(&self.workers.states.borrow())
    }

    /// Waits until [`is_ready`](Self::is_ready).
    pub async fn ready(&self) {
        let mut states = self.workers.states.subscribe();
        let _ = states.wait_for(|states| all_ready(states)).await;
    }

    /// No worker has failed or is stuck.
    pub fn is_alive(&self) -> bool {
        let responds = |hub: &Arc<Hub<Backend>>| hub.state.try_lock_for(STUCK).is_some();
        let none_failed = self.workers.states.borrow().iter().all(Result::is_ok);
        none_failed && self.workers.hubs.iter().all(responds)
    }

    /// Stops taking sessions and asks those here to move. Those that remain after `grace` are
    /// closed. A handler has all of that time while it holds its session or a stream, even after a
    /// close, and is then cancelled. It returns at once; [`stopped`](Self::stopped) waits.
    pub fn drain(&self, grace: Duration) {
        self.workers.drain(grace);
    }

    /// Waits until every worker has drained, be it through [`drain`](Self::drain) or on an
    /// operator's request, or until one has failed. The process may exit then.
    pub async fn stopped(&self) -> Result<(), WorkerFailed> {
        let mut states = self.workers.states.subscribe();
        let failed = |states: &[_]| states.contains(&Err(WorkerFailed));
        let over = states.wait_for(|states| failed(states) || all_stopped(states));
        match over.await {
            Ok(states) if !failed(&states) => Ok(()),
            _ => Err(WorkerFailed),
        }
    }

    /// New certificates and settings, for sessions from now on.
    pub fn set_config(&self, config: &ServerConfig) {
        self.workers
            .each(|engine, _| engine.set_config(config.clone()));
    }

    /// Call with the secret file's contents whenever they may have changed.
    pub fn set_secrets(&self, secrets: &Secrets) {
        self.workers
            .each_member(|worker, now| worker.set_secrets(now, secrets.clone()));
    }

    /// Replaces the workers' `ticket_context`, which voids the tickets issued under another.
    pub fn set_ticket_context(&self, context: &[u8]) {
        self.workers
            .each_member(|worker, _| worker.set_ticket_context(context.to_vec()));
    }

    /// Replaces the balancers that the workers were told of. It is for servers without
    /// [`FleetConfig::seed_names`], whose next lookup would replace these in turn.
    pub fn set_seeds(&self, seeds: &[SocketAddr]) {
        self.workers
            .each_member(|worker, now| worker.set_seeds(now, seeds.to_vec()));
    }

    /// Publishes a note to the other backends' applications, or withdraws it.
    pub fn set_note(&self, note: Option<Note>) {
        self.workers
            .each_member(|worker, now| worker.set_note(now, note.clone()));
    }

    /// The other backends and some of their notes. `None` unless a ready balancer has described
    /// them in the last 3 s. A server with no fleet has no neighbours.
    pub fn neighbours(&self) -> Option<Neighbours> {
        let first = self.workers.best_informed.load(Ordering::Relaxed);
        let mut hubs = self.workers.hubs[first..].iter();
        hubs.find_map(|hub| match &hub.state.lock().core.engine {
            Engine::Member(worker) => worker.neighbours(hub.clock.now()),
            Engine::Alone(_) => Some(Neighbours::default()),
        })
    }

    /// Gives this backend's note to the balancers that answer, and brings [`Self::neighbours`] up to
    /// date. Says whether any answered, after about a second at most. It needs a tokio timer.
    pub async fn exchange_notes(&self) -> bool {
        // Polls are counted in place of time, so that a pause of this process uses none up.
        let (mut asker, mut poll) = (None, 0);
        while poll < EXCHANGE_POLLS {
            {
                let (index, hub) = self.workers.speaker();
                let mut state = hub.state.lock();
                let (Engine::Member(worker), now) = (&mut state.core.engine, hub.clock.now())
                else {
                    return true;
                };
                if asker.replace(index) != Some(index) {
                    poll = 0;
                    worker.ask_balancers(now);
                    state.touch();
                } else if worker.have_balancers_answered(now) {
                    (self.workers.best_informed).fetch_max(index, Ordering::Relaxed);
                    return true;
                }
            }
            tokio::time::sleep(Duration::from_micros(poll * 100)).await;
            poll += 1;
        }
        false
    }

    /// Waits until the balancers have `note` on their disks, or a greater one, as
    /// [`Neighbours::greatest_ever`]. Once one has it, the others get 0.2 s. None is waited for that
    /// is silent, cannot write, or is of release 0.2. It gives `false` if all the rest are still
    /// writing after 20 s. Make one call at a time. It needs a tokio timer.
    pub async fn keep_note(&self, note: &Note) -> bool {
        // Sleeps are added up in place of time, so that a pause of this process uses none up.
        let mut waited = Duration::ZERO;
        while waited < KEEPING_BY_ANY {
            {
                let (_, hub) = self.workers.speaker();
                let mut state = hub.state.lock();
                let (Engine::Member(worker), now) = (&mut state.core.engine, hub.clock.now())
                else {
                    return true;
                };
                let keepers = worker.keepers(now);
                let is_over = match (keepers.done, keepers.writing) {
                    _ if waited.is_zero() => false,
                    (0, 0) => keepers.unable > 0 || waited >= KEEPING_IN_SILENCE,
                    (0, _) => false,
                    (_, writing) => writing == 0 || waited >= KEEPING_BY_ALL,
                };
                if is_over {
                    return true;
                }
                worker.ask_to_keep(now, note);
                state.touch();
            }
            let pause = waited.clamp(Duration::from_millis(2), KEEPING_BY_ALL / 2);
            tokio::time::sleep(pause).await;
            waited += pause;
        }
        false
    }

    /// Says whether the application cannot do all of its job. While another backend is ready, an
    /// impaired one gets no new sessions. It keeps those it has.
    pub fn set_impaired(&self, impaired: bool) {
        self.workers
            .each_member(|worker, now| worker.set_impaired(now, impaired));
    }

    /// Has an impaired backend gradually ask its sessions to move, while another backend is ready.
    /// That ends them, so first make sure that the others do not share the trouble.
    pub fn set_emptying(&self, emptying: bool) {
        self.workers
            .each_member(|worker, now| worker.set_emptying(now, emptying));
    }

    /// Whether the balancers hear an impaired backend, which may be this one.
    pub fn is_any_impaired(&self) -> bool {
        self.workers.hubs.iter().any(|hub| {
            let engine = &hub.state.lock().core.engine;
            matches!(engine, Engine::Member(worker) if worker.is_any_impaired(hub.clock.now()))
        })
    }

    /// Replaces [`FleetConfig::drain_grace`].
    pub fn set_drain_grace(&self, grace: Duration) {
        *self.workers.grace.lock() = grace;
    }

    /// How each worker describes itself to the fleet. Empty without a fleet.
    pub fn reports(&self) -> Vec<homing_fleet::Report> {
        let mut reports = Vec::new();
        self.workers
            .each_member(|worker, _| reports.push(worker.report()));
        reports
    }

    /// Summed over the workers.
    pub fn stats(&self) -> ServerStats {
        let mut stats = ServerStats::default();
        for hub in &self.workers.hubs {
            hub.state.lock().core.add_to(&mut stats);
        }
        stats
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.drain(Duration::ZERO);
    }
}

impl Workers {
    /// The worker that speaks for the backend: the first that runs, since a drain stops each as
    /// soon as it is empty.
    fn speaker(&self) -> (usize, &Hub<Backend>) {
        let running = self.states.borrow().iter().position(|it| !is_over(it));
        let index = running.unwrap_or(self.hubs.len() - 1);
        (index, &self.hubs[index])
    }

    fn drain(&self, grace: Duration) {
        self.each(|engine, now| engine.drain(now, grace));
    }

    fn each(&self, mut act: impl FnMut(&mut Engine, Time)) {
        for hub in &self.hubs {
            let mut state = hub.state.lock();
            act(&mut state.core.engine, hub.clock.now());
            state.touch();
        }
    }

    fn each_member(&self, mut act: impl FnMut(&mut homing_fleet::Worker, Time)) {
        self.each(|engine, now| {
            if let Engine::Member(worker) = engine {
                act(worker, now);
            }
        });
    }
}

fn all_ready(states: &[Result<State, WorkerFailed>]) -> bool {
    let serves = |state: &_| matches!(state, Ok(State::Ready | State::Full));
    states.iter().all(serves)
}

fn all_stopped(states: &[Result<State, WorkerFailed>]) -> bool {
    states.iter().all(is_over)
}

fn is_over(state: &Result<State, WorkerFailed>) -> bool {
    matches!(state, Ok(State::Stopped) | Err(_))
}
