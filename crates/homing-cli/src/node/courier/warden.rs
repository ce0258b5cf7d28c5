//! The revocations of a backend that accepts certificates and serves no courier.

use std::sync::{Arc, Mutex, Weak};

use anyhow::{Context, Result, ensure};
use homing::Server;
use homing_courier::{Courier, protocol};
use homing_dispatch::{BackendId, Follower, Hold, Membership, SignersHook};
use homing_store::{Ledger, Location, REVIEW_EVERY, read_ledger_id};

use crate::config::Config;
use crate::node::Role;
use crate::{files, host, photos};

const REMEDY: &str = "give it the fleet's [courier] and [dispatch] tables, or set forward.revocable = false if the fleet has no ledger";

/// A courier that no phone can reach, and its lease.
pub struct Warden {
    pub courier: Courier,
    follower: Follower,
    /// It is impaired while the ledger cannot be read.
    server: Mutex<Weak<Server>>,
}

/// The ledger that such a backend follows. Its settings name none, so on one machine it is that of
/// the folder beside them. Elsewhere they are refused, unless they do without revocations.
pub fn gateway_ledger(config: &Config) -> Result<Option<Ledger>> {
    if !config.forwards_revocably() || config.served_courier().is_some() {
        return Ok(None);
    }
    let store = photos::settings::store(config, 0)?;
    ensure!(
        photos::settings::expect_one_machine(config).is_ok()
            && matches!(store.location(), Location::Folder(root) if root.exists()),
        "{}: this backend has no ledger, so it would serve revoked drivers' certificates: {REMEDY}",
        config.origin.at("forward.revocable")
    );
    if let Location::Folder(root) = store.location() {
        // With no lease there, a revocation would not wait for this backend.
        ensure!(
            !files::is_mounted_read_only(root),
            "{}: {} is mounted read-only, so this backend cannot follow the revocations in its ledger: {REMEDY}",
            config.origin.at("forward.revocable"),
            root.display()
        );
    }
    let stated = read_ledger_id(&config.origin.path(photos::settings::ID_FILE))?;
    stated.inspect(|&id| store.ledger().expect(id));
    Ok(Some(store.ledger().clone()))
}

/// Fails unless that ledger is the fleet's, and is open.
pub async fn check_gateway_ledger(config: &Config) -> Result<()> {
    if gateway_ledger(config)?.is_some() {
        let at = config.origin.at("forward.revocable");
        let accepted = photos::settings::store(config, 0)?.accept().await;
        accepted.with_context(|| format!("{at}: the folder beside these settings does not have the fleet's ledger, so this backend would serve nobody: {REMEDY}"))?;
    }
    Ok(())
}

impl Warden {
    pub fn start(config: &Config, ledger: Ledger, on_signers: SignersHook) -> Result<Self> {
        let courier = Courier::new(protocol::Config::closed(), None);
        let membership = Membership {
            ledger,
            backend: BackendId(u64::from_le_bytes(host::random()).max(1)),
            name: config.tunnel(Role::Backend)?.to_string(),
            term: config.backend.lease_term,
            on_signers,
        };
        let follower = Follower::of_gateway(courier.clone(), membership);
        Ok(Self {
            courier,
            follower,
            server: Mutex::default(),
        })
    }

    pub fn attach(self: &Arc<Self>, server: &Arc<Server>) {
        self.courier.attach(server);
        if std::mem::replace(&mut *self.server(), Arc::downgrade(server)).strong_count() == 0 {
            tokio::spawn(self.clone().impair());
        }
    }

    async fn impair(self: Arc<Self>) -> Option<()> {
        loop {
            let server = self.server().upgrade()?;
            let is_holding = !self.courier.passes_traffic();
            server.set_holding(is_holding);
            server.set_emptying(is_holding);
            server.set_impaired(!self.courier.is_in_touch());
            drop(server);
            tokio::time::sleep(REVIEW_EVERY).await;
        }
    }

    fn server(&self) -> std::sync::MutexGuard<'_, Weak<Server>> {
        self.server.lock().expect("its holders do not panic")
    }

    /// Gives up the lease.
    pub async fn stop(&self) {
        self.follower.stop().await;
    }

    /// Lets go of the server, and then of the sessions, which by then have another warden or need none.
    pub fn retire(self: Arc<Self>) {
        let server = std::mem::take(&mut *self.server()).upgrade();
        if let Some(server) = server {
            server.set_holding(false);
            server.set_emptying(false);
            server.set_impaired(false);
        }
        tokio::spawn(async move {
            self.stop().await;
            self.follower.set_hold(Hold::Never);
        });
    }
}
