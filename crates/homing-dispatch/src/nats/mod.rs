//! A NATS client that no publisher's bytes can disconnect.
//!
//! It keeps one connection, and dials again for ever. Subscriptions outlive a connection or a refusal,
//! and nothing that is published does. `journal/nats-client.md` says why it is not a library's.

mod login;
mod pump;
mod servers;
mod wire;

use std::collections::{BTreeMap, HashSet};
use std::fmt::Write;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::BytesMut;
use futures_util::Stream;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};

pub use self::login::{Access, Login};
pub use self::pump::Event;
pub use self::servers::ServerAddr;
pub use self::wire::{Headers, Info, Message, OVERSIZED, Outgoing};

/// Publishing waits while this much has yet to be written.
const MAX_UNSENT_BYTES: usize = 64 << 10;
/// On a slow link, a ping can wait too long behind a message of more than this.
const LARGE_BYTES: usize = 8 << 10;
/// Messages that a subscriber has yet to take. More are dropped.
const MAX_UNTAKEN: usize = 16_384;
/// Far more than a batch's subjects take. Beyond it, the whole batch is in doubt.
const MAX_DENIED_BYTES: usize = 8 << 20;

/// Clones share the connection, which [`Client::run`] keeps.
#[derive(Clone, Default)]
pub struct Client(Arc<Shared>);

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    /// There is something to write.
    filled: Notify,
    /// Something has been written, a ping has been answered, or the connection has ended.
    emptied: Notify,
    leave: Notify,
}

#[derive(Default)]
struct State {
    /// Of the server, while there is a connection.
    info: Option<Info>,
    connections: u64,
    oversized: u64,
    denied: u64,
    /// Refused questions to JetStream, which a backend can do without.
    denied_calls: u64,
    /// How many pings have been written on this connection, and how many answered.
    pings: u64,
    pongs: u64,
    /// The ping that follows the latest large message.
    after_large: u64,
    /// A connection fell silent behind a large message, and none has passed promptly since.
    may_be_slow: bool,
    /// The subjects that the server has refused since the latest batch began, and their size.
    denied_subjects: (HashSet<String>, usize),
    unsent: BytesMut,
    /// One PONG answers any number of pings, so a server that never reads cannot fill `unsent`.
    has_pong: bool,
    is_writing: bool,
    subscriptions: BTreeMap<u64, Subscription>,
    last_id: u64,
}

impl State {
    fn has_lost(&self, connection: u64) -> bool {
        self.connections != connection || self.info.is_none()
    }
}

struct Subscription {
    /// Its subject and any group, until it is drained.
    interest: Option<String>,
    /// The server has refused or ended it, for lack of a permission or of room.
    is_refused: bool,
    messages: mpsc::Sender<Message>,
}

impl Client {
    pub fn is_connected(&self) -> bool {
        self.0.state.lock().info.is_some()
    }

    /// How many connections there have been, which names the latest.
    pub fn connections(&self) -> u64 {
        self.0.state.lock().connections
    }

    /// It is empty while there is no connection.
    pub fn server(&self) -> Info {
        self.0.state.lock().info.clone().unwrap_or_default()
    }

    /// Ends once the server has refused a question to JetStream after this call.
    pub fn next_denied_call(&self) -> impl Future<Output = ()> {
        let before = self.0.state.lock().denied_calls;
        self.until(move |state| state.denied_calls > before)
    }

    /// Waits for room. While there is no connection, the message is dropped.
    /// It gives false for a message that this server can never take.
    pub async fn publish(&self, message: Outgoing<'_>) -> bool {
        self.until(|state| state.unsent.len() < MAX_UNSENT_BYTES)
            .await;
        self.write_message(&mut self.0.state.lock(), &message)
    }

