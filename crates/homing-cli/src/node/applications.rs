//! The applications that the settings in force name, chosen for each session by its ALPN protocol.

use std::sync::Arc;

use anyhow::Result;
use homing_gateway::{HTTP3_ALPN, TCP_ALPN};

use super::access::{Clock, Revocations};
use super::courier::CourierSlot;
use super::issuers::Issuers;
use super::{Application, gateways};
use crate::Program;
use crate::config::Config;

pub struct Applications {
    pub all: Vec<Arc<dyn Application>>,
    pub issuers: Arc<Issuers>,
    /// Those that this backend follows, if any.
    pub revocations: Option<Arc<dyn Revocations>>,
    pub clock: Clock,
}

impl Applications {
    /// `kept` is the backend's one courier, which outlives a reload so that its drivers stay in reach.
    pub fn open(config: &Config, issuers: Issuers, kept: &Arc<CourierSlot>) -> Result<Self> {
        let mut all = Program::running().applications.clone();
        all.extend(gateways::open(config, kept.drivers())?);
        // This comes last, since it changes a courier that is running.
        all.extend(kept.open(config)?);
        homing_gateway::set_memory_budget(u64::from(config.backend.memory_mib.get()) << 20);
        Ok(Self {
            all,
            issuers: Arc::new(issuers),
            revocations: kept.revocations(),
            clock: kept.clock(),
        })
    }

    pub fn find(&self, alpn: &[u8]) -> Option<&Arc<dyn Application>> {
        (self.all.iter()).find(|it| it.protocols().contains(&alpn))
    }
}

/// What they will serve, in the order that a handshake prefers. Asking starts none of them.
pub fn protocols(config: &Config) -> Vec<&'static [u8]> {
    let served = [
        config.served_courier().map(|_| homing_courier::ALPN),
        config.forward.as_ref().map(|_| TCP_ALPN),
        config.http3.as_ref().map(|_| HTTP3_ALPN),
    ];
    let own = Program::running().protocols();
    own.chain(served.into_iter().flatten()).collect()
}
