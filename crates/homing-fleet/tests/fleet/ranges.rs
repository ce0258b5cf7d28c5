//! A worker mints IDs only where the balancers can route them.

use homing_fleet::{BackendRange, Event, State};

use crate::rig::{Disk, Rig, balancer, ms, secs, worker};

/// Starts a balancer again with a range that holds only workers 0 and 1.
fn narrow(rig: &mut Rig, index: usize) {
    rig.range = BackendRange::new(worker(0).ip(), 31, 7000..=7255).unwrap();
    rig.start_balancer(index, Disk::Kept);
    rig.range = crate::rig::range();
}

#[test]
fn a_backend_that_one_balancer_cannot_route_takes_no_session_until_that_is_mended() {
    let mut rig = Rig::new(3, 2);
    narrow(&mut rig, 2);
    rig.run(secs(1));
    rig.start_worker(2, Disk::Empty);
    rig.connect(24);
    rig.run(secs(5));
    assert_eq!(rig.workers[2].core.state(), State::Starting);
    assert!(
        rig.events
            .contains(&(worker(2), Event::Unroutable(balancer(2))))
    );
    assert_eq!((rig.states(), rig.dropped), (vec![State::Ready; 3], 0));
    rig.start_balancer(2, Disk::Kept);
    rig.until(secs(1), "it serves", |rig| {
        rig.workers[2].core.state() == State::Ready
    });
}

#[test]
fn a_balancer_that_starts_too_narrow_for_a_serving_backend_is_never_fit() {
    let mut rig = Rig::busy(3, 3, 24);
    narrow(&mut rig, 2);
    for _ in 0..3000 {
        rig.run(ms(10));
        assert!(!rig.balancers[2].core.is_ready());
    }
    rig.assert_flowing();
    assert_eq!((rig.dropped, rig.deaths().len()), (0, 0));
    assert!(
        rig.events
            .contains(&(balancer(2), Event::OutsideRange(worker(2))))
    );
}
