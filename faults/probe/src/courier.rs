//! A driver's app in Rust, which reports its own paths. Its folder, if it has one, is `queue`.

use homing::{Client, Interface};
use homing_courier::{ALPN, ClientOptions, CourierClient};

use crate::{Outcome, destination, log_events, obey};

pub const PHOTO_LEN: usize = 100_000;

pub async fn run(address: &str, ca: &str, token: &str, has_folder: bool) -> Outcome<()> {
    let client = Client::new(destination(address, ca, ALPN)?)?;
    log_events(&client);
    let options = ClientOptions {
        folder: has_folder.then(|| "queue".into()),
        token: Some(token.into()),
        token_source: None,
    };
    let (courier, mut updates) = CourierClient::with_options(client.clone(), options)?;
    obey(async |words| {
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
            ["update"] => drop(updates.recv().await),
            ["receipt"] => courier.next_outcome().await?.1?,
            _ => panic!("there is no command {words:?}"),
        }
        Ok(String::new())
    })
    .await
}
