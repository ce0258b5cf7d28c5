//! Certificates and keys from PEM files.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use rustls::RootCertStore;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use x509_parser::prelude::{ASN1Time, X509Certificate};

use crate::files::{self, unmarked};

/// At least one certificate.
pub fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let file = files::read(path)?;
    // rustls knows a marker only on a line of its own, and takes any other for a comment. Files
    // that were joined or pasted have them after another marker, an indent or a byte order mark.
    let text = String::from_utf8_lossy(&file).replace("-----BEGIN ", "\n-----BEGIN ");
    let text = Vec::from_iter(text.lines().map(str::trim)).join("\n");
    let chain: Vec<_> = CertificateDer::pem_slice_iter(text.as_bytes())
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

pub fn system_roots() -> RootCertStore {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    roots
}

pub fn key(path: &Path) -> Result<PrivateKeyDer<'static>> {
    // The parser's own error may quote a line of the key.
    PrivateKeyDer::from_pem_slice(unmarked(&files::read_secret(path)?))
        .ok()
        .with_context(|| format!("{} holds no unencrypted PEM private key", path.display()))
}

/// Fails if every phone whose clock is right would refuse this chain from a server.
pub fn ensure_acceptable(chain: &[CertificateDer<'_>]) -> Result<()> {
    let leaf = parse(&chain[0])?;
    let subject = leaf.subject();
    ensure!(
        !leaf.is_ca(),
        "the first certificate, of {subject}, is a CA's and not a server's"
    );
    let usage = leaf.extended_key_usage()?;
    ensure!(
        usage.is_none_or(|it| it.value.server_auth),
        "the certificate of {subject} is not for server authentication"
    );
    ensure!(
        leaf.subject_alternative_name()?.is_some(),
        "the certificate of {subject} has no subjectAltName"
    );
    for der in chain {
        let certificate = parse(der)?;
        let (subject, dates) = (certificate.subject(), certificate.validity());
        let now = ASN1Time::now();
        ensure!(
            now <= dates.not_after,
            "the certificate of {subject} expired on {}",
            dates.not_after
        );
        ensure!(
            dates.not_before <= now,
            "the certificate of {subject} is not valid until {}",
            dates.not_before
        );
    }
    Ok(())
}

fn parse<'a>(der: &'a CertificateDer<'_>) -> Result<X509Certificate<'a>> {
    let parsed = x509_parser::parse_x509_certificate(der);
    Ok(parsed.context("not an X.509 certificate")?.1)
}

/// When the first certificate of the chain to expire does so, in Unix time.
pub fn expiry_s(chain: &[CertificateDer<'_>]) -> Result<i64> {
    chain.iter().try_fold(i64::MAX, |soonest, der| {
        Ok(soonest.min(parse(der)?.validity().not_after.timestamp()))
    })
}
