//! `homing init`: the files of a new fleet.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::num::NonZeroU16;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use homing_fleet::Secrets;
use ipnet::IpNet;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose,
};
use rustls::pki_types::{DnsName, ServerName};
use time::{Duration, OffsetDateTime};

use crate::config::{HostPort, PortRange};
use crate::files::{self, Readers};
use crate::host::random;

/// Apple's systems refuse a server certificate that is valid for longer.
const LEAF_DAYS: i64 = 824;
const ROOT_DAYS: i64 = 3650;

/// The file that tells the first balancers that no phone holds an ID yet.
pub const NEW_FLEET: &str = "new-fleet";

/// A dispatcher's certificate and key. It has signed itself, so a door that trusts it trusts no driver.
pub const DISPATCHER: [&str; 2] = ["dispatcher.pem", "dispatcher.key"];

type NewFile = (&'static str, String, Readers);

/// What a fleet's backends serve.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Purpose {
    /// Forward each stream to the TCP service that --to names, for clients that have a certificate
    Tcp,
    /// Pass HTTP/3 requests to the HTTP service that --to names
    Http3,
    /// A program or a QUIC server of your own
    Own,
    /// Durable uploads and route updates. On several machines it needs PostgreSQL.
    #[cfg_attr(not(feature = "courier"), value(skip))]
    Courier,
}

impl Purpose {
    pub const DEFAULT: Option<Self> = match cfg!(feature = "courier") {
        true => Some(Self::Courier),
        false => None,
    };
}

#[derive(clap::Args)]
pub struct InitArgs {
    /// What the fleet is for
    #[arg(long = "for", value_name = "WHAT", required = Purpose::DEFAULT.is_none())]
    #[cfg_attr(feature = "courier", arg(default_value = "courier"))]
    pub purpose: Option<Purpose>,
    /// The service behind a gateway, as each backend reaches it
    #[arg(long, value_name = "HOST:PORT", required_if_eq_any = [("purpose", "tcp"), ("purpose", "http3")])]
    pub to: Option<HostPort>,
    /// Where to write the files
    #[arg(long, default_value = ".")]
    pub dir: PathBuf,
    /// A balancer's address inside the fleet, or a DNS name for several (repeatable)
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:4434")]
    pub balancer: Vec<HostPort>,
    /// How many balancers may run at once. Over half of them become `fleet.quorum`.
    #[arg(long, value_name = "N")]
    pub balancers: Option<NonZeroU16>,
    /// The network that holds every backend. Leave room to grow. A narrower one lets fewer forged IDs pass.
    #[arg(long, value_name = "CIDR", default_value = "127.0.0.1/32")]
    pub backend_network: IpNet,
    /// A name or address for the server's certificate (repeatable)
    #[arg(long, default_value = "localhost", value_parser = parse_name)]
    pub name: Vec<String>,
}

/// A name that a client can match: a DNS name, a wildcard before two labels or more, or an IP address.
fn parse_name(text: &str) -> Result<String, &'static str> {
    let name = text.strip_suffix('.').unwrap_or(text);
    let matchable = match name.strip_prefix("*.") {
        Some(domain) => domain.contains('.') && DnsName::try_from(domain).is_ok(),
        None => ServerName::try_from(name).is_ok(),
    };
    matchable.then(|| name.to_owned()).ok_or(
        "expected a DNS name in ASCII or an IP address, such as courier.example, with no scheme or port",
    )
}

pub fn run(args: &InitArgs) -> Result<String> {
    args.write()?;
    let settings = args.dir.join("homing.toml");
    Ok(format!(
        "Wrote {}, with the fleet's secret and certificates beside it.{}{}",
        settings.display(),
        match args.purpose {
            Some(Purpose::Courier) =>
                "\nThis fleet is for the courier. `homing init --for` makes one for a TCP or HTTP service, which needs no store.",
            _ => "",
        },
        match args.balancers {
            Some(_) => "",
            None =>
                "\nSet `fleet.quorum` there, since --balancers did not say how many may run at once.",
        }
    ))
}

impl InitArgs {
    pub fn write(&self) -> Result<()> {
        PortRange::default()
            .within(self.backend_network)
            .context("--backend-network")?;
        ensure!(
            self.to.is_none() || matches!(self.purpose, Some(Purpose::Tcp | Purpose::Http3)),
            "--to needs --for tcp or --for http3"
        );
        let files = self.files()?;
        if let Some((name, ..)) = files.iter().find(|(name, ..)| self.dir.join(name).exists()) {
            bail!(
                "{} already exists, so nothing was written",
                self.dir.join(name).display()
            );
        }
        std::fs::create_dir_all(&self.dir)
            .with_context(|| format!("cannot make {}", self.dir.display()))?;
        for (name, contents, readers) in files {
            files::write(&self.dir.join(name), contents, readers)?;
        }
        #[cfg(feature = "courier")]
        if self.purpose == Some(Purpose::Courier) {
            self.make_store()?;
        }
        Ok(())
    }

