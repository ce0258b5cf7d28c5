//! A phone on the `homing` library, with streams for the lone server or an echoing fleet.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use homing::{Client, Network, RecvStream, SendStream, Session};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::sleep;

use crate::server::{DOWNLOAD, ECHO, PROTOCOL, UPLOAD};
use crate::{Outcome, destination, log_events, obey};

/// A network is a source address, and the addresses that its resolver gives for any name.
struct Source(IpAddr, Vec<IpAddr>);

impl Network for Source {
    fn socket(&self, _: SocketAddr) -> io::Result<UdpSocket> {
        UdpSocket::bind((self.0, 0))
    }

    fn resolve(&self, _: &str) -> io::Result<Vec<IpAddr>> {
        Ok(self.1.clone())
    }
}

/// `streams` may hold the number of streams that the server may open.
pub async fn run(address: &str, ca: &str, streams: &[&str]) -> Outcome<()> {
    let mut destination = destination(address, ca, PROTOCOL)?;
    if let [limit] = streams {
        let transport = Arc::make_mut(&mut destination.transport);
        (transport.max_bidi_streams, transport.max_uni_streams) = (limit.parse()?, limit.parse()?);
    }
    let client = Client::without_path(destination)?;
    log_events(&client);
    let (mut paths, mut session, mut kept) = (HashMap::new(), None, VecDeque::new());
    let moved = Arc::new(AtomicUsize::new(0));
    obey(async |words| {
        let held = session.clone().ok_or("there is no session");
        match *words {
            ["network", name, source, ref fleet @ ..] => {
                let fleet: Result<_, _> = fleet.iter().map(|it| it.parse()).collect();
                let path = client.add_network(Source(source.parse()?, fleet?));
                paths.insert(name.to_owned(), path);
            }
            ["switch_to", name] => assert!(client.switch_to(paths[name])),
            ["stand_by", name] => assert!(client.stand_by(paths[name])),
            ["path_lost", name] => client.path_lost(paths[name]),
            ["wake"] => client.wake(),
            ["session"] => session = Some(client.session().await?),
            ["session_after"] => session = Some(client.session_after(&held?).await),
            ["echo", len] => echo(&held?, len.parse()?).await?,
            ["unread"] => kept.push_back(open(&held?, DOWNLOAD).await?),
            ["reserve"] => kept.push_back(held?.open_bi().await?),
            ["use"] => {
                let (mut send, mut recv) = kept.pop_front().ok_or("no stream is reserved")?;
                send.write_all(b"e01234567hello").await?;
                send.finish()?;
                recv.read_to_end(&mut Vec::new()).await?;
            }
            ["chatter", senders, len] => {
                for _ in 0..senders.parse()? {
                    tokio::spawn(chatter(held.clone()?, len.parse()?, moved.clone()));
                }
            }
            ["urgent", len] => {
                let (mut send, _recv) = open(&held?, UPLOAD).await?;
                send.set_priority(100);
                send.write_all(&vec![7; len.parse()?]).await?;
                send.finish()?;
                send.stopped().await?;
            }
            ["roam", count, ms] => roam(&client, &held?, count.parse()?, ms.parse()?).await?,
            ["download"] => transfer(&held?, DOWNLOAD, moved.clone()).await?,
            ["upload"] => transfer(&held?, UPLOAD, moved.clone()).await?,
            ["moved"] => return Ok(moved.load(Relaxed).to_string()),
            _ => panic!("there is no command {words:?}"),
        }
        Ok(String::new())
    })
    .await
}

async fn open(session: &Session, kind: u8) -> Outcome<(SendStream, RecvStream)> {
    let (mut send, recv) = session.open_bi().await?;
    send.write_all(&[kind, 0, 0, 0, 0, 0, 0, 0, 0]).await?;
    Ok((send, recv))
}

async fn echo(session: &Session, len: usize) -> Outcome<()> {
    let (mut send, mut recv) = open(session, ECHO).await?;
    let (data, mut back) = (vec![7; len], Vec::new());
    let write = async { send.write_all(&data).await.and(send.shutdown().await) };
    tokio::try_join!(write, recv.read_to_end(&mut back))?;
    assert!(back.ends_with(&data), "the echo is wrong");
    Ok(())
}

/// Sends messages at a low priority, and waits for the answer to each.
async fn chatter(session: Session, len: usize, moved: Arc<AtomicUsize>) -> Outcome<()> {
    loop {
        let (mut send, mut recv) = open(&session, UPLOAD).await?;
        send.set_priority(-100);
        send.write_all(&vec![7; len]).await?;
        send.finish()?;
        recv.read_to_end(&mut Vec::new()).await?;
        moved.fetch_add(len, Relaxed);
    }
}

/// Moves as the `roaming_client` example does, with a pause after each move's echo.
async fn roam(client: &Client, session: &Session, count: u64, pause_ms: u64) -> Outcome<()> {
    let (mut send, mut recv) = open(session, ECHO).await?;
    for stop in 1..=count {
        client.path_lost(client.active_path().ok_or("there is no path")?);
        client.rebind()?;
        let echo = async { send.write_u64(stop).await.and(recv.read_u64().await) };
        (echo.await).map_err(|error| format!("move {stop}: {error}"))?;
        sleep(Duration::from_millis(pause_ms)).await;
    }
    Ok(())
}

/// Starts an endless transfer in the background, at up to 1.6 MB/s.
async fn transfer(session: &Session, kind: u8, moved: Arc<AtomicUsize>) -> Outcome<()> {
    let (mut send, mut recv) = open(session, kind).await?;
    tokio::spawn(async move {
        let mut buffer = [0; 16 << 10];
        while let Ok(len @ 1..) = match kind {
            DOWNLOAD => recv.read(&mut buffer).await,
            _ => send.write(&buffer).await,
        } {
            moved.fetch_add(len, Relaxed);
            sleep(Duration::from_millis(10)).await;
        }
    });
    Ok(())
}
