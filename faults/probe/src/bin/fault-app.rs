//! An app that obeys one command a line, and answers each with one line: app HOST:PORT CA.pem TOKEN_FILE
use std::collections::HashMap;
use std::time::Duration;

use homing::rustls::pki_types::{CertificateDer, pem::PemObject};
use homing::{Client, RecvStream, SendStream};
use homing_courier::{
    ALPN, ClientOptions, CourierClient, Headers, Item, ItemId, Name, Priority, TokenSource, Updates,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

type Failure = Box<dyn std::error::Error>;

struct App {
    client: Option<Client>,
    token_file: String,
    /// Names a JWT's driver, for the couriers that are opened from now on.
    claim: String,
    courier: Option<CourierClient>,
    /// An earlier courier that is still open.
    aside: Option<CourierClient>,
    updates: Option<Updates>,
    streams: HashMap<String, (SendStream, RecvStream)>,
}

/// DELIVERY or DELIVERY:NAME
fn id(text: &str) -> Result<ItemId, Failure> {
    Ok(match text.split_once(':') {
        Some((delivery, name)) => (delivery.parse::<Name>()?, name.parse::<Name>()?).into(),
        None => text.parse::<Name>()?.into(),
    })
}

fn show(id: &ItemId) -> String {
    id.delivery.as_str().to_owned()
        + &id
            .name
            .as_ref()
            .map_or(String::new(), |it| format!(":{}", it.as_str()))
}

impl App {
    fn courier(&self) -> Result<&CourierClient, Failure> {
        Ok(self.courier.as_ref().ok_or("no courier")?)
    }

    fn stream(&mut self, name: &str) -> Result<&mut (SendStream, RecvStream), Failure> {
        Ok(self.streams.get_mut(name).ok_or("no such stream")?)
    }

    async fn obey(&mut self, words: &[&str]) -> Result<String, Failure> {
        match *words {
            // With a token, it has no source.
            ["open", driver, folder, ref token @ ..] => {
                let file = self.token_file.clone();
                let source = TokenSource::new(move || {
                    std::future::ready(std::fs::read_to_string(&file).ok())
                });
                let options = ClientOptions {
                    token: token.first().map(ToString::to_string),
                    token_source: token.is_empty().then_some(source),
                    folder: Some(folder.into()),
                };
                let (courier, updates) = CourierClient::with_claim(
                    self.client.clone().ok_or("shut down")?,
                    driver.parse()?,
                    &self.claim,
                    options,
                )?;
                (self.courier, self.updates) = (Some(courier), Some(updates));
            }
            ["claim", claim] => self.claim = claim.into(),
            ["close"] => self.courier.take().ok_or("no courier")?.close(),
            ["release"] => (self.courier, self.updates) = (None, None),
            ["set-aside"] => self.aside = self.courier.take(),
            ["drop-aside"] => self.aside = None,
            ["shutdown"] => self.client.take().ok_or("shut down")?.shutdown().await,
            ["wake"] => {
                self.client.as_ref().inspect(|it| it.wake());
                self.courier()?.wake()
            }
            ["token", token] => self.courier()?.set_token(token).await?,
            ["rejection"] => return Ok(format!("{:?}", *self.courier()?.rejection().borrow())),
            [
                how @ ("enqueue" | "upload"),
                item,
                priority,
                size,
                byte,
                ref headers @ ..,
            ] => {
                let mut item = Item::new(id(item)?, vec![byte.parse::<u8>()?; size.parse()?]);
                item.headers = Headers::new(headers.iter().filter_map(|it| it.split_once('=')))?;
                item.priority = match priority {
                    "low" => Priority::Low,
                    "high" => Priority::High,
                    _ => Priority::Normal,
                };
                match how {
                    "enqueue" => self.courier()?.enqueue_item(item).await?,
                    _ => self.courier()?.upload_item(item).await?,
                }
            }
            ["cancel", item] => return Ok(self.courier()?.cancel(id(item)?).await?.to_string()),
            ["queued"] => {
                return Ok(
                    Vec::from_iter(self.courier()?.queued_items().iter().map(show)).join(" "),
                );
            }
            ["progress"] => {
                let progress = self.courier()?.progress().borrow().clone();
                return Ok(Vec::from_iter(
                    progress
                        .iter()
                        .map(|it| format!("{}={}", show(&it.id), it.sent)),
                )
                .join(" "));
            }
            ["next-outcome"] => {
                return Ok(self
                    .courier()?
                    .next_outcome()
                    .await
                    .map(|(it, how)| format!("{} {how:?}", it.as_str()))?);
            }
            ["peek-outcome"] => {
                return Ok(self
                    .courier()?
                    .peek_outcome()
                    .await
                    .map(|(it, how)| format!("{} {how:?}", it.as_str()))?);
            }
            ["peek-item-outcome"] => {
                return Ok(self
                    .courier()?
                    .peek_item_outcome()
                    .await
                    .map(|(it, how)| format!("{} {how:?}", show(&it)))?);
            }
            ["confirm-outcome"] => self.courier()?.confirm_outcome()?,
            ["peek"] => {
                let update = self
                    .updates
                    .as_mut()
                    .ok_or("no courier")?
                    .peek()
                    .await
                    .ok_or("closed")?;
                return Ok(update.trim_ascii_end().escape_ascii().to_string());
            }
            ["confirm"] => self.updates.as_mut().ok_or("no courier")?.confirm(),
            ["ping", text] => self.courier()?.ping(text.as_bytes()).await?,
            ["latest", key, text] => {
                (self.courier()?.set_latest(key.parse()?, text.as_bytes())).await?
            }
            ["ping-confirmed", text] => {
                return Ok(format!(
                    "{:?}",
                    self.courier()?.ping_confirmed(text.as_bytes()).await?
                ));
            }
            ["stream", name, service] => {
                let stream = self.courier()?.open_stream(service.parse()?).await?;
                let session = format!("{:?}", stream.0.session().id());
                self.streams.insert(name.into(), stream);
                return Ok(session);
            }
            ["write", name, size] => {
                self.stream(name)?
                    .0
                    .write_all(&vec![b'x'; size.parse()?])
                    .await?
            }
            ["keep-writing", name] => {
                let (mut send, recv) = self.streams.remove(name).ok_or("no such stream")?;
                tokio::spawn(async move {
                    while send.write_all(&[b'x'; 16_384]).await.is_ok() {}
                    drop(recv);
                });
            }
            ["finish", name] => self.stream(name)?.0.finish()?,
            ["read", name, size] => {
                _ = self
                    .stream(name)?
                    .1
                    .read_exact(&mut vec![0; size.parse()?])
                    .await?
            }
            ["drop", name] => _ = self.streams.remove(name),
            _ => return Err("unknown command".into()),
        }
        Ok(String::new())
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Failure> {
    let args: Vec<String> = std::env::args().collect();
    let config = homing::tls::client_config(
        args[1].parse()?,
        "localhost",
        [CertificateDer::from_pem_file(&args[2])?],
        ALPN,
    )?;
    let (client, token_file) = (Some(Client::new(config)?), args[3].clone());
    let mut app = App {
        client,
        token_file,
        claim: "sub".into(),
        courier: None,
        aside: None,
        updates: None,
        streams: HashMap::new(),
    };
    // A line begins with the seconds that its command may take.
    for line in std::io::stdin().lines() {
        let line = line?;
        let words = Vec::from_iter(line.split(' '));
        match timeout(
            Duration::from_secs_f64(words[0].parse()?),
            app.obey(&words[1..]),
        )
        .await
        {
            Ok(Ok(answer)) => println!("ok {answer}"),
            Ok(Err(error)) => println!("error {error}"),
            Err(_) => println!("timeout"),
        }
    }
    Ok(())
}
