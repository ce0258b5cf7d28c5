//! Whose client this is, the driver's token, and how the client gets a fresh one.

use std::fmt;
use std::future::pending;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use super::ClientError;
use super::claims::{Bearer, Claims};
use super::owner::not_for;
use crate::{Fault, Name, token};

/// A source that has not answered by then has failed.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(30);
/// How long photos wait for a backend to say whose a token is, before the application is believed.
const VERDICT_PATIENCE: Duration = Duration::from_secs(5);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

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

pub(super) enum Whose {
    /// One driver's, whom the application may have named.
    Driver(Option<Name>),
    /// Whoever's a backend finds its JWT to be.
    Bearer,
}

pub(super) struct Credentials {
    /// The token for the next session.
    token: Option<String>,
    /// Why the last token was given up. Never having had one is no refusal.
    refusal: Option<ClientError>,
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
    /// It has nothing of any driver's, so backends alone say whom its JWTs name.
    is_nameless: bool,
    /// Another driver, if the source's last token was theirs. That is who is using the phone.
    stranger: Option<String>,
    claims: Claims,
    /// It lasts until a backend accepts the present token, or one comes that is plainly the driver's.
    doubt: Option<Doubt>,
    /// The source is about to say who is using the phone.
    awaits_source: bool,
}

/// What is thought of a token that is being tried, though it may not be the driver's.
#[derive(Clone, Copy, PartialEq)]
enum Doubt {
    /// Photos wait until then.
    Open(Instant),
    /// Photos are refused.
    Grave,
}

pub(super) const SOMEONE_ELSE: &str = "the bearer of the last token";

impl Credentials {
    pub fn new(
        whose: Whose,
        token: Option<String>,
        source: Option<TokenSource>,
        claims: Claims,
    ) -> Self {
        let mut credentials = Self {
            token: None,
            refusal: None,
            strikes: 0,
            awaits_source: false,
            source,
            fetching: None,
            fetches: 0,
            hurry: Arc::default(),
            is_nameless: matches!(whose, Whose::Bearer),
            driver: match whose {
                Whose::Driver(named) => named,
                Whose::Bearer => None,
            },
            stranger: None,
            claims,
            doubt: None,
        };
        if token.is_none_or(|token| credentials.set(token).is_err()) {
            credentials.fetch_again();
        }
        credentials
    }

    pub fn token(&self) -> Option<&str> {
        self.token.as_deref()
    }

    /// Why callers should wait no longer. A backend's first refusal is none of theirs if a source
    /// can mend it, as it can an expired token.
    pub fn rejection(&self) -> Option<ClientError> {
        let (refusal, invalid) = (self.refusal.clone(), Fault::InvalidToken.into());
        match (&self.token, &self.source) {
            (Some(_), _) => None,
            (None, None) => refusal.or(Some(invalid)),
            (None, Some(_)) if self.stranger.is_some() => Some(invalid),
            (None, Some(_)) => {
                refusal.filter(|it| self.strikes > 1 || *it == ClientError::MalformedToken)
            }
        }
    }

    /// A photo is about to be queued, so the source is asked at once if another driver had the phone.
    pub fn inquire(&mut self) {
        if self.photographer().is_some() && self.source.is_some() {
            self.awaits_source = true;
            self.hurry.notify_one();
            self.fetch_after(Duration::ZERO);
        }
    }

    /// Whether a photo that is queued now is the driver's, or `None` while the source or a backend is about to say.
    pub fn check_photographer(&self) -> Option<Result<(), ClientError>> {
        let checked = match (&self.driver, self.photographer()) {
            (Some(driver), Some(stranger)) => Err(ClientError::queue(not_for(driver, stranger))),
            _ => Ok(()),
        };
        let awaits_backend = self.verdict_due().is_some_and(|it| Instant::now() < it);
        (!self.awaits_source && !awaits_backend).then_some(checked)
    }

