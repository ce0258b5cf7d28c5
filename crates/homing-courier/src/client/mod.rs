//! The phone: it stays connected, and sends each photo until it has a receipt.

mod credentials;
mod driver;
mod folder;
mod queue;
mod update_log;
mod updates;

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use homing::{Client, CloseReason};
use tokio::sync::{mpsc, oneshot};
use tokio::task::AbortHandle;

use self::credentials::Credentials;
pub use self::credentials::TokenSource;
use self::driver::{Command, Driver, Reply};
use self::folder::Folder;
use self::queue::Queue;
pub use self::updates::Updates;
use crate::protocol::{MAX_MESSAGE_BYTES, Persistence, Phone};
use crate::{Fault, Name, Refusal};

const COMMAND_BACKLOG: usize = 64;

/// One driver's courier. Clones share it, and its sessions close when the last is dropped.
#[derive(Clone, Debug)]
pub struct CourierClient {
    commands: mpsc::Sender<Command>,
    disk: Option<Arc<Disk>>,
}

/// The queue on disk, with the task that sends it and the lock that keeps other clients out.
#[derive(Debug)]
struct Disk {
    queue: Arc<Queue>,
    sender: AbortHandle,
    _lock: File,
}

impl Drop for Disk {
    fn drop(&mut self) {
        self.sender.abort();
    }
}

/// Give a token, a token source, or both.
#[derive(Debug, Default)]
pub struct ClientOptions {
    pub token: Option<String>,
    pub token_source: Option<TokenSource>,
    /// Where to keep what must survive the application: queued photos, and which updates were read.
    /// It is made if need be, and belongs to the first driver who is welcomed with it.
    pub folder: Option<PathBuf>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    #[error("the photo was refused: {0}")]
    Refused(#[from] Refusal),
    /// No more sessions are opened until [`CourierClient::set_token`] or the source gives a token.
    #[error("the session was refused: {0}")]
    Rejected(#[from] Fault),
    /// TLS failed. A server that is only out of reach is waited for.
    #[error("cannot open a session: {0}")]
    Handshake(CloseReason),
    #[error("a ping may be at most {MAX_MESSAGE_BYTES} bytes")]
    PingTooLarge,
    #[error("the ping was dropped to make room for newer ones")]
    PingDropped,
    #[error("cannot use the photo queue: {0}")]
    Queue(String),
    #[error("the client's runtime has shut down")]
    ShutDown,
}

impl CourierClient {
    /// `client` must speak [`ALPN`](crate::ALPN). Keep a clone of it to tell it of new paths.
    pub fn new(client: Client, token: &str) -> (Self, Updates) {
        Self::start(client, Some(token.to_owned()), None, None)
    }

    /// Like [`Self::new`]. It reads the folder before it returns, and starts to send what it finds.
    ///
    /// # Errors
    /// If the folder cannot be used, or another client has it.
    pub fn with_options(client: Client, options: ClientOptions) -> io::Result<(Self, Updates)> {
        let folder = options.folder.as_deref().map(Folder::open).transpose()?;
        let (token, source) = (options.token, options.token_source);
        Ok(Self::start(client, token, source, folder))
    }

    /// Returns once the photo is in the fleet's store, however many sessions that takes, and however
    /// long the store fails or is full. If this future is dropped, the photo is not sent any further,
    /// but may have been stored.
    pub async fn upload(&self, delivery: Name, photo: impl Into<Bytes>) -> Result<(), ClientError> {
        let photo = photo.into();
        self.ask(|reply| Command::Upload(delivery, photo, Persistence::UntilStored, reply))
            .await
    }

    /// Returns once the photo is on the phone's disk. It is sent from there until it has a receipt
    /// or a lasting refusal, by this client or by the next one that is given the folder.
    pub async fn enqueue(
        &self,
        delivery: Name,
        photo: impl Into<Bytes>,
    ) -> Result<(), ClientError> {
        let pushed = self.queue()?.push(delivery, photo.into()).await;
        pushed.map_err(|error| ClientError::Queue(error.to_string()))
    }

    /// The deliveries that [`Self::enqueue`] has taken and that have no outcome yet, oldest first.
    pub fn queued(&self) -> Vec<Name> {
        self.queue().map_or(Vec::new(), |queue| queue.deliveries())
    }

    /// Waits for the next outcome of a queued photo. Outcomes stay in the folder until they are
    /// taken: every refusal, with its photo, and the latest 1,024 receipts. It is cancel-safe.
    pub async fn next_outcome(&self) -> Result<(Name, Result<(), Refusal>), ClientError> {
        Ok(self.queue()?.next_outcome().await)
    }

    /// Queues a ping, which is sent on one session after another until a backend has it. Past
    /// 1,024 pings or 512 KiB, the oldest is dropped.
    pub async fn ping(&self, ping: &[u8]) -> Result<(), ClientError> {
        self.send(Command::Ping(check_ping(ping)?, None)).await
    }

    /// Like [`Self::ping`], but returns only when a backend has the ping.
    pub async fn ping_confirmed(&self, ping: &[u8]) -> Result<(), ClientError> {
        let ping = check_ping(ping)?;
        self.ask(|reply| Command::Ping(ping, Some(reply))).await
    }

    /// Renews the open sessions, and serves for later ones.
    ///
    /// # Errors
    /// If the token names another driver than the one whose photos this client may be holding.
    pub async fn set_token(&self, token: &str) -> Result<(), ClientError> {
        self.ask(|reply| Command::Token(token.to_owned(), reply))
            .await
    }

    fn start(
        client: Client,
        token: Option<String>,
        source: Option<TokenSource>,
        folder: Option<Folder>,
    ) -> (Self, Updates) {
        let (commands, received) = mpsc::channel(COMMAND_BACKLOG);
        let mut phone = Phone::new(crate::random_number());
        let (mut disk, mut owner, mut log) = (None, None, None);
        if let Some(folder) = folder {
            (folder.read_updates.into_iter()).for_each(|id| phone.remember_update(id));
            let sender = tokio::spawn(folder.queue.clone().send_all(commands.downgrade()));
            disk = Some(Arc::new(Disk {
                queue: folder.queue,
                sender: sender.abort_handle(),
                _lock: folder.lock,
            }));
            (owner, log) = (Some(folder.owner), Some(folder.update_log));
        }
        let (updates, reader) = updates::channel(log);
        let credentials = Credentials::new(token, source, owner);
        tokio::spawn(Driver::new(client, phone, credentials, updates).run(received));
        (Self { commands, disk }, reader)
    }

    fn queue(&self) -> Result<&Arc<Queue>, ClientError> {
        let missing = || ClientError::Queue("the client was given no folder".into());
        Ok(&self.disk.as_ref().ok_or_else(missing)?.queue)
    }

    async fn ask(&self, command: impl FnOnce(Reply) -> Command) -> Result<(), ClientError> {
        let (reply, outcome) = oneshot::channel();
        self.send(command(reply)).await?;
        outcome.await.map_err(|_| ClientError::ShutDown)?
    }

    async fn send(&self, command: Command) -> Result<(), ClientError> {
        let sent = self.commands.send(command).await;
        sent.map_err(|_| ClientError::ShutDown)
    }
}

fn check_ping(ping: &[u8]) -> Result<Bytes, ClientError> {
    let fits = ping.len() <= MAX_MESSAGE_BYTES;
    (fits.then(|| Bytes::copy_from_slice(ping))).ok_or(ClientError::PingTooLarge)
}
