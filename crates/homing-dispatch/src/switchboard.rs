//! Passes an agent whatever comes: from NATS, from phones, from the ledger and from the clock.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::{self, SelectAll, select_all};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::task::coop::cooperative;
use tokio::time::{Instant, sleep_until, timeout};

use crate::agent::{Agent, Host};
use crate::backlog::{Backlog, Stage};
use crate::events::unix_micros;
use crate::heirs::{GROUP, Heirs};
use crate::link::Link;
use crate::message::{self, BackendId, Push, Revocation, Verdict};
use crate::nats::{Message, Subscriber};
use crate::service::Shared;
use crate::{Ledger, ledger, request};

const STORE_PATIENCE: Duration = Duration::from_secs(8);
const MAX_STORING: usize = 1024;
/// How many revocations are written at once into a ledger that lacks them.
const MAX_MENDING: usize = 16;
/// How long a backend that is leaving goes on passing along what was already sent to it.
const LINGER: Duration = Duration::from_millis(200);
/// Between looks at which backends have gone.
const INHERIT: Duration = Duration::from_millis(100);

pub struct Switchboard<L> {
    agent: Agent<Link>,
    backlog: Backlog,
    shared: Arc<Shared>,
    ledger: L,
    started: Instant,
    /// Each revocation that is being stored, the subject that awaits it, and whether that worked.
    storing: JoinSet<(Revocation, Option<String>, bool)>,
    reading: JoinSet<Option<Vec<Revocation>>>,
    mending: JoinSet<()>,
}

impl<L: Ledger> Switchboard<L> {
    pub fn new(agent: Agent<Link>, shared: Arc<Shared>, ledger: L) -> Self {
        Self {
            agent,
            backlog: Backlog::default(),
            shared,
            ledger,
            started: Instant::now(),
            storing: JoinSet::new(),
            reading: JoinSet::new(),
            mending: JoinSet::new(),
        }
    }

    /// Returns once it has been told to stop.
    pub async fn run(mut self, mut moves: mpsc::Receiver<String>) {
        let (mut revocations, mut requests, mut mail) = subscribe(&self.shared);
        let shared = Arc::clone(&self.shared);
        let mut timer = pin!(sleep_until(self.started));
        let (mut leaves_at, mut connection) = (None, 0);
        let (mut heirs, mut inherit_at) = (Heirs::default(), Duration::ZERO);
        loop {
            if shared.client.is_connected() && connection != shared.client.connections() {
                connection = shared.client.connections();
                self.agent.reconnected();
            }
            let now = self.started.elapsed();
            let due = self.started + self.agent.poll(now);
            if now >= inherit_at && leaves_at.is_none() {
                inherit_at = now + INHERIT;
                heirs.follow(&self.agent.gone(), &shared.client, &shared.events.prefix);
            }
            if self.agent.begin_reading(now) {
                self.reading.spawn(read(self.ledger.clone()));
            }
            let due = leaves_at.map_or(due, |at| due.min(at));
            if due != timer.deadline() {
                timer.as_mut().reset(due);
            }
            *shared.figures.lock() = self.agent.figures();
            let until = self.agent.caught_up_until().map(|it| self.started + it);
            if until != *shared.caught_up_until.borrow() {
                (self.agent.host.courier).serve_until(until.or(Some(self.started)));
                shared.caught_up_until.send_replace(until);
            }
            tokio::select! {
                // Taking a message in costs little. Updates come last, so that all waiting is in the backlog.
                biased;
                Some((push, verdict)) = self.agent.host.settled() => match verdict {
                    Some(verdict) => self.agent.delivered(self.started.elapsed(), push, verdict),
                    None => self.agent.deliver(self.started.elapsed(), push),
                },
                // These come before mail, so that none is taken for later than mail that it preceded.
                Some(message) = revocations.next() => self.request(&message),
                Some(message) = mail.next() => drop(self.mail(&message)),
                Some(driver) = moves.recv() => self.agent.moved(driver),
                Some(stored) = self.reading.join_next() => self.load(stored.ok().flatten()),
                Some(Ok(stored)) = self.storing.join_next() => match stored {
                    (revocation, Some(reply), true) => self.agent.confirm(revocation, reply),
                    (_, reply, _) => self.agent.host.answer(reply.as_deref(), Verdict::Unknown, None),
                },
                () = shared.reconnected.notified() => {}
                () = shared.stop.notified() => {
                    self.agent.leave();
                    heirs.requests.clear();
                    leaves_at = Some(Instant::now() + LINGER);
                    requests.iter().chain([&revocations]).for_each(Subscriber::drain);
                }
                () = &mut timer => {
                    if leaves_at.is_some_and(|at| at <= Instant::now()) {
                        return;
                    }
                }
                Some(message) = requests.next() => self.request(&message),
                Some(message) = heirs.requests.next() => self.request(&message),
                () = std::future::ready(()), if self.agent.is_recovering() => self.agent.recovered(),
                () = cooperative(shared.outbox.room()), if !self.backlog.is_empty() => self.serve(),
            }
        }
    }

    fn queue(&mut self, stage: Stage, push: Push) {
        self.backlog.put(self.started.elapsed(), stage, push);
    }

    fn serve(&mut self) {
        match self.backlog.take(self.started.elapsed()) {
            Some((Stage::Deliver, push)) => self.agent.deliver(self.started.elapsed(), push),
            Some((Stage::Route, push)) => self.agent.route(push),
            Some((Stage::New, push)) => self.agent.push(push),
            None => {}
        }
        let dropped = std::mem::take(&mut self.backlog.dropped);
        self.shared.overruns.fetch_add(dropped, Relaxed);
    }

