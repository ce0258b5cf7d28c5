//! So many workers are lost that a balancer takes seconds to go through them.

use std::net::SocketAddr;
use std::ops::Range;

use homing_fleet::{Action, Event};
use homing_route::tunnel::HEADER_LEN;

use crate::rig::{Datagram, Disk, Life, Rig, balancer, ms, secs, worker};

const BALANCERS: usize = 3;
const ZONE: Range<usize> = 4..2004;

/// A fleet whose zone has just fallen silent.
fn bereft() -> Rig {
    let mut rig = Rig::new(BALANCERS, ZONE.end);
    ZONE.for_each(|index| rig.workers[index].life = Life::Vanished);
    rig
}

/// How many such datagrams pass in the next second.
fn count(rig: &mut Rig, is_such: impl Fn(&Datagram) -> bool) -> usize {
    rig.tape = Some(Vec::new());
    rig.run(secs(1));
    let tape = rig.tape.take().unwrap();
    tape.iter().filter(|it| is_such(it)).count()
}

#[test]
fn a_lost_zone_is_sought_slowly_and_holds_up_no_other_verdict() {
    let mut rig = bereft();
    rig.run(secs(13));
    let is_silent = |(_, event): &&(_, Event)| matches!(event, Event::Silent(_));
    assert_eq!(
        rig.events.iter().filter(is_silent).count(),
        BALANCERS * ZONE.len()
    );
    let sent = count(&mut rig, |it| it.from == balancer(0));
    assert!(sent < 1000, "{sent} datagrams a second");

    rig.cut_between(balancer(0), worker(0));
    rig.connect(24);
    rig.run(ms(600));
    rig.doubts = 0;
    rig.assert_flowing();
    assert_eq!(rig.doubts, 0, "a relay is found as soon as ever");
}

#[test]
fn a_late_answer_draws_no_more_probes_from_a_backend() {
    let probes = |is_late: bool| {
        let mut rig = Rig::new(BALANCERS, 1);
        rig.tape = Some(Vec::new());
        for _ in 0..5 {
            if is_late {
                rig.lose = Box::new(|it| it.from == balancer(0) && it.is_control());
            }
            rig.run(ms(500));
            rig.heal();
            rig.run(ms(500));
        }
        let tape = rig.tape.unwrap();
        let sent = tape.iter().filter(|it| it.from == worker(0));
        // The byte after a probe's header counts its hops.
        sent.filter(|it| !it.is_control() && it.bytes[50] == 0)
            .count()
    };
    assert_eq!(probes(true), probes(false));
}

fn is_testimony(message: &[u8]) -> bool {
    let (_, _, body): (Option<SocketAddr>, [u64; 5], u32) =
        postcard::from_bytes(&message[HEADER_LEN + 1..]).unwrap();
    body == 4
}

#[test]
fn old_word_of_a_silence_ends_no_session() {
    let mut rig = Rig::new(BALANCERS, 2);
    rig.cut_off([worker(0)]);
    rig.run(secs(7));
    // Balancer 0 learns nothing more of the worker, as when thousands of others have their turns first.
    rig.lose = Box::new(|it| {
        let is_news = it.from == worker(0) || !it.is_control() || is_testimony(&it.bytes);
        it.to == balancer(0) && is_news || (it.from, it.to) == (balancer(0), worker(0))
    });
    rig.run(secs(8));
    assert!(rig.deaths().is_empty());
}

#[test]
fn a_slow_machine_gets_few_probes_however_many_workers_it_has() {
    let mut rig = Rig::new(BALANCERS, 1);
    rig.start_siblings(150);
    rig.run(secs(3));
    rig.start_worker(150, Disk::Empty);
    rig.run(secs(1));
    (0..150).for_each(|index| rig.workers[index].life = Life::Paused);
    rig.run(secs(1));
    let machine = rig.siblings[0].ip();
    let probes = count(&mut rig, |it| {
        it.from == balancer(0) && it.to.ip() == machine
    });
    assert!((1..400).contains(&probes), "{probes} a second");
}

/// How many phones balancer 0 resets, 2 s after their workers have left a lost zone of this size for the other balancers.
fn resets_after_a_return(workers: usize) -> usize {
    let mut rig = Rig::busy(BALANCERS, 4 + workers, 20);
    rig.phones.iter_mut().for_each(|phone| phone.dark = true);
    (4..4 + workers).for_each(|index| rig.workers[index].life = Life::Vanished);
    rig.run(secs(14));
    let owners = Vec::from_iter(rig.phones.iter().filter_map(|phone| phone.owner));
    (owners.iter()).for_each(|&index| rig.workers[index].life = Life::Running);
    let back = Vec::from_iter(owners.into_iter().filter(|it| *it >= 4).map(worker));
    rig.lose = Box::new(move |it| {
        let ends = [it.from, it.to];
        ends.contains(&balancer(0)) && ends.iter().any(|it| back.contains(it))
    });
    rig.run(secs(2));
    let is_reset = |&index: &usize| {
        let phone = &rig.phones[index];
        let action = rig.arrive(0, phone.address(0), &phone.last_sent.clone());
        matches!(action, Action::ToPhone { .. })
    };
    (0..20).filter(is_reset).count()
}

#[test]
#[should_panic = "a living worker's phones are reset"]
fn a_lost_zone_does_not_hide_a_worker_that_returns_to_other_balancers() {
    assert_eq!(resets_after_a_return(20), 0);
    let resets = resets_after_a_return(ZONE.len());
    assert_eq!(resets, 0, "a living worker's phones are reset");
}
