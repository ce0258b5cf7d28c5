//! `homing token`: signs a driver's token, as a company's login service would.

use std::time::Duration;

use anyhow::{Context, Result};
use homing_courier::{Name, TokenKey};
use zeroize::Zeroizing;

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
    Ok(key(&args.config.load()?)?.sign(&args.driver, expiry_s))
}

pub fn key(config: &Config) -> Result<TokenKey> {
    let path = config
        .origin
        .path(config.courier.clone().unwrap_or_default().token_key);
    let read = || -> Result<TokenKey> {
        let file = files::read_secret(&path)?;
        let mut secret = Zeroizing::new([0; 32]);
        hex::decode_to_slice(files::unmarked(&file).trim_ascii(), &mut *secret)
            .ok()
            .with_context(|| format!("{} must hold 64 hexadecimal digits", path.display()))?;
        Ok(TokenKey::new(&secret))
    };
    read().with_context(|| config.origin.at("courier.token_key"))
}
