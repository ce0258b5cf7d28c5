//! Passes an agent whatever comes: from NATS, from phones, from the ledger and from the clock.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::{SelectAll, select_all};
use serde_json::{Value, json};
use tokio::sync::mpsc;
use tokio::task::coop::cooperative;
use tokio::time::{Instant, sleep_until};

use crate::agent::{Agent, Host};
use crate::backlog::{Backlog, Stage};
use crate::deliveries::Settled;
use crate::events::unix_micros;
use crate::former::{FormerSubjects, GROUP};
use crate::lease::Outcome;
use crate::link::Link;
use crate::lists::Lists;
use crate::message::{self, Answer, BackendId, Purpose, Push, Verdict};
use crate::nats::{Message, Subscriber};
use crate::outbox::Letter;
use crate::request;
use crate::service::Shared;

/// How long a backend that is leaving goes on passing along what was already sent to it.
const LINGER: Duration = Duration::from_millis(200);
/// Between looks at the agent's figures, and at which backends have gone.
const LOOK: Duration = Duration::from_millis(100);

pub struct Switchboard {
    agent: Agent<Link>,
    backlog: Backlog,
    lists: Lists,
    /// The start of the subjects on which lists await their answers.
    list_inbox: String,
    shared: Arc<Shared>,
    started: Instant,
}

impl Switchboard {
    pub fn new(agent: Agent<Link>, shared: Arc<Shared>) -> Self {
        Self {
            agent,
            backlog: Backlog::default(),
            lists: Lists::default(),
            list_inbox: (shared.events.prefix)
                .join(format_args!("fleet.{}.list.", shared.events.backend)),
            shared,
            started: Instant::now(),
        }
    }

    /// Returns once it has been told to stop.
    pub async fn run(mut self, mut moves: mpsc::Receiver<String>) {
        let (mut revocations, mut requests, mut mail) = subscribe(&self.shared);
        let shared = Arc::clone(&self.shared);
        let mut timer = pin!(sleep_until(self.started));
        let (mut leaves_at, mut connection) = (None, 0);
        let (mut former, mut look_at) = (FormerSubjects::default(), Duration::ZERO);
        loop {
            if shared.client.is_connected() && connection != shared.client.connections() {
                connection = shared.client.connections();
                self.agent.reconnected();
            }
            let now = self.started.elapsed();
            self.serve_lists(now);
            let due = self.started + self.agent.poll(now);
            if now >= look_at && leaves_at.is_none() {
                look_at = now + LOOK;
                former.follow(&self.agent.gone(), &shared.client, &shared.events.prefix);
                for end in shared.events.take_announced() {
                    self.agent.announced(end);
                }
                *shared.figures.lock() = self.agent.figures(now);
            }
            let due = leaves_at.map_or(due, |at| due.min(at));
            if due != timer.deadline() {
                timer.as_mut().reset(due);
            }
            let in_touch_until = self.started + self.agent.in_touch_until();
            (self.agent.host.courier).set_in_touch_until(Some(in_touch_until));
            if let Some(at) = self.agent.prompt_read_at() {
                self.agent.host.courier.note_ledger_read(self.started + at);
            }
            let until = self.started + self.agent.serves_until();
            if until != *shared.serves_until.borrow() {
                self.agent.host.courier.serve_until(Some(until));
                shared.serves_until.send_replace(until);
            }
            let link = &mut self.agent.host;
            tokio::select! {
                // Taking a message in costs little. Updates come last, so that all waiting is in the backlog.
                biased;
                Some(settled) = link.deliveries.settled() => self.settle(settled),
                Some(outcome) = link.queries.next() => self.outcome(outcome),
                Some(message) = revocations.next() => self.request(&message),
                Some(message) = mail.next() => drop(self.mail(&message)),
                Some(driver) = moves.recv() => self.agent.moved(self.started.elapsed(), driver),
                () = shared.reconnected.notified() => {}
                () = shared.vacated.notified() => self.agent.vacate(),
                () = shared.stop.notified() => {
                    self.agent.leave();
                    former.requests.clear();
                    leaves_at = Some(Instant::now() + LINGER);
                    requests.iter().chain([&revocations]).for_each(Subscriber::drain);
                }
                () = &mut timer => {
                    if leaves_at.is_some_and(|at| at <= Instant::now()) {
                        return;
                    }
                }
                Some(message) = requests.next() => self.request(&message),
                Some(message) = former.requests.next() => self.request(&message),
                () = cooperative(shared.outbox.room()), if !self.backlog.is_empty() => self.serve(),
            }
        }
    }

    fn queue(&mut self, stage: Stage, push: Push) {
        self.backlog.put(self.started.elapsed(), stage, push);
    }

