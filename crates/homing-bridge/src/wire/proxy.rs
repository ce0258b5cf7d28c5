//! The PROXY protocol, versions 1 and 2, by which a TCP load balancer names its client.

use std::net::SocketAddr;

use ppp::{PartialResult, v1, v2};

use super::{Ending, MAX_HEAD, Parsed};

const MAX_TEXT: usize = 107;

#[derive(Debug, PartialEq, Eq)]
pub struct ProxyHeader {
    /// A health check has none.
    pub client: Option<SocketAddr>,
}

pub fn proxy_header(bytes: &[u8]) -> Parsed<ProxyHeader> {
    let (client, len) = if bytes.starts_with(b"P") {
        // The text's parser takes some unfinished lines for wrong ones.
        let Some(end) = bytes.iter().take(MAX_TEXT).position(|it| *it == b'\n') else {
            return (bytes.len() < MAX_TEXT)
                .then_some(None)
                .ok_or(Ending::Proxy);
        };
        let header = v1::Header::try_from(&bytes[..=end]).or(Err(Ending::Proxy))?;
        let client = match header.addresses {
            v1::Addresses::Tcp4(it) => Some((it.source_address, it.source_port).into()),
            v1::Addresses::Tcp6(it) => Some((it.source_address, it.source_port).into()),
            v1::Addresses::Unknown => None,
        };
        (client, end + 1)
    } else {
        let header = match v2::Header::try_from(&bytes[..bytes.len().min(MAX_HEAD)]) {
            Ok(header) => header,
            Err(error) if error.is_incomplete() && bytes.len() < MAX_HEAD => return Ok(None),
            Err(_) => return Err(Ending::Proxy),
        };
        let client = match header.addresses {
            v2::Addresses::IPv4(it) => Some((it.source_address, it.source_port).into()),
            v2::Addresses::IPv6(it) => Some((it.source_address, it.source_port).into()),
            _ => None,
        };
        (
            client.filter(|_| header.command == v2::Command::Proxy),
            header.len(),
        )
    };
    Ok(Some((ProxyHeader { client }, len)))
}
