//! Who may be served. [`Pass::judge`] says so when a session starts, for each of a gateway's streams,
//! and whenever the settings, the time or the revocations may have changed the answer.
//!
//! A token comes inside a courier's session, so the courier judges that in the same way.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use homing::{Bystander, Session};
use homing_courier::{Guard, Tunnel};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::applications::Applications;
use super::issuers::{Issuers, UNREADABLE};
use crate::{host, pem};

/// The close code for a session that may not use the application that it asked for.
pub const REFUSED: u64 = 0x2f;
pub const UNVETTED: &str = "this backend cannot tell who is revoked";
/// How long a new session waits for a backend to learn who is revoked.
pub const PATIENCE: Duration = Duration::from_secs(5);
/// A certificate may last longer than a timer can count.
const LONGEST_SLEEP: Duration = Duration::from_secs(24 * 3600);
/// The wall clock is looked at this often, for steps of over this much.
const CLOCK_LOOK: Duration = Duration::from_millis(500);

/// Holds the settings in force, and lets sessions in by them. Clones share it.
#[derive(Clone)]
pub struct Door(watch::Sender<Arc<Applications>>);

/// One session's record of how it proved itself.
pub struct Pass {
    session: Arc<Bystander>,
    alpn: Vec<u8>,
    settings: watch::Receiver<Arc<Applications>>,
    certificate: Option<Mutex<Certificate>>,
}

/// What is known of a session's certificate.
#[derive(Default)]
struct Certificate {
    /// Those that it was last verified against, and the last second for which that holds.
    issuers: Arc<Issuers>,
    until_s: u64,
    guard: Option<Guard>,
}

impl Door {
    pub fn new(applications: Applications) -> Self {
        let door = Self(watch::Sender::new(Arc::new(applications)));
        tokio::spawn(door.clone().follow_wall_clock());
        door
    }

    pub fn set(&self, applications: Applications) {
        self.0.send_replace(Arc::new(applications));
    }

    pub fn admit(&self, session: Session) {
        let (alpn, certificate) = (session.alpn(), session.client_certificate());
        let applications = self.0.borrow().clone();
        if let Some(courier) = applications.courier_for(&alpn)
            && certificate.is_none()
        {
            // Its token is all that it has to show, so it needs no pass.
            return courier.serve(session);
        }
        let pass = Arc::new(Pass {
            session: Arc::new(session.clone().into_bystander()),
            alpn,
            settings: self.0.subscribe(),
            certificate: certificate.map(|_| Mutex::default()),
        });
        tokio::spawn(pass.attend(session));
    }

    /// Expiries are kept by timers, which a step of the wall clock leaves behind.
    async fn follow_wall_clock(self) {
        let mut marks = (Instant::now(), SystemTime::now());
        loop {
            sleep(CLOCK_LOOK).await;
            let error = (marks.1 + marks.0.elapsed()).elapsed();
            if error.unwrap_or_else(|it| it.duration()) > CLOCK_LOOK {
                marks = (Instant::now(), SystemTime::now());
                self.0.send_modify(|_| {});
                let applications = self.0.borrow().clone();
                applications.warden.iter().for_each(|it| it.review());
            }
        }
    }
}

impl Pass {
    /// Gives the settings in force if they let the session be served. Otherwise it closes the session.
    pub fn check(&self) -> Option<Arc<Applications>> {
        let applications = self.settings.borrow().clone();
        let verdict = self.judge(&applications);
        let verdict = verdict.inspect_err(|reason| self.session.close(REFUSED, reason));
        verdict.ok().map(|()| applications)
    }

    fn judge(&self, applications: &Applications) -> Result<(), &'static str> {
        applications.offers(&self.alpn, self.certificate.is_some())?;
        let Some(mut known) = self.certificate() else {
            return Ok(());
        };
        let chain = || (self.session).with_connection(|it| it.client_chain().to_vec());
        let now_s = host::unix_time();
        // Settings that ask for no certificate distrust no issuer.
        let issuers = match applications.issuers.is_empty() {
            true => known.issuers.clone(),
            false => applications.issuers.clone(),
        };
        if now_s > known.until_s || known.issuers != issuers {
            known.until_s = issuers.vouch(&chain(), now_s)?;
        }
        known.issuers = issuers;

        let Some(warden) = &applications.warden else {
            known.guard = None;
            return Ok(());
        };
        let guard = match known.guard.take() {
            Some(guard) if guard.is_of(warden) => guard,
            _ => {
                let (names, since_s) = pem::holder(&chain()[0]).map_err(|_| UNREADABLE)?;
                warden.guard(Tunnel {
                    session: self.session.clone(),
                    drivers: names.iter().filter_map(|name| name.parse().ok()).collect(),
                    since_s: since_s.try_into().unwrap_or(0),
                    close_code: REFUSED,
                })
            }
        };
        match known.guard.insert(guard).is_revoked() {
            true => Err(Tunnel::REVOKED),
            false => Ok(()),
        }
    }

    /// Hands the session to its application, and judges it again until it ends.
    async fn attend(self: Arc<Self>, session: Session) -> Option<()> {
        let mut settings = self.settings.clone();
        let warden = self.check()?.warden.clone();
        if let Some(warden) = warden.filter(|_| self.certificate.is_some())
            && Box::pin(timeout(PATIENCE, warden.serving())).await.is_err()
        {
            session.close(REFUSED, UNVETTED);
            return None;
        }
        self.check()?.serve(session, self.clone());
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
        let left =
            Duration::from_secs(until_s).saturating_sub(UNIX_EPOCH.elapsed().unwrap_or_default());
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
