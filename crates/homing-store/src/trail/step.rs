//! A *step* is an empty object, named by the time, that only a proven backend leaves in its store.
//! A store with neither that step nor a later one of the same trail lacks what was stored before it.
//!
//! An operator's *acceptance* of a store excuses the steps that it lacked until then.

use std::collections::HashMap;
use std::io;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use futures_util::{TryStreamExt, future};
use object_store::ObjectMeta;

use crate::claims::Storage;
use crate::folder::Lineage;
use crate::layout::{self, CHECKS};
use crate::objects::Objects;
use crate::shelf::{Identity, Shelf};
use crate::trail::origin::Origin;

/// The name under which acceptances are kept.
pub(crate) const OPERATOR: &str = "operator";
/// Ends the name of what a backend adds to an acceptance.
const EXTENSION: &str = ".extended";
/// Ends the name of an [`Origin`] that an operator has accepted.
const ORIGIN: &str = ".origin";
/// Ends the name `HERE.ORIGIN.NUMBER`: that origin's steps up to that number were here when this store was accepted.
const TAKEN_IN: &str = ".taken-in";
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
        Ok(latest(&shelf.objects).await? > Some(self.time()))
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
        match (Origin::of_trail(&self.trail), identity.origin()) {
            (Some(its), Some(here)) if its != here => {
                Ok(!shelf.objects.exists(&key_of(here)).await?)
            }
            _ => Ok(false),
        }
    }

    /// A step that was copied from another store counts only if an operator has accepted this one since.
    async fn counts_in(&self, shelf: &Shelf, identity: Identity) -> io::Result<bool> {
        let start = match (Origin::of_trail(&self.trail), identity.origin()) {
            (Some(its), Some(here)) if its != here => format!("{}.{}.", here.0, its.0),
            _ => return Ok(true),
        };
        let names = shelf.objects.names(&format!("{CHECKS}/{OPERATOR}")).await?;
        let bound = |name: &String| {
            name.strip_prefix(&start)?
                .strip_suffix(TAKEN_IN)?
                .parse()
                .ok()
        };
        Ok(names.iter().filter_map(bound).max() >= Some(self.number))
    }

    pub async fn is_lacking(&self, shelf: &Shelf, identity: Identity) -> io::Result<bool> {
        let is_held = self.counts_in(shelf, identity).await?
            && (shelf.objects.exists(&self.key()).await?
                || self.fellows(&shelf.objects).await?.into_iter().max() >= Some(self.number));
        Ok(!is_held && self.number > Acceptance::of(shelf).await?.excuses)
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Acceptance {
    /// The operator's latest, which grows each time whatever the operator's clock says.
    pub number: u64,
    /// Steps up to this number are excused.
    pub excuses: u64,
}

impl Acceptance {
    pub async fn of(shelf: &Shelf) -> io::Result<Self> {
        let names = shelf.objects.names(&format!("{CHECKS}/{OPERATOR}")).await?;
        let greatest = |ending| {
            let numbers = names
                .iter()
                .filter_map(|it| it.strip_suffix(ending)?.parse().ok());
            numbers.max().unwrap_or(0)
        };
        Ok(Self {
            number: greatest(""),
            excuses: greatest("").max(greatest(EXTENSION)),
        })
    }

    /// The time by the store's own clock, which gives whole seconds. `ours` only supplies the fraction.
    pub async fn date(shelf: &Shelf, ours: u64) -> io::Result<u64> {
        let key = format!("{CHECKS}/{}", layout::fresh_name());
        shelf.write(&key, Bytes::new()).await?;
        let written = shelf.objects.head(&key).await?;
        shelf.objects.delete(&key).await?;
        let theirs = micros(written.ok_or(io::ErrorKind::NotFound)?.stored);
        Ok(ours.clamp(theirs, theirs.saturating_add(1_000_000)))
    }

    /// Tells every backend that this is the fleet's store as of `now`, whatever it remembers.
    pub async fn give(shelf: &Shelf, now: u64) -> io::Result<()> {
        if let Some(here) = shelf.identify().await?.origin() {
            for (origin, number) in latest_by_origin(&shelf.objects).await? {
                if let Some(origin) = origin {
                    Self::take_in(shelf, here, origin, number).await?;
                }
            }
            write_once(shelf, key_of(here)).await?;
        }
        let number = now.max(Self::of(shelf).await?.number.saturating_add(1));
        (shelf.write(&format!("{CHECKS}/{OPERATOR}/{number}"), Bytes::new())).await
    }

    /// Makes the steps of another `origin` count `here`, up to `number`.
    pub async fn take_in(
        shelf: &Shelf,
        here: Origin,
        origin: Origin,
        number: u64,
    ) -> io::Result<()> {
        if origin == here {
            return Ok(());
        }
        let name = format!("{}.{}.{number}{TAKEN_IN}", here.0, origin.0);
        write_once(shelf, format!("{CHECKS}/{OPERATOR}/{name}")).await
    }

    /// An acceptance also appears when it is copied from another store, but then names no origin of this one's.
    pub async fn was_given_here(shelf: &Shelf, identity: Identity) -> io::Result<bool> {
        match identity.origin() {
            Some(origin) => shelf.objects.exists(&key_of(origin)).await,
            None => Ok(shelf.lineage().await? == Lineage::Original),
        }
    }

    /// A backend that sees an acceptance appear knows, with no clock, which steps came before it.
    pub async fn extend(shelf: &Shelf, number: u64) -> io::Result<()> {
        let key = format!("{CHECKS}/{OPERATOR}/{number}{EXTENSION}");
        shelf.write(&key, Bytes::new()).await
    }
}

async fn write_once(shelf: &Shelf, key: String) -> io::Result<()> {
    match shelf.objects.exists(&key).await? {
        true => Ok(()),
        false => shelf.write(&key, Bytes::new()).await,
    }
}

fn key_of(accepted: Origin) -> String {
    format!("{CHECKS}/{OPERATOR}/{}{ORIGIN}", accepted.0)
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

/// When a backend last left a step in the store.
pub(crate) async fn latest(objects: &Objects) -> io::Result<Option<SystemTime>> {
    let numbers = latest_by_origin(objects).await?.into_values();
    Ok(numbers.max().map(time_of))
}

async fn latest_by_origin(objects: &Objects) -> io::Result<HashMap<Option<Origin>, u64>> {
    let (mut listing, mut latest) = (objects.under(CHECKS), HashMap::new());
    while let Some(object) = listing.try_next().await? {
        if let Some(step) = parse_key(&object.key).filter(|it| it.trail != OPERATOR) {
            let number = latest.entry(Origin::of_trail(&step.trail)).or_default();
            *number = step.number.max(*number);
        }
    }
    Ok(latest)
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
        let lasts = parse_key(&object.key).map_or(MARKS_LAST, |_| STEPS_LAST);
        if now
            .duration_since(object.stored)
            .is_ok_and(|age| age > lasts)
        {
            objects.delete(&object.key).await?;
        }
    }
    Ok(())
}
