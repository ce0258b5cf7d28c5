//! A phone's watches have a timer of their own. They are half of all its packets, and need none of its
//! session, which would have to come from memory for each.

use homing_quic::Time;
use homing_quic::dialer::Watched;
use homing_quic::prefetch::prefetch;

use super::Phone;
use crate::world::stage::{Stage, Task};

pub(super) struct Watch {
    /// As of the last `drive`.
    watched: Option<Watched>,
    /// The time of the one `WatchTimer` task that counts; others are stale.
    timer: Time,
}

impl Default for Watch {
    fn default() -> Self {
        Self {
            watched: None,
            timer: Time::NEVER,
        }
    }
}

impl Phone {
    pub fn prefetch_watch(&self) {
        prefetch(&self.watch);
        prefetch(&self.timer);
        prefetch(&self.destinations);
        self.dialer.prefetch_watch();
        self.prefetch_paths();
    }

    pub fn handle_watch_timer(&mut self, due: Time, stage: &mut Stage) {
        if due != self.watch.timer {
            return;
        }
        self.watch.timer = Time::NEVER;
        let Some(watched) = self.watch.watched else {
            return;
        };
        if self.dialer.watch_timeout(&watched) <= stage.now {
            let is_at_rest = self.timer > stage.now && self.resting_since == Time::NEVER;
            let watch = is_at_rest.then(|| self.dialer.poll_watch(stage.now, &watched));
            let Some(watch) = watch.flatten() else {
                return self.handle_timeout(stage);
            };
            self.send(watched.session, watched.port(), &watch, stage);
        }
        self.set_watch(Some(watched), stage);
    }

    /// A timer that moves later stays where it is, and is put right when it fires.
    pub(super) fn set_watch(&mut self, watched: Option<Watched>, stage: &mut Stage) {
        self.watch.watched = watched;
        let due = watched.map_or(Time::NEVER, |it| self.dialer.watch_timeout(&it));
        let due = due.max(Time::from_micros(stage.now.as_micros() + 1));
        if due < self.watch.timer {
            self.watch.timer = due;
            stage.agenda.add(due, Task::WatchTimer(self.index));
        }
    }
}
