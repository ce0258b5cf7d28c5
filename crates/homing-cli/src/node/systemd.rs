//! What a node tells its service manager. With none, all of this does nothing.

use std::convert::Infallible;
use std::time::Duration;

use sd_notify::NotifyState;
use tokio::time::sleep;

use super::admin::Observed;

const STARTING_STEP: Duration = Duration::from_millis(50);
const STEP: Duration = Duration::from_secs(1);
/// A start or a stop may take any time while the node goes on saying this.
const MORE_TIME: NotifyState<'_> = NotifyState::ExtendTimeoutUsec(15_000_000);

/// Says when the node is first ready or `has_started`, and from then on that it is live. A node that is no longer
/// ready still serves its sessions, so that is no reason to restart it.
pub async fn report(node: &impl Observed, has_started: impl Fn() -> bool) -> Infallible {
    let mut status = "";
    while let (Err(state), false) = (node.readiness(), has_started()) {
        if std::mem::replace(&mut status, state) != state {
            tell(&[NotifyState::Status(state)]);
        }
        if node.liveness().is_ok() {
            tell(&[MORE_TIME]);
        }
        sleep(STARTING_STEP).await;
    }
    tell(&[NotifyState::Ready]);
    let step = sd_notify::watchdog_enabled().map_or(STEP, |it| STEP.min(it / 4));
    loop {
        if node.liveness().is_ok() {
            let (Ok(state) | Err(state)) = node.readiness();
            tell(&[NotifyState::Watchdog, NotifyState::Status(state)]);
        }
        sleep(step).await;
    }
}

pub async fn report_drain() -> Infallible {
    tell(&[NotifyState::Stopping, NotifyState::Status("draining")]);
    loop {
        tell(&[MORE_TIME, NotifyState::Watchdog]);
        sleep(STEP).await;
    }
}

fn tell(states: &[NotifyState<'_>]) {
    _ = sd_notify::notify(states);
}
