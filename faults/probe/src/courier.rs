//! A driver's app in Rust, which reports its own paths. Its folder, if it has one, is `queue`.

use homing::{Client, Interface};
use homing_courier::{ALPN, ClientOptions, CourierClient};

use crate::{Outcome, destination, log_events, obey_and_then};

pub const PHOTO_LEN: usize = 100_000;

pub async fn run(address: &str, ca: &str, token: &str, has_folder: bool) -> Outcome<()> {
    let client = Client::new(destination(address, ca, ALPN)?)?;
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
    let updates = tokio::sync::Mutex::new(updates);
    let confirm = || updates.try_lock().expect("no command runs").confirm();
    let command = async |words: &[&str]| {
        let photo = vec![7; PHOTO_LEN];
        match *words {
            ["switch_to", name] => {
                assert!(client.switch_to(client.add_network(Interface::named(name)?)));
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
