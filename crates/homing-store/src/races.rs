//! Trials of how a bucket's service settles races. A service can change under its bucket, as MinIO
//! does when it gains a pool, and a bucket can be copied to another service with its label.

use std::io::{self, ErrorKind};

use futures_util::future::join_all;
use object_store::{ObjectStoreExt, PutPayload};

use crate::Races;
use crate::claims::{self, Storage};
use crate::layout::{self, CHECKS, CLAIMS, LABEL, MARKS, PHOTOS, RENEWALS};
use crate::objects::Objects;

const RACERS: usize = 8;
const RACES_AT_ONCE: usize = 4;
/// A service that lets two racers win does so only now and then.
const THOROUGH_ROUNDS: usize = 8;
/// No area has this key, since the dots in names are escaped.
const ABSENT: &str = ".rights/.trial";
/// Garage cannot delete a key that is within this many bytes of the longest that it can write.
const DELETION_BYTES: usize = 8;

impl Races {
    /// Labels a bucket after a trial of its service. A label of claims stays, since they always work.
    pub(crate) async fn settle(objects: &Objects) -> io::Result<()> {
        let is_labelled = match Self::of(objects).await.map(|it| it.0) {
            Ok(Self::Claims) => return Ok(()),
            Ok(Self::CreateIfAbsent) => true,
            Err(error) if error.kind() == ErrorKind::NotFound => false,
            // A folder was copied here. No backend can have used the bucket with that label.
            Err(error) if error.kind() == ErrorKind::InvalidData => {
                objects.delete(LABEL).await.map(|()| false)?
            }
            Err(error) => return Err(error),
        };
        let races = match Self::CreateIfAbsent.trial(objects, true).await.map(drop) {
            Err(error) if error.kind() == ErrorKind::Unsupported => Self::Claims,
            Ok(()) if !is_labelled => Self::CreateIfAbsent,
            outcome => return outcome,
        };
        Self::try_longest_key(objects).await?;
        match races {
            Self::Claims => objects.put(LABEL, races.label().into()).await,
            // A trial that ran beside this one may have found a fault, and its label stands.
            Self::CreateIfAbsent => objects.create(LABEL, races.label().into()).await.map(drop),
        }
    }

    /// A service limits a key's length, and the store's prefix uses some of that.
    /// No photo waits for a deletion, but the trial must leave nothing, so the longest key is only read.
    pub(crate) async fn try_longest_key(objects: &Objects) -> io::Result<()> {
        // No name has these bytes, since they are not UTF-8.
        let names = ["%FF".repeat(64), "%FF".repeat(64)].join("/");
        let key = format!("{CHECKS}/{names}/{}", claims::longest_name());
        let fault = |error| {
            let remedy = "if the service finds it too long, give the store a shorter prefix";
            io::Error::other(format!(
                "cannot use the longest key that a photo needs; {remedy}: {error}"
            ))
        };
        objects.exists(&key).await.map_err(fault)?;
        let key = &key[..key.len() - DELETION_BYTES];
        objects.put(key, PutPayload::new()).await.map_err(fault)?;
        objects.delete(key).await.map_err(fault)
    }

    /// An operator's trial, which also fails if the bucket's key lacks a right.
    pub(crate) async fn check(self, objects: &Objects, is_thorough: bool) -> io::Result<()> {
        let deletion = self.trial(objects, is_thorough).await?;
        expect_rights(objects, PHOTOS).await?;
        expect_rights(objects, CLAIMS).await?;
        expect_rights(objects, MARKS).await?;
        expect_rights(objects, RENEWALS).await?;
        deletion.0?;
        let deleted = objects.delete(&format!("{CLAIMS}/{ABSENT}")).await;
        deleted.map_err(|error| lacks_right("delete", CLAIMS, error))
    }

    /// Tests what this way and every step rely on. Only a service that is shown to lack create-if-absent gives `Unsupported`.
    pub(crate) async fn trial(self, objects: &Objects, is_thorough: bool) -> io::Result<Deletion> {
        let parent = format!("{CHECKS}/{}", layout::fresh_name());
        let (key, copy) = (format!("{parent}/race"), format!("{parent}/copy"));
        objects.put(&key, PutPayload::new()).await?;
        let outcome = async {
            let (names, copied) = tokio::join!(objects.names(&parent), objects.copy(&key, &copy));
            let names = names?;
            copied.map_err(|error| {
                io::Error::other(format!(
                    "the service must allow CopyObject, and a copy failed: {error}"
                ))
            })?;
            if names.is_empty() {
                return Err(io::Error::other(
                    "the service does not list what was just written",
                ));
            }
            if self == Self::Claims || refuses_creates(objects, &key, is_thorough).await? {
                return Ok(());
            }
            Err(not_kept_to())
        };
        let outcome = outcome.await;
        // What is left is swept away with the marks of dead backends.
        let (deleted, _) = tokio::join!(objects.delete(&key), objects.delete(&copy));
        outcome.map(|()| {
            Deletion(deleted.map_err(|error| {
                io::Error::other(format!(
                    "the bucket's key must be allowed to delete, and a deletion failed: {error}"
                ))
            }))
        })
    }
}

