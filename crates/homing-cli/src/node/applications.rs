//! The applications that a backend serves, chosen for each session by its ALPN protocol.

use anyhow::{Context, Result, ensure};
use homing::Session;
use homing_courier::protocol::{self, Load};
use homing_courier::{Courier, PhotoStore};
use homing_gateway::{HTTP3_ALPN, HttpGateway, TCP_ALPN, TcpGateway};

use crate::config::{self, Config};
use crate::{Program, host, pem};

/// The close code for a session that may not use the application that it asked for.
const REFUSED: u64 = 0x2f;

pub struct Applications {
    courier: Option<Courier>,
    tcp: Option<TcpGateway>,
    tcp_is_anonymous: bool,
    http: Option<HttpGateway>,
}

impl Applications {
    pub fn open(config: &Config) -> Result<Self> {
        let courier = config.served_courier().map(|courier| -> Result<_> {
            let photos = config.origin.path(&courier.photos);
            let store = PhotoStore::open(&photos).with_context(|| {
                format!(
                    "{}: cannot use {}",
                    config.origin.at("courier.photos"),
                    photos.display()
                )
            })?;
            Ok(Courier::new(
                courier_settings(config, &courier)?,
                Some(store),
            ))
        });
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
        Ok(Self {
            courier: courier.transpose()?,
            tcp: tcp.transpose()?,
            tcp_is_anonymous: config
                .forward
                .as_ref()
                .is_some_and(|forward| forward.anonymous),
            http: http.transpose()?,
        })
    }

    /// Each gets a task of its own, so that a session pays only for its own application's state.
    pub fn serve(&self, session: Session) {
        if has_outlived_its_certificate(&session) {
            return session.close(REFUSED, "the client certificate has expired");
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
                tokio::spawn(courier.clone().serve(session));
            }
            (
                TCP_ALPN,
                Self {
                    tcp: Some(gateway), ..
                },
            ) if may_forward() => {
                tokio::spawn(gateway.clone().serve(session));
            }
            (
                HTTP3_ALPN,
                Self {
                    http: Some(gateway),
                    ..
                },
            ) => {
                tokio::spawn(gateway.clone().serve(session));
            }
            (TCP_ALPN, Self { tcp: Some(_), .. }) => {
                session.close(REFUSED, "forwarding needs a client certificate")
            }
            // A reload removed it during the handshake.
            _ => session.close(REFUSED, "this application is no longer served"),
        }
    }
}

/// TLS checks no certificate on resumption, and each ticket earns the next (RFC 8446 §4.6.1).
fn has_outlived_its_certificate(session: &Session) -> bool {
    session.client_certificate().is_some_and(|certificate| {
        pem::expiry_s(&[certificate]).is_ok_and(|expiry_s| expiry_s < host::unix_time() as i64)
    })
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

pub fn courier_settings(config: &Config, courier: &config::Courier) -> Result<protocol::Config> {
    ensure!(
        !courier.discard || courier.load.is_some(),
        "{}: photos may be discarded only under [courier.load]",
        config.origin.at("courier.discard")
    );
    let load = courier.load.as_ref().map(|load| Load {
        backend: load.backend,
        hot_factor: load.hot_factor,
        discard_photos: courier.discard,
    });
    Ok(protocol::Config {
        load,
        ..protocol::Config::new(crate::token::key(config)?)
    })
}
