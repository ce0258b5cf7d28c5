//! A folder's own ledger must commit before anything can be deleted. So on a disk that is nearly full,
//! backends keep a file that holds nothing, the *ballast*, and `delete` frees that first.

use std::fs::File;
use std::io;
use std::time::Duration;

use rustix::fs::{FallocateFlags, fallocate, statvfs};

use crate::folder::Folder;
use crate::layout::BALLAST;
use crate::store::Inner;

const EVERY: Duration = Duration::from_secs(2);
const NEARLY_FULL: u64 = 4 << 30;

/// How large the ballast should be, and how much room the disk has.
fn measure(folder: &Folder) -> io::Result<(u64, u64)> {
    let space = statvfs(&folder.root)?;
    let room = space.f_bavail.saturating_mul(space.f_frsize);
    Ok(((folder.capacity()? / 32).min(16 << 20), room))
}

fn take_on(folder: &Folder) -> io::Result<()> {
    let ((bytes, room), path) = (measure(folder)?, folder.root.join(BALLAST));
    if (2 * bytes..NEARLY_FULL).contains(&room) && path.metadata().map_or(0, |it| it.len()) < bytes
    {
        fallocate(File::create(path)?, FallocateFlags::empty(), 0, bytes)?;
    }
    Ok(())
}

pub(crate) fn drop_if_full(folder: &Folder) -> io::Result<()> {
    match measure(folder) {
        Ok((bytes, room)) if room < bytes => folder.delete(BALLAST),
        _ => Ok(()),
    }
}

impl Inner {
    pub async fn keep_ballast(&self) {
        while self.settings.ledger.is_none() {
            self.health.usable().await;
            if let Err(error) = self.shelf.in_folder(take_on).await {
                tracing::debug!(%error, "cannot keep room for the ledger");
            }
            tokio::time::sleep(EVERY).await;
        }
        std::future::pending().await
    }
}
