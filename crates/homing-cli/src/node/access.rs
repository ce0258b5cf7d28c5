//! Who may be served. [`Record::judge`] says so when a session starts, for each of a gateway's streams,
//! and whenever the settings, the time or the revocations may have changed the answer.
//!
//! An application may have credentials of its own inside the session, and judges those in the same way.

use std::any::Any;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use homing::{Bystander, Session};
use rustls::pki_types::UnixTime;
use rustls::time_provider::TimeProvider;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::applications::Applications;
use super::issuers::Issuers;
use super::{Application, Wait};

/// The close code for a session that may not use the application that it asked for.
pub const REFUSED: u64 = 0x2f;
pub const UNVETTED: &str = "this backend cannot tell who is revoked";
/// How long a new session waits for a backend to take or renew its lease.
pub const PATIENCE: Duration = Duration::from_secs(5);
/// A certificate may last longer than a timer can count.
const LONGEST_SLEEP: Duration = Duration::from_secs(24 * 3600);
/// The time is looked at this often, for steps of over this much.
const CLOCK_LOOK: Duration = Duration::from_millis(500);

/// Knows whose certificates are revoked.
pub trait Revocations: Send + Sync {
    /// Fails if the session's is. While `guard` is kept, a later revocation closes the session.
    fn judge(&self, session: &Arc<Bystander>, guard: &mut Guard) -> Result<(), &'static str>;
    /// Waits until it knows them well enough for a session to be served.
    fn known(&self) -> Wait<'_>;
    /// The clock has stepped.
    fn review(&self);
}

pub type Guard = Option<Box<dyn Any + Send>>;

/// The time since 1970, by which clients' certificates are judged.
#[derive(Clone)]
pub struct Clock(Arc<dyn Fn() -> Duration + Send + Sync>);

impl Clock {
    pub fn new(read: impl Fn() -> Duration + Send + Sync + 'static) -> Self {
        Self(Arc::new(read))
    }

    fn now(&self) -> Duration {
        self.0()
    }
}

impl std::fmt::Debug for Clock {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.now().fmt(f)
    }
}

impl TimeProvider for Clock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(self.now()))
    }
}

/// Holds the settings in force, and lets sessions in by them. Clones share it.
#[derive(Clone)]
pub struct Admission(watch::Sender<Arc<Applications>>);

/// A session's leave to be served. The backend closes the session when that ends, as when its
/// certificate expires or is revoked.
#[derive(Clone)]
pub struct Pass(Arc<Record>);

/// How one session proved itself.
struct Record {
    session: Arc<Bystander>,
    alpn: Vec<u8>,
    settings: watch::Receiver<Arc<Applications>>,
    certificate: Option<Mutex<Certificate>>,
}

/// What is known of a session's certificate.
#[derive(Default)]
struct Certificate {
    /// Those that it was last verified against, and the first and last seconds for which that holds.
    issuers: Arc<Issuers>,
    since_s: u64,
    until_s: u64,
    guard: Guard,
}

impl Admission {
    pub fn new(applications: Applications) -> Self {
        let admission = Self(watch::Sender::new(Arc::new(applications)));
        tokio::spawn(admission.clone().follow_time());
        admission
    }

    pub fn set(&self, applications: Applications) {
        self.0.send_replace(Arc::new(applications));
    }

    pub fn applications(&self) -> Arc<Applications> {
        self.0.borrow().clone()
    }

    pub fn admit(&self, session: Session) {
        let (alpn, certificate) = (session.alpn(), session.client_certificate());
        let record = Arc::new(Record {
            session: Arc::new(session.clone().into_bystander()),
            alpn,
            settings: self.0.subscribe(),
            certificate: certificate.map(|_| Mutex::default()),
        });
        match self.applications().find(&record.alpn) {
            Some(it) if it.is_own_judge() && record.certificate.is_none() => match it.admits(false)
            {
                Ok(()) => it.serve(session, Pass(record)),
                Err(reason) => session.close(REFUSED, reason),
            },
            _ => drop(tokio::spawn(record.attend(session))),
        }
    }

