//! `homing token`: signs a driver's token, as a company's login service would.

use std::time::Duration;

use anyhow::{Context, Result};
use homing_courier::{Name, TokenKey};

use crate::config::{Config, ConfigArgs, parse_duration};
use crate::{files, host};

#[derive(clap::Args)]
pub struct TokenArgs {
    #[command(flatten)]
    config: ConfigArgs,
    /// The driver's identity
    driver: Name,
    /// How long the token opens sessions
    #[arg(long, value_name = "DURATION", default_value = "24h", value_parser = parse_duration)]
    valid: Duration,
}

pub fn run(args: &TokenArgs) -> Result<String> {
    let expiry_s = host::unix_time().saturating_add(args.valid.as_secs());
    Ok(keys(&args.config.load()?)?[0].sign(&args.driver, expiry_s))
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
