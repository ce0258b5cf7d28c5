//! Checks the fleet's certificate once for all of a shard's phones, which spares each one of its two
//! signatures. Each still checks its own handshake's signature.

use std::sync::{Arc, OnceLock};

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};

#[derive(Debug)]
struct Once {
    verifier: Arc<WebPkiServerVerifier>,
    /// The first that passed. Every phone asks for the same name.
    passed: OnceLock<CertificateDer<'static>>,
}

pub fn check_once(tls: &mut ClientConfig, root: CertificateDer<'static>) -> anyhow::Result<()> {
    let mut roots = RootCertStore::empty();
    roots.add(root)?;
    let provider = tls.crypto_provider().clone();
    let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), provider).build()?;
    let passed = OnceLock::new();
    (tls.dangerous()).set_certificate_verifier(Arc::new(Once { verifier, passed }));
    Ok(())
}

impl ServerCertVerifier for Once {
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if self.passed.get() != Some(own) {
            (self.verifier).verify_server_cert(own, chain, name, ocsp, now)?;
            self.passed.get_or_init(|| own.clone().into_owned());
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        own: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.verifier.verify_tls12_signature(message, own, signed)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        own: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.verifier.verify_tls13_signature(message, own, signed)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.verifier.supported_verify_schemes()
    }
}
