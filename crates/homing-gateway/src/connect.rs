//! A local TCP port whose connections ride one roaming session.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use homing::{Client, ClientConfig, PathId};
use tokio::net::{TcpListener, TcpStream};

use crate::relay;

/// Asking the kernel for its route catches a lost link, a new address and a changed default route
/// alike, on any system. The interval is spent out of a handover's 200 ms.
const ROUTE_CHECK: Duration = Duration::from_millis(50);

/// Accepting fails when file descriptors run out, and would fail again at once.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Carries each of `listener`'s connections to the service behind `config.server`, whose ALPN must
/// be [`TCP_ALPN`](crate::TCP_ALPN). It follows the machine's network changes, and runs until it is
/// dropped. The session is dialled for the first connection, and again if it has ended.
pub async fn connect(listener: TcpListener, config: ClientConfig) -> io::Result<()> {
    let server = config.server;
    let client = Client::without_path(config)?;
    tokio::join!(follow_route(&client, server), accept(&client, listener));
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
    let session = client.session().await.map_err(io::Error::other)?;
    let (send, recv) = session.open_bi().await.map_err(io::Error::other)?;
    // An empty write announces the stream, for services that speak first.
    _ = session.with_connection(|connection| connection.write(send.id(), &[]));
    relay::relay(tcp, send, recv).await
}

async fn follow_route(client: &Client, server: SocketAddr) {
    let mut current: Option<(IpAddr, PathId)> = None;
    loop {
        // A failed check says nothing of the route, and the next one follows shortly.
        if let Ok(source) = source_address(server)
            && source != current.map(|(address, _)| address)
        {
            tracing::info!(?source, "using the system's current route to the server");
            if let Some((_, path)) = current {
                client.path_lost(path);
            }
            // Bound to its address, a socket cannot carry an old connection ID onto a new network.
            current = source.and_then(|address| {
                let path = client.migrate(UdpSocket::bind((address, 0)).ok()?);
                Some((address, path.ok()?))
            });
        }
        tokio::time::sleep(ROUTE_CHECK).await;
    }
}

/// The address that the kernel would send from, if it has a route. No packet is sent.
fn source_address(server: SocketAddr) -> io::Result<Option<IpAddr>> {
    let socket = match server {
        SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?,
        SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0))?,
    };
    let source = socket.connect(server).and_then(|()| socket.local_addr());
    Ok(source.ok().map(|source| source.ip()))
}
