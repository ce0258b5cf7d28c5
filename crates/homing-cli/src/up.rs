//! `homing up`: a whole fleet on this machine, one process a node.

use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use homing_udp::{Options, Socket};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde::Serialize;
use socket2::{Domain, SockRef, Socket as TcpSocket, Type};
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep, timeout_at};

use crate::config::{ConfigArgs, HostPort, Override, Services};
use crate::files::{self, Readers};
use crate::host;
use crate::init::{InitArgs, Purpose};
use crate::node::{self, Role};
use crate::report;
use crate::signals::{Request, Signals};

const SERVER_NAME: &str = "localhost";
const FIRST_BALANCER_PORT: u16 = 4434;
const BRIDGE_PORT: u16 = 4400;
const FIRST_ADMIN_PORT: u16 = 19464;
const START_LIMIT: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
pub struct UpArgs {
    /// The folder for the fleet's files. Any that are already there are kept.
    #[arg(long)]
    dir: PathBuf,
    /// How many balancers to run
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..=64))]
    balancers: u16,
    /// How many backends to run
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..=256))]
    backends: u16,
    /// The public address that the balancers share on UDP, and that a bridge has on TCP. Port 0 picks one.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:0")]
    listen: SocketAddr,
    /// Run no bridge, and leave that TCP port to another program
    #[arg(long)]
    no_bridge: bool,
    /// Let drivers open streams to this service, as in api=http://127.0.0.1:8080 (repeatable). It is told
    /// who calls only if its URL ends in ?key_file=PATH or ?identity=plain
    #[arg(long, value_name = "NAME=URL", value_parser = Services::parse_one)]
    service: Vec<Override>,
    /// Forward each stream to this TCP service, in place of serving the courier application
    #[arg(long, value_name = "HOST:PORT")]
    forward: Option<HostPort>,
    /// With --forward, also let in clients that have no certificate
    #[arg(long, requires = "forward")]
    anonymous: bool,
    /// Pass HTTP/3 requests to this HTTP service
    #[arg(long, value_name = "HOST:PORT", alias = "http")]
    http3: Option<HostPort>,
    /// Join the courier application to a dispatch system through these NATS servers
    #[arg(long, value_name = "URL,...")]
    nats: Option<String>,
    /// Threads in each node [default: the node's share of the cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroU16>,
    /// Override a key of homing.toml on every node (repeatable)
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<Override>,
}

/// `fleet.json`.
#[derive(Serialize)]
struct Manifest {
    public: SocketAddr,
    server_name: &'static str,
    ca: PathBuf,
    nodes: Vec<Node>,
    #[serde(skip)]
    _reservations: (Socket, Option<TcpSocket>),
}

#[derive(Serialize)]
struct Node {
    role: Role,
    pid: u32,
    argv: Vec<String>,
    #[serde(skip)]
    admin: SocketAddr,
    #[serde(skip)]
    child: Child,
}

pub async fn run(args: UpArgs) -> Result<()> {
    let mut signals = Signals::listen()?;
    let dir = std::path::absolute(&args.dir)?;
    let _lock = lock(&dir)?;
    let manifest = dir.join("fleet.json");
    let _ = std::fs::remove_file(&manifest);

    let mut fleet = Manifest::start(&args, &dir).await?;
    tokio::select! {
        ready = fleet.ready() => ready?,
        () = signals.stop() => return Ok(()),
    }
    // Each node's `argv` is in it, with any password that a URL holds.
    let has_password =
        fleet
            .nodes
            .iter()
            .flat_map(|node| &node.argv)
            .any(|it| match it.split_once('=') {
                Some(("dispatch.nats", urls)) => urls.contains('@'),
                #[cfg(feature = "courier")]
                Some(("courier.ledger", urls)) => crate::photos::has_password(urls),
                _ => false,
            });
    let readers = if has_password {
        Readers::Owner
    } else {
        Readers::Anyone
    };
    files::write(&manifest, serde_json::to_string_pretty(&fleet)?, readers)?;
    report(format_args!(
        "{} balancers and {} backends are serving on {}.{} See {}. Ctrl-C stops them.",
        args.balancers,
        args.backends,
        fleet.public,
        if fleet.nodes.iter().any(|it| it.role == Role::Bridge) {
            " A bridge takes TCP there."
        } else {
            ""
        },
        manifest.display()
    ));

    let mut deaths = tokio::signal::unix::signal(tokio::signal::unix::SignalKind::child())?;
    loop {
        fleet.forget_the_dead();
        tokio::select! {
            _ = deaths.recv() => {}
            request = signals.next() => match request {
                Request::Reload => fleet.nodes.iter().for_each(|node| node.signal(Signal::SIGHUP)),
                Request::Stop => break,
            },
        }
    }
    // Scripts take this file to mean that the fleet is serving.
    let _ = std::fs::remove_file(&manifest);
    // Backends go first, so that clients hear their sessions close.
    fleet.stop(Role::Backend, Duration::from_millis(500)).await;
    fleet.stop(Role::Bridge, Duration::from_millis(50)).await;
    fleet.stop(Role::Balancer, Duration::from_millis(50)).await;
    Ok(())
}

