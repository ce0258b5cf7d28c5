//! A backend's one store, which outlasts reloads.

use std::sync::{Arc, OnceLock};

use anyhow::Result;
use homing::Server;
use homing_courier::{PhotoStore, Standing};
use homing_store::Cause;

use super::settings;
use crate::config::Config;
use crate::node::{Metrics, Role};

#[derive(Default)]
pub struct Keeper {
    store: OnceLock<PhotoStore>,
    backend: OnceLock<u64>,
    standing: OnceLock<Standing>,
    has_joined: OnceLock<()>,
}

impl Keeper {
    /// Names this backend in its lease and in its events.
    pub fn backend_id(&self) -> u64 {
        *(self.backend).get_or_init(|| u64::from_le_bytes(crate::host::random()).max(1))
    }

    /// The store and ledger that the backend first had. It does not wait for them to answer.
    pub fn store(&self, config: &Config) -> Result<PhotoStore> {
        if !config.courier.as_ref().is_some_and(|it| it.discard) {
            settings::expect_one_machine(config)?;
        }
        let named = PhotoStore::from(settings::store(config, self.backend_id())?);
        if self.store.get().is_none() {
            let memory = config.state_dir(Role::Backend)?.join("ledger-commits");
            if let Err(error) = named.ledger().remember_in(&memory) {
                let file = memory.display();
                tracing::warn!(%file, %error, "the next run cannot notice a restore of the ledger");
            }
        }
        let store = self.store.get_or_init(|| named.clone());
        store.set_limits(settings::limits(config));
        if settings::ledger_places(store) != settings::ledger_places(&named) {
            let key = "courier.ledger";
            tracing::warn!(key, "this change takes effect only at a restart");
        }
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
                root.exists() && settings::expect_one_machine(config).is_ok()
            }
            _ => true,
        };
        let store = self.store.get().filter(is_needed)?;
        Some(self.standing.get_or_init(|| store.watch(server)).clone())
    }

    /// A rolling restart must not go on before this backend has found the store that others give receipts from.
    /// Where none does, waiting would protect nothing. Later trouble impairs the backend.
    pub fn is_ready(&self) -> bool {
        let (Some(store), Some(standing)) = (self.store.get(), self.standing.get()) else {
            return true;
        };
        let is_hopeless = |cause| cause != Cause::Unchecked && standing.is_none_well();
        if store.trouble().is_none_or(|it| is_hopeless(it.cause)) {
            self.has_joined.get_or_init(|| ());
        }
        self.has_joined.get().is_some()
    }

    pub fn metrics(&self, metrics: &mut Metrics) {
        let Some(store) = self.standing.get().and(self.store.get()) else {
            return;
        };
        store.ledger().register_metrics(&mut metrics.0);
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
            ("refused", stats.refusals),
            ("failed", stats.failures),
        ];
        metrics.counters("photos", "Photos taken or refused", "outcome", outcomes);
    }
}
