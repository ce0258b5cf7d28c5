//! A driver's whole job over the courier: pings, route updates, photos and fresh tokens.

use std::time::Duration;

use anyhow::Result;
use homing_courier::{ClientOptions, CourierClient, TokenSource};
use serde_json::json;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::{Phone, note, now, stopping};

/// Seconds for each delivery. Phones with one driver's name send rival photos at the same instant.
const DELIVERY: f64 = 0.7;

pub async fn work(phone: &Phone) -> Result<()> {
    let file = format!("tokens/{}", phone.plan.number);
    let login = move || std::future::ready(std::fs::read_to_string(&file).ok());
    let options = ClientOptions {
        token_source: Some(TokenSource::new(login)),
        ..ClientOptions::default()
    };
    let (courier, mut updates) = CourierClient::with_options(phone.client.clone(), options)?;
    let read = async {
        while let Some(update) = updates.recv().await {
            let text = String::from_utf8_lossy(&update);
            phone.note("update_read", json!({"text": text}));
        }
    };
    tokio::select! {
        () = read => Ok(()),
        (outcome, ()) = async { tokio::join!(deliver(phone, &courier), ping(phone, &courier)) } => outcome,
    }
}

/// No ping waits for an earlier one, so that each is timed from the moment that it was due.
async fn ping(phone: &Phone, courier: &CourierClient) {
    let (mut waiting, number) = (JoinSet::new(), phone.plan.number);
    for serial in (0..).take_while(|_| !stopping()) {
        let (courier, text) = (courier.clone(), format!("{number}/{serial}"));
        waiting.spawn(async move {
            let since = now();
            let outcome = courier.ping_confirmed(text.as_bytes()).await;
            let error = outcome.err().map(|error| format!("{error:?}"));
            let event = json!({"phone": number, "text": text, "since": since, "error": error});
            note("pinged", event);
        });
        sleep(Duration::from_secs_f64(phone.plan.interval)).await;
    }
    waiting.join_all().await;
}

async fn deliver(phone: &Phone, courier: &CourierClient) -> Result<()> {
    while !stopping() {
        let slot = (now() / DELIVERY).ceil();
        sleep(Duration::from_secs_f64((slot * DELIVERY - now()).max(0.0))).await;
        let delivery = format!("parcel-{slot}");
        upload(phone, courier, &phone.plan.driver, &delivery).await?;
    }
    Ok(())
}

pub async fn upload(
    phone: &Phone,
    courier: &CourierClient,
    driver: &str,
    delivery: &str,
) -> Result<()> {
    let file = format!("sent/{}-{delivery}", phone.plan.number);
    let mut photo = phone.payload(20_000);
    photo.extend(file.as_bytes());
    std::fs::write(&file, &photo)?;
    let mut event = json!({"driver": driver, "delivery": delivery, "file": file, "since": now()});
    event["size"] = photo.len().into();
    match courier.upload(delivery.parse()?, photo).await {
        Ok(()) => {
            event["receipt"] = json!(null);
            phone.note("receipt", event);
        }
        Err(error) => {
            event["error"] = format!("{error:?}").into();
            phone.note("refused", event);
        }
    }
    Ok(())
}