    fn outcome(&mut self, outcome: Outcome) {
        let is_renewal = matches!(outcome, Outcome::Renewed(_));
        self.agent.outcome(self.started.elapsed(), outcome);
        if is_renewal {
            (self.agent.host.courier).set_lease(self.agent.lease_for_events());
        }
    }

    fn settle(&mut self, settled: Settled) {
        let now = self.started.elapsed();
        match settled {
            Settled::Update(push, verdict) => self.agent.delivered(now, push, verdict),
            Settled::Again(push) => self.agent.deliver(now, push),
            Settled::Kept(driver, attempt, outcome) => {
                self.agent
                    .kept_answered(now, driver.as_str(), attempt, outcome)
            }
            Settled::Moved(driver) => self.agent.moved(now, driver.as_str().into()),
        }
    }

    /// A list's updates join the backlog only while that is short, so they hold up no others.
    fn serve_lists(&mut self, now: Duration) {
        if self.backlog.is_short()
            && let Some(push) = self.lists.next(now, &self.list_inbox)
        {
            self.queue(Stage::New, push);
        }
        while let Some((push, results)) = self.lists.take_finished(now) {
            if let Some(reply) = push.reply {
                let answer =
                    json!({"result": "each", "sequence": push.sequence, "drivers": results})
                        .to_string();
                self.agent
                    .host
                    .post(Letter::new(reply, answer.into_bytes()));
            }
        }
    }

    fn serve(&mut self) {
        let now = self.started.elapsed();
        match self.backlog.take(now) {
            Some((Stage::Deliver, push)) => self.agent.deliver(now, push),
            Some((Stage::Route, push)) => self.agent.route(now, push),
            Some((Stage::New, push)) => self.agent.push(now, push),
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
            Some(("presence", name)) => request::update(name, message).map(|push| {
                let purpose = Purpose::Presence;
                self.queue(Stage::New, Push { purpose, ..push });
            }),
            None if subject == Some("updates") => {
                request::list(message).map(|(mut push, drivers)| {
                    push.sequence
                        .get_or_insert_with(|| self.agent.pick_sequence());
                    if !self.lists.add(self.started.elapsed(), push, drivers) {
                        self.agent.host.answer(reply, Verdict::BackedUp.into());
                    }
                })
            }
            Some(("revoke", name)) => request::revocation(name, message, unix_micros() / 1_000_000)
                .map(|request| {
                    let (driver, until_s) = (&request.driver, request.until_s);
                    tracing::info!(driver, until_s, "revoking a driver");
                    self.agent
                        .revoke(self.started.elapsed(), request, reply.map(str::to_owned));
                }),
            _ => {
                if let Some(reply) = reply {
                    let backends = self.agent.figures(self.started.elapsed()).roll;
                    let asked = self
                        .shared
                        .online_requests
                        .try_send((reply.to_owned(), backends));
                    (self.shared.overruns).fetch_add(asked.is_err().into(), Relaxed);
                }
                Ok(())
            }
        };
        if let Err(error) = outcome {
            self.agent.host.answer(
                reply,
                Answer {
                    error: Some(error),
                    ..Verdict::Invalid.into()
                },
            );
        }
    }

    fn update(&mut self, name: &str, message: &Message, stage: Stage) -> Result<(), String> {
        let mut push = request::update(name, message)?;
        push.direct = stage == Stage::Deliver;
        self.queue(stage, push);
        Ok(())
    }

    /// Gives `None` for a message that it skips.
    fn mail(&mut self, message: &Message) -> Option<()> {
        if let Some(numbers) = message.subject.strip_prefix(&self.list_inbox) {
            let answer: Value = serde_json::from_slice(&message.payload).ok()?;
            let verdict = Verdict::ALL
                .into_iter()
                .find(|it| answer["result"] == it.name());
            self.lists.hear(numbers, verdict?)?;
        } else if message.is_no_responders() {
            // This is `fleet.OWN.lost.BACKEND`, and for an update then `.SEQUENCE.REPLY`.
            let subject = self.shared.events.prefix.strip(&message.subject)?;
            let mut parts = subject.splitn(6, '.').skip(3);
            let backend = BackendId(parts.next()?.parse().ok()?);
            let sequence = parts.next().and_then(|it| it.parse().ok());
            self.agent.unreachable(backend, parts.next(), sequence);
        } else {
            match message::Message::decode(&message.payload)? {
                (_, message::Message::Route(push)) => self.queue(Stage::Route, push),
                (_, message::Message::Deliver(push)) => self.queue(Stage::Deliver, push),
                (from, message) => self.agent.hear(self.started.elapsed(), from, message),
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
    let requests = [
        any_one("update.>"),
        any_one("updates"),
        any_one("presence.>"),
        via,
        every("online"),
    ];
    let mail = [every(&format!("fleet.{own}.>")), every("fleet.all")];
    (revocations, select_all(requests), select_all(mail))
}
