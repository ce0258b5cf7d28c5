//! Named items, and uploads that resume.

use std::fs;
use std::future::poll_fn;
use std::path::PathBuf;

use aws_lc_rs::digest::{SHA256, digest};
use futures_util::TryStreamExt;
use homing_ledger::Quota;
use homing_store::drafts::Resumption;
use homing_store::{
    Draft, Item, ItemId, Limits, PhotoStore, Progress, Selection, StoreError, Upload,
};
use tempfile::TempDir;

use crate::tools::verify;
use crate::{finish, handle, is_conflict, listed, new_store, offer, until};

fn pieces(root: &TempDir) -> Vec<PathBuf> {
    let files = fs::read_dir(root.path().join("v2/photos/.pieces/ann")).unwrap();
    files.map(|it| it.unwrap().path()).collect()
}

async fn unfinished(store: &PhotoStore) -> Vec<Draft> {
    store
        .unfinished(&Selection::default())
        .try_collect()
        .await
        .unwrap()
}

/// What a phone knows of one photo.
struct Phone {
    delivery: String,
    photo: Vec<u8>,
    resumption: Option<Resumption>,
}

impl Phone {
    fn new(delivery: u64, size: usize) -> Self {
        let mut photo = vec![0; size];
        fastrand::Rng::with_seed(size as u64).fill(&mut photo);
        Self {
            delivery: delivery.to_string(),
            photo,
            resumption: None,
        }
    }

    fn offset(&self) -> usize {
        self.resumption.map_or(0, |it| it.offset as usize)
    }

    async fn send(&self, store: &PhotoStore, end: usize) -> Upload {
        let mut upload = store.upload(
            "ann",
            Item {
                resumption: self.resumption,
                ..Item::from(&self.delivery)
            },
        );
        offer(&mut upload, &self.photo[self.offset()..end])
            .await
            .unwrap();
        upload
    }

    /// Its backend dies once it has saved so much.
    async fn save(&mut self, store: &PhotoStore, end: usize) -> Result<(), StoreError> {
        let mut upload = self.send(store, end).await;
        upload.save();
        while self.offset() < end {
            match poll_fn(|cx| upload.poll(cx)).await {
                Progress::Room => {}
                Progress::Saved {
                    draft,
                    bytes: offset,
                } => {
                    let digest = digest(&SHA256, &self.photo).as_ref().try_into().unwrap();
                    self.resumption = Some(Resumption {
                        draft,
                        offset,
                        digest,
                    });
                }
                Progress::Done(outcome) => return outcome,
            }
        }
        Ok(())
    }

    async fn finish(&self, store: &PhotoStore) -> Result<(), StoreError> {
        finish(self.send(store, self.photo.len()).await).await?;
        assert!(store.read("ann", &self.delivery).await.unwrap().unwrap() == self.photo);
        Ok(())
    }
}

#[tokio::test]
async fn an_upload_resumes_on_any_backend_and_again_if_its_receipt_was_lost() {
    let (root, store) = new_store();
    let backends = [store, PhotoStore::open(root.path()).unwrap()];
    for seed in 0..10 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut phone = Phone::new(seed, random.usize(1..3_000_000));
        for backend in backends.iter().cycle().take(4) {
            let (before, end) = (
                phone.resumption,
                random.usize(phone.offset()..=phone.photo.len()),
            );
            phone.save(backend, end).await.unwrap();
            if before.is_some() && random.bool() {
                phone.resumption = before;
            }
        }
        for backend in &backends {
            phone.finish(backend).await.unwrap();
        }
    }
    assert_eq!(unfinished(&backends[0]).await, []);
    until("the pieces to go", || pieces(&root).is_empty()).await;
}