    /// Writes a batch to one connection, and waits until the server has read it all. It gives the
    /// subjects that were not taken, or `None` if the connection ends first. One may run at a time.
    pub async fn deliver(
        &self,
        connection: u64,
        batch: &[Outgoing<'_>],
    ) -> Option<HashSet<String>> {
        self.until(|state| state.unsent.len() < MAX_UNSENT_BYTES)
            .await;
        let ping = {
            let state = &mut *self.0.state.lock();
            if state.has_lost(connection) {
                return None;
            }
            state.denied_subjects = Default::default();
            for message in batch {
                if !self.write_message(state, message) {
                    state.denied_subjects.0.insert(message.subject.to_owned());
                }
            }
            // A server acts on a connection's lines in order, so any denial comes before the pong.
            self.ping(state)
        };
        let is_answered = self.is_answered(connection, ping).await;
        let (denied, bytes) = std::mem::take(&mut self.0.state.lock().denied_subjects);
        (is_answered && bytes < MAX_DENIED_BYTES).then_some(denied)
    }

    /// Waits until the server has read all that was published. It gives false if this connection ends first.
    pub async fn has_read(&self, connection: u64) -> bool {
        let ping = self.ping(&mut self.0.state.lock());
        self.is_answered(connection, ping).await
    }

    async fn is_answered(&self, connection: u64, ping: u64) -> bool {
        self.until(|state| state.pongs >= ping || state.has_lost(connection))
            .await;
        let state = self.0.state.lock();
        state.connections == connection && state.pongs >= ping
    }

    /// Gives the ping's number.
    fn ping(&self, state: &mut State) -> u64 {
        self.command(state, "PING");
        state.pings += 1;
        state.pings
    }

    fn write_message(&self, state: &mut State, message: &Outgoing<'_>) -> bool {
        if let Some(info) = &state.info
            && let Err(error) = message.write(&mut state.unsent, info.max_payload)
        {
            tracing::warn!(error, "cannot publish to NATS");
            state.oversized += u64::from(error == wire::OVERSIZED);
            return false;
        }
        if message.payload.len() > LARGE_BYTES {
            state.after_large = state.pings + 1;
        }
        self.0.filled.notify_one();
        true
    }

    /// How many messages were over their server's `max_payload`.
    pub fn oversized(&self) -> u64 {
        self.0.state.lock().oversized
    }

    /// How many messages and subscriptions a server has refused for lack of a permission.
    pub fn denied(&self) -> u64 {
        self.0.state.lock().denied
    }

    /// Waits until the socket has taken all that was published. The server may not have it yet.
    pub async fn flush(&self) {
        self.until(|state| state.unsent.is_empty() && !state.is_writing)
            .await;
    }

    /// Ends the connection, and dials another server if there is one.
    pub async fn leave(&self) {
        self.flush().await;
        self.0.leave.notify_waiters();
    }

    /// Of those in one `group`, each message goes to only one.
    pub fn subscribe(&self, subject: &str, group: Option<&str>) -> Subscriber {
        let interest = group.map_or(subject.into(), |group| format!("{subject} {group}"));
        let (sender, messages) = mpsc::channel(MAX_UNTAKEN);
        let mut state = self.0.state.lock();
        state.last_id += 1;
        let id = state.last_id;
        self.command(&mut state, format_args!("SUB {interest} {id}"));
        let subscription = Subscription {
            interest: Some(interest),
            is_refused: false,
            messages: sender,
        };
        state.subscriptions.insert(id, subscription);
        Subscriber {
            client: self.clone(),
            id,
            messages,
        }
    }

    fn command(&self, state: &mut State, line: impl std::fmt::Display) {
        if state.info.is_some() {
            _ = write!(state.unsent, "{line}\r\n");
            self.0.filled.notify_one();
        }
    }

    async fn until(&self, holds: impl Fn(&State) -> bool) {
        loop {
            let emptied = self.0.emptied.notified();
            if holds(&self.0.state.lock()) {
                return;
            }
            emptied.await;
        }
    }
}

/// A stream that never ends. Dropping it ends the subscription.
pub struct Subscriber {
    client: Client,
    id: u64,
    messages: mpsc::Receiver<Message>,
}

impl Subscriber {
    /// Asks for no more messages. Those on their way still come.
    pub fn drain(&self) {
        let mut state = self.client.0.state.lock();
        let own = state.subscriptions.get_mut(&self.id);
        if own.and_then(|it| it.interest.take()).is_some() {
            (self.client).command(&mut state, format_args!("UNSUB {}", self.id));
        }
    }
}

impl Drop for Subscriber {
    fn drop(&mut self) {
        self.drain();
        self.client.0.state.lock().subscriptions.remove(&self.id);
    }
}

impl Stream for Subscriber {
    type Item = Message;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Message>> {
        self.messages.poll_recv(context)
    }
}
