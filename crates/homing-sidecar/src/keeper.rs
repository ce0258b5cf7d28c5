//! The chores that may block, kept off the packet thread: the server's keys, the routes and the state file.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use homing_fleet::State;
use homing_fleet::worker::GuestIds;

use crate::routes::Routes;
use crate::{Shared, folder, random};

const STEP: Duration = Duration::from_millis(50);
const MEND_ROUTES_EVERY: Duration = Duration::from_secs(1);

pub struct Keeper {
    pub shared: Arc<Shared>,
    pub folder: PathBuf,
    pub state_file: PathBuf,
    pub routes: Routes,
}

impl Keeper {
    /// Until the worker has drained.
    pub fn run(self) {
        let (run, mut published) = (u16::from_ne_bytes(random()), None);
        let (mut given, mut has_failed) = (folder::keys_in_use(&self.folder), false);
        let mut mended = Instant::now();
        loop {
            let mut core = self.shared.core.lock();
            if core.worker.state() == State::Stopped {
                return;
            }
            if has_failed {
                core.worker.keep_guest_keys(given.clone());
            }
            let (ids, stored) = (core.worker.guest_ids(), core.worker.take_stored());
            let is_down = core.is_server_down;
            drop(core);

            if let Some(ids) = ids.filter(|it| published.as_ref() != Some(it)) {
                has_failed = !self.publish(&ids, run, has_failed);
                if !has_failed {
                    given = vec![ids.keys[0].id];
                }
                published = (!has_failed).then_some(ids);
            }
            // Network managers remove the rules that they do not know, and then no check is answered.
            if is_down && mended.elapsed() >= MEND_ROUTES_EVERY {
                mended = Instant::now();
                if let Err(error) = self.routes.apply() {
                    tracing::warn!(%error, "cannot route the server's datagrams");
                }
            }
            stored.inspect(|it| homing_host::write_state(&self.state_file, it));
            std::thread::sleep(STEP);
        }
    }

    /// A folder that has gone is not made again, since Envoy would go on watching the old one.
    fn publish(&self, ids: &GuestIds, run: u16, has_failed: bool) -> bool {
        let outcome = folder::publish(&self.folder, ids, run);
        if let (Err(error), false) = (&outcome, has_failed) {
            let folder = self.folder.display();
            tracing::error!(%folder, %error, "cannot write the server's keys, so the fleet keeps its last one");
        }
        self.shared.has_published.store(outcome.is_ok(), Relaxed);
        outcome.is_ok()
    }
}
