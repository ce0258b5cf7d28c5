//! A *step* is an empty object, named by the time, that only a proven backend leaves in its store.
//! A store with neither that step nor a later one of the same trail lacks what was stored before it.

use std::io;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures_util::{TryStreamExt, future};
use object_store::ObjectMeta;

use crate::claims::Storage;
use crate::layout::{self, CHECKS};
use crate::objects::Objects;
use crate::shelf::{Identity, Shelf};
use crate::trail::acceptance::{Acceptance, OPERATOR};
use crate::trail::origin::Origin;

/// A live backend rewrites its marks, so one this old is a dead backend's.
const MARKS_LAST: Duration = Duration::from_secs(7 * 24 * 3600);
const STEPS_LAST: Duration = Duration::from_secs(365 * 24 * 3600);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Step {
    /// Microseconds of Unix time, or more if a greater number was already known.
    pub number: u64,
    /// A name from [`fresh_name`](crate::layout::fresh_name).
    pub trail: String,
}

impl Step {
    pub fn key(&self) -> String {
        format!("{CHECKS}/{}/{}", self.trail, self.number)
    }

    /// The backend's step that has this key.
    pub fn at(key: &str) -> Option<Self> {
        parse_key(key).filter(|it| it.trail != OPERATOR)
    }

    pub fn numbered(&self, number: u64) -> Self {
        let trail = self.trail.clone();
        Self { number, trail }
    }

    pub fn time(&self) -> SystemTime {
        time_of(self.number)
    }

    /// Whether an earlier release, which kept steps no longer than marks, may have removed it.
    pub fn may_be_swept(&self) -> bool {
        self.time().elapsed().is_ok_and(|age| age > MARKS_LAST)
    }

    /// Whether any backend has used that store since.
    pub async fn has_later_in(&self, shelf: &Shelf) -> io::Result<bool> {
        let mut listing = shelf.objects.under(CHECKS);
        while let Some(object) = listing.try_next().await? {
            if Self::at(&object.key).is_some_and(|it| it.time() > self.time()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Puts a posted step into the store. A write could reach any bucket, but a copy of the step
    /// that was just taken only the one that has that.
    pub async fn leave(&self, shelf: &Shelf) -> io::Result<()> {
        if shelf.folder.is_some() {
            return shelf.touch(&self.key()).await;
        }
        let taken = self.numbered(self.number + 1).key();
        match shelf.objects.copy(&taken, &self.key()).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Err(super::broken()),
            copied => copied,
        }
    }

    /// The steps of its trail that the store has.
    pub(super) async fn fellows(&self, objects: &Objects) -> io::Result<Vec<u64>> {
        let names = objects.names(&format!("{CHECKS}/{}", self.trail)).await?;
        Ok(names.iter().filter_map(|it| it.parse().ok()).collect())
    }

    /// A store that lacks this step keeps its earlier ones, which date it.
    /// A bucket that keeps versions would walk every step that it ever held, so its listing begins
    /// at the one that was `last_kept` by such a call.
    pub async fn remove_earlier(
        &self,
        objects: &Objects,
        last_kept: Option<&Self>,
    ) -> io::Result<()> {
        let fellows = match last_kept.filter(|it| it.trail == self.trail && objects.2.is_none()) {
            Some(kept) => {
                let trail = layout::path(&format!("{CHECKS}/{}", self.trail))?;
                let before = layout::path(&kept.numbered(kept.number.saturating_sub(1)).key())?;
                let listing = objects.0.list_with_offset(Some(&trail), &before);
                let number = |it: ObjectMeta| {
                    future::ok(it.location.filename().and_then(|it| it.parse::<u64>().ok()))
                };
                listing.try_filter_map(number).try_collect().await?
            }
            None => self.fellows(objects).await?,
        };
        for &number in &fellows {
            if number < self.number && fellows.contains(&self.number) {
                objects.delete(&self.numbered(number).key()).await?;
            }
        }
        Ok(())
    }

    /// Whether it was taken in another store, and no operator has accepted this one.
    pub async fn is_foreign(&self, shelf: &Shelf, identity: Identity) -> io::Result<bool> {
        Ok(self.origin_if_other(identity).is_some()
            && !Acceptance::of(shelf, identity).await?.was_given())
    }

    fn origin_if_other(&self, identity: Identity) -> Option<Origin> {
        let here = identity.origin()?;
        Origin::of_trail(&self.trail).filter(|&it| it != here)
    }

    pub async fn is_lacking(&self, shelf: &Shelf, identity: Identity) -> io::Result<bool> {
        let counts = match self.origin_if_other(identity) {
            Some(its) => Acceptance::of(shelf, identity).await?.takes_in(its) >= self.number,
            None => true,
        };
        let is_held = counts
            && (shelf.objects.exists(&self.key()).await?
                || self.fellows(&shelf.objects).await?.into_iter().max() >= Some(self.number));
        Ok(!is_held && !Acceptance::of(shelf, identity).await?.excuses(self))
    }
}

pub(crate) fn now() -> u64 {
    micros(SystemTime::now())
}

pub(super) fn micros(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH)
        .unwrap_or_default()
        .as_micros() as u64
}

fn time_of(number: u64) -> SystemTime {
    // No peer or file may name a time that cannot be printed.
    UNIX_EPOCH + Duration::from_micros(number.min(1 << 56))
}

fn parse_key(key: &str) -> Option<Step> {
    let (trail, name) = key
        .strip_prefix(CHECKS)?
        .strip_prefix('/')?
        .split_once('/')?;
    Some(Step {
        number: name.split('.').next()?.parse().ok()?,
        trail: trail.into(),
    })
}

/// Removes what dead backends left. Ages are by the store's own clock, which has just dated `fresh`.
pub(crate) async fn forget_the_dead(objects: Objects, fresh: String) -> io::Result<()> {
    let now = objects
        .head(&fresh)
        .await?
        .ok_or(io::ErrorKind::NotFound)?
        .stored;
    let mut listing = objects.under(CHECKS);
    while let Some(object) = listing.try_next().await? {
        // A folder's last step is renamed, so its file is as old as its trail.
        let (made, lasts) = parse_key(&object.key).map_or((object.stored, MARKS_LAST), |step| {
            (object.stored.max(step.time()), STEPS_LAST)
        });
        if now.duration_since(made).is_ok_and(|age| age > lasts) {
            objects.delete(&object.key).await?;
        }
    }
    Ok(())
}
