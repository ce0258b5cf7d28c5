//! Forwarding and named services: each stream that a client opens is one connection to the service.

use std::io;
use std::net::SocketAddr;

use homing::quic::{Connection, Inflow};
use homing::{RecvStream, SendStream, Session};
use homing_courier::{Name, ServiceStream};
use tokio::io::AsyncWriteExt;

use crate::caller::{self, Vouched};
use crate::identity::Destination;
use crate::line::Line;
use crate::places::Place;
use crate::probe::Via;
use crate::relay::{self, Owner, Requests, Route, STALL};
use crate::tab::Tab;
use crate::{Identity, Service, StreamCode};

pub const TCP_ALPN: &[u8] = b"homing/tcp";

/// What a connection's task and socket take.
const CONNECTION_BYTES: usize = 4 << 10;

/// How a connection to a service ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Closed,
    /// By either end, or with its session.
    Reset,
    Unreachable,
    /// It was not begun, or was given up when it stood still.
    NoMemory,
    NotHttp,
    /// The service has a key, and has not shown that it checks signatures.
    Unchecked,
}

#[derive(Clone, Debug)]
pub struct TcpGateway {
    service: Service,
    proxy_destination: Option<SocketAddr>,
    http: Option<Destination>,
}

impl TcpGateway {
    pub fn new(service: Service) -> Self {
        Self {
            service,
            proxy_destination: None,
            http: None,
        }
    }

    /// Starts each connection with a PROXY protocol v2 header that names `public` as its destination.
    pub fn with_proxy_protocol(self, public: SocketAddr) -> Self {
        Self {
            proxy_destination: Some(public),
            ..self
        }
    }

    /// Passes only plain HTTP/1 and HTTP/2, and says in each request's headers what `identity` allows.
    pub fn with_http(self, identity: Identity) -> Self {
        let http = Destination::new(self.service.clone(), identity, Via::Stream);
        Self {
            http: Some(http),
            ..self
        }
    }

    /// Probes a service that has a key, in a task of its own. Without this, the first stream does.
    pub fn probe(&self) {
        if let Some(probe) = self.http.as_ref().and_then(Destination::probe) {
            probe.start();
        }
    }

    /// Serves a session until it ends. It forwards whoever completed the handshake, so demand client
    /// certificates in the TLS settings.
    pub async fn serve(self, session: Session) {
        Self::serve_with(session, || Some(self.clone())).await;
    }

    /// Like [`Self::serve`], but asks for a gateway at each stream. It stops at the first `None`.
    pub async fn serve_with(session: Session, mut current: impl FnMut() -> Option<Self>) {
        session.allow_moving(0);
        session.with_connection(|it| it.set_only_streams());
        let tab = Tab::open(session.clone());
        while let Ok((send, recv)) = session.accept_bi().await
            && let Some(gateway) = current()
        {
            let route = gateway.clone().fixed_route();
            tokio::spawn(gateway.forward(send, recv, None, tab.clone(), route));
        }
    }

    /// Serves one stream of a courier's session.
    pub fn serve_driver(&self, stream: ServiceStream) -> impl Future<Output = Outcome> + use<> {
        self.serve_driver_by(stream, self.clone().fixed_route())
    }

    /// Like [`Self::serve_driver`], but asks for a gateway at each HTTP request, since a stream can outlast its settings.
    pub fn serve_driver_with<F: Fn() -> Option<Self> + Send + Sync + 'static>(
        &self,
        stream: ServiceStream,
        current: F,
    ) -> impl Future<Output = Outcome> + use<F> {
        let route = move || current()?.http;
        self.serve_driver_by(stream, Box::new(route))
    }

    fn serve_driver_by(
        &self,
        stream: ServiceStream,
        route: Route,
    ) -> impl Future<Output = Outcome> + use<> {
        let tab = Tab::of_driver(stream.send.session().clone(), stream.send.id());
        (self.clone()).forward(stream.send, stream.recv, Some(stream.driver), tab, route)
    }

    fn fixed_route(self) -> Route {
        Box::new(move || self.http.clone())
    }

    async fn forward(
        self,
        mut send: SendStream,
        mut recv: RecvStream,
        driver: Option<Name>,
        tab: Tab,
        route: Route,
    ) -> Outcome {
        // The sender of a whole stream may have left already, trusting it to be passed on.
        let id = recv.id();
        let may_refuse = move |it: &mut Connection| it.inflow(id) == Inflow::Open;
        if tab.refuses(may_refuse) {
            tracing::debug!("refused a connection for want of memory");
            StreamCode::Unreachable.abort(&mut send, &mut recv);
            return Outcome::NoMemory;
        }
        let _charge = tab.charge(CONNECTION_BYTES);
        if let Some(http) = &self.http
            && !http.is_open().await
        {
            StreamCode::Unreachable.abort(&mut send, &mut recv);
            return Outcome::Unchecked;
        }
        let place = tokio::select! {
            biased;
            place = tab.place(STALL, move |it| it.inflow(id) != Inflow::Over) => place,
            () = tab.session().disowned() => return Outcome::Reset,
        };
        let Some(place) = place else {
            tracing::debug!("refused a connection, since its client has its share of open files");
            StreamCode::Unreachable.abort(&mut send, &mut recv);
            return Outcome::NoMemory;
        };
        let vouched = match &self.http {
            Some(http) => tokio::select! {
                biased;
                () = tab.session().disowned() => return Outcome::Reset,
                vouched = http.vouch(STALL) => vouched,
            },
            None => Ok(()),
        };
        let dialled = match vouched {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                StreamCode::Unreachable.abort(&mut send, &mut recv);
                return Outcome::Unchecked;
            }
            Err(error) => Err(error),
            Ok(()) => self.dial(tab.session(), driver.as_ref(), place).await,
        };
        match dialled {
            Ok(tcp) => {
                let requests = self.http.map(|to| {
                    let vouched = Vouched::new(tab.session(), driver.as_ref());
                    Box::new(Requests::new(vouched, to, route, &tab))
                });
                let outcome = tokio::select! {
                    biased;
                    () = tab.session().disowned() => return Outcome::Reset,
                    outcome = relay::relay(tcp, Owner::Service, (send, recv), Some(tab.clone()), requests) => outcome,
                };
                let Err(error) = outcome else {
                    return Outcome::Closed;
                };
                tracing::debug!(%error, "a forwarded connection broke");
                match error.kind() {
                    io::ErrorKind::OutOfMemory => Outcome::NoMemory,
                    io::ErrorKind::InvalidData => Outcome::NotHttp,
                    _ => Outcome::Reset,
                }
            }
            Err(error) => {
                tracing::warn!(service = %self.service, %error, "cannot connect to the service");
                StreamCode::Unreachable.abort(&mut send, &mut recv);
                Outcome::Unreachable
            }
        }
    }

    async fn dial(
        &self,
        session: &Session,
        driver: Option<&Name>,
        place: Place,
    ) -> io::Result<Line> {
        let mut tcp = self
            .service
            .connect(self.service.grant(place.into()))
            .await?;
        relay::prepare(&tcp)?;
        if let Some(public) = self.proxy_destination {
            tcp.write_all(&caller::proxy_header(session, driver, public)?)
                .await?;
        }
        Ok(tcp)
    }
}