/// How a trial's deletion went. No receipt rests on one, but without them the bucket fills.
#[derive(Debug)]
pub(crate) struct Deletion(pub io::Result<()>);

/// Fails if the bucket's key may not read, write or list in `area`. A service judges rights before it looks
/// for an object, so this reads and copies one that is absent, and nothing is put among the photos.
async fn expect_rights(objects: &Objects, area: &str) -> io::Result<()> {
    let [absent, key] = [CHECKS, area].map(|it| layout::path(&format!("{it}/{ABSENT}")));
    let (absent, key) = (absent?, key?);
    let (read, written) = tokio::join!(objects.1.get(&key), objects.1.copy(&absent, &key));
    for (right, error) in [("read", read.err()), ("write", written.err())] {
        if let Some(error @ object_store::Error::PermissionDenied { .. }) = error {
            return Err(lacks_right(right, area, error.into()));
        }
    }
    let listed = objects.names(key.as_ref()).await;
    (listed.map(drop)).map_err(|error| lacks_right("list", area, error))
}

fn lacks_right(right: &str, area: &str, error: io::Error) -> io::Error {
    io::Error::other(format!(
        "the bucket's key must be allowed to {right} under {area}/, and a trial failed: {error}"
    ))
}

/// Sees that the service still refuses to overwrite, which costs one request. It races nothing.
pub(crate) async fn expect_a_refusal(objects: &Objects) -> io::Result<()> {
    let (key, empty) = (format!("{CHECKS}/taken"), PutPayload::new);
    // The key is new in a new store, and again once it has been swept away.
    match objects.create(&key, empty()).await? && objects.create(&key, empty()).await? {
        true => Err(not_kept_to()),
        false => Ok(()),
    }
}

fn not_kept_to() -> io::Error {
    let fault = "the store is labelled for create-if-absent, which the service does not \
                 keep to: run `homing photos create`";
    io::Error::new(ErrorKind::Unsupported, fault)
}

/// Whether the service refuses to create `written` again, and lets no two racing creates succeed.
async fn refuses_creates(objects: &Objects, written: &str, is_thorough: bool) -> io::Result<bool> {
    match objects.create(written, PutPayload::new()).await {
        Ok(false) => {}
        Ok(true) => return Ok(false),
        Err(error) if is_not_implemented(&error) => return Ok(false),
        Err(error) => return Err(error),
    }
    for _ in 0..if is_thorough { THOROUGH_ROUNDS } else { 1 } {
        let races = join_all((0..RACES_AT_ONCE).map(|_| race(objects))).await;
        if races.iter().flatten().any(|&winners| winners > 1) {
            return Ok(false);
        }
        races.into_iter().try_for_each(|it| it.map(drop))?;
    }
    Ok(true)
}

/// `object_store` gives the status of such an answer only in words.
fn is_not_implemented(error: &io::Error) -> bool {
    error.to_string().contains("501 Not Implemented")
}

