//! Where the service behind a gateway listens.

use std::net::SocketAddr;
use std::str::FromStr;
use std::time::Duration;
use std::{fmt, io};

use http::uri::Authority;
use tokio::net::{TcpStream, lookup_host};
use tokio::task::JoinSet;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// How long one address is tried alone (RFC 8305 §5).
const HEAD_START: Duration = Duration::from_millis(250);

/// The `HOST:PORT` of the service behind a gateway. A name is resolved at each connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Service(pub(crate) Authority);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not of the form HOST:PORT")]
pub struct InvalidService(String);

impl Service {
    /// Connects to whichever of its addresses answers first.
    pub(crate) async fn connect(&self) -> io::Result<TcpStream> {
        let connecting = async {
            match self.0.as_str().parse::<SocketAddr>() {
                Ok(address) => TcpStream::connect(address).await,
                Err(_) => Box::pin(race(lookup_host(self.0.as_str()).await?)).await,
            }
        };
        tokio::time::timeout(CONNECT_TIMEOUT, connecting).await?
    }
}

/// Tries each address once the one before it has failed or had its head start.
async fn race(mut addresses: impl Iterator<Item = SocketAddr>) -> io::Result<TcpStream> {
    let mut tries = JoinSet::new();
    let mut failure = io::Error::new(io::ErrorKind::NotFound, "the name has no address");
    loop {
        if let Some(address) = addresses.next() {
            tries.spawn(TcpStream::connect(address));
        }
        match tokio::time::timeout(HEAD_START, tries.join_next()).await {
            Ok(Some(outcome)) => match outcome? {
                Ok(tcp) => return Ok(tcp),
                Err(error) => failure = error,
            },
            Ok(None) => return Err(failure),
            Err(_) => {}
        }
    }
}

impl FromStr for Service {
    type Err = InvalidService;

    fn from_str(text: &str) -> Result<Self, InvalidService> {
        let is_plain =
            |it: &Authority| it.port().is_some() && !it.host().is_empty() && !text.contains('@');
        let authority = text.parse().ok().filter(is_plain);
        authority
            .map(Self)
            .ok_or_else(|| InvalidService(text.to_owned()))
    }
}

impl fmt::Display for Service {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    fn bound() -> (TcpSocket, SocketAddr) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = socket.local_addr().unwrap();
        (socket, address)
    }

    #[tokio::test]
    async fn addresses_that_refuse_or_are_silent_do_not_hide_one_that_works() {
        let ((_closed, refusing), (full, silent)) = (bound(), bound());
        // A listener whose queue is full drops further requests.
        let _full = full.listen(0).unwrap();
        let _queued = TcpStream::connect(silent).await.unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let working = listener.local_addr().unwrap();

        let racing = race([silent, refusing, working].into_iter());
        let tcp = tokio::time::timeout(Duration::from_secs(30), racing).await;
        assert_eq!(tcp.unwrap().unwrap().peer_addr().unwrap(), working);
        let refused = race([refusing].into_iter()).await.unwrap_err();
        assert_eq!(refused.kind(), io::ErrorKind::ConnectionRefused);
    }
}
