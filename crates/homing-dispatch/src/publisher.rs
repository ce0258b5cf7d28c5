//! Writes to NATS: letters at once, events in batches that it sees arrive, and who is online.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use homing_courier::Courier;
use serde_json::json;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::agent::PAGE;
use crate::allowance::Allowance;
use crate::debts::Ticket;
use crate::events::{Class, Record, session};
use crate::nats::{Outgoing, Subscriber};
use crate::outbox::Weigh;
use crate::service::Shared;
use crate::streams;

/// Batches begin at least this far apart, which bounds what their echoes cost NATS.
const PACE: Duration = Duration::from_millis(10);
/// How often a wait looks at the connection.
const LOOK: Duration = Duration::from_millis(50);
/// An echo that is this late is followed by another, which shows whether it was lost.
const ECHO_AGAIN: Duration = Duration::from_secs(1);
/// No stream can have this name, so a stream refuses a message that expects it.
const NO_STREAM: &str = "not.yet";

pub async fn letters(shared: Arc<Shared>) {
    loop {
        let letter = shared.outbox.take().await;
        let mut message = Outgoing::new(&letter.subject, &letter.payload);
        message.reply = letter.reply.as_deref();
        shared.client.publish(message).await;
    }
}

/// An event is kept until a message that followed it on the same connection has come back.
/// What a stream has yet to acknowledge is kept apart, and goes in its turn.
/// What the server refuses is dropped, since it would hold up every other driver's events.
///
/// `has_spare` says that the settings name more than one server.
pub async fn events(shared: Arc<Shared>, has_spare: bool) {
    let (client, events) = (&shared.client, &shared.events);
    let mut echo = Echo::new(Arc::clone(&shared));
    let acks = streams::follow(&shared);
    let publish = async |subject: String, record: &Record, ticket: Ticket| {
        let mut message = Outgoing::new(&subject, record.body());
        let reply = match ticket {
            Ticket::Plain => None,
            Ticket::Awaited(number) | Ticket::Early(number) => Some(format!("{acks}{number}")),
        };
        (message.reply, message.headers) = (reply.as_deref(), events.headers(record));
        if let Ticket::Early(_) = ticket {
            message.headers.add("Nats-Expected-Stream", NO_STREAM);
        }
        if !client.publish(message).await
            && let Ticket::Awaited(number) = ticket
        {
            shared.debts.lock().cancel(number);
        }
    };
    let (mut allowance, mut measured_on) = (Allowance::default(), 0);
    let (mut owes, mut is_busy) = (false, false);
    loop {
        while !is_busy && events.kept.lock().len() == 0 {
            if !owes {
                events.filled.notified().await;
            } else if timeout(LOOK, events.filled.notified()).await.is_err() {
                break;
            }
        }
        while !shared.client.is_connected() {
            sleep(LOOK).await;
        }
        let (began, connection) = (Instant::now(), shared.client.connections());
        let server = client.server();
        if server.is_leaving && (has_spare || !server.connect_urls.is_empty()) {
            // The server is about to hang up, and nothing is on its way at present.
            client.leave().await;
            while shared.client.connections() == connection {
                sleep(LOOK).await;
            }
            continue;
        }
        if std::mem::replace(&mut measured_on, connection) != connection {
            allowance = Allowance::default();
            shared.debts.lock().reconnected();
        }
        // What must not be sent twice is written only to a connection that has just proved to work.
        let has_events = events.kept.lock().events.len() > 0;
        if has_events && !echo.returns_on(connection).await {
            continue;
        }
        let has_room = |class| !shared.debts.lock().is_full(class);
        let with_events = has_events && has_room(Class::Photo);
        let with_pings = has_room(Class::Ping);
        let (after, batch) = {
            let mut kept = events.kept.lock();
            (
                kept.pings_before(),
                kept.lend(with_events, with_pings, allowance.bytes),
            )
        };
        let (lent, first) = (Instant::now(), shared.debts.lock().next_number());
        let mut published = Vec::new();
        for record in &batch {
            let subject = record.subject(&events.prefix);
            let ticket = shared.debts.lock().add(&subject, record, after, lent);
            if let Some(ticket) = ticket {
                publish(subject, record, ticket).await;
                published.push(record);
            }
        }
        let weigh = |records: &[&Record]| records.iter().map(|it| it.weight()).sum();
        let room = allowance.bytes.saturating_sub(weigh(&published));
        let due = shared.debts.lock().due(room, lent);
        for (ticket, record) in &due {
            publish(record.subject(&events.prefix), record, *ticket).await;
            published.push(record);
        }
        let (bytes, has_returned) = (weigh(&published), echo.returns_on(connection).await);
        let refused = shared.refusals.lock().take();
        let doubtful = if has_returned {
            if !refused.is_empty() {
                let is_refused = |it: &Record| refused.contains(&it.subject(&events.prefix));
                let unpublished = shared.debts.lock().refused(is_refused);
                shared.refusals.lock().count += unpublished;
            }
            allowance.carried(bytes, lent.elapsed());
            shared.debts.lock().review(Instant::now());
            Vec::new()
        } else {
            shared.debts.lock().take_back(first);
            batch
        };
        let owed_after = {
            let debts = shared.debts.lock();
            (owes, is_busy) = (debts.bytes() > 0, debts.is_busy());
            debts.pings_before()
        };
        events.kept.lock().settle(doubtful, owed_after);
        sleep_until(began + PACE).await;
    }
}