fn lock(dir: &Path) -> Result<std::fs::File> {
    let folder = std::fs::create_dir_all(dir)
        .and_then(|()| std::fs::File::open(dir))
        .with_context(|| format!("cannot make {}", dir.display()))?;
    folder
        .try_lock()
        .with_context(|| format!("another `homing up` is using {}", dir.display()))?;
    Ok(folder)
}

/// Keeps the kernel from giving the port to another program while no balancer is bound to it.
/// A port that it picks is free on TCP too.
fn reserve(listen: SocketAddr) -> std::io::Result<(Socket, std::io::Result<TcpSocket>)> {
    // Sharing is allowed only after the bind, so that the bind notices another fleet there.
    let socket = Socket::bind(listen, Options::default())?;
    let tcp = reserve_tcp(socket.local_addr());
    if listen.port() == 0
        && tcp
            .as_ref()
            .is_err_and(|it| it.kind() == ErrorKind::AddrInUse)
    {
        return reserve(listen);
    }
    socket.step_aside()?;
    SockRef::from(&socket).set_reuse_port(true)?;
    Ok((socket, tcp))
}

/// It does not listen, so the bridge can bind beside it.
fn reserve_tcp(address: SocketAddr) -> std::io::Result<TcpSocket> {
    let socket = TcpSocket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    Ok(socket)
}

/// A client cannot send to a wildcard address.
fn reachable(listen: SocketAddr) -> SocketAddr {
    if listen.ip().is_unspecified() {
        (Ipv4Addr::LOCALHOST, listen.port()).into()
    } else {
        listen
    }
}

impl UpArgs {
    fn threads(&self) -> u16 {
        let share = host::cores().get() / (self.balancers + self.backends);
        self.threads.map_or(share.clamp(1, 8), NonZeroU16::get)
    }

    fn overrides(&self) -> Vec<Override> {
        let mut overrides = vec![
            Override::new("log", "format", "text"),
            Override::new("balancer", "shared", true),
            // No other machine could take over from one that has lost its route.
            Override::new("balancer", "routes_to", vec!["127.0.0.1"]),
            // A folder may have been made for another number of balancers.
            Override::new(
                "fleet",
                "quorum",
                u32::from(homing_fleet::quorum_of(self.balancers.into()).get()),
            ),
        ];
        if let Some(service) = &self.forward {
            overrides.push(Override::new("forward", "to", service.to_string()));
            overrides.push(Override::new("forward", "anonymous", self.anonymous));
            #[cfg(not(feature = "courier"))]
            overrides.push(Override::new("forward", "revocable", false));
        }
        if let Some(service) = &self.http3 {
            overrides.push(Override::new("http3", "to", service.to_string()));
        }
        if let Some(servers) = &self.nats {
            overrides.push(Override::new("dispatch", "nats", servers.as_str()));
        }
        overrides.extend_from_slice(&self.service);
        overrides.extend_from_slice(&self.set);
        overrides
    }

    /// Writes a new fleet's files. Its nodes share a loopback address made from this process's ID,
    /// so that their ports can be fixed and yet clash with no other fleet's.
    fn init(&self, dir: &Path) -> Result<()> {
        let ip = IpAddr::from(Ipv4Addr::from_bits(0x7f80_0000 | std::process::id()));
        let ports = FIRST_BALANCER_PORT..FIRST_BALANCER_PORT + self.balancers;
        InitArgs {
            // With the courier's files, the folder can serve any application later.
            purpose: Purpose::DEFAULT.or(Some(Purpose::Own)),
            to: None,
            dir: dir.to_owned(),
            balancers: NonZeroU16::new(self.balancers),
            balancer: ports.map(|port| SocketAddr::new(ip, port).into()).collect(),
            backend_network: ip.into(),
            name: vec![SERVER_NAME.into(), "127.0.0.1".into(), "::1".into()],
        }
        .write()
    }
}

