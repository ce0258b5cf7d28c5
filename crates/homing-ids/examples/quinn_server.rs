//! A quinn server behind `homing sidecar`. It answers each stream with the client's address and a
//! new line, and then echoes it.
//!
//! quinn_server IP:PORT CERTIFICATE KEY SIDECAR_FOLDER [SECONDS_FOR_EACH_ID]

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use homing_ids::Ids;
use quinn::crypto::rustls::QuicServerConfig;
use quinn::rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [listen, certificate, key, folder, lifetime @ ..] = &arguments[..] else {
        return Err("give IP:PORT CERTIFICATE KEY SIDECAR_FOLDER".into());
    };
    let chain = CertificateDer::pem_file_iter(certificate)?.collect::<Result<_, _>>()?;
    let provider = Arc::new(quinn::rustls::crypto::aws_lc_rs::default_provider());
    let tls = quinn::rustls::ServerConfig::builder_with_provider(provider);
    let tls = tls
        .with_safe_default_protocol_versions()?
        .with_no_client_auth();
    let mut tls = tls.with_single_cert(chain, PrivateKeyDer::from_pem_file(key)?)?;
    tls.alpn_protocols = vec![b"whoami".into()];
    let server = quinn::ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls)?));

    let mut ids = Ids::open(folder)?;
    if let [seconds] = lifetime {
        ids = ids.with_lifetime(Duration::from_secs(seconds.parse()?));
    }
    let (socket, runtime) = (std::net::UdpSocket::bind(listen)?, quinn::TokioRuntime);
    let endpoint =
        quinn::Endpoint::new(ids.quinn_config(), Some(server), socket, Arc::new(runtime))?;

    while let Some(incoming) = endpoint.accept().await {
        tokio::spawn(serve(incoming));
    }
    Ok(())
}

async fn serve(incoming: quinn::Incoming) {
    let Ok(session) = incoming.await else { return };
    while let Ok((mut send, mut receive)) = session.accept_bi().await {
        let client = format!("{}\n", session.remote_address().ip().to_canonical());
        tokio::spawn(async move {
            send.write_all(client.as_bytes()).await?;
            tokio::io::copy(&mut receive, &mut send).await
        });
    }
}
