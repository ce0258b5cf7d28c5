//! Phones that upload one photo after another.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::try_join_all;
use homing::rustls::pki_types::CertificateDer;
use homing::rustls::pki_types::pem::PemObject;
use homing_courier::{ALPN, ClientError, CourierClient, Refusal};

#[derive(clap::Args, Clone)]
pub struct Args {
    public: SocketAddr,
    ca: PathBuf,
    /// A file with DRIVER TOKEN on each line
    drivers: PathBuf,
    /// How long to begin new photos for. Those that have begun are then seen through
    #[arg(long)]
    seconds: u64,
    /// Begins each delivery's ID
    #[arg(long, default_value = "p")]
    series: String,
    /// Give each driver a second phone, which races a different photo for every Nth delivery
    #[arg(long, value_name = "N")]
    race_every: Option<u64>,
}

pub async fn run(args: Args) -> Result<()> {
    let drivers = std::fs::read_to_string(&args.drivers)?;
    let drivers = drivers.lines().filter_map(|line| line.split_once(' '));
    let drive =
        |(name, token): (&str, &str)| tokio::spawn(drive(args.clone(), name.into(), token.into()));
    try_join_all(drivers.map(drive))
        .await?
        .into_iter()
        .collect()
}

pub fn connect(public: SocketAddr, ca: &Path) -> Result<homing::Client> {
    let root = CertificateDer::from_pem_file(ca)?;
    let config = homing::tls::client_config(public, "localhost", [root], ALPN)?;
    Ok(homing::Client::new(config)?)
}

async fn drive(args: Args, driver: String, token: String) -> Result<()> {
    let (mut clients, mut phones) = (Vec::new(), Vec::new());
    for _ in 0..=args.race_every.iter().len() {
        let client = connect(args.public, &args.ca)?;
        phones.push(CourierClient::new(client.clone(), &token).0);
        clients.push(client);
    }
    let end = Instant::now() + Duration::from_secs(args.seconds);
    for number in (0..).take_while(|_| Instant::now() < end) {
        let delivery = format!("{}{number}", args.series);
        let is_raced = args.race_every.is_some_and(|every| number % every == 0);
        let racers = phones.iter().zip(0..=u8::from(is_raced));
        try_join_all(racers.map(|(phone, variant)| upload(phone, &driver, &delivery, variant)))
            .await?;
    }
    drop(phones);
    for client in clients {
        client.shutdown().await;
    }
    Ok(())
}

async fn upload(phone: &CourierClient, driver: &str, delivery: &str, variant: u8) -> Result<()> {
    let photo = crate::photo(driver, delivery, variant);
    let outcome = match phone.upload(delivery.parse()?, photo).await {
        Ok(()) => "receipt",
        Err(ClientError::Refused(Refusal::Conflict)) => "conflict",
        Err(error) => return Err(error.into()),
    };
    println!("{driver} {delivery} {variant} {outcome}");
    Ok(())
}
