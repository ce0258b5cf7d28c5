//! Whether a folder or bucket is the one that a ledger belongs to. It does no I/O.
//!
//! The label names its ledger. The ledger records the label, when it was written, and the bucket
//! and endpoints that an operator has stated. A copy has the same label, and differs in one of the rest.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::time::{SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use homing_ledger::{Head, LedgerId, Site, State};
use serde::{Deserialize, Serialize};

use crate::Location;

const HEADING: &str = "homing photo store 2";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Label {
    pub ledger: LedgerId,
    /// New at each labelling. The ledger takes no claim under another.
    pub name: String,
}

/// A name begins with its ledger's epoch and a count of the labellings, except in the first release that had a ledger.
pub(crate) fn generation(name: &str) -> [u64; 2] {
    let mut numbers = name.rsplit('-').skip(1).flat_map(str::parse);
    let (count, epoch) = (numbers.next(), numbers.next());
    [epoch, count].map(Option::unwrap_or_default)
}

impl Label {
    /// The label that follows the one that the parts of a ledger know.
    pub(crate) fn next(heads: &[Head]) -> Self {
        let epoch = heads.iter().map(|it| it.epoch).min().unwrap_or(0);
        let counts = heads
            .iter()
            .flat_map(|it| &it.site)
            .map(|it| generation(&it.label)[1]);
        let count = counts.max().unwrap_or(0) + 1;
        Self {
            ledger: heads[0].id,
            name: format!("{epoch}-{count}-{}", crate::layout::fresh_name()),
        }
    }

    /// Whether another ledger with this one's ID wrote the label, or a later state of this one.
    fn outdates(&self, head: &Head) -> bool {
        let [epoch, count] = generation(&self.name);
        let known = head.site.iter().filter(|_| head.state != State::Importing);
        (head.site.is_some() && epoch > head.epoch)
            || known
                .map(|it| generation(&it.label))
                .any(|it| [epoch, count] > it)
    }

    pub fn text(&self) -> String {
        format!("{HEADING}\nledger {}\nlabel {}\n", self.ledger, self.name)
    }

    pub fn parse(text: &[u8]) -> Option<Self> {
        let [HEADING, ledger, name] = Vec::from_iter(str::from_utf8(text).ok()?.lines())[..] else {
            return None;
        };
        Some(Self {
            ledger: ledger.strip_prefix("ledger ")?.parse().ok()?,
            name: name.strip_prefix("label ")?.trim_end().into(),
        })
    }
}

/// What a tool that copies the label does not keep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Written {
    /// Some file systems keep no time of birth, or show it only to some machines.
    at_us: Option<u64>,
    inode: Option<u64>,
    /// A clone keeps the rest. This means nothing to another machine, or after a reboot.
    #[serde(skip)]
    pub device: Option<u64>,
}

impl Written {
    pub fn at(time: SystemTime) -> Self {
        Self {
            at_us: micros(time),
            inode: None,
            device: None,
        }
    }

    pub fn of_file(label: &Metadata) -> Self {
        Self {
            at_us: label.created().ok().and_then(micros),
            inode: Some(label.ino()),
            device: Some(label.dev()),
        }
    }

    pub fn is(self, other: Self) -> bool {
        let agree = |a: Option<u64>, b| a.zip(b).is_none_or(|(a, b)| a == b);
        self.inode == other.inode
            && agree(self.at_us, other.at_us)
            && agree(self.device, other.device)
    }
}

fn micros(time: SystemTime) -> Option<u64> {
    Some(time.duration_since(UNIX_EPOCH).ok()?.as_micros() as u64)
}

/// What a ledger records of the store at `location`. A folder's path is left out, since each
/// machine may mount it elsewhere.
pub(crate) fn site(label: &Label, written: Written, location: &Location) -> Site {
    let endpoints = match location {
        Location::Folder(_) => Vec::new(),
        Location::Bucket(bucket) => vec![bucket.endpoint.trim_end_matches('/').into()],
    };
    Site {
        label: label.name.clone(),
        label_written: serde_json::to_string(&written).expect("it is two numbers"),
        bucket: bucket_of(location).into(),
        endpoints,
    }
}

pub(crate) fn bucket_of(location: &Location) -> &str {
    match location {
        Location::Folder(_) => "",
        Location::Bucket(bucket) => bucket.url.trim_end_matches('/'),
    }
}

