//! Gives each driver a route on arrival, and prints every event.
//!
//! Run it as `dispatcher FOLDER [NATS_URL]`, with the folder of `homing up --nats`.

use std::path::PathBuf;

use homing_dispatcher::{Dispatcher, Kind, Settings, async_nats};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut args = std::env::args().skip(1);
    let folder = PathBuf::from(args.next().ok_or("name the fleet's folder")?);
    let nats = async_nats::connect(args.next().unwrap_or("127.0.0.1:4222".into())).await?;
    let files = ["ca.pem", "dispatcher.pem", "dispatcher.key"].map(|it| folder.join(it));
    let settings = Settings::from_files("localhost".try_into()?, files)?;
    let dispatcher = Dispatcher::connect(nats, settings).await?;
    let mut events = dispatcher.events("HOMING", None).await?;
    println!("listening");
    loop {
        let (event, dispatcher) = (events.next().await, dispatcher.clone());
        println!("{} {}", event.kind.name(), event.name);
        if event.kind == Kind::Arrived {
            tokio::spawn(async move {
                let route = format!("route for {}", event.name);
                let outcome = dispatcher.push(&event.name, route).await;
                println!("route {} {:?}", event.name, outcome.verdict);
            });
        }
    }
}
