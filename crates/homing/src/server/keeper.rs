//! The chores that may block, kept off the workers: state files and DNS.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use homing_host::{SeedNames, read_state, write_state};

use super::engine::Engine;
use super::{FleetConfig, Workers, all_stopped};

const STATE_FILE: &str = "worker-0.state";
const SAVE_EVERY: Duration = Duration::from_millis(250);
const RESOLVE_EVERY: Duration = Duration::from_secs(5);

pub(super) struct Keeper {
    workers: Arc<Workers>,
    fleet: FleetConfig,
}

/// What the backend last stored. Without it the backend catches up from its peers.
pub(super) fn load(directory: &Path) -> Option<Vec<u8>> {
    read_state(&directory.join(STATE_FILE))
}

impl Keeper {
    pub fn new(workers: Arc<Workers>, fleet: FleetConfig) -> Self {
        Self { workers, fleet }
    }

    pub fn spawn(self) -> io::Result<()> {
        let Self { workers, fleet } = self;
        if let Some(directory) = fleet.state_dir {
            repeat("homing-state", &workers, SAVE_EVERY, move |workers| {
                save(workers, &directory);
            })?;
        }
        if !fleet.seed_names.is_empty() {
            let mut names = SeedNames::new(fleet.seed_names, fleet.worker.address.ip());
            repeat("homing-dns", &workers, RESOLVE_EVERY, move |workers| {
                for error in names.look_up() {
                    tracing::warn!("{error}");
                }
                let fixed = fleet.worker.seeds.iter().copied();
                let seeds: Vec<_> = names.addresses().chain(fixed).collect();
                workers.each_member(|worker, now| worker.set_seeds(now, seeds.clone()));
            })?;
        }
        Ok(())
    }
}

fn repeat(
    name: &str,
    workers: &Arc<Workers>,
    pause: Duration,
    mut chore: impl FnMut(&Workers) + Send + 'static,
) -> io::Result<()> {
    let workers = workers.clone();
    let run = move || {
        while !all_stopped(&workers.states.borrow()) {
            chore(&workers);
            thread::sleep(pause);
        }
    };
    thread::Builder::new()
        .name(name.into())
        .spawn(run)
        .map(drop)
}

fn save(workers: &Workers, directory: &Path) {
    let stored = match &mut workers.hubs[0].state.lock().core.engine {
        Engine::Member(worker) => worker.take_stored(),
        Engine::Alone(_) => None,
    };
    if let Some(stored) = stored {
        write_state(&directory.join(STATE_FILE), &stored);
    }
}
