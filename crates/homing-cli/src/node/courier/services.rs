//! Gives each of a driver's streams to the service that it names, and counts them.

use std::collections::BTreeMap;
use std::sync::Arc;

use arc_swap::ArcSwap;
use homing_courier::{Name, ServiceCode, ServiceStream};
use homing_gateway::{Outcome, TcpGateway};
use prometheus_client::metrics::{counter::Counter, family::Family, gauge::Gauge};
use prometheus_client::registry::Registry;

const OUTCOMES: [(Outcome, &str); 6] = [
    (Outcome::Closed, "closed"),
    (Outcome::Reset, "reset"),
    (Outcome::Unreachable, "unreachable"),
    (Outcome::NoMemory, "no_memory"),
    (Outcome::NotHttp, "not_http"),
    (Outcome::Unchecked, "unchecked"),
];

#[derive(Default)]
pub struct ServiceMetrics {
    open: Family<[(&'static str, String); 1], Gauge>,
    ended: Family<[(&'static str, String); 2], Counter>,
    unlisted: Counter,
    /// Those of the last reload, which open streams follow too.
    current: Arc<ArcSwap<BTreeMap<Name, TcpGateway>>>,
}

impl ServiceMetrics {
    pub fn register(&self, registry: &mut Registry) {
        let help = "Drivers' open connections to each service";
        registry.register("service_connections", help, self.open.clone());
        let help = "Those that have ended, by outcome";
        registry.register("service_outcomes", help, self.ended.clone());
        let help = "Streams to a name that no service has";
        registry.register("service_unlisted", help, self.unlisted.clone());
    }

    /// Puts `gateways` in force. Only listed names become labels, since a phone can make up any number of others.
    pub fn serve(&self, gateways: BTreeMap<Name, TcpGateway>) -> impl Fn(ServiceStream) + use<> {
        gateways.values().for_each(TcpGateway::probe);
        self.current.store(Arc::new(gateways.clone()));
        let services = BTreeMap::from_iter(gateways.into_iter().map(|(name, gateway)| {
            let service = || ("service", name.as_str().to_owned());
            let open = self.open.get_or_create_owned(&[service()]);
            let ended = OUTCOMES.map(|(outcome, label)| {
                let labels = [service(), ("outcome", label.to_owned())];
                (outcome, self.ended.get_or_create_owned(&labels))
            });
            (name, (gateway, open, ended))
        }));
        let (unlisted, current) = (self.unlisted.clone(), self.current.clone());
        move |mut stream| {
            let Some((gateway, open, ended)) = services.get(&stream.service).cloned() else {
                let (driver, service) = (&stream.driver, &stream.service);
                tracing::info!(%driver, %service, "no such service is listed");
                unlisted.inc();
                return ServiceCode::Unknown.abort(&mut stream.send, &mut stream.recv);
            };
            let (current, name) = (current.clone(), stream.service.clone());
            let current = move || current.load().get(&name).cloned();
            tokio::spawn(async move {
                open.inc();
                let outcome = gateway.serve_driver_with(stream, current).await;
                open.dec();
                ended.iter().find(|it| it.0 == outcome).map(|it| it.1.inc())
            });
        }
    }
}
