//! Connects a driver for each token, and prints each update that one reads, until it is stopped.

use std::error::Error;

use homing::rustls::pki_types::CertificateDer;
use homing::rustls::pki_types::pem::PemObject;
use homing_courier::{ALPN, CourierClient};
use tokio::task::JoinSet;

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [server, name, ca, tokens @ ..] = &arguments[..] else {
        return Err("usage: listen IP:PORT SERVER_NAME CA.pem TOKEN...".into());
    };
    let root = CertificateDer::from_pem_file(ca)?;
    let mut drivers = JoinSet::new();
    for (number, token) in tokens.iter().enumerate() {
        let config = homing::tls::client_config(server.parse()?, name, [root.clone()], ALPN)?;
        let (courier, mut updates) = CourierClient::new(homing::Client::new(config)?, token);
        drivers.spawn(async move {
            while let Some(update) = updates.recv().await {
                println!("{number} {}", update.escape_ascii());
            }
            drop(courier);
        });
    }
    drivers.join_all().await;
    Ok(())
}
