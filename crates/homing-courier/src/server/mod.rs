//! The backend: one task for each session, and none for a stream.

mod activity;
mod bearer;
mod clerk;
mod doubt;
mod ledger_time;
mod line;
mod mailbox;
mod observe;
mod pings;
mod roster;
mod task;
mod tunnels;
mod vetting;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use arc_swap::{ArcSwap, ArcSwapOption};
use homing::Session;
use homing::quic::{Load, Valve};
use parking_lot::Mutex;
use tokio::sync::broadcast;

pub use self::activity::{Activity, ActivityKind, Departure, Notice, Presence, Visit};
pub use self::bearer::Bearer;
pub use self::ledger_time::LedgerTime;
use self::line::Line;
pub use self::line::PendingUpdate;
pub use self::mailbox::{Fate, Poster, Recipient};
use self::observe::Records;
pub use self::observe::inquiry;
use self::pings::Outlet;
pub use self::pings::{Ping, PingOwner, PingTicket};
use self::roster::Roster;
use self::task::Serving;
pub use self::tunnels::{Guard, Tunnel};
pub use self::vetting::Permit;
use self::vetting::Vetting;
use crate::{Config, Latest, Name, PhotoStore, ServiceStream, UpdateError, UpdateId, UpdateLabel};

const NOTICE_BACKLOG: usize = 4096;

/// The courier application of one backend. Clones share it.
#[derive(Clone)]
pub struct Courier(Arc<Shared>);

type Observer = Box<dyn Fn(&Activity) + Send + Sync>;
type Admission = Box<dyn Fn(&Name) -> bool + Send + Sync>;
type LatestReader = Box<dyn Fn(&Name, &Visit, Latest) + Send + Sync>;
type Services = Box<dyn Fn(ServiceStream) + Send + Sync>;

struct Shared {
    config: ArcSwap<Config>,
    store: Option<PhotoStore>,
    observer: ArcSwapOption<Observer>,
    admission: ArcSwapOption<Admission>,
    outlet: ArcSwapOption<Outlet>,
    latest_reader: ArcSwapOption<LatestReader>,
    services: ArcSwapOption<Services>,
    notices: broadcast::Sender<Notice>,
    roster: Mutex<Roster>,
    records: Records,
    time: LedgerTime,
    vetting: Arc<Vetting>,
    /// Shut while no traffic may pass to services and gateways.
    valve: Arc<Valve>,
    /// The sender and the next sequence number of the updates that this backend numbers itself.
    sender: u64,
    next_sequence: AtomicU64,
    lease: AtomicU64,
}

impl Courier {
    /// A session is silent once nothing has come from its phone for this long after an update.
    pub const SILENCE: Duration = Duration::from_millis(1500);

    /// Has each receipt's event name this lease after its session, unless it is 0.
    pub fn set_lease(&self, lease: u64) {
        self.0.lease.store(lease, Ordering::Relaxed);
    }

    /// Without a store, every photo is refused, except test photos that `config.load` discards.
    pub fn new(config: Config, store: Option<PhotoStore>) -> Self {
        Self::with_time(config, store, LedgerTime::default())
    }

    /// Like [`Self::new`], but it judges tokens by this time, which its caller has follow a ledger.
    pub fn with_time(config: Config, store: Option<PhotoStore>, time: LedgerTime) -> Self {
        let vetting = Arc::new(Vetting::new());
        Self(Arc::new(Shared {
            config: ArcSwap::from_pointee(config),
            store,
            observer: ArcSwapOption::empty(),
            admission: ArcSwapOption::empty(),
            outlet: ArcSwapOption::empty(),
            latest_reader: ArcSwapOption::empty(),
            services: ArcSwapOption::empty(),
            notices: broadcast::Sender::new(NOTICE_BACKLOG),
            roster: Mutex::default(),
            records: Records::new(),
            time,
            vetting: vetting.clone(),
            valve: Valve::new(move || vetting.passes_traffic()),
            sender: crate::random_number(),
            lease: 0.into(),
            next_sequence: AtomicU64::new(0),
        }))
    }

    /// Applies to every token and photo from now on, in open sessions too. A session whose token was
    /// signed with a key that `config` lacks is closed, once what it has delivered has been read.
    pub fn set_config(&self, config: Config) {
        self.0.config.store(Arc::new(config));
        self.review();
    }

    /// Judges every open session's token again. Call it when the keys of JWTs have changed, or the
    /// time has been stepped.
    pub fn review(&self) {
        self.0.roster.lock().bearers.review();
        let lines = Vec::from_iter(self.0.roster.lock().lines().cloned());
        (lines.iter()).for_each(|line| line.review(&self.0.config.load(), &self.0.time));
    }

