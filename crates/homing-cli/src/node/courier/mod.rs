//! A backend's one courier application, with its store, its ledger and its link to dispatch.

mod addresses;
mod application;
mod bearers;
mod check;
pub mod dispatch;
mod jwks;
mod key_sets;
mod last_fetch;
mod services;
mod trust;
pub mod up;
mod warden;

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use arc_swap::ArcSwapOption;
use homing_courier::Courier;
use homing_courier::protocol::{self, Load};
use homing_dispatch::{BackendId, Dispatch, Follower, Hold, Membership};

pub use self::check::{check_servers, check_settings};
use self::jwks::Fetcher;
pub use self::jwks::Jwt;
use self::key_sets::LedgerLink;
use self::trust::Trust;
use self::warden::{Warden, gateway_ledger};
use super::access::{Clock, Revocations};
use super::identity::InForce;
use super::{Application, Role};
use crate::Program;
use crate::config::{self, Config};

/// Holds the courier from the first time that the settings ask for one.
#[derive(Default)]
pub struct CourierSlot {
    /// What its door shows.
    pub identity: Arc<InForce>,
    trust: Arc<Trust>,
    service: Arc<OnceLock<Arc<CourierService>>>,
    jwks: ArcSwapOption<Fetcher>,
    /// Follows the revocations until there is a courier.
    warden: ArcSwapOption<Warden>,
    services: services::ServiceMetrics,
    photos: crate::photos::Keeper,
    /// Where `homing trace` writes, if it may. The first settings decide.
    traces: OnceLock<Option<PathBuf>>,
    answers_operators: OnceLock<()>,
}

struct CourierService {
    courier: Courier,
    dispatch: Option<Dispatch>,
    follower: Option<Follower>,
}

impl CourierSlot {
    /// Puts these settings in force. Even if they serve no courier, it may hold a lease.
    pub fn open(self: &Arc<Self>, config: &Config) -> Result<Option<Arc<dyn Application>>> {
        if self.traces.get().is_none() {
            let folder = config.state_dir(Role::Backend)?.join("qlog");
            (self.traces)
                .get_or_init(|| super::backend::qlog_dir(config).is_none().then_some(folder));
        }
        let (mut served, mut warden) = (None, None);
        if let Some(table) = config.served_courier() {
            served = Some(self.serve(config, &table)?);
        } else if let Some(service) = self.service.get() {
            // It keeps its lease, for the gateways' sake.
            self.trust
                .set_config(&service.courier, protocol::Config::closed());
            service
                .follower
                .iter()
                .for_each(|it| it.set_hold(Hold::UntilRead));
            self.jwks.store(None);
        } else if let Some(ledger) = gateway_ledger(config)? {
            warden = match self.warden.load_full() {
                None => Some(Arc::new(Warden::start(config, ledger, self.trust.hook())?)),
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
        Ok(Some(Arc::new(application::Served {
            slot: self.clone(),
            courier: served.map(|it| it.courier.clone()),
            config: config.clone(),
        })))
    }

    pub fn revocations(&self) -> Option<Arc<dyn Revocations>> {
        Some(Arc::new(self.warden()?))
    }

    /// The ledger's, once that has been read.
    pub fn clock(&self) -> Clock {
        let time = self.trust.time.clone();
        Clock::new(move || Duration::from_micros(time.unix_us()))
    }

    /// Whichever holds this backend's revocations.
    fn warden(&self) -> Option<Courier> {
        let own = self.service.get().map(|it| it.courier.clone());
        own.or_else(|| Some(self.warden.load().as_ref()?.courier.clone()))
    }

    /// Starts the courier, or gives the running one these settings.
    fn serve(&self, config: &Config, table: &config::Courier) -> Result<Arc<CourierService>> {
        let mut settings = courier_settings(config, table)?;
        let (running, is_reload) = (self.jwks.load_full(), self.service.get().is_some());
        let prepare = |jwt: &Jwt| jwt.prepare(config, running.as_deref(), is_reload);
        let jwks = table.jwt.as_ref().map(prepare).transpose()?;
        settings.jwt = jwks.as_ref().map(|it| it.keys.verifier.clone());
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
        let door = table.and_then(|it| it.door.as_ref());
        let door = door
            .map(|it| dispatch::door::open(config, it, self.identity.clone()))
            .transpose()?;
        let store = self.photos.store(config)?;
        let service = self.service.clone();
        let review = move || service.get().iter().for_each(|it| it.courier.review());
        let link = LedgerLink {
            ledger: store.ledger().clone(),
            signers: self.trust.signers(),
            time: self.trust.time.clone(),
        };
        self.jwks
            .store(jwks.map(|it| Arc::new(it.start(link, review))));
        if let Some(service) = self.service.get() {
            self.trust.set_config(&service.courier, settings);
            service.courier.set_services(self.services.serve(services));
            service.follower.iter().for_each(|it| it.set_hold(hold));
            return Ok(Arc::clone(service));
        }
        let time = self.trust.time.clone();
        let courier = Courier::with_time(settings.clone(), Some(store.clone()), time);
        self.trust.set_config(&courier, settings);
        courier.set_services(self.services.serve(services));
        let address = config.tunnel(Role::Backend)?;
        let membership = Membership {
            ledger: store.ledger().clone(),
            backend: BackendId(self.photos.backend_id()),
            name: address.to_string(),
            term: config.backend.lease_term,
            on_signers: self.trust.hook(),
        };
        let dispatch =
            dispatch.map(|it| Dispatch::start(it, door, courier.clone(), membership.clone()));
        let dispatch = dispatch.transpose()?;
        let follower =
            (dispatch.is_none()).then(|| Follower::start(courier.clone(), membership, hold));
        if let Some(setup) = setup {
            setup(courier.clone());
        }
        let service = Arc::new(CourierService {
            courier,
            dispatch,
            follower,
        });
        Ok(Arc::clone(self.service.get_or_init(|| service)))
    }

    fn dispatch(&self) -> Option<&Dispatch> {
        self.service.get()?.dispatch.as_ref()
    }
}

fn courier_settings(config: &Config, courier: &config::Courier) -> Result<protocol::Config> {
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
    let is_unasked = config.courier.is_none()
        && config.dispatch.is_none()
        && config.services.is_empty()
        && !config.origin.path(&courier.token_key).exists();
    let token_keys = crate::token::keys(config).map_err(|error| match is_unasked {
        true => anyhow!("{error:#}. A backend serves the courier unless it has [forward] or [http3], or is a program of your own. To check another node, give --role"),
        false => error,
    })?;
    let defaults = protocol::Config::new(token_keys[0].clone());
    Ok(protocol::Config {
        load,
        token_keys,
        ..defaults
    })
}
