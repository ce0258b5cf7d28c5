//! A local TCP port whose connections ride one roaming session.

mod follow;
mod route;
mod uplink;

use std::io;
use std::time::Duration;

use homing::{Client, Destination, RecvStream, SendStream, StreamError};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::{StreamCode, relay};

type Stream = (SendStream, RecvStream);

/// Accepting fails when file descriptors run out, and would fail again at once.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// At a stop, how long connections have to end by themselves, and then their resets to leave.
const LAST_BYTES: Duration = Duration::from_secs(1);
const LAST_WORDS: Duration = Duration::from_secs(2);

/// Carries each of `listener`'s connections to the service at `destination`, whose ALPN must
/// be [`TCP_ALPN`](crate::TCP_ALPN). It follows the machine's network changes, and runs until it is
/// dropped, which resets its connections. The session is dialled for the first connection, and again if it has ended.
pub async fn connect(listener: TcpListener, destination: impl Into<Destination>) -> io::Result<()> {
    connect_until(listener, destination, std::future::pending()).await
}

/// As [`connect`], for a process that exits after `stop`. Connections that have not ended a second
/// later are reset at both ends, and it returns within three.
pub async fn connect_until(
    listener: TcpListener,
    destination: impl Into<Destination>,
    stop: impl Future<Output = ()>,
) -> io::Result<()> {
    let client = Client::without_path(destination)?;
    let opener = client.clone();
    let open = move || open_forwarded(opener.clone());
    connect_with(listener, client, Standby::NextDefaultRoute, open, stop).await
}

/// What a session moves to while the system's route is silent or poor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standby {
    /// It is kept warm unless the machine is on battery, and is not used beside a VPN.
    NextDefaultRoute,
    None,
}

/// As [`connect_until`], for a client that has no path yet, on whose sessions `open` opens each stream.
pub async fn connect_with<F: Future<Output = io::Result<Stream>> + Send + 'static>(
    listener: TcpListener,
    client: Client,
    standby: Standby,
    open: impl Fn() -> F,
    stop: impl Future<Output = ()>,
) -> io::Result<()> {
    let mut relays = JoinSet::new();
    let serve = async {
        tokio::select! {
            () = accept(&open, listener, &mut relays) => {}
            () = stop => {}
        }
        _ = timeout(LAST_BYTES, async {
            while relays.join_next().await.is_some() {}
        })
        .await;
        relays.shutdown().await;
    };
    tokio::select! {
        () = follow::follow_routes(&client, standby == Standby::NextDefaultRoute) => {}
        () = serve => {}
    }
    drop(open);
    _ = timeout(LAST_WORDS, client.shutdown()).await;
    Ok(())
}

async fn accept<F: Future<Output = io::Result<Stream>> + Send + 'static>(
    open: impl Fn() -> F,
    listener: TcpListener,
    relays: &mut JoinSet<()>,
) {
    loop {
        let accepted = tokio::select! {
            accepted = listener.accept() => accepted,
            Some(_) = relays.join_next() => continue,
        };
        match accepted {
            Ok((tcp, local)) => {
                let stream = open();
                relays.spawn(async move {
                    if let Err(error) = carry(stream, tcp).await {
                        let cause = code_of(&error).map(tracing::field::display);
                        tracing::warn!(%local, %error, cause, "a connection was reset");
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

fn code_of(error: &io::Error) -> Option<StreamCode> {
    match error.get_ref()?.downcast_ref()? {
        StreamError::Reset(code) => StreamCode::from_code(*code),
        _ => None,
    }
}

async fn carry(stream: impl Future<Output = io::Result<Stream>>, tcp: TcpStream) -> io::Result<()> {
    relay::prepare(&tcp)?;
    let stream = stream.await?;
    relay::relay(tcp.into(), relay::Owner::Application, stream, None, None).await
}

/// Opens one connection's stream, for a client whose ALPN is [`TCP_ALPN`](crate::TCP_ALPN).
pub async fn open_forwarded(client: Client) -> io::Result<Stream> {
    client.pass_over_ended_sessions(|_| {}).await;
    let mut session = client
        .session()
        .await
        .map_err(|reason| match client.path_error() {
            Some(cause) => io::Error::other(format!("{reason}: {cause}")),
            None => io::Error::other(reason),
        })?;
    // A connection that waits for a stream takes one of the next session's, if that comes first.
    let (send, recv) = loop {
        session = tokio::select! {
            biased;
            opened = session.open_bi() => break opened.map_err(io::Error::other)?,
            next = client.session_after(&session) => next,
        };
    };
    // An empty write announces the stream, for services that speak first.
    _ = session.with_connection(|connection| connection.write(send.id(), &[]));
    Ok((send, recv))
}
