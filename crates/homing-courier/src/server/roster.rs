//! Which drivers have sessions with this backend, and whose tokens are revoked.

use std::collections::HashMap;
use std::sync::Arc;

use super::Visit;
use super::bearer::Bearers;
use super::line::Line;
use super::tunnels::Tunnels;
use crate::Name;

#[derive(Default)]
pub(super) struct Roster {
    /// Each driver's sessions. The newest is last.
    present: HashMap<Name, Vec<(Visit, Arc<Line>)>>,
    /// No session may be listed.
    pub is_closed: bool,
    pub tunnels: Tunnels,
    pub bearers: Bearers,
    /// A driver's tokens are refused if they expire at or before this Unix time.
    revoked: HashMap<Name, u64>,
}

impl Roster {
    pub fn is_revoked(&self, driver: &Name, expiry_s: u64) -> bool {
        (self.revoked.get(driver)).is_some_and(|&until_s| expiry_s <= until_s)
    }

    /// Lists a session, and says whether its token may be used.
    pub fn admit(&mut self, driver: &Name, expiry_s: u64, visit: Visit, line: &Arc<Line>) -> bool {
        if self.is_revoked(driver, expiry_s) {
            return false;
        }
        let sessions = self.present.entry(driver.clone()).or_default();
        sessions.reserve_exact(1);
        sessions.push((visit, line.clone()));
        true
    }

    pub fn close_if_empty(&mut self) -> bool {
        self.is_closed |= self.present.is_empty();
        self.is_closed
    }

    /// Strikes a session off, and says whether it was the driver's last.
    pub fn remove(&mut self, driver: &Name, line: &Arc<Line>) -> bool {
        if let Some(sessions) = self.present.get_mut(driver) {
            sessions.retain(|(_, listed)| !Arc::ptr_eq(listed, line));
            if !sessions.is_empty() {
                return false;
            }
        }
        self.present.remove(driver);
        true
    }

    pub fn sessions(&self, driver: &Name) -> &[(Visit, Arc<Line>)] {
        self.present.get(driver).map_or(&[], Vec::as_slice)
    }

    pub fn lines(&self) -> impl Iterator<Item = &Arc<Line>> {
        self.present.values().flatten().map(|(_, line)| line)
    }

    /// A revoked session stays listed until its task has run, and must not be announced meanwhile.
    pub fn visits(&self) -> impl Iterator<Item = (&Name, Visit)> {
        let drivers = self.present.iter();
        drivers.flat_map(|(driver, all)| {
            all.iter()
                .filter(|(_, line)| !line.is_revoked())
                .map(move |(visit, _)| (driver, *visit))
        })
    }

    /// Only a lift ends a revocation. A clock that says that its tokens have expired may be wrong.
    pub fn revoke(&mut self, driver: &Name, until_s: u64) {
        if until_s == 0 {
            self.revoked.remove(driver);
        } else {
            self.revoked.insert(driver.clone(), until_s);
            self.bearers.revoke(driver, until_s);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lift_ends_a_revocation_however_long_ago_its_time_seems() {
        let mut roster = Roster::default();
        let drivers = Vec::from_iter((0..100).map(|it| it.to_string().parse().unwrap()));
        for driver in &drivers {
            roster.revoke(driver, 1000);
        }
        assert!(drivers.iter().all(|it| roster.is_revoked(it, 1000)));
        for driver in &drivers {
            roster.revoke(driver, 0);
        }
        assert!(roster.revoked.is_empty());
    }
}
