//! TCP forwarding: each stream that a client opens is one connection to the service.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use homing::quic::Inflow;
use homing::{RecvStream, SendStream, Session};
use ppp::v2;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::Service;
use crate::relay::{self, Owner, StreamCode};
use crate::tab::Tab;

pub const TCP_ALPN: &[u8] = b"homing/tcp";

/// What a connection's task and socket take.
const CONNECTION_BYTES: usize = 4 << 10;

/// From the PROXY protocol's range for applications.
const CLIENT_CERTIFICATE_TLV: u8 = 0xe0;

/// Forwards whoever completed the handshake, so demand client certificates in the TLS settings.
#[derive(Clone, Debug)]
pub struct TcpGateway {
    service: Service,
    proxy_destination: Option<SocketAddr>,
}

impl TcpGateway {
    pub fn new(service: Service) -> Self {
        Self {
            service,
            proxy_destination: None,
        }
    }

    /// Starts each connection with a PROXY protocol v2 header that names `public` as its destination.
    pub fn with_proxy_protocol(self, public: SocketAddr) -> Self {
        Self {
            proxy_destination: Some(public),
            ..self
        }
    }

    /// Serves a session until it ends.
    pub async fn serve(self, session: Session) {
        session.allow_moving(0);
        let tab = Tab::open(session.clone());
        while let Ok((send, recv)) = session.accept_bi().await {
            tokio::spawn(self.clone().forward(send, recv, tab.clone()));
        }
    }

    async fn forward(self, mut send: SendStream, mut recv: RecvStream, tab: Tab) {
        // The sender of a whole stream may have left already, trusting it to be passed on.
        if tab.refuses(|it| it.inflow(recv.id()) == Inflow::Open) {
            tracing::debug!("refused a connection for want of memory");
            return relay::abort(&mut send, &mut recv, StreamCode::Unreachable);
        }
        let _charge = tab.charge(CONNECTION_BYTES);
        match self.dial(send.session()).await {
            Ok(tcp) => {
                let outcome = relay::relay(tcp, Owner::Service, send, recv, Some(tab)).await;
                if let Err(error) = outcome {
                    tracing::debug!(%error, "a forwarded connection broke");
                }
            }
            Err(error) => {
                tracing::warn!(service = %self.service, %error, "cannot connect to the service");
                relay::abort(&mut send, &mut recv, StreamCode::Unreachable);
            }
        }
    }

    async fn dial(&self, session: &Session) -> io::Result<TcpStream> {
        let mut tcp = self.service.connect().await?;
        relay::prepare(&tcp)?;
        if let Some(public) = self.proxy_destination {
            tcp.write_all(&proxy_header(session, public)?).await?;
        }
        Ok(tcp)
    }
}

fn proxy_header(session: &Session, public: SocketAddr) -> io::Result<Vec<u8>> {
    let addresses = in_one_family(session.peer_address(), public);
    let command = v2::Version::Two | v2::Command::Proxy;
    let mut header = v2::Builder::with_addresses(command, v2::Protocol::Stream, addresses)
        .write_tlv(v2::Type::UniqueId, format!("{:?}", session.id()).as_bytes())?;
    if let Some(certificate) = session.client_certificate() {
        header = header.write_tlv(CLIENT_CERTIFICATE_TLV, &certificate)?;
    }
    header.build()
}

/// The header has one address family for both ends. A wildcard stands for any, so it takes the client's.
fn in_one_family(client: SocketAddr, mut public: SocketAddr) -> (SocketAddr, SocketAddr) {
    if public.ip().is_unspecified() {
        public.set_ip(match client.ip().to_canonical() {
            IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        });
    }
    let both_v4 = [client, public]
        .iter()
        .all(|it| it.ip().to_canonical().is_ipv4());
    let convert = |address: SocketAddr| match address.ip().to_canonical() {
        IpAddr::V4(ip) if !both_v4 => (ip.to_ipv6_mapped(), address.port()).into(),
        ip => (ip, address.port()).into(),
    };
    (convert(client), convert(public))
}
