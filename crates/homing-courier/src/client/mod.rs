//! The phone: it stays connected, and sends each item until it has a receipt.

mod credentials;
mod driver;
mod entry;
mod folder;
mod gate;
mod hello;
mod outcomes;
mod owner;
mod queue;
mod update_log;
mod update_record;
mod updates;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use homing::{Client, CloseReason, RecvStream, SendStream};
use tokio::io::AsyncWriteExt;
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio::task::{AbortHandle, spawn_blocking};

pub use self::credentials::TokenSource;
use self::credentials::{Credentials, Stranger, Whose};
use self::driver::{Command, Driver, Reply};
use self::folder::Folder;
use self::gate::Gate;
use self::outcomes::{Outcomes, Reader};
pub use self::updates::Updates;
use crate::protocol::{HandedOver, MAX_MESSAGE_BYTES, Phone};
use crate::{
    Fault, Item, ItemId, LatestError, Name, PingBacklog, PingOutcome, Progress, Refusal, token,
};

const COMMAND_BACKLOG: usize = 64;

/// One driver's courier. Clones share it, and it [closes](Self::close) when the last is dropped.
///
/// Its driver is the one who is named when it opens, or else the one whom its
/// first token names. It never serves another.
#[derive(Clone, Debug)]
pub struct CourierClient(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    commands: mpsc::Sender<Command>,
    gate: Arc<Gate>,
    folder: Option<Arc<Folder>>,
    tasks: Vec<AbortHandle>,
    hurry_source: Arc<Notify>,
    rejection: watch::Receiver<Option<ClientError>>,
    progress: watch::Receiver<Vec<Progress>>,
}

impl Shared {
    fn close(&self) {
        let folder = self.folder.as_deref();
        (self.gate).shut(|| _ = folder.inspect(|folder| folder.update_log.lock().close()));
        self.tasks.iter().for_each(AbortHandle::abort);
        folder.inspect(|folder| folder.queue.wake_readers());
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.close();
    }
}

