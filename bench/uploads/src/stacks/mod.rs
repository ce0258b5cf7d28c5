//! The QUIC stacks, behind one interface. Each runs with its default settings.

mod homing;
mod peers;

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::{Arc, LazyLock};

use rustls::pki_types::PrivatePkcs8KeyDer;

pub const SERVER: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 443));
const PHONE: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 5000));

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Stack {
    Homing,
    /// Homing 0.1.
    Release,
    QuinnCubic,
    QuinnBbr,
    NoqBbr3,
}

/// One end of a session. Times are in microseconds.
pub trait End {
    fn receive(&mut self, now: u64, datagram: &mut [u8]);
    /// Runs the timers that are due, and takes the session's events.
    fn tick(&mut self, now: u64);
    fn transmit(&mut self, now: u64) -> Option<Vec<u8>>;
    fn deadline(&mut self) -> Option<u64>;
    fn is_connected(&mut self) -> bool;
    fn streams(&mut self) -> &mut dyn Streams;
}

pub trait Streams {
    fn open(&mut self) -> u64;
    fn accept(&mut self) -> Option<u64>;
    /// Says whether the stream is a photo's, or for small messages that go first.
    fn classify(&mut self, stream: u64, is_photo: bool);
    /// Returns how many bytes it took.
    fn write(&mut self, stream: u64, bytes: &[u8]) -> usize;
    fn finish(&mut self, stream: u64);
    /// Passes on all that has come.
    fn read(&mut self, stream: u64, take: &mut dyn FnMut(&[u8]));
}

impl Stack {
    pub fn is_peer(self) -> bool {
        !matches!(self, Self::Homing | Self::Release)
    }

    /// A phone that is about to dial, and its server.
    pub fn ends(self, seed: u64) -> [Box<dyn End>; 2] {
        let seed = std::array::from_fn(|at| seed.to_le_bytes()[at % 8]);
        match self {
            Self::Homing => homing::present::ends(seed),
            #[cfg(feature = "release")]
            Self::Release => homing::release::ends(seed),
            #[cfg(not(feature = "release"))]
            Self::Release => panic!("`bench/run uploads` builds the release"),
            Self::QuinnCubic => peers::quinn::ends(
                Arc::new(quinn_proto::congestion::CubicConfig::default()),
                seed,
            ),
            Self::QuinnBbr => peers::quinn::ends(
                Arc::new(quinn_proto::congestion::BbrConfig::default()),
                seed,
            ),
            Self::NoqBbr3 => {
                peers::noq::ends(Arc::new(noq_proto::congestion::Bbr3Config::default()), seed)
            }
        }
    }
}

static IDENTITY: LazyLock<(rcgen::Certificate, rcgen::KeyPair)> = LazyLock::new(|| {
    // An Ed25519 signature has one length, so runs repeat.
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap();
    let names = rcgen::CertificateParams::new(["localhost".into()]).unwrap();
    (names.self_signed(&key).unwrap(), key)
});

pub fn tls() -> (Arc<rustls::ClientConfig>, Arc<rustls::ServerConfig>) {
    let (certificate, key) = &*IDENTITY;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut roots = rustls::RootCertStore::empty();
    roots.add(certificate.der().clone()).unwrap();
    let mut client = rustls::ClientConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let key = PrivatePkcs8KeyDer::from(key.serialize_der());
    let mut server = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![certificate.der().clone()], key.into())
        .unwrap();
    client.alpn_protocols = vec![b"uploads".into()];
    server.alpn_protocols = client.alpn_protocols.clone();
    server.send_tls13_tickets = 1;
    (Arc::new(client), Arc::new(server))
}
