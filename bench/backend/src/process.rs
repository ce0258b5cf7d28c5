//! A server's process, seen from outside.

use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result};
use homing_balancer::Balancer;

use crate::identity::Identity;
use crate::servers::{self, Stack};

pub struct Process {
    child: Child,
    /// Where clients send.
    pub address: SocketAddr,
    pub workers: Vec<SocketAddr>,
    balancer: Option<Balancer>,
}

impl Process {
    pub fn start(stack: Stack, identity: &Identity, workers: u16) -> Result<Self> {
        let balancer = (stack == Stack::HomingFleet).then(|| start_balancer(identity, workers));
        let balancer = balancer.transpose()?;
        let mut child = Command::new(std::env::current_exe()?)
            .args(["serve", &stack.to_string()])
            .arg(&identity.directory)
            .arg(workers.to_string())
            .args(balancer.iter().map(|it| it.tunnel_addr().to_string()))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let mut line = String::new();
        BufReader::new(child.stdout.take().context("no pipe")?).read_line(&mut line)?;
        let workers = line.split_whitespace().map(str::parse);
        let workers: Vec<_> = workers.collect::<Result<_, _>>()?;
        let mut address = *workers.first().context("the server did not start")?;
        if let Some(balancer) = &balancer {
            address = balancer.public_addr();
            // For the balancer to hear that every worker is ready.
            thread::sleep(Duration::from_secs(1));
        }
        Ok(Self {
            child,
            address,
            workers,
            balancer,
        })
    }

    /// The workers then reply to whoever tunnels to them.
    pub fn stop_balancer(&mut self) {
        self.balancer = None;
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    /// Time on a CPU, over all threads, kernel included.
    pub fn cpu(&self) -> Result<Duration> {
        let tasks = fs::read_dir(format!("/proc/{}/task", self.id()))?;
        tasks.map(|task| task_cpu(&task?.path())).sum()
    }

    /// Resident memory that no file backs.
    pub fn memory(&self) -> Result<f64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.id()))?;
        let field = status
            .lines()
            .find_map(|line| line.strip_prefix("RssAnon:"));
        let kibibytes = field.context("no RssAnon")?.trim_end_matches("kB").trim();
        Ok(kibibytes.parse::<f64>()? * 1024.0)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// `task` is a thread's directory in /proc.
pub fn task_cpu(task: &Path) -> Result<Duration> {
    let figures = fs::read_to_string(task.join("schedstat"))?;
    let nanos = figures.split(' ').next().unwrap_or_default();
    Ok(Duration::from_nanos(nanos.parse()?))
}

/// With enough threads that the backend is what limits the rate.
fn start_balancer(identity: &Identity, workers: u16) -> Result<Balancer> {
    let any_port = ([127, 0, 0, 1], 0).into();
    Ok(Balancer::start(homing_balancer::Config {
        listen: any_port,
        tunnel: any_port,
        threads: usize::from(workers.max(4)).try_into()?,
        secrets: identity.secrets.clone(),
        seeds: Vec::new(),
        range: servers::range(),
        grading: homing_balancer::Grading {
            quorum: Some(std::num::NonZeroU16::MIN),
            routes_to: Vec::new(),
        },
        rotate_every: Duration::from_secs(86_400),
        state_dir: tempfile::tempdir_in(&identity.directory)?.keep(),
        new_fleet_file: None,
        zone: None,
        region: None,
        shared_address: false,
        known_as: None,
        pin: None,
        xdp: homing_balancer::XdpUse::Off,
    })?)
}
