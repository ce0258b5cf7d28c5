//! The latest packets that were taken for lost, in case they were only overtaken.

use crate::Time;
use crate::frame::Ack;

const MAX_SUSPECTS: usize = 32;
/// A packet that has not been acknowledged by now never will be.
const LIFETIME: u64 = 2_000_000;

#[derive(Debug, Default)]
pub(super) struct Suspects(Vec<Suspect>);

#[derive(Debug)]
struct Suspect {
    number: u64,
    sent: Time,
    /// It has been lost since the last cut of the window, or caused that.
    is_behind_cut: bool,
}

/// What an acknowledgement of suspects shows.
pub(super) struct Reordering {
    /// The longest that one of them took.
    pub took: u64,
    /// Every loss behind the last cut was false.
    pub clears_cut: bool,
}

impl Suspects {
    pub fn push(&mut self, number: u64, sent: Time, caused_cut: bool) {
        if caused_cut {
            self.0.iter_mut().for_each(|it| it.is_behind_cut = false);
        }
        if self.0.len() == MAX_SUSPECTS {
            self.0.pop();
        }
        self.0.push(Suspect {
            number,
            sent,
            is_behind_cut: true,
        });
    }

    pub fn on_ack(&mut self, now: Time, ack: &Ack<'_>) -> Option<Reordering> {
        self.0.first()?;
        let (mut earliest, mut was_behind_cut) = (None, false);
        for range in ack.ranges() {
            let first = self.0.partition_point(|it| it.number < *range.start());
            let after = self.0.partition_point(|it| it.number <= *range.end());
            for suspect in self.0.drain(first..after) {
                earliest = Some(earliest.unwrap_or(Time::NEVER).min(suspect.sent));
                was_behind_cut |= suspect.is_behind_cut;
            }
        }
        let clears_cut = was_behind_cut && !self.0.iter().any(|it| it.is_behind_cut);
        self.0.retain(|it| now < it.sent.after(LIFETIME));
        if self.0.is_empty() {
            self.0 = Vec::new();
        }
        let took = now.micros_since(earliest?);
        Some(Reordering { took, clears_cut })
    }

    #[cfg(feature = "server")]
    pub fn allocated(&self) -> usize {
        self.0.capacity() * size_of::<Suspect>()
    }
}
