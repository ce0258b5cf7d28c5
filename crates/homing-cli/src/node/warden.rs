//! The revocations of a backend that accepts certificates and serves no courier.

use anyhow::{Result, ensure};
use homing_courier::{Courier, protocol};
use homing_dispatch::{BackendId, Follower, Membership};
use homing_store::{Ledger, Location};

use super::Role;
use crate::config::Config;
use crate::{host, photos};

/// A courier that no phone can reach, and its lease.
pub struct Warden {
    pub courier: Courier,
    follower: Follower,
}

/// The ledger that such a backend follows. Its settings name none, so on one machine it is that of
/// the folder beside them. Elsewhere they are refused, unless they do without revocations.
pub fn gateway_ledger(config: &Config) -> Result<Option<Ledger>> {
    let is_revocable = (config.forward.as_ref()).is_some_and(|it| it.revocable && !it.anonymous);
    if !is_revocable || config.served_courier().is_some() {
        return Ok(None);
    }
    let store = photos::settings::store(config, 0)?;
    ensure!(
        photos::settings::expect_one_machine(config).is_ok()
            && matches!(store.location(), Location::Folder(root) if root.exists()),
        "{}: this backend has no ledger, so it would serve revoked drivers' certificates: give it the fleet's [courier] and [dispatch] tables, or set forward.revocable = false if the fleet has no ledger",
        config.origin.at("forward.revocable")
    );
    Ok(Some(store.ledger().clone()))
}

impl Warden {
    pub fn start(config: &Config, ledger: Ledger) -> Result<Self> {
        let courier = Courier::new(protocol::Config::closed(), None);
        let membership = Membership {
            ledger,
            backend: BackendId(u64::from_le_bytes(host::random()).max(1)),
            name: config.tunnel(Role::Backend)?.to_string(),
        };
        let follower = Follower::of_gateway(courier.clone(), membership);
        Ok(Self { courier, follower })
    }

    /// Gives up the lease.
    pub async fn stop(&self) {
        self.follower.stop().await;
    }

    /// Lets go of its sessions, which by then have another warden or need none.
    pub async fn retire(&self) {
        self.stop().await;
        self.follower.set_hold(homing_dispatch::Hold::Never);
    }
}