/// A round trip to the server. The client's `flush` only empties its own buffer.
struct Echo {
    shared: Arc<Shared>,
    subject: String,
    returns: Subscriber,
    sent: u64,
}

impl Echo {
    fn new(shared: Arc<Shared>) -> Self {
        let own = shared.events.backend;
        let subject = shared.events.prefix.join(format_args!("fleet.echo.{own}"));
        Self {
            returns: shared.client.subscribe(&subject, None),
            shared,
            subject,
            sent: 0,
        }
    }

    /// Whether the server has all that was written to this connection. It is false once another
    /// connection has taken its place, or a later echo has come back in place of the first. Whatever
    /// lost that one, such as a wrong permission, may have lost what went before it.
    async fn returns_on(&mut self, connection: u64) -> bool {
        let (first, mut send_at) = (self.sent + 1, Instant::now());
        loop {
            if Instant::now() >= send_at && (self.sent < first || self.shared.client.is_connected())
            {
                self.sent += 1;
                let number = self.sent.to_string();
                let echo = Outgoing::new(&self.subject, number.as_bytes());
                self.shared.client.publish(echo).await;
                send_at = Instant::now() + ECHO_AGAIN;
            }
            let heard = timeout(LOOK, self.returns.next()).await;
            if self.shared.client.connections() != connection {
                return false;
            }
            if let Ok(message) = heard
                && let Ok(text) = str::from_utf8(&message.expect("the client is held").payload)
                && let Ok(number) = text.parse::<u64>()
                && number >= first
            {
                return number == first;
            }
        }
    }
}

/// A request for who is online: its reply subject, and how many backends should answer.
pub type Census = (String, Option<u32>);

/// Makes each page only when the socket has taken the last, so that none has to be dropped.
pub async fn online(shared: Arc<Shared>, courier: Courier, mut requests: mpsc::Receiver<Census>) {
    while let Some((reply, backends)) = requests.recv().await {
        let sessions = courier.present();
        let pages = sessions.len().div_ceil(PAGE).max(1);
        for page in 0..pages {
            let sessions = sessions.iter().skip(page * PAGE).take(PAGE);
            let sessions = sessions.map(
                |(driver, visit)| json!({"driver": driver.as_str(), "session": session(visit)}),
            );
            let answer = json!({
                "backend": shared.events.backend.to_string(),
                "backends": backends,
                "page": page + 1,
                "pages": pages,
                "sessions": Vec::from_iter(sessions),
            });
            let answer = answer.to_string();
            (shared
                .client
                .publish(Outgoing::new(&reply, answer.as_bytes())))
            .await;
            shared.client.flush().await;
        }
    }
}
