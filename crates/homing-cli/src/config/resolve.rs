//! What the settings stand for: files read, names looked up, ranges checked.

use std::net::{IpAddr, SocketAddr};
use std::num::{NonZeroU16, NonZeroUsize};
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use homing_fleet::{Secrets, WorkerConfig};
use homing_host::SeedNames;
use homing_route::BackendRange;

use super::{Config, Courier};
use crate::node::Role;
use crate::operator::NotYet;
use crate::{Program, files, host};

impl Config {
    pub fn secrets(&self) -> Result<Secrets> {
        let path = self.origin.path(&self.fleet.secret);
        files::read_secret(&path)
            .and_then(|file| Secrets::parse(&file).with_context(|| path.display().to_string()))
            .with_context(|| self.origin.at("fleet.secret"))
    }

    pub fn range(&self) -> Result<BackendRange> {
        let range = self.fleet.backend_ports.within(self.fleet.backend_network);
        range.with_context(|| self.origin.at("fleet.backend_network"))
    }

    /// The balancers' addresses in the fleet's own IP version. One name that resolves is enough.
    pub async fn seeds(&self) -> Result<Vec<SocketAddr>> {
        Ok(self.look_up_seeds().await?.0)
    }

    /// Like [`Self::seeds`], and also says which names gave no address.
    pub async fn look_up_seeds(&self) -> Result<(Vec<SocketAddr>, Option<NotYet>)> {
        let names = self.fleet.balancers.iter().map(ToString::to_string);
        let mut names = SeedNames::new(names, self.fleet.backend_network.addr());
        let look_up = move || (names.look_up(), Vec::from_iter(names.addresses()));
        let (errors, seeds) = tokio::task::spawn_blocking(look_up).await?;
        let key = self.origin.at("fleet.balancers");
        let errors = Vec::from_iter(errors.iter().map(ToString::to_string)).join("; ");
        let fault = (!errors.is_empty()).then(|| NotYet(format!("{key}: {errors}")));
        match fault {
            Some(fault) if seeds.is_empty() => bail!("{fault}"),
            None if seeds.is_empty() => {
                bail!("{key}: no address has the backend network's IP version")
            }
            _ => Ok((seeds, fault)),
        }
    }

    pub fn tunnel(&self, role: Role) -> Result<SocketAddr> {
        let tunnel = match role {
            Role::Balancer => self.balancer.tunnel,
            Role::Backend | Role::Sidecar => self.backend.tunnel,
            Role::Bridge => self.bridge.tunnel,
        };
        tunnel.with_context(|| {
            let key = self.origin.at(&format!("{}.tunnel", role.table()));
            format!(
                "{key} is not set: give this node's address inside the fleet, as --tunnel IP:PORT"
            )
        })
    }

    /// Off loopback there must be one, or the balancer would stay ready with no route to phones.
    pub fn routes_to(&self) -> Result<Vec<IpAddr>> {
        let (listen, routes_to) = (self.balancer.listen, &self.balancer.routes_to);
        ensure!(
            listen.ip().to_canonical().is_loopback() || !routes_to.is_empty(),
            "{}: a balancer on {listen} needs an address that stands for phones, so that it notices when its route to them is lost. To test the default route, set `routes_to = [\"198.51.100.1\"]` under `[balancer]`, or `[\"2001:db8::1\"]` for IPv6",
            self.origin.at("balancer.routes_to"),
        );
        Ok(routes_to.clone())
    }

    /// A backend's place in the fleet, which a sidecar takes for its server.
    pub fn worker(&self, seeds: Vec<SocketAddr>) -> Result<WorkerConfig> {
        Ok(WorkerConfig {
            weight: self.backend.weight,
            zone: self.node.zone(),
            region: self.node.region(),
            serves: self.backend.serves.clone(),
            direct_return: self.backend.direct_return.clone(),
            ..WorkerConfig::new(self.tunnel(Role::Backend)?, self.range()?, seeds)
        })
    }

    pub fn workers(&self) -> NonZeroU16 {
        self.backend.threads.unwrap_or_else(host::cores)
    }

    /// Only the courier's sessions are known to be light. This many take about a quarter of a core.
    pub fn sessions_a_worker(&self) -> Option<NonZeroUsize> {
        let is_light = !self.serves_others() && self.services.is_empty();
        NonZeroUsize::new(25_000).filter(|_| self.backend.threads.is_none() && is_light)
    }

    fn serves_others(&self) -> bool {
        self.forward.is_some() || self.http3.is_some() || Program::running().protocols().count() > 0
    }

    /// The courier application is served when it is asked for, or when nothing else is.
    pub fn served_courier(&self) -> Option<Courier> {
        let is_needed = self.dispatch.is_some()
            || !self.services.is_empty()
            || self.http3.as_ref().is_some_and(|it| it.takes_tokens());
        let by_default = !self.serves_others() || is_needed || Program::running().wants_courier();
        self.courier
            .clone()
            .or_else(|| by_default.then(Courier::default))
    }

    /// Whether clients' certificates must be checked against a ledger's revocations.
    pub fn forwards_revocably(&self) -> bool {
        (self.forward.as_ref()).is_some_and(|it| it.revocable && !it.anonymous)
    }

    /// Makes the node's state directory.
    pub fn state_dir(&self, role: Role) -> Result<PathBuf> {
        let tunnel = self.tunnel(role)?;
        let default = format!("state/{}-{}-{}", role.name(), tunnel.ip(), tunnel.port());
        let dir = self
            .origin
            .path(self.node.state.clone().unwrap_or(default.into()));
        std::fs::create_dir_all(&dir).with_context(|| {
            format!(
                "{}: cannot make {}",
                self.origin.at("node.state"),
                dir.display()
            )
        })?;
        Ok(dir)
    }
}
