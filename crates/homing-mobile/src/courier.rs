//! The courier: route updates down, pings and photos up.

use std::sync::Arc;

use homing_courier::{ALPN, ClientError, ClientOptions, CourierClient, Name, TokenSource, Updates};
use tokio::sync::{Mutex, RwLock, RwLockReadGuard};

use crate::link::Link;
use crate::runtime::RUNTIME;
use crate::{HomingError, LinkEvent, Networks, PhotoRefusal, Settings};

/// The application's way to get the driver's token, usually from its login service.
#[uniffi::export(with_foreign)]
#[async_trait::async_trait]
pub trait TokenProvider: Send + Sync {
    /// It is called at the start, shortly before the token expires, and after a refusal. If it
    /// throws, it is called again after a pause.
    async fn token(&self) -> Result<String, HomingError>;
}

/// What became of a queued photo.
#[derive(Clone, Debug, PartialEq, Eq, uniffi::Record)]
pub struct PhotoOutcome {
    pub delivery: String,
    /// With none, this is the receipt: the photo is in the fleet's store for good.
    pub refusal: Option<PhotoRefusal>,
}

/// One driver's courier. It stays connected until it is shut down or released.
#[derive(uniffi::Object)]
pub struct Courier {
    link: Arc<Link>,
    /// Both are `None` after a shutdown, which waits for every call to let go and so frees the folder.
    client: RwLock<Option<CourierClient>>,
    updates: Mutex<Option<Updates>>,
}

#[uniffi::export]
impl Courier {
    /// `folder` holds this driver's queued photos, and which updates were read. Photos that an
    /// earlier run left there are sent. Without `networks`, it uses the default route.
    #[uniffi::constructor(default(networks = None))]
    pub fn new(
        settings: Settings,
        folder: String,
        tokens: Arc<dyn TokenProvider>,
        networks: Option<Arc<Networks>>,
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
        let opened = CourierClient::with_options(link.client()?, options);
        let (client, updates) = opened.map_err(|error| HomingError::Storage {
            reason: error.to_string(),
        })?;
        Ok(Self {
            link,
            client: Some(client).into(),
            updates: Some(updates).into(),
        })
    }

    /// The next route update. Dispatch is told that it was read when this returns it, and it is
    /// not returned again, even by a later run.
    pub async fn next_update(&self) -> Result<Vec<u8>, HomingError> {
        self.link
            .run(async {
                let mut updates = self.updates.lock().await;
                let updates = updates.as_mut().ok_or(HomingError::ShutDown)?;
                updates.recv().await.ok_or(HomingError::ShutDown)
            })
            .await
    }

    /// Queues a ping in memory. It is sent on one session after another until a backend has it.
    pub async fn ping(&self, data: Vec<u8>) -> Result<(), HomingError> {
        self.link
            .run(async { self.client().await?.ping(&data).await })
            .await
    }

    /// Like `ping`, but returns only when a backend has the ping.
    pub async fn ping_confirmed(&self, data: Vec<u8>) -> Result<(), HomingError> {
        self.link
            .run(async { self.client().await?.ping_confirmed(&data).await })
            .await
    }

    /// Returns once the photo is on the phone's disk. It stays there until it has an outcome.
    pub async fn queue_photo(&self, delivery: String, photo: Vec<u8>) -> Result<(), HomingError> {
        let delivery: Name = delivery.parse().map_err(HomingError::invalid)?;
        self.link
            .run(async { self.client().await?.enqueue(delivery, photo).await })
            .await
    }

    /// The deliveries whose photos have no outcome yet, oldest first.
    pub fn queued_photos(&self) -> Result<Vec<String>, HomingError> {
        let client = self.client.try_read().map_err(|_| HomingError::ShutDown)?;
        let queued = client.as_ref().ok_or(HomingError::ShutDown)?.queued();
        Ok(queued.iter().map(|name| name.as_str().into()).collect())
    }

    /// The next outcome of a queued photo, which may be one that an earlier run queued.
    pub async fn next_photo_outcome(&self) -> Result<PhotoOutcome, HomingError> {
        let (delivery, outcome) = self
            .link
            .run(async { self.client().await?.next_outcome().await })
            .await?;
        Ok(PhotoOutcome {
            delivery: delivery.as_str().into(),
            refusal: outcome.err().map(Into::into),
        })
    }

    /// The next event. Only the latest 16 are kept.
    pub async fn next_event(&self) -> Result<LinkEvent, HomingError> {
        self.link.next_event().await
    }

    /// Ends every call that is waiting, closes the session and frees the folder.
    pub async fn shutdown(&self) {
        let release = async {
            self.client.write().await.take();
            self.updates.lock().await.take();
        };
        self.link.shutdown(release).await;
    }
}

impl Courier {
    async fn client(&self) -> Result<RwLockReadGuard<'_, CourierClient>, ClientError> {
        let client = RwLockReadGuard::try_map(self.client.read().await, Option::as_ref);
        client.map_err(|_| ClientError::ShutDown)
    }
}
