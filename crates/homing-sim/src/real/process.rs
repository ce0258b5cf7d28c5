//! One node as a process: its command line, its disk and its signals.

use std::fs::{self, File};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::Context;
use nix::sys::signal::{self, Signal};
use nix::unistd::Pid;

use super::install::copy_dir;
use crate::scenario::Disk;

/// A process group that is killed when the simulator ends, even by SIGKILL.
///
/// Its leader waits for a pipe to close. A parent-death signal would need `fork`, which stalls a
/// process that holds gigabytes of phones.
pub struct Group(Child);

impl Group {
    pub fn new() -> anyhow::Result<Self> {
        // An orphaned group with a paused member is sent SIGHUP, which the leader must outlive.
        let leader = Command::new("sh")
            .args(["-c", "trap '' HUP INT TERM; read -r _; kill -KILL 0"])
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn();
        Ok(Self(leader.context("cannot start sh")?))
    }

    pub fn admit(&self, command: &mut Command) {
        command.process_group(self.0.id() as i32);
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        // Waiting closes the pipe first.
        let _ = self.0.wait();
    }
}

/// A node that can be started again and again with the same command line.
pub struct Process {
    command: Command,
    dir: PathBuf,
    child: Option<Child>,
}

impl Process {
    /// `dir` takes the node's log, and its whole disk, which is the folder that it runs in.
    pub fn new(mut command: Command, dir: &Path) -> io::Result<Self> {
        fs::create_dir_all(dir)?;
        let log = File::options()
            .create(true)
            .append(true)
            .open(dir.join("log"))?;
        let disk = dir.join("disk");
        command.current_dir(&disk).env("TMPDIR", &disk);
        command.arg("--state").arg(disk.join("state"));
        command.stdout(log.try_clone()?).stderr(log);
        Ok(Self {
            command,
            dir: dir.to_owned(),
            child: None,
        })
    }

    pub fn start(&mut self) -> io::Result<()> {
        fs::create_dir_all(self.dir.join("disk"))?;
        self.child = Some(self.command.spawn()?);
        Ok(())
    }

    pub fn id(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    /// Does nothing unless the node is running.
    pub fn signal(&self, signal: Signal) {
        if let Some(id) = self.id() {
            // A child that has not been waited for can always be signalled.
            let _ = signal::kill(Pid::from_raw(id as i32), signal);
        }
    }

    /// Says, once, that the process has ended.
    pub fn poll_exit(&mut self) -> Option<ExitStatus> {
        let status = self.child.as_mut()?.try_wait().ok()??;
        self.child = None;
        Some(status)
    }

    /// Remembers the disk as it is now, for [`Disk::Old`].
    pub fn snapshot(&self) -> anyhow::Result<()> {
        let disk = self.dir.join("disk");
        fs::create_dir_all(&disk)?;
        copy_dir(&disk, &self.dir.join("old"))
    }

    /// Sets what the node will find when it starts.
    pub fn swap_disk(&self, disk: Disk) -> anyhow::Result<()> {
        let (present, old) = (self.dir.join("disk"), self.dir.join("old"));
        if disk != Disk::Kept && present.exists() {
            // Other nodes may be writing to a store on this disk, and a removal would race them.
            let lost = tempfile::tempdir_in(&self.dir)?;
            fs::rename(&present, &lost)?;
        }
        if disk == Disk::Old && old.exists() {
            copy_dir(&old, &present)?;
        }
        Ok(())
    }

    /// The last things that the node logged.
    pub fn last_words(&self) -> String {
        let log = fs::read_to_string(self.dir.join("log")).unwrap_or_default();
        // Indented lines are a backtrace, which would crowd out the cause.
        let lines: Vec<_> = log.lines().filter(|line| !line.starts_with(' ')).collect();
        lines[lines.len().saturating_sub(4)..].join(" ")
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.signal(Signal::SIGKILL);
        if let Some(child) = &mut self.child {
            let _ = child.wait();
        }
    }
}
