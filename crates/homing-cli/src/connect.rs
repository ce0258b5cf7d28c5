//! `homing connect`: a local TCP port that leads to a service behind a fleet.

mod identity;

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use homing::{Client, Destination, Watching};
use homing_courier::{CourierClient, Name, TokenSource};
use homing_gateway::{Standby, connect_with, open_forwarded};
use rustls::RootCertStore;
use tokio::net::TcpListener;

use self::identity::{Files, Identity};
use crate::config::{HostPort, Log, LogFormat};
use crate::logging::Logger;
use crate::signals::Signals;
use crate::{files, host, pem};

#[derive(clap::Args)]
pub struct ConnectArgs {
    /// The fleet's public address
    #[arg(value_name = "HOST:PORT")]
    server: HostPort,
    /// Where to take TCP connections. Whoever can reach it acts with this client's certificate or token.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:0")]
    listen: SocketAddr,
    /// Reach this named service as a driver, in place of the forwarded one
    #[arg(long, value_name = "NAME", requires = "token_file")]
    service: Option<Name>,
    /// Holds that driver's token. It is read again when a fresh one is needed.
    #[arg(long, value_name = "FILE", requires = "service")]
    token_file: Option<PathBuf>,
    /// The name in the server's certificate [default: HOST]
    #[arg(long, visible_alias = "server-name")]
    name: Option<String>,
    /// Roots to trust, in PEM [default: the system's]
    #[arg(long, value_name = "FILE")]
    ca: Option<PathBuf>,
    /// This client's certificate chain, in PEM. It and the key are read again for each session.
    #[arg(long, value_name = "FILE", requires = "key")]
    cert: Option<PathBuf>,
    /// Its private key, in PEM
    #[arg(long, value_name = "FILE", requires = "cert")]
    key: Option<PathBuf>,
    /// Where to connect by TCP if UDP fails, through $https_proxy if that is set [default: the fleet's address]
    #[arg(long, value_name = "HOST:PORT")]
    bridge: Option<HostPort>,
    /// Never use the system's second default route, as when that link is costly
    #[arg(long)]
    no_standby: bool,
    /// When an idle client checks that the fleet can still reach it. The default does so for at most 10 s
    /// after any traffic.
    #[arg(long, value_name = "WHEN", default_value = "when-cheap", value_parser = watching())]
    watch: Watching,
}

fn watching() -> impl TypedValueParser<Value = Watching> {
    PossibleValuesParser::new(Watching::NAMES.map(|it| it.0)).map(|name| {
        let named = Watching::NAMES.into_iter().find(|it| it.0 == name);
        named.expect("the parser allows no other name").1
    })
}

pub async fn run(args: ConnectArgs) -> Result<()> {
    let mut signals = Signals::listen()?;
    let _logger = Logger::install(&Log {
        format: LogFormat::Text,
        ..Log::default()
    });
    host::raise_file_limit()?;
    let destination = args.destination().await?;
    let patience = destination.transport.handshake_timeout;
    let client = Client::without_path(destination)?;
    client.set_watching(args.watch);
    if let Some(folder) = cache_folder() {
        client.remember_networks_in(folder.join("networks"));
    }
    let courier = args
        .token_file
        .map(|file| log_in(&client, file))
        .transpose()?;
    let listener = TcpListener::bind(args.listen)
        .await
        .with_context(|| format!("cannot listen on {}", args.listen))?;
    let _ = crate::print(format!(
        "Forwarding {} to {}",
        listener.local_addr()?,
        args.server
    ));
    let standby = match args.no_standby {
        true => Standby::None,
        false => Standby::NextDefaultRoute,
    };
    let Some((service, courier)) = args.service.zip(courier) else {
        let opener = client.clone();
        let open = move || open_forwarded(opener.clone());
        return Ok(connect_with(listener, client, standby, open, signals.stop()).await?);
    };
    let opener = client.clone();
    let open = move || {
        let (client, courier, service) = (opener.clone(), courier.clone(), service.clone());
        async move {
            let mut opening = std::pin::pin!(courier.open_stream(service));
            // Only the wait for a session is bounded, and not that for one of its streams.
            loop {
                match tokio::time::timeout(patience, &mut opening).await {
                    Err(_) if client.link().heard_ago.is_some() => {}
                    opened => return opened?.map_err(io::Error::other),
                }
            }
        }
    };
    Ok(connect_with(listener, client, standby, open, signals.stop()).await?)
}

/// Without one, each start on a network that blocks UDP only takes 250 ms longer.
fn cache_folder() -> Option<PathBuf> {
    let stated = std::env::var_os("XDG_CACHE_HOME").map(PathBuf::from);
    let caches = stated.filter(|it| it.is_absolute());
    let folder = caches
        .or(std::env::home_dir().map(|home| home.join(".cache")))?
        .join("homing");
    std::fs::create_dir_all(&folder).ok().map(|()| folder)
}

fn log_in(client: &Client, token_file: PathBuf) -> Result<CourierClient> {
    let token = read_token(&token_file)?;
    let source = TokenSource::new(move || std::future::ready(read_token(&token_file).ok()));
    Ok(CourierClient::for_bearer(client.clone(), token, source))
}

fn read_token(path: &Path) -> Result<String> {
    let file = files::read(path)?;
    Ok(String::from_utf8_lossy(files::unmarked(&file))
        .trim()
        .to_owned())
}

impl ConnectArgs {
    async fn destination(&self) -> Result<Destination> {
        let tls = homing::tls::client_builder()
            .with_root_certificates(self.ca.as_deref().map_or_else(system_roots, pem::roots)?);
        let mut tls = match self.cert.clone().zip(self.key.clone()) {
            Some((cert, key)) => {
                tls.with_client_cert_resolver(Arc::new(Identity::read(Files { cert, key })?))
            }
            None => tls.with_no_client_auth(),
        };
        tls.alpn_protocols = vec![match self.service {
            Some(_) => homing_courier::ALPN.to_vec(),
            None => homing_gateway::TCP_ALPN.to_vec(),
        }];
        tls.key_log = Arc::new(rustls::KeyLogFile::new());

        // A mistyped name cannot be told from a resolver that is not up yet, so it is only reported.
        if let Err(error) = self.server.resolve().await {
            tracing::warn!(server = %self.server, %error, "cannot resolve the server yet, and will keep trying");
        }
        let mut destination = Destination::with_tls(&self.server.to_string(), Arc::new(tls))?;
        destination.transport = Arc::new(homing_gateway::transport_config());
        if let Some(bridge) = &self.bridge {
            destination.set_bridge(&bridge.to_string())?;
        }
        if let Some(name) = &self.name {
            let checked = name.clone().try_into();
            destination.server_name =
                checked.with_context(|| format!("{name:?} cannot name a server"))?;
        }
        Ok(destination)
    }
}

fn system_roots() -> Result<RootCertStore> {
    let roots = pem::system_roots();
    ensure!(
        !roots.is_empty(),
        "this system has no trusted roots: name some with --ca"
    );
    Ok(roots)
}
