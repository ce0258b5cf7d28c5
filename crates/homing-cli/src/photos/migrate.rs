//! `homing photos migrate`, and what each command that makes or migrates a ledger records in it.

use anyhow::{Context, Result};
use homing_ledger::{Error, Ledger, ReadSigners, RecordFleet, Refusal};
use homing_store::PhotoStore;

use super::settings;
use crate::config::Config;
use crate::operator::NotYet;
use crate::token;

pub async fn run(config: &Config, store: &PhotoStore, finishes: bool) -> Result<()> {
    let (ledger, places) = (store.ledger(), settings::ledger_places(store));
    store.expect_its_ledger().await?;
    ledger.migrate().await?;
    if ledger.run(&ReadSigners).await?.token_keys.is_none() {
        let remedy = "the ledger must list the token keys, so run this where the backends' file is";
        token::record(&token::keys(config).context(remedy)?, ledger, false).await?;
        record_fleet(config, ledger).await?;
    }
    if finishes {
        match ledger.finish_migrations().await {
            Err(Error::Refused(old @ Refusal::OldBackends(_))) => {
                return Err(NotYet(old.to_string()).into());
            }
            outcome => outcome?,
        }
    }
    crate::print(match ledger.is_finished().await? {
        false => format!(
            "The ledger at {places} is migrated. When every backend is upgraded, and you will not go back, run `homing photos migrate --finish`."
        ),
        true => format!(
            "The ledger at {places} is migrated and finished, so it refuses backends of earlier releases."
        ),
    })
}

/// Migrates the ledger if it needs that. The caller's next step meets any other trouble, and explains it.
pub async fn if_needed(ledger: &Ledger) -> Result<()> {
    if let Err(Error::Refused(Refusal::Unmigrated(_))) = ledger.is_finished().await {
        ledger.migrate().await?;
    }
    Ok(())
}

/// Records what only the operator's own settings may state, unless the ledger has it.
pub async fn record(config: &Config, ledger: &Ledger) -> Result<()> {
    record_fleet(config, ledger).await?;
    if ledger.run(&ReadSigners).await?.token_keys.is_some() {
        return Ok(());
    }
    match token::keys(config) {
        Ok(keys) => token::record(&keys, ledger, false).await?,
        Err(error) => crate::report(format_args!(
            "warning: {error:#}. Run `homing keys record-token-keys` where that file is."
        )),
    }
    Ok(())
}

/// Has the ledger name the fleet, where its secret is at hand.
pub async fn record_fleet(config: &Config, ledger: &Ledger) -> Result<()> {
    if let Ok(secrets) = config.secrets() {
        let prints = secrets.fingerprints().map(|it| it.0).collect();
        ledger.run(&RecordFleet(prints)).await?;
    }
    Ok(())
}