/// A store that may give receipts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Accepted {
    pub label: String,
    pub written: Written,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Mismatch {
    #[error("there is no store here: mount it, or make one with `homing photos create`")]
    NoLabel,
    #[error(
        "the store is an earlier release's: stop that release's backends, and run `homing photos create`"
    )]
    EarlierRelease,
    #[error(
        "the store belongs to another ledger, {0}: correct courier.ledger or courier.photos, run `homing photos create` to move a folder's own ledger into an empty database, or run `homing photos recover` if that ledger is lost"
    )]
    OtherLedger(LedgerId),
    #[error(
        "the store is a copy, or has been left for one: name the fleet's store, or run `homing photos create` to make this the store"
    )]
    Copy,
    #[error(
        "the store is a copy, since the backends that serve do not see what this one writes: name the fleet's store, and restart this backend"
    )]
    Unseen,
    #[error(
        "the store is a copy, or has lost its newest photo, {0}: name the fleet's store, or run `homing photos create` to make this the store"
    )]
    Stale(String),
    #[error(
        "this endpoint has not been stated: if it leads to the same bucket and not to a mirror, run `homing photos create` with it"
    )]
    Endpoint,
    #[error("`homing photos create` or `recover` has not finished: wait for it, or run it again")]
    Closed,
    #[error("the ledger has lost something that it had confirmed: run `homing photos recover`")]
    Restored,
    #[error(
        "the ledger is older than the store's label, so it has been replaced or restored: name the fleet's present ledger in courier.ledger. Only if that is lost, run `homing photos recover`"
    )]
    Outdated,
    #[error(
        "this is not the store that {0} names: name the fleet's store, or run `homing photos create` to make this the store"
    )]
    OtherFleet(String),
}

/// The label that was found, if it is of this release.
pub(crate) fn read(found: Option<(Bytes, Written)>) -> Result<(Label, Written), Mismatch> {
    let (text, written) = found.ok_or(Mismatch::NoLabel)?;
    Ok((
        Label::parse(&text).ok_or(Mismatch::EarlierRelease)?,
        written,
    ))
}

/// Judges by one part of the ledger.
pub(crate) fn judge(
    (label, written): &(Label, Written),
    location: &Location,
    head: &Head,
) -> Result<(), Mismatch> {
    if head.id != label.ledger {
        return Err(Mismatch::OtherLedger(label.ledger));
    }
    if label.outdates(head) {
        return Err(Mismatch::Outdated);
    }
    let known = head
        .site
        .as_ref()
        .filter(|_| head.state != State::Importing);
    let known = known.ok_or(Mismatch::Closed)?;
    let here = site(label, *written, location);
    let is_as_written = serde_json::from_str(&known.label_written).is_ok_and(|it| written.is(it));
    if known.label != here.label || known.bucket != here.bucket || !is_as_written {
        return Err(Mismatch::Copy);
    }
    if head.state == State::Restored {
        return Err(Mismatch::Restored);
    }
    let is_stated = here.endpoints.iter().all(|it| known.endpoints.contains(it));
    is_stated.then_some(()).ok_or(Mismatch::Endpoint)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::{Bucket, Credentials};

    fn bucket(url: &str, endpoint: &str) -> Location {
        Location::Bucket(Bucket {
            url: url.into(),
            endpoint: endpoint.into(),
            region: "test".into(),
            credentials: Credentials::Role,
        })
    }

    #[test]
    fn only_the_stated_bucket_with_its_own_label_is_accepted() {
        let (here, then) = (bucket("s3://a", "http://one"), Written::at(UNIX_EPOCH));
        let label = |ledger, name: &str| Label {
            ledger: LedgerId([ledger; 16]),
            name: name.into(),
        };
        let head = Head {
            id: LedgerId([1; 16]),
            part: homing_ledger::Part::WHOLE,
            state: State::Open,
            epoch: 1,
            age: 0,
            site: Some(site(&label(1, "x"), then, &here)),
        };
        let verdict = |ledger, name, written, location: &Location| {
            let found = read(Some((label(ledger, name).text().into(), written)));
            judge(&found.unwrap(), location, &head).err()
        };
        let later = Written::at(UNIX_EPOCH + Duration::from_secs(1));
        let [same, renamed, mirror] = [
            bucket("s3://a/", "http://one/"),
            bucket("s3://b", "http://one"),
            bucket("s3://a", "http://two"),
        ];
        assert_eq!(verdict(1, "x", then, &same), None);
        assert_eq!(verdict(1, "x", later, &here), Some(Mismatch::Copy));
        assert_eq!(verdict(1, "y", then, &here), Some(Mismatch::Copy));
        assert_eq!(verdict(1, "x", then, &renamed), Some(Mismatch::Copy));
        assert_eq!(verdict(1, "x", then, &mirror), Some(Mismatch::Endpoint));
        let other = Mismatch::OtherLedger(LedgerId([2; 16]));
        assert_eq!(verdict(2, "x", then, &here), Some(other));
        let old = read(Some(("claims\n".into(), then)));
        assert_eq!(old, Err(Mismatch::EarlierRelease));
    }
}
