//! A backend that wakes to a full socket shows life before it reads it (P3).

use std::time::Duration;

use nix::sys::signal::Signal;
use tokio::time::sleep;

use super::load::{self, Load, Traffic};
use crate::support::Role;

#[tokio::test]
#[ignore = "is timed: run scenarios/fleet/run"]
async fn two_long_pauses_30_ms_apart_are_no_death() {
    let fleet = load::fleet(1, 2, 1).await;
    let _load = Load::start(&fleet, Traffic::Standard, 2).await;
    let backend = &fleet.nodes(Role::Backend)[0];
    for awake in [Duration::from_millis(30), Duration::from_secs(1)] {
        backend.signal(Signal::SIGSTOP);
        sleep(Duration::from_secs(7)).await;
        backend.signal(Signal::SIGCONT);
        sleep(awake).await;
    }
    let log = fleet.log();
    assert!(!log.contains("is gone:"), "{log}");
}
