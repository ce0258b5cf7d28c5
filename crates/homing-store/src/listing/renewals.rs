//! A listing dates a photo by its last upload, so whoever missed the event of a receipt can find it by time.
//!
//! A repeat renews the photo's own time where it can. Elsewhere it leaves a *renewal*, which is an empty object.

use std::collections::HashMap;
use std::io;
use std::time::SystemTime;

use futures_util::StreamExt;

use crate::layout::RENEWALS;
use crate::listing::Object;
use crate::listing::hidden::{photo_key, shown_key, shown_parent};
use crate::objects::Objects;

/// When the object that holds a committed photo was written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Written {
    Now,
    Earlier,
}

pub(crate) fn key(names: &(String, String)) -> String {
    shown_key(RENEWALS, names)
}

/// The times of renewals, by their photos' keys.
pub(super) struct Renewals(HashMap<String, SystemTime>);

impl Renewals {
    pub fn apply(&self, mut photo: Object) -> Object {
        if let Some(&renewed) = self.0.get(&photo.key) {
            photo.stored = photo.stored.max(renewed);
        }
        photo
    }
}

impl Objects {
    /// The renewals that could be read, and errors that stand for the rest.
    pub(super) async fn renewals(&self, driver: Option<&str>) -> (Renewals, Vec<io::Error>) {
        let (mut times, mut errors) = (HashMap::new(), Vec::new());
        let mut listing = self.under(&shown_parent(RENEWALS, driver));
        while let Some(renewal) = listing.next().await {
            match renewal {
                Ok(it) => times.extend(photo_key(RENEWALS, &it.key).zip(Some(it.stored))),
                Err(error) => errors.push(error),
            }
        }
        (Renewals(times), errors)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::symlink;
    use std::sync::Arc;
    use std::time::Duration;

    use futures_util::{TryStreamExt, future};

    use super::*;
    use crate::service::Service;
    use crate::{Entry, Location, PhotoStore, Progress, Races};

    async fn bucket() -> PhotoStore {
        let mut store = PhotoStore::new(Location::Folder("/bucket".into())).unwrap();
        let inner = Arc::get_mut(&mut store.0).unwrap();
        let service = Arc::new(Service::default());
        (inner.shelf.folder, inner.shelf.objects) =
            (None, Objects(service.clone(), service, None, None));
        Races::settle(&inner.shelf.objects).await.unwrap();
        let identity = inner.shelf.identify().await.unwrap();
        store.trusting(identity)
    }

    /// Says whether it got a receipt.
    async fn upload(store: &PhotoStore, photo: &[u8]) -> bool {
        let mut upload = store.upload("a.d", "1.p");
        assert!(upload.room() > photo.len());
        upload.push(photo);
        upload.finish();
        loop {
            if let Progress::Done(outcome) = future::poll_fn(|cx| upload.poll(cx)).await {
                return outcome.is_ok();
            }
        }
    }

    async fn time(store: &PhotoStore) -> SystemTime {
        let all: Vec<Entry> = store.list(None).try_collect().await.unwrap();
        let own: Vec<Entry> = store.list(Some("a.d")).try_collect().await.unwrap();
        assert!(all == own && all.len() == 1 && all[0].bytes == 5);
        all[0].stored
    }

    #[tokio::test]
    async fn a_photo_is_listed_with_the_time_of_its_last_receipt() {
        let root = tempfile::tempdir().unwrap();
        for store in [bucket().await, PhotoStore::open(root.path()).unwrap()] {
            assert!(upload(&store, b"porch").await);
            let first = time(&store).await;
            // Some file systems keep whole seconds.
            tokio::time::sleep(Duration::from_millis(1100)).await;
            assert!(!upload(&store, b"shed").await);
            store.put("a.d", "1.p", "porch".into()).await.unwrap();
            assert_eq!(time(&store).await, first);
            assert!(upload(&store, b"porch").await);
            assert!(time(&store).await > first);
        }
    }

    #[tokio::test]
    async fn a_folder_lists_its_photos_whatever_else_cannot_be_read() {
        let root = tempfile::tempdir().unwrap();
        let store = PhotoStore::open(root.path()).unwrap();
        assert!(upload(&store, b"porch").await);
        let renewed = time(&store).await + Duration::from_secs(60);
        let renewal = root.path().join(key(&("a.d".into(), "1.p".into())));
        fs::create_dir_all(renewal.parent().unwrap()).unwrap();
        let renewal = fs::File::create(renewal).unwrap();
        renewal.set_modified(renewed).unwrap();
        fs::create_dir(root.path().join("v1/hidden")).unwrap();
        // Not even root can read a link that leads nowhere.
        for broken in ["v1/renewals/bob.d", "v1/renewals/cat.d", "v1/hidden/bob.d"] {
            symlink("unmounted", root.path().join(broken)).unwrap();
        }
        let listed: Vec<_> = store.list(None).collect().await;
        let times = Vec::from_iter(listed.iter().flatten().map(|it| it.stored));
        assert_eq!(times, [renewed]);
        let errors = Vec::from_iter(listed.into_iter().filter_map(Result::err));
        assert_eq!(errors.len(), 2, "{errors:?}");
        assert!(errors.iter().all(|it| it.to_string().contains(RENEWALS)));
    }
}
