//! The one rule for who may serve.
//!
//! A backend admits drivers once a renewal has brought it every revocation. It passes traffic to
//! services and gateways for a *term* from the start of the latest such renewal. It never guesses why
//! a renewal fails, since an outage and a cut look alike. `journal/one-plain-lease.md` gives the reasons.

use std::collections::BTreeMap;
use std::time::Duration;

use homing_ledger::{Announced, Roll};

use crate::message::BackendId;

/// What this backend's renewals have earned it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Term {
    pub ends: Duration,
    /// When the latest renewal began that found the ledger open.
    pub read_at: Duration,
}

impl Term {
    /// Takes a renewal that has read the revocations to their end. A ledger that is not open may
    /// lack old ones, which only a backend that has read it before can know.
    pub fn renew(
        old: Option<Self>,
        began_at: Duration,
        length: Duration,
        is_open: bool,
    ) -> Option<Self> {
        Some(Self {
            ends: began_at + length,
            read_at: if is_open { began_at } else { old?.read_at },
        })
    }
}

/// By when the terms of lapsed leases end, on this backend's clock. Each is counted from the moment
/// that its lapse was first seen here, which is well after its last renewal began.
#[derive(Default)]
pub struct LapsedTerms(BTreeMap<Announced, Duration>);

impl LapsedTerms {
    pub fn review(&mut self, now: Duration, roll: &Roll) {
        let ends = roll.lapsed.values().filter_map(|lease| {
            let end = self.0.get(&lease.into()).copied();
            Some((
                lease.into(),
                end.unwrap_or(now + Duration::from_micros(lease.term_us?)),
            ))
        });
        self.0 = ends.collect();
    }

    /// The time within which all of these end. `None` if there are none, or if one is of cf46680e, and so has no term.
    pub fn end_within(&self, now: Duration, roll: &Roll, lapsed: &[BackendId]) -> Option<Duration> {
        let end = |it: &BackendId| self.0.get(&roll.lapsed.get(&it.0)?.into());
        let ends: Option<Vec<_>> = lapsed.iter().map(end).collect();
        Some(ends?.into_iter().max()?.saturating_sub(now))
    }
}