impl Manifest {
    async fn start(args: &UpArgs, dir: &Path) -> Result<Self> {
        let mut settings = ConfigArgs {
            config: dir.join("homing.toml"),
            set: args.overrides(),
        };
        if !settings.config.exists() {
            args.init(dir)?;
        }
        let config = settings.load()?;
        settings.set.extend(config.no_identity_unless_chosen());
        #[cfg(feature = "courier")]
        node::courier::up::prepare(&config, dir).await?;
        let seed = config.seeds().await?[0];
        #[cfg(feature = "courier")]
        if args.nats.is_some() {
            (settings.set).extend(node::courier::up::door(&config, dir, seed.ip())?);
        }
        let ports = config.fleet.backend_ports;
        let threads = args.threads();
        ensure!(
            u32::from(args.backends) * u32::from(threads)
                <= u32::from(ports.last - ports.first) + 1,
            "{}: too few for {} backends of {threads} threads",
            config.origin.at("fleet.backend_ports"),
            args.backends
        );
        let (reservation, tcp) =
            reserve(args.listen).with_context(|| format!("cannot listen on {}", args.listen))?;
        let public = reservation.local_addr();
        let tcp = match tcp {
            _ if args.no_bridge => None,
            Ok(tcp) => Some(tcp),
            Err(error) => {
                report(format_args!(
                    "running no bridge, since it cannot listen on TCP {public}: {error}"
                ));
                None
            }
        };

        let program = std::env::current_exe()?;
        let balancers =
            (0..args.balancers).map(|n| (Role::Balancer, seed.port().saturating_add(n)));
        let backends = (0..args.backends).map(|n| (Role::Backend, ports.first + n * threads));
        let mut nodes = Vec::new();
        let bridge = tcp.is_some().then_some((Role::Bridge, BRIDGE_PORT));
        for ((role, port), admin_port) in balancers
            .chain(backends)
            .chain(bridge)
            .zip(FIRST_ADMIN_PORT..)
        {
            let admin = SocketAddr::new(seed.ip(), admin_port);
            // Another fleet's node there would answer `/ready` for this one.
            std::net::TcpListener::bind(admin).with_context(|| {
                format!(
                    "a {} could not start: {admin} is taken, perhaps by another fleet",
                    role.name()
                )
            })?;
            let mut argv = vec![program.display().to_string(), role.name().to_owned()];
            let mut option = |name: &str, value: &dyn ToString| {
                argv.extend([name.to_owned(), value.to_string()])
            };
            option("--config", &settings.config.display());
            option("--tunnel", &SocketAddr::new(seed.ip(), port));
            option("--admin", &admin);
            option("--threads", &threads);
            if role != Role::Backend {
                option("--listen", &public);
            }
            settings.set.iter().for_each(|set| option("--set", set));
            nodes.push(Node::spawn(role, argv, admin)?);
        }
        Ok(Self {
            public: reachable(public),
            server_name: SERVER_NAME,
            ca: dir.join("ca.pem"),
            nodes,
            _reservations: (reservation, tcp),
        })
    }

    async fn ready(&mut self) -> Result<()> {
        let deadline = Instant::now() + START_LIMIT;
        let mut ready = 0;
        while let Some(next) = self.nodes.get(ready) {
            if timeout_at(deadline, node::is_ready(next.admin)).await == Ok(true) {
                ready += 1;
                continue;
            }
            ensure!(
                Instant::now() < deadline,
                "`{}` never became ready",
                next.argv.join(" ")
            );
            for node in &mut self.nodes {
                if let Some(status) = node.child.try_wait()? {
                    bail!("a {} could not start ({status})", node.role.name());
                }
            }
            sleep(POLL).await;
        }
        Ok(())
    }

    fn forget_the_dead(&mut self) {
        self.nodes.retain_mut(|node| match node.child.try_wait() {
            Ok(Some(status)) => {
                report(format_args!(
                    "the {} with pid {} has exited ({status})",
                    node.role.name(),
                    node.pid
                ));
                false
            }
            _ => true,
        });
    }

    /// Sessions have nowhere to move to, so a second signal cuts the drain short.
    async fn stop(&mut self, role: Role, drain: Duration) {
        let steps = [
            (Signal::SIGTERM, drain),
            (Signal::SIGTERM, Duration::from_secs(2)),
            (Signal::SIGKILL, Duration::from_secs(2)),
        ];
        let mut nodes: Vec<_> = self
            .nodes
            .iter_mut()
            .filter(|node| node.role == role)
            .collect();
        for (signal, wait) in steps {
            nodes.iter().for_each(|node| node.signal(signal));
            let deadline = Instant::now() + wait;
            for node in &mut nodes {
                let _ = timeout_at(deadline, node.child.wait()).await;
            }
        }
    }
}

impl Node {
    fn spawn(role: Role, argv: Vec<String>, admin: SocketAddr) -> Result<Self> {
        let mut command = Command::new(&argv[0]);
        // Outside the terminal's process group, a node hears of Ctrl-C only from `stop`.
        command
            .args(&argv[1..])
            .stdin(Stdio::null())
            .process_group(0)
            .kill_on_drop(true);
        // SAFETY: prctl is async-signal-safe, and the closure touches no memory.
        unsafe {
            command.pre_exec(|| Ok(nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?));
        }
        let child = command
            .spawn()
            .with_context(|| format!("cannot run {}", argv[0]))?;
        let pid = child.id().expect("not yet waited for");
        Ok(Self {
            role,
            pid,
            argv,
            admin,
            child,
        })
    }

    fn signal(&self, signal: Signal) {
        // `id` is gone once the child has been reaped, so a reused ID is never signalled.
        if let Some(pid) = self.child.id() {
            let _ = kill(Pid::from_raw(pid.cast_signed()), signal);
        }
    }
}
