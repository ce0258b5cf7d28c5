//! A lone server. Each stream starts with a byte for its kind, and eight that mean nothing.

use homing::rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use homing::{RecvStream, SendStream, Server, ServerConfig, Session};
use tokio::io::{AsyncReadExt, copy, repeat, sink};

use crate::Outcome;

/// The protocol of the `own_handler` example, so that one phone suits both.
pub const PROTOCOL: &[u8] = b"echo";
pub const ECHO: u8 = b'e';
pub const DOWNLOAD: u8 = b'd';
pub const UPLOAD: u8 = b'u';

pub async fn run(address: &str, chain: &str, key: &str) -> Outcome<()> {
    let server = Server::bind(
        address.parse()?,
        config(chain, key)?,
        |session| async move {
            while let Ok((send, recv)) = session.accept_bi().await {
                tokio::spawn(serve(send, recv));
            }
        },
    )?;
    println!("ok");
    Ok(server.stopped().await?)
}

/// Reads `early` bytes of a session's first stream, and outgrows the memory budget when a second
/// comes. Once the session is closed, it prints how many bytes the first gave in all, or the error.
pub async fn run_late_reader(address: &str, chain: &str, key: &str, early: usize) -> Outcome<()> {
    let config = config(chain, key)?;
    let budget = config.memory;
    let read = move |session: Session| async move {
        let ((_send, mut recv), mut bytes) = (session.accept_bi().await?, vec![0; early]);
        if early > 0 {
            recv.read_exact(&mut bytes).await?;
        }
        let _second = session.accept_bi().await?;
        session.with_connection(|it| it.set_application_bytes(budget + budget / 8));
        println!("{}", session.closed().await);
        recv.read_to_end(&mut bytes).await?;
        Outcome::Ok(bytes.len())
    };
    let server = Server::bind(address.parse()?, config, move |session| async move {
        match read(session).await {
            Ok(len) => println!("ok {len}"),
            Err(error) => println!("error {error}"),
        }
    })?;
    println!("ok");
    Ok(server.stopped().await?)
}

fn config(chain: &str, key: &str) -> Outcome<ServerConfig> {
    let chain = CertificateDer::pem_file_iter(chain)?.collect::<Result<_, _>>()?;
    let key = PrivateKeyDer::from_pem_file(key)?;
    Ok(homing::tls::server_config(chain, key, PROTOCOL)?)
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
