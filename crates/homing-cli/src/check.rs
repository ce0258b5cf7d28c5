//! `homing check`: reads all that a node would, and starts and writes nothing.

use std::net::{SocketAddr, UdpSocket};
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use homing_fleet::AddressError;
use nix::errno::Errno;
use nix::unistd::{AccessFlags, access};

use crate::config::{Config, ConfigArgs};
use crate::node::{self, Identity, Role, Tls};
use crate::operator::NotYet;

#[derive(clap::Args)]
pub struct CheckArgs {
    #[command(flatten)]
    config: ConfigArgs,
    /// Check what this kind of node needs [default: a backend, unless no TLS file is here]
    #[arg(long)]
    role: Option<Role>,
}

pub async fn run(args: CheckArgs) -> Result<String> {
    let config = args.config.load()?;
    let range = config.range()?;
    let secrets: Vec<_> = config
        .secrets()?
        .fingerprints()
        .map(|print| print.to_string())
        .collect();
    let (seeds, mut lack) = config.look_up_seeds().await?;
    let seeds = Vec::from_iter(seeds.iter().map(SocketAddr::to_string));
    let mut lines = vec![
        format!("{} is good", args.config.config.display()),
        format!("secret        {}", secrets.join(" and ")),
        format!("balancers     {}", seeds.join(", ")),
        format!("backends      {range}"),
        match config.fleet.quorum {
            Some(quorum) => format!("quorum        {quorum}"),
            None => "quorum        not set: no key is rotated, and stock clients of a silent backend get no reset. Set `fleet.quorum` to over half of the balancers.".into(),
        },
    ];
    for (key, tunnel) in [
        ("balancer.tunnel", config.balancer.tunnel),
        ("bridge.tunnel", config.bridge.tunnel),
    ] {
        if let Some(tunnel) = tunnel.filter(|it| it.ip().is_unspecified()) {
            bail!(
                "{}: {}",
                config.origin.at(key),
                AddressError::Unspecified(tunnel)
            );
        }
    }
    expect_writable(
        &config,
        "node.state",
        config.node.state.as_ref(),
        Kind::Folder,
    )?;
    match args.role {
        Some(Role::Balancer) => {
            config.routes_to()?;
            let table = &config.balancer;
            let pinned = table.threads.filter(|_| table.pin == Some(true));
            homing_balancer::check_host(pinned.map(Into::into), &table.xdp.as_str().into())?;
            lack = lack.or(absent_address(&config, Role::Balancer));
        }
        Some(Role::Bridge) => {
            if let Some(identity) = Identity::of_bridge(&config)? {
                lines.push(identity.check()?);
                lack = identity.doubt().or(lack);
            }
            lack = lack.or(absent_address(&config, Role::Bridge));
        }
        Some(Role::Sidecar) => {
            // They may be given on its command line instead.
            if !config.backend.serves.is_all() {
                config.check_sidecar()?;
            }
            lack = lack.or(absent_address(&config, Role::Sidecar));
        }
        None if !holds_tls_files(&config) => lines.push(
            "applications  not checked: as on a balancer, no TLS file is here (see --role)".into(),
        ),
        _ => {
            let (report, doubt) = backend(&config)?;
            let (servers, fault) = node::courier::check_servers(&config).await?;
            lines.extend(report.into_iter().chain(servers));
            lack = (doubt.or(lack).or(absent_address(&config, Role::Backend))).or(fault);
        }
    }
    lack.map_or(Ok(lines.join("\n")), |fault| Err(fault.into()))
}

/// An address that the node would bind, and that this machine lacks. It may be another machine's.
fn absent_address(config: &Config, role: Role) -> Option<NotYet> {
    let (key, public) = match role {
        Role::Balancer => ("balancer.listen", vec![config.balancer.listen]),
        Role::Backend => (
            "backend.direct_return",
            config.backend.direct_return.clone(),
        ),
        Role::Bridge => ("bridge.listen", vec![config.bridge.listen]),
        // It gives this machine its public addresses.
        Role::Sidecar => ("backend.serves", Vec::new()),
    };
    let tunnel = format!("{}.tunnel", role.table());
    let mut addresses = Vec::from_iter(public.into_iter().map(|it| (key, it)));
    addresses.extend(config.tunnel(role).map(|it| (tunnel.as_str(), it)));
    addresses.push(("node.admin", config.node.admin));
    addresses.retain(|it| !it.1.ip().is_unspecified());
    addresses.into_iter().find_map(|(key, mut address)| {
        // The node may be running, and have the port.
        address.set_port(0);
        let (error, at) = (UdpSocket::bind(address).err()?, config.origin.at(key));
        Some(NotYet(format!(
            "{at}: this machine cannot bind {}: {error}",
            address.ip()
        )))
    })
}

#[derive(Clone, Copy)]
enum Kind {
    File,
    Folder,
}

/// Fails unless this user can write the path, or make it.
fn expect_writable(config: &Config, key: &str, path: Option<&PathBuf>, kind: Kind) -> Result<()> {
    let Some(path) = path.map(|path| config.origin.path(path)) else {
        return Ok(());
    };
    let path = std::path::absolute(path)?;
    // A node makes folders at any depth, but not those above a file.
    let (depth, is_right, name) = match kind {
        Kind::File => (2, !path.is_dir(), "file"),
        Kind::Folder => (usize::MAX, path.is_dir() || !path.exists(), "folder"),
    };
    ensure!(
        is_right,
        "{}: cannot write {}: it must be a {name}",
        config.origin.at(key),
        path.display()
    );
    let mut tries = path
        .ancestors()
        .take(depth)
        .map(|it| access(it, AccessFlags::W_OK));
    let outcome = tries.find(|it| *it != Err(Errno::ENOENT));
    (outcome.unwrap_or(Err(Errno::ENOENT)))
        .with_context(|| format!("{}: cannot write {}", config.origin.at(key), path.display()))
}

fn holds_tls_files(config: &Config) -> bool {
    let files = [&config.backend.certificate, &config.backend.key];
    // A file that cannot be looked for may be there, and the check then says what is wrong.
    let may_exist = |file| config.origin.path(file).try_exists().unwrap_or(true);
    files.into_iter().any(may_exist)
}

/// The lines of the report, and why phones may refuse the chain.
fn backend(config: &Config) -> Result<([String; 2], Option<NotYet>)> {
    if let Some(first) = config.backend.tunnel {
        let (range, others) = (config.range()?, config.workers().get() - 1);
        for worker in [
            first,
            SocketAddr::new(first.ip(), first.port().saturating_add(others)),
        ] {
            let named = range
                .compress(worker)
                .ok_or(AddressError::OutOfRange(worker, range));
            named.with_context(|| config.origin.at("backend.tunnel"))?;
        }
    }
    node::courier::check_settings(config)?;
    config.http3_gateway()?;
    expect_writable(config, "log.qlog", config.log.qlog.as_ref(), Kind::Folder)?;
    expect_writable(
        config,
        "log.tls_keys",
        config.log.tls_keys.as_ref(),
        Kind::File,
    )?;
    let tls = Tls::load(config)?;
    let protocols: Vec<_> = tls
        .server
        .alpn_protocols
        .iter()
        .map(|name| String::from_utf8_lossy(name))
        .collect();
    let lines = [
        format!("applications  {}", protocols.join(", ")),
        tls.identity.check()?,
    ];
    Ok((lines, tls.identity.doubt()))
}
