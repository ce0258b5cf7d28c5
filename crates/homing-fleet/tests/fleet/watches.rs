//! A balancer absorbs a sound watch, answers any other, and passes none on.

use std::net::SocketAddr;

use homing_fleet::Action;
use homing_fleet::balancer::{Discard, Watched};
use homing_quic::{IdIssuer, ResetToken, doubt_token};
use homing_route::watch::{LEN, Pace, Place, Watch, Word};

use crate::rig::{Disk, Life, PUBLIC, Rig, ms, secs};

/// No phone has these addresses, so what they are sent is kept in `strays`.
const HERE: ([u8; 4], u16) = ([203, 0, 113, 9], 9);
const THERE: ([u8; 4], u16) = ([203, 0, 113, 9], 10);

const ABSORBED: Action = Action::Watch(Watched::Absorbed);

/// A session of worker 0.
struct Watcher {
    id: [u8; 17],
    token: ResetToken,
}

impl Watcher {
    fn new(rig: &Rig) -> Self {
        let id = rig.phones[rig.phones_of(0)[0]].id().try_into().unwrap();
        let issuer = rig.workers[0].core.listener().issuer();
        let (_, token) = issuer.mint(issuer.recognise(&id).unwrap()).unwrap();
        Self { id, token }
    }

    fn watch(&self, place: Place, asks: bool) -> [u8; LEN] {
        Watch::new(&self.id, &self.token, (place, Pace::default()), 7, asks).to_bytes()
    }

    /// The place in the one word that a watch from this address draws.
    fn ask(&self, rig: &mut Rig, from: ([u8; 4], u16), watch: &[u8]) -> Place {
        let action = rig.arrive(0, from.into(), watch);
        assert_eq!(action, Action::Watch(Watched::Answered));
        rig.run(ms(100));
        let [word] = &std::mem::take(&mut rig.strays)[..] else {
            panic!("one word was due")
        };
        assert_eq!(word.to, from.into());
        let word = Word::read(&self.token, &word.bytes).unwrap();
        assert_eq!(word.nonce, 7);
        word.place
    }

    fn learn(&self, rig: &mut Rig) -> [u8; LEN] {
        let place = self.ask(rig, HERE, &self.watch(Place::default(), false));
        self.watch(place, false)
    }
}

#[test]
fn any_balancer_absorbs_a_watch_from_its_place_and_answers_one_from_another() {
    let mut rig = Rig::busy(2, 2, 8);
    let watcher = Watcher::new(&rig);
    let watch = watcher.learn(&mut rig);
    rig.start_balancer(1, Disk::Empty);
    rig.run(secs(2));
    rig.tape = Some(Vec::new());
    for balancer in [0, 1] {
        assert_eq!(rig.arrive(balancer, HERE.into(), &watch), ABSORBED);
    }
    let there = watcher.ask(&mut rig, THERE, &watch);
    let moved = watcher.watch(there, false);
    assert_eq!(rig.arrive(1, THERE.into(), &moved), ABSORBED);
    let question = watcher.watch(there, true);
    assert_eq!(watcher.ask(&mut rig, THERE, &question), there);
    let mut tape = rig.tape.take().unwrap().into_iter();
    assert!(!tape.any(|it| it.bytes.ends_with(&watch) || it.bytes.ends_with(&moved)));
    rig.assert_flowing();
}

#[test]
fn a_watch_draws_a_doubt_while_its_owner_is_paused_and_the_reset_once_it_is_dead() {
    let mut rig = Rig::busy(2, 2, 8);
    let watcher = Watcher::new(&rig);
    let watch = watcher.learn(&mut rig);
    let answers = |rig: &mut Rig| {
        rig.arrive(0, HERE.into(), &watch);
        rig.run(secs(1));
        let answers = std::mem::take(&mut rig.strays);
        assert!(answers.iter().map(|it| it.bytes.len()).sum::<usize>() <= 3 * LEN);
        Vec::from_iter(answers.iter().map(|it| *it.bytes.last_chunk().unwrap()))
    };
    rig.workers[0].life = Life::Paused;
    rig.run(ms(400));
    assert_eq!(answers(&mut rig), [doubt_token(&watcher.token)]);
    rig.workers[0].life = Life::Running;
    rig.run(ms(100));
    assert!(answers(&mut rig).is_empty());

    rig.workers[0].life = Life::Killed;
    rig.until(secs(1), "a watch is held", |rig| {
        !rig.balancers[0]
            .core
            .view()
            .sound()
            .any(|it| crate::rig::worker(0) == it.worker.into())
    });
    assert!(answers(&mut rig).contains(&watcher.token));
    assert_eq!(answers(&mut rig), [watcher.token]);
}

#[test]
fn a_balancer_that_never_knew_the_owner_has_the_phone_ask_its_successor_once() {
    let mut rig = Rig::busy(1, 2, 8);
    let watcher = Watcher::new(&rig);
    let watch = watcher.learn(&mut rig);
    rig.phones.clear();
    rig.start_balancer(0, Disk::Kept);
    rig.start_worker(0, Disk::Kept);
    rig.run(secs(2));
    rig.strays.clear();
    let place = watcher.ask(&mut rig, HERE, &watch);
    let next = watcher.watch(place, false);
    assert_ne!(next, watch);
    assert_eq!(rig.arrive(0, HERE.into(), &next), ABSORBED);
}

#[test]
fn a_flood_of_replayed_watches_draws_few_words_and_the_phones_own_is_still_absorbed() {
    let mut rig = Rig::busy(1, 2, 8);
    let watch = Watcher::new(&rig).learn(&mut rig);
    let forged = (0..10_000).map(|port| SocketAddr::from((PUBLIC.ip(), 1000 + port)));
    let dropped = forged.filter(|it| rig.arrive(0, *it, &watch) == Action::Drop(Discard::Flood));
    assert!(dropped.count() > 9900);
    assert_eq!(rig.arrive(0, HERE.into(), &watch), ABSORBED);
}