    #[cfg(feature = "courier")]
    fn make_store(&self) -> Result<()> {
        let photos = self.dir.join("photos");
        let settings = homing_store::Settings {
            id_file: Some(self.dir.join(crate::photos::ID_FILE)),
            ..Default::default()
        };
        homing_store::PhotoStore::open_with(&photos, settings)
            .with_context(|| format!("cannot make {}", photos.display()))?;
        Ok(())
    }

    fn files(&self) -> Result<Vec<NewFile>> {
        let mut params = certificate("Homing fleet root", &[], ROOT_DAYS)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let root = CertifiedIssuer::self_signed(params, key_pair()?)?;
        let leaf = |subject: &str, names: &[String], usage| -> Result<(String, String)> {
            let mut params = certificate(subject, names, LEAF_DAYS)?;
            params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
            params.extended_key_usages = vec![usage];
            params.use_authority_key_identifier_extension = true;
            let key = key_pair()?;
            Ok((params.signed_by(&key, &root)?.pem(), key.serialize_pem()))
        };
        let server = leaf(
            &self.name[0],
            &self.name,
            ExtendedKeyUsagePurpose::ServerAuth,
        )
        .context("--name")?;
        let client = leaf("client", &[], ExtendedKeyUsagePurpose::ClientAuth)?;
        let mut files = vec![
            (
                "fleet.secret",
                Secrets::new(random()).to_file(),
                Readers::Owner,
            ),
            ("ca.pem", root.pem(), Readers::Anyone),
            ("ca.key", root.key().serialize_pem(), Readers::Owner),
            ("server.pem", server.0, Readers::Anyone),
            ("server.key", server.1, Readers::Owner),
            ("client.pem", client.0, Readers::Anyone),
            ("client.key", client.1, Readers::Owner),
            (
                NEW_FLEET,
                "No fleet has run under this secret. The first balancer removes this file.\n"
                    .into(),
                Readers::Anyone,
            ),
        ];
        if self.purpose == Some(Purpose::Courier) {
            let token_key = hex::encode(random::<32>()) + "\n";
            files.push(("token.key", token_key, Readers::Owner));
            files.extend(dispatcher()?);
        }
        files.push(("homing.toml", self.settings(), Readers::Anyone));
        Ok(files)
    }

    /// A fleet on several machines tests its default route, by an address that is reserved for examples.
    fn stand_in_for_phones(&self) -> IpAddr {
        match self.backend_network.addr() {
            IpAddr::V4(it) if it.is_loopback() => Ipv4Addr::LOCALHOST.into(),
            IpAddr::V6(it) if it.is_loopback() => Ipv6Addr::LOCALHOST.into(),
            IpAddr::V4(_) => Ipv4Addr::new(198, 51, 100, 1).into(),
            IpAddr::V6(_) => Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 1).into(),
        }
    }

    fn applications(&self) -> String {
        let to = toml::Value::from(self.to.as_ref().map_or(String::new(), HostPort::to_string));
        match self.purpose {
            Some(Purpose::Tcp) => format!(include_str!("init/tcp.toml.in"), to = to),
            Some(Purpose::Http3) => format!(include_str!("init/http3.toml.in"), to = to),
            Some(Purpose::Courier) => include_str!("init/courier.toml.in").into(),
            Some(Purpose::Own) | None => String::new(),
        }
    }

    fn settings(&self) -> String {
        let balancers: Vec<_> = self.balancer.iter().map(HostPort::to_string).collect();
        format!(
            include_str!("init/homing.toml.in"),
            balancers = toml::Value::from(balancers),
            routes_to = toml::Value::from(vec![self.stand_in_for_phones().to_string()]),
            backend_network = self.backend_network,
            applications = self.applications(),
            quorum = self.balancers.map_or("# quorum = 1".into(), |it| format!(
                "quorum = {}",
                homing_fleet::quorum_of(it.get().into())
            )),
        )
    }
}

pub fn dispatcher() -> Result<[NewFile; 2]> {
    let (mut params, key) = (certificate("dispatcher", &[], ROOT_DAYS)?, key_pair()?);
    params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
    Ok([
        (
            DISPATCHER[0],
            params.self_signed(&key)?.pem(),
            Readers::Anyone,
        ),
        (DISPATCHER[1], key.serialize_pem(), Readers::Owner),
    ])
}

/// P-256, which every client takes and which is the cheapest curve to sign handshakes with.
fn key_pair() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn certificate(subject: &str, names: &[String], days: i64) -> Result<CertificateParams> {
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name.push(DnType::CommonName, subject);
    // A day early, for clients whose clocks are behind.
    params.not_before = OffsetDateTime::now_utc() - Duration::DAY;
    params.not_after = params.not_before + Duration::days(days);
    Ok(params)
}
