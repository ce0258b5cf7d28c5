//! A worker's thread: the task that moves its datagrams, and the runtime that its handlers share.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;
use std::{io, thread};

use homing_fleet::State;
use homing_quic::{Event, PathEvent, Time};
use homing_udp::Framing;

use super::backend::Backend;
use super::engine::Engine;
use super::headroom::PAUSE;
use super::intake::Intake;
use super::nap::Nap;
use super::shedder::Shedder;
use super::sockets::Sockets;
use super::{WorkerFailed, Workers, stopped};
use crate::Session;
use crate::clock::Alarm;
use crate::hub::{self, Hub};

/// Turns that share a flush, and so their acknowledgements.
const TURNS_PER_SEND: usize = 8;
/// After this many runs, what was read is answered before more is, while its sessions are in the cache.
const RUNS_PER_SEND: usize = 48;
/// No handshake begins once others have taken this long, until the socket has been read again.
const HANDSHAKES_TURN: Duration = Duration::from_millis(1);
/// Datagrams sent before the socket is read again.
const SEND_BATCH: usize = 256;

/// Spawns the application's task for a session.
pub(super) type Handler = Arc<dyn Fn(Session) + Send + Sync>;

pub(super) struct Driver {
    workers: Arc<Workers>,
    index: usize,
    hub: Arc<Hub<Backend>>,
    handler: Handler,
    sockets: Sockets,
    intake: Intake,
    alarm: Alarm,
    nap: Nap,
    shedder: Shedder,
    deadline: Time,
    /// How long it last took from a read to a flush. A probe may have waited as long to leave.
    last_round: Duration,
    state: State,
    /// What `dispatch` found under the lock, to be acted on outside it.
    woken: Vec<Waker>,
    admitted: Vec<u32>,
    fleet_events: Vec<homing_fleet::Event>,
}

impl Driver {
    pub fn spawn(
        workers: Arc<Workers>,
        index: usize,
        sockets: Sockets,
        handler: Handler,
        beat: Duration,
    ) -> io::Result<()> {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let hub = workers.hubs[index].clone();
        let framing = hub.state.lock().core.engine.framing();
        let nap = Nap::install(&mut runtime, hub.clock, beat, framing == Framing::Bare);
        let runtime = runtime.enable_io().enable_time().build()?;
        let entered = runtime.enter();
        let driver = Self {
            workers: workers.clone(),
            index,
            handler,
            intake: Intake::new(sockets.main())?,
            sockets,
            alarm: Alarm::new(hub.clock),
            nap,
            shedder: Shedder::new(framing),
            deadline: Time::ZERO,
            last_round: Duration::ZERO,
            state: State::Starting,
            woken: Vec::new(),
            admitted: Vec::new(),
            fleet_events: Vec::new(),
            hub,
        };
        drop(entered);
        let run = move || {
            // As a task, the driver queues behind the handlers that it wakes.
            let outcome = runtime.block_on(runtime.spawn(driver.run()));
            // What handlers do as they are cancelled is done before the worker counts as stopped.
            runtime.shutdown_background();
            let last = (outcome.as_ref().map(|_| State::Stopped)).map_err(|_| WorkerFailed);
            let sockets = outcome.ok().filter(|_| workers.answers_until_exit);
            // Balancers take one closed port for the death of the whole process, so a worker that has
            // drained keeps its port for as long as a sibling runs.
            let port = workers.hubs[index].state.lock().core.socket.take();
            let mut kept = workers.kept_ports.lock();
            kept.push(port.filter(|_| last.is_ok()));
            if kept.len() == workers.hubs.len() {
                kept.clear();
            }
            workers.states.send_modify(|states| states[index] = last);
            drop(kept);
            if let Some(sockets) = sockets
                && let Err(error) = stopped::answer_operators(&workers.hubs[index], sockets)
            {
                tracing::warn!(%error, "a stopped worker cannot answer operators");
            }
        };
        let thread = thread::Builder::new().name(format!("homing-worker-{index}"));
        thread.spawn(run).map(drop)
    }

