//! What keeps a client that has closed from touching its folder or showing an update.

use std::fs::File;
use std::io;

use parking_lot::RwLock;
use rustix::fs::{FlockOperation, flock};

/// It holds the folder's lock, if there is a folder, for as long as any step may use it.
#[derive(Debug)]
pub(super) struct Gate(RwLock<State>);

#[derive(Debug)]
enum State {
    Open(Option<File>),
    Shut,
}

impl Gate {
    pub fn new(lock: Option<File>) -> Self {
        Self(RwLock::new(State::Open(lock)))
    }

    /// Runs `step`, unless the client has begun to close. `step` must not wake the application,
    /// because Kotlin may resume a caller at once, and that caller may close the client.
    pub fn pass<T>(&self, step: impl FnOnce() -> T) -> Option<T> {
        let state = self.0.try_read()?;
        matches!(*state, State::Open(_)).then(step)
    }

    pub fn pass_io<T>(&self, step: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let closed = || Err(io::Error::other("the client is closed"));
        self.pass(step).unwrap_or_else(closed)
    }

    pub fn is_shut(&self) -> bool {
        self.pass(|| ()).is_none()
    }

    /// Waits for the steps that have begun, runs `last` and unlocks the folder.
    pub fn shut(&self, last: impl FnOnce()) {
        let mut state = self.0.write();
        if let State::Open(lock) = std::mem::replace(&mut *state, State::Shut) {
            last();
            // Closing the file is not enough while a child process has a copy of it.
            _ = lock.map(|lock| flock(lock, FlockOperation::Unlock));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_folder_stays_locked_until_a_step_that_has_begun_is_done() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let (lock, rival) = (file.reopen().unwrap(), file.reopen().unwrap());
        lock.lock().unwrap();
        let gate = Gate::new(Some(lock));
        std::thread::scope(|scope| {
            let step = || {
                scope.spawn(|| gate.shut(|| ()));
                while !gate.is_shut() {
                    std::thread::yield_now();
                }
                rival.try_lock().is_err()
            };
            assert_eq!(gate.pass(step), Some(true));
        });
        assert!(rival.try_lock().is_ok() && gate.is_shut());
    }
}
