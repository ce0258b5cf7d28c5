//! An app that obeys one command a line: app IP:PORT CA.pem FOLDER TOKEN_FILE
use homing::rustls::pki_types::{CertificateDer, pem::PemObject};
use homing_courier::{ALPN, ClientOptions, CourierClient, Item, Name, Priority, TokenSource};
use std::time::Duration;
use tokio::time::timeout;

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let args: Vec<String> = std::env::args().collect();
    let root = CertificateDer::from_pem_file(&args[2])?;
    let config = homing::tls::client_config(args[1].parse()?, "localhost", [root], ALPN)?;
    let file = args[4].clone();
    let source = TokenSource::new(move || {
        let token = std::fs::read_to_string(&file).ok();
        eprintln!("source asked: {}", token.is_some());
        async move { token }
    });
    let options = ClientOptions {
        token: None,
        token_source: Some(source),
        folder: Some(args[3].clone().into()),
    };
    let (courier, mut updates) =
        CourierClient::for_driver(homing::Client::new(config)?, "ann".parse()?, options)?;
    for line in std::io::stdin().lines() {
        let line = line?;
        match line.split(' ').collect::<Vec<_>>()[..] {
            ["enqueue", delivery, priority, size, byte] => {
                let mut item = Item::new(
                    delivery.parse::<Name>()?,
                    vec![byte.parse::<u8>()?; size.parse()?],
                );
                item.priority = match priority {
                    "low" => Priority::Low,
                    "high" => Priority::High,
                    _ => Priority::Normal,
                };
                println!("{:?}", courier.enqueue_item(item).await);
            }
            ["cancel", delivery] => {
                println!("{:?}", courier.cancel(delivery.parse::<Name>()?).await)
            }
            ["outcome", s] => {
                match timeout(Duration::from_secs(s.parse()?), courier.next_outcome()).await {
                    Ok(it) => {
                        let (name, outcome) = it?;
                        println!("{} {outcome:?}", name.as_str())
                    }
                    Err(_) => println!("none"),
                }
            }
            ["peek", s] => match timeout(Duration::from_secs(s.parse()?), updates.peek()).await {
                Ok(Some(it)) => println!("{}", it.escape_ascii()),
                _ => println!("none"),
            },
            ["confirm"] => {
                updates.confirm();
                println!("ok")
            }
            ["wake"] => {
                courier.wake();
                println!("ok")
            }
            ["ping"] => println!("{:?}", courier.ping_confirmed(b"here").await),
            _ => println!("unknown command"),
        }
    }
    Ok(())
}
