//! A driver's app in Rust, which reports its own paths. Its folder, if it has one, is `queue`.

use homing::{Client, Interface};
use homing_courier::{ALPN, ClientOptions, CourierClient};

use crate::{Outcome, destination, log_events, obey_and_then, report};

pub const PHOTO_LEN: usize = 100_000;

pub async fn run(address: &str, ca: &str, token: &str, has_folder: bool) -> Outcome<()> {
    let mut destination = destination(address, ca, ALPN)?;
    if address.starts_with("fleet.test") {
        destination.server_name = "localhost".try_into()?;
    }
    let client = Client::new(destination)?;
    log_events(&client);
    let options = ClientOptions {
        folder: has_folder.then(|| "queue".into()),
        token: Some(token.into()),
        token_source: None,
    };
    let (courier, updates) = match token {
        "none" => CourierClient::for_driver(client.clone(), "ann".parse()?, options)?,
        _ => CourierClient::with_options(client.clone(), options)?,
    };
    let updates = std::sync::Arc::new(tokio::sync::Mutex::new(updates));
    let confirm = || _ = updates.try_lock().map(|mut updates| updates.confirm());
    let command = async |words: &[&str]| {
        let photo = vec![7; PHOTO_LEN];
        match *words {
            ["switch_to", name] => {
                assert!(client.switch_to(client.add_network(Interface::named(name)?)));
            }
            ["stand_by", name] => {
                assert!(client.stand_by(client.add_network(Interface::named(name)?)));
            }
            ["listen"] => {
                let (courier, mut updates) = (courier.clone(), updates.clone().lock_owned().await);
                tokio::spawn(async move {
                    while let Some(update) = updates.recv().await {
                        report(&update);
                    }
                });
                tokio::spawn(async move {
                    while let Ok((delivery, Ok(()))) = courier.next_outcome().await {
                        report(delivery.as_str().as_bytes());
                    }
                });
            }
            ["say", text] => courier.ping(text.as_bytes()).await?,
            ["send", delivery, file] => {
                courier
                    .enqueue(delivery.parse()?, std::fs::read(file)?)
                    .await?
            }
            ["ping"] => _ = courier.ping_confirmed(b"here").await?,
            ["ping", len] => _ = courier.ping_confirmed(&vec![7; len.parse()?]).await?,
            ["post", len] => courier.ping(&vec![7; len.parse()?]).await?,
            ["saved", len] => {
                let outcome = courier.ping_confirmed(&vec![7; len.parse()?]).await?;
                assert_eq!(outcome, homing_courier::PingOutcome::Saved);
            }
            ["upload", delivery] => courier.upload(delivery.parse()?, photo).await?,
            ["enqueue", delivery] => courier.enqueue(delivery.parse()?, photo).await?,
            ["update"] => drop(updates.lock().await.recv().await),
            ["receipt"] => courier.next_outcome().await?.1?,
            _ => panic!("there is no command {words:?}"),
        }
        Ok(String::new())
    };
    obey_and_then(command, confirm).await
}
