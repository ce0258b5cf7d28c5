//! `homing bridge`.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use arc_swap::ArcSwapOption;
use homing_bridge::wire::Ending;
use homing_bridge::{Admission, Web};
use homing_fleet::{Report, Secrets, State};

use super::identity::Identity;
use super::metrics::Metrics;
use super::{Role, Service};
use crate::config::Config;
use crate::host::cores;

const WATCH: Duration = Duration::from_millis(50);

pub struct Bridge {
    running: homing_bridge::Bridge,
    identity: ArcSwapOption<Identity>,
}

impl Bridge {
    fn admit(&self, config: &Config, identity: Option<Identity>) -> Result<()> {
        (self.running).set_admission(admission(config, identity.as_ref())?);
        self.identity.store(identity.map(Arc::new));
        Ok(())
    }
}

impl Service for Bridge {
    const ROLE: Role = Role::Bridge;

    fn start(config: &Config, secrets: Secrets, seeds: Vec<SocketAddr>) -> Result<Self> {
        let identity = Identity::of_bridge(config)?;
        identity.iter().try_for_each(|it| it.vet(None))?;
        let running = homing_bridge::Bridge::start(homing_bridge::Config {
            listen: config.bridge.listen,
            tunnel: config.tunnel(Self::ROLE)?,
            threads: config.bridge.threads.unwrap_or_else(cores).into(),
            secrets,
            seeds,
            region: config.node.region(),
            serves: (config.bridge.serves).or(config.backend.serves.named().first().copied()),
            admission: admission(config, identity.as_ref())?,
        })?;
        let phones = running.max_phones();
        if phones < config.bridge.max_phones.get() {
            tracing::info!(phones, "the limit on open files lowers `bridge.max_phones`");
        }
        let identity = ArcSwapOption::from_pointee(identity);
        Ok(Self { running, identity })
    }

    fn reports(&self) -> Vec<Report> {
        vec![self.running.report()]
    }

    fn is_ready(&self) -> bool {
        self.running.report().state == State::Ready
    }

    fn is_alive(&self) -> bool {
        self.running.is_alive()
    }

    fn metrics(&self, metrics: &mut Metrics) {
        let (counts, report) = (self.running.counts(), self.running.report());
        let ways = [("fleet", counts.to_fleet), ("phone", counts.to_phones)];
        let packets = ways.map(|(to, it)| (to, it.packets));
        metrics.counters("bridge_packets", "Packets passed on", "to", packets);
        let bytes = ways.map(|(to, it)| (to, it.bytes));
        metrics.counters("bridge_bytes", "Bytes passed on", "to", bytes);
        metrics.dropped([
            ("slow_phone", counts.queue_full),
            ("no_phone", counts.no_phone),
            ("send_failed", counts.unsent),
        ]);
        metrics.gauge("bridge_phones", "Open connections", report.sessions);
        let help = "bridge.max_phones, or what the limit on open files allows";
        metrics.gauge("bridge_max_phones", help, self.running.max_phones());
        metrics.counter("bridge_opened", "WebSockets opened", counts.opened);
        let closed = Ending::NAMED.map(|(name, it)| (name, *counts.closed.get(&it).unwrap_or(&0)));
        metrics.counters("bridge_closed", "Connections closed", "reason", closed);
        let help = "Open connections that are web clients'";
        metrics.gauge("bridge_web_clients", help, self.running.web_clients());
        let answers = std::iter::zip(["1xx", "2xx", "3xx", "4xx", "5xx"], counts.answers);
        metrics.counters("bridge_answers", "Web clients' answers", "status", answers);
        if let homing_fleet::Role::Bridge { balancers } = report.role {
            metrics.gauge(
                "bridge_balancers",
                "Fit balancers that this bridge hears",
                balancers,
            );
        }
        if let Some(identity) = &*self.identity.load() {
            identity.add_metrics(metrics);
        }
    }

    fn reconfigure(&self, config: &Config) -> Result<()> {
        let identity = Identity::of_bridge(config)?;
        (identity.iter()).try_for_each(|it| it.vet(self.identity.load().as_deref()))?;
        self.admit(config, identity)
    }

    fn identity(&self) -> Option<Identity> {
        self.identity.load().as_deref().cloned()
    }

    fn set_identity(&self, config: &Config, identity: Identity) -> Result<()> {
        self.admit(config, Some(identity))
    }

    fn set_fleet(&self, secrets: Secrets, seeds: Vec<SocketAddr>) {
        self.running.set_fleet(secrets, seeds);
    }

    async fn dismissed(&self) -> Result<()> {
        while !self.running.drain_requested() {
            ensure!(
                !self.running.has_failed(),
                "a thread of the bridge has failed"
            );
            tokio::time::sleep(WATCH).await;
        }
        Ok(())
    }

    async fn drain(&self, config: &Config) {
        self.running.drain(config.bridge.drain);
        while !self.running.has_drained() && !self.running.has_failed() {
            tokio::time::sleep(WATCH).await;
        }
    }

    async fn stop(&self) -> Result<()> {
        Ok(())
    }
}

fn admission(config: &Config, identity: Option<&Identity>) -> Result<Admission> {
    let tls = identity.map(|it| homing_bridge::tls(it.certified.clone()));
    let web = Web {
        max_clients: config.bridge.max_web_clients,
        memory: (config.bridge.web_memory_mib.get() as usize) << 20,
        patience: config.bridge.web_timeout,
    };
    Ok(Admission {
        tls: tls.transpose()?,
        proxy_protocol_from: config.bridge.proxy_protocol_from.clone(),
        forwarded_for_from: config.bridge.forwarded_for_from.clone(),
        web: (config.http3.is_some() && web.max_clients > 0).then_some(web),
        max_phones: config.bridge.max_phones.get(),
    })
}
