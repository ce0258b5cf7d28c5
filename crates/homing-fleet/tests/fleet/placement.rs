//! Where new sessions go.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use homing_fleet::{Action, State};
use homing_quic::{CloseReason, ErrorCode};

use crate::rig::{Disk, Life, Phone, Rig, ms, secs, worker};

fn placements(rig: &Rig, balancer: usize, count: u64) -> Vec<SocketAddr> {
    let view = rig.balancers[balancer].core.view();
    (0..count)
        .map(|id| view.place(None, &id.to_be_bytes()).unwrap())
        .collect()
}

fn shares(placements: &[SocketAddr]) -> BTreeMap<SocketAddr, usize> {
    let mut shares = BTreeMap::new();
    placements
        .iter()
        .for_each(|worker| *shares.entry(*worker).or_default() += 1);
    shares
}

#[test]
fn balancers_agree_spread_evenly_and_move_only_a_lost_workers_share() {
    let mut rig = Rig::new(2, 40);
    let before = placements(&rig, 0, 40_000);
    assert_eq!(before, placements(&rig, 1, 40_000));
    assert_eq!(shares(&before).len(), 40);
    assert!(
        shares(&before)
            .values()
            .all(|share| (600..1200).contains(share)),
        "{:?}",
        shares(&before)
    );
    rig.workers[7].life = Life::Killed;
    rig.run(secs(2));
    let after = placements(&rig, 0, 40_000);
    assert!(
        before
            .iter()
            .zip(&after)
            .all(|(before, after)| (before == after) != (*before == worker(7)))
    );
}

#[test]
fn a_restarted_backend_fills_up_without_being_swamped() {
    let mut rig = Rig::busy(1, 8, 4000);
    rig.phones.iter_mut().for_each(|phone| phone.every = None);
    rig.start_worker(0, Disk::Kept);
    rig.run(secs(1));
    let share = shares(&placements(&rig, 0, 8000))[&worker(0)];
    assert!(
        (2000..4000).contains(&share),
        "{share} of 8000, where 1000 is an even share"
    );

    // A rush costs it its extra share for a while, though it is still the emptiest.
    rig.connect(1000);
    rig.run(ms(600));
    assert!(shares(&placements(&rig, 0, 8000))[&worker(0)] < 1300);
}

#[test]
fn a_full_backend_gets_no_new_sessions_unless_all_are_full_and_it_must_refuse_them() {
    let mut rig = Rig::busy(1, 2, 8);
    let full = homing_quic::ServerConfig {
        max_sessions: 1,
        ..rig.tls.server.clone()
    };
    rig.workers[0].core.set_server_config(full.clone());
    rig.run(secs(1));
    assert_eq!(rig.workers[0].core.state(), State::Full);
    assert_eq!(
        shares(&placements(&rig, 0, 100))
            .into_keys()
            .collect::<Vec<_>>(),
        [worker(1)]
    );

    rig.workers[1].core.set_server_config(full);
    rig.run(secs(1));
    let seed = rig.seed();
    rig.phones.push(Phone::new(rig.now, 8, &rig.tls, seed));
    rig.run(ms(100));
    assert!(matches!(
        rig.phones[8].session.close_reason(),
        Some(CloseReason::PeerTransport(error)) if error.code == ErrorCode::CONNECTION_REFUSED
    ));
}

#[test]
fn a_split_hello_and_its_retries_give_one_session_while_the_backends_change() {
    for lose_first_reply in [false, true] {
        let mut rig = Rig::new(2, 1);
        // An ALPN list this long cannot fit in one packet.
        let tls = std::sync::Arc::make_mut(&mut rig.tls.client.tls);
        tls.alpn_protocols
            .extend((0..6).map(|index| vec![b'a' + index; 200]));
        let old_view = rig.balancers[0].core.view().clone();
        (1..8).for_each(|index| rig.start_worker(index, Disk::Empty));
        rig.run(secs(1));
        let mut split = 0;
        for index in 0..20 {
            let seed = rig.seed();
            let mut phone = Phone::new(rig.now, index, &rig.tls, seed);
            let hello = phone.drive(rig.now);
            assert!(hello.len() >= 2);
            rig.balancers[0].forwarder.set_view(old_view.clone());
            let mut owners: Vec<Action> = hello
                .iter()
                .enumerate()
                .map(|(part, sent)| rig.arrive((index + part) % 2, sent.from, &sent.bytes))
                .collect();
            owners.dedup();
            split += usize::from(owners.len() > 1);
            phone.dark = lose_first_reply;
            rig.phones.push(phone);
        }
        assert!(split >= 10);
        rig.run(ms(500));
        rig.start_worker(8, Disk::Empty);
        rig.phones.iter_mut().for_each(|phone| phone.dark = false);
        rig.run(secs(15));
        rig.assert_flowing();
        let listeners = rig.workers.iter().map(|node| node.core.listener());
        let (sessions, handshakes) = listeners.fold((0, 0), |(sessions, handshakes), listener| {
            (
                sessions + listener.sessions().count(),
                handshakes + listener.stats().handshakes_in_progress,
            )
        });
        assert_eq!((sessions, handshakes), (20, 0));
    }
}

/// Prints what a fleet of five times the target size spends on staying in touch.
#[test]
#[ignore = "takes a minute; run with --release --nocapture"]
fn two_thousand_backends_and_64_balancers_agree_on_who_is_alive() {
    let mut rig = Rig::new(64, 2000);
    rig.run(secs(2));
    rig.tape = Some(Vec::new());
    rig.run(secs(1));
    let tape = rig.tape.take().unwrap();
    let heard = tape
        .iter()
        .filter(|sent| sent.to == crate::rig::balancer(9));
    let (count, bytes) = heard.fold((0, 0), |(count, bytes), sent| {
        (count + 1, bytes + sent.bytes.len())
    });
    println!("one balancer hears {count} datagrams and {bytes} bytes a second");
    drop(tape);
    let placed = placements(&rig, 0, 2_000_000);
    assert_eq!(placed[..10_000], placements(&rig, 63, 10_000));
    let even = shares(&placed);
    println!(
        "of 1,000 sessions each: {:?} to {:?}",
        even.values().min(),
        even.values().max()
    );
    assert!(even.len() == 2000 && even.values().all(|share| *share < 1250));

    rig.start_balancer(5, Disk::Empty);
    let took = rig.until(secs(1), "it serves", |rig| rig.balancers[5].core.is_ready());
    println!("an empty balancer serves after {took:?}");
    (0..21).for_each(|index| rig.balancers[index].life = Life::Vanished);
    (0..666).for_each(|index| rig.workers[index].life = Life::Vanished);
    rig.events.clear();
    let took = rig.until(secs(23), "each balancer knows each death", |rig| {
        rig.events.len() >= 43 * (666 + 21)
    });
    println!("a third of the fleet is known dead after {took:?}");
    rig.run(secs(2));
    assert_eq!(rig.deaths(), (0..666).map(worker).collect());
}
