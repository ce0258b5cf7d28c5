//! Shows that a bucket's photo is in the same store as a trail, though each request may have reached another.
//!
//! The service copies the photo into a directory. Once the fleet knows of the step that followed, it
//! also copies that step there, and the latest of any other backend's. These are the *anchors*.
//! Each copy is made by one request, so only one store has it. A listing that shows them all
//! therefore comes from a store that has the photo and both steps, which no backup does.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::TryStreamExt;
use futures_util::future::try_join_all;
use md5::{Digest, Md5};
use object_store::{ObjectMeta, ObjectStoreExt};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::acceptance::Acceptance;
use super::step::Step;
use super::{Trail, insist};
use crate::StoreError;
use crate::claims::{Storage, astray};
use crate::layout::{self, CHECKS};
use crate::objects::Objects;
use crate::shelf::Shelf;

/// A bucket that keeps versions walks every copy that a directory ever held when it lists it.
const PHOTOS_PER_DIRECTORY: u64 = 32;
/// MinIO hangs up after it refuses a write, so a request can fail at once on several idle connections.
const TRIES: u32 = 8;
const RETRY_FOR: Duration = Duration::from_secs(5);

/// The service's copy of whatever photo a delivery had, just after a write.
#[derive(Debug)]
pub(crate) struct Sample {
    copy: Leftover,
    directory: String,
    /// The MD5 of the photo that was written, in hex.
    digest: String,
    /// The write found that the delivery has another.
    was_conflict: bool,
}

/// The steps that a batch's photos must lie beside. Photos with one directory share its listing.
#[derive(Debug, Default)]
pub(crate) struct Anchors {
    steps: Vec<Step>,
    listings: Mutex<HashMap<String, Arc<OnceCell<Vec<ObjectMeta>>>>>,
}

impl Trail {
    /// Call it after `photo` has been written to `key`, and before the write joins a batch.
    pub async fn sample(
        &self,
        objects: &Objects,
        key: &str,
        photo: &[Bytes],
        was_conflict: bool,
    ) -> io::Result<Sample> {
        let directory = {
            let mut state = self.state.lock();
            if state.samples.is_multiple_of(PHOTOS_PER_DIRECTORY) {
                state.directory = format!("{CHECKS}/{}", layout::fresh_name());
            }
            state.samples += 1;
            state.directory.clone()
        };
        let copy = copy_once(objects, key, &format!("{directory}/copy")).await?;
        Ok(Sample {
            copy: copy.ok_or_else(astray)?,
            directory,
            digest: hex::encode(photo.iter().fold(Md5::new(), Md5::chain_update).finalize()),
            was_conflict,
        })
    }
}

impl Anchors {
    pub fn new(steps: Vec<Step>) -> Self {
        Self {
            steps,
            ..Self::default()
        }
    }

    /// Gives the answer that the store with these steps has for the photo.
    pub async fn locate(&self, shelf: &Shelf, sample: Sample) -> Result<(), StoreError> {
        let (directory, key) = (&sample.directory, &sample.copy.1);
        let listing = (self.listings.lock().entry(directory.clone()).or_default()).clone();
        let listed = listing.get_or_try_init(|| self.list_beside(shelf, directory));
        let copy = find(listed.await?, key)?;
        // Most services tag an object with its MD5, which saves reading it.
        let is_same = (copy.e_tag.as_ref()).is_some_and(|it| it.trim_matches('"') == sample.digest)
            || shelf.objects.md5(key).await?.ok_or_else(astray)? == sample.digest;
        match (is_same, sample.was_conflict) {
            (false, _) => Err(StoreError::Conflict),
            (true, false) => Ok(()),
            _ => Err(io::Error::other("the store has given two photos for one delivery").into()),
        }
    }

    async fn list_beside(&self, shelf: &Shelf, directory: &str) -> io::Result<Vec<ObjectMeta>> {
        let (stem, path) = (format!("{directory}/anchor"), layout::path(directory)?);
        let anchors = try_join_all(self.steps.iter().map(|it| anchor(shelf, it, &stem))).await?;
        let listed: Vec<_> = insist(|| shelf.objects.0.list(Some(&path)).try_collect()).await?;
        for anchor in anchors.iter().flatten() {
            find(&listed, &anchor.1)?;
        }
        Ok(listed)
    }
}

fn find<'a>(listed: &'a [ObjectMeta], key: &str) -> io::Result<&'a ObjectMeta> {
    let found = listed.iter().find(|it| it.location.as_ref() == key);
    found.ok_or_else(astray)
}

/// Copies `step`, or a later one of its trail. It gives `None` if the store may do without that step.
async fn anchor(shelf: &Shelf, step: &Step, stem: &str) -> io::Result<Option<Leftover>> {
    let objects = &shelf.objects;
    let copy = async |key: String| insist(|| copy_once(objects, &key, stem)).await;
    if let Some(anchor) = copy(step.key()).await? {
        return Ok(Some(anchor));
    }
    let mut later = step.fellows(objects).await?;
    later.retain(|&it| it >= step.number);
    later.sort_unstable();
    // The last one moves, and the earliest are being removed.
    for &number in later.iter().rev().take(3) {
        if let Some(anchor) = copy(step.numbered(number).key()).await? {
            return Ok(Some(anchor));
        }
    }
    let is_excused = step.may_be_swept()
        || Acceptance::of(shelf, shelf.identify().await?)
            .await?
            .excuses(step);
    is_excused.then_some(None).ok_or_else(astray)
}

/// Copies `from`, unless it is absent, to a fresh key that begins with `stem`. Each try has its own.
async fn copy_once(objects: &Objects, from: &str, stem: &str) -> io::Result<Option<Leftover>> {
    let (from, began) = (layout::path(from)?, Instant::now());
    let mut tries_left = TRIES;
    loop {
        let to = Leftover(objects.clone(), format!("{stem}-{}", layout::fresh_name()));
        match objects.1.copy(&from, &layout::path(&to.1)?).await {
            Ok(()) => return Ok(Some(to)),
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            Err(_) if tries_left > 0 && began.elapsed() < RETRY_FOR => tries_left -= 1,
            Err(error) => return Err(error.into()),
        }
    }
}

/// Deletes an object in the background. What a failure leaves goes with the marks of dead backends.
#[derive(Debug)]
struct Leftover(Objects, String);

impl Drop for Leftover {
    fn drop(&mut self) {
        let (objects, key) = (self.0.clone(), std::mem::take(&mut self.1));
        crate::threads::RUNTIME.spawn(async move { objects.delete(&key).await });
    }
}
