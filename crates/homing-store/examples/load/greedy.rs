//! One driver's photos, timed with and without another driver's flood of one-byte photos.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use homing_courier::CourierClient;
use tokio::task::JoinSet;

use crate::phones::connect;

const SESSIONS: usize = 40;
/// As many as our client keeps under way on one session.
const UPLOADS_PER_SESSION: usize = 16;
const TIMED_PHOTOS: usize = 21;

#[derive(clap::Args)]
pub struct Args {
    public: SocketAddr,
    ca: PathBuf,
    /// A file with DRIVER TOKEN on each of two lines
    drivers: PathBuf,
}

pub async fn run(args: Args) -> Result<()> {
    let drivers = std::fs::read_to_string(&args.drivers)?;
    let mut tokens = drivers.split_whitespace().skip(1).step_by(2);
    let (modest, greedy) = tokens.next().zip(tokens.next()).context("two drivers")?;
    let phone = |token| anyhow::Ok(CourierClient::new(connect(args.public, &args.ca)?, token).0);
    let modest = phone(modest)?;
    time(&modest, "alone").await?;
    let mut flood = JoinSet::<Result<()>>::new();
    for session in 0..SESSIONS {
        let phone = phone(greedy)?;
        for lane in 0..UPLOADS_PER_SESSION {
            let (phone, mut number) = (phone.clone(), 0);
            flood.spawn(async move {
                loop {
                    number += 1;
                    let delivery = format!("{session}-{lane}-{number}");
                    phone.upload(delivery.parse()?, vec![0]).await?;
                }
            });
        }
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    time(&modest, "flooded").await?;
    flood.try_join_next().transpose()?.unwrap_or(Ok(()))
}

async fn time(phone: &CourierClient, series: &str) -> Result<()> {
    let mut times = Vec::new();
    for number in 0..TIMED_PHOTOS {
        let delivery = format!("{series}{number}");
        let (photo, began) = (crate::photo("", &delivery, 0), Instant::now());
        phone.upload(delivery.parse()?, photo).await?;
        times.push(began.elapsed().as_millis());
    }
    times.sort_unstable();
    let (median, worst) = (times[TIMED_PHOTOS / 2], times[TIMED_PHOTOS - 1]);
    println!("{series}: median {median} ms, worst {worst} ms");
    Ok(())
}
