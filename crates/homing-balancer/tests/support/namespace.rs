//! Network namespaces that have no name, and so vanish with the process. They need root.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::process::{self, Command};
use std::sync::{Arc, RwLock};
use std::thread;

use nix::sched::{CloneFlags, setns, unshare};

/// A child holds a copy of every test's sockets until it has started its program.
static CHILDREN: RwLock<()> = RwLock::new(());

#[derive(Clone)]
pub struct Namespace(Arc<File>);

impl Namespace {
    pub fn new() -> Self {
        let create = || {
            unshare(CloneFlags::CLONE_NEWNET).expect("making a network namespace needs root");
            File::open("/proc/thread-self/ns/net").unwrap()
        };
        let namespace = Self(thread::spawn(create).join().unwrap().into());
        namespace.shell("ip link set lo up");
        namespace
    }

    /// Sockets, threads and processes that `run` makes stay in the namespace.
    pub fn enter<T: Send>(&self, run: impl FnOnce() -> T + Send) -> T {
        let inside = || {
            setns(&self.0, CloneFlags::CLONE_NEWNET).unwrap();
            run()
        };
        thread::scope(|scope| scope.spawn(inside).join())
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }

    /// The same as `enter`, once no child can be holding a port that this process has closed.
    pub fn enter_to_bind<T: Send>(&self, run: impl FnOnce() -> T + Send) -> T {
        let _none = CHILDREN.write();
        self.enter(run)
    }

    /// Runs a script, and returns what it prints.
    pub fn shell(&self, script: &str) -> String {
        let _running = CHILDREN.read();
        let output = self.enter(|| Command::new("sh").args(["-ec", script]).output().unwrap());
        assert!(
            output.status.success(),
            "{script}\n{}",
            String::from_utf8_lossy(&output.stderr)
        );
        String::from_utf8(output.stdout).unwrap()
    }

    /// What `ip link ... netns` takes.
    pub fn path(&self) -> String {
        format!("/proc/{}/fd/{}", process::id(), self.0.as_raw_fd())
    }
}
