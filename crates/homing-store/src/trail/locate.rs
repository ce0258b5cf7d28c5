//! Shows that a bucket's photo is in the same store as a trail, though each request may have reached another.
//!
//! The service copies the photo into a directory that holds the trail's *anchor*, which is a copy
//! of a step. Each of the two is made by one request, so only one store has it. A listing that shows
//! both therefore comes from the trail's store, and the copy is of that store's photo.

use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::TryStreamExt;
use md5::{Digest, Md5};
use object_store::{ObjectStoreExt, PutPayload};

use super::{Trail, broken};
use crate::StoreError;
use crate::claims::Storage;
use crate::layout::{self, CHECKS};
use crate::objects::Objects;

/// As a step's name, it is kept for a year and dates nothing.
const ANCHOR: &str = "0";
/// MinIO hangs up after it refuses a write, so a request can fail at once on several idle connections.
const TRIES: u32 = 8;
const RETRY_FOR: Duration = Duration::from_secs(5);

impl Trail {
    /// Gives the answer that this trail's store has for `photo`, which has just been written to `key`.
    pub async fn locate(
        &self,
        objects: &Objects,
        key: &str,
        photo: Vec<Bytes>,
    ) -> Result<(), StoreError> {
        let directory = self.anchored_directory(objects).await?;
        let copy = copy_once(objects, key, |fresh| format!("{directory}/copy-{fresh}")).await?;
        let _leftover = Leftover(objects.clone(), copy.clone());
        let listing = objects.0.list(Some(&layout::path(&directory)?));
        let listed: Vec<_> = listing.try_collect().await.map_err(io::Error::from)?;
        let find = |key: &str| listed.iter().find(|it| it.location.as_ref() == key);
        let (Some(_), Some(copied)) = (find(&format!("{directory}/{ANCHOR}")), find(&copy)) else {
            self.state.lock().anchored.take_if(|it| *it == directory);
            return Err(astray().into());
        };
        // Most services tag an object with its MD5, which saves reading it.
        let digest = hex::encode(photo.iter().fold(Md5::new(), Md5::chain_update).finalize());
        let is_same = (copied.e_tag.as_ref()).is_some_and(|it| it.trim_matches('"') == digest)
            || (objects.holds(&copy, &PutPayload::from_iter(photo)).await?).ok_or_else(astray)?;
        is_same.then_some(()).ok_or(StoreError::Conflict)
    }

    async fn anchored_directory(&self, objects: &Objects) -> io::Result<String> {
        let known = || self.state.lock().anchored.clone();
        if let Some(directory) = known() {
            return Ok(directory);
        }
        let _turn = self.turn.lock().await;
        if let Some(directory) = known() {
            return Ok(directory);
        }
        let last = self.last().filter(|_| self.is_open()).ok_or_else(broken)?;
        let name = |fresh| format!("{CHECKS}/{fresh}/{ANCHOR}");
        let mut directory = copy_once(objects, &last.key(), name).await?;
        directory.truncate(directory.len() - ANCHOR.len() - 1);
        self.state.lock().anchored = Some(directory.clone());
        Ok(directory)
    }
}

/// Copies `from` to a key that `name` makes of a fresh name, and gives that key. Each try has its own.
async fn copy_once(
    objects: &Objects,
    from: &str,
    name: impl Fn(String) -> String,
) -> io::Result<String> {
    let (from, began) = (layout::path(from)?, Instant::now());
    let mut tries_left = TRIES;
    loop {
        let to = name(layout::fresh_name());
        match objects.1.copy(&from, &layout::path(&to)?).await {
            Ok(()) => return Ok(to),
            Err(object_store::Error::NotFound { .. }) => return Err(astray()),
            Err(_) if tries_left > 0 && began.elapsed() < RETRY_FOR => tries_left -= 1,
            Err(error) => return Err(error.into()),
        }
    }
}

fn astray() -> io::Error {
    io::Error::other(
        "the store lacks what was just written: see that its address leads to one store",
    )
}

/// Deletes an object in the background. What a failure leaves goes with the marks of dead backends.
struct Leftover(Objects, String);

impl Drop for Leftover {
    fn drop(&mut self) {
        let (objects, key) = (self.0.clone(), std::mem::take(&mut self.1));
        crate::threads::RUNTIME.spawn(async move { objects.delete(&key).await });
    }
}
