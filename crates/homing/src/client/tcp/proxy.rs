//! An HTTP proxy, and a tunnel through it.

use std::sync::Arc;
use std::{fmt, io};

use http::{HeaderValue, Uri};
use hyper_util::client::proxy::matcher::Matcher;
use socket2::SockRef;
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::TcpStream;

use super::wire::Head;

/// A network's HTTP proxy, and the hosts that are reached without it.
#[derive(Clone)]
pub struct Proxy(Arc<Matcher>);

/// The proxy for one destination.
#[derive(Clone)]
pub(super) struct Hop {
    pub host: String,
    pub port: u16,
    authorization: Option<HeaderValue>,
}

impl Proxy {
    /// `url` is `HOST:PORT` or `http://[USER:PASSWORD@]HOST:PORT`, with the password percent-encoded.
    /// `except` lists names, addresses and subnets, as `no_proxy` does.
    pub fn new(url: &str, except: &str) -> io::Result<Self> {
        let settings = Matcher::builder().https(url).no(except.replace("*.", "."));
        let invalid = |_| {
            let message = "expected a proxy such as http://user:password@proxy.example:3128";
            io::Error::new(io::ErrorKind::InvalidInput, message)
        };
        Ok(Self(settings.build_strict().map_err(invalid)?.into()))
    }

    /// What `https_proxy` or `all_proxy`, and `no_proxy`, say in either case. That may be no proxy at all.
    pub fn from_environment() -> Self {
        Self(Matcher::from_env().into())
    }

    pub(super) fn hop_to(&self, authority: &str) -> io::Result<Option<Hop>> {
        let url = Uri::try_from(format!("https://{authority}")).map_err(io::Error::other)?;
        let Some(found) = self.0.intercept(&url) else {
            return Ok(None);
        };
        let proxy = found.uri();
        let Some(("http", host)) = proxy.scheme_str().zip(proxy.host()) else {
            let message = format!("the proxy {proxy} is not an http:// one");
            return Err(io::Error::new(io::ErrorKind::Unsupported, message));
        };
        Ok(Some(Hop {
            host: host.trim_matches(['[', ']']).into(),
            port: proxy.port_u16().unwrap_or(80),
            authorization: found.basic_auth().cloned(),
        }))
    }
}

impl Hop {
    /// Has the proxy at the other end of `tcp` connect it to `authority`.
    pub async fn tunnel(&self, tcp: &mut TcpStream, authority: &str) -> io::Result<()> {
        let mut request = format!("CONNECT {authority} HTTP/1.1\r\nHost: {authority}\r\n");
        if let Some(Ok(value)) = self.authorization.as_ref().map(HeaderValue::to_str) {
            request += &format!("Proxy-Authorization: {value}\r\n");
        }
        tcp.write_all((request + "\r\n").as_bytes()).await?;
        let mut head = Head::default();
        let answer = || head.expect_tunnel(&*SockRef::from(&*tcp));
        tcp.async_io(Interest::READABLE, answer).await
    }
}

/// It leaves out the password.
impl fmt::Debug for Proxy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Proxy").finish_non_exhaustive()
    }
}
