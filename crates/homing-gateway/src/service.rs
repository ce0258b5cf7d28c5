//! Where the service behind a gateway listens.

use std::net::SocketAddr;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use http::uri::Authority;
use tokio::net::TcpStream;
use tokio::task::JoinSet;

use crate::line::{Grant, Line, Widths};
use crate::places::Place;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// How long one address is tried alone (RFC 8305 §5).
const HEAD_START: Duration = Duration::from_millis(250);

/// The `HOST:PORT` of the service behind a gateway. A name is resolved at each connection, unless that is under way.
#[derive(Clone, Debug)]
pub struct Service(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    authority: Authority,
    widths: Widths,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not of the form HOST:PORT")]
pub struct InvalidService(String);

impl Service {
    pub(crate) fn grant(&self, place: Arc<Place>) -> Grant {
        Grant::new(place, &self.0.widths)
    }

    /// Connects to whichever of its addresses answers first.
    pub(crate) async fn connect(&self, grant: Grant) -> io::Result<Line> {
        let connecting = async {
            match self.0.authority.as_str().parse::<SocketAddr>() {
                Ok(address) => grant.dial(address).await,
                Err(_) => Box::pin(race(self.resolve().await?.into_iter(), &grant)).await,
            }
        };
        let tcp = tokio::time::timeout(CONNECT_TIMEOUT, connecting).await??;
        Ok(Line::new(tcp, grant))
    }

    async fn resolve(&self) -> io::Result<Vec<SocketAddr>> {
        let authority = &self.0.authority;
        homing_host::look_up_afresh(authority.host(), authority.port_u16().unwrap_or(0)).await
    }
}

impl PartialEq for Service {
    fn eq(&self, other: &Self) -> bool {
        self.0.authority == other.0.authority
    }
}

impl Eq for Service {}

/// Tries each address once the one before it has failed or had its head start.
async fn race(
    mut addresses: impl ExactSizeIterator<Item = SocketAddr>,
    grant: &Grant,
) -> io::Result<TcpStream> {
    let (mut tries, mut places) = (JoinSet::new(), Vec::new());
    let mut failure = io::Error::new(io::ErrorKind::NotFound, "the name has no address");
    loop {
        // Each try beside the first has a place of its own.
        places.truncate(tries.len());
        if places.len() < tries.len() && addresses.len() > 0 {
            places.extend(grant.place.another());
        }
        if places.len() == tries.len()
            && let Some(address) = addresses.next()
        {
            tries.spawn(grant.dial(address));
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
        Ok(Self(Arc::new(Shared {
            authority: authority.ok_or_else(|| InvalidService(text.to_owned()))?,
            widths: Widths::of(text),
        })))
    }
}

impl fmt::Display for Service {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.authority.fmt(f)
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

    #[test]
    fn a_reload_gives_a_service_no_more_wide_connections() {
        let grant = || {
            let service: Service = "reloaded.test:80".parse().unwrap();
            service.grant(
                Place::take(homing::quic::Account::Gateway(1))
                    .unwrap()
                    .into(),
            )
        };
        let grants = Vec::from_iter((0..130).map(|_| grant()));
        let wide = grants.iter().filter(|it| it.receive_charge() == 0);
        assert_eq!(wide.count(), 128);
    }

    #[tokio::test]
    async fn addresses_that_refuse_or_are_silent_do_not_hide_one_that_works() {
        let ((_closed, refusing), (full, silent)) = (bound(), bound());
        // A listener whose queue is full drops further requests.
        let _full = full.listen(0).unwrap();
        let _queued = TcpStream::connect(silent).await.unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let working = listener.local_addr().unwrap();

        let place = Place::take(homing::quic::Account::Own).unwrap();
        let grant = Grant::new(place.into(), &Widths::default());
        let racing = race([silent, refusing, working].into_iter(), &grant);
        let tcp = tokio::time::timeout(Duration::from_secs(30), racing).await;
        assert_eq!(tcp.unwrap().unwrap().peer_addr().unwrap(), working);
        let refused = race([refusing].into_iter(), &grant).await.unwrap_err();
        assert_eq!(refused.kind(), io::ErrorKind::ConnectionRefused);
    }
}
