//! Where the fleet is, and whom to trust.

use std::sync::Arc;
use std::time::Duration;

use homing::{Destination, LONGEST_KEEP_ALIVE};
use rustls::RootCertStore;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::HomingError;

type Failure = Box<dyn std::error::Error>;

#[derive(Clone, uniffi::Record)]
pub struct Settings {
    /// The fleet's name or address, with a port, such as `fleet.example:443`.
    pub address: String,
    /// The name in the fleet's certificate, if that is not the address's host.
    #[uniffi(default = None)]
    pub server_name: Option<String>,
    /// Certificates in PEM to trust in place of the platform's roots.
    #[uniffi(default = None)]
    pub roots: Option<String>,
    /// A client certificate's chain and private key in PEM, for a fleet that demands one.
    #[uniffi(default = None)]
    pub identity: Option<String>,
    /// The host and port to reach by TCP where UDP fails, if they are not the address's.
    #[uniffi(default = None)]
    pub bridge: Option<String>,
    /// How long an idle phone stays silent: 20 s by default, and two minutes at most. A longer time lets
    /// the radio sleep, and an update may wait that long after a NAT has rebound.
    #[uniffi(default = None)]
    pub keep_alive: Option<Duration>,
}

/// When a quiet phone checks that the fleet can still reach it.
#[derive(Clone, Copy, uniffi::Enum)]
pub enum Watching {
    /// While its radio is awake anyway, and on an unmetered network. This is the default.
    WhenCheap,
    /// This keeps a cellular radio awake, and costs 260 kB an hour.
    Always,
    Never,
}

impl From<Watching> for homing::Watching {
    fn from(watching: Watching) -> Self {
        match watching {
            Watching::WhenCheap => Self::WhenCheap,
            Watching::Always => Self::Always,
            Watching::Never => Self::Never,
        }
    }
}

impl Settings {
    pub(crate) fn destination(self, protocol: &[u8]) -> Result<Destination, HomingError> {
        self.parse(protocol).map_err(HomingError::invalid)
    }

    fn parse(self, protocol: &[u8]) -> Result<Destination, Failure> {
        if !(1..=255).contains(&protocol.len()) {
            return Err("a protocol's name has 1 to 255 bytes".into());
        }
        let tls = homing::tls::client_builder();
        let tls = match &self.roots {
            Some(roots) => {
                let mut store = RootCertStore::empty();
                certificates(roots, "roots")?
                    .into_iter()
                    .try_for_each(|root| store.add(root))?;
                tls.with_root_certificates(store)
            }
            None => (tls.dangerous())
                .with_custom_certificate_verifier(homing::tls::system_verifier(false)?),
        };
        let mut tls = match &self.identity {
            Some(pem) => {
                let key = PrivateKeyDer::from_pem_slice(pem.as_bytes());
                let key = key.map_err(|_| "the identity holds no private key")?;
                tls.with_client_auth_cert(certificates(pem, "identity")?, key)?
            }
            None => tls.with_no_client_auth(),
        };
        tls.alpn_protocols = vec![protocol.to_vec()];
        let mut destination = Destination::with_tls(&self.address, Arc::new(tls))?;
        if let Some(name) = self.server_name {
            destination.server_name = name.try_into()?;
        }
        if let Some(bridge) = self.bridge {
            destination.set_bridge(&bridge)?;
        }
        if let Some(keep_alive) = self.keep_alive {
            if !(Duration::from_secs(1)..=LONGEST_KEEP_ALIVE).contains(&keep_alive) {
                return Err("a keep-alive is from one second to two minutes".into());
            }
            Arc::make_mut(&mut destination.transport).keep_alive = Some(keep_alive);
        }
        Ok(destination)
    }
}

fn certificates(pem: &str, field: &str) -> Result<Vec<CertificateDer<'static>>, Failure> {
    let found: Vec<_> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<_, _>>()?;
    match found.is_empty() {
        true => Err(format!("there is no PEM certificate in {field}").into()),
        false => Ok(found),
    }
}
