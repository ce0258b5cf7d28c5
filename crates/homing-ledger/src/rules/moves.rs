//! What a move or a recovery needs of a ledger, besides copying [its tables](super::tables).

use super::items::Extras;
use super::{FIRST_FORMAT, FORMAT};
use crate::script::{Operation, Results, Script, Value, fingerprint, sql, wide};
use crate::{EventPage, LedgerId};

impl LedgerId {
    /// An ID for the ledger that this one moves into. It is never taken for this one, but names it.
    pub fn successor(self) -> Self {
        let mut id: [u8; 16] = crate::database::random();
        id[..8].copy_from_slice(&fingerprint(&self.to_string())[..8]);
        Self(id)
    }

    pub fn succeeds(self, earlier: Self) -> bool {
        self.0[..8] == fingerprint(&earlier.to_string())[..8]
    }
}

/// Makes a SQLite ledger refuse all that must last, even from a backend of an earlier release, or ends that.
#[derive(Clone, Copy, Debug)]
pub struct Seal(pub bool);

impl Operation for Seal {
    type Output = ();

    fn write(&self, script: &mut Script) {
        match self.0 {
            true => sql!(
                script,
                "CREATE TRIGGER IF NOT EXISTS sealed BEFORE INSERT ON witnesses
                 BEGIN SELECT RAISE(ABORT, 'it is closed for a move. Finish that, and name the new ledger'); END",
                "UPDATE head SET state = 0 WHERE state = 1",
            ),
            false => sql!(script, "DROP TRIGGER IF EXISTS sealed"),
        }
    }

    fn read(&self, _: &mut Results) {}
}

/// Asks whether a SQLite ledger has a [`Seal`].
#[derive(Clone, Copy, Debug)]
pub struct IsSealed;

impl Operation for IsSealed {
    type Output = bool;

    fn write(&self, script: &mut Script) {
        sql!(script, "SELECT 1 FROM sqlite_schema WHERE name = 'sealed'");
    }

    fn read(&self, results: &mut Results) -> bool {
        results.optional().is_some()
    }
}

/// Makes a ledger that replaces a lost one count its first event as trimmed, so that followers learn of the gap.
#[derive(Clone, Copy, Debug)]
pub struct LoseEvents;

impl Operation for LoseEvents {
    type Output = ();

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "UPDATE relay SET trimmed = 1, published = 1, numbered = 1 WHERE numbered = 0"
        );
    }

    fn read(&self, _: &mut Results) {}
}

/// Takes the filling of a part over from any other command, unless that is `done` or a store has used the part.
/// Until there is a label, its time's column holds the token. Gives `true` if it did.
pub(crate) struct TakeCopy<'a> {
    pub token: &'a String,
    pub done: &'a String,
}

impl Operation for TakeCopy<'_> {
    type Output = bool;

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "UPDATE head SET label_written = :token WHERE length(label) = 0 AND label_written <> :done RETURNING 1",
            token = self.token,
            done = self.done,
        );
    }

    fn read(&self, results: &mut Results) -> bool {
        results.optional().is_some()
    }
}

/// Fails its transaction, by writing a null, if another command has [taken over](TakeCopy).
pub(crate) struct HoldCopy<'a> {
    pub token: &'a String,
    pub then: &'a String,
}

impl Operation for HoldCopy<'_> {
    type Output = ();

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "UPDATE head SET label_written = CASE WHEN label_written = :token THEN :next END",
            token = self.token,
            next = self.then,
        );
    }

    fn read(&self, _: &mut Results) {}
}

/// Gives a part that a move has filled the format of its source, whose rows may be those of the release before.
pub(crate) struct InheritFormat {
    pub is_finished: bool,
}

impl Operation for InheritFormat {
    type Output = ();

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "UPDATE head SET format = :format",
            "UPDATE migrations SET finished = :is_finished",
            format = if self.is_finished {
                FORMAT
            } else {
                FIRST_FORMAT
            },
            is_finished = self.is_finished,
        );
    }

    fn read(&self, _: &mut Results) {}
}

/// Raises a head's counters to another's.
pub(crate) struct Inherit {
    pub epoch: u64,
    pub age: u64,
    /// It is 0 until a backend has held a lease.
    pub roll: u64,
    pub revision: u64,
}

impl Operation for Inherit {
    type Output = ();

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "UPDATE head SET epoch = :epoch WHERE epoch < :epoch",
            "UPDATE head SET age = :age WHERE age < :age",
            "UPDATE head SET roll = :roll WHERE roll < :roll",
            "UPDATE head SET revision = :revision WHERE revision < :revision",
            // A move gives the source's row to the first part alone.
            "INSERT INTO relay (note) SELECT :none WHERE NOT EXISTS (SELECT 1 FROM relay)",
            none = &b""[..],
            epoch = self.epoch,
            age = self.age,
            roll = self.roll,
            revision = self.revision,
        );
    }

    fn read(&self, _: &mut Results) {}
}

pub(crate) struct ReadCounters;

impl Operation for ReadCounters {
    type Output = Inherit;

    fn write(&self, script: &mut Script) {
        sql!(script, "SELECT epoch, age, roll, revision FROM head");
    }

    fn read(&self, results: &mut Results) -> Inherit {
        let mut row = results.one();
        Inherit {
            epoch: row.count(),
            age: row.count(),
            roll: row.count(),
            revision: row.count(),
        }
    }
}

