//! A lone server. Each stream starts with a byte for its kind, and eight that mean nothing.

use homing::rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use homing::{RecvStream, SendStream, Server};
use tokio::io::{AsyncReadExt, copy, repeat, sink};

use crate::Outcome;

/// The protocol of the `own_handler` example, so that one phone suits both.
pub const PROTOCOL: &[u8] = b"echo";
pub const ECHO: u8 = b'e';
pub const DOWNLOAD: u8 = b'd';
pub const UPLOAD: u8 = b'u';

pub async fn run(address: &str, chain: &str, key: &str) -> Outcome<()> {
    let chain = CertificateDer::pem_file_iter(chain)?.collect::<Result<_, _>>()?;
    let config = homing::tls::server_config(chain, PrivateKeyDer::from_pem_file(key)?, PROTOCOL)?;
    let server = Server::bind(address.parse()?, config, |session| async move {
        while let Ok((send, recv)) = session.accept_bi().await {
            tokio::spawn(serve(send, recv));
        }
    })?;
    println!("ok");
    Ok(server.stopped().await?)
}

async fn serve(mut send: SendStream, mut recv: RecvStream) -> Outcome<()> {
    let (kind, _) = (recv.read_u8().await?, recv.read_u64().await?);
    match kind {
        ECHO => copy(&mut recv, &mut send).await?,
        DOWNLOAD => copy(&mut repeat(7), &mut send).await?,
        _ => copy(&mut recv, &mut sink()).await?,
    };
    Ok(send.finish()?)
}
