//! A backend's one courier application, with its store and its link to dispatch.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use anyhow::{Result, ensure};
use homing::{Server, Session};
use homing_courier::protocol::{self, Load};
use homing_courier::{Courier, Standing};
use homing_dispatch::{Dispatch, Hold};
use homing_store::Fleet;

use super::applications::REFUSED;
use super::dispatch::{self, Revoked};
use crate::Program;
use crate::config::{self, Config};

/// How long a session waits for a backend that has just started or returned to learn who is revoked.
const CATCH_UP: Duration = Duration::from_secs(5);

/// Holds the courier from the first time that the settings ask for one.
#[derive(Default)]
pub struct CourierSlot {
    service: OnceLock<Arc<CourierService>>,
    server: Arc<OnceLock<Weak<Server>>>,
    standing: OnceLock<Standing>,
    has_logged_in: Arc<AtomicBool>,
    pub photos: crate::photos::Keeper,
}

pub struct CourierService {
    courier: Courier,
    dispatch: Option<Dispatch>,
}

impl CourierSlot {
    /// Starts the courier, or gives the running one these settings.
    pub fn open(&self, config: &Config, table: &config::Courier) -> Result<Arc<CourierService>> {
        let settings = courier_settings(config, table)?;
        let setup = &Program::running().courier;
        let hold = match setup {
            Some(_) => Hold::UntilRead,
            None if table.discard => Hold::Never,
            None => Hold::UntilTried,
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
        if let Some(service) = self.service.get() {
            service.courier.set_config(settings);
            return Ok(Arc::clone(service));
        }
        let courier = Courier::new(settings, Some(store.clone()));
        let dispatch = dispatch.map(|settings| {
            let server = Arc::clone(&self.server);
            let fleet = move || server.get()?.upgrade()?.presence();
            Dispatch::start(settings, courier.clone(), Revoked(store.clone()), fleet)
        });
        let dispatch = dispatch.transpose()?;
        if dispatch.is_none() {
            tokio::spawn(homing_dispatch::follow(
                courier.clone(),
                Revoked(store),
                hold,
            ));
        }
        if let Some(setup) = setup {
            setup(courier.clone());
        }
        let service = Arc::new(CourierService { courier, dispatch });
        Ok(Arc::clone(self.service.get_or_init(|| service)))
    }

    /// The server starts after the courier, since it needs a handler. A reload may add a courier,
    /// so each one calls this again.
    pub fn attach(&self, config: &Config, server: &Arc<Server>) {
        let _ = self.server.set(Arc::downgrade(server));
        let standing = self.photos.watch(config, server);
        if let (Some(standing), Some(dispatch)) = (standing, self.dispatch().cloned()) {
            // The few that have NATS are the best there is, unless a larger part has it too.
            let fleet = self.standing.get_or_init(|| standing.clone()).clone();
            let has_logged_in = Arc::clone(&self.has_logged_in);
            standing.follow_dispatch(move || {
                has_logged_in.fetch_or(dispatch.reaches_nats(), Relaxed);
                let is_connected = dispatch.is_connected();
                let is_minority = !is_connected && dispatch.reaches_nats();
                fleet.set_dispatch_minority(is_minority);
                is_connected || is_minority && !fleet.majority_has_dispatch()
            });
        }
    }

    /// A rolling restart must not go on before this backend has reached the NATS that others have.
    /// Where none has, waiting would protect nothing. Later trouble impairs the backend.
    /// One without dispatch is unready while it holds its sessions to read the revocations.
    pub fn is_dispatch_ready(&self) -> bool {
        let none_has_it = |it: &Standing| it.peers().is_some() && !it.others_have_dispatch();
        self.service.get().is_none_or(|service| {
            let Some(dispatch) = &service.dispatch else {
                return service.courier.is_serving();
            };
            let has_joined = dispatch.reaches_nats()
                || self.has_logged_in.load(Relaxed)
                || self.standing.get().is_none_or(none_has_it);
            has_joined && dispatch.is_caught_up()
        })
    }

    pub fn dispatch(&self) -> Option<&Dispatch> {
        self.service.get()?.dispatch.as_ref()
    }
}

impl CourierService {
    pub fn serve(&self, session: Session) {
        let courier = self.courier.clone();
        let Some(dispatch) = self.dispatch.clone().filter(|it| !it.is_caught_up()) else {
            return drop(tokio::spawn(courier.serve(session)));
        };
        tokio::spawn(async move {
            match tokio::time::timeout(CATCH_UP, dispatch.caught_up()).await {
                Ok(()) => courier.serve(session).await,
                Err(_) => session.close(REFUSED, "this backend cannot tell who is revoked"),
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
