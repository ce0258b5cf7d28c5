//! Ready-made TLS settings. For anything else, such as client certificates, build rustls's own.
//!
//! All of them write their keys to the file that `SSLKEYLOGFILE` names, if it is set.

use std::sync::Arc;

use rustls::crypto::CryptoProvider;

/// rustls's usual provider, with AES-128-GCM first and in a form that keeps sessions small.
pub fn provider() -> Arc<CryptoProvider> {
    Arc::new(homing_quic::provider())
}

/// The start of a client's settings. They also allow TLS 1.2, which a bridge's front may need.
/// QUIC neither offers nor accepts it.
#[cfg(feature = "client")]
pub fn client_builder() -> rustls::ConfigBuilder<rustls::ClientConfig, rustls::WantsVerifier> {
    let mut provider = homing_quic::provider();
    let usual = rustls::crypto::aws_lc_rs::DEFAULT_CIPHER_SUITES.iter();
    (provider.cipher_suites).extend(usual.filter(|suite| suite.tls13().is_none()));
    rustls::ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .expect("the provider has suites for both versions")
}

/// Settings for reaching `server`, whose certificate for `name` is signed by one of `roots`.
#[cfg(feature = "client")]
pub fn client_config(
    server: std::net::SocketAddr,
    name: &str,
    roots: impl IntoIterator<Item = rustls::pki_types::CertificateDer<'static>>,
    alpn: &[u8],
) -> Result<crate::ClientConfig, rustls::Error> {
    let tls = client_settings(roots, alpn)?;
    let server_name = name.to_owned().try_into();
    let invalid = |_| rustls::Error::General(format!("{name:?} is no DNS name or IP address"));
    Ok(crate::ClientConfig {
        tls: Arc::new(tls),
        transport: Arc::default(),
        server_name: server_name.map_err(invalid)?,
        server,
    })
}

/// rustls's settings for a client that trusts `roots` and speaks `alpn`.
#[cfg(feature = "client")]
pub fn client_settings(
    roots: impl IntoIterator<Item = rustls::pki_types::CertificateDer<'static>>,
    alpn: &[u8],
) -> Result<rustls::ClientConfig, rustls::Error> {
    let mut store = rustls::RootCertStore::empty();
    roots.into_iter().try_for_each(|root| store.add(root))?;
    let mut tls = client_builder()
        .with_root_certificates(store)
        .with_no_client_auth();
    tls.alpn_protocols = vec![alpn.to_vec()];
    tls.key_log = Arc::new(rustls::KeyLogFile::new());
    Ok(tls)
}

/// A verifier that trusts the system's roots. On Android, those that the user or an employer has
/// added count only `with_added_roots`.
#[cfg(all(feature = "client", not(target_os = "android")))]
pub fn system_verifier(
    with_added_roots: bool,
) -> Result<Arc<dyn rustls::client::danger::ServerCertVerifier>, rustls::Error> {
    let _ = with_added_roots;
    Ok(Arc::new(rustls_platform_verifier::Verifier::new(
        provider(),
    )?))
}

/// Android's own verifier can be reached only through JNI, so its roots are read from their
/// folders. Android 14 moved them into a module that is updated apart from the system.
#[cfg(all(feature = "client", target_os = "android"))]
pub fn system_verifier(
    with_added_roots: bool,
) -> Result<Arc<dyn rustls::client::danger::ServerCertVerifier>, rustls::Error> {
    const IDS_FOR_EACH_USER: u32 = 100_000;
    let folders = [
        "/apex/com.android.conscrypt/cacerts",
        "/system/etc/security/cacerts",
    ];
    let read = |folder: &str| {
        rustls_native_certs::load_certs_from_paths(None, Some(folder.as_ref())).certs
    };
    let roots = folders.into_iter().map(read).find(|it| !it.is_empty());
    let mut store = rustls::RootCertStore::empty();
    store.add_parsable_certificates(roots.unwrap_or_default());
    if with_added_roots {
        let user = rustix::process::getuid().as_raw() / IDS_FOR_EACH_USER;
        store.add_parsable_certificates(read(&format!("/data/misc/user/{user}/cacerts-added")));
    }
    let verifier =
        rustls::client::WebPkiServerVerifier::builder_with_provider(store.into(), provider());
    let no_roots = |_| rustls::Error::General("this system has no trusted roots".into());
    Ok(verifier.build().map_err(no_roots)?)
}

/// Settings for a server that takes any client, and speaks `alpn`.
#[cfg(feature = "server")]
pub fn server_config(
    chain: Vec<rustls::pki_types::CertificateDer<'static>>,
    key: rustls::pki_types::PrivateKeyDer<'static>,
    alpn: &[u8],
) -> Result<crate::ServerConfig, rustls::Error> {
    let ticket_key = homing_quic::TicketKey::of(&key);
    let mut tls = rustls::ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_no_client_auth()
        .with_single_cert(chain, key)?;
    tls.alpn_protocols = vec![alpn.to_vec()];
    tls.ticketer = rustls::crypto::aws_lc_rs::Ticketer::new()?;
    tls.send_tls13_tickets = 1;
    tls.key_log = Arc::new(rustls::KeyLogFile::new());
    Ok(crate::ServerConfig {
        ticket_key,
        ..crate::ServerConfig::new(Arc::new(tls))
    })
}
