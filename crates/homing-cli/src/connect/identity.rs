//! A client's certificate, which is read again for each handshake so that a renewal needs no restart.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};

use anyhow::{Context, Result};
use rustls::SignatureScheme;
use rustls::client::ResolvesClientCert;
use rustls::sign::CertifiedKey;

use crate::pem;

#[derive(Debug)]
pub struct Identity {
    files: Files,
    /// It serves while the files cannot be used, as when only one of them has been replaced.
    last_good: Mutex<Arc<CertifiedKey>>,
}

#[derive(Debug)]
pub struct Files {
    pub cert: PathBuf,
    pub key: PathBuf,
}

impl Files {
    fn read(&self) -> Result<Arc<CertifiedKey>> {
        let (chain, key) = (pem::certificates(&self.cert)?, pem::key(&self.key)?);
        rustls::server::ParsedCertificate::try_from(&chain[0])
            .context("--cert cannot be used: it must be an X.509 certificate of version 3")?;
        let identity = CertifiedKey::from_der(chain, key, &homing::tls::provider());
        Ok(Arc::new(identity.context("--key does not go with --cert")?))
    }
}

impl Identity {
    pub fn read(files: Files) -> Result<Self> {
        let last_good = Mutex::new(files.read()?);
        Ok(Self { files, last_good })
    }
}

impl ResolvesClientCert for Identity {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        let mut last_good = (self.last_good.lock()).unwrap_or_else(PoisonError::into_inner);
        match self.files.read() {
            Ok(identity) => *last_good = identity,
            Err(error) => tracing::warn!("keeping the earlier certificate: {error:#}"),
        }
        Some(last_good.clone())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_renewal_is_used_once_both_files_have_been_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let [cert, key] = ["cert", "key"].map(|name| folder.path().join(name));
        let [old, new] = [(); 2].map(|()| rcgen::generate_simple_self_signed([]).unwrap());
        let write = |path, text: String| {
            std::fs::write(path, text).unwrap();
            std::fs::set_permissions(path, PermissionsExt::from_mode(0o600)).unwrap();
        };
        write(&cert, old.cert.pem());
        write(&key, old.signing_key.serialize_pem());
        let files = Files {
            cert: cert.clone(),
            key: key.clone(),
        };
        let identity = Identity::read(files).unwrap();
        let shown = || identity.resolve(&[], &[]).unwrap().cert[0].clone();

        write(&cert, new.cert.pem());
        assert_eq!(shown(), *old.cert.der());
        write(&key, new.signing_key.serialize_pem());
        assert_eq!(shown(), *new.cert.der());
    }
}