    /// False while it is to accept JWTs and has had no set of keys, or while it lacks a valid token key.
    pub fn has_keys(&self) -> bool {
        let config = self.0.config.load();
        !config.lacks_a_valid_key() && config.jwt.iter().all(|it| it.has_keys())
    }

    /// Has `observer` called with every activity from now on, in place of any earlier observer.
    /// It runs on the session's task, so it must not block. It may call this `Courier`.
    pub fn set_observer(&self, observer: impl Fn(&Activity) + Send + Sync + 'static) {
        self.0.observer.store(Some(Arc::new(Box::new(observer))));
    }

    /// Has `admits` asked before each arrival from now on, on the session's task. After a `false` the
    /// session is closed as [`Busy`](crate::Fault::Busy), nothing is announced, and the phone comes again.
    pub fn set_admission(&self, admits: impl Fn(&Name) -> bool + Send + Sync + 'static) {
        self.0.admission.store(Some(Arc::new(Box::new(admits))));
    }

    /// Has every ping from now on handed to `owner`, who says what becomes of it. With no owner, a
    /// ping counts as sent once the observer has had it.
    pub fn set_ping_owner(&self, owner: Arc<dyn PingOwner>) {
        self.0.outlet.store(Some(Arc::new(Outlet::new(owner))));
    }

    /// Has every latest value from now on handed to `read`, on the session's task, so it must not block.
    /// One session's come in order, but each new session repeats them, and an older one's may come late.
    pub fn set_latest_reader(&self, read: impl Fn(&Name, &Visit, Latest) + Send + Sync + 'static) {
        self.0.latest_reader.store(Some(Arc::new(Box::new(read))));
    }

    /// Has every stream that a driver opens to a service from now on handed to `serve`, on the
    /// session's task, so it must not block. The stream ends with its session, as at a revocation.
    pub fn set_services(&self, serve: impl Fn(ServiceStream) + Send + Sync + 'static) {
        self.0.services.store(Some(Arc::new(Box::new(serve))));
    }

    /// Notices from now on. A receiver that falls 4,096 behind is told how many it has lost.
    pub fn notices(&self) -> broadcast::Receiver<Notice> {
        self.0.notices.subscribe()
    }

    /// Every session whose token has been accepted.
    pub fn present(&self) -> Vec<(Name, Visit)> {
        let roster = self.0.roster.lock();
        let visits = roster.visits();
        visits.map(|(name, visit)| (name.clone(), visit)).collect()
    }

    /// The drivers whose latest token names the topic, on any session here. It looks at every session.
    pub fn members(&self, topic: &Name) -> Vec<Name> {
        let lines = Vec::from_iter(self.0.roster.lock().lines().cloned());
        let member = |line: Arc<Line>| {
            let protocol = &line.state.lock().protocol;
            let is_member = protocol.topics().contains(topic) && !line.is_revoked();
            protocol.driver().filter(|_| is_member).cloned()
        };
        let members =
            std::collections::HashSet::<_>::from_iter(lines.into_iter().filter_map(member));
        Vec::from_iter(members)
    }

    /// The driver's session with this backend that updates go on. That is the newest which is not
    /// silent, or else the newest.
    pub fn visit(&self, driver: &Name) -> Option<Visit> {
        Some(self.session(driver)?.0)
    }

    /// The same session, for a [`Poster`]. With a topic, it is chosen among those whose latest token names that.
    pub fn recipient(&self, driver: &Name, topic: Option<&Name>) -> Option<Recipient> {
        let (visit, line) = match topic {
            None => self.session(driver)?,
            Some(topic) => {
                let mut sessions = self.0.roster.lock().sessions(driver).to_vec();
                sessions.retain(|(_, line)| line.state.lock().protocol.topics().contains(topic));
                newest_heard(sessions)?
            }
        };
        Some(Recipient { visit, line })
    }

    /// Whether the driver has sessions here, and all of them are silent.
    pub fn is_silent(&self, driver: &Name) -> bool {
        self.session(driver)
            .is_some_and(|(_, line)| line.is_silent())
    }

    /// Whether the session that [`Self::visit`] gives will be silent unless its phone is heard soon.
    pub fn is_in_doubt(&self, driver: &Name) -> bool {
        (self.session(driver)).is_some_and(|(_, line)| line.is_in_doubt())
    }

    /// Whether that session's worker is full, and so may be holding its updates back.
    pub fn is_held_back(&self, driver: &Name) -> bool {
        (self.session(driver))
            .is_some_and(|(_, line)| line.session.look(|it, now| it.fleet_load(now)) == Load::Full)
    }

    /// Whether that session's phone is known to show a kept update to each run until one confirms it.
    pub fn repeats_kept_updates(&self, driver: &Name) -> bool {
        (self.session(driver))
            .is_some_and(|(_, line)| line.state.lock().protocol.repeats_kept_updates())
    }

