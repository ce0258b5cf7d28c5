//! `homing token`: signs a driver's token, as a company's login service would. Also the file of keys that it signs with.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use homing_courier::{Name, TokenKey};
use homing_ledger::{Ledger, ReadSigners, RecordTokenKeys};

use crate::config::{Config, ConfigArgs, parse_duration};
use crate::operator::NotYet;
use crate::{files, host};

#[derive(clap::Args)]
pub struct TokenArgs {
    #[command(flatten)]
    config: ConfigArgs,
    /// The driver's name
    driver: Name,
    /// How long the token opens sessions
    #[arg(long, value_name = "DURATION", default_value = "24h", value_parser = parse_duration)]
    valid: Duration,
    /// A topic whose updates are to reach the driver (repeatable)
    #[arg(long, value_name = "NAME")]
    topic: Vec<Name>,
}

pub fn run(args: &TokenArgs) -> Result<String> {
    let expiry_s = host::unix_time().saturating_add(args.valid.as_secs());
    let token =
        keys(&args.config.load()?)?[0].sign_with_topics(&args.driver, expiry_s, &args.topic);
    token.context("a token holds up to 16 topics, and 500 bytes in all")
}

/// Has the ledger list these keys as the valid ones. Unless it `replaces`, a list that it has stays.
pub async fn record(keys: &[TokenKey], ledger: &Ledger, replaces: bool) -> Result<()> {
    let list = RecordTokenKeys {
        fingerprints: keys.iter().map(TokenKey::fingerprint).collect(),
        replaces,
    };
    (ledger.run(&list).await).context("cannot record the token keys")
}

/// How the file of keys differs from the ledger's list.
pub struct Difference {
    at: String,
    /// How many listed keys the file lacks.
    pub lacking: usize,
    pub unlisted: usize,
}

impl Difference {
    pub fn fault(&self) -> NotYet {
        NotYet(format!(
            "{}: the file lacks {} of the keys that the ledger lists as valid, and holds {} that it does not list: install the fleet's file, or if this is the right one, run `homing keys record-token-keys`",
            self.at, self.lacking, self.unlisted
        ))
    }
}

/// A ledger with no list differs from no file.
pub async fn compare(config: &Config, keys: &[TokenKey], ledger: &Ledger) -> Result<Difference> {
    let held = BTreeSet::from_iter(keys.iter().map(TokenKey::fingerprint));
    let listed = ledger.run(&ReadSigners).await?.token_keys;
    let listed = listed.map_or_else(|| held.clone(), BTreeSet::from_iter);
    Ok(Difference {
        at: config.origin.at("courier.token_key"),
        lacking: listed.difference(&held).count(),
        unlisted: held.difference(&listed).count(),
    })
}

/// Every key that verifies tokens. There is at least one, and the first signs.
pub fn keys(config: &Config) -> Result<Vec<TokenKey>> {
    let path = config
        .origin
        .path(config.courier.clone().unwrap_or_default().token_key);
    let read = || {
        let file = files::read_secret(&path)?;
        TokenKey::parse_all(files::unmarked(&file)).with_context(|| {
            format!(
                "{} must hold 64 hexadecimal digits on each line",
                path.display()
            )
        })
    };
    read().with_context(|| config.origin.at("courier.token_key"))
}
