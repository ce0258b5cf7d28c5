//! A folder's own ledger must commit before anything can be deleted, and before a backend that starts admits a driver.
//! And any folder needs room for a new label before a restored ledger lets anything be deleted.
//! So on a disk that is nearly full, backends keep a file that holds nothing, the *ballast*.
//!
//! A command that needs its room frees it. Backends free half of it once a folder's own ledger is full.
//! No new item takes that ledger's room, so the ballast is whole again before the store is.
//! But SQLite's file never shrinks, so small items may take what a deletion has freed inside it.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use homing_ledger::{Checkpoint, ReadFreeBytes, TryRoom};
use rustix::fs::{FallocateFlags, fallocate, statvfs};

use crate::folder::Folder;
use crate::layout::BALLAST;
use crate::rules::Services;
use crate::store::Inner;
use crate::threads::blocking;

const EVERY: Duration = Duration::from_secs(2);
const NEARLY_FULL: u64 = 4 << 30;
/// With less room than this, the ledger is tried.
const FULL: u64 = 64 << 10;
/// The ledger's file has room for the small items that are under way if this much of it is free.
const ROOMY: u64 = 1 << 20;

#[derive(Clone, Copy, Debug)]
struct Sizes {
    whole: u64,
    /// It is `None` if there is no ballast.
    held: Option<u64>,
    room: u64,
}

impl Sizes {
    fn of(folder: &Folder) -> io::Result<Self> {
        let space = statvfs(&folder.root)?;
        Ok(Self {
            whole: (space.f_blocks.saturating_mul(space.f_frsize) / 32).min(16 << 20),
            held: folder.root.join(BALLAST).metadata().ok().map(|it| it.len()),
            room: space.f_bavail.saturating_mul(space.f_frsize),
        })
    }

    /// What the ballast has freed for the ledger.
    fn lent(self) -> u64 {
        self.held.map_or(0, |it| self.whole.saturating_sub(it))
    }

    /// How large the ballast should be now.
    fn wanted(self, is_ledger_full: bool) -> Option<u64> {
        let (whole, room) = (self.whole, self.room);
        let Some(held) = self.held else {
            return (2 * whole..NEARLY_FULL).contains(&room).then_some(whole);
        };
        Some(match held.saturating_add(room) {
            _ if is_ledger_full => held.min(whole / 2),
            all if all >= whole + whole / 8 => whole,
            all => held.max(all.min(whole) / 2),
        })
    }
}

fn resize(folder: &Folder, is_ledger_full: bool) -> io::Result<()> {
    let sizes = Sizes::of(folder)?;
    let Some(bytes) = (sizes.wanted(is_ledger_full)).filter(|&it| Some(it) != sizes.held) else {
        return Ok(());
    };
    let file = (File::options().append(true).create(true)).open(folder.root.join(BALLAST))?;
    match file.try_lock() {
        Err(std::fs::TryLockError::WouldBlock) => Ok(()),
        _ if Some(bytes) < sizes.held => file.set_len(bytes),
        _ => Ok(fallocate(file, FallocateFlags::empty(), 0, bytes)?),
    }
}

/// On a full disk it frees the ballast, which stays so until the file that it gives is dropped.
fn free_if_full(folder: &Folder) -> io::Result<Option<File>> {
    if !Sizes::of(folder).is_ok_and(|it| it.held.is_some() && it.room < it.whole) {
        return Ok(None);
    }
    let file = File::options()
        .write(true)
        .open(folder.root.join(BALLAST))?;
    _ = file.try_lock();
    file.set_len(0).map(|()| Some(file))
}

impl Inner {
    async fn at_ballast<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Folder) -> io::Result<T> + Send + 'static,
    ) -> io::Result<Option<T>> {
        match self.shelf.folder().cloned() {
            Some(folder) => blocking(move || work(&folder)).await.map(Some),
            None => Ok(None),
        }
    }

    pub async fn free_ballast(&self) -> io::Result<Option<File>> {
        Ok(self.at_ballast(free_if_full).await?.flatten())
    }

    /// Fails as a full disk does if so many bytes would take the ledger's room.
    pub async fn spare_ballast(&self, bytes: u64) -> io::Result<()> {
        let is_roomy = (self.roomy_at.lock()).is_some_and(|it| it.elapsed() < 2 * EVERY);
        if self.settings.ledger.is_some() || is_roomy {
            return Ok(());
        }
        match self.at_ballast(Sizes::of).await {
            Ok(Some(it)) if it.lent() > 0 && it.room < it.lent() + bytes => Err(io::Error::new(
                ErrorKind::StorageFull,
                "the disk's last room is kept for the ledger",
            )),
            _ => Ok(()),
        }
    }

    /// Whether a folder's own ledger takes small items without growing.
    pub async fn has_free_pages(&self) -> io::Result<bool> {
        Ok(self.run(&ReadFreeBytes).await? >= ROOMY)
    }

    pub async fn keep_ballast(&self) {
        while self.shelf.folder().is_some() {
            if let Err(error) = self.review_ballast().await {
                tracing::debug!(%error, "cannot keep room for the ledger");
            }
            tokio::time::sleep(EVERY).await;
        }
        std::future::pending().await
    }

    async fn review_ballast(&self) -> io::Result<()> {
        let Some(sizes) = self.at_ballast(Sizes::of).await? else {
            return Ok(());
        };
        *self.roomy_at.lock() =
            (sizes.held.is_none() && sizes.room >= 2 * NEARLY_FULL).then(Instant::now);
        // A full ledger may not even open, so only a new ballast waits for the store to be accepted.
        if sizes.held.is_none() {
            self.health.usable().await;
        }
        let is_own = self.settings.ledger.is_none();
        let is_full = is_own && sizes.room < FULL && self.run(&TryRoom(Vec::new())).await.is_err();
        self.at_ballast(move |it| resize(it, is_full)).await?;
        // Leases' commits would otherwise fill that room with the log.
        if is_own && sizes.room < sizes.lent() {
            self.run(&Checkpoint::Reuse).await?;
        }
        Ok(())
    }
}

#[test]
fn a_ballast_settles_within_the_room_and_keeps_half_for_a_deletion() {
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..10_000 {
        let (whole, is_full) = (1024, random.bool());
        let (held, room) = (random.u64(..=whole), random.u64(..2 * whole));
        let wanted = |held, room| {
            Sizes {
                whole,
                held: Some(held),
                room,
            }
            .wanted(is_full)
            .unwrap()
        };
        let first = wanted(held, room);
        assert!(first >= held.min(whole / 2) && first <= whole.min(held + room));
        assert_eq!(wanted(first, held + room - first), first);
        match is_full {
            true => assert!(first <= whole / 2, "a full ledger gets no room"),
            false if held + room >= 2 * whole => assert_eq!(first, whole),
            false => assert!(first >= held.max((held + room).min(whole) / 2)),
        }
    }
}
