//! A backend's one store, which outlasts reloads.

use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use homing::Server;
use homing_courier::{PhotoStore, Standing};
use homing_store::Fleet;

use super::settings;
use crate::config::Config;
use crate::node::{Metrics, Role};

#[derive(Default)]
pub struct Keeper {
    store: OnceLock<PhotoStore>,
    watched: OnceLock<()>,
    standing: OnceLock<Standing>,
    has_joined: OnceLock<()>,
}

impl Keeper {
    /// The store that the backend first had. It does not wait for the store to answer.
    pub fn store(&self, config: &Config) -> Result<PhotoStore> {
        let location = settings::location(config)?;
        let fault = settings::fault(config, &location);
        let named = PhotoStore::new(location).context(fault)?;
        let store = self.store.get_or_init(|| named.clone());
        if store.location() != named.location() {
            let key = "courier.photos";
            tracing::warn!(key, "this change takes effect only at a restart");
        }
        Ok(store.clone())
    }

    /// Starts to watch the store, unless it is watched already.
    /// A load test that discards its photos needs no store, so it is not impaired for lack of one.
    pub fn watch(&self, config: &Config, server: &Arc<Server>) -> Option<Standing> {
        let is_needed = |store: &&PhotoStore| match (&config.courier, store.location()) {
            (Some(courier), homing_store::Location::Folder(root)) if courier.discard => {
                root.exists()
            }
            _ => true,
        };
        let store = self.store.get().filter(is_needed)?;
        self.watched.set(()).ok()?;
        // The backend has made this directory already.
        let standing = store.watch(server, config.state_dir(Role::Backend).ok());
        Some(self.standing.get_or_init(|| standing).clone())
    }

    /// A rolling restart must not go on before this backend has found the store that others give receipts from.
    /// Where none does, waiting would protect nothing. Later trouble impairs the backend.
    pub fn is_ready(&self) -> bool {
        let (Some(store), Some(standing)) = (self.store.get(), self.standing.get()) else {
            return true;
        };
        if store.trouble().is_none()
            || store.has_seemed_right()
            || standing.peers().is_some_and(|it| it.shows_none_proven())
        {
            self.has_joined.get_or_init(|| ());
        }
        self.has_joined.get().is_some()
    }

    pub fn metrics(&self, metrics: &mut Metrics) {
        let Some(store) = self.watched.get().and(self.store.get()) else {
            return;
        };
        let (stats, is_ready) = (store.stats(), store.trouble().is_none());
        metrics.gauge(
            "photo_store_ready",
            "1 if this backend can give receipts",
            is_ready,
        );
        metrics.gauge(
            "photo_buffer_bytes",
            "Memory that unfinished photos hold",
            stats.buffered_bytes,
        );
        let outcomes = [
            ("stored", stats.stored),
            ("conflict", stats.conflicts),
            ("failed", stats.failures),
        ];
        metrics.counters("photos", "Photos taken or refused", "outcome", outcomes);
    }
}