/// Give a token, a token source, or both.
#[derive(Debug, Default)]
pub struct ClientOptions {
    pub token: Option<String>,
    pub token_source: Option<TokenSource>,
    /// Where to keep what must survive the application: queued photos, and which updates were read.
    /// It is made if need be, and belongs for good to the driver of the first client that has it.
    /// That driver must be known at the start: from `token`, or by [`CourierClient::for_driver`].
    pub folder: Option<PathBuf>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    #[error("the photo was refused: {0}")]
    Refused(#[from] Refusal),
    /// No more sessions are opened until [`CourierClient::set_token`] or the source gives a token.
    #[error("the session was refused: {0}")]
    Rejected(#[from] Fault),
    #[error(
        "the token is not of the form v1.DRIVER.EXPIRY.MAC, nor a JWT of up to 8,192 bytes that names a driver"
    )]
    MalformedToken,
    /// The JWT has the driver's name, but not in the claim that the application goes by.
    #[error(
        "the JWT has this driver's name in `{found}` and not in `{expected}`, so it counts as another driver's: if the fleet's `courier.jwt.claim` is `{found}`, give the app that claim too"
    )]
    OtherClaim { expected: String, found: String },
    /// TLS failed. A server that is only out of reach is waited for.
    #[error("cannot open a session: {0}")]
    Handshake(CloseReason),
    #[error("a ping may be at most {MAX_MESSAGE_BYTES} bytes")]
    PingTooLarge,
    /// The ping was not queued. There is room again once the fleet has taken earlier ones.
    #[error("the ping was not queued: {0}")]
    PingBacklog(#[from] PingBacklog),
    #[error("the fleet cannot pass this ping on")]
    PingRefused,
    #[error(transparent)]
    Latest(#[from] LatestError),
    #[error("cannot use the photo queue: {0}")]
    Queue(String),
    #[error("the client has closed, or its runtime has shut down")]
    ShutDown,
}

impl ClientError {
    fn queue(error: io::Error) -> Self {
        Self::Queue(error.to_string())
    }
}

impl CourierClient {
    /// `client` must speak [`ALPN`](crate::ALPN). Keep a clone of it to tell it of new paths. It
    /// carries one courier at a time, so a second waits for the first to close.
    pub fn new(client: Client, token: &str) -> (Self, Updates) {
        Self::start(
            client,
            Whose::Driver(None, token::SUBJECT.into()),
            Some(token.to_owned()),
            None,
            None,
        )
    }

    /// Like [`Self::new`]. It reads the folder before it returns, and starts to send what it finds.
    ///
    /// # Errors
    /// If the folder cannot be used, another client has it, it is not the token's driver's, or there
    /// is a folder and no token to say whose it is.
    pub fn with_options(client: Client, options: ClientOptions) -> io::Result<(Self, Updates)> {
        Self::open(client, None, token::SUBJECT, options)
    }

    /// Like [`Self::with_options`], for an application that knows its driver before it has a token.
    /// Photos can then be queued however long the token source is silent.
    ///
    /// # Errors
    /// Also if the folder or the token is another driver's.
    pub fn for_driver(
        client: Client,
        driver: Name,
        options: ClientOptions,
    ) -> io::Result<(Self, Updates)> {
        Self::with_claim(client, driver, token::SUBJECT, options)
    }

    /// Like [`Self::for_driver`], for a fleet whose JWTs name their driver in another claim than `sub`.
    /// `claim` is the fleet's `courier.jwt.claim`.
    pub fn with_claim(
        client: Client,
        driver: Name,
        claim: &str,
        options: ClientOptions,
    ) -> io::Result<(Self, Updates)> {
        Self::open(client, Some(driver), claim, options)
    }

    /// For a program that only opens streams, and does not know which claim of a JWT names its driver.
    /// Each session is that of whoever its JWT names.
    pub fn for_bearer(client: Client, token: String, source: TokenSource) -> Self {
        Self::start(client, Whose::Bearer, Some(token), Some(source), None).0
    }

    /// Returns once the photo is in the fleet's store, however many sessions that takes, and however
    /// long the store fails or is full. If this future is dropped, the photo is not sent any further,
    /// but may have been stored.
    pub async fn upload(&self, delivery: Name, photo: impl Into<Bytes>) -> Result<(), ClientError> {
        self.upload_item(Item::new(delivery, photo)).await
    }

    /// Like [`Self::upload`], for any item.
    pub async fn upload_item(&self, item: Item) -> Result<(), ClientError> {
        if let Some(folder) = &self.0.folder {
            folder.queue.tell_changes(&self.0.commands).await;
        }
        self.ask(|reply| Command::Upload(item, reply)).await
    }

    /// Returns once the photo is on the phone's disk. It is sent from there until it has a receipt
    /// or a lasting refusal, by this client or by the next one that is given the folder.
    ///
    /// # Errors
    /// If the disk fails, or the source gives another driver's tokens.
    pub async fn enqueue(
        &self,
        delivery: Name,
        photo: impl Into<Bytes>,
    ) -> Result<(), ClientError> {
        self.enqueue_item(Item::new(delivery, photo)).await
    }

    /// Like [`Self::enqueue`], for any item.
    pub async fn enqueue_item(&self, item: Item) -> Result<(), ClientError> {
        self.folder()?;
        self.ask(Command::Photographer).await?;
        self.on_disk(|folder| folder.claim().and_then(|()| folder.queue.push(item)))
            .await
    }

    /// Takes the items with this ID out of the queue, and says whether there were any. They get no
    /// outcome. One that had been sent to its end may be stored all the same.
    pub async fn cancel(&self, id: impl Into<ItemId>) -> Result<bool, ClientError> {
        let id = id.into();
        self.on_disk(move |folder| folder.queue.cancel(&id)).await
    }

    /// The deliveries whose photos are queued and have no outcome yet, oldest first.
    pub fn queued(&self) -> Vec<Name> {
        let photos = self.queued_items().into_iter().filter(is_photo);
        photos.map(|id| id.delivery).collect()
    }

    /// Like [`Self::queued`], for all items.
    pub fn queued_items(&self) -> Vec<ItemId> {
        self.folder().map_or(Vec::new(), |it| it.queue.ids())
    }

    /// How far each item has come that has begun and has no outcome, whether it is queued or uploaded.
    pub fn progress(&self) -> watch::Receiver<Vec<Progress>> {
        self.0.progress.clone()
    }

    /// Confirms the outcome that it gave last time, and then waits for the next outcome of a queued
    /// photo. Outcomes stay in the folder until they are confirmed: every refusal, with its photo, and
    /// the latest 1,024 receipts. A photo whose file is damaged or gone is refused as `Malformed`.
    /// It is cancel-safe, and is for one reader.
    pub async fn next_outcome(&self) -> Result<(Name, Result<(), Refusal>), ClientError> {
        self.confirm(|it| it.confirm_for(Reader::NextPhoto))?;
        let outcome = self.folder()?.queue.give_outcome(Reader::NextPhoto).await;
        let (id, outcome) = outcome.ok_or(ClientError::ShutDown)?;
        Ok((id.delivery, outcome))
    }

    /// Gives the oldest outcome of a photo that no run has confirmed, and confirms nothing.
    pub async fn peek_outcome(&self) -> Result<(Name, Result<(), Refusal>), ClientError> {
        let outcome = self.folder()?.queue.give_outcome(Reader::Photos).await;
        let (id, outcome) = outcome.ok_or(ClientError::ShutDown)?;
        Ok((id.delivery, outcome))
    }

    /// Like [`Self::peek_outcome`], for all items, photos included.
    pub async fn peek_item_outcome(&self) -> Result<(ItemId, Result<(), Refusal>), ClientError> {
        let outcome = self.folder()?.queue.give_outcome(Reader::Items).await;
        outcome.ok_or(ClientError::ShutDown)
    }

    /// Takes this item's receipt out of the folder, if it has been given.
    pub fn confirm_receipt(&self, id: impl Into<ItemId>) -> Result<(), ClientError> {
        self.confirm(|it| it.confirm_named(&id.into(), true))
    }

    /// Takes this item's refusal out of the folder, with the item, if it has been given.
    pub fn confirm_refusal(&self, id: impl Into<ItemId>) -> Result<(), ClientError> {
        self.confirm(|it| it.confirm_named(&id.into(), false))
    }

    /// Takes the oldest outcome that has been given, if any, out of the folder. It is for one reader.
    ///
    /// # Errors
    /// If that is a refusal, and this client has been asked for the outcomes both of photos and of items.
    pub fn confirm_outcome(&self) -> Result<(), ClientError> {
        (self.confirm(Outcomes::confirm_unnamed)?).map_err(|it| ClientError::Queue(it.to_string()))
    }

    /// Queues a ping in memory. It is sent on one session after another until a backend has passed
    /// it on.
    ///
    /// # Errors
    /// If 1,024 pings or 512 KiB are waiting already, or the token is malformed.
    pub async fn ping(&self, ping: &[u8]) -> Result<(), ClientError> {
        let ping = check_ping(ping)?;
        self.ask(|reply| Command::Ping(ping, reply)).await
    }

    /// Like [`Self::ping`], but returns only once the ping is saved, or else sent where nothing
    /// keeps it. A refusal is an error.
    pub async fn ping_confirmed(&self, ping: &[u8]) -> Result<PingOutcome, ClientError> {
        let ping = check_ping(ping)?;
        self.ask(|reply| Command::AwaitedPing(ping, reply)).await
    }

    /// Sets a value of which only the latest matters, such as a position. It replaces this key's value if
    /// that has not been sent, passes every ping and item, and is sent again on each new session.
    ///
    /// # Errors
    /// If it is over 1,024 bytes, its key would be the 17th, or the token is malformed.
    pub async fn set_latest(&self, key: Name, value: &[u8]) -> Result<(), ClientError> {
        let value = Bytes::copy_from_slice(value);
        self.ask(|reply| Command::Latest(key, value, reply)).await
    }

    /// Opens a stream that is one TCP connection to a service that the operator has named. It waits
    /// for a session that is heard and has under 64 such streams, but for no round trip. So a refusal
    /// comes as a [`ServiceCode`](crate::ServiceCode) on the stream. It is cancel-safe.
    ///
    /// # Errors
    /// If there is no session, and the token or TLS is why.
    pub async fn open_stream(
        &self,
        service: Name,
    ) -> Result<(SendStream, RecvStream), ClientError> {
        let ((mut send, recv), heading) = self.ask(|reply| Command::Stream(service, reply)).await?;
        // The caller's first read or write meets the same failure.
        _ = send.write_all(&heading).await;
        Ok((send, recv))
    }

    /// Renews the open sessions, and serves for later ones.
    ///
    /// # Errors
    /// If the token is malformed, or names another driver than this client's.
    pub async fn set_token(&self, token: &str) -> Result<(), ClientError> {
        self.ask(|reply| Command::Token(token.to_owned(), reply))
            .await
    }

    /// Why the client has no token to open a session with, whenever that is so. Queued work waits
    /// meanwhile.
    pub fn rejection(&self) -> watch::Receiver<Option<ClientError>> {
        self.0.rejection.clone()
    }

    /// Why updates are held back, for as long as the disk refuses to record them.
    pub fn why_updates_wait(&self) -> Option<String> {
        self.0.folder.as_ref()?.update_log.lock().failure.clone()
    }

    /// Says that the phone has woken or has a new network, so a token source that has been failing
    /// is asked again at once.
    pub fn wake(&self) {
        self.0.hurry_source.notify_one();
    }

    /// Ends this client and its clones: waiting calls fail, no further update is shown and its
    /// sessions close. The folder is free when it returns, so it waits for a write that has begun.
    pub fn close(&self) {
        self.0.close();
    }

    fn open(
        client: Client,
        driver: Option<Name>,
        claim: &str,
        options: ClientOptions,
    ) -> io::Result<(Self, Updates)> {
        let (token, source) = (options.token, options.token_source);
        if let (Some(driver), Some(token)) = (&driver, &token)
            && let Some(stranger) = Stranger::bearing(token, driver, claim)
        {
            return Err(stranger.turn_away(driver));
        }
        let driver = driver.or_else(|| Some(token::prepare(token.as_ref()?, claim)?.0));
        // A later run could not tell whose the photos are: see journal/one-driver-for-each-courier.md.
        let unnamed = || {
            let text = "a folder needs its driver: give a well-formed token, or name the driver";
            io::Error::new(io::ErrorKind::InvalidInput, text)
        };
        let open = |root: PathBuf| {
            let opened = Folder::open(&root, driver.as_ref().ok_or_else(unnamed)?);
            opened.inspect(|_| client.remember_networks_in(root.join("v1/networks")))
        };
        let folder = options.folder.map(open);
        Ok(Self::start(
            client,
            Whose::Driver(driver, claim.into()),
            token,
            source,
            folder.transpose()?,
        ))
    }

    fn start(
        client: Client,
        whose: Whose,
        token: Option<String>,
        source: Option<TokenSource>,
        folder: Option<(Folder, Vec<HandedOver>)>,
    ) -> (Self, Updates) {
        let (commands, received) = mpsc::channel(COMMAND_BACKLOG);
        let mut instance = crate::random_number();
        if let Some((folder, _)) = &folder {
            instance = u64::from(folder.phone) << 32 | instance >> 32;
        }
        let (mut phone, mut tasks) = (Phone::new(instance), Vec::new());
        let folder = folder.map(|(folder, logged)| {
            logged.into_iter().for_each(|it| phone.remember_update(it));
            phone.remember_unconfirmed(folder.update_log.lock().unconfirmed.clone());
            let sender = folder.queue.clone().send_all(commands.clone());
            tasks.push(tokio::spawn(sender).abort_handle());
            Arc::new(folder)
        });
        let gate = (folder.as_ref()).map_or_else(|| Gate::new(None).into(), |it| it.gate.clone());
        let (updates, reader) = updates::channel(gate.clone(), folder.clone());
        let credentials = Credentials::new(whose, token, source);
        let hurry_source = credentials.hurry.clone();
        let task = Driver::new(client, (phone, instance), credentials, updates);
        let (rejection, progress) = (task.rejection.subscribe(), task.progress.subscribe());
        tasks.push(tokio::spawn(task.run(received)).abort_handle());
        let shared = Shared {
            commands,
            gate,
            folder,
            tasks,
            hurry_source,
            rejection,
            progress,
        };
        (Self(Arc::new(shared)), reader)
    }

    fn folder(&self) -> Result<&Arc<Folder>, ClientError> {
        let missing = || ClientError::Queue("the client was given no folder".into());
        self.0.folder.as_ref().ok_or_else(missing)
    }

    fn confirm<T>(&self, confirm: impl FnOnce(&mut Outcomes) -> T) -> Result<T, ClientError> {
        (self.folder()?.queue.confirm(confirm)).ok_or(ClientError::ShutDown)
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Folder) -> io::Result<T> + Send + 'static,
    ) -> Result<T, ClientError> {
        let folder = self.folder()?.clone();
        let work = move || {
            work(&folder).map_err(|error| match folder.gate.is_shut() {
                true => ClientError::ShutDown,
                false => ClientError::queue(error),
            })
        };
        spawn_blocking(work)
            .await
            .unwrap_or(Err(ClientError::ShutDown))
    }

    async fn ask<T>(&self, command: impl FnOnce(Reply<T>) -> Command) -> Result<T, ClientError> {
        if self.0.gate.is_shut() {
            return Err(ClientError::ShutDown);
        }
        let (reply, outcome) = oneshot::channel();
        // A command that finds no task is dropped, and its reply with it.
        _ = self.0.commands.send(command(reply)).await;
        outcome.await.map_err(|_| ClientError::ShutDown)?
    }
}

fn is_photo(id: &ItemId) -> bool {
    id.name.is_none()
}

fn check_ping(ping: &[u8]) -> Result<Bytes, ClientError> {
    let fits = ping.len() <= MAX_MESSAGE_BYTES;
    (fits.then(|| Bytes::copy_from_slice(ping))).ok_or(ClientError::PingTooLarge)
}
