//! Forwarding and named services: each stream that a client opens is one connection to the service.

use std::io;
use std::net::SocketAddr;

use homing::quic::{Connection, Inflow};
use homing::{RecvStream, SendStream, Session};
use homing_courier::{Name, ServiceStream};
use tokio::io::AsyncWriteExt;

use crate::caller::{self, Vouched};
use crate::line::Line;
use crate::places::Place;
use crate::relay::{self, Owner, Requests, Route, STALL};
use crate::tab::Tab;
use crate::{Service, SigningKey, StreamCode};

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
}

#[derive(Clone, Debug)]
pub struct TcpGateway {
    service: Service,
    proxy_destination: Option<SocketAddr>,
    is_http: bool,
    key: Option<SigningKey>,
}

impl TcpGateway {
    pub fn new(service: Service) -> Self {
        Self {
            service,
            proxy_destination: None,
            is_http: false,
            key: None,
        }
    }

    /// Starts each connection with a PROXY protocol v2 header that names `public` as its destination.
    pub fn with_proxy_protocol(self, public: SocketAddr) -> Self {
        Self {
            proxy_destination: Some(public),
            ..self
        }
    }

    /// Passes only plain HTTP/1 and HTTP/2, and says in each request's headers who sent it.
    pub fn with_http_headers(self) -> Self {
        Self {
            is_http: true,
            ..self
        }
    }

    /// Signs [those headers](Self::with_http_headers). The service must check that, since bodies are no longer searched for forged headers.
    pub fn with_signing_key(self, key: Option<SigningKey>) -> Self {
        Self { key, ..self }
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
        let route = move || {
            current()
                .filter(|it| it.is_http)
                .map(|it| (it.service, it.key))
        };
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
        Box::new(move || Some((self.service.clone(), self.key.clone())))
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
        match self.dial(tab.session(), driver.as_ref(), place).await {
            Ok(tcp) => {
                let vouched = (self.is_http).then(|| Vouched::new(tab.session(), driver.as_ref()));
                let requests =
                    vouched.map(|it| Box::new(Requests::new(it, self.service, route, &tab)));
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
