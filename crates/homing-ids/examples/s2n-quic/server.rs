//! An s2n-quic server behind `homing sidecar`. It answers each stream with the client's address and a
//! new line, and then echoes it.
//!
//! s2n_quic_server IP:PORT CERTIFICATE KEY SIDECAR_FOLDER

use std::error::Error;
use std::path::Path;

use homing_ids::Ids;
use s2n_quic::provider::tls::rustls;
use s2n_quic::{Connection, Server};
use tokio::io::AsyncWriteExt;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error + Send + Sync>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [listen, certificate, key, folder] = &arguments[..] else {
        return Err("give IP:PORT CERTIFICATE KEY SIDECAR_FOLDER".into());
    };
    let tls = rustls::Server::builder()
        .with_certificate(Path::new(certificate), Path::new(key))?
        .with_application_protocols(["whoami"].iter())?
        .build()?;

    let ids = Ids::open(folder)?;
    let mut server = Server::builder()
        .with_connection_id(ids.clone())?
        .with_stateless_reset_token(ids)?
        .with_tls(tls)?
        .with_io(listen.as_str())?
        .start()?;

    while let Some(session) = server.accept().await {
        tokio::spawn(serve(session));
    }
    Ok(())
}

async fn serve(mut session: Connection) {
    while let Ok(Some(stream)) = session.accept_bidirectional_stream().await {
        let Ok(client) = session.remote_addr() else {
            return;
        };
        let client = format!("{}\n", client.ip().to_canonical());
        let (mut receive, mut send) = stream.split();
        tokio::spawn(async move {
            send.write_all(client.as_bytes()).await?;
            tokio::io::copy(&mut receive, &mut send).await
        });
    }
}
