//! Phones that ping at random times. Each ends by printing how many of its pings are saved.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use homing_courier::{CourierClient, PingOutcome};
use tokio::time::{Instant, sleep_until};

#[derive(clap::Args, Clone)]
pub struct Args {
    public: SocketAddr,
    ca: PathBuf,
    /// A file with DRIVER TOKEN on each line
    drivers: PathBuf,
    #[arg(long)]
    seconds: u64,
    /// The mean time between one phone's bursts
    #[arg(long)]
    every_ms: f64,
    /// How many pings of 200 bytes go together. The last of several is awaited
    #[arg(long, default_value_t = 1)]
    burst: u64,
}

pub async fn run(args: Args) -> Result<()> {
    let drivers = std::fs::read_to_string(&args.drivers)?;
    let tokens = drivers.lines().filter_map(|line| line.split_once(' '));
    let phones = tokens.map(|(_, token)| tokio::spawn(ping(args.clone(), token.into())));
    try_join_all(phones).await?.into_iter().collect()
}

async fn ping(args: Args, token: String) -> Result<()> {
    let client = crate::phones::connect(args.public, &args.ca)?;
    let (phone, _updates) = CourierClient::new(client.clone(), &token);
    let (end, mut due) = (
        Instant::now() + Duration::from_secs(args.seconds),
        Instant::now(),
    );
    let (body, mut count) = ([7; 200], 0_u64);
    while due.max(Instant::now()) < end {
        sleep_until(due).await;
        for left in (0..args.burst).rev() {
            match left == 0 && args.burst > 1 {
                true => _ = phone.ping_confirmed(&body).await?,
                false => phone.ping(&body).await?,
            }
        }
        count += args.burst;
        due += Duration::from_secs_f64(-fastrand::f64().ln() * args.every_ms / 1000.0);
    }
    ensure!(phone.ping_confirmed(&body).await? == PingOutcome::Saved);
    println!("{}", count + 1);
    drop(phone);
    client.shutdown().await;
    Ok(())
}
