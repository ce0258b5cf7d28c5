//! The part of `homing keys` that tells the ledger which keys may sign tokens.

use anyhow::{Context, Result, bail};
use homing_ledger::{Ledger, ReadSigners, WithdrawJwtKey};
use homing_store::Cause;

use crate::config::Config;
use crate::photos::{migrate, settings};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Have the ledger list the keys of token.key as the valid ones, and so withdraw any other
    RecordTokenKeys,
    /// Have every backend refuse a key of `courier.jwt.jwks`, even one that still finds it there
    WithdrawJwtKey {
        /// The key's `kid`, or "" if it has none. The key must still be in the set.
        kid: String,
        /// Accept the key again
        #[arg(long)]
        undo: bool,
    },
}

pub async fn run(config: &Config, command: Command) -> Result<String> {
    match command {
        Command::RecordTokenKeys => {
            let keys = crate::token::keys(config)?;
            crate::token::record(&keys, &fleets_ledger(config).await?, true).await?;
            Ok(format!(
                "Valid token keys in the ledger: {}. Each backend follows at its next renewal, in about a second.",
                keys.len()
            ))
        }
        Command::WithdrawJwtKey { kid, undo } => withdraw(config, &kid, !undo).await,
    }
}

/// The store's label says which ledger is the fleet's. While the store is away, the ledger must name this fleet's secret.
async fn fleets_ledger(config: &Config) -> Result<Ledger> {
    let store = settings::store(config, 0)?;
    let fault = || settings::fault(config, store.location());
    let ledger = store.ledger().clone();
    match store.expect_first_part().await {
        Ok(()) => migrate::record_fleet(config, &ledger).await?,
        Err(error) if is_away(&error) && names_the_fleet(config, &ledger).await => {}
        Err(error) => return Err(error).with_context(fault),
    }
    Ok(ledger)
}

fn is_away(error: &std::io::Error) -> bool {
    !matches!(Cause::of(error), Cause::Wrong | Cause::Ledger)
}

async fn names_the_fleet(config: &Config, ledger: &Ledger) -> bool {
    let (Ok(secrets), Ok(signers)) = (config.secrets(), ledger.run(&ReadSigners).await) else {
        return false;
    };
    (secrets.fingerprints()).any(|it| signers.fleet.contains(&it.0))
}

async fn withdraw(config: &Config, kid: &str, is_withdrawn: bool) -> Result<String> {
    let jwt = config.served_courier().and_then(|it| it.jwt);
    let jwt = jwt.context("these settings have no `[courier.jwt]`")?;
    let keys = jwt.check(config).await?;
    let keys = Vec::from_iter(
        keys.into_iter()
            .map(|(kid, print)| (kid.unwrap_or_default(), print)),
    );
    let named = Vec::from_iter(keys.iter().filter(|it| it.0 == kid));
    let [&(_, fingerprint)] = named[..] else {
        let kids = Vec::from_iter(keys.iter().map(|it| &it.0));
        bail!(
            "{}: {} of its keys have the kid {kid:?}, where it has {kids:?}: add `--set courier.jwt.jwks=FILE`, with a set in which this key alone has that kid",
            config.origin.at("courier.jwt.jwks"),
            named.len(),
        );
    };
    let change = WithdrawJwtKey {
        fingerprint,
        is_withdrawn,
    };
    let changed = fleets_ledger(config).await?.run(&change).await;
    changed.context("cannot record that in the ledger")?;
    let state = if is_withdrawn {
        "withdrawn"
    } else {
        "no longer withdrawn"
    };
    Ok(format!(
        "The key {kid:?} is {state}. Each backend follows at its next renewal, in about a second."
    ))
}
