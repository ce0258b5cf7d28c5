//! The courier's part of `homing up`.

use std::net::{IpAddr, SocketAddr};
use std::path::Path;

use anyhow::Result;

use super::warden::gateway_ledger;
use crate::config::{Config, Override};
use crate::files;
use crate::init::{self, DISPATCHER, NEW_FLEET};

/// Makes the store and the streams, if the fleet in `dir` needs them.
pub async fn prepare(config: &Config, dir: &Path) -> Result<()> {
    if config.served_courier().is_some() || gateway_ledger(config)?.is_some() {
        // Lost state is no sign of a new fleet.
        let has_run = dir.join("state").try_exists()? || !dir.join(NEW_FLEET).try_exists()?;
        crate::photos::prepare(config, has_run).await?;
    }
    if config.dispatch.is_some() {
        crate::streams::prepare(config).await?;
    }
    Ok(())
}

/// The setting that opens a door at `ip`, unless the file has one.
pub fn door(config: &Config, dir: &Path, ip: IpAddr) -> Result<Option<Override>> {
    if config.dispatch.as_ref().is_none_or(|it| it.door.is_some()) {
        return Ok(None);
    }
    if !dir.join(DISPATCHER[0]).try_exists()? {
        for (name, contents, readers) in init::dispatcher()?.into_iter().rev() {
            files::write(&dir.join(name), contents, readers)?;
        }
    }
    let listen = SocketAddr::new(ip, 0).to_string();
    Ok(Some(Override::new("dispatch", "door.listen", listen)))
}
