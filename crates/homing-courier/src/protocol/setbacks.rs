//! The items of a session that a backend has not stored, and that their phone will send again.
//!
//! Items are sent without waiting for earlier receipts. So those behind a setback are deferred, or they
//! would pass it.

use homing::quic::StreamId;
use thin_vec::ThinVec;

use super::{Heading, Refusal};
use crate::Name;

/// Twice as many as our phone has items on their way.
const REMEMBERED: usize = 32;

/// The oldest is first.
#[derive(Debug, Default)]
pub(super) struct Setbacks(ThinVec<Setback>);

#[derive(Debug)]
struct Setback {
    stream: StreamId,
    /// The latest stream at the time. The phone may have opened any later one knowing of this.
    latest: StreamId,
    cause: Cause,
}

/// The refusal that began a run of setbacks, and the delivery that met it.
#[derive(Clone, Debug)]
pub(super) struct Cause {
    pub refusal: Refusal,
    pub delivery: Option<Name>,
}

impl Setbacks {
    pub fn add(&mut self, stream: StreamId, latest: StreamId, cause: Cause) {
        if self.0.len() == REMEMBERED {
            self.0.remove(0);
        }
        self.0.push(Setback {
            stream,
            latest,
            cause,
        });
    }

    /// Why this item must be deferred, if it must.
    pub fn ahead_of(&self, stream: StreamId, heading: &Heading) -> Option<Cause> {
        let ahead = self.0.iter().filter(|it| {
            let was_behind = it.stream.0 < stream.0 && stream.0 <= it.latest.0;
            let is_same_delivery = it.cause.delivery.as_ref() == Some(&heading.id.delivery);
            (was_behind && !heading.passes.contains(&it.stream)
                || heading.follows.contains(&it.stream))
                && it.cause.refusal.holds_back(is_same_delivery)
        });
        let widest = ahead.max_by_key(|it| it.cause.refusal.holds_back(false));
        widest.map(|it| it.cause.clone())
    }
}
