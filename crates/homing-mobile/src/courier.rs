//! The courier: route updates down, pings, photos and other items up.

use std::sync::Arc;

use homing_courier::{
    ALPN, ClientOptions, CourierClient, Name, Progress, Refusal, TokenSource, Updates,
};
use tokio::sync::{Mutex, watch};

use crate::link::Link;
use crate::runtime::RUNTIME;
use crate::{
    HomingError, Item, ItemId, ItemOutcome, ItemProgress, LinkEvent, Networks, PhotoRefusal,
    ServiceSocket, Settings,
};

/// The application's way to get the driver's token, usually from its login service.
#[uniffi::export(with_foreign)]
#[async_trait::async_trait]
pub trait TokenProvider: Send + Sync {
    /// It is called at the start, shortly before the token expires, and after a refusal. If it
    /// throws, it is called again after a pause, which a new network or `Networks.wake` ends.
    async fn token(&self) -> Result<String, HomingError>;
}

/// How far a ping has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, uniffi::Enum)]
pub enum PingOutcome {
    /// A stream has acknowledged it.
    Saved,
    /// It went to whoever was listening, and nothing keeps it.
    Sent,
}

/// What became of a queued photo.
#[derive(Clone, Debug, PartialEq, Eq, uniffi::Record)]
pub struct PhotoOutcome {
    pub delivery: String,
    /// With none, this is the receipt: the photo is in the fleet's store for good.
    pub refusal: Option<PhotoRefusal>,
}

impl From<(Name, Result<(), Refusal>)> for PhotoOutcome {
    fn from((delivery, outcome): (Name, Result<(), Refusal>)) -> Self {
        Self {
            delivery: delivery.as_str().into(),
            refusal: outcome.err().map(Into::into),
        }
    }
}

/// One driver's courier. It stays connected until it is shut down or released.
#[derive(uniffi::Object)]
pub struct Courier {
    link: Arc<Link>,
    client: Arc<CourierClient>,
    updates: Mutex<Updates>,
    progress: Mutex<watch::Receiver<Vec<Progress>>>,
    last_photo: LastGiven,
    last_item: LastGiven,
}

/// The outcome that one kind of call gave last.
type LastGiven = parking_lot::Mutex<Option<ItemOutcome>>;

#[uniffi::export]
impl Courier {
    /// `folder` holds this driver's queued photos, and which updates were read. Photos that an
    /// earlier run left there are sent. Without `networks`, it uses the default route.
    ///
    /// `driver` is the name in this driver's tokens. Another driver's folder is refused.
    #[uniffi::constructor]
    pub fn new(
        settings: Settings,
        folder: String,
        tokens: Arc<dyn TokenProvider>,
        networks: Option<Arc<Networks>>,
        driver: String,
    ) -> Result<Self, HomingError> {
        Self::with_claim(settings, folder, tokens, networks, driver, "sub".into())
    }

    /// The same, for a fleet whose JWTs name their driver in another claim than `sub`. `claim` is the
    /// fleet's `courier.jwt.claim`.
    #[uniffi::constructor]
    pub fn with_claim(
        settings: Settings,
        folder: String,
        tokens: Arc<dyn TokenProvider>,
        networks: Option<Arc<Networks>>,
        driver: String,
        claim: String,
    ) -> Result<Self, HomingError> {
        let link = Link::open(settings, ALPN, networks)?;
        let source = TokenSource::new(move || {
            let tokens = tokens.clone();
            async move { tokens.token().await.ok() }
        });
        let options = ClientOptions {
            token: None,
            token_source: Some(source),
            folder: Some(folder.into()),
        };
        let _entered = RUNTIME.enter();
        let driver = driver.parse().map_err(HomingError::invalid)?;
        let opened = CourierClient::with_claim(link.client()?, driver, &claim, options);
        let (client, updates) = opened.map_err(|error| HomingError::Storage {
            reason: error.to_string(),
        })?;
        let client = Arc::new(client);
        let waking = Arc::downgrade(&client);
        let wake = move || _ = waking.upgrade().inspect(|client| client.wake());
        link.on_wake.get_or_init(|| Box::new(wake));
        link.rejection.get_or_init(|| client.rejection().into());
        Ok(Self {
            link,
            progress: client.progress().into(),
            client,
            updates: updates.into(),
            last_photo: LastGiven::default(),
            last_item: LastGiven::default(),
        })
    }

