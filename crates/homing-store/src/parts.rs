//! What a process knows of each part of its ledger. A part's trouble stops only its own drivers.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use futures_util::future::join_all;
use homing_ledger::{Date, Error, Head, Part, ReadDate, ReadHead};
use parking_lot::Mutex;

use crate::health::{Cause, Trouble};
use crate::store::Inner;
use crate::tools::micros;

/// A ledger refuses keys that were made for its age of an hour ago.
const AGE_LASTS: Duration = Duration::from_secs(60);
/// Only a claim shows whether a database has room. A phone that waits tries again sooner than this.
const FULL_LASTS: Duration = Duration::from_secs(90);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Needs {
    EveryPart,
    /// Each claim is checked against the label by its own part.
    FirstPart,
}

#[derive(Debug)]
pub(crate) struct Parts(Mutex<Vec<Known>>);

#[derive(Clone, Debug, Default)]
struct Known {
    reading: Option<Result<Reading, Error>>,
    full: Option<(Instant, Trouble)>,
}

impl Known {
    fn trouble(&self) -> Option<Trouble> {
        match (&self.reading, &self.full) {
            (Some(Err(error)), _) => Some(error.clone().into()),
            (_, Some((at, trouble))) if at.elapsed() < FULL_LASTS => Some(trouble.clone()),
            _ => None,
        }
    }
}

/// A part's age and clock, as they were between two moments.
#[derive(Clone, Copy, Debug)]
struct Reading {
    age: u64,
    date: Date,
    asked: Instant,
    answered: Instant,
}

impl Parts {
    pub fn new(count: usize) -> Self {
        Self(Mutex::new(vec![Known::default(); count]))
    }

    /// Why some drivers can get no receipt.
    pub fn trouble(&self) -> Option<Trouble> {
        self.0.lock().iter().find_map(Known::trouble)
    }

    /// Takes the outcome of a claim that needed a new row.
    pub fn note_claim(&self, part: usize, error: Option<String>) {
        match error {
            Some(error) if !error.contains(homing_ledger::DISK_IS_FULL) => {}
            full => {
                self.0.lock()[part].full = full.map(|it| (Instant::now(), Cause::Full.because(it)))
            }
        }
    }

    /// Whether a later part gave no answer when it was last read.
    pub fn is_away(&self, part: usize) -> bool {
        part > 0 && self.reading(part).is_none()
    }

    fn reading(&self, part: usize) -> Option<Reading> {
        self.0.lock()[part].reading.as_ref()?.as_ref().ok().copied()
    }
}

impl Inner {
    /// Whether the store is in trouble, or this driver's part of the ledger.
    pub fn is_troubled_for(&self, driver: &str) -> bool {
        let part = Part::of_driver(driver, self.ledger.parts()).index;
        let is_any = self.health.trouble.borrow().is_some();
        is_any
            && (!self.health.is_a_parts_trouble.load(Relaxed)
                || self.parts.0.lock()[part].trouble().is_some())
    }

    /// A part's age, and the time for a key. This machine's clock serves as far as the ledger's bears it out.
    pub async fn age_and_time(&self, part: usize) -> Result<(u64, u64), Error> {
        let reading = match self.parts.reading(part) {
            Some(it) if it.answered.elapsed() < AGE_LASTS => it,
            _ => self.read_part(part).await?.1,
        };
        let [least, most] = [reading.answered, reading.asked]
            .map(|it| reading.date.clock_us + it.elapsed().as_micros() as u64);
        let clock_us = micros(SystemTime::now()).max(least).min(most);
        let elapsed_us = reading.answered.elapsed().as_micros() as u64;
        Ok((reading.age, clock_us.max(reading.date.least_us(elapsed_us))))
    }

    /// The heads of the parts that answer.
    pub async fn heads(&self, needs: Needs) -> Result<Vec<Head>, Error> {
        let parts = join_all((0..self.ledger.parts()).map(|part| self.read_part(part))).await;
        let mut heads = Vec::new();
        for part in parts {
            match part {
                Err(Error::Unknown(_) | Error::Unavailable(_))
                    if needs == Needs::FirstPart && !heads.is_empty() => {}
                read => heads.push(read?.0),
            }
        }
        Ok(heads)
    }

    async fn read_part(&self, part: usize) -> Result<(Head, Reading), Error> {
        let read = async {
            // It may have been restored while this process could not see it.
            if self.parts.is_away(part) {
                self.close_if_behind(part).await?;
            }
            let asked = Instant::now();
            let (head, date) = self.ledger.run_on(part, &(ReadHead, ReadDate)).await?;
            let (age, answered) = (head.age, Instant::now());
            Ok((
                head,
                Reading {
                    age,
                    date,
                    asked,
                    answered,
                },
            ))
        };
        let read: Result<_, Error> = read.await;
        self.parts.0.lock()[part].reading = Some(read.clone().map(|it| it.1));
        read
    }
}
