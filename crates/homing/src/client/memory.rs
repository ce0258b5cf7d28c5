//! How a client knows a network again, and the file that lists those where UDP has failed.

use std::hash::BuildHasher;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;
use std::{fs, thread};

use homing_quic::Dialer;

use super::destination::Host;
use super::network::{Network, is_native, source_address};

/// Addresses for documentation, which stand for a fleet whose own are not known yet.
const FAR_AWAY: [IpAddr; 2] = [
    IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)),
    IpAddr::V6(Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 1)),
];

/// A number for the device's IPv4 address or IPv6 prefix on a network. The systems' own names either
/// change with each visit or need the permission for location. A wrong guess costs only time.
pub(super) fn identify(network: &dyn Network, fleet: &Host) -> Option<u32> {
    let source = |server: SocketAddr| {
        source_address(network, server)
            .ok()
            .filter(|_| is_native(network, server))
    };
    let source = match fleet {
        Host::Address(address) => source(*address),
        Host::Name(_) => FAR_AWAY.into_iter().find_map(|ip| source((ip, 443).into())),
    };
    let bits = match source?.to_canonical() {
        IpAddr::V4(ip) => u128::from(ip.to_bits()),
        IpAddr::V6(ip) => ip.to_bits() >> 64,
    };
    Some(rustc_hash::FxBuildHasher.hash_one(bits) as u32)
}

/// Four bytes for each network. It is only a hint, so a file that is lost or damaged does no harm.
pub(super) struct NetworksFile {
    path: PathBuf,
    saved: Vec<u32>,
    writer: Option<thread::JoinHandle<()>>,
}

impl NetworksFile {
    pub fn read(path: PathBuf) -> Self {
        let bytes = fs::read(&path).unwrap_or_default();
        let saved = bytes.as_chunks().0.iter().map(|it| u32::from_be_bytes(*it));
        Self {
            path,
            saved: saved.collect(),
            writer: None,
        }
    }

    pub fn tell(&self, dialer: &mut Dialer) {
        let learnt = Vec::from_iter(dialer.networks_without_udp());
        let saved = self.saved.iter().filter(|it| !learnt.contains(it));
        dialer.set_networks_without_udp(saved.chain(&learnt).copied());
    }

    /// Writes any change on another thread, after the last one.
    pub fn keep_up_with(&mut self, dialer: &Dialer) {
        if !dialer.networks_without_udp().eq(self.saved.iter().copied()) {
            self.saved = dialer.networks_without_udp().collect();
            let bytes = Vec::from_iter(self.saved.iter().flat_map(|it| it.to_be_bytes()));
            let (path, earlier) = (self.path.clone(), self.writer.take());
            let write = move || {
                _ = earlier.map(thread::JoinHandle::join);
                _ = fs::write(path, bytes);
            };
            self.writer = thread::Builder::new().spawn(write).ok();
        }
    }
}
