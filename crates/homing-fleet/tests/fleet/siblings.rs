//! A backend's workers share one heartbeat, and a balancer's work follows the backends.

use homing_fleet::{Role, State};

use crate::resets::all_reset;
use crate::rig::{Datagram, Disk, Life, Rig, balancer, ms, secs, worker};

/// Workers 0 to 3 are one backend, and worker 4 is another.
fn fleet() -> Rig {
    let mut rig = Rig::new(2, 1);
    rig.workers[0].life = Life::Killed;
    rig.run(secs(1));
    rig.start_siblings(4);
    rig.start_worker(4, Disk::Empty);
    rig.run(secs(1));
    rig.events.clear();
    rig.connect(30);
    rig
}

fn count(rig: &mut Rig, seconds: u64, which: impl Fn(&Datagram) -> bool) -> usize {
    rig.tape = Some(Vec::new());
    rig.run(secs(seconds));
    rig.tape
        .take()
        .unwrap()
        .iter()
        .filter(|it| which(it))
        .count()
}

#[test]
fn four_workers_send_no_more_heartbeats_than_one_and_are_listed_as_one_backend() {
    let mut rig = fleet();
    let machine = rig.siblings[0].ip();
    let [four, one] = [machine, worker(4).ip()]
        .map(|ip| count(&mut rig, 10, |it| it.is_control() && it.from.ip() == ip));
    assert!(four.abs_diff(one) <= 4 && one > 90, "{four} and {one}");
    let nodes = rig.balancers[0].core.nodes(rig.now);
    let [backend] = nodes
        .iter()
        .filter(|it| it.address.ip() == machine)
        .collect::<Vec<_>>()[..]
    else {
        panic!("{nodes:?}")
    };
    assert!(matches!(
        backend.report.role,
        Role::Worker { workers: 4, .. }
    ));
    assert_eq!(
        backend.report.sessions as usize,
        30 - rig.phones_of(4).len()
    );
}

#[test]
fn a_worker_that_is_stuck_or_shut_out_silences_only_itself() {
    for (index, is_stuck) in [(0, true), (2, true), (0, false), (2, false)] {
        let mut rig = fleet();
        let (phones, address) = (rig.phones_of(index), rig.siblings[index]);
        match is_stuck {
            true => rig.workers[index].life = Life::Paused,
            false => rig.lose = Box::new(move |sent| sent.to == address),
        }
        rig.until(secs(2), "a doubt", |rig| rig.doubts > 0);
        rig.until(secs(24), "its phones are reset", |rig| {
            all_reset(rig, &phones)
        });
        assert_eq!(rig.deaths(), [address].into());
        rig.assert_flowing_except(&[index]);
    }
}

#[test]
fn a_worker_whose_port_is_shut_from_the_start_takes_no_session() {
    let mut rig = Rig::new(2, 1);
    rig.lose = Box::new(|sent| sent.to.port() == 7101);
    rig.start_siblings(2);
    rig.run(secs(2));
    rig.connect(12);
    assert_eq!(rig.workers[1].core.state(), State::Starting);
}

#[test]
fn workers_that_stop_one_by_one_each_say_goodbye() {
    let mut rig = fleet();
    for index in 0..4 {
        rig.workers[index].core.drain(rig.now, ms(100));
        rig.until(secs(1), "it stops", |rig| {
            rig.workers[index].core.state() == State::Stopped
        });
        rig.workers[index].life = Life::Vanished;
        rig.run(secs(1));
        assert_eq!(
            rig.deaths(),
            rig.siblings[..=index].iter().copied().collect()
        );
        rig.assert_flowing_except(&Vec::from_iter(0..=index));
    }
}

#[test]
fn a_balancer_sends_at_a_bounded_rate_however_many_workers_are_lost() {
    let sent = |workers: usize| {
        let mut rig = Rig::new(3, workers);
        (1..workers).for_each(|index| rig.workers[index].life = Life::Vanished);
        rig.run(ms(500));
        count(&mut rig, 1, |it| it.from == balancer(0) && !it.is_control())
    };
    let (some, many) = (sent(500), sent(1500));
    assert!(many <= some + some / 10, "{some} and {many}");
}