    async fn run(mut self) -> Sockets {
        loop {
            if self.was_paused() {
                self.keep_in_touch();
            }
            let (began, mut runs) = (self.hub.clock.now(), 0);
            for _ in 0..TURNS_PER_SEND {
                runs += self.receive();
                // Handlers answer first, so that their data and the acknowledgements share packets.
                if self.wake_handlers() {
                    go_to_the_back().await;
                }
                let reads_on = runs < RUNS_PER_SEND && self.intake.is_readable();
                if !(self.intake.is_mid_batch() || reads_on) {
                    break;
                }
            }
            if self.intake.is_reading_backlog() && self.was_paused() {
                tokio::task::yield_now().await;
                continue;
            }
            let unsent = self.send();
            self.last_round = self.hub.clock.now() - began;
            self.wake_handlers();
            if unsent || self.intake.is_mid_batch() || self.intake.is_readable() {
                // The runtime polls the application's own sockets and timers meanwhile.
                tokio::task::yield_now().await;
            } else if self.state == State::Stopped {
                // Handlers get to see their sessions' ends.
                tokio::task::yield_now().await;
                return self.sockets;
            } else if self.deadline <= self.hub.clock.now() {
                // `sleep` would return at once, and the runtime would never look at the socket.
                tokio::task::yield_now().await;
            } else {
                self.shedder.on_sleep();
                self.sleep().await;
            }
        }
    }

    /// Its last `send` set a deadline that has long passed.
    fn was_paused(&self) -> bool {
        self.hub.clock.now() - self.deadline >= PAUSE
    }

    /// The balancers have been counting its silence, and must not wait for its backlog (P3).
    fn keep_in_touch(&mut self) {
        let (mut state, now) = (self.hub.state.lock(), self.hub.clock.now());
        state.core.engine.keep_in_touch(now, &mut self.sockets);
        state.core.send_failures += self.sockets.flush();
    }

    /// Serves one turn's datagrams, and the timers that are due. Returns how many runs they made.
    fn receive(&mut self) -> usize {
        let (hub, (turn, wait, backlog)) = (self.hub.clone(), self.intake.turn());
        let (mut state, now) = (hub.state.lock(), hub.clock.now());
        state.driver = None;
        state.core.engine.look_ahead(&turn);
        self.shedder.begin_turn(now, wait, backlog);
        let mut datagrams = 0;
        let batch = turn.into_iter_mut().filter(|(passage, bytes)| {
            datagrams += 1;
            self.shedder.takes(passage.from, bytes)
        });
        let served = state
            .core
            .engine
            .receive_batch(now, batch, wait + self.last_round);
        let sessions = state.core.engine.listener().touched().take(served);
        // A worker that is behind takes no naps.
        let crowd = sessions.filter(|_| !self.shedder.is_strained());
        self.nap.note(now, datagrams, crowd.map(|id| id.0));
        if self.deadline <= now {
            state.core.engine.handle_timeout(now);
        }
        self.dispatch(&mut state, now);
        served
    }

    /// True if there may be more.
    fn send(&mut self) -> bool {
        let hub = self.hub.clone();
        let (mut state, now) = (hub.state.lock(), hub.clock.now());
        state.dirty = false;
        let engine = &mut state.core.engine;
        let caught_up = !(self.intake.is_mid_batch() || self.intake.is_readable());
        let mut waiting = engine.listener_mut().admit_waiting(now, caught_up);
        while waiting && caught_up && hub.clock.now() - now < HANDSHAKES_TURN {
            waiting = engine.listener_mut().admit_waiting(now, true);
        }
        engine.set_sieved(now, self.shedder.is_sieving());
        engine.review_routes(now, &mut self.sockets);
        let more = (0..SEND_BATCH).all(|_| engine.transmit(now, &mut self.sockets)) || waiting;
        (self.shedder).review(now, &self.sockets.main(), engine.listener_mut());
        let next = engine.next_timeout().min(self.shedder.deadline());
        self.deadline = if more { now } else { next };
        self.intake.is_sieved = self.shedder.is_sieving();
        state.core.least_share = self.shedder.least_share();
        #[cfg(test)]
        if state.core.is_timer_stuck {
            self.deadline = Time::ZERO;
        }
        self.dispatch(&mut state, now);
        let current = state.core.engine.state();
        drop(state);

        let failed = self.sockets.flush();
        if failed > 0 {
            hub.state.lock().core.send_failures += failed;
        }
        // The thread reports `Stopped` itself, and the last to do so has freed the ports.
        if std::mem::replace(&mut self.state, current) != current && current != State::Stopped {
            let states = &self.workers.states;
            states.send_modify(|states| states[self.index] = Ok(current));
        }
        more
    }

