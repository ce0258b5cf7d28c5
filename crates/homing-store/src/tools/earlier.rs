//! What releases from before the ledger left in a store.

use std::fs;
use std::io;

use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt, future};
use homing_ledger::{ItemId, Photo, Revoke, key_times_us};

use super::micros;
use crate::folder::Folder;
use crate::layout::{self, HIDING_SUFFIX, NAMED};
use crate::shelf::{Object, Shelf};

/// Holds a folder's writes that were under way.
const INCOMING: &str = "v1/incoming";
/// Holds a revocation or lift as an empty `DRIVER.SEQUENCE.UNTIL`.
const REVOKED: &str = "v1/marks/revoked";
pub(super) const CLAIMS: &str = "v1/claims";
/// Hold a pointer to each photo that MinIO hides, and a copy of it, as `DRIVER.d/DELIVERY.p`.
const POINTERS: &str = "v1/hidden";
const TWINS: &str = "v1/twins";

/// Deletes the halves of photos that those releases left in a folder, which no `delete` would reach.
pub(super) fn clear_incoming(folder: &Folder) -> io::Result<()> {
    let incoming = folder.root.join(INCOMING);
    match incoming.is_dir() {
        true => fs::remove_dir_all(incoming),
        false => Ok(()),
    }
}

pub(super) fn revocations(shelf: &Shelf) -> BoxStream<'static, io::Result<Revoke>> {
    let parse = |object: Object| {
        let (rest, until_s) = layout::below(REVOKED, &object.key)?.rsplit_once('.')?;
        let (driver, sequence) = rest.rsplit_once('.')?;
        Some(Revoke {
            driver: layout::unescape(driver)?,
            sequence: Some(sequence.parse().ok()?),
            until_s: until_s.parse().ok()?,
        })
    };
    let marks = shelf.list(REVOKED);
    marks
        .try_filter_map(move |it| future::ok(parse(it)))
        .boxed()
}

/// An object that stands where photos do.
pub(super) enum Found {
    Photo(Photo),
    /// It is not named as a photo is.
    Stray(String),
}

impl Found {
    pub fn photo(self) -> Option<Photo> {
        match self {
            Self::Photo(photo) => Some(photo),
            Self::Stray(_) => None,
        }
    }

    /// Gives `None` for what never was a photo.
    pub fn new(object: Object) -> Option<Self> {
        // Dots in names are escaped, so a name that begins with one is a file manager's or NFS's.
        let is_litter = object.key.rsplit('/').take(1).any(|it| it.starts_with('.'));
        let is_bookend = object.bytes == 0 && object.key.contains('!');
        if is_litter || is_bookend || layout::is_trial(&object.key) {
            return None;
        }
        Some(match layout::names(&object.key) {
            Some(names) => Self::Photo(photo(names, object)),
            None => Self::Stray(object.key),
        })
    }
}

pub(super) fn photo((driver, item): (String, ItemId), object: Object) -> Photo {
    // A copy may have the time of its copying, and a store's clock may be wrong.
    let made_us = layout::below(layout::PHOTOS, &object.key).and_then(key_times_us);
    let stored_us = micros(object.stored);
    Photo {
        driver,
        item,
        bytes: object.bytes,
        key: object.key,
        at_us: made_us
            .filter(|it| !it.contains(&stored_us))
            .map_or(stored_us, |it| *it.end()),
        ..Photo::default()
    }
}

/// The photos that have plain names, of all drivers or one, with those that a bucket's listing hides.
/// Such a photo's twin comes first, since tools that copy a bucket go by its listing.
pub(super) fn photos<'a>(
    shelf: &'a Shelf,
    driver: Option<&str>,
) -> BoxStream<'a, io::Result<Found>> {
    let below = |area: &str, suffix: &str| match driver {
        Some(driver) => shelf.list(&format!("{area}/{}{suffix}", layout::escape(driver))),
        None => shelf.list(area),
    };
    let twins = below(TWINS, ".d").try_filter_map(|twin| {
        let names = hidden_names(TWINS, &twin.key);
        future::ok(names.map(|names| Found::Photo(photo(names, twin))))
    });
    let pointed_to = below(POINTERS, ".d").try_filter_map(async |pointer| {
        match hidden_names(POINTERS, &pointer.key) {
            Some((driver, delivery)) => Ok(hidden_photo(shelf, &driver, &delivery)
                .await?
                .map(Found::Photo)),
            None => Ok(None),
        }
    });
    let listed = below(NAMED, "").try_filter_map(async |object| {
        // A console's marker of a directory is listed in the same way.
        let may_be_a_marker = object.key.ends_with(HIDING_SUFFIX) && object.bytes == 0;
        let object = match may_be_a_marker && shelf.folder().is_none() {
            true => shelf.look_up(&object.key).await?,
            false => Some(object),
        };
        Ok(object.and_then(Found::new))
    });
    twins.chain(pointed_to).chain(listed).boxed()
}

fn hidden_names(area: &str, key: &str) -> Option<(String, ItemId)> {
    let (driver, delivery) = layout::below(area, key)?
        .strip_suffix(".p")?
        .split_once(".d/")?;
    Some((
        layout::unescape(driver)?,
        layout::unescape(delivery)?.into(),
    ))
}

/// The copy that an earlier release made of this item's photo, if MinIO hides that.
pub(super) async fn twin(shelf: &Shelf, of: &Photo) -> io::Result<Option<Object>> {
    let [driver, delivery] = [&of.driver, &of.item.delivery].map(|it| layout::escape(it));
    match driver.ends_with(HIDING_SUFFIX) || delivery.ends_with(HIDING_SUFFIX) {
        true => {
            shelf
                .look_up(&format!("{TWINS}/{driver}.d/{delivery}.p"))
                .await
        }
        false => Ok(None),
    }
}

/// The photo of a driver whom MinIO leaves out of a listing of all. It asks nothing about other drivers.
pub(crate) async fn hidden_photo(
    shelf: &Shelf,
    driver: &str,
    item: &ItemId,
) -> io::Result<Option<Photo>> {
    if !driver.ends_with(HIDING_SUFFIX) || item.delivery.ends_with(HIDING_SUFFIX) {
        return Ok(None);
    }
    let object = shelf.look_up(&layout::under(NAMED, driver, item)).await?;
    Ok(object.map(|it| photo((driver.into(), item.clone()), it)))
}

/// Deletes the copies of a photo that an earlier release kept in a bucket.
pub(super) async fn delete_claims(shelf: &Shelf, photo: &Photo) -> io::Result<()> {
    let claims = shelf.list(&layout::under(CLAIMS, &photo.driver, &photo.item));
    (claims.try_for_each(async |claim| shelf.delete(&claim.key).await)).await
}
