//! Backends on real folders prove their stores, in rounds of one second on a clock of the test's own.

use std::path::Path;
use std::process::Command;

use tempfile::TempDir;

use super::*;
use crate::{Location, PhotoStore};

struct Backend {
    shelf: Shelf,
    identity: Identity,
    proof: Proof,
    store_works: bool,
}

fn new_store() -> TempDir {
    let root = TempDir::new().unwrap();
    PhotoStore::open(root.path()).unwrap();
    root
}

/// No backend is told that this is a copy, as with a snapshot of a whole disk.
fn snapshot(root: &TempDir) -> TempDir {
    let (from, copy) = (root.path().join("v1"), TempDir::new().unwrap());
    let copied = Command::new("cp")
        .arg("-a")
        .args([&from, copy.path()])
        .status();
    assert!(copied.unwrap().success());
    copy
}

async fn start(root: &Path) -> Backend {
    let shelf = Shelf::new(Location::Folder(root.into())).unwrap();
    let proof = Proof::new();
    shelf
        .write(&proof.mark(), Default::default())
        .await
        .unwrap();
    Backend {
        identity: shelf.identify().await.unwrap(),
        shelf,
        proof,
        store_works: true,
    }
}

struct Clock(Instant, fastrand::Rng);

impl Clock {
    fn new() -> Self {
        Self(Instant::now(), fastrand::Rng::with_seed(7))
    }

    /// Gives, for each backend, whether it gave receipts at any time and whether it does at the end.
    async fn run(&mut self, fleet: &mut [Backend], seconds: u32) -> Vec<(bool, bool)> {
        let mut seen = vec![(false, false); fleet.len()];
        for _ in 0..seconds {
            self.0 += Duration::from_secs(1);
            let note = |backend: &Backend| backend.proof.note(backend.store_works);
            let notes: Vec<_> = fleet.iter().map(note).collect();
            for (own, backend) in fleet.iter_mut().enumerate().filter(|it| it.1.store_works) {
                let others = notes.iter().enumerate().filter(|(other, _)| *other != own);
                let others: Vec<_> = others.filter_map(|(_, note)| note.clone()).collect();
                let peers = Peers {
                    noted: others.len(),
                    notes: self.1.choose_multiple(others, 4),
                };
                let verdict =
                    backend
                        .proof
                        .advance((&backend.shelf, backend.identity), Some(&peers), self.0);
                let gives = verdict.await.is_ok_and(|it| it.is_ok());
                seen[own] = (seen[own].0 || gives, gives);
            }
        }
        seen
    }

    async fn proven(&mut self, root: &TempDir, count: usize) -> Vec<Backend> {
        let mut fleet = Vec::new();
        for _ in 0..count {
            fleet.push(start(root.path()).await);
        }
        assert_eq!(self.run(&mut fleet, 8).await, vec![YES; count]);
        fleet
    }
}

const YES: (bool, bool) = (true, true);
const NEVER: (bool, bool) = (false, false);

#[tokio::test]
async fn a_fleet_of_any_size_that_starts_on_one_store_gives_receipts() {
    for count in [1, 2, 3, 40] {
        Clock::new().proven(&new_store(), count).await;
    }
}

#[tokio::test]
async fn a_backend_that_has_heard_nothing_of_the_fleet_gives_none() {
    let root = new_store();
    let Backend {
        shelf,
        identity,
        mut proof,
        ..
    } = start(root.path()).await;
    assert!(
        proof
            .advance((&shelf, identity), None, Instant::now())
            .await
            .unwrap()
            .is_err()
    );
}

#[tokio::test]
async fn backends_with_a_disk_each_give_none() {
    for count in [2, 9] {
        let (roots, mut fleet) = (Vec::from_iter((0..count).map(|_| new_store())), Vec::new());
        for root in &roots {
            fleet.push(start(root.path()).await);
        }
        assert_eq!(Clock::new().run(&mut fleet, 30).await, vec![NEVER; count]);
    }
}

#[tokio::test]
async fn a_snapshot_or_a_new_store_never_passes_even_when_the_rest_of_the_fleet_has_died() {
    let (root, mut clock) = (new_store(), Clock::new());
    let mut fleet = clock.proven(&root, 2).await;
    let (copy, empty) = (snapshot(&root), new_store());
    for place in [&copy, &copy, &empty] {
        fleet.push(start(place.path()).await);
    }
    assert_eq!(
        clock.run(&mut fleet, 20).await,
        [YES, YES, NEVER, NEVER, NEVER]
    );
    assert_eq!(clock.run(&mut fleet[2..], 20).await, [NEVER; 3]);
    assert_eq!(clock.run(&mut fleet[4..], 20).await, [NEVER]);
}

#[tokio::test]
async fn a_backend_whose_only_witness_dies_first_is_not_stuck() {
    let (root, mut clock) = (new_store(), Clock::new());
    let mut fleet = clock.proven(&root, 2).await;
    fleet.push(start(root.path()).await);
    let peers = Peers {
        noted: 1,
        notes: Vec::from_iter(fleet[0].proof.note(true)),
    };
    let Backend {
        shelf,
        identity,
        proof,
        ..
    } = &mut fleet[2];
    assert!(
        proof
            .advance((shelf, *identity), Some(&peers), clock.0)
            .await
            .unwrap()
            .is_err()
    );
    assert_eq!(clock.run(&mut fleet[2..], 1).await, [YES]);
}

#[tokio::test]
async fn while_proven_backends_cannot_reach_their_store_only_one_that_holds_their_marks_passes() {
    let (root, mut clock, other) = (new_store(), Clock::new(), new_store());
    let mut fleet = clock.proven(&root, 2).await;
    fleet
        .iter_mut()
        .for_each(|backend| backend.store_works = false);
    fleet.push(start(other.path()).await);
    assert_eq!(clock.run(&mut fleet, 20).await[2], NEVER);
    fleet[2] = start(root.path()).await;
    assert_eq!(clock.run(&mut fleet, 1).await[2], YES);
}

#[tokio::test]
async fn of_two_groups_that_meet_the_smaller_stops_and_equals_both_stop() {
    for (larger, goes_on) in [(3, true), (2, false)] {
        let (roots, mut clock) = ([new_store(), new_store()], Clock::new());
        let mut fleet = clock.proven(&roots[0], 2).await;
        fleet.extend(clock.proven(&roots[1], larger).await);
        clock.run(&mut fleet, 10).await;
        let seen = clock.run(&mut fleet, 10).await;
        assert_eq!(seen[..2], [NEVER; 2]);
        assert_eq!(seen[2..], vec![(goes_on, goes_on); larger]);
    }
}

#[tokio::test]
async fn a_proven_backend_vouches_for_no_copy_that_is_put_in_its_stores_place() {
    let (root, mut clock) = (new_store(), Clock::new());
    let mut fleet = [start(root.path()).await, start(root.path()).await];
    assert_eq!(clock.run(&mut fleet, 3).await, [(true, true); 2]);

    let copy = snapshot(&root);
    std::fs::rename(root.path().join("v1"), root.path().join("real")).unwrap();
    std::fs::rename(copy.path().join("v1"), root.path().join("v1")).unwrap();
    // Only the second has noticed so far.
    fleet[1] = start(root.path()).await;
    fleet[1].proof.doubt();
    assert_eq!(clock.run(&mut fleet, 5).await[1], (false, false));
}