    /// How the driver's session here that was heard last is doing.
    pub fn presence(&self, driver: &Name) -> Option<Presence> {
        let sessions = self.0.roster.lock().sessions(driver).to_vec();
        let all = sessions.iter().map(|(visit, line)| line.presence(*visit));
        all.min_by_key(|it| it.heard_ago)
    }

    /// How the session that [`Self::visit`] gives is doing, once for each time that the driver falls
    /// [silent](Self::is_silent).
    pub fn take_new_silence(&self, driver: &Name) -> Option<Presence> {
        let (visit, line) = self.session(driver)?;
        line.take_new_silence().then(|| line.presence(visit))
    }

    /// Sends a route update on the session that [`Self::visit`] gives, under an ID of this backend's.
    /// After an error, nothing has been sent.
    pub fn send_update(&self, driver: &Name, update: &[u8]) -> Result<PendingUpdate, UpdateError> {
        let id = || UpdateId {
            sender: self.0.sender,
            sequence: self.0.next_sequence.fetch_add(1, Ordering::Relaxed),
        };
        self.line(driver)?.send_update_now(|| id().into(), update)
    }

    /// Like [`Self::send_update`], but under the caller's ID, so that it can be sent again safely.
    pub fn send_numbered_update(
        &self,
        driver: &Name,
        id: UpdateId,
        update: &[u8],
    ) -> Result<PendingUpdate, UpdateError> {
        self.line(driver)?.send_update_now(|| id.into(), update)
    }

    /// Like [`Self::send_numbered_update`], but on this session or none, and under any label.
    pub fn send_update_on(
        &self,
        driver: &Name,
        visit: Visit,
        label: UpdateLabel,
        update: &[u8],
    ) -> Result<PendingUpdate, UpdateError> {
        let session = (self.0.roster.lock().sessions(driver).iter())
            .find(|it| it.0 == visit)
            .cloned();
        let (_, line) = session.ok_or(UpdateError::NoSession)?;
        line.send_update_now(|| label, update)
    }

    /// Refuses the driver's tokens that expire at or before `until_s`, in Unix time, and closes the
    /// sessions that rest on them, and the driver's [`Tunnel`]s. Returns how many it closed. A later call replaces this one.
    ///
    /// A token does not say when it was signed. To void all that exist and allow later ones, give
    /// the present time plus their lifetime.
    pub fn revoke(&self, driver: &Name, until_s: u64) -> usize {
        let mut roster = self.0.roster.lock();
        roster.revoke(driver, until_s);
        let mut sessions = roster.sessions(driver).to_vec();
        let tunnels = roster.tunnels.covered(driver, until_s);
        drop(roster);
        tunnels.iter().for_each(|tunnel| tunnel.revoke());
        sessions.retain(|(_, line)| line.state.lock().protocol.expiry_s() <= until_s);
        sessions.iter().for_each(|(_, line)| line.revoke());
        sessions.len() + tunnels.len()
    }

    /// Has a session that proved a certificate obey the revocations, for as long as the result is kept.
    /// It is closed as soon as one covers it, and a gateway's is held while no [traffic may pass](Self::passes_traffic).
    pub fn guard(&self, tunnel: Tunnel) -> Guard {
        Guard::new(self.clone(), tunnel)
    }

    /// Serves a session until it ends.
    pub fn serve(self, session: Session) -> impl Future<Output = ()> + Send + 'static {
        Serving::new(self.0, session, false)
    }

    /// Like spawning [`Self::serve`], but cheaper: the worker then calls the courier without waking
    /// the task. Call it on the session's worker, as a server's handler is.
    pub fn spawn(self, session: Session) {
        tokio::spawn(Serving::new(self.0, session, true));
    }

    fn line(&self, driver: &Name) -> Result<Arc<Line>, UpdateError> {
        Ok(self.session(driver).ok_or(UpdateError::NoSession)?.1)
    }

    fn session(&self, driver: &Name) -> Option<(Visit, Arc<Line>)> {
        let sessions = match self.0.roster.lock().sessions(driver) {
            [only] => return Some(only.clone()),
            sessions => sessions.to_vec(),
        };
        newest_heard(sessions)
    }
}

/// The last of these that is not silent, or else the last.
fn newest_heard(mut sessions: Vec<(Visit, Arc<Line>)>) -> Option<(Visit, Arc<Line>)> {
    match sessions.iter().rposition(|(_, line)| !line.is_silent()) {
        Some(heard) => Some(sessions.swap_remove(heard)),
        None => sessions.pop(),
    }
}

impl Shared {
    fn announce(&self, activity: Activity) {
        if let Some(observer) = &*self.observer.load() {
            observer(&activity);
        }
        if self.notices.receiver_count() > 0
            && let Some(notice) = activity.into_notice()
        {
            _ = self.notices.send(notice);
        }
    }
}
