//! P11: the work that gets done during the overload that a scenario declares, and afterwards.

use std::time::Duration;

use super::results::Work;
use super::{Promise, Results};
use crate::scenario::{Overload, WorkKind};

/// One slow handover in a second may be the radio's doing.
const SLOW_BY_CHANCE: u64 = 1;

impl Results {
    /// Call it once, on the merged results of a whole run.
    pub fn judge_overload(&mut self, overload: &Overload) {
        let [from, until, normal] =
            [overload.from, overload.until, overload.normal_by].map(|it| it.as_secs() as usize);
        let seconds = self.work.get(&overload.group).cloned().unwrap_or_default();
        let done = |at: usize| seconds.get(at).map_or(0, |it| overload.work.of(it));
        let least = u64::from(overload.least);
        let mean = (from..until).map(done).sum::<u64>() / (until - from) as u64;
        self.check(Promise::P11, overload.until, mean >= least, || {
            format!("{mean} a second got done past capacity, and {least} should have")
        });
        let is_slow = |it: &Work| it.slow_handovers > SLOW_BY_CHANCE;
        let others = self.work.iter().filter(|it| *it.0 != overload.group);
        let slow: Vec<_> = (others.flat_map(|(_, seconds)| seconds.iter().enumerate()))
            .map(|(at, work)| (at, is_slow(work)))
            .collect();
        let time = |at: usize| Duration::from_secs(at as u64);
        for at in from..until {
            self.check(Promise::P11, time(at), 2 * done(at) >= least, || {
                format!("only {} got done in one second past capacity", done(at))
            });
        }
        // Photos and new sessions must wait before anyone's moves do.
        let waits_first = matches!(overload.work, WorkKind::Photos | WorkKind::Sessions);
        let first_judged = if waits_first { from } else { normal };
        for (at, is_slow) in slow.into_iter().filter(|it| it.0 >= first_judged) {
            self.check(Promise::P11, time(at), !is_slow, || match at < normal {
                true => {
                    "other phones' moves were slow, though lesser work could have waited".into()
                }
                false => "other phones' moves were still slow after the overload".into(),
            });
        }
    }
}

impl WorkKind {
    fn of(self, work: &Work) -> u64 {
        match self {
            Self::Sessions => work.sessions,
            Self::Photos => work.photos,
            Self::Pings => work.pings,
            Self::Handovers => work.handovers,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of an overload from second 1 to 4, which should be over by second 5.
    fn violations(work: WorkKind, done: [u64; 3], slow_at: usize) -> u64 {
        let load = [0].into_iter().chain(done).map(|done| Work {
            photos: done,
            handovers: done,
            ..Work::default()
        });
        let others = (0..7).map(|at| Work {
            slow_handovers: 1 + u64::from(at == slow_at),
            ..Work::default()
        });
        let mut results = Results {
            work: [(0, load.collect()), (1, others.collect())].into(),
            ..Results::default()
        };
        let [from, until, normal_by] = [1, 4, 5].map(Duration::from_secs);
        results.judge_overload(&Overload {
            group: 0,
            work,
            least: 90,
            from,
            until,
            normal_by,
        });
        results.verdict(Promise::P11).violations
    }

    #[test]
    fn too_little_work_a_lull_a_wrong_order_and_late_recovery_are_each_caught() {
        assert_eq!(violations(WorkKind::Handovers, [80, 90, 100], 4), 0);
        assert_eq!(violations(WorkKind::Handovers, [80, 90, 90], 4), 1);
        assert_eq!(violations(WorkKind::Handovers, [40, 130, 100], 4), 1);
        assert_eq!(violations(WorkKind::Handovers, [80, 90, 100], 5), 1);
        assert_eq!(violations(WorkKind::Photos, [80, 90, 100], 2), 1);
    }
}
