//! Certificates and keys from PEM files.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use rustls::RootCertStore;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::files::{self, unmarked};

/// At least one certificate.
pub fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let chain: Vec<_> = CertificateDer::pem_slice_iter(unmarked(&files::read(path)?))
        .collect::<Result<_, _>>()
        .with_context(|| format!("{} is not valid PEM", path.display()))?;
    ensure!(
        !chain.is_empty(),
        "{} holds no PEM certificate",
        path.display()
    );
    Ok(chain)
}

pub fn roots(path: &Path) -> Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    for root in certificates(path)? {
        roots
            .add(root)
            .with_context(|| format!("{} holds an unusable root", path.display()))?;
    }
    Ok(roots)
}

pub fn key(path: &Path) -> Result<PrivateKeyDer<'static>> {
    // The parser's own error may quote a line of the key.
    PrivateKeyDer::from_pem_slice(unmarked(&files::read_secret(path)?))
        .ok()
        .with_context(|| format!("{} holds no unencrypted PEM private key", path.display()))
}

/// When the first certificate of the chain to expire does so, in Unix time.
pub fn expiry_s(chain: &[CertificateDer<'_>]) -> Result<i64> {
    chain.iter().try_fold(i64::MAX, |soonest, der| {
        let (_, certificate) =
            x509_parser::parse_x509_certificate(der).context("not an X.509 certificate")?;
        Ok(soonest.min(certificate.validity().not_after.timestamp()))
    })
}
