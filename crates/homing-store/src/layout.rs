//! The names of everything in a store. They are the same in a folder and in a bucket.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use homing_ledger::{DraftId, ItemId, key_ending};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};

/// Holds each write of a photo, as `DRIVER/DELIVERY.RANDOM`, or `DRIVER/DELIVERY.items/NAME.RANDOM` for a named item.
pub(crate) const PHOTOS: &str = "v2/photos";
/// Holds the pieces of slow uploads, as `DRIVER/DRAFT.RANDOM`. It is among the photos, so that it needs the same rights.
pub(crate) const PIECES: &str = "v2/photos/.pieces";
/// It sorts after every `.RANDOM`, so a listing has each item's writes side by side.
const ITEMS: &str = ".items/";
/// Holds a folder's writes that are under way.
pub(crate) const INCOMING: &str = "v2/incoming";
/// Holds the marks that tell the store from its copies.
pub(crate) const MARKS: &str = "v2/marks";
/// Keeps room for a folder's own ledger.
pub(crate) const BALLAST: &str = "v2/ballast";
/// Shows whether a folder's own ledger has gone back.
pub(crate) const COMMITS: &str = "v1/commits";
/// A folder's own ledger.
pub(crate) const LEDGER: &str = "v2/ledger.sqlite";
/// Holds photos as `DRIVER/DELIVERY`: those from before the ledger, and a folder's links to the rest.
pub(crate) const NAMED: &str = "v1/photos";
/// Holds photos whose delivery already had another.
pub(crate) const CONFLICTS: &str = "v1/conflicts";
/// Names the ledger. Every release looks here, so a store can be labelled for only one of them.
pub(crate) const LABEL: &str = "v1/label";
/// No driver has this name, since dots are escaped.
const TRIALS: &str = ".trials";
/// MinIO takes a name with this ending for a directory's, and lists it wrongly or not at all.
pub(crate) const HIDING_SUFFIX: &str = "__XLDIR__";

/// With dots and slashes escaped, a name cannot leave its directory.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_');

/// A key that no write has used, whatever disk or clock this process started with.
pub fn fresh_key(driver: &str, item: &ItemId, age: u64, at_us: u64) -> String {
    static NEXT: LazyLock<AtomicU64> = LazyLock::new(|| u64::from_le_bytes(random()).into());
    let ending = key_ending(age, at_us, NEXT.fetch_add(1, Relaxed));
    format!("{}/{}{ending}", photos_of(driver), item_path(item))
}

pub(crate) fn piece_key(draft: &DraftId) -> String {
    format!(
        "{}/{}.{}",
        pieces_of(&draft.driver),
        draft.number,
        fresh_name()
    )
}

pub fn draft_of(key: &str) -> Option<DraftId> {
    let (driver, file) = below(PIECES, key)?.split_once('/')?;
    let (driver, number) = (unescape(driver)?, file.split_once('.')?.0.parse().ok()?);
    Some(DraftId { driver, number })
}

fn item_path(item: &ItemId) -> String {
    match &*item.name {
        "" => escape(&item.delivery),
        name => format!("{}{ITEMS}{}", escape(&item.delivery), escape(name)),
    }
}

pub(crate) fn pieces_of(driver: &str) -> String {
    photos_of(driver).replacen(PHOTOS, PIECES, 1)
}

/// What holds one driver's keys.
pub(crate) fn photos_of(driver: &str) -> String {
    let mut driver = escape(driver);
    if driver.ends_with(HIDING_SUFFIX) {
        driver.pop();
        driver.push_str("%5F");
    }
    format!("{PHOTOS}/{driver}")
}

/// A trial is written among the photos, so that it needs the same rights and room.
pub(crate) fn trial_key() -> String {
    format!("{PHOTOS}/{TRIALS}/{}", fresh_name())
}

/// A trial's key that is as long as a photo's can be.
pub(crate) fn longest_key() -> String {
    let name = "%FF".repeat(64);
    let rest = &name[TRIALS.len() + 1..];
    format!("{PHOTOS}/{TRIALS}/{rest}/{name}.{}", fresh_name())
}