    /// When [`Self::check_photographer`] stops waiting, if it waits only for a backend.
    pub fn verdict_due(&self) -> Option<Instant> {
        match self.doubt {
            Some(Doubt::Open(until)) if !self.awaits_source => Some(until),
            _ => None,
        }
    }

    /// Who is using the phone, if that is not the driver.
    fn photographer(&self) -> Option<&str> {
        let suspect = (self.doubt == Some(Doubt::Grave)).then_some(SOMEONE_ELSE);
        self.stranger.as_deref().or(suspect)
    }

    /// The first token that names a driver makes the client that driver's. A token that is not taken
    /// leaves the present one in use.
    pub fn set(&mut self, token: String) -> Result<(), ClientError> {
        if self.is_nameless && token::is_jwt(&token) {
            (self.token, self.stranger) = (Some(token), None);
            return Ok(());
        }
        let Some((named, token)) = token::prepare(&token, self.driver.as_ref()) else {
            // A JWT that does not name the driver is another's, though no claim may say whose.
            if self.driver.is_some() && token::may_name_a_driver(&token) {
                return Err(Fault::InvalidToken.into());
            }
            self.refusal = Some(ClientError::MalformedToken);
            return Err(ClientError::MalformedToken);
        };
        if *self.driver.get_or_insert_with(|| named.clone()) != named {
            return Err(Fault::InvalidToken.into());
        }
        self.doubt = match self.claims.judge(&token) {
            Bearer::Driver => None,
            Bearer::Unknown => {
                (self.doubt).or(Some(Doubt::Open(Instant::now() + VERDICT_PATIENCE)))
            }
            Bearer::Stranger if self.token.is_some() && self.doubt.is_none() => {
                return Err(Fault::InvalidToken.into());
            }
            // The fleet's setting may have changed, and otherwise a backend refuses it.
            Bearer::Stranger => Some(Doubt::Grave),
        };
        (self.token, self.stranger, self.awaits_source) = (Some(token), None, false);
        Ok(())
    }

    /// A backend has said that the present token is another driver's.
    pub fn suspect(&mut self) {
        self.doubt = Some(Doubt::Grave);
    }

    /// A backend has said whose a renewal is. Only the present token tells who is using the phone.
    pub fn take_verdict(&mut self, fingerprint: u64, is_drivers: bool) {
        match (self.token.clone()).filter(|it| token::fingerprint(it.as_bytes()) == fingerprint) {
            Some(token) if is_drivers => self.welcome(&token),
            Some(_) => self.suspect(),
            None => {}
        }
    }

    /// A backend has said which claim names the driver, which settles whose the present token is.
    pub fn take_claim(&mut self, claim: String) {
        self.claims.keep([claim].into());
        if let (Some(token), Some(_)) = (&self.token, self.doubt) {
            self.doubt = (self.claims.judge(token) != Bearer::Driver).then_some(Doubt::Grave);
        }
    }

    pub fn refuse(&mut self, why: ClientError) {
        (self.token, self.refusal) = (None, Some(why));
        self.strikes = self.strikes.saturating_add(1);
        self.fetch_again();
    }

    /// A backend has accepted a token.
    pub fn welcome(&mut self, token: &str) {
        self.claims.learn(token);
        let present = self.token.as_deref().map(|it| self.claims.judge(it));
        self.doubt.take_if(|_| present == Some(Bearer::Driver));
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
        if let Some(token) = answer {
            let named = token::prepare(&token, self.driver.as_ref()).map(|(named, _)| named);
            match self.set(token) {
                Ok(()) => return true,
                Err(ClientError::MalformedToken) => {}
                Err(_) => {
                    let other = named.filter(|it| Some(it) != self.driver.as_ref());
                    self.stranger = Some(other.map_or(SOMEONE_ELSE.into(), |it| it.to_string()));
                }
            }
        }
        match (&self.token, self.refusal.clone()) {
            (Some(_), _) => {}
            (None, Some(why)) => self.refuse(why),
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
