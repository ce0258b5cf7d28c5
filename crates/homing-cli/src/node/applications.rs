//! The applications that a backend serves, chosen for each session by its ALPN protocol.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use homing::Session;
use homing_courier::Tunnel;
use homing_gateway::{HTTP3_ALPN, HttpGateway, TCP_ALPN, TcpGateway};

use super::courier::{CourierService, CourierSlot};
use crate::config::Config;
use crate::{Program, host, pem};

/// The close code for a session that may not use the application that it asked for.
pub const REFUSED: u64 = 0x2f;
const UNREADABLE: &str = "a certificate of the client's chain is malformed; issue it again";
const EXPIRED: &str = "the client certificate has expired";

pub struct Applications {
    courier: Option<Arc<CourierService>>,
    tcp: Option<TcpGateway>,
    tcp_is_anonymous: bool,
    http: Option<HttpGateway>,
}

impl Applications {
    /// `kept` is the backend's one courier, which outlives a reload so that its drivers stay in reach.
    pub fn open(config: &Config, kept: &CourierSlot) -> Result<Self> {
        let tcp = config.forward.as_ref().map(|forward| -> Result<_> {
            let gateway = TcpGateway::new(forward.to.to_string().parse()?);
            Ok(if forward.proxy_protocol {
                gateway.with_proxy_protocol(config.balancer.listen)
            } else {
                gateway
            })
        });
        let http =
            config.http3.as_ref().map(|http3| -> Result<_> {
                Ok(HttpGateway::new(http3.to.to_string().parse()?)
                    .with_response_timeout(http3.timeout))
            });
        let (tcp, http) = (tcp.transpose()?, http.transpose()?);
        // This comes last, since it changes a courier that is running.
        let courier = config
            .served_courier()
            .map(|table| kept.open(config, &table));
        Ok(Self {
            courier: courier.transpose()?,
            tcp,
            tcp_is_anonymous: config
                .forward
                .as_ref()
                .is_some_and(|forward| forward.anonymous),
            http,
        })
    }

    /// Each gets a task of its own, so that a session pays only for its own application's state.
    pub fn serve(&self, session: Session) {
        match certificate_life(&session) {
            Err(_) => return session.close(REFUSED, UNREADABLE),
            Ok(Some(Duration::ZERO)) => return session.close(REFUSED, EXPIRED),
            Ok(Some(life)) => drop(tokio::spawn(
                session.clone().close_after(life, REFUSED, EXPIRED),
            )),
            Ok(None) => {}
        }
        if let Some(handler) = Program::running().handler(&session.alpn()) {
            return handler(session);
        }
        let may_forward = || self.tcp_is_anonymous || session.client_certificate().is_some();
        match (&session.alpn()[..], self) {
            (
                homing_courier::ALPN,
                Self {
                    courier: Some(courier),
                    ..
                },
            ) => {
                courier.serve(session);
            }
            (
                TCP_ALPN,
                Self {
                    tcp: Some(gateway), ..
                },
            ) if may_forward() => {
                self.spawn_gateway(&session.clone(), gateway.clone().serve(session));
            }
            (
                HTTP3_ALPN,
                Self {
                    http: Some(gateway),
                    ..
                },
            ) => {
                self.spawn_gateway(&session.clone(), gateway.clone().serve(session));
            }
            (TCP_ALPN, Self { tcp: Some(_), .. }) => {
                session.close(REFUSED, "forwarding needs a client certificate")
            }
            // A reload removed it during the handshake.
            _ => session.close(REFUSED, "this application is no longer served"),
        }
    }

    /// A session whose certificate names a driver is refused or closed if that driver is revoked.
    fn spawn_gateway(&self, session: &Session, serve: impl Future<Output = ()> + Send + 'static) {
        let (Some(service), Some(certificate)) = (&self.courier, session.client_certificate())
        else {
            return drop(tokio::spawn(serve));
        };
        let Ok((names, since_s)) = pem::holder(&certificate) else {
            return session.close(REFUSED, UNREADABLE);
        };
        let tunnel = Tunnel {
            session: session.clone(),
            drivers: names.iter().filter_map(|name| name.parse().ok()).collect(),
            since_s: since_s.try_into().unwrap_or(0),
            close_code: REFUSED,
        };
        tokio::spawn(service.courier.guard(tunnel, serve));
    }
}

/// How long the client's certificate and its issuers have left, if it showed any. TLS checks them
/// only in the handshake.
fn certificate_life(session: &Session) -> Result<Option<Duration>> {
    /// One that expired longer ago than a handshake lasts cannot be among those that TLS relied on.
    const HANDSHAKE_S: i64 = 60;
    let now_s = host::unix_time();
    let chain = session.with_connection(|it| it.client_chain().to_vec());
    let expiries = (chain.chunks(1).map(pem::expiry_s)).collect::<Result<Vec<_>>>()?;
    let Some((&own_s, issuers)) = expiries.split_first() else {
        return Ok(None);
    };
    let is_needed = |expiry_s: &i64| expiry_s + HANDSHAKE_S >= now_s.cast_signed();
    let expiry_s = issuers
        .iter()
        .copied()
        .filter(is_needed)
        .fold(own_s, i64::min);
    let left_s = (expiry_s + 1).saturating_sub_unsigned(now_s);
    Ok(Some(Duration::from_secs(left_s.try_into().unwrap_or(0))))
}

pub fn protocols(config: &Config) -> Vec<&'static [u8]> {
    let served = [
        config.served_courier().map(|_| homing_courier::ALPN),
        config.forward.as_ref().map(|_| TCP_ALPN),
        config.http3.as_ref().map(|_| HTTP3_ALPN),
    ];
    let own = Program::running().protocols();
    own.chain(served.into_iter().flatten()).collect()
}