/// How many of several racing creates of a new key succeed. It fails if fewer than two are answered.
async fn race(objects: &Objects) -> io::Result<usize> {
    let key = format!("{CHECKS}/{}", layout::fresh_name());
    let outcomes = join_all((0..RACERS).map(|_| objects.create(&key, PutPayload::new()))).await;
    _ = objects.delete(&key).await;
    let winners = outcomes.iter().flatten().filter(|&&won| won).count();
    if outcomes.iter().flatten().count() < 2 {
        outcomes.into_iter().try_for_each(|it| it.map(drop))?;
    }
    Ok(winners)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::Ordering::Relaxed;

    use super::*;
    use crate::service::Service;

    fn bucket() -> (Arc<Service>, Objects) {
        let service = Arc::new(Service::default());
        (
            service.clone(),
            Objects(service.clone(), service, None, None),
        )
    }

    async fn settled(objects: &Objects) -> Races {
        Races::settle(objects).await.unwrap();
        Races::of(objects).await.unwrap().0
    }

    #[tokio::test]
    async fn a_service_that_comes_to_let_two_racers_win_is_refused_and_then_given_claims_for_good()
    {
        let (service, objects) = bucket();
        assert_eq!(settled(&objects).await, Races::CreateIfAbsent);
        Races::CreateIfAbsent.check(&objects, false).await.unwrap();
        service.lets_racers_win.store(true, Relaxed);
        let refusal = Races::CreateIfAbsent.check(&objects, false).await;
        assert_eq!(refusal.unwrap_err().kind(), ErrorKind::Unsupported);
        assert_eq!(settled(&objects).await, Races::Claims);
        service.lets_racers_win.store(false, Relaxed);
        assert_eq!(settled(&objects).await, Races::Claims);
    }

    #[tokio::test]
    async fn a_bucket_that_lists_nothing_is_refused() {
        let (service, objects) = bucket();
        service.lists_nothing.store(true, Relaxed);
        Races::settle(&objects).await.unwrap_err();
    }

    #[tokio::test]
    async fn a_bucket_that_refuses_copies_fails_the_trial_of_either_way() {
        let (service, objects) = bucket();
        service.refuses_copies.store(true, Relaxed);
        for races in [Races::CreateIfAbsent, Races::Claims] {
            let refusal = races.check(&objects, false).await.unwrap_err();
            assert!(refusal.to_string().contains("CopyObject"), "{refusal}");
        }
    }

    #[tokio::test]
    async fn a_key_that_may_not_read_or_write_photos_or_claims_fails_the_trial() {
        for (right, area) in [("read", PHOTOS), ("write", PHOTOS), ("write", CLAIMS)] {
            let (service, objects) = bucket();
            service.denies.set((right, area)).unwrap();
            let refusal = Races::Claims.check(&objects, false).await.unwrap_err();
            let lack = format!("to {right} under {area}/");
            assert!(refusal.to_string().contains(&lack), "{refusal}");
        }
    }

    #[tokio::test]
    async fn a_key_that_may_not_list_an_area_or_use_marks_or_delete_claims_fails_the_trial() {
        let lists = [PHOTOS, CLAIMS, MARKS].map(|area| ("list", area));
        for (right, area) in lists
            .into_iter()
            .chain([("write", MARKS), ("delete", CLAIMS)])
        {
            let (service, objects) = bucket();
            Races::Claims.check(&objects, false).await.unwrap();
            service.denies.set((right, area)).unwrap();
            let refusal = Races::Claims.check(&objects, false).await.unwrap_err();
            let lack = format!("to {right} under {area}/");
            assert!(refusal.to_string().contains(&lack), "{refusal}");
        }
    }

    #[tokio::test]
    async fn garage_takes_a_prefix_of_up_to_29_bytes_and_is_left_no_key_that_it_cannot_delete() {
        for prefix in 21..40 {
            let (service, objects) = bucket();
            service.longest_key.set(479 - prefix - "/".len()).unwrap();
            match Races::settle(&objects).await {
                Ok(()) => assert!(prefix <= 29),
                Err(error) => assert!(prefix > 29 && error.to_string().contains("shorter prefix")),
            }
            assert!(objects.names(CHECKS).await.unwrap().is_empty());
        }
    }

    #[tokio::test]
    async fn a_trial_reports_a_key_that_may_not_delete_and_puts_nothing_among_the_photos() {
        let (service, objects) = bucket();
        let deletion = async || Races::Claims.trial(&objects, false).await.unwrap().0;
        deletion().await.unwrap();
        service.denies.set(("delete", "")).unwrap();
        deletion().await.unwrap_err();
        Races::Claims.check(&objects, false).await.unwrap_err();
        assert!(objects.names(PHOTOS).await.unwrap().is_empty());
    }

    #[tokio::test]
    async fn a_folder_that_was_copied_into_a_bucket_is_labelled_anew() {
        let (_, objects) = bucket();
        objects.put(LABEL, "inode 7\n".into()).await.unwrap();
        assert_eq!(settled(&objects).await, Races::CreateIfAbsent);
    }

    #[tokio::test]
    async fn of_two_trials_at_once_the_one_that_found_a_fault_gives_the_label() {
        let (service, objects) = bucket();
        // The first trial has found no label, and waits at its first write.
        service.lets_racers_win.store(true, Relaxed);
        let second = async {
            service.lets_racers_win.store(false, Relaxed);
            objects.put(LABEL, Races::Claims.label().into()).await
        };
        let (label, _) = tokio::join!(biased; settled(&objects), second);
        assert_eq!(label, Races::Claims);
    }
}
