//! A local TCP port whose connections ride one roaming session.

mod follow;
mod route;

use std::io;
use std::time::Duration;

use homing::{Client, Destination};
use tokio::net::{TcpListener, TcpStream};

use crate::relay;

/// Accepting fails when file descriptors run out, and would fail again at once.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Carries each of `listener`'s connections to the service at `destination`, whose ALPN must
/// be [`TCP_ALPN`](crate::TCP_ALPN). It follows the machine's network changes, and runs until it is
/// dropped. The session is dialled for the first connection, and again if it has ended.
pub async fn connect(listener: TcpListener, destination: impl Into<Destination>) -> io::Result<()> {
    let client = Client::without_path(destination)?;
    tokio::join!(follow::follow_routes(&client), accept(&client, listener));
    Ok(())
}

async fn accept(client: &Client, listener: TcpListener) {
    loop {
        match listener.accept().await {
            Ok((tcp, local)) => {
                let client = client.clone();
                tokio::spawn(async move {
                    if let Err(error) = carry(client, tcp).await {
                        tracing::warn!(%local, %error, "a connection was reset");
                    }
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

async fn carry(client: Client, tcp: TcpStream) -> io::Result<()> {
    relay::prepare(&tcp)?;
    let session = client
        .session()
        .await
        .map_err(|reason| match client.path_error() {
            Some(cause) => io::Error::other(format!("{reason}: {cause}")),
            None => io::Error::other(reason),
        })?;
    let (send, recv) = session.open_bi().await.map_err(io::Error::other)?;
    // An empty write announces the stream, for services that speak first.
    _ = session.with_connection(|connection| connection.write(send.id(), &[]));
    relay::relay(tcp, send, recv).await
}
