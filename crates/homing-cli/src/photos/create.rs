//! What `homing photos create`, `homing up` and `homing check` do and say about the store.

use anyhow::{Context, Result, ensure};
use homing_store::{Created, Location, PhotoStore};
use humantime_serde::re::humantime;

use super::{migrate, settings};
use crate::config::Config;
use crate::operator::NotYet;
use crate::{report, token};

pub async fn describe(store: &PhotoStore, created: &Created) -> Result<()> {
    // A store that holds photos must be accepted all the same.
    if let Err(error) = store.check_prefix().await {
        report(format_args!("warning: {error}"));
    }
    for key in &created.strays {
        report(format_args!(
            "warning: {key} is not named as a photo is, so it has no receipt"
        ));
    }
    let (place, ledger) = (store.location(), settings::ledger_places(store));
    let mut lines = vec![format!("{place} is ready, with the ledger at {ledger}")];
    if let Some(time) = created.restored_to.map(humantime::format_rfc3339_seconds) {
        lines.push(format!(
            "The ledger's last receipt was at {time}. If it was restored, repeat the revocations, lifts, withdrawals of JWT keys, deletions and kept updates since then."
        ));
    }
    if created.photos + created.revocations > 0 {
        lines.push(format!(
            "It has the receipts of {} photos that were found there, and {} revocations or lifts.",
            created.photos, created.revocations
        ));
    }
    if created.was_copy {
        lines.push("It was a copy, so it lacks the photos that were confirmed after it was made. Run `homing photos verify`.".into());
    }
    crate::print(lines.join("\n"))
}

/// Names the photos that were set aside, and fails if there are any.
pub fn expect_no_doubt(created: &Created) -> Result<()> {
    for (key, aside) in &created.doubted {
        let line = serde_json::json!({"finding": "doubted", "key": key, "aside": aside});
        crate::print(line.to_string())?;
    }
    let (count, remedy) = (
        created.doubted.len(),
        "Before you start the backends, look at each `aside`. If it is that item's photo, copy it to its `key` with a plain `cp`. Either way, then delete the `aside`, and run `homing photos recover`",
    );
    ensure!(
        count == 0,
        NotYet(format!(
            "{count} files are set aside with no receipt, since each may be another item's photo. {remedy}"
        ))
    );
    Ok(())
}

/// Makes the store of a fleet that has never run, or migrates an earlier release's. Making a store
/// for any other fleet would hide a volume that is not mounted.
pub async fn prepare(config: &Config, has_run: bool) -> Result<()> {
    let store = settings::store(config, 0)?;
    let prepared = async {
        migrate::if_needed(store.ledger()).await?;
        if !has_run || store.awaits_migration().await? {
            store.create().await?;
        }
        store.accept().await?;
        // With a folder's own ledger, all backends read the one file here, so none can have an older one.
        match (config.courier.as_ref()).is_some_and(|it| it.ledger.is_some()) {
            true => migrate::record(config, store.ledger()).await,
            false => Ok(()),
        }
    };
    (prepared.await).with_context(|| settings::fault(config, store.location()))
}

/// The lines of `homing check`, and what works only for most names.
pub async fn check(config: &Config) -> Result<([String; 2], Option<NotYet>)> {
    let store = settings::store(config, 0)?;
    settings::expect_one_machine(config)?;
    let fault = || settings::fault(config, store.location());
    if let Location::Folder(root) = store.location() {
        let is_read_only = crate::files::is_mounted_read_only(root);
        ensure!(!is_read_only, "{}: it is mounted read-only", fault());
    }
    store.accept().await.with_context(fault)?;
    store.check_rights().await.with_context(fault)?;
    store.ledger().try_writes().await.with_context(fault)?;
    store.check_room().await.with_context(fault)?;
    store.check_service().await.with_context(fault)?;
    let doubt = store.check_prefix().await.err();
    let doubt = doubt.map(|it| NotYet(format!("courier.photos: {it}")));
    let keys = token::compare(config, &token::keys(config)?, store.ledger()).await?;
    // A key that is not listed does no harm, and the first step of a replacement adds one.
    let lack = (keys.lacking > 0).then(|| keys.fault());
    let lines = [
        format!("photos        {}", store.location()),
        format!("ledger        {}", settings::ledger_places(&store)),
    ];
    Ok((lines, lack.or(doubt)))
}
