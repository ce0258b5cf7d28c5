//! An app that queues items in the folder `queue`. A delivery's photo has the name `-`.

use homing::Client;
use homing_courier::{ALPN, ClientOptions, CourierClient, Headers, Item, ItemId};

use crate::{Outcome, destination, log_events, obey};

fn id(delivery: &str, name: &str) -> Outcome<ItemId> {
    let (delivery, name) = (
        delivery.parse()?,
        (name != "-").then(|| name.parse()).transpose()?,
    );
    Ok(ItemId { delivery, name })
}

pub async fn run(address: &str, ca: &str, token: &str) -> Outcome<()> {
    let client = Client::new(destination(address, ca, ALPN)?)?;
    log_events(&client);
    let options = ClientOptions {
        token: Some(token.into()),
        folder: Some("queue".into()),
        ..ClientOptions::default()
    };
    let (courier, _updates) = CourierClient::with_options(client, options)?;
    obey(async |words| {
        match *words {
            [
                verb @ ("queue" | "upload"),
                delivery,
                name,
                file,
                ref kind @ ..,
            ] => {
                let item = Item {
                    headers: Headers::new(kind.iter().map(|&it| ("content-type", it)))?,
                    ..Item::new(id(delivery, name)?, std::fs::read(file)?)
                };
                match verb {
                    "queue" => courier.enqueue_item(item).await?,
                    _ => courier.upload_item(item).await?,
                }
            }
            ["sent", bytes] => {
                let bytes = bytes.parse()?;
                courier
                    .progress()
                    .wait_for(|all| all.iter().any(|it| it.sent >= bytes))
                    .await?;
            }
            ["receipt"] => {
                courier.peek_item_outcome().await?.1?;
                courier.confirm_outcome()?;
            }
            ["cancel", delivery, name] => assert!(courier.cancel(id(delivery, name)?).await?),
            _ => panic!("there is no command {words:?}"),
        }
        Ok(String::new())
    })
    .await
}
