//! Dials one server, and logs in to it.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use bytes::BytesMut;
use futures_util::future::{Either, select};
use nkeys::KeyPair;
use serde_json::json;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::{self, ClientConfig};

use super::servers::{ServerAddr, Target};
use super::wire::{self, Info, Op};

/// For each of a server's addresses.
const LIMIT: Duration = Duration::from_secs(2);
/// A server that has said nothing for this long may be waiting for TLS.
const GREETING: Duration = Duration::from_millis(300);

/// How a backend gets in to NATS.
pub struct Access {
    pub login: Fresh<Login>,
    /// Otherwise TLS is used where a server demands it.
    pub demands_tls: bool,
    pub tls: Fresh<ClientConfig>,
}

/// It is called at each dial, so a renewed file needs no restart.
type Fresh<T> = Arc<dyn Fn() -> io::Result<T> + Send + Sync>;

async fn read<T: Send + 'static>(source: &Fresh<T>) -> io::Result<T> {
    let source = Arc::clone(source);
    spawn_blocking(move || source()).await?
}

#[derive(Clone)]
pub enum Login {
    Anonymous,
    Token(String),
    Password { user: String, password: String },
    Signed { jwt: String, key: Box<KeyPair> },
}

impl Login {
    /// Reads the text of a `.creds` file.
    pub fn from_credentials(text: &str) -> io::Result<Self> {
        let lines = Vec::from_iter(text.lines().map(str::trim).filter(|it| !it.is_empty()));
        let is_rule = |line: &str| line.starts_with("---") && line.ends_with("---");
        let is_block = |it: &&[&str]| is_rule(it[0]) && it[0].contains("BEGIN") && is_rule(it[2]);
        let mut blocks = lines.windows(3).filter(is_block).map(|it| it[1]);
        let jwt = blocks.next().map(str::to_owned);
        let key = blocks.next().and_then(|it| KeyPair::from_seed(it).ok());
        let login = jwt.zip(key.map(Box::new));
        let login = login.map(|(jwt, key)| Self::Signed { jwt, key });
        login.ok_or_else(|| io::Error::other("expected a user's JWT and seed, as in a .creds file"))
    }
}

pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

/// A connection that has logged in.
pub struct Connection {
    pub socket: Box<dyn Socket>,
    /// What has been read and not yet parsed.
    pub unread: BytesMut,
    pub info: Info,
    pub has_tls: bool,
}

impl Access {
    /// Logs in, and hangs up.
    /// It says why the server is unfit, if it is.
    pub async fn try_server(&self, server: &ServerAddr) -> io::Result<Option<String>> {
        let connection = self.dial(&server.target, "homing check").await?;
        Ok(connection.info.fault())
    }

