//! The applications that a backend serves, chosen for each session by its ALPN protocol.

use std::sync::Arc;

use anyhow::Result;
use homing::Session;
use homing_courier::Courier;
use homing_gateway::{HTTP3_ALPN, HttpGateway, TCP_ALPN, TcpGateway};

use super::access::Pass;
use super::courier::{CourierService, CourierSlot};
use super::issuers::Issuers;
use crate::Program;
use crate::config::Config;

pub struct Applications {
    courier: Option<Arc<CourierService>>,
    tcp: Option<TcpGateway>,
    tcp_is_anonymous: bool,
    http: Option<HttpGateway>,
    pub issuers: Arc<Issuers>,
    /// Holds the revocations, if this backend follows any.
    pub warden: Option<Courier>,
}

impl Applications {
    /// `kept` is the backend's one courier, which outlives a reload so that its drivers stay in reach.
    pub fn open(config: &Config, issuers: Issuers, kept: &CourierSlot) -> Result<Self> {
        let tcp = config.forward.as_ref().map(|forward| -> Result<_> {
            let gateway = TcpGateway::new(forward.to.to_string().parse()?);
            Ok(if forward.proxy_protocol {
                gateway.with_proxy_protocol(config.balancer.listen)
            } else {
                gateway
            })
        });
        let (tcp, http) = (tcp.transpose()?, config.http3_gateway()?);
        // This comes last, since it changes a courier that is running.
        let courier = kept.open(config)?;
        Ok(Self {
            courier,
            issuers: Arc::new(issuers),
            warden: kept.warden(),
            tcp,
            tcp_is_anonymous: config
                .forward
                .as_ref()
                .is_some_and(|forward| forward.anonymous),
            http,
        })
    }

    /// Says why a client may not use the application that it has asked for.
    pub fn offers(&self, alpn: &[u8], has_certificate: bool) -> Result<(), &'static str> {
        match alpn {
            _ if Program::running().handler(alpn).is_some() => Ok(()),
            homing_courier::ALPN if self.courier.is_some() => Ok(()),
            HTTP3_ALPN if self.http.is_some() => Ok(()),
            TCP_ALPN if self.tcp.is_some() && (self.tcp_is_anonymous || has_certificate) => Ok(()),
            TCP_ALPN if self.tcp.is_some() => Err("forwarding needs a client certificate"),
            _ => Err("this application is no longer served"),
        }
    }

    pub fn courier_for(&self, alpn: &[u8]) -> Option<&CourierService> {
        let is_asked = alpn == homing_courier::ALPN && Program::running().handler(alpn).is_none();
        self.courier.as_deref().filter(|_| is_asked)
    }

    /// Each gets a task of its own, so that a session pays only for its own application's state.
    pub fn serve(&self, session: Session, pass: Arc<Pass>) {
        let alpn = session.alpn();
        if let Some(handler) = Program::running().handler(&alpn) {
            handler(session);
        } else if let Some(courier) = self.courier_for(&alpn) {
            courier.serve(session);
        } else if alpn == TCP_ALPN {
            let current = move || pass.check()?.tcp.clone();
            tokio::spawn(TcpGateway::serve_with(session, current));
        } else if alpn == HTTP3_ALPN {
            let current = move || pass.check()?.http.clone();
            tokio::spawn(HttpGateway::serve_with(session, current));
        }
    }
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
