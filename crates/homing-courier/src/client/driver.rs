//! The one task behind a `CourierClient`. It gives a [`Phone`] its sessions, its time and its work.

use std::collections::{BTreeMap, VecDeque};
use std::future::{pending, poll_fn};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use homing::quic::{Connection, Event as Transport};
use homing::{Client, CloseReason, RecvStream, SendStream, Session};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until};

use super::ClientError;
use super::credentials::Credentials;
use super::hello::Hello;
use super::queue::{Change, News, Tray};
use super::updates::Hatch;
use crate::protocol::{Contents, Event, Outgoing, Phone, PhoneEvent, Sessions};
use crate::{Fault, Item, Name, PingOutcome, Progress};

/// Keeps a handshake that fails at once from being waited for in a tight loop.
const FAILURE_PAUSE: Duration = Duration::from_secs(1);

/// How often streams to services are counted, while something waits for one of them to end.
const STREAM_CHECK_US: u64 = 50_000;

/// A new stream to a service, and what to write on it first.
type Opened = ((SendStream, RecvStream), Vec<u8>);
pub(super) type Reply<T = ()> = oneshot::Sender<Result<T, ClientError>>;
/// Those who wait for receipts, by ticket.
type Uploads = BTreeMap<u64, Reply>;
type Dial = Pin<Box<dyn Future<Output = Result<Session, CloseReason>> + Send>>;

#[derive(Debug)]
pub(super) enum Command {
    Upload(Item, Reply),
    /// What has happened to items in the folder, by their numbers there.
    Folder(Vec<(u64, Change)>, Tray),
    Ping(Bytes, Reply),
    AwaitedPing(Bytes, Reply<PingOutcome>),
    Latest(Name, Bytes, Reply),
    Stream(Name, Reply<Opened>),
    Token(String, Reply),
    /// Asks whether a photo that the application wants to queue is the driver's.
    Photographer(Reply),
}

pub(super) struct Driver {
    client: Client,
    phone: Phone,
    hello: Hello,
    credentials: Credentials,
    updates: Hatch,
    links: Links,
    /// It is `None` only while there is no token to greet a backend with.
    next_session: Option<Dial>,
    uploads: Uploads,
    /// The numbers of the folder's items by their tickets, and their tickets by their numbers.
    queued: BTreeMap<u64, (u64, Tray)>,
    tickets: BTreeMap<u64, u64>,
    next_ticket: u64,
    /// Those who wait for pings, with the pings' numbers.
    pings: VecDeque<(u64, Reply<PingOutcome>)>,
    /// Those who wait to learn whose photo they are queueing.
    inquiries: Vec<Reply>,
    /// Those who wait for a stream to a service.
    openers: VecDeque<(Name, Reply<Opened>)>,
    pub rejection: watch::Sender<Option<ClientError>>,
    pub progress: watch::Sender<Vec<Progress>>,
    started: Instant,
}

/// The sessions that the phone holds. The oldest is first. They close with the client's task.
#[derive(Default)]
struct Links {
    held: Vec<Link>,
    opened: u32,
}

struct Link {
    number: u32,
    session: Session,
    /// The token in its hello.
    token: String,
}

impl Driver {
    pub fn new(
        client: Client,
        (phone, instance): (Phone, u64),
        credentials: Credentials,
        updates: Hatch,
    ) -> Self {
        Self {
            hello: Hello::new(&client, instance),
            client,
            phone,
            credentials,
            updates,
            links: Links::default(),
            next_session: None,
            uploads: BTreeMap::new(),
            queued: BTreeMap::new(),
            tickets: BTreeMap::new(),
            next_ticket: 0,
            pings: VecDeque::new(),
            inquiries: Vec::new(),
            openers: VecDeque::new(),
            rejection: watch::Sender::default(),
            progress: watch::Sender::default(),
            started: Instant::now(),
        }
    }

    pub async fn run(mut self, mut commands: mpsc::Receiver<Command>) {
        loop {
            self.advance();
            let deadlines = [self.phone.deadline_us(), self.stream_check_us()];
            let deadline = deadlines.into_iter().flatten().min();
            let deadline = deadline.map(|us| sleep_until(self.started + Duration::from_micros(us)));
            tokio::select! {
                biased;
                () = poll_fn(|cx| poll_abandoned(&mut self.uploads, cx)) => {}
                (number, event) = poll_fn(|cx| self.links.poll(cx)) => self.handle(number, event),
                session = when(self.next_session.as_mut()) => self.dialled(session),
                was_read = self.updates.emptied() => self.phone.finish_update(&mut self.links, was_read),
                is_fresh = self.credentials.fetched() => if is_fresh { self.renew() },
                () = when(deadline) => {}
                command = commands.recv() => match command {
                    Some(command) => self.obey(command),
                    None => return,
                },
            }
        }
    }

