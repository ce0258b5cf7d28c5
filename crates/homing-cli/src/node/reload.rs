//! The settings in force, and how they change while a node runs.

use std::mem::replace;
use std::net::SocketAddr;

use anyhow::{Result, ensure};
use homing_fleet::Secrets;

use super::Service;
use crate::config::{Config, ConfigArgs};

pub struct Settings {
    args: ConfigArgs,
    at_start: Config,
    pub config: Config,
    pub secrets: Secrets,
    pub seeds: Vec<SocketAddr>,
}

impl Settings {
    pub async fn new(args: ConfigArgs, config: Config) -> Result<Self> {
        Ok(Self {
            args,
            secrets: config.secrets()?,
            // A name may come to resolve only once its balancers are up.
            seeds: config
                .seeds()
                .await
                .inspect_err(warn_of_seeds)
                .unwrap_or_default(),
            at_start: config.clone(),
            config,
        })
    }

    pub fn set_seeds(&mut self, seeds: Result<Vec<SocketAddr>>, service: &impl Service) {
        if let Ok(seeds) = seeds.inspect_err(warn_of_seeds)
            && seeds != self.seeds
        {
            self.seeds = seeds;
            service.set_fleet(self.secrets.clone(), self.seeds.clone());
        }
    }

    /// Changes nothing unless all of it is good. The seeds stay until the next lookup.
    pub fn reload<S: Service>(&mut self, service: &S) -> Result<()> {
        let mut config = self.args.load()?;
        let secrets = config.secrets()?;
        for report in service.reports() {
            secrets.can_replace(report.secrets)?;
        }
        config.range()?;
        let mut at_start = self.at_start.clone();
        if S::RELOADS_POOLS {
            let new = &config.backend.serves;
            let old = replace(&mut at_start.backend.serves, new.clone());
            // Open sessions follow new settings, so one pool's clients would reach the other's service.
            ensure!(
                new.covers(&old) || old.covers(new),
                "{}: a reload may add addresses or drop them, but a move to another pool takes a restart",
                config.origin.at("backend.serves")
            );
        }
        let put_off = keep_what_is_fixed(&at_start, &mut config);
        service.reconfigure(&config)?;
        self.at_start = at_start;

        for key in put_off {
            tracing::warn!(key, "this change takes effect only at a restart");
        }
        (self.config, self.secrets) = (config, secrets);
        service.set_fleet(self.secrets.clone(), self.seeds.clone());
        Ok(())
    }
}

fn warn_of_seeds(error: &anyhow::Error) {
    tracing::warn!(
        cause = format!("{error:#}"),
        "no balancer was found by name; trying again"
    );
}

/// Puts back the keys that a running node cannot change, and names those that differed.
fn keep_what_is_fixed(old: &Config, new: &mut Config) -> Vec<&'static str> {
    macro_rules! changed {
        ($($table:ident.$key:ident),*) => {
            [$((old.$table.$key != replace(&mut new.$table.$key, old.$table.$key.clone()))
                .then_some(concat!(stringify!($table), ".", stringify!($key)))),*]
        };
    }
    let keys = changed![
        fleet.backend_network,
        fleet.backend_ports,
        fleet.rotate_every,
        node.state,
        node.admin,
        node.zone,
        node.region,
        balancer.listen,
        balancer.known_as,
        balancer.tunnel,
        balancer.threads,
        balancer.pin,
        balancer.xdp,
        balancer.shared,
        backend.tunnel,
        backend.threads,
        backend.gather,
        backend.lease_term,
        backend.direct_return,
        backend.serves,
        sidecar.ids,
        bridge.listen,
        bridge.serves,
        bridge.tunnel,
        bridge.threads,
        log.format,
        log.qlog
    ];
    let dispatch = (old.dispatch != new.dispatch).then_some("dispatch");
    // The table may be all that asks for the courier.
    new.dispatch = old.dispatch.clone().or(new.dispatch.take());
    keys.into_iter().chain([dispatch]).flatten().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_courier_that_only_dispatch_asked_for_is_served_until_the_restart() {
        let parse = |more: &str| -> Config {
            let fleet = "fleet = { balancers = ['lb:1'], backend_network = '10.0.0.0/16' }";
            toml::from_str(&format!("{fleet}\nforward.to = 'db:1'\n{more}")).unwrap()
        };
        let (old, mut new) = (parse("dispatch.nats = 'nats'"), parse(""));
        assert_eq!(keep_what_is_fixed(&old, &mut new), ["dispatch"]);
        assert!(new.served_courier().is_some());
    }
}
