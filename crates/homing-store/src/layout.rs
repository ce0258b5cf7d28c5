//! The names of everything in a store. They are the same in a folder and in a bucket.

use std::io;

use object_store::path::Path;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};

/// Holds the photos, as `DRIVER/DELIVERY`.
pub(crate) const PHOTOS: &str = "v1/photos";
/// Holds a folder's uploads that are under way.
pub(crate) const INCOMING: &str = "v1/incoming";
/// Holds the claims of a bucket that has no create-if-absent.
pub(crate) const CLAIMS: &str = "v1/claims";
/// Holds imported photos whose delivery already had another.
pub(crate) const CONFLICTS: &str = "v1/conflicts";
/// Holds pointers to the photos that a bucket's listing may hide.
pub(crate) const HIDDEN: &str = "v1/hidden";
/// Holds a second copy of each of those photos, since a tool that copies a bucket goes by its listing.
pub(crate) const TWINS: &str = "v1/twins";
/// Holds an empty object for each photo that was sent again, and whose own time cannot be renewed.
pub(crate) const RENEWALS: &str = "v1/renewals";
/// Holds what backends write to test the store and to prove that they share it.
pub(crate) const CHECKS: &str = "v1/checks";
/// Holds the application's empty markers.
pub(crate) const MARKS: &str = "v1/marks";
/// Says how a bucket settles races, or which inode a folder's photos were created under.
pub(crate) const LABEL: &str = "v1/label";
/// Joins a photo's key to a ballot in the key of a bookend. It sorts before all that a name can hold.
pub(crate) const BOOKEND: char = '!';

/// With dots and slashes escaped, a name cannot leave its directory.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_');

/// Where a delivery's photo is, from the root of the store.
pub fn key(driver: &str, delivery: &str) -> String {
    under(PHOTOS, driver, delivery)
}

pub(crate) fn under(area: &str, driver: &str, delivery: &str) -> String {
    format!("{area}/{}/{}", escape(driver), escape(delivery))
}

pub(crate) fn escape(name: &str) -> String {
    utf8_percent_encode(name, ESCAPED).to_string()
}

/// The driver and delivery whose photo has this key, if it is a photo's key.
pub(crate) fn names(photo: &str) -> Option<(String, String)> {
    let unescape = |name| Some(percent_decode_str(name).decode_utf8().ok()?.into_owned());
    let mut parts = photo.rsplit('/');
    let (delivery, driver) = (unescape(parts.next()?)?, unescape(parts.next()?)?);
    (key(&driver, &delivery) == photo).then_some((driver, delivery))
}

pub(crate) fn is_bookend(key: &str) -> bool {
    (key.split_once(BOOKEND)).is_some_and(|(photo, _)| names(photo).is_some())
}

/// A key as `object_store` takes it, with no further escaping.
pub(crate) fn path(key: &str) -> io::Result<Path> {
    Path::parse(key).map_err(io::Error::other)
}

/// The SHA-256 of a photo, in hex.
pub(crate) fn digest<'a>(pieces: impl IntoIterator<Item = &'a bytes::Bytes>) -> String {
    let mut hash = aws_lc_rs::digest::Context::new(&aws_lc_rs::digest::SHA256);
    pieces.into_iter().for_each(|piece| hash.update(piece));
    hex::encode(hash.finish())
}

/// A name that nobody has used, whatever disk or clock this process started with.
pub(crate) fn fresh_name() -> String {
    hex::encode(random::<12>())
}

pub(crate) fn random<const BYTES: usize>() -> [u8; BYTES] {
    let mut bytes = [0; BYTES];
    // The models of races repeat from a seed.
    #[cfg(test)]
    fastrand::fill(&mut bytes);
    #[cfg(not(test))]
    aws_lc_rs::rand::fill(&mut bytes).expect("the system has random numbers");
    bytes
}