    fn dispatch(&mut self, state: &mut hub::State<Backend>, now: Time) {
        let reporting = state.core.engine.listener().reporting();
        reporting.for_each(|id| state.entries.prefetch(id.0));
        while let Some((id, event)) = state.core.engine.listener_mut().poll_event() {
            match event {
                Event::Connected => {
                    state.admit(now, id.0);
                    self.admitted.push(id.0);
                    continue;
                }
                Event::Path(PathEvent::Moved { took, .. }) => state.core.moves.record(took),
                _ => {}
            }
            state.deliver(now, id.0, event, &mut self.woken);
        }
        while let Engine::Member(worker) = &mut state.core.engine
            && let Some(event) = worker.poll_event()
        {
            self.fleet_events.push(event);
        }
    }

    /// True if any task became runnable.
    fn wake_handlers(&mut self) -> bool {
        let worker = self.sockets.local_addr();
        for event in self.fleet_events.drain(..) {
            match event.is_warning() {
                true => tracing::warn!(%worker, "{event}"),
                false => tracing::info!(%worker, "{event}"),
            }
            if event == homing_fleet::Event::DrainRequested {
                let grace = *self.workers.grace.lock();
                self.workers.drain(grace);
            }
        }
        let any = !(self.woken.is_empty() && self.admitted.is_empty());
        self.woken.drain(..).for_each(Waker::wake);
        for key in self.admitted.drain(..) {
            (self.handler)(Session::new(self.hub.clone(), key));
        }
        any
    }

    /// Until a datagram, a deadline, or the application's next act.
    async fn sleep(&mut self) {
        poll_fn(|cx| {
            let mut state = self.hub.state.lock();
            if state.dirty {
                return Poll::Ready(());
            }
            state.driver = Some(cx.waker().clone());
            drop(state);
            if self.intake.poll_readable(cx).is_ready() {
                return Poll::Ready(());
            }
            self.alarm.poll(cx, Some(self.deadline))
        })
        .await
    }
}

/// Lets the tasks that are runnable go first. Unlike `yield_now`, it costs no system call.
async fn go_to_the_back() {
    let mut went = false;
    poll_fn(|cx| {
        if std::mem::replace(&mut went, true) {
            return Poll::Ready(());
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

#[cfg(all(test, feature = "client"))]
mod tests {
    use super::*;
    use crate::{Client, Server, tls};

    #[tokio::test]
    async fn a_timer_that_stays_due_does_not_deafen_the_worker() {
        let identity = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
        let chain = vec![identity.cert.der().clone()];
        let key = identity.signing_key.serialize_der().try_into().unwrap();
        let config = tls::server_config(chain.clone(), key, b"test").unwrap();
        let hold = |session: Session| async move { drop(session.closed().await) };
        let server = Server::bind(([127, 0, 0, 1], 0).into(), config, hold).unwrap();
        let hub = &server.workers.hubs[0];
        hub.state.lock().core.is_timer_stuck = true;
        hub.state.lock().touch();
        while hub.state.lock().dirty {
            thread::yield_now();
        }

        let config = tls::client_config(server.local_addr(), "localhost", chain, b"test");
        let client = Client::new(config.unwrap()).unwrap();
        let dialled = tokio::time::timeout(Duration::from_secs(30), client.session()).await;
        assert!(matches!(dialled, Ok(Ok(_))));
    }
}