    /// Confirms the update that it gave last time, and gives the next. Kotlin has only `peek_update`.
    pub async fn next_update(&self) -> Result<Vec<u8>, HomingError> {
        self.link
            .run(async {
                let mut updates = self.updates.lock().await;
                updates.recv().await.ok_or(HomingError::ShutDown)
            })
            .await
    }

    /// The next route update, which it gives again until `confirm_update`.
    /// If the app ends before confirming, dispatch gets `unknown`, and only a kept update comes again.
    pub async fn peek_update(&self) -> Result<Vec<u8>, HomingError> {
        self.link
            .run(async {
                let mut updates = self.updates.lock().await;
                updates.peek().await.ok_or(HomingError::ShutDown)
            })
            .await
    }

    /// Tells dispatch that the update which was last given has been read.
    pub fn confirm_update(&self) -> Result<(), HomingError> {
        self.link.client()?;
        let is_busy = |_| HomingError::invalid("another call is reading updates");
        self.updates.try_lock().map_err(is_busy)?.confirm();
        Ok(())
    }

    /// Why updates are held back, for as long as the disk refuses to record them.
    pub fn why_updates_wait(&self) -> Option<String> {
        self.client.why_updates_wait()
    }

    /// Queues a ping in memory. It is sent on one session after another until a backend has passed
    /// it on. It throws `PingBacklog` if 1,024 pings or 512 KiB are waiting already.
    pub async fn ping(&self, data: Vec<u8>) -> Result<(), HomingError> {
        self.link.run(self.client.ping(&data)).await
    }

    /// Like `ping`, but returns only once the fleet has passed the ping on.
    pub async fn ping_confirmed(&self, data: Vec<u8>) -> Result<PingOutcome, HomingError> {
        let outcome = self.link.run(self.client.ping_confirmed(&data)).await?;
        Ok(match outcome {
            homing_courier::PingOutcome::Saved => PingOutcome::Saved,
            _ => PingOutcome::Sent,
        })
    }

    /// Sets a value of which only the latest matters, such as a position. It replaces this key's value if
    /// that has not been sent, and passes every ping and item. There may be 16 keys, of 1,024 bytes each.
    pub async fn set_latest(&self, key: String, value: Vec<u8>) -> Result<(), HomingError> {
        let key: Name = key.parse().map_err(HomingError::invalid)?;
        self.link.run(self.client.set_latest(key, &value)).await
    }

    /// Returns once the photo is on the phone's disk. It stays there until it has an outcome.
    /// It throws `Storage` while the provider gives another driver's tokens.
    pub async fn queue_photo(&self, delivery: String, photo: Vec<u8>) -> Result<(), HomingError> {
        let delivery: Name = delivery.parse().map_err(HomingError::invalid)?;
        self.link.run(self.client.enqueue(delivery, photo)).await
    }

    /// The deliveries whose photos have no outcome yet, oldest first.
    pub fn queued_photos(&self) -> Result<Vec<String>, HomingError> {
        self.link.client()?;
        let queued = self.client.queued();
        Ok(queued.iter().map(|name| name.as_str().into()).collect())
    }

    /// Confirms the outcome that it gave last time, and gives the next. Kotlin has only
    /// `peek_photo_outcome`.
    pub async fn next_photo_outcome(&self) -> Result<PhotoOutcome, HomingError> {
        Ok(self.give_photo(self.link.run(self.client.next_outcome()).await?.into()))
    }

    /// The next outcome of a queued photo, which this courier and later ones give again until
    /// `confirm_photo_outcome`.
    pub async fn peek_photo_outcome(&self) -> Result<PhotoOutcome, HomingError> {
        Ok(self.give_photo(self.link.run(self.client.peek_outcome()).await?.into()))
    }

    /// Takes the outcome that `peek_photo_outcome` gave last out of the folder, with a refused photo.
    pub fn confirm_photo_outcome(&self) -> Result<(), HomingError> {
        self.confirm_last(&self.last_photo)
    }

    /// Like `queue_photo`, for any item.
    pub async fn queue_item(&self, item: Item) -> Result<(), HomingError> {
        self.link
            .run(self.client.enqueue_item(item.try_into()?))
            .await
    }

