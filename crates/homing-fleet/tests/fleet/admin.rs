//! An operator's requests.

use homing_fleet::admin::{Request, Response};
use homing_fleet::{Event, Secrets, State};

use crate::rig::{Disk, Life, OPERATOR, Rig, balancer, secrets, secs, worker};

#[test]
fn a_balancer_lists_every_node_in_pages() {
    let mut rig = Rig::busy(3, 540, 50);
    rig.workers[5].life = Life::Paused;
    rig.run(secs(2));
    let (mut all, mut after) = (Vec::new(), None);
    loop {
        let Some(Response::Nodes { nodes, next, .. }) =
            rig.ask(&secrets(), balancer(1), Request::Nodes { after })
        else {
            panic!("no list");
        };
        all.extend(nodes);
        after = next;
        if next.is_none() {
            break;
        }
    }
    let expected: Vec<_> = (0..3).map(balancer).chain((0..540).map(worker)).collect();
    assert_eq!(
        all.iter().map(|node| node.address).collect::<Vec<_>>(),
        expected
    );
    assert!(
        all.iter()
            .all(|node| node.suspect == (node.address == worker(5)))
    );
    let paused = rig
        .phones
        .iter()
        .filter(|phone| phone.owner == Some(5))
        .count() as u32;
    let sessions = all
        .iter()
        .filter(|node| !node.suspect)
        .map(|node| node.report.sessions);
    assert_eq!(sessions.sum::<u32>(), 50 - paused);
}

#[test]
fn only_a_holder_of_the_secret_gets_any_answer() {
    let mut rig = Rig::new(1, 1);
    rig.tape = Some(Vec::new());
    for node in [balancer(0), worker(0)] {
        assert_eq!(rig.ask(&Secrets::new([9; 32]), node, Request::Drain), None);
    }
    assert!(
        rig.tape
            .take()
            .unwrap()
            .iter()
            .all(|sent| sent.from == OPERATOR)
    );
    let Some(Response::Status(status)) = rig.ask(&secrets(), worker(0), Request::Status) else {
        panic!("no status");
    };
    assert_eq!(
        (status.address, status.report.state),
        (worker(0), State::Ready)
    );
    assert_eq!(
        rig.ask(&secrets(), worker(0), Request::Rotate { from: 0 }),
        Some(Response::NotABalancer)
    );
}

#[test]
fn one_rotation_asked_of_several_balancers_happens_once() {
    let mut rig = Rig::new(2, 1);
    for index in [0, 1, 0] {
        let response = rig.ask(&secrets(), balancer(index), Request::Rotate { from: 0 });
        assert_eq!(response, Some(Response::Rotated { epoch: 1 }));
    }
    rig.run(secs(1));
    assert_eq!(rig.workers[0].core.report().epoch, 1);
}

#[test]
fn a_recorded_drain_is_worth_nothing_elsewhere_later_or_after_a_restart() {
    let mut rig = Rig::new(1, 2);
    rig.tape = Some(Vec::new());
    assert_eq!(
        rig.ask(&secrets(), worker(0), Request::Drain),
        Some(Response::Draining)
    );
    assert_eq!(rig.events.pop(), Some((worker(0), Event::DrainRequested)));
    let tape = rig.tape.take().unwrap();
    let replay = |rig: &mut Rig, to| {
        tape.iter()
            .for_each(|sent| rig.send(OPERATOR, to, sent.bytes.clone()));
        rig.settle();
    };
    replay(&mut rig, worker(1));
    replay(&mut rig, balancer(0));
    rig.run(secs(4));
    replay(&mut rig, worker(0));
    rig.start_worker(0, Disk::Kept);
    replay(&mut rig, worker(0));
    assert!(
        rig.events
            .iter()
            .all(|(_, event)| *event != Event::DrainRequested)
    );
}

#[test]
fn only_a_holder_of_the_secret_reaches_the_application_and_gets_one_whole_answer() {
    use homing_fleet::admin::{Exchange, Progress};

    let mut rig = Rig::new(1, 1);
    let ask = || Request::Ask(b"who?".to_vec());
    assert_eq!(
        rig.ask(&secrets(), worker(0), ask()),
        Some(Response::NoApplication)
    );
    let (asked, questions) = std::sync::mpsc::channel();
    (rig.workers[0].core).take_questions(move |it| asked.send(it).unwrap());
    assert_eq!(rig.ask(&Secrets::new([9; 32]), worker(0), ask()), None);
    assert!(questions.try_recv().is_err());

    let mut exchange = Exchange::new(&secrets(), ask(), 5);
    let mut progress = Progress::Pending;
    // The challenge comes first. Then two answers each lose a part, and a third loses none.
    for (byte, lost) in [(0, 9), (1, 0), (2, 3), (3, 9)] {
        assert!(!matches!(progress, Progress::Done(_)));
        rig.send(OPERATOR, worker(0), exchange.datagrams().remove(0));
        rig.settle();
        for question in questions.try_iter() {
            assert_eq!(question.bytes, b"who?");
            (rig.workers[0].core).answer_question(rig.now, &question, &[byte; 5000]);
        }
        rig.run(secs(1) / 5);
        let answers = rig.strays.extract_if(.., |it| it.to == OPERATOR);
        for (_, answer) in answers.enumerate().filter(|it| it.0 != lost) {
            assert!(answer.bytes.len() <= 1400);
            progress = exchange.receive(&answer.bytes);
        }
    }
    assert_eq!(progress, Progress::Done(Response::Answer(vec![3; 5000])));
}
