//! The streams that backends open, on whichever of a client's sessions.
//!
//! The transport acknowledges them at once, so a session is watched for as long as it can bring one.

use std::collections::VecDeque;
use std::future::poll_fn;

use homing::{Client, ClientEvent, ConnectionId, RecvStream, SendStream, Session};
use parking_lot::Mutex;
use tokio::sync::{broadcast, mpsc, watch};
use tokio::task::JoinSet;

/// An application that accepts nothing would otherwise keep every session that brought a stream.
const MAX_SESSIONS: usize = 16;

/// A stream's sign that its session is still in use.
pub(crate) type InUse = watch::Receiver<()>;
pub(crate) type Arrival = ((SendStream, RecvStream), InUse);

pub(crate) struct Arrivals {
    /// The oldest is first.
    watched: Mutex<VecDeque<Watched>>,
    newest: watch::Sender<Option<ConnectionId>>,
    sender: mpsc::Sender<Arrival>,
    receiver: Mutex<mpsc::Receiver<Arrival>>,
    turn: tokio::sync::Mutex<()>,
}

struct Watched {
    id: ConnectionId,
    users: watch::Sender<()>,
    task: JoinSet<()>,
}

impl Arrivals {
    pub fn new() -> Self {
        let (sender, receiver) = mpsc::channel(1);
        Self {
            watched: Mutex::default(),
            newest: watch::Sender::new(None),
            sender,
            receiver: receiver.into(),
            turn: ().into(),
        }
    }

    /// Takes the streams of a session that `client` has just given.
    pub fn watch(&self, client: &Client, session: &Session) -> InUse {
        let (id, mut watched) = (session.id(), self.watched.lock());
        watched.retain_mut(|it| it.task.try_join_next().is_none());
        if let Some(known) = watched.iter().find(|it| it.id == id) {
            return known.users.subscribe();
        }
        self.newest.send_replace(Some(id));
        let ((users, in_use), mut task) = (watch::channel(()), JoinSet::new());
        if !self.sender.is_closed() {
            let replaced = replaced(id, client.events(), self.newest.subscribe());
            task.spawn(pass_on(
                session.clone(),
                replaced,
                users.clone(),
                self.sender.clone(),
            ));
        }
        watched.push_back(Watched { id, users, task });
        if watched.len() > MAX_SESSIONS {
            watched.pop_front();
        }
        in_use
    }

    /// It gives `None` after [`Self::close`], and is cancel-safe.
    pub async fn next(&self) -> Option<Arrival> {
        let _turn = self.turn.lock().await;
        poll_fn(|cx| self.receiver.lock().poll_recv(cx)).await
    }

    /// Lets go of every session, and of the streams that were not accepted.
    pub fn close(&self) {
        let unaccepted = {
            let mut receiver = self.receiver.lock();
            receiver.close();
            receiver.try_recv()
        };
        drop(unaccepted);
        self.watched.lock().clear();
    }
}

/// Ends once the session has no stream left, and either has ended or is replaced and out of use.
async fn pass_on(
    session: Session,
    replaced: impl Future<Output = ()>,
    users: watch::Sender<()>,
    arrivals: mpsc::Sender<Arrival>,
) {
    let (mut replaced, mut is_replaced) = (std::pin::pin!(replaced), false);
    loop {
        tokio::select! {
            biased;
            accepted = session.accept_bi() => {
                let Ok(halves) = accepted else { return };
                _ = arrivals.send((halves, users.subscribe())).await;
            }
            () = &mut replaced, if !is_replaced => is_replaced = true,
            () = users.closed(), if is_replaced => return,
        }
    }
}

/// Waits until the client has a later session than `id`, which it may have had already.
async fn replaced(
    id: ConnectionId,
    mut events: broadcast::Receiver<ClientEvent>,
    mut newest: watch::Receiver<Option<ConnectionId>>,
) {
    loop {
        tokio::select! {
            _ = newest.wait_for(|newest| *newest != Some(id)) => return,
            event = events.recv() => {
                if let Ok(ClientEvent::Connected(_)) | Err(broadcast::error::RecvError::Closed) = event {
                    return;
                }
            }
        }
    }
}