/// Appends a page of another ledger's events with their numbers, unless this part has had a relay or its last
/// event is not `after`. Each takes the place of its photo's waiting event. Gives `true` if it did.
pub(crate) struct AdoptEvents<'a> {
    pub after: u64,
    pub page: &'a EventPage,
}

impl Operation for AdoptEvents<'_> {
    type Output = bool;

    fn write(&self, script: &mut Script) {
        let EventPage { events, cursor } = self.page;
        sql!(script, "UPDATE relay SET numbered = numbered");
        for event in events {
            // An earlier release's photo gets another key when it is imported, and so does one whose key was cleared here.
            sql!(
                script,
                "INSERT INTO events (number, epoch, pending_id, backend_number,
                                     driver, delivery, digest, bytes, object, at_us, backend, note)
                 SELECT :number, :epoch, 0, :count, :driver, :delivery, :digest, :bytes,
                        coalesce((SELECT object FROM photos WHERE driver = :driver AND delivery = :delivery
                                  AND at_us + 0 = :at AND (:is_plain = 1 OR EXISTS (
                                      SELECT 1 FROM barred WHERE id = :key_id AND until_age < :never))), :key), :at, :backend, :note
                 FROM relay WHERE version = 0 AND numbered = :after",
                number = event.number,
                epoch = event.epoch,
                count = event.backend_number,
                driver = &event.driver,
                delivery = &event.item,
                digest = event.digest.as_ref().map_or(&[][..], |digest| digest),
                bytes = event.bytes,
                key = &event.key,
                key_id = &fingerprint(&event.key)[..],
                never = super::bars::NEVER,
                is_plain = !event.key.contains('.'),
                at = event.at_us,
                backend = wide(event.origin.backend),
                note = &event.origin.note[..],
                after = self.after,
            );
        }
        let last = events.last().map_or(cursor.numbered, |it| it.number);
        sql!(
            script,
            "INSERT INTO origins (backend, numbered)
             SELECT backend, max(backend_number) FROM events WHERE number > (SELECT numbered FROM relay) GROUP BY backend
             ON CONFLICT (backend) DO UPDATE SET numbered = excluded.numbered",
            "DELETE FROM pending WHERE object IN (SELECT object FROM events WHERE number > (SELECT numbered FROM relay))",
            "UPDATE relay SET numbered = :last, note = :note,
                 published = CASE WHEN :published > published THEN :published ELSE published END,
                 trimmed = CASE WHEN :trimmed > trimmed THEN :trimmed ELSE trimmed END
             WHERE version = 0 AND numbered = :after RETURNING 1",
            "DELETE FROM events WHERE number <= (SELECT trimmed FROM relay)",
            last = last,
            // The note may call later numbers published.
            note = if last == cursor.numbered { &cursor.note[..] } else { &[] },
            published = cursor.published.min(last),
            trimmed = cursor.trimmed,
            after = self.after,
        );
    }

    fn read(&self, results: &mut Results) -> bool {
        results.optional().is_some()
    }
}

/// Looks at the last receipts up to a time. Gives the time of the last one that came with its headers, and so
/// was not rebuilt from the store, or else a time from which to look on. Both are 0 if there is none.
pub(crate) struct LastReceipts {
    pub before_us: u64,
}

impl Operation for LastReceipts {
    type Output = (u64, u64);

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "SELECT coalesce(max(CASE WHEN extras <> :unknown THEN at_us END), 0), coalesce(min(at_us), 0)
             FROM (SELECT at_us, extras FROM photos WHERE at_us >= 0 AND at_us < :before ORDER BY at_us DESC LIMIT 10000) AS latest",
            unknown = Extras::column(None),
            before = self.before_us,
        );
    }

    fn read(&self, results: &mut Results) -> (u64, u64) {
        let mut row = results.one();
        (row.count(), row.count())
    }
}

/// Beside a kept update that came before a move was final, a row whose driver has this ending names its source.
const BORROWED: &[u8] = b"moved";

/// The note for a row of `kept`, if that is an update. It expires with it.
pub(crate) fn note_of_loan(row: &[Value], source: LedgerId) -> Option<Vec<Value>> {
    let [Value::Bytes(driver), slot, sequence, _, _, expiry] = row else {
        return None;
    };
    (driver.len() == 16).then(|| {
        let (shelf, source) = (
            Value::Bytes([driver, BORROWED].concat()),
            source.0[..].into(),
        );
        vec![
            shelf,
            slot.clone(),
            sequence.clone(),
            false.into(),
            source,
            expiry.clone(),
        ]
    })
}

/// Deletes a [note](note_of_loan) and its update.
pub(crate) struct EndLoan(Vec<u8>, Value, Value);

impl EndLoan {
    pub fn of(row: &[Value], source: LedgerId) -> Option<Self> {
        let [
            Value::Bytes(shelf),
            slot,
            sequence,
            _,
            Value::Bytes(lender),
            _,
        ] = row
        else {
            return None;
        };
        let driver = shelf
            .strip_suffix(BORROWED)
            .filter(|_| *lender == source.0)?;
        Some(Self(driver.into(), slot.clone(), sequence.clone()))
    }
}

impl Operation for EndLoan {
    type Output = ();

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "DELETE FROM kept WHERE driver IN (:driver, :shelf) AND slot = :slot AND sequence = :sequence",
            driver = &self.0[..],
            shelf = Value::Bytes([&self.0, BORROWED].concat()),
            slot = self.1.clone(),
            sequence = self.2.clone(),
        );
    }

    fn read(&self, _: &mut Results) {}
}
