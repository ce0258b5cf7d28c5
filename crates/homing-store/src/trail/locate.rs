//! Shows that a bucket's photo is in the same store as a trail, though each request may have reached another.
//!
//! The service copies the photo into a directory that holds the trail's *anchor*, which is a copy
//! of a step. Each of the two is made by one request, so only one store has it. A listing that shows
//! both therefore comes from the trail's store, and the copy is of that store's photo.
//! The exception is a backup that was taken since the anchor was made, and so has it too.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::TryStreamExt;
use md5::{Digest, Md5};
use object_store::{ObjectStoreExt, PutPayload};
use tokio::time::timeout;

use super::{TRY_EVERY, Trail, broken};
use crate::StoreError;
use crate::claims::Storage;
use crate::layout::{self, CHECKS};
use crate::objects::Objects;

/// As a step's name, it is kept for a year and dates nothing.
const ANCHOR: &str = "0";
/// A bucket that keeps versions walks every copy that a directory ever held when it lists it.
const PHOTOS_PER_ANCHOR: u64 = 32;
/// MinIO hangs up after it refuses a write, so a request can fail at once on several idle connections.
const TRIES: u32 = 8;
const RETRY_FOR: Duration = Duration::from_secs(5);

/// It is deleted once a newer one has taken its place, and the last photo beside it is located.
#[derive(Debug)]
pub(super) struct Anchor(Leftover);

impl Anchor {
    fn directory(&self) -> &str {
        self.0.1.rsplit_once('/').map_or("", |it| it.0)
    }
}

impl Trail {
    /// Gives the answer that this trail's store has for `photo`, which has just been written to `key`.
    pub async fn locate(
        &self,
        objects: &Objects,
        key: &str,
        photo: Vec<Bytes>,
    ) -> Result<(), StoreError> {
        let anchor = self.anchor(objects).await?;
        let directory = anchor.directory();
        let copy = copy_once(objects, key, |fresh| format!("{directory}/copy-{fresh}")).await?;
        let _leftover = Leftover(objects.clone(), copy.clone());
        let listing = objects.0.list(Some(&layout::path(directory)?));
        let listed: Vec<_> = listing.try_collect().await.map_err(io::Error::from)?;
        let find = |key: &str| listed.iter().find(|it| it.location.as_ref() == key);
        let (Some(_), Some(copied)) = (find(&format!("{directory}/{ANCHOR}")), find(&copy)) else {
            self.state
                .lock()
                .anchor
                .take_if(|it| Arc::ptr_eq(it, &anchor));
            return Err(astray().into());
        };
        // Most services tag an object with its MD5, which saves reading it.
        let digest = hex::encode(photo.iter().fold(Md5::new(), Md5::chain_update).finalize());
        let is_same = (copied.e_tag.as_ref()).is_some_and(|it| it.trim_matches('"') == digest)
            || (objects.holds(&copy, &PutPayload::from_iter(photo)).await?).ok_or_else(astray)?;
        is_same.then_some(()).ok_or(StoreError::Conflict)
    }

    /// An anchor's request may be lost, so it holds other photos up for at most [`TRY_EVERY`].
    async fn anchor(&self, objects: &Objects) -> io::Result<Arc<Anchor>> {
        let begun = {
            let mut state = self.state.lock();
            state.located += 1;
            match &state.anchor {
                Some(it) if !state.located.is_multiple_of(PHOTOS_PER_ANCHOR) => {
                    return Ok(it.clone());
                }
                _ => state.begun,
            }
        };
        let copy_last_step = async || {
            let last = self.last().filter(|_| self.is_open()).ok_or_else(broken)?;
            let name = |fresh| format!("{CHECKS}/{fresh}/{ANCHOR}");
            copy_once(objects, &last.key(), name).await
        };
        let key = match copy_last_step().await {
            // The step may just have been made into the next one.
            Err(error) if error.get_ref().is_some_and(|it| it.is::<Astray>()) => {
                let turn = self.turn.lock().await;
                let mut copy = pin!(copy_last_step());
                // Steps wait no longer than for a lost request of their own. The copy may only be slow.
                let prompt = timeout(TRY_EVERY, &mut copy).await;
                drop(turn);
                match prompt {
                    Ok(key) => key?,
                    Err(_) => copy.await?,
                }
            }
            key => key?,
        };
        let anchor = Arc::new(Anchor(Leftover(objects.clone(), key)));
        let mut state = self.state.lock();
        state.expect(begun)?;
        Ok(state.anchor.insert(anchor).clone())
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

#[derive(Debug, thiserror::Error)]
#[error("the store lacks what was just written: see that its address leads to one store")]
struct Astray;

fn astray() -> io::Error {
    io::Error::other(Astray)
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
