//! Finds the files that a folder's backup has under the names of two items.
//!
//! A tool that keeps hard links knows a file by its inode. If a photo is erased once it has been copied, and a new
//! one takes its inode, the tool links the new names to the old bytes. No write ever makes such a file,
//! but a tool that joins equal files does, and its photos are sound. So nothing is deleted for this doubt.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::SystemTime;

use futures_util::{TryStreamExt, future};
use homing_ledger::{Digest, ItemId, Photo, key_times_us};

use super::{micros, places};
use crate::layout::{self, CONFLICTS, NAMED, PHOTOS};
use crate::shelf::Shelf;
use crate::store::Inner;
use crate::threads::blocking;

pub(super) const DOUBT: &str =
    "another item has the same file, so a backup may have given this name to that item's photo";

/// A copy may keep a file's time only to the second, or to two.
const SLACK_US: u64 = 2_000_000;

/// One of the names of such a file.
pub(super) struct Shared {
    photo: Photo,
    digest: Digest,
    inode: (u64, u64),
}

impl Shared {
    /// Whether the item's row shows that these are its own bytes.
    pub fn is_vouched_by(&self, row: Option<&Photo>) -> bool {
        row.is_some_and(|row| match row.digest {
            Some(digest) => digest == self.digest,
            None => row.key == self.photo.key,
        })
    }

    fn item(&self) -> (&str, &ItemId) {
        (&self.photo.driver, &self.photo.item)
    }

    fn made_us(&self) -> Option<u64> {
        let times = key_times_us(&self.photo.key).filter(|_| places::is_write(&self.photo));
        times.map(|it| *it.start())
    }

    /// The key that it has among the photos, and the one that it has when it is set aside. Each leads to the other.
    fn keys(&self) -> (String, String) {
        let Photo {
            driver, item, key, ..
        } = &self.photo;
        let under = |area| layout::under(area, driver, item);
        let name = key.rsplit('/').next().unwrap_or_default();
        let ending = name.rfind('.').map_or("", |it| &name[it..]);
        match layout::below(CONFLICTS, key) {
            Some(_) if ending.is_empty() => (under(NAMED), key.clone()),
            Some(_) => (under(PHOTOS) + ending, key.clone()),
            None => {
                let digest = hex::encode(self.digest);
                let aside = format!("{}/{digest}{ending}", under(CONFLICTS));
                (key.clone(), aside)
            }
        }
    }
}

/// Gives each name of such a file by its key. It keeps 16 bytes for each file, and reads only those that look alike.
pub(super) async fn find(shelf: &Shelf) -> io::Result<HashMap<String, Shared>> {
    let mut found = HashMap::new();
    let Some(folder) = shelf.folder() else {
        return Ok(found);
    };
    for ((_, stored), alike) in lookalikes(shelf).await? {
        let mut by_digest = HashMap::<_, Vec<_>>::new();
        for photo in alike {
            let path = folder.root.join(&photo.key);
            // What cannot be read gets no receipt, and the command names it later.
            if let Ok(file) = blocking(move || path.metadata()).await
                && let Ok(Some(digest)) = shelf.digest(&photo.key).await
            {
                let inode = (file.dev(), file.ino());
                let name = Shared {
                    photo,
                    digest,
                    inode,
                };
                by_digest.entry(digest).or_default().push(name);
            }
        }
        let names = (by_digest.into_values()).flat_map(|it| in_doubt(it, micros(stored)));
        found.extend(names.map(|it| (it.photo.key.clone(), it)));
    }
    Ok(found)
}

