//! The opening of a stream to the forwarded service.

use std::io::{self, Read};
use std::sync::{Arc, OnceLock};

use homing::quic::{ConnectionId, Dir, StreamId};
use homing::{Client, Greeter};
use socket2::SockRef;
use tokio::net::TcpStream;

use super::Stream;
use crate::StreamCode;

/// So much fits beside the handshake's last flight, or in the next packet.
const FIRST_BYTES: usize = 1000;

/// The stream that was opened before its session was confirmed.
type Early = Arc<OnceLock<(ConnectionId, StreamId)>>;

/// Opens the stream of `tcp`, for a client whose ALPN is [`TCP_ALPN`](crate::TCP_ALPN).
///
/// If that takes a new session, the first bytes of `tcp` leave with the handshake's last flight.
/// They are never sent twice, so it fails if that handshake then does.
pub fn open_forwarded(
    client: Client,
    tcp: &TcpStream,
) -> impl Future<Output = io::Result<Stream>> + use<> {
    let early = Early::default();
    let needs_session = client.link().heard_ago.is_none();
    let greeter = needs_session.then(|| greet(&client, tcp, early.clone()));
    async move {
        let session = client.session().await;
        greeter.transpose()?.into_iter().for_each(Greeter::detach);
        let mut session = session.map_err(|reason| match client.path_error() {
            Some(cause) => io::Error::other(format!("{reason}: {cause}")),
            None => io::Error::other(reason),
        })?;
        match early.get() {
            Some(&(id, stream)) if id == session.id() => return Ok(session.handles(stream)),
            Some(_) => return Err(io::Error::other("its session ended as it began")),
            None => {}
        }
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
}

fn greet(client: &Client, tcp: &TcpStream, early: Early) -> io::Result<Greeter> {
    let mut tcp = std::net::TcpStream::from(SockRef::from(tcp).try_clone()?);
    Ok(client.greet_with(move |connection| {
        if early.get().is_none()
            && let Some(stream) = connection.open(Dir::Bidi)
        {
            // Only what the stream takes is read. The relay meets the rest, or the connection's end.
            let mut bytes = [0; FIRST_BYTES];
            let len = tcp.peek(&mut bytes).unwrap_or_else(|error| {
                // A socket reports its reset only once, and would then seem to have ended cleanly.
                if error.kind() != io::ErrorKind::WouldBlock {
                    connection.reset(stream, StreamCode::Broken as u64);
                }
                0
            });
            let len = connection.write(stream, &bytes[..len]).unwrap_or(0);
            _ = tcp.read_exact(&mut bytes[..len]);
            _ = early.set((connection.first_id(), stream));
        }
    }))
}
