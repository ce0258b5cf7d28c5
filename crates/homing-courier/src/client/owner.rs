//! Whose a folder is.
//!
//! The file `driver` holds the name, which damage could turn into another. So an empty file beside it,
//! `owner-NAME-CHECKSUM`, has the name in hexadecimal, and that decides wherever it is sound.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use super::entry::checksum;
use super::folder::{rename_durably, write_draft};
use crate::Name;

/// Says whether both files say that the folder is this driver's. It fails if the folder is another's,
/// or holds items whose owner can no longer be told.
pub(super) fn check(layout: &Path, driver: &Name) -> io::Result<bool> {
    let path = layout.join("driver");
    let written = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        read => Some(read?),
    };
    for file in fs::read_dir(layout)? {
        if let Some(owner) = file?.file_name().to_str().and_then(witnessed) {
            return check_driver(&owner, driver)
                .map(|()| written.as_deref() == Some(driver.as_bytes()));
        }
    }
    match written.map(|it| Name::from_bytes(&it)) {
        Some(Ok(owner)) => check_driver(&owner, driver)?,
        Some(Err(_)) if fs::read_dir(layout.join("photos"))?.next().is_some() => {
            let remedy = "write the name of the folder's driver in it, and nothing else";
            let text = format!("{} is damaged: {remedy}", path.display());
            return Err(io::Error::new(io::ErrorKind::InvalidData, text));
        }
        _ => {}
    }
    Ok(false)
}

/// The empty file comes first, since a full disk may still take that.
pub(super) fn claim(layout: &Path, driver: &Name) -> io::Result<()> {
    File::create(layout.join(witness(driver)))?;
    let path = layout.join("driver");
    rename_durably(&write_draft(&path, driver.as_bytes())?, &path)
}

fn check_driver(owner: &Name, driver: &Name) -> io::Result<()> {
    (owner == driver)
        .then_some(())
        .ok_or_else(|| not_for(owner, driver))
}

pub(super) fn not_for(owner: &Name, other: impl std::fmt::Display) -> io::Error {
    let text = format!(
        "this courier is for {owner}, and not for {other}: give each driver a courier and a \
         folder of their own"
    );
    io::Error::new(io::ErrorKind::PermissionDenied, text)
}

fn witness(driver: &Name) -> String {
    let name = driver.as_bytes();
    format!("owner-{}-{}", hex::encode(name), checksum(name))
}

fn witnessed(file_name: &str) -> Option<Name> {
    let name = hex::decode(file_name.split('-').nth(1)?).ok()?;
    Name::from_bytes(&name)
        .ok()
        .filter(|it| witness(it) == file_name)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_damage_to_the_name_gives_a_folder_away_or_locks_its_driver_out() {
        let folder = tempfile::tempdir().unwrap();
        let (layout, [owner, other]) = (folder.path(), [17, 16].map(Name::from));
        fs::create_dir_all(layout.join("photos/0-30")).unwrap();
        claim(layout, &owner).unwrap();
        assert!(check(layout, &owner).unwrap());
        for damaged in [&b"16"[..], b"", b"\xb17"] {
            fs::write(layout.join("driver"), damaged).unwrap();
            assert!(check(layout, &other).is_err() && !check(layout, &owner).unwrap());
        }
        // Earlier releases wrote only the name.
        fs::remove_file(layout.join(witness(&owner))).unwrap();
        assert_eq!(
            check(layout, &other).unwrap_err().kind(),
            io::ErrorKind::InvalidData
        );
    }
}