    fn obey(&mut self, command: Command) {
        match command {
            Command::Upload(item, reply) => {
                self.next_ticket += 1;
                self.phone
                    .send_item(Outgoing::of_item(self.next_ticket, item));
                self.uploads.insert(self.next_ticket, reply);
            }
            Command::Folder(changes, tray) => {
                for (number, change) in changes {
                    self.follow_folder(number, change, &tray);
                }
            }
            Command::Ping(_, reply) | Command::Latest(_, _, reply)
                if self.has_malformed_token() =>
            {
                _ = reply.send(Err(ClientError::MalformedToken));
            }
            Command::AwaitedPing(_, reply) if self.has_malformed_token() => {
                _ = reply.send(Err(ClientError::MalformedToken));
            }
            Command::Ping(ping, reply) => {
                let queued = self.phone.send_ping(Contents::Bytes(ping));
                _ = reply.send(queued.map(drop).map_err(ClientError::from));
            }
            Command::AwaitedPing(ping, reply) => {
                match self.phone.send_awaited_ping(Contents::Bytes(ping)) {
                    Ok(number) => self.pings.push_back((number, reply)),
                    Err(backlog) => _ = reply.send(Err(backlog.into())),
                }
            }
            Command::Latest(key, value, reply) => {
                let set = self.phone.set_latest(key, value);
                _ = reply.send(set.map(drop).map_err(ClientError::from));
            }
            Command::Stream(service, reply) => {
                self.openers.retain(|(_, reply)| !reply.is_closed());
                self.openers.push_back((service, reply));
            }
            Command::Token(token, reply) => {
                _ = reply.send(self.credentials.set(token).map(|()| self.renew()));
            }
            Command::Photographer(reply) => {
                self.inquiries.retain(|reply| !reply.is_closed());
                self.inquiries.push(reply);
                self.credentials.inquire();
            }
        }
    }

    fn follow_folder(&mut self, number: u64, change: Change, tray: &Tray) {
        match (change, self.tickets.get(&number)) {
            (Change::Added(id, rank), _) => {
                self.next_ticket += 1;
                self.phone.queue_item(self.next_ticket, id, rank);
                self.tickets.insert(number, self.next_ticket);
                self.queued.insert(self.next_ticket, (number, tray.clone()));
            }
            (_, None) => {}
            (Change::Loaded(item), Some(&ticket)) => {
                self.phone.item_loaded(Outgoing { ticket, ..item })
            }
            (Change::Readable(is_readable), Some(&ticket)) => {
                self.phone.set_item_readable(ticket, is_readable)
            }
            (Change::Removed, Some(&ticket)) => {
                self.tickets.remove(&number);
                self.queued.remove(&ticket);
                self.phone.cancel_item(&mut self.links, ticket);
            }
        }
    }

    fn tell_folder(&self, ticket: u64, news: News) {
        if let Some((number, tray)) = self.queued.get(&ticket) {
            _ = tray.send((*number, news));
        }
    }

    fn open_streams(&mut self) {
        while let Some((service, reply)) = self.openers.pop_front() {
            if reply.is_closed() {
                continue;
            }
            let Some(opening) = self.phone.open_service(&mut self.links, &service) else {
                return self.openers.push_front((service, reply));
            };
            if let Some(link) = self.links.get(opening.session) {
                _ = reply.send(Ok((link.session.handles(opening.stream), opening.heading)));
            }
        }
    }

    fn stream_check_us(&self) -> Option<u64> {
        let is_awaited = !self.openers.is_empty() || self.links.held.len() > 1;
        (is_awaited && self.phone.is_in_touch()).then(|| self.now_us() + STREAM_CHECK_US)
    }

    fn has_malformed_token(&self) -> bool {
        self.credentials.rejection() == Some(ClientError::MalformedToken)
    }

    fn renew(&mut self) {
        if let Some(token) = self.credentials.token() {
            self.phone.renew_token(&mut self.links, token);
        }
    }

