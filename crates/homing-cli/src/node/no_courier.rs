//! Stands for the module `courier` in a build without that feature. Settings that need it are refused.

use std::sync::Arc;

use anyhow::{Result, ensure};

use super::Application;
use super::access::{Clock, Revocations};
use super::identity::InForce;
use crate::config::Config;
use crate::operator::NotYet;

#[derive(Default)]
pub struct CourierSlot {
    pub identity: Arc<InForce>,
}

impl CourierSlot {
    pub fn open(&self, config: &Config) -> Result<Option<Arc<dyn Application>>> {
        check_settings(config).map(|()| None)
    }

    pub fn revocations(&self) -> Option<Arc<dyn Revocations>> {
        None
    }

    pub fn drivers(&self) -> Option<Arc<dyn homing_gateway::Drivers>> {
        None
    }

    pub fn clock(&self) -> Clock {
        Clock::new(|| std::time::UNIX_EPOCH.elapsed().unwrap_or_default())
    }
}

pub fn check_settings(config: &Config) -> Result<()> {
    ensure!(
        config.served_courier().is_none(),
        "this build lacks the feature `courier`: give the backend a [forward] or [http3] table, and no [courier], [dispatch], [services], http3.bearer or http3.items"
    );
    ensure!(
        !config.forwards_revocably(),
        "{}: this build lacks the feature `courier`, so it would serve revoked drivers' certificates: set forward.revocable = false if the fleet has no ledger",
        config.origin.at("forward.revocable")
    );
    Ok(())
}

pub async fn check_servers(_: &Config) -> Result<(Vec<String>, Option<NotYet>)> {
    Ok(Default::default())
}
