//! Runs `homing up` and acts on its nodes through what `fleet.json` says of them.

use std::cell::RefCell;
use std::fs::File;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde::Deserialize;
use tempfile::TempDir;

use super::{services, until};

pub const HOMING: &str = env!("CARGO_BIN_EXE_homing");

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Balancer,
    Backend,
    Bridge,
}

#[derive(Clone, Deserialize)]
pub struct Node {
    pub role: Role,
    pub pid: i32,
    pub argv: Vec<String>,
}

impl Node {
    pub fn option(&self, name: &str) -> &str {
        let at = self.argv.iter().position(|arg| arg == name).expect(name);
        &self.argv[at + 1]
    }

    pub fn signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.pid), signal).expect("the node is running");
    }

    pub fn is_running(&self) -> bool {
        kill(Pid::from_raw(self.pid), None).is_ok()
    }

    /// The status and body of an admin endpoint, if the node answers.
    pub async fn get(&self, path: &str) -> Option<(u16, String)> {
        services::get(self.option("--admin"), path).await.ok()
    }

    pub async fn is_ready(&self) -> bool {
        matches!(self.get("/ready").await, Some((200, _)))
    }

    /// The sum of every series whose name and labels start with `prefix`.
    pub async fn metric(&self, prefix: &str) -> f64 {
        let (_, text) = self.get("/metrics").await.expect("the node answers");
        let values: Vec<f64> = text
            .lines()
            .filter(|line| line.starts_with(prefix))
            .map(|line| line.rsplit(' ').next().unwrap().parse().unwrap())
            .collect();
        assert!(!values.is_empty(), "no {prefix} in:\n{text}");
        values.iter().sum()
    }
}

#[derive(Deserialize)]
pub struct Manifest {
    pub public: SocketAddr,
    pub server_name: String,
    pub ca: PathBuf,
    pub nodes: Vec<Node>,
}

pub struct Fleet {
    pub manifest: Manifest,
    /// `homing up` first, then the nodes that were started again.
    processes: Processes,
}

struct Processes {
    children: RefCell<Vec<Child>>,
    dir: TempDir,
}

impl Fleet {
    pub async fn up(args: &[&str]) -> Self {
        Self::up_with(HOMING.as_ref(), args).await
    }

    pub async fn up_with(program: &Path, args: &[&str]) -> Self {
        Self::start(program, TempDir::new().unwrap(), args).await
    }

    /// A fleet whose files are in `dir` already.
    pub async fn up_in(dir: TempDir, args: &[&str]) -> Self {
        Self::start(HOMING.as_ref(), dir, args).await
    }

    async fn start(program: &Path, dir: TempDir, args: &[&str]) -> Self {
        let mut processes = Processes {
            children: RefCell::default(),
            dir,
        };
        let dir = processes.dir.path().to_owned();
        processes.spawn(
            Command::new(program)
                .arg("up")
                .arg("--dir")
                .arg(&dir)
                .args(args),
        );
        let path = dir.join("fleet.json");
        until("fleet.json", async || {
            assert_eq!(
                processes.children.get_mut()[0].try_wait().unwrap(),
                None,
                "`up` exited"
            );
            path.exists()
        })
        .await;
        let manifest = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
        Self {
            manifest,
            processes,
        }
    }

    /// A fleet that lets anyone reach a TCP echo service.
    pub async fn echoing(args: &[&str]) -> Self {
        let service = services::tcp_echo().await.to_string();
        Self::up(&[&["--forward", &service, "--anonymous"], args].concat()).await
    }

    pub fn dir(&self) -> &Path {
        self.processes.dir.path()
    }

    pub fn nodes(&self, role: Role) -> Vec<Node> {
        let nodes = self.manifest.nodes.iter();
        nodes.filter(|node| node.role == role).cloned().collect()
    }

    pub async fn kill(&self, node: &Node) {
        node.signal(Signal::SIGKILL);
        until("the node's death", async || {
            // One that was started again lingers until it is waited for.
            let mut children = self.processes.children.borrow_mut();
            children.iter_mut().for_each(|child| drop(child.try_wait()));
            !node.is_running()
        })
        .await;
    }

    /// Gives the new process's ID.
    pub fn spawn(&mut self, node: &Node) -> i32 {
        self.processes
            .spawn(Command::new(&node.argv[0]).args(&node.argv[1..]));
        self.processes.children.get_mut().last().unwrap().id() as i32
    }

    pub async fn start_again(&mut self, node: &Node) {
        self.spawn(node);
        until("the restarted node", async || node.is_ready().await).await;
    }

    /// Everything that the nodes have logged.
    pub fn log(&self) -> String {
        self.processes.log()
    }

    /// Runs an operator's command against this fleet.
    pub async fn homing(&self, args: &[&str]) -> Output {
        homing(self.dir(), args).await
    }

    /// The same, for a command that must succeed and prints JSON.
    pub async fn json(&self, args: &[&str]) -> serde_json::Value {
        let output = self.homing(args).await;
        assert!(output.status.success(), "{output:?}");
        serde_json::from_slice(&output.stdout).unwrap()
    }

    /// Sends every node SIGHUP, and waits until each has logged `outcome`.
    pub async fn reload(&self, outcome: &str) {
        let expected = self.log().matches(outcome).count() + self.manifest.nodes.len();
        self.manifest
            .nodes
            .iter()
            .for_each(|node| node.signal(Signal::SIGHUP));
        until(outcome, async || {
            self.log().matches(outcome).count() == expected
        })
        .await;
    }

    pub fn up_process(&mut self) -> &mut Child {
        &mut self.processes.children.get_mut()[0]
    }
}

pub async fn homing(dir: &Path, args: &[&str]) -> Output {
    let mut command = tokio::process::Command::new(HOMING);
    command.current_dir(dir).args(args).kill_on_drop(true);
    super::within("the command", command.output())
        .await
        .unwrap()
}

impl Processes {
    fn spawn(&mut self, command: &mut Command) {
        let path = self.dir.path().join("test.log");
        let log = File::options()
            .create(true)
            .append(true)
            .open(path)
            .unwrap();
        command.stdout(log.try_clone().unwrap()).stderr(log);
        self.children.get_mut().push(command.spawn().unwrap());
    }

    fn log(&self) -> String {
        std::fs::read_to_string(self.dir.path().join("test.log")).unwrap_or_default()
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("the fleet's log:\n{}", self.log());
        }
        for child in self.children.get_mut() {
            let _ = child.kill();
            let _ = child.wait();
        }
    }
}
