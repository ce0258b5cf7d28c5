//! Gives a backend's sessions to as few of its workers as can serve them.
//!
//! A worker with a few thousand sessions spends half of its time on waking up. So the workers that
//! are in use take the whole backend's weight, and the others have none. See `journal/fewer-workers.md`.

use std::time::Duration;

use homing_quic::Time;

use super::Worker;

/// So few sessions cost little anywhere, and each may be a heavy one. Packing begins at twice as many.
const FEW: usize = 500;
/// A worker that is short of CPU for this long doubles the workers in use.
const PRESSED_FOR: Duration = Duration::from_millis(500);
/// Fewer workers must have been enough for this long before any is let go, since its sessions must move.
const CALM: Duration = Duration::from_secs(600);

/// One for a backend.
#[derive(Default)]
pub(super) struct Packing {
    /// This follows the backend's share, which no move changes. What it holds falls as it packs.
    is_on: bool,
    /// The first so many workers are in use.
    in_use: usize,
    /// When that many were last needed.
    needed: Time,
    doubled: Time,
}

impl Packing {
    /// Gives how many of the `workers` take sessions. `pressed` is when one began to be short of CPU.
    fn review(&mut self, now: Time, workers: usize, need: usize, pressed: Option<Time>) -> usize {
        if pressed.is_some_and(|since| now - since.max(self.doubled) >= PRESSED_FOR) {
            (self.in_use, self.needed, self.doubled) = (2 * self.in_use, now, now);
        }
        if need >= self.in_use || now - self.needed >= CALM {
            (self.in_use, self.needed) = (need, now);
        }
        self.in_use = self.in_use.clamp(1, workers);
        self.in_use
    }
}

/// One worker's part in it.
#[derive(Default)]
pub(super) struct Part {
    pressed: Option<Time>,
    /// Its weight is multiplied by the first, and divided by the second.
    scale: Option<(usize, usize)>,
}

impl Worker {
    pub(super) fn weight(&self) -> u16 {
        let (times, over) = self.part.scale.unwrap_or((1, 1));
        let weight = usize::from(self.config.weight) * times / over;
        weight.try_into().unwrap_or(u16::MAX)
    }

    pub(super) fn review_packing(&mut self, now: Time) {
        let Some(fill) = self.config.sessions_a_worker else {
            return;
        };
        let is_pressed = self.listener.load() != homing_quic::Load::Normal;
        let pressed = is_pressed.then(|| self.part.pressed.unwrap_or(now));
        let fill = fill.get().min(self.server.max_sessions.div_ceil(2).max(1));
        let mut heartbeat = self.heartbeat();
        let workers = usize::from(heartbeat.worker_count());
        let weight = usize::from(self.config.weight) * workers;
        let share = (heartbeat.sharing_pool(now))
            .map(|pool| pool.share(weight as u64).min(pool.sessions.into()) as usize);
        let sessions = heartbeat.sessions().max(share.unwrap_or(0));
        // The weights of those in use must fit in their field.
        let by_weight = weight.div_ceil(u16::MAX.into());
        let need = sessions.div_ceil(fill).max(by_weight);
        let packing = &mut heartbeat.packing;
        let in_use = packing.review(now, workers, need, pressed);
        let few = FEW * if packing.is_on { 1 } else { 2 };
        packing.is_on = share.map_or(packing.is_on, |it| it >= few);
        let is_packed = packing.is_on && heartbeat.are_all_running(now);
        drop(heartbeat);
        let scale = is_packed.then_some((workers * usize::from(self.place < in_use), in_use));
        self.part = Part { pressed, scale };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn workers_are_added_at_once_and_let_go_slowly() {
        let (mut packing, at) = (Packing::default(), |ms| {
            Time::ZERO + Duration::from_millis(ms)
        });
        let steps = [
            (1000, 1, None),
            (2000, 2, None),
            (3400, 2, Some(3000)),
            (3500, 2, Some(3000)),
            (3600, 2, Some(3000)),
            (4000, 2, Some(3000)),
            (603_000, 2, None),
            (604_000, 2, None),
        ];
        let in_use =
            steps.map(|(ms, need, pressed)| packing.review(at(ms), 6, need, pressed.map(at)));
        assert_eq!(in_use, [1, 2, 2, 4, 4, 6, 6, 2]);
    }
}
