//! One end of a session on the public library, driven by one command on each line of its input.
//!
//! `peer client ADDRESS CA [BRIDGE]` or `peer server ADDRESS CHAIN KEY`. Each command is answered
//! by a line that starts with `ok` or `failed`. `within MS COMMAND` gives a command up after that long.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::Duration;

use homing::rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use homing::{Client, Destination, Network, PathId, RecvStream, SendStream, Server, Session};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc;

struct Source(IpAddr);

impl Network for Source {
    fn socket(&self, _: SocketAddr) -> io::Result<UdpSocket> {
        UdpSocket::bind((self.0, 0))
    }
}

/// A network whose resolver takes so long to give these addresses for any name.
struct Named(IpAddr, Duration, Vec<IpAddr>);

impl Network for Named {
    fn socket(&self, _: SocketAddr) -> io::Result<UdpSocket> {
        UdpSocket::bind((self.0, 0))
    }

    fn resolve(&self, _: &str) -> io::Result<Vec<IpAddr>> {
        std::thread::sleep(self.1);
        Ok(self.2.clone())
    }
}

#[derive(Default)]
struct Peer {
    client: Option<Client>,
    server: Option<(Server, mpsc::UnboundedReceiver<Session>)>,
    paths: HashMap<String, PathId>,
    session: Option<Session>,
    send: Option<SendStream>,
    recv: Option<RecvStream>,
}

type Outcome<T> = Result<T, Box<dyn std::error::Error>>;

fn held<T>(place: &mut Option<T>) -> &mut T {
    place.as_mut().expect("an earlier command makes it")
}

impl Peer {
    async fn obey(&mut self, words: &[&str]) -> Outcome<String> {
        let Self {
            client,
            server,
            paths,
            session,
            send,
            recv,
        } = self;
        match *words {
            ["switch_to", source] => {
                let path = held(client).add_network(Source(source.parse()?));
                paths.insert(source.into(), path);
                held(client).switch_to(path);
            }
            ["network", source, ms, ref answer @ ..] => {
                let answer: Result<_, _> = answer.iter().map(|it| it.parse()).collect();
                let network = Named(source.parse()?, Duration::from_millis(ms.parse()?), answer?);
                paths.insert(source.into(), held(client).add_network(network));
            }
            ["use", source] => assert!(held(client).switch_to(paths[source])),
            ["stand_by", source] => assert!(held(client).stand_by(paths[source])),
            ["warm", is] => held(client).set_standby_warm(is.parse()?),
            ["rebind"] => _ = held(client).rebind()?,
            ["path_lost", source] => held(client).path_lost(paths[source]),
            ["session"] => {
                *session = match server {
                    Some((_, sessions)) => sessions.recv().await,
                    None => Some(held(client).session().await?),
                };
                return Ok(format!("{:?}", held(session).id()));
            }
            ["open_bi"] => (*send, *recv) = Some(held(session).open_bi().await?).unzip(),
            ["accept_bi"] => (*send, *recv) = Some(held(session).accept_bi().await?).unzip(),
            ["open_uni"] => *send = Some(held(session).open_uni().await?),
            ["accept_uni"] => *recv = Some(held(session).accept_uni().await?),
            ["write", text] => held(send).write_all(text.as_bytes()).await?,
            ["finish"] => held(send).finish()?,
            ["reset", code] => held(send).reset(code.parse()?),
            ["stopped"] => return Ok(format!("{:?}", held(send).stopped().await?)),
            ["read"] => {
                let mut buffer = [0; 1000];
                let len = held(recv).read(&mut buffer).await?;
                return Ok(String::from_utf8_lossy(&buffer[..len]).into());
            }
            ["read_to_end"] => {
                let mut text = String::new();
                held(recv).read_to_string(&mut text).await?;
                return Ok(text);
            }
            ["cut_off"] => return Ok(format!("{:?}", held(recv).cut_off().await)),
            ["close", code, reason] => held(session).close(code.parse()?, reason),
            ["closed"] => return Ok(format!("{:?}", held(session).closed().await)),
            ["by_tcp"] => return Ok(held(session).look(|it, _| it.goes_by_tcp()).to_string()),
            ["stats"] => return Ok(format!("{:?}", held(session).stats())),
            ["drop_streams"] => (*send, *recv) = (None, None),
            ["drop_session"] => *session = None,
            ["drop_client"] => *client = None,
            ["shutdown"] => client.take().ok_or("no client")?.shutdown().await,
            ["drain", seconds] => held(server).0.drain(Duration::from_secs(seconds.parse()?)),
            _ => panic!("there is no command {words:?}"),
        }
        Ok(String::new())
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Outcome<()> {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let mut peer = Peer::default();
    match Vec::from_iter(words.iter().map(String::as_str))[..] {
        ["client", address, ca, ref bridge @ ..] => {
            let roots = CertificateDer::pem_file_iter(ca)?.flatten();
            let protocol = std::env::var("ALPN").unwrap_or("echo".into());
            let mut destination = Destination::new(address, roots, protocol.as_bytes())?;
            bridge
                .iter()
                .try_for_each(|it| destination.set_bridge(it))?;
            peer.client = Some(Client::without_path(destination)?);
        }
        ["server", address, chain, key] => {
            let chain = CertificateDer::pem_file_iter(chain)?.flatten().collect();
            let key = PrivateKeyDer::from_pem_file(key)?;
            let config = homing::tls::server_config(chain, key, b"echo")?;
            let (pass, sessions) = mpsc::unbounded_channel();
            let handler = move |session| {
                drop(pass.send(session));
                std::future::ready(())
            };
            peer.server = Some((Server::bind(address.parse()?, config, handler)?, sessions));
        }
        ["reader", address, chain, key, ms] => {
            let chain = CertificateDer::pem_file_iter(chain)?.flatten().collect();
            let config =
                homing::tls::server_config(chain, PrivateKeyDer::from_pem_file(key)?, b"echo")?;
            let ms: u64 = ms.parse()?;
            let handler = move |session: Session| async move {
                let mut text = String::new();
                session
                    .accept_uni()
                    .await
                    .unwrap()
                    .read_to_string(&mut text)
                    .await
                    .unwrap();
                println!("ok {text}");
                if ms > 0 {
                    tokio::time::sleep(Duration::from_millis(ms)).await;
                }
            };
            peer.server = Some((
                Server::bind(address.parse()?, config, handler)?,
                mpsc::unbounded_channel().1,
            ));
        }
        _ => panic!("see the top of main.rs"),
    }
    println!("ok");
    for line in io::stdin().lines() {
        let line = line?;
        let words = Vec::from_iter(line.split(' '));
        let (limit, command) = match words[..] {
            ["within", ms, ref command @ ..] => (Duration::from_millis(ms.parse()?), command),
            ref command => (Duration::from_secs(20), command),
        };
        match tokio::time::timeout(limit, peer.obey(command)).await {
            Ok(Ok(answer)) => println!("ok {answer}"),
            Ok(Err(error)) => println!("failed {error}"),
            Err(_) => println!("failed to end in time"),
        }
    }
    Ok(())
}