    /// The items that have no outcome yet, photos included, oldest first.
    pub fn queued_items(&self) -> Result<Vec<ItemId>, HomingError> {
        self.link.client()?;
        Ok(self
            .client
            .queued_items()
            .iter()
            .map(ItemId::from)
            .collect())
    }

    /// Takes the items with this ID out of the queue, and says whether there were any. They get no
    /// outcome. One that had been sent to its end may be stored all the same.
    pub async fn cancel_item(&self, id: ItemId) -> Result<bool, HomingError> {
        self.link.run(self.client.cancel(id.parse()?)).await
    }

    /// Waits for a change, and gives how far each item has come that has begun and has no outcome.
    pub async fn next_progress(&self) -> Result<Vec<ItemProgress>, HomingError> {
        self.link
            .run(async {
                let mut progress = self.progress.lock().await;
                let changed = progress.changed().await.map_err(|_| HomingError::ShutDown);
                changed.map(|()| {
                    progress
                        .borrow_and_update()
                        .iter()
                        .map(Into::into)
                        .collect()
                })
            })
            .await
    }

    /// Like `peek_photo_outcome`, for all items, photos included.
    pub async fn peek_item_outcome(&self) -> Result<ItemOutcome, HomingError> {
        let (id, outcome) = self.link.run(self.client.peek_item_outcome()).await?;
        let (id, refusal) = ((&id).into(), outcome.err().map(Into::into));
        Ok(self
            .last_item
            .lock()
            .insert(ItemOutcome { id, refusal })
            .clone())
    }

    /// Takes the outcome that `peek_item_outcome` gave last out of the folder, with a refused item.
    pub fn confirm_item_outcome(&self) -> Result<(), HomingError> {
        self.confirm_last(&self.last_item)
    }

    /// Takes this outcome out of the folder, unless it has gone. Any number of readers may use it.
    pub fn confirm_outcome(&self, outcome: ItemOutcome) -> Result<(), HomingError> {
        Ok(match outcome.refusal {
            None => self.client.confirm_receipt(outcome.id.parse()?),
            Some(_) => self.client.confirm_refusal(outcome.id.parse()?),
        }?)
    }

    /// A socket, not yet connected, to a service that the operator has named.
    pub fn socket(&self, service: String) -> Result<ServiceSocket, HomingError> {
        let service = service.parse().map_err(HomingError::invalid)?;
        Ok(ServiceSocket::new(self.client.clone(), service))
    }

    pub fn link_state(&self) -> crate::LinkState {
        self.link.state()
    }

    /// Fails every connection to a service that waits on a session which is replaced and stalled, so that
    /// its client can try again on the new one. Their requests may have taken effect. Pings and items lose nothing.
    pub fn close_stalled_sessions(&self) {
        _ = self.link.client().map(|it| it.close_stalled_sessions());
    }

    /// Says when a quiet phone checks that the fleet can still reach it. Call it at any time.
    pub fn set_watching(&self, watching: crate::Watching) {
        _ = self
            .link
            .client()
            .map(|it| it.set_watching(watching.into()));
    }

    /// The next event. Only the latest 16 are kept.
    pub async fn next_event(&self) -> Result<LinkEvent, HomingError> {
        self.link.next_event().await
    }

    /// Ends every call that is waiting, closes the session and frees the folder. It does so on any
    /// thread, and even in a coroutine that is cancelled.
    pub async fn shutdown(&self) {
        self.client.close();
        self.link.shutdown().await;
    }
}

impl Drop for Courier {
    /// Its sockets share the client, and a pool may hold them for long.
    fn drop(&mut self) {
        self.client.close();
    }
}

impl Courier {
    fn give_photo(&self, outcome: PhotoOutcome) -> PhotoOutcome {
        let PhotoOutcome { delivery, refusal } = outcome.clone();
        let id = ItemId {
            delivery,
            name: None,
        };
        *self.last_photo.lock() = Some(ItemOutcome { id, refusal });
        outcome
    }

    /// If that kind of call has given nothing, the application has one reader, which mixes the kinds.
    fn confirm_last(&self, last: &LastGiven) -> Result<(), HomingError> {
        let last = last.lock().clone();
        match last {
            Some(outcome) => self.confirm_outcome(outcome),
            None => Ok(self.client.confirm_outcome()?),
        }
    }
}
