//! The tables `[forward]` and `[http3]`, as applications. Each stream follows the settings in force.

use std::sync::Arc;

use anyhow::Result;
use homing::{Server, Session};
use homing_gateway::{Drivers, HTTP3_ALPN, HttpGateway, TCP_ALPN, TcpGateway, Tokens};

use super::{Application, Pass};
use crate::config::Config;

struct Forward {
    gateway: TcpGateway,
    is_anonymous: bool,
}

struct Http3(HttpGateway);

pub fn open(
    config: &Config,
    drivers: Option<Arc<dyn Drivers>>,
) -> Result<Vec<Arc<dyn Application>>> {
    let mut gateways = Vec::<Arc<dyn Application>>::new();
    if let Some(forward) = &config.forward {
        let mut gateway = TcpGateway::new(forward.to.to_string().parse()?);
        if forward.proxy_protocol {
            gateway = gateway.with_proxy_protocol(config.balancer.listen);
        }
        gateways.push(Arc::new(Forward {
            gateway,
            is_anonymous: forward.anonymous,
        }));
    }
    if let Some((table, mut gateway)) = config.http3.as_ref().zip(config.http3_gateway()?) {
        if let Some(drivers) = drivers.filter(|_| table.takes_tokens()) {
            gateway = gateway.with_tokens(Tokens {
                drivers,
                name_drivers: table.bearer,
                take_items: table.items,
            });
        }
        gateways.push(Arc::new(Http3(gateway)));
    }
    Ok(gateways)
}

impl Application for Forward {
    fn protocols(&self) -> &[&'static [u8]] {
        &[TCP_ALPN]
    }

    fn admits(&self, has_certificate: bool) -> Result<(), &'static str> {
        match self.is_anonymous || has_certificate {
            true => Ok(()),
            false => Err("forwarding needs a client certificate"),
        }
    }

    fn serve(&self, session: Session, pass: Pass) {
        let current = move || Some(pass.current::<Self>()?.gateway.clone());
        tokio::spawn(TcpGateway::serve_with(session, current));
    }
}

impl Application for Http3 {
    fn protocols(&self) -> &[&'static [u8]] {
        &[HTTP3_ALPN]
    }

    fn attach(&self, _: &Arc<Server>) {
        self.0.probe();
    }

    fn serve(&self, session: Session, pass: Pass) {
        let current = move || Some(pass.current::<Self>()?.0.clone());
        tokio::spawn(HttpGateway::serve_with(session, current));
    }
}
