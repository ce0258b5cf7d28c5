//! The one ECDSA P-256 certificate and the fleet secret that all processes of a run share.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use homing::fleet::Secrets;
use rustls::client::WebPkiServerVerifier;
use rustls::crypto::{CryptoProvider, aws_lc_rs, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::work::ALPN;

pub struct Identity {
    pub directory: PathBuf,
    pub certificate: String,
    pub key: String,
    pub secrets: Secrets,
}

impl Identity {
    pub fn create(directory: &Path) -> Result<Self> {
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        let certificate = rcgen::CertificateParams::new(["localhost".into()])?.self_signed(&key)?;
        fs::write(directory.join("certificate"), certificate.pem())?;
        fs::write(directory.join("key"), key.serialize_pem())?;
        fs::write(
            directory.join("secret"),
            Secrets::new(rand::random()).to_file(),
        )?;
        Self::load(directory)
    }

    pub fn load(directory: &Path) -> Result<Self> {
        Ok(Self {
            directory: directory.into(),
            certificate: fs::read_to_string(directory.join("certificate"))?,
            key: fs::read_to_string(directory.join("key"))?,
            secrets: Secrets::parse(&fs::read(directory.join("secret"))?)?,
        })
    }

    /// The same as Homing's settings, with rustls's stock suites. As in Homing, `ring` protects
    /// packets and aws-lc does the handshake, each being the faster at that.
    pub fn stock_server_tls(&self) -> Result<rustls::ServerConfig> {
        let key = PrivateKeyDer::from_pem_slice(self.key.as_bytes())?;
        let provider = CryptoProvider {
            cipher_suites: ring::DEFAULT_CIPHER_SUITES.to_vec(),
            kx_groups: homing::tls::provider().kx_groups.clone(),
            ..aws_lc_rs::default_provider()
        };
        let mut tls = rustls::ServerConfig::builder_with_provider(Arc::new(provider))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_no_client_auth()
            .with_single_cert(vec![self.der()?], key)?;
        tls.alpn_protocols = vec![ALPN.to_vec()];
        tls.ticketer = aws_lc_rs::Ticketer::new()?;
        tls.send_tls13_tickets = 1;
        Ok(tls)
    }

    pub fn server_config(&self) -> Result<homing::ServerConfig> {
        let key = PrivateKeyDer::from_pem_slice(self.key.as_bytes())?;
        Ok(homing::tls::server_config(vec![self.der()?], key, ALPN)?)
    }

    /// It offers only AES-128-GCM and X25519, so that every server does the same work.
    pub fn client_tls(&self) -> Result<rustls::ClientConfig> {
        self.client_tls_on(aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256)
    }

    pub fn client_tls_on(
        &self,
        suite: rustls::SupportedCipherSuite,
    ) -> Result<rustls::ClientConfig> {
        let provider = CryptoProvider {
            cipher_suites: vec![suite],
            kx_groups: vec![aws_lc_rs::kx_group::X25519],
            ..aws_lc_rs::default_provider()
        };
        let mut tls = rustls::ClientConfig::builder_with_provider(Arc::new(provider))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_webpki_verifier(self.verifier()?)
            .with_no_client_auth();
        tls.alpn_protocols = vec![ALPN.to_vec()];
        Ok(tls)
    }

    pub fn verifier(&self) -> Result<Arc<WebPkiServerVerifier>> {
        let mut roots = rustls::RootCertStore::empty();
        roots.add(self.der()?)?;
        let provider = homing::tls::provider();
        Ok(WebPkiServerVerifier::builder_with_provider(roots.into(), provider).build()?)
    }

    fn der(&self) -> Result<CertificateDer<'static>> {
        Ok(CertificateDer::from_pem_slice(self.certificate.as_bytes())?)
    }
}
