//! Sessions whose certificates name drivers, so that a revocation ends them too.

use std::collections::HashMap;
use std::sync::Arc;

use homing::Bystander;

use super::Courier;
use crate::Name;

/// A session whose client certificate names drivers. See [`Courier::guard`](super::Courier::guard).
pub struct Tunnel {
    pub session: Arc<Bystander>,
    pub drivers: Vec<Name>,
    /// When the certificate became valid, in Unix time. Its expiry says nothing of its age, since
    /// certificates outlast tokens by far, so a revocation covers those that began by its time.
    pub since_s: u64,
    /// The code with which to close it.
    pub close_code: u64,
}

#[derive(Default)]
pub(super) struct Tunnels(HashMap<Name, Vec<Arc<Tunnel>>>);

impl Tunnels {
    /// Those that a revocation of the driver until this time covers.
    pub fn covered(&self, driver: &Name, until_s: u64) -> Vec<Arc<Tunnel>> {
        let tunnels = self.0.get(driver).into_iter().flatten();
        let covered = tunnels.filter(|it| until_s > 0 && it.since_s <= until_s);
        covered.cloned().collect()
    }
}

impl Tunnel {
    /// The reason with which a revocation closes it.
    pub const REVOKED: &str = "the driver whom the client certificate names is revoked";

    pub(super) fn revoke(&self) {
        tracing::info!(session = ?self.session.id(), "{}", Self::REVOKED);
        self.session.disown();
        self.session.close(self.close_code, Self::REVOKED);
    }
}

/// Strikes its tunnel off when it is dropped.
pub struct Guard {
    courier: Courier,
    tunnel: Arc<Tunnel>,
}

impl Guard {
    /// The tunnel is listed before it is judged, so that no revocation falls between the two.
    pub(super) fn new(courier: Courier, tunnel: Tunnel) -> Self {
        let (shared, tunnel) = (&courier.0, Arc::new(tunnel));
        tunnel.session.with_connection(|it| {
            if it.alpn() != crate::ALPN {
                it.set_valve(shared.valve.clone());
            }
        });
        for driver in &tunnel.drivers {
            shared.records.traces.follow(driver, &tunnel.session);
            let Tunnels(tunnels) = &mut shared.roster.lock().tunnels;
            let listed = tunnels.entry(driver.clone()).or_default();
            listed.push(tunnel.clone());
        }
        let guard = Self { courier, tunnel };
        if guard.is_revoked() {
            guard.tunnel.revoke();
        }
        guard
    }

    pub fn is_revoked(&self) -> bool {
        let (roster, tunnel) = (self.courier.0.roster.lock(), &self.tunnel);
        (tunnel.drivers.iter()).any(|driver| roster.is_revoked(driver, tunnel.since_s))
    }

    pub fn is_of(&self, courier: &Courier) -> bool {
        Arc::ptr_eq(&self.courier.0, &courier.0)
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        let Tunnels(tunnels) = &mut self.courier.0.roster.lock().tunnels;
        for driver in &self.tunnel.drivers {
            let listed = tunnels.entry(driver.clone()).or_default();
            listed.retain(|it| !Arc::ptr_eq(it, &self.tunnel));
            if listed.is_empty() {
                tunnels.remove(driver);
            }
        }
    }
}
