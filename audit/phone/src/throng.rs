//! The load of the `overload` story. These clients are too many for the router, so they dial a
//! balancer themselves. Each works while a file with its cue's name exists.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use homing::Session;
use homing_courier::CourierClient;
use serde_json::json;
use tokio::io::AsyncWriteExt;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::{Phone, Plan, apps, driver, now, stopping};

const BALANCER: &str = "127.0.4.1:4441";
const GREEDY_STREAMS: u8 = 10;
const GREEDY_BYTES: usize = 1_000_000;

pub async fn run(plan: Plan) -> Result<()> {
    until_cue(&plan, true).await;
    let block = Arc::new(apps::random_bytes(GREEDY_BYTES));
    let copies = (0..plan.copies).map(|copy| member(plan.clone(), copy, block.clone()));
    for outcome in copies.collect::<JoinSet<_>>().join_all().await {
        outcome?;
    }
    crate::note("done", json!({"phone": plan.number}));
    Ok(())
}

async fn until_cue(plan: &Plan, given: bool) {
    while Path::new(&plan.cue).exists() != given && !stopping() {
        sleep(Duration::from_millis(100)).await;
    }
}

async fn member(plan: Plan, copy: usize, block: Arc<Vec<u8>>) -> Result<()> {
    let phone = Phone::new(plan, BALANCER)?;
    phone.client.rebind()?;
    let work = async {
        match phone.plan.app.as_str() {
            "uploader" => uploader(&phone, copy).await,
            _ => greedy(&phone, copy, block).await,
        }
    };
    tokio::select! {
        outcome = work => outcome,
        () = until_cue(&phone.plan, false) => Ok(()),
    }
}

/// Sends photos back to back, as a driver of its own.
async fn uploader(phone: &Phone, copy: usize) -> Result<()> {
    let name = format!("{}-{copy}", phone.plan.number);
    let token = std::fs::read_to_string(format!("tokens/{name}"))?;
    let (courier, _updates) = CourierClient::new(phone.client.clone(), &token);
    for serial in 0.. {
        driver::upload(phone, &courier, &name, &format!("{copy}-{serial}")).await?;
    }
    Ok(())
}

/// Leaves photos unfinished. A stranger says no hello first.
async fn greedy(phone: &Phone, copy: usize, block: Arc<Vec<u8>>) -> Result<()> {
    let since = now();
    let session = phone.client.session().await?;
    let (mut control, _probes) = (session.open_bi().await?, session.open_bi().await?);
    if phone.plan.app == "greedy" {
        let token = std::fs::read(format!("tokens/{}", phone.plan.number))?;
        let length = u16::try_from(token.len())?;
        let size = (u32::from(length) + 3).to_be_bytes();
        let hello = [&[1][..], &size, &[1], &length.to_be_bytes(), &token].concat();
        control.0.write_all(&hello).await?;
    }
    let offered = usize::from(GREEDY_STREAMS) * block.len();
    phone.note("offered", json!({"size": offered, "since": since}));
    let names = (0..GREEDY_STREAMS).map(|stream| format!("{copy}-{stream}"));
    let streams = names.map(|name| leave_unfinished(session.clone(), name, block.clone()));
    // The backend may stop a stream or close the session, to stay within its budget.
    streams.collect::<JoinSet<_>>().join_all().await;
    Ok(())
}

async fn leave_unfinished(session: Session, name: String, block: Arc<Vec<u8>>) -> Result<()> {
    let (mut send, _receipt) = session.open_bi().await?;
    let size = (2 * block.len() as u64).to_be_bytes();
    let header = [&[name.len() as u8][..], name.as_bytes(), &size].concat();
    send.write_all(&header).await?;
    send.write_all(&block).await?;
    std::future::pending().await
}
