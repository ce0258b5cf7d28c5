//! A courier that sends one photo and then does nothing, for `e2e/idle.py` to measure.
//!
//! Its arguments are the fleet's address, its roots, a token of `ann`, a folder, and the interfaces to use.

use std::sync::Arc;

use homing_mobile::{Courier, HomingError, Networks, Settings, TokenProvider};

struct Token(String);

#[async_trait::async_trait]
impl TokenProvider for Token {
    async fn token(&self) -> Result<String, HomingError> {
        Ok(self.0.clone())
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let mut next = || arguments.next().ok_or("too few arguments");
    let settings = Settings {
        address: next()?,
        server_name: Some("localhost".into()),
        roots: Some(std::fs::read_to_string(next()?)?),
        identity: None,
        bridge: None,
        keep_alive: None,
    };
    let (token, folder) = (Arc::new(Token(next()?)), next()?);
    let networks = Arc::new(Networks::new(true));
    arguments.try_for_each(|name| networks.interface_up(name, 0, None))?;

    let courier = Courier::new(settings, folder, token, Some(networks), "ann".into())?;
    courier
        .queue_photo("parcel".into(), vec![7; 2_000_000])
        .await?;
    println!("{:?}", courier.next_photo_outcome().await?);
    loop {
        courier.next_update().await?;
    }
}
