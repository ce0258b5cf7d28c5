//! Who a service is told that its client is, in a way that no client can forge.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use homing::Session;
use homing_courier::Name;
use http::{HeaderName, HeaderValue};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use ppp::v2;

/// Headers that a service may trust a gateway to have set.
const VOUCHED_PREFIXES: [&str; 5] = [
    "x-forwarded-",
    "forwarded",
    "x-real-ip",
    "homing-",
    "client-cert",
];

const ESCAPED_IN_NAMES: &AsciiSet = &NON_ALPHANUMERIC
    .remove(b'-')
    .remove(b'.')
    .remove(b'_')
    .remove(b'@');

/// From the PROXY protocol's range for applications.
const CLIENT_CERTIFICATE_TLV: u8 = 0xe0;
const DRIVER_TLV: u8 = 0xe1;

pub(crate) type Header = (HeaderName, HeaderValue);
pub(crate) type Field<'a> = (&'a str, &'a [u8]);

pub(crate) fn field((name, value): &Header) -> Field<'_> {
    (name.as_str(), value.as_bytes())
}

/// The headers that go on each of a client's requests.
pub(crate) struct Vouched {
    address: IpAddr,
    /// The address is first.
    headers: Vec<Header>,
}

impl Vouched {
    pub fn new(session: &Session, driver: Option<&Name>) -> Self {
        let address = session.peer_address().ip();
        let id = header("homing-session", format!("{:?}", session.id()));
        let mut headers = vec![address_header(address), id];
        // RFC 9440 §2.2.
        let certificate = session.client_certificate().map(|it| BASE64.encode(it));
        headers.extend(certificate.map(|it| header("client-cert", format!(":{it}:"))));
        headers.extend(driver.map(driver_header));
        Self { address, headers }
    }

    pub fn headers(&mut self, session: &Session) -> &[Header] {
        let address = session.peer_address().ip();
        if std::mem::replace(&mut self.address, address) != address {
            self.headers[0] = address_header(address);
        }
        &self.headers
    }
}

pub(crate) fn address_header(address: IpAddr) -> Header {
    header("x-forwarded-for", address.to_canonical().to_string())
}

pub(crate) fn driver_header(driver: &Name) -> Header {
    let name = utf8_percent_encode(driver.as_str(), ESCAPED_IN_NAMES);
    header("homing-driver", name.to_string())
}

fn header(name: &'static str, value: String) -> Header {
    let value = value.try_into().expect("it is printable ASCII");
    (HeaderName::from_static(name), value)
}

pub(crate) fn is_vouched(name: &str) -> bool {
    let begins_with = |prefix: &&str| spelling(name).take(prefix.len()).eq(prefix.bytes());
    VOUCHED_PREFIXES.iter().any(begins_with)
}

/// CGI and WSGI services may take any punctuation in a name for `-`.
pub(crate) fn spelling(name: &str) -> impl Iterator<Item = u8> {
    name.bytes().map(spell)
}

fn spell(byte: u8) -> u8 {
    match byte.is_ascii_alphanumeric() {
        true => byte.to_ascii_lowercase(),
        false => b'-',
    }
}

/// Whether such a service would frame the body by this header, while the gateway does not.
pub(crate) fn is_misspelt_framing(name: &str) -> bool {
    let is_misspelt = |it: &&str| spelling(name).eq(it.bytes()) && !name.eq_ignore_ascii_case(it);
    ["content-length", "transfer-encoding"]
        .iter()
        .any(is_misspelt)
}

pub(crate) fn proxy_header(
    session: &Session,
    driver: Option<&Name>,
    public: SocketAddr,
) -> io::Result<Vec<u8>> {
    let addresses = in_one_family(session.peer_address(), public);
    let command = v2::Version::Two | v2::Command::Proxy;
    let mut header = v2::Builder::with_addresses(command, v2::Protocol::Stream, addresses)
        .write_tlv(v2::Type::UniqueId, format!("{:?}", session.id()).as_bytes())?;
    if let Some(certificate) = session.client_certificate() {
        header = header.write_tlv(CLIENT_CERTIFICATE_TLV, &certificate)?;
    }
    if let Some(driver) = driver {
        header = header.write_tlv(DRIVER_TLV, driver.as_str().as_bytes())?;
    }
    header.build()
}

/// The header has one address family for both ends. A wildcard stands for any, so it takes the client's.
fn in_one_family(client: SocketAddr, mut public: SocketAddr) -> (SocketAddr, SocketAddr) {
    if public.ip().is_unspecified() {
        public.set_ip(match client.ip().to_canonical() {
            IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        });
    }
    let both_v4 = [client, public]
        .iter()
        .all(|it| it.ip().to_canonical().is_ipv4());
    let convert = |address: SocketAddr| match address.ip().to_canonical() {
        IpAddr::V4(ip) if !both_v4 => (ip.to_ipv6_mapped(), address.port()).into(),
        ip => (ip, address.port()).into(),
    };
    (convert(client), convert(public))
}
