//! Serving a session from its worker's loop, with no task in between.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use homing_quic::Event;

use crate::hub::{Core, Hub};

/// Takes a session's events as they happen. See [`Session::set_attendant`](crate::Session::set_attendant).
pub trait Attendant: Send + Sync + 'static {
    /// It runs on the session's worker, so it must not block. It may use any handle. If it panics,
    /// the session is closed.
    ///
    /// Returns whether it has woken a task that should run before the worker sends.
    fn attend(&self, event: Event) -> bool;

    /// Starts loading into the CPU's cache what `attend` will need beyond the attendant itself. A
    /// worker calls it for a whole batch of sessions first, so that their waits for memory overlap.
    fn load(&self) {}
}

/// An event that waits for the worker's lock to be released.
pub(crate) struct Call {
    pub key: u32,
    pub event: Event,
    pub attendant: Arc<dyn Attendant>,
}

impl<C: Core> Hub<C> {
    /// Says whether any attendant has woken a task.
    #[cfg_attr(not(feature = "server"), expect(dead_code))]
    pub fn make_calls(&self, calls: &mut Vec<Call>) -> bool {
        calls.iter().for_each(|call| call.attendant.load());
        let mut has_woken = false;
        for call in calls.drain(..) {
            match catch_unwind(AssertUnwindSafe(|| call.attendant.attend(call.event))) {
                Ok(woke) => has_woken |= woke,
                Err(_) => {
                    let mut state = self.state.lock();
                    let entry = state.entries.get_mut(call.key);
                    if entry.and_then(|it| it.attendant.take()).is_some() {
                        state.leave(self.clock.now(), call.key);
                    }
                }
            }
        }
        has_woken
    }
}
