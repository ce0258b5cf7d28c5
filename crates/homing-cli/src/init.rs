//! `homing init`: the files of a new fleet.

use std::num::NonZeroU16;
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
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

#[derive(clap::Args)]
pub struct InitArgs {
    /// Where to write the files
    #[arg(long, default_value = ".")]
    pub dir: PathBuf,
    /// A balancer's address inside the fleet, or a DNS name for several (repeatable)
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:4434")]
    pub balancer: Vec<HostPort>,
    /// How many balancers may run at once. Over half of them become `fleet.quorum`.
    #[arg(long, value_name = "N")]
    pub balancers: Option<NonZeroU16>,
    /// The network that holds every backend. The narrower, the rarer a forged ID.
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
        "Wrote {}, with the fleet's secret and certificates beside it.{}",
        settings.display(),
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
        let photos = self.dir.join("photos");
        let settings = homing_store::Settings {
            id_file: Some(self.dir.join(crate::photos::ID_FILE)),
            ..Default::default()
        };
        homing_store::PhotoStore::open_with(&photos, settings)
            .with_context(|| format!("cannot make {}", photos.display()))?;
        Ok(())
    }

    fn files(&self) -> Result<Vec<(&'static str, String, Readers)>> {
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
        Ok(vec![
            (
                "fleet.secret",
                Secrets::new(random()).to_file(),
                Readers::Owner,
            ),
            (
                "token.key",
                hex::encode(random::<32>()) + "\n",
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
            ("homing.toml", self.settings(), Readers::Anyone),
        ])
    }

    fn settings(&self) -> String {
        let balancers: Vec<_> = self.balancer.iter().map(HostPort::to_string).collect();
        format!(
            include_str!("homing.toml.in"),
            balancers = toml::Value::from(balancers),
            backend_network = self.backend_network,
            quorum = self.balancers.map_or("# quorum = 1".into(), |it| format!(
                "quorum = {}",
                homing_fleet::quorum_of(it.get().into())
            )),
        )
    }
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