#[tokio::test]
async fn a_start_that_is_damaged_missing_or_a_rivals_gets_no_receipt() {
    for fault in 0..4 {
        let ((root, store), mut phone) = (new_store(), Phone::new(1, 200_000));
        phone.save(&store, 100_000).await.unwrap();
        match fault {
            0 => fs::write(&pieces(&root)[0], [0; 100_000]).unwrap(),
            1 => fs::remove_file(&pieces(&root)[0]).unwrap(),
            2 => phone.photo[150_000] ^= 1,
            _ => {
                assert_eq!(unfinished(&store).await[0].bytes, 100_000);
                store.delete(&Selection::default(), false).await.unwrap();
                assert!(pieces(&root).is_empty());
                assert!(matches!(
                    phone.save(&store, 150_000).await,
                    Err(StoreError::PiecesLost)
                ));
            }
        }
        assert!(matches!(
            phone.finish(&store).await,
            Err(StoreError::PiecesLost)
        ));
        assert!(listed(&store).await.is_empty() && unfinished(&store).await.is_empty());
    }
}

#[tokio::test]
async fn pieces_take_quota_from_other_photos_but_not_from_their_own() {
    let ((_root, store), mut phone) = (new_store(), Phone::new(1, 200_000));
    let daily = Quota::charge(200_000);
    store.set_limits(Limits {
        stored: Some(daily),
        daily,
    });
    phone.save(&store, 150_000).await.unwrap();
    assert!(matches!(
        Phone::new(2, 60_000).finish(&store).await,
        Err(StoreError::OverQuota)
    ));
    phone.finish(&store).await.unwrap();
}

#[tokio::test]
async fn verify_clears_only_the_pieces_that_no_upload_can_use() {
    let ((root, store), mut phone) = (new_store(), Phone::new(1, 200_000));
    phone.save(&store, 100_000).await.unwrap();
    fs::write(pieces(&root)[0].with_extension("late"), "x").unwrap();
    assert_eq!(verify(&store, true).await, ["Cleared "]);
    phone.finish(&store).await.unwrap();
}

#[tokio::test]
async fn a_deliverys_items_are_verified_imported_erased_and_recovered() {
    let (root, store) = new_store();
    let id = |name: &str| ItemId {
        delivery: "1".into(),
        name: name.into(),
    };
    let send = async |store: &PhotoStore, name, kind: &str| {
        let headers = [("content-type".into(), kind.into())].into();
        let mut upload = store.upload(
            "ann",
            Item {
                headers,
                is_small: name == "note",
                ..id(name).into()
            },
        );
        offer(&mut upload, name.as_bytes()).await?;
        finish(upload).await
    };
    let names = ["", "../door", "note"];
    for name in names.repeat(2) {
        send(&store, name, "a/b").await.unwrap();
        assert!(is_conflict(send(&store, name, "c/d").await));
    }
    assert_eq!(verify(&store, false).await, [""; 0]);

    let (_other_root, other) = new_store();
    other
        .import(root.path(), |_, outcome| _ = outcome.unwrap())
        .await
        .unwrap();
    for (index, name) in names.into_iter().enumerate() {
        assert_eq!(
            listed(&other).await[0].extras,
            listed(&store).await[index].extras
        );
        assert_eq!(other.read("ann", id(name)).await.unwrap().unwrap(), name);
        let selection = Selection {
            name: Some(name.into()),
            ..Selection::default()
        };
        assert_eq!(other.delete(&selection, false).await.unwrap(), 1);
        send(&other, name, "a/b").await.unwrap();
        assert_eq!(other.read("ann", id(name)).await.unwrap(), None);
    }

    let lost = TempDir::new().unwrap();
    for area in ["v1", "v2/photos"] {
        fs::create_dir_all(lost.path().join(area)).unwrap();
        crate::copy(&root.path().join(area), &lost.path().join(area));
    }
    let store = handle(lost.path());
    store.recover().await.unwrap();
    store.accept().await.unwrap();
    assert_eq!(
        store.read("ann", id("../door")).await.unwrap().unwrap(),
        "../door"
    );
    send(&store, "../door", "a/b").await.unwrap();
}
