//! The issuers of clients' certificates. TLS asks only in the handshake, and ignores a root's dates.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use rustls::RootCertStore;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::WebPkiClientVerifier;

use crate::pem;

/// The certificates of `forward.client_ca`, and when each expires.
#[derive(Default, PartialEq, Eq)]
pub struct Issuers(Vec<(CertificateDer<'static>, u64)>);

impl Issuers {
    pub fn load(path: &Path) -> Result<Self> {
        let roots = pem::certificates(path)?;
        let expiries = expiries(&roots).with_context(|| path.display().to_string())?;
        Ok(Self(roots.into_iter().zip(expiries).collect()))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// If a client's chain is good now, gives the last second for which that is sure to hold.
    pub fn vouch(&self, chain: &[CertificateDer<'_>], now_s: u64) -> Result<u64, &'static str> {
        let shown = expiries(chain).map_err(|_| UNREADABLE)?;
        let roots = self.0.iter().filter(|(_, expiry_s)| now_s <= *expiry_s);
        let mut store = RootCertStore::empty();
        store.add_parsable_certificates(roots.clone().map(|it| it.0.clone()));
        let now = UnixTime::since_unix_epoch(Duration::from_secs(now_s));
        let verifier =
            WebPkiClientVerifier::builder_with_provider(store.into(), homing::tls::provider());
        let verified =
            (verifier.build()).map(|it| it.verify_client_cert(&chain[0], &chain[1..], now));
        match verified {
            Ok(Ok(_)) => {
                let all = shown.iter().copied().chain(roots.map(|it| it.1));
                Ok(all.filter(|&it| now_s <= it).fold(shown[0], u64::min))
            }
            _ if shown.iter().any(|&it| it < now_s) => Err("the client certificate has expired"),
            _ => Err("the client certificate's issuer has expired, or is no longer trusted"),
        }
    }
}

pub const UNREADABLE: &str = "a certificate of the client's chain is malformed; issue it again";

fn expiries(certificates: &[CertificateDer<'_>]) -> Result<Vec<u64>> {
    let expiry_s = |one| Ok(pem::expiry_s(one)?.try_into().unwrap_or(0));
    certificates.chunks(1).map(expiry_s).collect()
}