    /// Expiries are kept by timers, which a step of the time leaves behind.
    async fn follow_time(self) {
        let clock = self.applications().clock.clone();
        let now = || clock.now();
        let mut marks = (Instant::now(), now());
        loop {
            sleep(CLOCK_LOOK).await;
            if now().abs_diff(marks.1 + marks.0.elapsed()) > CLOCK_LOOK {
                marks = (Instant::now(), now());
                self.0.send_modify(|_| {});
                (self.applications().revocations.iter()).for_each(|it| it.review());
            }
        }
    }
}

impl Pass {
    /// Judges the session again, and gives its application as the settings in force have it. If it may
    /// no longer be served, that closes it.
    pub fn current<A: Application>(&self) -> Option<Arc<A>> {
        let application: Arc<dyn Any + Send + Sync> = self.0.check()?;
        application.downcast().ok()
    }
}

impl Record {
    /// Gives the session's application if the settings in force let it be served. Otherwise it closes the session.
    fn check(&self) -> Option<Arc<dyn Application>> {
        let applications = self.settings.borrow().clone();
        let verdict = self.judge(&applications);
        let verdict = verdict.inspect_err(|reason| self.session.close(REFUSED, reason));
        verdict.ok().cloned()
    }

    fn judge<'a>(
        &self,
        applications: &'a Applications,
    ) -> Result<&'a Arc<dyn Application>, &'static str> {
        let application =
            (applications.find(&self.alpn)).ok_or("this application is no longer served")?;
        application.admits(self.certificate.is_some())?;
        let Some(mut known) = self.certificate() else {
            return Ok(application);
        };
        let chain = || (self.session).with_connection(|it| it.client_chain().to_vec());
        let now_s = applications.clock.now().as_secs();
        // Settings that ask for no certificate distrust no issuer.
        let issuers = match applications.issuers.is_empty() {
            true => known.issuers.clone(),
            false => applications.issuers.clone(),
        };
        if !(known.since_s..=known.until_s).contains(&now_s) || known.issuers != issuers {
            (known.since_s, known.until_s) = (now_s, issuers.vouch(&chain(), now_s)?);
        }
        known.issuers = issuers;

        match &applications.revocations {
            Some(revocations) => revocations.judge(&self.session, &mut known.guard)?,
            None => known.guard = None,
        }
        Ok(application)
    }

    /// Hands the session to its application, and judges it again until it ends.
    async fn attend(self: Arc<Self>, session: Session) -> Option<()> {
        let mut settings = self.settings.clone();
        let is_guarded = !self.check()?.is_own_judge() && self.certificate.is_some();
        let revocations = settings.borrow().revocations.clone().filter(|_| is_guarded);
        if let Some(revocations) = revocations
            && Box::pin(timeout(PATIENCE, revocations.known()))
                .await
                .is_err()
        {
            session.close(REFUSED, UNVETTED);
            return None;
        }
        self.check()?.serve(session, Pass(self.clone()));
        loop {
            tokio::select! {
                _ = self.session.closed() => return None,
                Ok(()) = settings.changed() => {}
                () = sleep(self.time_left()) => {}
            }
            self.check()?;
        }
    }

    fn time_left(&self) -> Duration {
        let until_s = self.certificate().map_or(u64::MAX, |it| it.until_s + 1);
        let now = self.settings.borrow().clock.now();
        let left = Duration::from_secs(until_s).saturating_sub(now);
        left.min(LONGEST_SLEEP)
    }

    fn certificate(&self) -> Option<std::sync::MutexGuard<'_, Certificate>> {
        Some(
            self.certificate
                .as_ref()?
                .lock()
                .expect("judging does not panic"),
        )
    }
}