    /// Waits for a session that the phone does not hold yet, once another courier is done with `taken`.
    fn dial(&mut self, pause: Duration, taken: Option<Session>) {
        let client = self.client.clone();
        let current = self.links.current().map(|link| link.session.clone());
        self.next_session = Some(Box::pin(async move {
            if let Some(taken) = taken {
                taken.left().await;
            }
            match current {
                Some(current) => Ok(client.session_after(&current).await),
                None => {
                    sleep(pause).await;
                    client.session().await
                }
            }
        }));
    }

    fn dialled(&mut self, outcome: Result<Session, CloseReason>) {
        self.next_session = None;
        self.name_network();
        match (outcome, self.credentials.token()) {
            (Ok(session), Some(token)) => {
                self.hello.set_token(Some(token));
                let Some((protocol, shown)) = self.hello.greet(&session) else {
                    return self.dial(Duration::ZERO, Some(session));
                };
                let number = self.links.add(session, &shown);
                self.phone.adopt(&mut self.links, number, protocol);
                if shown != token {
                    self.renew();
                }
            }
            (Ok(_), None) => {}
            (Err(reason), _) => {
                if reason.is_tls_failure() {
                    self.fail_waiting(&ClientError::Handshake(reason));
                }
                self.dial(FAILURE_PAUSE, None);
            }
        }
    }

    fn handle(&mut self, number: u32, event: Transport) {
        let now_us = self.now_us();
        (self.phone).handle_event(&mut self.links, number, event, now_us);
        if matches!(event, Transport::Path(_)) {
            self.name_network();
        }
    }

    fn name_network(&mut self) {
        let name = self.client.link().network.unwrap_or_default();
        self.phone.set_network(&mut self.links, &name);
    }

    fn release(&mut self, number: u32) {
        let was_current = self.links.current().is_some_and(|it| it.number == number);
        let Some(link) = self.links.remove(number) else {
            return;
        };
        let close_reason = link.session.close_reason();
        if close_reason.is_none() {
            // The application may still hold one of its streams, which would keep it open with no reader.
            link.session.leave();
        }
        if !was_current {
            return;
        }
        self.next_session = None;
        // A token that came after the hello may never have reached the backend.
        if let Some(CloseReason::Application { code, .. }) = close_reason
            && let Some(fault @ (Fault::InvalidToken | Fault::ExpiredToken | Fault::Version)) =
                Fault::from_code(code)
            && self.credentials.token() == Some(&link.token)
        {
            self.credentials.refuse(fault.into());
        }
    }

    /// Does whatever the last change has made possible.
    fn advance(&mut self) {
        for (ticket, _) in (self.uploads).extract_if(.., |_, reply| reply.is_closed()) {
            self.phone.cancel_item(&mut self.links, ticket);
        }
        loop {
            if !self.updates.is_occupied()
                && let Some((label, update)) = self.phone.next_update(&mut self.links)
            {
                self.updates.offer((label, update.to_vec()));
            }
            let now_us = self.now_us();
            let events = self.phone.advance(&mut self.links, now_us);
            if events.is_empty() {
                break;
            }
            events.into_iter().for_each(|event| self.act_on(event));
        }
        self.open_streams();
        if !self.inquiries.is_empty()
            && let Some(checked) = self.credentials.check_photographer()
        {
            for reply in self.inquiries.drain(..) {
                _ = reply.send(checked.clone());
            }
        }
        let rejection = self.credentials.rejection();
        rejection.as_ref().inspect(|error| self.fail_waiting(error));
        if *self.rejection.borrow() != rejection {
            self.rejection.send_replace(rejection);
        }
        let progress = self.phone.progress(&mut self.links);
        if *self.progress.borrow() != progress {
            self.progress.send_replace(progress);
        }
        self.hello.set_token(self.credentials.token());
        match (self.credentials.token(), &self.next_session) {
            (None, _) => self.next_session = None,
            (Some(_), None) => self.dial(Duration::ZERO, None),
            (Some(_), Some(_)) => {}
        }
    }

