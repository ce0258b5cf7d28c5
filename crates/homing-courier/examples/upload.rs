//! Uploads one file to a fleet, and waits for its receipt. `docs/guide-fleet.md` shows how to run it.

use std::error::Error;

use homing::rustls::pki_types::CertificateDer;
use homing::rustls::pki_types::pem::PemObject;
use homing_courier::{ALPN, CourierClient};

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [server, name, ca, token, delivery, file] = &arguments[..] else {
        return Err("usage: upload IP:PORT SERVER_NAME CA.pem TOKEN DELIVERY FILE".into());
    };
    let root = CertificateDer::from_pem_file(ca)?;
    let config = homing::tls::client_config(server.parse()?, name, [root], ALPN)?;
    let client = homing::Client::new(config)?;

    let (courier, _updates) = CourierClient::new(client.clone(), token);
    let outcome = courier
        .upload(delivery.parse()?, std::fs::read(file)?)
        .await;
    drop(courier);
    client.shutdown().await;

    outcome.map_err(|error| error.to_string())?;
    println!("{file} is stored as delivery {delivery}");
    Ok(())
}
