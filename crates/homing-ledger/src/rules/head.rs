//! What a ledger is, which store it belongs to, and whether it gives receipts.

use std::fmt;
use std::str::FromStr;

use super::FORMAT;
use crate::script::{Operation, Results, Script, fingerprint, sql};

/// Picked at random when a ledger is created, and shared by its parts. Its text is 32 hex digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LedgerId(pub [u8; 16]);

impl fmt::Display for LedgerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl FromStr for LedgerId {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

/// One of the databases that a ledger is split into. Part 0 also has the leases and the whole list
/// of revocations.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    pub index: usize,
    pub of: usize,
}

impl Part {
    pub const WHOLE: Self = Self { index: 0, of: 1 };

    /// The part that has this driver's photos.
    pub fn of_driver(driver: &str, of: usize) -> Self {
        Self::of_fingerprint(&fingerprint(driver), of)
    }

    pub(crate) fn of_fingerprint(id: &[u8; 16], of: usize) -> Self {
        let index = usize::from(u16::from_be_bytes([id[0], id[1]])) % of;
        Self { index, of }
    }
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "part {} of {}", self.index + 1, self.of)
    }
}

/// Only an open ledger gives receipts. Everything else works in every state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// It is new, or an older store's photos and revocations are still being imported.
    Importing = 0,
    Open = 1,
    /// It was found to lack something that it had confirmed. [`AcceptLoss`] ends this.
    Restored = 2,
}

impl State {
    pub(crate) fn from_column(state: i64) -> Self {
        match state {
            0 => Self::Importing,
            1 => Self::Open,
            _ => Self::Restored,
        }
    }
}

/// The store that a ledger belongs to. The ledger only compares `label`, with that of each claim.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Site {
    pub label: String,
    /// When the store says that the label was written, and its latest mark. A copy differs in one or the other.
    pub label_written: String,
    pub bucket: String,
    /// None may hold a line break.
    pub endpoints: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Head {
    pub id: LedgerId,
    pub part: Part,
    pub state: State,
    /// Starts at 1, and rises with each [`AcceptLoss`]. Numbers may be used again in a new epoch.
    pub epoch: u64,
    /// Goes into each new key, by [`key_ending`](crate::key_ending).
    pub age: u64,
    /// `None` until [`SetSite`].
    pub site: Option<Site>,
}

#[derive(Clone, Copy, Debug)]
pub struct ReadHead;

impl Operation for ReadHead {
    type Output = Head;

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "SELECT id, part, parts, state, epoch, age, label, label_written, bucket, endpoints FROM head"
        );
    }

    fn read(&self, results: &mut Results) -> Head {
        let mut row = results.one();
        Head {
            id: LedgerId(row.bytes().try_into().unwrap_or_default()),
            part: Part {
                index: row.count() as usize,
                of: row.count() as usize,
            },
            state: State::from_column(row.int()),
            epoch: row.count(),
            age: row.count(),
            site: Some(Site {
                label: row.text(),
                label_written: row.text(),
                bucket: row.text(),
                endpoints: row.text().lines().map(str::to_owned).collect(),
            })
            .filter(|site| !site.label.is_empty()),
        }
    }
}

/// Fills the head of a new schema.
pub(crate) fn found(id: LedgerId, part: Part) -> Script {
    let mut script = Script::default();
    sql!(
        script,
        "INSERT INTO head (format, id, part, parts, label, label_written, bucket, endpoints)
         VALUES (:format, :id, :part, :parts, :none, :none, :none, :none)",
        "INSERT INTO relay (note) VALUES (:none)",
        format = FORMAT,
        id = &id.0[..],
        part = part.index as u64,
        parts = part.of as u64,
        none = &b""[..],
    );
    script
}

/// Records the store. Claims that name another label are refused from then on. Run it on every part.
#[derive(Clone, Debug)]
pub struct SetSite(pub Site);

impl Operation for SetSite {
    type Output = ();

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "UPDATE head SET label = :label, label_written = :written, bucket = :bucket, endpoints = :endpoints",
            label = &self.0.label,
            written = &self.0.label_written,
            bucket = &self.0.bucket,
            endpoints = &self.0.endpoints.join("\n"),
        );
    }

    fn read(&self, _: &mut Results) {}
}

/// Changes the state, unless it is [`State::Restored`], and gives the state that then holds. Run it
/// on every part.
#[derive(Clone, Copy, Debug)]
pub struct SetState(pub State);

impl Operation for SetState {
    type Output = State;

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "UPDATE head SET state = CASE WHEN state = 2 THEN 2 ELSE :state END RETURNING state",
            state = self.0 as i64,
        );
    }

    fn read(&self, results: &mut Results) -> State {
        State::from_column(results.one().int())
    }
}

/// Accepts a restored ledger as it is. It starts a new epoch, which it gives, in the state
/// [`State::Importing`]. Import what the bucket still has, and then open the ledger.
#[derive(Clone, Copy, Debug)]
pub struct AcceptLoss;

impl Operation for AcceptLoss {
    type Output = u64;

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "UPDATE leases SET applied = 0",
            // The clock keeps two restores of one backup from getting the same epoch.
            "UPDATE head SET state = 0,
                 epoch = CASE WHEN :now / 1000000 > epoch THEN :now / 1000000 ELSE epoch + 1 END
             RETURNING epoch",
        );
    }

    fn read(&self, results: &mut Results) -> u64 {
        results.one().count()
    }
}
