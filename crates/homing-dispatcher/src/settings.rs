use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::{ClientConfig, RootCertStore};

use crate::{Cause, Error};

#[derive(Clone, Debug)]
pub struct Settings {
    /// It must have a certificate that `dispatch.door.client_ca` vouches for.
    pub tls: ClientConfig,
    /// The name that phones dial, whose certificate the doors show too.
    pub server_name: ServerName<'static>,
    /// The fleet's `dispatch.prefix`.
    pub prefix: String,
    /// If several programs push to one driver, each should name itself, which gives it an order of its own.
    pub sender: String,
    /// The least time between two small batches to one door. A longer one costs this program less.
    pub pace: Duration,
    /// For how long an update is tried again.
    pub patience: Duration,
    /// How much may be unanswered. Further updates wait for room.
    pub window_bytes: usize,
}

impl Settings {
    pub fn new(server_name: ServerName<'static>, tls: ClientConfig) -> Self {
        Self {
            tls,
            server_name,
            prefix: "homing".into(),
            sender: String::new(),
            pace: Duration::from_millis(10),
            patience: Duration::from_secs(30),
            window_bytes: 64 << 20,
        }
    }

    /// From PEM files: the roots of the doors' certificate, and this dispatcher's certificate and key.
    pub fn from_files(
        server_name: ServerName<'static>,
        [ca, certificate, key]: [impl AsRef<Path>; 3],
    ) -> Result<Self, Error> {
        let chain = |path: &Path| -> Result<Vec<_>, Cause> {
            let chain = CertificateDer::pem_file_iter(path)?.collect::<Result<Vec<_>, _>>()?;
            (!chain.is_empty())
                .then_some(chain)
                .ok_or("it holds no certificate".into())
        };
        let roots = read(ca, |path| {
            let mut roots = RootCertStore::empty();
            chain(path)?.into_iter().try_for_each(|it| roots.add(it))?;
            Ok(roots)
        })?;
        let chain = read(certificate, chain)?;
        let tls = read(key, |path| {
            let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
            Ok(ClientConfig::builder_with_provider(provider)
                .with_protocol_versions(&[&rustls::version::TLS13])?
                .with_root_certificates(roots)
                .with_client_auth_cert(chain, PrivateKeyDer::from_pem_file(path)?)?)
        })?;
        Ok(Self::new(server_name, tls))
    }
}

fn read<T>(
    path: impl AsRef<Path>,
    parse: impl FnOnce(&Path) -> Result<T, Cause>,
) -> Result<T, Error> {
    let path = path.as_ref();
    parse(path).map_err(|cause| Error::File {
        path: path.display().to_string(),
        cause,
    })
}
