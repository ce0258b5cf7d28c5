//! Backends on a real folder, which has an identity that the model's buckets lack.

use std::fs;
use std::process::Command;

use super::super::*;
use crate::trail::step::now;
use crate::{Location, PhotoStore};

struct Backend {
    shelf: Shelf,
    trail: Trail,
    proof: Proof,
    identity: Identity,
    lineage: Lineage,
    at: Instant,
}

impl Backend {
    async fn start(root: &Path) -> Self {
        let shelf = Shelf::new(Location::Folder(root.into())).unwrap();
        let trail = Trail::new(now);
        Self {
            proof: Proof::new(&trail, false, Memory::default(), None),
            identity: shelf.identify().await.unwrap(),
            lineage: shelf.lineage().await.unwrap(),
            at: Instant::now(),
            shelf,
            trail,
        }
    }

    /// Advances by a second, without noticing that another folder has taken its store's place.
    async fn advance(&mut self, peers: Option<&Peers>) -> io::Result<Result<(), Doubt>> {
        let site = Site {
            shelf: &self.shelf,
            trail: &self.trail,
            identity: self.identity,
            lineage: self.lineage,
        };
        self.at += Duration::from_secs(1);
        self.proof.advance(site, peers, true, self.at).await
    }

    fn as_peer(&self) -> Peers {
        Peers {
            noted: 1,
            notes: vec![self.proof.note(&self.trail, true)],
            ..alone()
        }
    }
}

fn alone() -> Peers {
    Peers {
        has_greatest: true,
        ..Peers::default()
    }
}

fn new_store() -> tempfile::TempDir {
    let root = tempfile::tempdir().unwrap();
    PhotoStore::open(root.path()).unwrap();
    root
}

#[tokio::test]
async fn a_backend_that_has_heard_nothing_of_the_fleet_gives_none_and_stands_aside() {
    // A balancer of release 0.2 gives only a sample of a large fleet's notes.
    for peers in [None, Some(Peers::default())] {
        let root = new_store();
        let mut backend = Backend::start(root.path()).await;
        for _ in 0..30 {
            let verdict = backend.advance(peers.as_ref()).await.unwrap();
            assert_eq!(verdict, Err(Doubt::NoFleet));
        }
        assert_eq!(backend.proof.note.standing, Standing::Doubted);
    }
}

#[tokio::test]
async fn a_proven_backend_vouches_for_no_copy_that_is_put_in_its_stores_place() {
    for is_replaced in [false, true] {
        let root = new_store();
        let mut first = Backend::start(root.path()).await;
        for is_proven in [false, false, true] {
            let verdict = first.advance(Some(&alone())).await.unwrap();
            assert_eq!(verdict.is_ok(), is_proven);
        }
        if is_replaced {
            let [live, real] = ["v1", "real"].map(|it| root.path().join(it));
            fs::rename(&live, &real).unwrap();
            let copied = Command::new("cp").arg("-a").args([real, live]).status();
            assert!(copied.unwrap().success());
        }
        let (mut second, mut was_proven) = (Backend::start(root.path()).await, false);
        for _ in 0..5 {
            was_proven |= second
                .advance(Some(&first.as_peer()))
                .await
                .unwrap()
                .is_ok();
            _ = first.advance(Some(&second.as_peer())).await;
        }
        assert_eq!(was_proven, !is_replaced);
    }
}