/// Gives the names that are in doubt, among some that have the same bytes and the same time.
///
/// A restore may have parted the links. A name then still shows by its key, which was made after the file and its first item.
fn in_doubt(names: Vec<Shared>, stored_us: u64) -> Vec<Shared> {
    if are_joined(&names, stored_us) {
        return Vec::new();
    }
    let mut inodes = HashMap::new();
    for name in &names {
        let (first, is_shared) = inodes.entry(name.inode).or_insert((name, false));
        *is_shared |= first.item() != name.item();
    }
    let mut times = HashMap::new();
    for name in &names {
        let made_us = times.entry(name.item()).or_insert(None);
        *made_us = (*made_us).into_iter().chain(name.made_us()).min();
    }
    let made_us = |it: &Shared| times[&it.item()].unwrap_or(stored_us);
    // A restore may have set any time, so that counts only if it is the first item's.
    let is_dated = (names.iter().map(made_us).min()).is_some_and(|it| it <= stored_us + SLACK_US);
    let is_late = |it| is_dated && made_us(it) > stored_us + 2 * SLACK_US;
    let doubts = Vec::from_iter(names.iter().map(|it| inodes[&it.inode].1 || is_late(it)));
    let names = names.into_iter().zip(doubts);
    names
        .filter_map(|(it, doubt)| doubt.then_some(it))
        .collect()
}

/// Whether these are equal photos that a tool has joined, which no swap can pass for.
///
/// One copying passes a photo's two names at different times. The erased photo was gone before the new one came, so it
/// cannot find both names of both. A second copying into the same place can, but that file is older than the new photo.
fn are_joined(names: &[Shared], stored_us: u64) -> bool {
    let items = |area| -> HashSet<_> {
        let there = |it: &&Shared| layout::below(area, &it.photo.key).is_some();
        names.iter().filter(there).map(Shared::item).collect()
    };
    let (written, linked) = (items(PHOTOS), items(NAMED));
    let is_whole = |it: &Shared| {
        let has_link = !it.photo.item.name.is_empty() || linked.contains(&it.item());
        let is_dated = !places::is_write(&it.photo) || it.made_us().is_some();
        written.contains(&it.item()) && has_link && is_dated
    };
    let newest_us = names.iter().filter_map(Shared::made_us).max();
    names.iter().all(is_whole) && newest_us.is_some_and(|it| it.abs_diff(stored_us) <= 2 * SLACK_US)
}

/// The items' names whose files have the size and the time of another item's.
async fn lookalikes(shelf: &Shelf) -> io::Result<HashMap<(u64, SystemTime), Vec<Photo>>> {
    let (hasher, mut prints) = (RandomState::new(), Vec::new());
    let names = || places::files(shelf).try_filter(|it| future::ready(it.1.bytes > 0));
    let mut all = names();
    while let Some((stored, it)) = all.try_next().await? {
        let item = (it.driver, it.item);
        prints.push((hasher.hash_one((it.bytes, stored)), hasher.hash_one(item)));
    }
    prints.sort_unstable();
    prints.dedup();
    let repeats = prints.windows(2).filter(|it| it[0].0 == it[1].0);
    let repeats = Vec::from_iter(repeats.map(|it| it[0].0));
    let (mut all, mut alike) = (names(), HashMap::<_, Vec<_>>::new());
    while !repeats.is_empty()
        && let Some((stored, it)) = all.try_next().await?
    {
        let look = (it.bytes, stored);
        if repeats.binary_search(&hasher.hash_one(look)).is_ok() {
            alike.entry(look).or_default().push(it);
        }
    }
    Ok(alike)
}

impl Inner {
    /// Sets such names aside unless their rows vouch for them, so that neither this command nor a later one gives them
    /// receipts. Gives where each is now by the key that it had, with those that an earlier call set aside.
    pub(super) async fn part_shared_files(&self) -> io::Result<BTreeMap<String, String>> {
        let mut doubted = BTreeMap::new();
        for name in find(&self.shelf).await?.into_values() {
            let row = self.row(&name.photo.driver, &name.photo.item).await?;
            if name.is_vouched_by(row.as_ref()) {
                continue;
            }
            let (key, aside) = name.keys();
            doubted.insert(key.clone(), aside.clone());
            // What is set aside still shows that its twin is in doubt, so this can be cut short.
            if name.photo.key != aside {
                tracing::warn!(key, aside, "{DOUBT}. It gets no receipt, and is set aside");
                (self.shelf.in_folder(move |it| it.move_to(&key, &aside))).await?;
            }
        }
        Ok(doubted)
    }
}