    fn act_on(&mut self, event: PhoneEvent) {
        match event {
            PhoneEvent::Session(_, Event::Welcomed(_)) => self.credentials.welcome(),
            PhoneEvent::Session(_, Event::TokenWanted) => {
                self.credentials.fetch_after(Duration::ZERO)
            }
            PhoneEvent::PingsSettled(below, PingOutcome::Refused) => {
                self.answer_pings(below, &Err(ClientError::PingRefused))
            }
            PhoneEvent::PingsSettled(below, outcome) => self.answer_pings(below, &Ok(outcome)),
            PhoneEvent::ItemDone(item, outcome) => {
                if let Some(reply) = self.uploads.remove(&item.ticket) {
                    _ = reply.send(outcome.map_err(ClientError::from));
                }
                self.tell_folder(item.ticket, News::Outcome(outcome));
            }
            PhoneEvent::ItemWanted(ticket) => self.tell_folder(ticket, News::Wanted),
            PhoneEvent::ItemSaved(ticket, saved) => self.tell_folder(ticket, News::Saved(saved)),
            PhoneEvent::Broken(number, fault) => {
                if let Some(link) = self.links.get(number) {
                    link.session.close(fault.code(), &fault.to_string());
                }
            }
            PhoneEvent::Ended(number, _) => self.release(number),
            _ => {}
        }
    }

    fn answer_pings(&mut self, below: u64, outcome: &Result<PingOutcome, ClientError>) {
        while let Some((_, reply)) = self.pings.pop_front_if(|(number, _)| *number < below) {
            _ = reply.send(outcome.clone());
        }
    }

    /// Fails the callers whose work has no session. Pings and the queue on disk are sent later.
    fn fail_waiting(&mut self, error: &ClientError) {
        let is_stuck = |ticket: &u64, _: &mut Reply| !self.phone.is_sending(*ticket);
        let stuck: Vec<_> = self.uploads.extract_if(.., is_stuck).collect();
        for (ticket, reply) in stuck {
            self.phone.cancel_item(&mut self.links, ticket);
            _ = reply.send(Err(error.clone()));
        }
        if self.links.held.is_empty() {
            self.answer_pings(u64::MAX, &Err(error.clone()));
            for (_, reply) in self.openers.drain(..) {
                _ = reply.send(Err(error.clone()));
            }
        }
    }

    fn now_us(&self) -> u64 {
        self.started.elapsed().as_micros() as u64
    }
}

impl Drop for Driver {
    /// A session that is left may stay open, where no later courier could cancel its items.
    fn drop(&mut self) {
        self.phone.withdraw_items(&mut self.links);
    }
}

impl Links {
    fn add(&mut self, session: Session, token: &str) -> u32 {
        self.opened = self.opened.wrapping_add(1);
        self.held.push(Link {
            number: self.opened,
            session,
            token: token.to_owned(),
        });
        self.opened
    }

    fn get(&self, number: u32) -> Option<&Link> {
        self.held.iter().find(|link| link.number == number)
    }

    /// The session that was opened last, unless it has ended.
    fn current(&self) -> Option<&Link> {
        self.get(self.opened)
    }

    fn remove(&mut self, number: u32) -> Option<Link> {
        let index = self.held.iter().position(|link| link.number == number)?;
        Some(self.held.remove(index))
    }

    fn poll(&self, cx: &mut Context<'_>) -> Poll<(u32, Transport)> {
        let poll = |link: &Link| link.session.poll_event(cx).map(|it| (link.number, it));
        let ready = self.held.iter().map(poll).find(Poll::is_ready);
        ready.unwrap_or(Poll::Pending)
    }
}

impl Drop for Links {
    /// Dropping a session would leave it open if the application has kept its [`Client`].
    fn drop(&mut self) {
        self.held.iter().for_each(|link| link.session.leave());
    }
}

impl Sessions for Links {
    fn with<R>(&mut self, session: u32, act: impl FnOnce(&mut Connection) -> R) -> R {
        let link = self
            .get(session)
            .expect("the phone names only what it holds");
        link.session.with_connection(act)
    }
}

/// Is ready once the caller of some upload has stopped waiting.
fn poll_abandoned(uploads: &mut Uploads, cx: &mut Context<'_>) -> Poll<()> {
    let mut polls = uploads.values_mut().map(|reply| reply.poll_closed(cx));
    polls.find(Poll::is_ready).unwrap_or(Poll::Pending)
}

/// Waits for the future, or for ever if there is none.
async fn when<F: Future>(future: Option<F>) -> F::Output {
    match future {
        Some(future) => future.await,
        None => pending().await,
    }
}
