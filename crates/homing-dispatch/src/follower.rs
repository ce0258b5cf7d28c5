//! Revocations for a backend that has no NATS, and so only the ledger to learn them from.

use std::pin::pin;
use std::time::Duration;

use homing_courier::Courier;
use tokio::time::{Instant, sleep_until, timeout};

use crate::agent::{REREAD, RETRY, Revocations};
use crate::{Ledger, ledger};

/// A store that takes longer than this over the first reading is in trouble.
const LONGEST_TRY: Duration = Duration::from_secs(5);

/// What sessions wait for when a backend starts. Photos always wait for the first reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hold {
    /// The first reading, since the backend's own code acts on what drivers send.
    UntilRead,
    /// The first try at one, for up to 5 s. The backend does nothing for a driver but store photos,
    /// and trouble with the store must hold up nothing else.
    UntilTried,
    /// Nothing, as in a load test that may have no store.
    Never,
}

/// Enforces the ledger's revocations for as long as the future is polled.
pub fn follow(
    courier: Courier,
    ledger: impl Ledger,
    hold: Hold,
) -> impl Future<Output = ()> + Send + 'static {
    courier.allow_photos(false);
    courier.serve_until((hold != Hold::Never).then(Instant::now));
    async move {
        let (mut known, mut has_read) = (Revocations::default(), false);
        loop {
            let began = Instant::now();
            let mut reading = pin!(ledger::read(&ledger));
            let outcome = match timeout(LONGEST_TRY, &mut reading).await {
                Ok(outcome) => outcome,
                Err(_) => {
                    if hold == Hold::UntilTried {
                        courier.serve_until(None);
                    }
                    reading.await
                }
            };
            match outcome {
                Ok(mut stored) => {
                    // Each driver's latest comes first, so that none that was lifted takes effect.
                    stored.sort_by(|one, other| other.cmp(one));
                    for revocation in stored.iter().filter(|it| known.merge(it)) {
                        if let Ok(driver) = revocation.driver.parse() {
                            courier.revoke(&driver, revocation.until_s);
                        }
                    }
                    has_read = true;
                }
                Err(error) => tracing::debug!(%error, "cannot read the revocations in the store"),
            }
            if has_read || hold != Hold::UntilRead {
                courier.serve_until(None);
            }
            courier.allow_photos(has_read);
            sleep_until(began + if has_read { REREAD } else { RETRY }).await;
        }
    }
}
