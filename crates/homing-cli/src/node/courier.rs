//! A backend's one courier application, with its store and its link to dispatch.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use anyhow::{Result, ensure};
use arc_swap::ArcSwapOption;
use homing::{Server, Session};
use homing_courier::Courier;
use homing_courier::protocol::{self, Load};
use homing_dispatch::{BackendId, Dispatch, Follower, Hold, Membership};
use tokio::sync::watch;

use super::access::{PATIENCE, REFUSED, UNVETTED};
use super::jwks::Fetcher;
use super::token_keys::{self, Entrance, TokenKeys};
use super::warden::{Warden, gateway_ledger};
use super::{Role, dispatch};
use crate::Program;
use crate::config::{self, Config};

/// Holds the courier from the first time that the settings ask for one.
pub struct CourierSlot {
    pub fleet: watch::Sender<Entrance>,
    service: Arc<OnceLock<Arc<CourierService>>>,
    jwks: ArcSwapOption<Fetcher>,
    /// Follows the revocations until there is a courier.
    warden: ArcSwapOption<Warden>,
    services: super::services::ServiceMetrics,
    pub photos: crate::photos::Keeper,
}

pub struct CourierService {
    pub courier: Courier,
    keys: Arc<TokenKeys>,
    dispatch: Option<Dispatch>,
    follower: Option<Follower>,
}

impl CourierSlot {
    pub fn new(fleet: Entrance) -> Self {
        Self {
            fleet: watch::Sender::new(fleet),
            service: Arc::default(),
            jwks: ArcSwapOption::empty(),
            warden: ArcSwapOption::empty(),
            services: Default::default(),
            photos: Default::default(),
        }
    }

    /// Puts these settings in force, and gives the courier if they serve one.
    pub fn open(&self, config: &Config) -> Result<Option<Arc<CourierService>>> {
        let (mut served, mut warden) = (None, None);
        if let Some(table) = config.served_courier() {
            served = Some(self.serve(config, &table)?);
        } else if let Some(service) = self.service.get() {
            // It keeps its lease, for the gateways' sake.
            service.keys.set_config(protocol::Config::closed());
            service
                .follower
                .iter()
                .for_each(|it| it.set_hold(Hold::UntilRead));
            self.jwks.store(None);
        } else if let Some(ledger) = gateway_ledger(config)? {
            warden = match self.warden.load_full() {
                None => Some(Arc::new(Warden::start(config, ledger)?)),
                running => running,
            };
        } else if config.forward.as_ref().is_none_or(|it| it.revocable) {
            // No certificate is asked for any more, but open sessions may have shown one.
            warden = self.warden.load_full();
        }
        let is_needed = warden.is_some();
        if let Some(old) = self.warden.swap(warden).filter(|_| !is_needed) {
            old.retire();
        }
        Ok(served)
    }

    /// Whichever holds this backend's revocations.
    pub fn warden(&self) -> Option<Courier> {
        let own = self.service.get().map(|it| it.courier.clone());
        own.or_else(|| Some(self.warden.load().as_ref()?.courier.clone()))
    }

    /// Starts the courier, or gives the running one these settings.
    fn serve(&self, config: &Config, table: &config::Courier) -> Result<Arc<CourierService>> {
        let mut settings = courier_settings(config, table)?;
        let (running, is_reload) = (self.jwks.load_full(), self.service.get().is_some());
        let prepare = |jwt: &super::Jwt| jwt.prepare(config, running.as_deref(), is_reload);
        let jwks = table.jwt.as_ref().map(prepare).transpose()?;
        settings.jwt = jwks.as_ref().map(|it| it.verifier.clone());
        let setup = &Program::running().courier;
        let has_gateway =
            config.forward.is_some() || config.http3.is_some() || !config.services.is_empty();
        let services = config.services.open(config)?;
        let hold = match table.discard && setup.is_none() && !has_gateway {
            true => Hold::Never,
            false => Hold::UntilRead,
        };
        // The first store is kept for good, so whatever can refuse these settings comes before it.
        let table = config
            .dispatch
            .as_ref()
            .filter(|_| self.service.get().is_none());
        let dispatch = table
            .map(|table| dispatch::settings(config, table))
            .transpose()?;
        let store = self.photos.store(config)?;
        let service = self.service.clone();
        let review = move || service.get().iter().for_each(|it| it.courier.review());
        self.jwks.store(jwks.map(|it| Arc::new(it.start(review))));
        if let Some(service) = self.service.get() {
            service.keys.set_config(settings);
            service.courier.set_services(self.services.serve(services));
            service.follower.iter().for_each(|it| it.set_hold(hold));
            return Ok(Arc::clone(service));
        }
        let courier = Courier::new(settings.clone(), Some(store.clone()));
        let memory = config.state_dir(Role::Backend)?.join("token-keys");
        let keys = Arc::new(TokenKeys::new(courier.clone(), settings, memory));
        courier.set_services(self.services.serve(services));
        let address = config.tunnel(Role::Backend)?;
        let membership = Membership {
            ledger: store.ledger().clone(),
            backend: BackendId(self.photos.backend_id()),
            name: address.to_string(),
        };
        let dispatch = dispatch.map(|it| Dispatch::start(it, courier.clone(), membership.clone()));
        let dispatch = dispatch.transpose()?;
        let follower =
            (dispatch.is_none()).then(|| Follower::start(courier.clone(), membership, hold));
        if let Some(setup) = setup {
            setup(courier.clone());
        }
        let own = (0..config.workers().get())
            .map(|it| (address.ip(), address.port().saturating_add(it)).into());
        tokio::spawn(keys.clone().vet(own.collect(), self.fleet.subscribe()));
        let service = Arc::new(CourierService {
            courier,
            keys,
            dispatch,
            follower,
        });
        Ok(Arc::clone(self.service.get_or_init(|| service)))
    }

