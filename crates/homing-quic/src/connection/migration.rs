//! Moves: the client's calls, and what a change of path does to the rest of the session.

use super::Connection;
use crate::paths::{Change, ClientPaths, Context, Paths};
use crate::recovery::Fate;
use crate::{CloseReason, Space, Time};

impl Connection {
    /// Client: move to a new path, or to the standby one. The old path is used, if it is not lost,
    /// until the new one answers. A move before `Event::Connected` waits for it; if the
    /// handshake's own path is lost meanwhile, drop the connection and dial again.
    pub fn migrate(&mut self, now: Time, local: u32) {
        self.steer(now, |paths, context| paths.migrate(local, context));
    }

    /// Client: keep this path validated whenever the session is not on it. It replaces any other
    /// standby path. The session moves to it by itself when its active path is lost.
    pub fn set_standby(&mut self, now: Time, local: u32) {
        self.steer(now, |paths, context| paths.set_standby(local, context));
    }

    /// Client: this path carries nothing any more.
    pub fn path_lost(&mut self, now: Time, local: u32) {
        self.steer(now, |paths, context| paths.path_lost(local, context));
    }

    pub(super) fn review_paths(&mut self, now: Time) {
        let change = self.with_paths(now, Paths::review);
        self.apply(now, change);
    }

    pub(super) fn with_paths<T>(
        &mut self,
        now: Time,
        call: impl FnOnce(&mut Paths, &mut Context<'_>) -> T,
    ) -> T {
        let mut context = Context {
            now,
            key: self.key,
            ids: &mut self.peer_ids,
            events: &mut self.streams.events,
            rtt: self.recovery.rtt(),
            homing: self.homing,
        };
        call(&mut self.paths, &mut context)
    }

    #[inline]
    pub(super) fn apply(&mut self, now: Time, change: Change) {
        if change.stranded {
            return self.abandon(now, CloseReason::OutOfIds);
        }
        if change.switched {
            self.moves += 1;
            for frame in self.data.sent.take_all_frames() {
                self.settle(Space::Data, frame, Fate::Lost);
            }
            self.recovery
                .on_new_path(change.rtt, self.paths.is_server());
        } else if let Some(rtt) = change.rtt {
            self.recovery.on_path_timed(rtt);
            self.gate.cancel_last_chances();
        }
        if change.switched || change.challenged {
            // A server moves only on a non-probing packet.
            self.ping_owed |= !self.paths.is_server();
            self.recovery.clear_backoff();
            self.gate.begin_first_flight(now);
        }
    }

    fn steer(&mut self, now: Time, call: impl FnOnce(&mut ClientPaths, &mut Context<'_>)) {
        if self.closing.is_none() {
            self.with_paths(now, |paths, context| {
                paths.client().map(|paths| call(paths, context))
            });
            self.review_paths(now);
        }
    }
}
