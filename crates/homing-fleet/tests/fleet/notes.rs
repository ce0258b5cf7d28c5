//! What a backend is told of all the other backends' notes, beyond a sample.

use homing_fleet::{Keepers, Note};

use crate::rig::*;

#[test]
fn every_heartbeat_brings_the_greatest_note_of_each_kind_and_sets_silent_backends_apart() {
    let mut rig = Rig::new(2, 12);
    // The flags fall as the rank rises, and count for nothing.
    let note = |index: u8| Note::new(&[12 - index, u8::from(index < 2), index]).unwrap();
    for index in 0..12 {
        let worker = &mut rig.workers[usize::from(index)].core;
        worker.set_note(rig.now, Some(note(index)));
    }
    let told = |rig: &Rig, index: usize| {
        let neighbours = rig.workers[index].core.neighbours(rig.now).unwrap();
        (neighbours.greatest.unwrap(), neighbours.greatest_silent)
    };
    rig.run(secs(2));
    for _ in 0..5 {
        rig.run(secs(1));
        assert_eq!(told(&rig, 5), (vec![note(1), note(11)], None));
        assert_eq!(told(&rig, 1), (vec![note(0), note(11)], None));
        assert_eq!(told(&rig, 11), (vec![note(1), note(10)], None));
    }
    rig.cut_off([worker(1)]);
    rig.run(secs(5));
    assert_eq!(told(&rig, 5), (vec![note(0), note(11)], Some(note(1))));
}

#[test]
fn the_greatest_note_outlasts_its_backend_and_no_shorter_one_hides_it() {
    let mut rig = Rig::new(2, 3);
    let notes = [&[0, 9, 1, 1][..], &[0, 1, 2, 2], &[0, 1, 9]].map(Note::new);
    for (worker, note) in rig.workers.iter_mut().zip(&notes) {
        worker.core.set_note(rig.now, note.clone());
    }
    rig.run(secs(2));
    rig.cut_off([worker(1)]);
    rig.run(secs(30));
    let told = rig.workers[0].core.neighbours(rig.now).unwrap();
    assert_eq!(told.greatest_silent, None);
    assert_eq!(told.greatest_ever, notes[1]);
}

#[test]
fn a_balancer_keeps_the_greatest_note_on_its_disk() {
    let (mut rig, note) = (Rig::new(1, 2), Note::new(&[0, 1, 2]));
    rig.workers[1].core.set_note(rig.now, note.clone());
    rig.run(secs(2));
    rig.cut_off([worker(1)]);
    rig.start_balancer(0, Disk::Kept);
    rig.workers[0].core.set_note(rig.now, Note::new(&[0, 1, 1]));
    rig.run(secs(10));
    let told = rig.workers[0].core.neighbours(rig.now).unwrap();
    assert_eq!(told.greatest_ever, note);
}

#[test]
fn a_note_is_kept_only_once_a_write_that_holds_it_has_ended() {
    let mut rig = Rig::new(3, 1);
    let notes = [1, 2].map(|step| Note::new(&[0, 1, step]).unwrap());
    let ask = |rig: &mut Rig, note| {
        rig.workers[0].core.ask_to_keep(rig.now, note);
        rig.run(secs(1) / 20);
        let Keepers {
            done,
            writing,
            unable,
        } = rig.workers[0].core.keepers(rig.now);
        (done, writing, unable)
    };
    let end_write = |rig: &mut Rig, index: usize, is_written| {
        let file = rig.balancers[index].files.last().unwrap().clone();
        rig.balancers[index].core.confirm_stored(&file, is_written);
    };
    rig.run(secs(2));
    assert_eq!(ask(&mut rig, &notes[0]), (0, 3, 0));
    end_write(&mut rig, 0, true);
    end_write(&mut rig, 1, false);
    assert_eq!(ask(&mut rig, &notes[0]), (1, 1, 1));
    assert_eq!(ask(&mut rig, &notes[1]), (0, 3, 0));
    // Heartbeats are answered all the while, so a slow disk takes no balancer out of service.
    rig.run(secs(30));
    assert_eq!(ask(&mut rig, &notes[1]), (0, 3, 0));
    assert!(rig.balancers.iter().all(|it| it.core.is_ready()));
    end_write(&mut rig, 1, true);
    rig.cut_off([balancer(2)]);
    rig.run(secs(2));
    assert_eq!(ask(&mut rig, &notes[1]), (1, 1, 0));
}

#[test]
fn a_worker_that_asks_learns_what_any_balancer_was_just_told_and_waits_for_no_silent_one() {
    let (mut rig, note) = (Rig::new(3, 2), Note::new(&[0, 1, 2]));
    rig.workers[0].core.set_note(rig.now, Note::new(&[0, 1, 1]));
    rig.run(secs(2));
    rig.cut_between(worker(1), balancer(0));
    rig.cut_between(worker(0), balancer(2));
    rig.workers[1].core.set_note(rig.now, note.clone());
    for index in [1, 0] {
        rig.workers[index].core.ask_balancers(rig.now);
        let is_answered = |rig: &Rig| rig.workers[index].core.have_balancers_answered(rig.now);
        assert!(!is_answered(&rig));
        rig.until(secs(1) / 2, "the answers", is_answered);
    }
    let told = rig.workers[0].core.neighbours(rig.now).unwrap();
    assert_eq!(told.greatest_ever, note);
}

#[test]
fn a_balancer_that_has_forgotten_the_greatest_note_does_not_hide_it() {
    for forgetful in 0..3 {
        let (mut rig, note) = (Rig::new(3, 2), Note::new(&[0, 1, 2]));
        rig.workers[1].core.set_note(rig.now, note.clone());
        rig.run(secs(2));
        rig.cut_off([worker(1)]);
        rig.run(secs(30));
        rig.start_balancer(forgetful, Disk::Empty);
        rig.workers[0].core.set_note(rig.now, Note::new(&[0, 1, 1]));
        for _ in 0..50 {
            rig.run(secs(1) / 5);
            let told = rig.workers[0].core.neighbours(rig.now).unwrap();
            assert_eq!(told.greatest_ever, note);
        }
    }
}

#[test]
fn once_a_note_of_a_new_kind_is_answered_the_next_worker_to_ask_is_told_of_it() {
    let mut rig = Rig::new(1, 2);
    rig.workers[0].core.set_note(rig.now, Note::new(&[0, 0]));
    rig.run(secs(2));
    for kind in 1..20 {
        // The balancer publishes a view for this change, so its next is not due for a while.
        rig.run(ms(50));
        rig.workers[0].core.set_note(rig.now, Note::new(&[kind, 0]));
        let note = Note::new(&[0, kind]);
        rig.workers[1].core.set_note(rig.now, note.clone());
        for index in [1, 0] {
            rig.workers[index].core.ask_balancers(rig.now);
            rig.run(ms(5));
            assert!(rig.workers[index].core.have_balancers_answered(rig.now));
        }
        let told = rig.workers[0].core.neighbours(rig.now).unwrap();
        assert_eq!(told.greatest, Some(Vec::from_iter(note)));
    }
}
