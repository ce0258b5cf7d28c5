//! Revocations for a backend that has no NATS, and so only the ledger to learn them from.

use homing_courier::Courier;
use tokio::time::{Instant, sleep_until};

use crate::agent::{REREAD, RETRY, Revocations};
use crate::{Ledger, ledger};

/// Enforces the ledger's revocations for as long as the future is polled.
///
/// No photo is stored before the first reading. If `is_observed`, the backend's own code acts on
/// what drivers send, so no session is served before it either.
pub fn follow(
    courier: Courier,
    ledger: impl Ledger,
    is_observed: bool,
) -> impl Future<Output = ()> + Send + 'static {
    courier.allow_photos(false);
    courier.serve_until(is_observed.then(Instant::now));
    async move {
        let (mut known, mut has_read) = (Revocations::default(), false);
        loop {
            let began = Instant::now();
            match ledger::read(&ledger).await {
                Ok(mut stored) => {
                    // Each driver's latest comes first, so that none that was lifted takes effect.
                    stored.sort_by(|one, other| other.cmp(one));
                    for revocation in stored.iter().filter(|it| known.merge(it)) {
                        if let Ok(driver) = revocation.driver.parse() {
                            courier.revoke(&driver, revocation.until_s);
                        }
                    }
                    has_read = true;
                    courier.serve_until(None);
                }
                Err(error) => tracing::debug!(%error, "cannot read the revocations in the store"),
            }
            courier.allow_photos(has_read);
            sleep_until(began + if has_read { REREAD } else { RETRY }).await;
        }
    }
}
