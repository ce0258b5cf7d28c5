//! Lets a far phone's pings pass those of a busy one with the same name. It does no I/O.
//!
//! A session that [keeps being overtaken](super::fence) claims its driver's turn, and tells every
//! backend. Until the claim ends, they leave that driver's other sessions' pings on their phones.
//! The order never rests on this, so a claim that is lost, late or a dead run's only costs time.

use std::collections::HashMap;
use std::time::Duration;

use homing_courier::Name;
use serde::{Deserialize, Serialize};

/// A turn lasts for two of its phone's round trips, and this much for saving what then comes.
const MARGIN: Duration = Duration::from_millis(250);
const LONGEST: Duration = Duration::from_secs(8);
const MAX_TURNS: usize = 4096;

#[derive(Deserialize, Serialize)]
pub struct Claim {
    driver: String,
    session: String,
    round_trip_ms: u32,
}

/// The session that has each driver's turn, and until when.
#[derive(Default)]
pub struct Turns(HashMap<String, (String, Duration)>);

impl Claim {
    pub fn new(driver: &Name, session: String, round_trip: Duration) -> Self {
        Self {
            driver: driver.as_str().into(),
            session,
            round_trip_ms: round_trip.min(LONGEST).as_millis() as u32,
        }
    }
}

impl Turns {
    /// Of two claims that cross, every backend keeps the same one.
    pub fn hear(&mut self, now: Duration, claim: Claim) {
        self.0.retain(|_, it| now < it.1);
        let is_granted = match self.0.get(&claim.driver) {
            Some((holder, _)) => claim.session <= *holder,
            None => self.0.len() < MAX_TURNS,
        };
        if is_granted {
            let length = 2 * Duration::from_millis(claim.round_trip_ms.into()) + MARGIN;
            (self.0).insert(claim.driver, (claim.session, now + length.min(LONGEST)));
        }
    }

    /// The session that has the driver's turn, if any has.
    pub fn holder(&self, now: Duration, driver: &Name) -> Option<&str> {
        let (session, until) = self.0.get(driver.as_str())?;
        (now < *until).then_some(session)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn claims_that_cross_have_one_winner_whose_turn_ends() {
        let (ann, ms) = ("ann".parse().unwrap(), Duration::from_millis);
        for sessions in [["a", "b"], ["b", "a"]] {
            let mut turns = Turns::default();
            for session in sessions {
                turns.hear(ms(0), Claim::new(&ann, session.into(), ms(100)));
            }
            assert_eq!(turns.holder(ms(449), &ann), Some("a"));
            assert_eq!(turns.holder(ms(450), &ann), None);
            turns.hear(ms(450), Claim::new(&ann, "b".into(), Duration::MAX));
            assert_eq!(turns.holder(ms(8449), &ann), Some("b"));
            assert_eq!(turns.holder(ms(8450), &ann), None);
        }
    }
}