    /// `name` is what the server's operator sees of this client.
    pub(super) async fn dial(&self, target: &Target, name: &str) -> io::Result<Connection> {
        let mut outcome = Err(io::Error::other("the name has no address"));
        for address in homing_host::look_up(&target.host, target.port).await? {
            let attempt = self.dial_at(address, target, name);
            outcome = (timeout(LIMIT, attempt).await)
                .unwrap_or_else(|_| Err(io::Error::other("no answer")));
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }

    /// A server with `handshake_first` says nothing before TLS. Neither does a slow one, so both ways are tried.
    async fn dial_at(
        &self,
        address: SocketAddr,
        target: &Target,
        name: &str,
    ) -> io::Result<Connection> {
        let socket = connect(address).await?;
        let is_mute = (self.demands_tls || target.demands_tls)
            && timeout(GREETING, socket.peek(&mut [0])).await.is_err();
        let usual = self.log_in(Box::new(socket), false, target, name);
        if !is_mute {
            return usual.await;
        }
        let tls_first = async {
            let socket = self
                .secure(Box::new(connect(address).await?), target)
                .await?;
            io::Result::Ok(self.log_in(socket, true, target, name).await)
        };
        match select(pin!(usual), pin!(tls_first)).await {
            Either::Left((outcome, _)) | Either::Right((Ok(outcome), _)) => outcome,
            Either::Right((Err(error), _)) if is_bad_certificate(&error) => Err(error),
            Either::Right((Err(_), usual)) => usual.await,
        }
    }

    async fn log_in(
        &self,
        mut socket: Box<dyn Socket>,
        is_secure: bool,
        target: &Target,
        name: &str,
    ) -> io::Result<Connection> {
        let mut unread = BytesMut::new();
        let Op::Info(mut info) = next(&mut socket, &mut unread).await? else {
            return Err(io::Error::other("the server did not introduce itself"));
        };
        info.expect_recent()?;
        let has_tls = self.demands_tls || target.demands_tls || info.tls_required;
        if has_tls && !is_secure {
            if !info.tls_required && !info.tls_available {
                return Err(io::Error::other("the server does not offer TLS"));
            }
            // Anyone could have written what came before TLS, but a server need not list its cluster again.
            // An address is kept, since a server at it must still show this one's name.
            unread.clear();
            let is_address = |url: &String| url.parse::<SocketAddr>().is_ok();
            info.connect_urls.retain(is_address);
            socket = self.secure(socket, target).await?;
        }
        let mut hello = json!({
            "name": name,
            "lang": "rust",
            "version": env!("CARGO_PKG_VERSION"),
            "protocol": 1,
            "verbose": false,
            "pedantic": false,
            "tls_required": has_tls,
            "echo": true,
            "headers": true,
            "no_responders": true,
        });
        match read(&self.login).await? {
            Login::Anonymous => {}
            Login::Token(token) => hello["auth_token"] = json!(token),
            Login::Password { user, password } => {
                (hello["user"], hello["pass"]) = (json!(user), json!(password));
            }
            Login::Signed { jwt, key } => {
                let signature = key.sign(info.nonce.as_bytes()).map_err(io::Error::other)?;
                (hello["jwt"], hello["sig"]) =
                    (json!(jwt), json!(URL_SAFE_NO_PAD.encode(signature)));
            }
        }
        // The account's own limits follow the first pong.
        say(&mut socket, &format!("CONNECT {hello}\r\nPING\r\nPING\r\n")).await?;
        let mut pongs = 0;
        while pongs < 2 {
            match next(&mut socket, &mut unread).await? {
                Op::Pong => pongs += 1,
                Op::Ping => say(&mut socket, "PONG\r\n").await?,
                Op::Info(later) => info = later,
                Op::Error(error) => return Err(io::Error::other(error.to_lowercase())),
                Op::Ok | Op::Message(..) => {}
            }
        }
        Ok(Connection {
            socket,
            unread,
            info,
            has_tls,
        })
    }

    async fn secure(
        &self,
        socket: Box<dyn Socket>,
        target: &Target,
    ) -> io::Result<Box<dyn Socket>> {
        let nameless = || io::Error::other("no name is known for its certificate");
        let name = target.tls_name.clone().ok_or_else(nameless)?;
        let name = name.try_into().map_err(io::Error::other)?;
        let connector = TlsConnector::from(Arc::new(read(&self.tls).await?));
        Ok(Box::new(connector.connect(name, socket).await?))
    }
}

async fn connect(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true)?;
    Ok(socket)
}

fn is_bad_certificate(error: &io::Error) -> bool {
    let cause = error.get_ref().and_then(|it| it.downcast_ref());
    matches!(cause, Some(rustls::Error::InvalidCertificate(_)))
}

async fn say(socket: &mut dyn Socket, lines: &str) -> io::Result<()> {
    socket.write_all(lines.as_bytes()).await?;
    socket.flush().await
}

pub async fn next(socket: &mut (impl AsyncRead + Unpin), unread: &mut BytesMut) -> io::Result<Op> {
    loop {
        if let Some(op) = wire::read(unread)? {
            return Ok(op);
        }
        if unread.capacity() - unread.len() < 4 << 10 {
            unread.reserve(64 << 10);
        }
        if socket.read_buf(unread).await? == 0 {
            return Err(io::Error::other("the server hung up"));
        }
    }
}
