//! Many drivers' apps, which each ping every 10 s. An update begins with the system's time of its
//! writing, in microseconds. For each one read, that and the time of its reading are printed.

use std::time::{Duration, SystemTime};

use homing::Client;
use homing_courier::{ALPN, CourierClient};
use tokio::task::JoinSet;
use tokio::time::{interval, sleep};

use crate::{Outcome, destination};

const PING_EVERY: Duration = Duration::from_secs(10);

pub async fn run(address: &str, ca: &str, tokens: &[&str]) -> Outcome<()> {
    let mut tasks = JoinSet::<Outcome<()>>::new();
    for token in tokens {
        let client = Client::new(destination(address, ca, ALPN)?)?;
        let (courier, mut updates) = CourierClient::new(client, token);
        tasks.spawn(async move {
            let mut pings = interval(PING_EVERY);
            loop {
                pings.tick().await;
                courier.ping(&[7; 200]).await?;
            }
        });
        tasks.spawn(async move {
            while let Some(update) = updates.recv().await {
                let read = SystemTime::UNIX_EPOCH.elapsed()?.as_micros();
                println!("{} {read}", str::from_utf8(&update)?.trim_end());
            }
            Ok(())
        });
        sleep(PING_EVERY / tokens.len() as u32).await;
    }
    tasks.join_next().await.ok_or("there are no tokens")??
}