pub(crate) fn is_trial(key: &str) -> bool {
    below(PHOTOS, key).is_some_and(|it| it.starts_with(TRIALS))
}

pub(crate) fn under(area: &str, driver: &str, item: &ItemId) -> String {
    format!("{area}/{}/{}", escape(driver), item_path(item))
}

pub(crate) fn below<'a>(area: &str, key: &'a str) -> Option<&'a str> {
    key.strip_prefix(area)?.strip_prefix('/')
}

pub(crate) fn escape(name: &str) -> String {
    utf8_percent_encode(name, ESCAPED).to_string()
}

pub(crate) fn unescape(name: &str) -> Option<String> {
    let name = percent_decode_str(name).decode_utf8().ok()?;
    (!name.is_empty()).then(|| name.into_owned())
}

/// The driver and the item that have this key, if it is an item's key.
pub fn names(key: &str) -> Option<(String, ItemId)> {
    if let Some(rest) = below(PHOTOS, key) {
        let (names, random) = rest.rsplit_once('.')?;
        let (driver, item) = names.split_once('/')?;
        let (delivery, name) = item.split_once(ITEMS).unwrap_or((item, ""));
        let is_fresh_name = hex::decode(random).is_ok_and(|it| it.len() == RANDOM_BYTES);
        let is_plain = is_fresh_name && !([driver, delivery, name].concat()).contains(['.', '/']);
        let (delivery, name) = (unescape(delivery)?, unescape(name).unwrap_or_default());
        return is_plain.then_some((unescape(driver)?, ItemId { delivery, name }));
    }
    let (driver, delivery) = below(NAMED, key)?.split_once('/')?;
    let (driver, item) = (unescape(driver)?, unescape(delivery)?.into());
    (under(NAMED, &driver, &item) == key).then_some((driver, item))
}

const RANDOM_BYTES: usize = 12;

pub(crate) fn fresh_name() -> String {
    hex::encode(random::<RANDOM_BYTES>())
}

pub(crate) fn random<const BYTES: usize>() -> [u8; BYTES] {
    let mut bytes = [0; BYTES];
    aws_lc_rs::rand::fill(&mut bytes).expect("the system has random numbers");
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_gives_its_names_back_and_no_part_of_it_is_hidden_or_too_long() {
        let mut random = fastrand::Rng::with_seed(1);
        let parts = ["..", "/", ".", "%", "é", "\0", "a", "!", HIDING_SUFFIX];
        for _ in 0..2000 {
            let [driver, delivery, name] = [(); 3].map(|()| {
                let count = random.usize(1..8);
                String::from_iter((0..count).map(|_| parts[random.usize(..parts.len())]))
            });
            let item = ItemId {
                delivery: delivery.clone(),
                name,
            };
            assert_eq!(
                names(&fresh_key(&driver, &item, 7, 0)),
                Some((driver.clone(), item))
            );
            let draft = DraftId {
                driver: driver.clone(),
                number: random.u64(..),
            };
            assert_eq!(names(&piece_key(&draft)), None);
            assert_eq!(draft_of(&piece_key(&draft)), Some(draft));
            let delivery = ItemId::from(delivery);
            let key = fresh_key(&driver, &delivery, 7, 0);
            assert_eq!(key.split('/').count(), 4);
            assert!(!key.split('/').any(|it| it.ends_with(HIDING_SUFFIX)));
            let named = under(NAMED, &driver, &delivery);
            assert_eq!(names(&key), Some((driver, delivery)));
            assert_eq!(names(&named), names(&key));
        }
        let longest = "é".repeat(32);
        assert_eq!(
            fresh_key(&longest, &(&longest).into(), 7, 0).len(),
            longest_key().len()
        );
        for key in [trial_key(), longest_key()] {
            assert!(is_trial(&key) && names(&key).is_none());
        }
    }
}
