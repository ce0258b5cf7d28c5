//! The driver's token, and how the client gets a fresh one.

use std::fmt;
use std::future::pending;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use super::folder::Owner;
use crate::{Fault, Name, token};

/// A source that has not answered by then has failed.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(30);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

type Fetch = Pin<Box<dyn Future<Output = Option<String>> + Send>>;

/// The application's way to get a fresh token, usually from its login service.
///
/// It is called at the start if there is no token, when a backend warns that the token will expire,
/// and after a refusal. While it gives `None` or tokens that are refused, it is called less often.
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
    /// The token for the next session, or why there is none.
    token: Result<String, Fault>,
    source: Option<TokenSource>,
    fetching: Option<Fetch>,
    /// How often the token has been refused or missing since a session was last welcomed.
    failures: u32,
    /// The driver whom a backend has welcomed. Another's token would claim this one's photos.
    driver: Option<Name>,
    owner: Option<Owner>,
}

impl Credentials {
    pub fn new(token: Option<String>, source: Option<TokenSource>, owner: Option<Owner>) -> Self {
        let mut credentials = Self {
            token: Err(Fault::InvalidToken),
            source,
            fetching: None,
            failures: 0,
            driver: owner.as_ref().and_then(|owner| owner.driver.clone()),
            owner,
        };
        if token.is_none_or(|token| credentials.set(token).is_err()) {
            credentials.refuse(Fault::InvalidToken);
        }
        credentials
    }

    pub fn token(&self) -> Option<&str> {
        self.token.as_deref().ok()
    }

    /// Why callers should wait no longer. A first refusal is none of theirs if a source can mend it.
    pub fn rejection(&self) -> Option<Fault> {
        let may_be_mended = self.source.is_some() && self.failures <= 1;
        let fault = self.token.as_ref().err().copied();
        fault.filter(|_| !may_be_mended)
    }

    pub fn set(&mut self, token: String) -> Result<(), Fault> {
        match (token::claim(&token), &self.driver) {
            (Some((named, _)), Some(driver)) if named != *driver => {
                return Err(Fault::InvalidToken);
            }
            (Some(_), _) => self.token = Ok(token),
            (None, _) => self.refuse(Fault::InvalidToken),
        }
        Ok(())
    }

    pub fn refuse(&mut self, fault: Fault) {
        self.token = Err(fault);
        let pause = Duration::from_secs((1 << self.failures.min(6)) - 1);
        self.failures = self.failures.saturating_add(1);
        self.fetch_after(pause.min(LONGEST_PAUSE));
    }

    /// A backend has accepted this token.
    pub fn welcome(&mut self, token: &str) {
        self.failures = 0;
        if self.driver.is_none()
            && let Some((driver, _)) = token::claim(token)
        {
            if let Some(owner) = self.owner.take() {
                owner.claim(driver.clone());
            }
            self.driver = Some(driver);
        }
    }

    /// Asks the source for a token, unless there is none or it is being asked already.
    pub fn fetch_after(&mut self, pause: Duration) {
        if let (Some(source), None) = (self.source.clone(), &self.fetching) {
            self.fetching = Some(Box::pin(async move {
                tokio::time::sleep(pause).await;
                let fetched = tokio::time::timeout(SOURCE_TIMEOUT, source.0()).await;
                fetched.ok().flatten()
            }));
        }
    }

    /// Waits for the source's answer, and says whether it gave a token. It is cancel-safe.
    pub async fn fetched(&mut self) -> bool {
        let Some(fetching) = &mut self.fetching else {
            return pending().await;
        };
        let token = fetching.await.filter(|it| token::claim(it).is_some());
        self.fetching = None;
        let is_fresh = token.is_some_and(|token| self.set(token).is_ok());
        if let Err(fault) = self.token {
            self.refuse(fault);
        }
        is_fresh
    }
}
