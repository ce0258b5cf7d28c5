//! Sessions of other applications that act for a driver, so that a revocation ends them too.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use homing::Session;

use super::Shared;
use crate::Name;

/// How long a session waits for a backend that has yet to learn who is revoked.
const PATIENCE: Duration = Duration::from_secs(5);
const REVOKED: &str = "the driver whom the client certificate names is revoked";
const UNVETTED: &str = "this backend cannot tell who is revoked";

/// A session whose client certificate names drivers. See [`Courier::guard`](super::Courier::guard).
pub struct Tunnel {
    pub session: Session,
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
    pub(super) fn revoke(&self) {
        tracing::info!(session = ?self.session.id(), "{REVOKED}");
        self.session.close(self.close_code, REVOKED);
    }

    pub(super) async fn guard(self, shared: Arc<Shared>, serve: impl Future<Output = ()>) {
        let vetted = tokio::time::timeout(PATIENCE, shared.vetting.clone().serving());
        if Box::pin(vetted).await.is_err() {
            return self.session.close(self.close_code, UNVETTED);
        }
        let tunnel = Arc::new(self);
        let listing = Listing { shared, tunnel };
        for driver in &listing.tunnel.drivers {
            (listing.shared.records.traces).follow(driver, &listing.tunnel.session);
        }
        match listing.enter() {
            true => serve.await,
            false => listing.tunnel.revoke(),
        }
    }
}

/// Strikes its tunnel off when it is dropped.
struct Listing {
    shared: Arc<Shared>,
    tunnel: Arc<Tunnel>,
}

impl Listing {
    /// Lists the tunnel, and says whether it may be served. One lock covers both, so that no
    /// revocation falls between them.
    fn enter(&self) -> bool {
        let (mut roster, tunnel) = (self.shared.roster.lock(), &self.tunnel);
        for driver in &tunnel.drivers {
            let listed = roster.tunnels.0.entry(driver.clone()).or_default();
            listed.push(tunnel.clone());
        }
        !(tunnel.drivers.iter()).any(|driver| roster.is_revoked(driver, tunnel.since_s))
    }
}

impl Drop for Listing {
    fn drop(&mut self) {
        let Tunnels(tunnels) = &mut self.shared.roster.lock().tunnels;
        for driver in &self.tunnel.drivers {
            let listed = tunnels.entry(driver.clone()).or_default();
            listed.retain(|it| !Arc::ptr_eq(it, &self.tunnel));
            if listed.is_empty() {
                tunnels.remove(driver);
            }
        }
    }
}
