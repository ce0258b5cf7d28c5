//! The processes between the load and the service. Each gateway gets one thread.

use std::fs;
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tempfile::TempDir;

use crate::{Args, PATIENCE};

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Route {
    /// HTTP/1.1 over plain TCP
    Direct,
    /// HTTP/1.1 on a stream, through a balancer and TCP forwarding
    Tcp,
    /// The same, behind `homing connect`
    Connect,
    /// HTTP/1.1 on a driver's session, to a named service by `tcp://`
    NamedTcp,
    /// The same by `http://`, which names the driver in each request
    NamedHttp,
    /// The same with HTTP/2, as gRPC uses
    NamedHttp2,
    /// Through a balancer and the HTTP/3 gateway
    Http3,
    /// Through Caddy's HTTP/3, with no balancer
    Caddy,
}

pub struct Front {
    pub route: Route,
    pub address: SocketAddr,
    /// The backend, or Caddy.
    gateway_pid: Option<u64>,
    children: Vec<Child>,
    directory: TempDir,
}

impl Front {
    pub fn start(route: Route, service: SocketAddr, args: &Args) -> Result<Self> {
        let mut front = Self {
            route,
            address: service,
            gateway_pid: None,
            children: Vec::new(),
            directory: tempfile::tempdir()?,
        };
        match route {
            Route::Direct => {}
            Route::Tcp | Route::Connect => {
                front.start_fleet(&args.homing, "--anonymous --forward=SERVICE")?
            }
            Route::NamedTcp => front.start_fleet(&args.homing, "--service=api=tcp://SERVICE")?,
            Route::NamedHttp | Route::NamedHttp2 => {
                front.start_fleet(&args.homing, "--service=api=http://SERVICE?identity=plain")?
            }
            Route::Http3 => {
                front.start_fleet(&args.homing, "--set=http3.identity=plain --http3=SERVICE")?
            }
            Route::Caddy => front.start_caddy(args)?,
        }
        if route == Route::Connect {
            let local = TcpListener::bind("127.0.0.1:0")?.local_addr()?;
            front.spawn(
                &args.homing,
                &format!("connect {} --listen {local} --ca ca.pem", front.address),
            )?;
            wait_until(|| TcpStream::connect(local).is_ok())?;
            front.address = local;
        }
        Ok(front)
    }

    pub fn file(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn cpu(&self) -> Result<Duration> {
        let Some(pid) = self.gateway_pid else {
            return Ok(Duration::ZERO);
        };
        let threads = fs::read_dir(format!("/proc/{pid}/task"))?;
        threads
            .map(|thread| {
                number_after("", &thread?.path().join("schedstat")).map(Duration::from_nanos)
            })
            .sum()
    }

    pub fn peak_bytes(&self) -> Result<u64> {
        let Some(pid) = self.gateway_pid else {
            return Ok(0);
        };
        Ok(number_after("VmHWM:", format!("/proc/{pid}/status").as_ref())? * 1024)
    }

    fn start_fleet(&mut self, homing: &Path, mode: &str) -> Result<()> {
        let options = "--balancers 1 --backends 1 --threads 1";
        let mode = mode.replace("SERVICE", &self.address.to_string());
        self.spawn(homing, &format!("up --dir . {options} {mode}"))?;
        wait_until(|| self.file("fleet.json").exists())?;
        let fleet: serde_json::Value = serde_json::from_slice(&fs::read(self.file("fleet.json"))?)?;
        self.address = fleet["public"]
            .as_str()
            .context("no public address")?
            .parse()?;
        let mut nodes = fleet["nodes"].as_array().into_iter().flatten();
        self.gateway_pid = nodes
            .find(|node| node["role"] == "backend")
            .and_then(|node| node["pid"].as_u64());
        Ok(())
    }

    fn start_caddy(&mut self, args: &Args) -> Result<()> {
        self.spawn(&args.homing, "init --dir . --name localhost")?;
        ensure!(
            self.children.remove(0).wait()?.success(),
            "`homing init` failed"
        );
        let public = UdpSocket::bind("127.0.0.1:0")?.local_addr()?;
        let config = include_str!("Caddyfile").replace("SERVICE", &self.address.to_string());
        fs::write(
            self.file("Caddyfile"),
            config.replace("PORT", &public.port().to_string()),
        )?;
        self.spawn(&args.caddy, "run --config Caddyfile --pidfile caddy.pid")?;
        wait_until(|| self.file("caddy.pid").exists())?;
        self.address = public;
        self.gateway_pid = Some(self.children[0].id().into());
        Ok(())
    }

    fn spawn(&mut self, program: &Path, arguments: &str) -> Result<()> {
        let mut command = Command::new(program.canonicalize().unwrap_or(program.to_owned()));
        command
            .args(arguments.split(' '))
            .current_dir(&self.directory);
        command
            .env("GOMAXPROCS", "1")
            .env("XDG_DATA_HOME", self.directory.path());
        let log = fs::File::options()
            .create(true)
            .append(true)
            .open(self.file("log"))?;
        let child = command.stdout(Stdio::null()).stderr(log).spawn();
        self.children
            .push(child.with_context(|| format!("cannot run {}", program.display()))?);
        Ok(())
    }
}

impl Drop for Front {
    fn drop(&mut self) {
        for child in self.children.iter_mut().rev() {
            _ = kill(Pid::from_raw(child.id().cast_signed()), Signal::SIGTERM);
            _ = child.wait();
        }
    }
}

fn wait_until(condition: impl Fn() -> bool) -> Result<()> {
    let began = Instant::now();
    while !condition() {
        ensure!(began.elapsed() < PATIENCE, "a gateway did not start");
        std::thread::sleep(Duration::from_millis(20));
    }
    Ok(())
}

fn number_after(label: &str, path: &Path) -> Result<u64> {
    let text = fs::read_to_string(path)?;
    let number = text
        .split_once(label)
        .and_then(|(_, rest)| rest.split_whitespace().next());
    Ok(number
        .with_context(|| format!("nothing to read in {}", path.display()))?
        .parse()?)
}
