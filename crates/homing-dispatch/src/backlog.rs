//! The updates that wait for a backend's dispatch thread.
//!
//! A dispatcher retries what is not answered in a second or so. If updates waited that long, every
//! answer would come too late, and the retries would keep the queue full for ever. So a long queue
//! drops what is stale, and serves first the updates that the fleet has spent the most on.
//! A dropped update gets no answer, since a refusal would only bring its retry sooner.

use std::collections::VecDeque;
use std::time::Duration;

use crate::message::Push;

/// An update meets up to three backlogs, and should pass them all before it is retried.
pub const STALE: Duration = Duration::from_millis(200);
/// So few updates are no queue. If they are stale, the process was paused.
const FEW: usize = 64;
const MAX_STAGE_BYTES: usize = 16 << 20;

/// What is to be done with an update next. Each stage is served before the following one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Deliver,
    Route,
    New,
}

impl Stage {
    const ALL: [Self; 3] = [Self::Deliver, Self::Route, Self::New];
}

#[derive(Default)]
pub struct Backlog {
    /// By stage, each update with the time that it came, and their weight.
    stages: [(VecDeque<(Duration, Push)>, usize); 3],
    pub dropped: u64,
}

impl Backlog {
    pub fn put(&mut self, now: Duration, stage: Stage, push: Push) {
        let (queue, bytes) = &mut self.stages[stage as usize];
        *bytes += push.weight();
        queue.push_back((now, push));
        self.trim(now, stage);
    }

    pub fn take(&mut self, now: Duration) -> Option<(Stage, Push)> {
        Stage::ALL.into_iter().find_map(|stage| {
            self.trim(now, stage);
            Some((stage, self.pop(stage)?))
        })
    }

    pub fn is_empty(&self) -> bool {
        self.stages.iter().all(|(queue, _)| queue.is_empty())
    }

    pub fn is_short(&self) -> bool {
        self.stages[Stage::New as usize].0.len() < FEW / 4
    }

    fn trim(&mut self, now: Duration, stage: Stage) {
        while let (queue, bytes) = &self.stages[stage as usize]
            && queue.len() > FEW
            && (now - queue[0].0 > STALE || *bytes > MAX_STAGE_BYTES)
        {
            self.pop(stage);
            self.dropped += 1;
        }
    }

    fn pop(&mut self, stage: Stage) -> Option<Push> {
        let (queue, bytes) = &mut self.stages[stage as usize];
        let (_, push) = queue.pop_front()?;
        *bytes -= push.weight();
        Some(push)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn push(sequence: u64, bytes: usize) -> Push {
        Push {
            sequence: Some(sequence),
            body: vec![0; bytes].into(),
            ..Push::default()
        }
    }

    /// Each millisecond brings three updates, and the thread can do twelve stages, or four updates.
    /// It stalls for three seconds. The dispatcher gives up on each try after a second, and tries again.
    #[test]
    fn retries_after_a_stall_die_down() {
        let (mut backlog, mut awaited, mut tries) = (Backlog::default(), BTreeMap::new(), 0..);
        for ms in 0..20_000 {
            let (now, mut wanted) = (MS * ms, 3);
            while let Some(oldest) = awaited.first_entry()
                && ms - oldest.get() >= 1000
            {
                oldest.remove();
                wanted += 1;
            }
            for number in tries.by_ref().take(wanted) {
                awaited.insert(number, ms);
                backlog.put(now, Stage::New, push(number, 0));
            }
            for _ in (0..12).filter(|_| !(1000..4000).contains(&ms)) {
                match backlog.take(now) {
                    Some((Stage::New, push)) => backlog.put(now, Stage::Route, push),
                    Some((Stage::Route, push)) => backlog.put(now, Stage::Deliver, push),
                    Some((Stage::Deliver, push)) => _ = awaited.remove(&push.sequence.unwrap()),
                    None => {}
                }
            }
        }
        assert_eq!(awaited.len(), 0);
    }

    #[test]
    fn a_pause_drops_none_of_a_few_updates_and_a_flood_is_bounded() {
        for (count, least_kept) in [(FEW, FEW), (2000, 200)] {
            let mut backlog = Backlog::default();
            (0..count).for_each(|_| backlog.put(MS, Stage::New, push(0, 65_536)));
            let later = if count == FEW { 10 * STALE } else { MS };
            let kept = std::iter::from_fn(|| backlog.take(later)).count();
            assert!(kept >= least_kept && kept * 65_536 <= MAX_STAGE_BYTES);
            assert_eq!(kept + backlog.dropped as usize, count);
        }
    }
}
