//! `homing balancer`.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, bail};
use homing_balancer::{Balancer, Grading};
use homing_fleet::{Report, Secrets};
use prometheus_client::metrics::{family::Family, gauge::Gauge};

use super::metrics::Metrics;
use super::{Role, Service};
use crate::config::Config;
use crate::host::cores;

const WATCH: Duration = Duration::from_millis(100);
/// A draining balancer that has had no phone's packet for this long is no longer routed to.
const QUIET: Duration = Duration::from_secs(2);
/// Cloud load balancers take up to a minute to act on failed health checks.
const LONGEST_DRAIN: Duration = Duration::from_secs(90);

impl Service for Balancer {
    const ROLE: Role = Role::Balancer;

    fn start(config: &Config, secrets: Secrets, seeds: Vec<SocketAddr>) -> Result<Self> {
        Ok(Balancer::start(homing_balancer::Config {
            listen: config.balancer.listen,
            known_as: config.balancer.known_as,
            tunnel: config.tunnel(Self::ROLE)?,
            threads: config.balancer.threads.unwrap_or_else(cores).into(),
            pin: config.balancer.pin,
            secrets,
            seeds,
            grading: grading(config)?,
            range: config.range()?,
            rotate_every: config.fleet.rotate_every,
            state_dir: config.state_dir(Self::ROLE)?,
            new_fleet_file: Some(config.origin.path(crate::init::NEW_FLEET)),
            zone: config.node.zone(),
            region: config.node.region(),
            shared_address: config.balancer.shared,
            xdp: config.balancer.xdp.as_str().into(),
        })?)
    }

    fn reports(&self) -> Vec<Report> {
        vec![self.report()]
    }

    fn is_ready(&self) -> bool {
        Balancer::is_ready(self)
    }

    fn serves(&self, public: SocketAddr) -> bool {
        self.view().can_place(public)
    }

    fn announced(&self) -> Option<homing_fleet::State> {
        Some(Balancer::announced(self))
    }

    fn is_alive(&self) -> bool {
        Balancer::is_alive(self)
    }

    fn metrics(&self, metrics: &mut Metrics) {
        let counters = self.counters();
        let count = |name: &str| counters.get(name).unwrap_or(0);
        for (unit, help) in [
            ("packets", "Packets passed on"),
            ("bytes", "Bytes passed on"),
        ] {
            let counts = ["backend", "phone"].map(|to| (to, count(&format!("to_{to}_{unit}"))));
            metrics.counters(&format!("forwarded_{unit}"), help, "to", counts);
        }
        metrics.counter("resets", "Stateless resets sent", count("stand_in_resets"));
        metrics.counter("doubts", "Packets answered with a doubt", count("doubts"));
        let watches = ["absorbed", "answered"].map(|it| (it, count(&format!("watches_{it}"))));
        metrics.counters("watches", "Phones' watches", "outcome", watches);
        let slowdown = self
            .view()
            .pace()
            .stretch(Duration::from_secs(1))
            .as_secs_f32();
        let help = "How many times more seldom phones are told to watch, since the link is full";
        metrics.gauge("watch_slowdown", help, slowdown.ceil() as i64);
        let outcomes = ["to_backend", "to_phone", "watch", "passed", "no_next_hop"];
        let outcomes = outcomes.map(|it| (it, count(&format!("xdp_{it}_packets"))));
        metrics.counters("xdp_packets", "Packets that XDP saw", "outcome", outcomes);
        metrics.dropped(counters.dropped);
        for (kind, share) in counters.shed {
            let help = "The share of senders that an overloaded balancer is turning away";
            let percent = (share * 100.0).ceil() as i64;
            metrics.gauge(&format!("shed_{kind}_percent"), help, percent);
        }
        let (view, served) = (self.view(), Family::<_, Gauge>::default());
        for address in view.pools() {
            let gauge = served.get_or_create_owned(&[("address", address.to_string())]);
            gauge.set(view.can_place(address).into());
        }
        if view.pools().next().is_none() {
            let gauge = served.get_or_create_owned(&[("address", "all".into())]);
            gauge.set(view.can_place(self.public_addr()).into());
        }
        let help = "1 if a new session to this address would have a backend";
        metrics.0.register("pool_served", help, served);
        let report = self.report();
        metrics.gauge(
            "grade",
            "3 if ready, 2 if degraded, 1 if unfit, and otherwise 0",
            report.state.grade().unwrap_or(0),
        );
        if let homing_fleet::Role::Balancer {
            workers,
            balancers,
            quorum,
        } = report.role
        {
            metrics.gauge(
                "balancers_heard",
                "Balancers that this one hears, itself included",
                balancers,
            );
            metrics.gauge(
                "quorum",
                "fleet.quorum, or 0 while it is unset",
                quorum.map_or(0, u16::from),
            );
            metrics.gauge(
                "workers_heard",
                "Backend workers that this balancer hears",
                workers,
            );
        }
    }

    fn reconfigure(&self, config: &Config) -> Result<()> {
        self.set_grading(grading(config)?);
        Ok(())
    }

    fn set_fleet(&self, secrets: Secrets, seeds: Vec<SocketAddr>) {
        self.reload(secrets, seeds);
    }

    async fn dismissed(&self) -> Result<()> {
        while !self.drain_requested() {
            if let Some(cause) = self.failure() {
                bail!(cause);
            }
            tokio::time::sleep(WATCH).await;
        }
        Ok(())
    }

    /// It goes on forwarding, unready, until the router has noticed.
    async fn drain(&self, config: &Config) {
        self.start_drain();
        // No router is involved where balancers share an address.
        let shared = config.balancer.shared.then_some(QUIET);
        if let Some(fixed) = config.balancer.drain.or(shared) {
            return tokio::time::sleep(fixed).await;
        }
        let from_phones = || self.counters().get("to_backend_packets");
        let quiet = async {
            let mut before = None;
            while before.replace(from_phones()) != before {
                tokio::time::sleep(QUIET).await;
            }
        };
        let _ = tokio::time::timeout(LONGEST_DRAIN, quiet).await;
    }

    async fn stop(&self) -> Result<()> {
        Ok(())
    }
}

fn grading(config: &Config) -> Result<Grading> {
    if config.fleet.quorum.is_none() {
        tracing::warn!(
            "`fleet.quorum` is not set, so no key is rotated, and stock clients of a silent backend get no reset"
        );
    }
    Ok(Grading {
        quorum: config.fleet.quorum,
        routes_to: config.routes_to()?,
    })
}
