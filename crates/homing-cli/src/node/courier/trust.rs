//! What each renewal of a backend's lease brings from the ledger: the valid keys, and the time.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use homing_courier::{Courier, LedgerTime, protocol};
use homing_dispatch::SignersHook;
use homing_ledger::Signers;
use tokio::sync::watch;

/// Gives the courier its settings, with the ledger's lists of keys in them.
#[derive(Default)]
pub struct Trust {
    pub time: LedgerTime,
    signers: watch::Sender<Signers>,
    /// The lists in `signers` change only under this lock.
    courier: Mutex<Option<(Courier, protocol::Config)>>,
}

impl Trust {
    pub fn set_config(&self, courier: &Courier, settings: protocol::Config) {
        let mut known = self.courier();
        let (courier, settings) = known.insert((courier.clone(), settings));
        self.enforce(courier, settings);
    }

    /// It changes with each renewal.
    pub fn signers(&self) -> watch::Receiver<Signers> {
        self.signers.subscribe()
    }

    pub fn hook(self: &Arc<Self>) -> SignersHook {
        let trust = self.clone();
        Arc::new(move |signers, asked| trust.take(signers, asked))
    }

    fn take(&self, signers: Signers, asked: Instant) {
        self.time.follow(signers.now_us, asked, Instant::now());
        let known = self.courier();
        let before = self.signers.send_replace(signers.clone());
        let is_news = signers.token_keys != before.token_keys
            || signers.withdrawn_jwt_keys != before.withdrawn_jwt_keys;
        if let Some((courier, settings)) = known.as_ref().filter(|_| is_news) {
            self.enforce(courier, settings);
        }
    }

    fn enforce(&self, courier: &Courier, settings: &protocol::Config) {
        let settings = protocol::Config {
            valid_keys: self.signers.borrow().token_keys.clone(),
            ..settings.clone()
        };
        if let Some(jwt) = &settings.jwt {
            jwt.bar(&self.signers.borrow().withdrawn_jwt_keys);
        }
        if settings.lacks_a_valid_key() {
            tracing::error!(
                "`courier.token_key` lacks a key that the ledger lists, so this backend is impaired: install the fleet's file and send SIGHUP, or if this file is the right one, run `homing keys record-token-keys`"
            );
        } else if !settings.token_keys.iter().all(|it| settings.is_valid(it)) {
            tracing::warn!(
                "`courier.token_key` holds a key that the ledger does not list, so its tokens are not accepted: remove it if it was withdrawn, or run `homing keys record-token-keys` once every backend has it"
            );
        }
        courier.set_config(settings);
    }

    fn courier(&self) -> MutexGuard<'_, Option<(Courier, protocol::Config)>> {
        self.courier.lock().expect("its holders do not panic")
    }
}
