//! Handshakes that a late shard puts off.
//!
//! One costs a phone as much as fifty packets. Real phones do not share a processor, so a ramp that
//! outruns a shard should delay the phones that are connecting, and not those that have sessions.

use std::collections::VecDeque;
use std::time::Duration;

use homing_quic::Time;

use super::phone::Phone;
use super::stage::Task;

/// More than a real engine's tick. On a virtual clock nothing is ever late.
const LATE: Duration = Duration::from_millis(2);

/// Handshakes under way go first, so that a backlog starts no more of them than it finishes.
#[derive(Default)]
pub(super) struct Newcomers {
    replies: VecDeque<(Time, Task)>,
    connects: VecDeque<(Time, Task)>,
}

impl Newcomers {
    /// Keeps the task, or gives it back to be played now.
    pub fn put_off(&mut self, now: Time, due: Time, task: Task, phones: &[Phone]) -> Option<Task> {
        let queue = match &task {
            Task::Connect(_) => &mut self.connects,
            Task::ToPhone(packet) if phones[packet.holder.phone as usize].is_newcomer() => {
                &mut self.replies
            }
            _ => return Some(task),
        };
        if queue.is_empty() && now - due < LATE {
            return Some(task);
        }
        queue.push_back((due, task));
        None
    }

    pub fn take(&mut self) -> Option<(Time, Task)> {
        self.replies
            .pop_front()
            .or_else(|| self.connects.pop_front())
    }

    pub fn next_due(&self) -> Option<Time> {
        let first = self.replies.front().or(self.connects.front());
        first.map(|(due, _)| *due)
    }
}