    /// The server starts after the courier, since it needs a handler. A reload may add a courier,
    /// so each one calls this again.
    pub fn attach(&self, config: &Config, server: &Arc<Server>) {
        let standing = self.photos.watch(config, server);
        if let Some(service) = self.service.get() {
            service.courier.attach(server);
            standing
                .iter()
                .for_each(|it| it.follow_revocations(service.courier.clone()));
        }
        self.warden.load().iter().for_each(|it| it.attach(server));
        if let (Some(standing), Some(dispatch)) = (standing, self.dispatch().cloned()) {
            standing.follow_dispatch(move || dispatch.is_left_out());
        }
    }

    /// Serves `homing sessions`, and `homing trace` if there is a folder for its `traces`.
    pub fn answer_operators(&self, server: Arc<Server>, traces: Option<PathBuf>) {
        let service = self.service.clone();
        let answer = move |question: &[u8]| {
            let answer = match (serde_json::from_slice(question), service.get()) {
                (_, Some(it)) if question == token_keys::QUESTION => return it.keys.answer(),
                (Ok(inquiry), Some(it)) => it.courier.answer(&inquiry, traces.as_deref()),
                (Ok(_), None) => Ok(Vec::new()),
                (Err(error), _) => Err(error.to_string()),
            };
            serde_json::to_vec(&answer).expect("plain data always encodes")
        };
        tokio::spawn(async move { server.answer_operators(answer).await });
    }

    pub fn add_metrics(&self, metrics: &mut super::Metrics) {
        self.photos.metrics(metrics);
        self.services.register(&mut metrics.0);
        (self.service.get()).inspect(|it| it.courier.register_metrics(&mut metrics.0));
        (self.dispatch()).inspect(|it| it.add_metrics(metrics));
    }

    /// A backend is unready while it holds its sessions to learn who is revoked, or lacks good keys for tokens.
    pub fn is_dispatch_ready(&self) -> bool {
        self.warden()
            .is_none_or(|it| it.is_serving() && it.has_keys())
            && self.dispatch().is_none_or(Dispatch::is_ready)
    }

    /// Gives up the backend's lease. Call it once every session is closed.
    pub async fn stop(&self) {
        if let Some(dispatch) = self.dispatch() {
            dispatch.stop().await;
        }
        if let Some(follower) = self.service.get().and_then(|it| it.follower.as_ref()) {
            follower.stop().await;
        }
        if let Some(warden) = self.warden.load_full() {
            warden.stop().await;
        }
        homing_store::finish_chores().await;
    }

    pub fn dispatch(&self) -> Option<&Dispatch> {
        self.service.get()?.dispatch.as_ref()
    }
}

impl CourierService {
    pub fn serve(&self, session: Session) {
        let courier = self.courier.clone();
        if courier.is_serving() && !self.keys.awaits_answers() {
            return drop(tokio::spawn(courier.serve(session)));
        }
        let keys = self.keys.clone();
        tokio::spawn(async move {
            keys.first_answers().await;
            match tokio::time::timeout(PATIENCE, courier.serving()).await {
                Ok(()) => courier.serve(session).await,
                Err(_) => session.close(REFUSED, UNVETTED),
            }
        });
    }
}

pub fn courier_settings(config: &Config, courier: &config::Courier) -> Result<protocol::Config> {
    ensure!(
        !courier.discard || courier.load.is_some(),
        "{}: photos may be discarded only under [courier.load]",
        config.origin.at("courier.discard")
    );
    let load = courier.load.as_ref().map(|load| Load {
        backend: load.backend,
        hot_factor: load.hot_factor,
        discard_photos: courier.discard,
    });
    let token_keys = crate::token::keys(config)?;
    let defaults = protocol::Config::new(token_keys[0].clone());
    Ok(protocol::Config {
        load,
        token_keys,
        ..defaults
    })
}
