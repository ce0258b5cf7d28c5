//! Single challenges that a dialer has a silent session send, before it gives that session up.

use super::super::{ClientPaths, Leg, MAX_TRIALS, Path};
use super::{Overdue, QUICK_PORTS};
use crate::paths::Context;
use crate::paths::width::Width;

/// A last search takes this many new ports at a time.
const LAST_PORTS: usize = 9;

impl ClientPaths {
    /// Challenges once from this port, which another session has found to work. Returns false if
    /// no ID can be spared for it.
    pub fn check_by(&mut self, path: Path, local: u32, context: &mut Context<'_>) -> bool {
        (self.trials).retain(|trial| trial.id.is_some() || trial.local != local);
        // The oldest further port is the first to be given up, so this one goes to the back.
        self.trials.sort_by_key(|trial| trial.local == local);
        let legs = [&mut self.active, &mut self.next, &mut self.standby].into_iter();
        if let Some(leg) = (legs.flatten().chain(&mut self.trials)).find(|leg| leg.local == local) {
            leg.challenge_by(context.now);
            leg.is_called_off = false;
            return leg.id.is_some();
        }
        // The IDs that other ports must leave are kept for finding a way that works, and this is one.
        let affordable = self.may_move && context.ids.spare() > 0;
        if affordable {
            if self.trials.len() >= MAX_TRIALS {
                self.trials.remove(0).abandon(context);
            }
            self.open_trial(Leg::new(context.now, path, local), context);
        }
        affordable
    }

    /// Challenges from the ports of this path whose turn it is, since they lead to other balancers.
    pub fn check_further_ports(&mut self, path: Path, context: &mut Context<'_>) {
        let (since, width) = (context.now, Width::default());
        self.try_ports(QUICK_PORTS, Overdue { path, since, width }, context);
    }

    /// Challenges from new ports of this path, even with the IDs that are kept for moves. A session
    /// that is about to be closed has no better use for them.
    pub fn check_last_ports(&mut self, path: Path, context: &mut Context<'_>) {
        for _ in (0..LAST_PORTS).filter(|_| path.has_ports) {
            context.ids.is_reserve_spent |= self.check_by(path, self.fresh_port(path), context);
        }
    }
}
