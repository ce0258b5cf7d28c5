//! The servers and phones that the fault cases drive. The first argument chooses one.
//!
//! A phone takes commands on its input, and answers each with a line that starts with `ok` or
//! `error`. What happens meanwhile goes to standard error.

mod app;
mod courier;
mod crowd;
mod drivers;
mod items;
mod phone;
mod server;

use std::time::Instant;

use homing::rustls::pki_types::{CertificateDer, pem::PemObject};
use homing::{Client, Destination};
use tokio::io::{AsyncBufReadExt, BufReader};

type Outcome<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

#[tokio::main(worker_threads = 2)]
async fn main() -> Outcome<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let words: Vec<&str> = arguments.iter().map(String::as_str).collect();
    match words[..] {
        ["server", address, chain, key] => server::run(address, chain, key).await,
        ["late-reader", address, chain, key, early] => {
            server::run_late_reader(address, chain, key, early.parse()?).await
        }
        ["phone", address, ca, ref streams @ ..] => phone::run(address, ca, streams).await,
        ["crowd", address, ca, count] => crowd::run(address, ca, count.parse()?).await,
        ["courier", address, ca, token] => courier::run(address, ca, token, true).await,
        ["bare-courier", address, ca, token] => courier::run(address, ca, token, false).await,
        ["drivers", address, ca, ref tokens @ ..] => drivers::run(address, ca, tokens).await,
        ["app", address, ca, token] => app::run(address, ca, token).await,
        ["items", address, ca, token] => items::run(address, ca, token).await,
        _ => Err("the probe does not know these arguments".into()),
    }
}

fn destination(address: &str, ca: &str, protocol: &[u8]) -> Outcome<Destination> {
    let roots = [CertificateDer::from_pem_file(ca)?];
    Ok(Destination::new(address, roots, protocol)?)
}

/// Answers each command with the seconds that it took, and then with what it gave.
async fn obey(command: impl AsyncFnMut(&[&str]) -> Outcome<String>) -> Outcome<()> {
    obey_and_then(command, || ()).await
}

/// Calls `answered` after each answer has been printed.
async fn obey_and_then(
    mut command: impl AsyncFnMut(&[&str]) -> Outcome<String>,
    answered: impl Fn(),
) -> Outcome<()> {
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        let began = Instant::now();
        match command(&Vec::from_iter(line.split(' '))).await {
            Ok(answer) => println!("ok {:.3} {answer}", began.elapsed().as_secs_f64()),
            Err(error) => println!("error {error}"),
        }
        answered();
    }
    Ok(())
}

/// After `listen`, each update and each receipt's delivery is printed as it comes.
fn report(news: &[u8]) {
    println!("got {}", String::from_utf8_lossy(news));
}

fn log_events(client: &Client) {
    use tokio::sync::broadcast::error::RecvError;

    let (mut events, start) = (client.events(), Instant::now());
    tokio::spawn(async move {
        loop {
            match events.recv().await {
                Ok(event) => eprintln!("{:7.3} {event:?}", start.elapsed().as_secs_f64()),
                Err(RecvError::Closed) => break,
                Err(RecvError::Lagged(_)) => {}
            }
        }
    });
}
