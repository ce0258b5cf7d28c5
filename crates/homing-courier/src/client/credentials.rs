//! Whose client this is, the driver's token, and how the client gets a fresh one.

use std::fmt;
use std::future::pending;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::ClientError;
use super::folder::{Folder, check_driver};
use crate::{Fault, Name, token};

/// A source that has not answered by then has failed.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(30);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// A later run could not tell whose such a photo is: see journal/one-driver-for-each-courier.md.
const NO_DRIVER: &str = "the photo was not saved, because this folder has never had a token: name \
                         the driver when opening the courier, or try again once there is a token";

type Fetch = Pin<Box<dyn Future<Output = Option<String>> + Send>>;

/// The application's way to get a fresh token, usually from its login service.
///
/// It is called at the start if there is no token, when a backend warns that the token will expire,
/// and after a refusal. While it gives `None` or tokens that are refused, it is called less often,
/// until [`CourierClient::wake`](super::CourierClient::wake).
#[derive(Clone)]
pub struct TokenSource(Arc<dyn Fn() -> Fetch + Send + Sync>);

impl TokenSource {
    pub fn new<F>(fetch: impl Fn() -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Option<String>> + Send + 'static,
    {
        Self(Arc::new(move || Box::pin(fetch())))
    }
}

impl fmt::Debug for TokenSource {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("TokenSource")
    }
}

pub(super) struct Credentials {
    /// The token for the next session.
    token: Option<String>,
    /// Why the last token was given up. Never having had one is no refusal.
    refusal: Option<Fault>,
    /// The refusals since a session was last welcomed, and the source's failures to mend them.
    strikes: u32,
    source: Option<TokenSource>,
    fetching: Option<Fetch>,
    /// How often the source was asked for want of a token since a session was last welcomed.
    fetches: u32,
    /// Ends the pause before the source is asked.
    pub hurry: Arc<Notify>,
    /// The one driver whom the client serves. It never changes once it is known.
    driver: Option<Name>,
    /// Another driver, if the source's last token was theirs. That is who is using the phone.
    stranger: Option<Name>,
    /// The source is about to say who is using the phone.
    awaits_source: bool,
    folder: Option<Arc<Folder>>,
}

impl Credentials {
    /// `named` is the driver whom the application has named, by itself or with `token`.
    pub fn new(
        named: Option<Name>,
        token: Option<String>,
        source: Option<TokenSource>,
        folder: Option<Arc<Folder>>,
    ) -> Self {
        let mut credentials = Self {
            token: None,
            refusal: None,
            strikes: 0,
            awaits_source: named.is_none() && source.is_some(),
            source,
            fetching: None,
            fetches: 0,
            hurry: Arc::default(),
            driver: named.or_else(|| folder.as_ref()?.owner()),
            stranger: None,
            folder,
        };
        if token.is_none_or(|token| credentials.set(token).is_err()) {
            credentials.fetch_again();
        }
        credentials
    }

    pub fn token(&self) -> Option<&str> {
        self.token.as_deref()
    }

    /// Why callers should wait no longer. A first refusal is none of theirs if a source can mend it.
    pub fn rejection(&self) -> Option<Fault> {
        match (&self.token, &self.source) {
            (Some(_), _) => None,
            (None, None) => self.refusal.or(Some(Fault::InvalidToken)),
            (None, Some(_)) if self.stranger.is_some() => Some(Fault::InvalidToken),
            (None, Some(_)) => self.refusal.filter(|_| self.strikes > 1),
        }
    }

    /// A photo is about to be queued, so the source is asked at once if its owner is in doubt.
    pub fn inquire(&mut self) {
        if self.source.is_some() && (self.driver.is_none() || self.stranger.is_some()) {
            self.awaits_source = true;
            self.hurry.notify_one();
            self.fetch_after(Duration::ZERO);
        }
    }

    /// Whose a photo is that is queued now, or `None` while the source is about to say.
    pub fn photographer(&self) -> Option<Result<Name, ClientError>> {
        if self.awaits_source {
            return None;
        }
        let Some(driver) = &self.driver else {
            return Some(Err(ClientError::Queue(NO_DRIVER.into())));
        };
        let checked = check_driver(driver, self.stranger.as_ref().unwrap_or(driver));
        Some((checked.map(|()| driver.clone())).map_err(ClientError::queue))
    }

    /// The first token that names a driver makes the client that driver's.
    pub fn set(&mut self, token: String) -> Result<(), Fault> {
        let Some((named, _)) = token::claim(&token) else {
            self.refuse(Fault::InvalidToken);
            return Ok(());
        };
        if let (None, Some(folder)) = (&self.driver, self.folder.clone()) {
            let driver = named.clone();
            // If this fails, the first photo to be queued makes the claim.
            spawn_blocking(move || folder.claim(&driver));
        }
        if *self.driver.get_or_insert_with(|| named.clone()) != named {
            return Err(Fault::InvalidToken);
        }
        (self.token, self.stranger, self.awaits_source) = (Some(token), None, false);
        Ok(())
    }

    pub fn refuse(&mut self, fault: Fault) {
        (self.token, self.refusal) = (None, Some(fault));
        self.strikes = self.strikes.saturating_add(1);
        self.fetch_again();
    }

    /// A backend has accepted a token.
    pub fn welcome(&mut self) {
        (self.strikes, self.fetches) = (0, 0);
    }

    /// Asks the source for a token, unless there is none or it is being asked already.
    pub fn fetch_after(&mut self, pause: Duration) {
        if let (Some(source), None) = (self.source.clone(), &self.fetching) {
            let hurry = self.hurry.clone();
            self.fetching = Some(Box::pin(async move {
                _ = timeout(pause, hurry.notified()).await;
                timeout(SOURCE_TIMEOUT, source.0()).await.ok().flatten()
            }));
        }
    }

    /// Waits for the source's answer, and says whether it gave a token. It is cancel-safe.
    pub async fn fetched(&mut self) -> bool {
        let Some(fetching) = &mut self.fetching else {
            return pending().await;
        };
        let answer = fetching.await;
        (self.fetching, self.awaits_source) = (None, false);
        let named = answer.as_deref().and_then(token::claim);
        match (answer, named) {
            (Some(token), Some((named, _))) => match self.set(token) {
                Ok(()) => return true,
                Err(_) => self.stranger = Some(named),
            },
            (Some(_), None) if self.token.is_none() => {
                self.refusal.get_or_insert(Fault::InvalidToken);
            }
            _ => {}
        }
        match (&self.token, self.refusal) {
            (Some(_), _) => {}
            (None, Some(fault)) => self.refuse(fault),
            (None, None) => self.fetch_again(),
        }
        false
    }

    fn fetch_again(&mut self) {
        let pause = Duration::from_secs((1 << self.fetches.min(6)) - 1);
        self.fetches = self.fetches.saturating_add(1);
        self.fetch_after(pause.min(LONGEST_PAUSE));
    }
}