    fn request(&mut self, message: &Message) {
        let reply = message.reply.as_deref();
        let subject = self.shared.events.prefix.strip(&message.subject);
        let outcome = match subject.and_then(|subject| subject.split_once('.')) {
            Some(("update", name)) => self.update(name, message, Stage::New),
            // If the driver has left this backend, the update then takes the usual way.
            Some(("via", rest)) => {
                let (backend, name) = rest.split_once('.').unwrap_or_default();
                let is_own = u64::from_str_radix(backend, 16) == Ok(self.shared.events.backend.0);
                self.update(
                    name,
                    message,
                    if is_own { Stage::Deliver } else { Stage::New },
                )
            }
            Some(("revoke", name)) => request::revocation(name, message, unix_micros() / 1_000_000)
                .map(|request| self.revoke(request, reply)),
            _ => {
                if let Some(reply) = reply {
                    let backends = self.agent.host.presence().and_then(|it| it.backends);
                    let asked = self.shared.censuses.try_send((reply.to_owned(), backends));
                    (self.shared.overruns).fetch_add(asked.is_err().into(), Relaxed);
                }
                Ok(())
            }
        };
        if let Err(error) = outcome {
            self.agent.host.refuse(reply, &error);
        }
    }

    fn update(&mut self, name: &str, message: &Message, stage: Stage) -> Result<(), String> {
        let mut push = request::update(name, message)?;
        push.direct = stage == Stage::Deliver;
        if let Some(push) = self.agent.admit(self.started.elapsed(), push) {
            self.queue(stage, push);
        }
        Ok(())
    }

    fn revoke(&mut self, request: (String, u64, Option<u64>), reply: Option<&str>) {
        if self.storing.len() >= MAX_STORING {
            return self.agent.host.answer(reply, Verdict::BackedUp, None);
        }
        let Some(revocation) = self.agent.revoke(self.started.elapsed(), request, reply) else {
            return;
        };
        let (driver, until_s) = (&revocation.driver, revocation.until_s);
        tracing::info!(driver, until_s, "revoking a driver");
        let (ledger, reply) = (self.ledger.clone(), reply.map(str::to_owned));
        self.storing.spawn(async move {
            let is_stored = store(&ledger, &revocation).await;
            (revocation, reply, is_stored)
        });
    }

    fn load(&mut self, stored: Option<Vec<Revocation>>) {
        let lacking = self.agent.load(self.started.elapsed(), stored.as_deref());
        self.mending.try_join_next();
        if !lacking.is_empty() && self.mending.is_empty() {
            self.mending.spawn(mend(self.ledger.clone(), lacking));
        }
    }

    /// Gives `None` for a message that it skips.
    fn mail(&mut self, message: &Message) -> Option<()> {
        if message.is_no_responders() {
            // This is `fleet.OWN.lost.BACKEND`, and for an update then `.SEQUENCE.REPLY`.
            let subject = self.shared.events.prefix.strip(&message.subject)?;
            let mut parts = subject.splitn(6, '.').skip(3);
            self.agent
                .unreachable(BackendId(parts.next()?.parse().ok()?));
            let sequence = parts.next()?.parse().ok();
            self.agent
                .host
                .answer(parts.next(), Verdict::Unknown, sequence);
        } else {
            match message::Message::decode(&message.payload)? {
                (from, message)
                    if from == self.shared.events.backend
                        && !matches!(message, message::Message::Tick(_)) => {}
                (_, message::Message::Route(push)) => self.queue(Stage::Route, push),
                (_, message::Message::Deliver(push)) => self.queue(Stage::Deliver, push),
                (from, message) => self.agent.receive(self.started.elapsed(), from, message),
            }
        }
        Some(())
    }
}

type Inbox = SelectAll<Subscriber>;

/// The dispatchers' requests to revoke, their other requests, and the other backends' mail.
fn subscribe(shared: &Shared) -> (Subscriber, Inbox, Inbox) {
    let (own, prefix) = (shared.events.backend, &shared.events.prefix);
    let any_one = |subject: &str| shared.client.subscribe(&prefix.join(subject), Some(GROUP));
    let every = |subject: &str| shared.client.subscribe(&prefix.join(subject), None);
    let revocations = any_one("revoke.>");
    let via = any_one(&format!("via.{own}.>"));
    let requests = [any_one("update.>"), via, every("online")];
    let mail = [every(&format!("fleet.{own}.>")), every("fleet.all")];
    (revocations, select_all(requests), select_all(mail))
}

async fn read(ledger: impl Ledger) -> Option<Vec<Revocation>> {
    (ledger::read(&ledger).await)
        .inspect_err(|error| tracing::error!(%error, "cannot read the revocations in the store"))
        .ok()
}

/// Says whether it worked.
async fn store(ledger: &impl Ledger, revocation: &Revocation) -> bool {
    let stored = timeout(STORE_PATIENCE, ledger.add(&revocation.to_name())).await;
    let stored = stored.unwrap_or_else(|late| Err(late.into()));
    if let Err(error) = &stored {
        tracing::error!(%error, driver = revocation.driver, "cannot store a revocation");
    }
    stored.is_ok()
}

/// Stops at the first failure. The next reading shows what is left.
async fn mend(ledger: impl Ledger, lacking: Vec<Revocation>) {
    tracing::info!(
        count = lacking.len(),
        "saving revocations that the store lacks"
    );
    let writes = stream::iter(lacking).map(|revocation| {
        let ledger = ledger.clone();
        async move { store(&ledger, &revocation).await }
    });
    let writes = writes.buffer_unordered(MAX_MENDING);
    writes.all(std::future::ready).await;
}
