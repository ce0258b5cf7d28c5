//! How a client knows a network again, and the file that lists those where UDP has worked or failed.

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

const END_OF_SOUND: u32 = u32::from_be_bytes(*b"udp.");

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

/// It is only a hint, so a file that is lost or damaged does no harm.
pub(super) struct NetworksFile {
    path: PathBuf,
    saved: Lists,
    writer: Option<thread::JoinHandle<()>>,
}

#[derive(Debug, Default, PartialEq)]
struct Lists {
    with_udp: Vec<u32>,
    without_udp: Vec<u32>,
}

impl NetworksFile {
    pub fn read(path: PathBuf) -> Self {
        Self {
            saved: Lists::decode(&fs::read(&path).unwrap_or_default()),
            path,
            writer: None,
        }
    }

    pub fn tell(&self, dialer: &mut Dialer) {
        let learnt = Vec::from_iter(dialer.networks_without_udp());
        dialer.set_networks_with_udp(self.saved.with_udp.iter().copied());
        let saved = self
            .saved
            .without_udp
            .iter()
            .filter(|it| !learnt.contains(it));
        dialer.set_networks_without_udp(saved.chain(&learnt).copied());
    }

    /// Writes any change on another thread, after the last one. A move between known networks is none.
    pub fn keep_up_with(&mut self, dialer: &Dialer) {
        let (with_udp, without_udp) = (
            || dialer.networks_with_udp(),
            || dialer.networks_without_udp(),
        );
        let is_saved = without_udp().eq(self.saved.without_udp.iter().copied())
            && with_udp().all(|it| self.saved.with_udp.contains(&it));
        if !is_saved {
            self.saved = Lists {
                with_udp: with_udp().collect(),
                without_udp: without_udp().collect(),
            };
            let (path, bytes, earlier) =
                (self.path.clone(), self.saved.encode(), self.writer.take());
            let write = move || {
                _ = earlier.map(thread::JoinHandle::join);
                _ = fs::write(path, bytes);
            };
            self.writer = thread::Builder::new().spawn(write).ok();
        }
    }
}

impl Lists {
    /// Four bytes for each network. Those with UDP come first, inverted and ended by a mark, since cf46680e
    /// takes the last 16 for networks without it.
    fn encode(&self) -> Vec<u8> {
        let mark = self.with_udp.first().map(|_| END_OF_SOUND);
        let sound = self.with_udp.iter().map(|it| !it).chain(mark);
        let all = sound.chain(self.without_udp.iter().copied());
        all.flat_map(u32::to_be_bytes).collect()
    }

    fn decode(bytes: &[u8]) -> Self {
        let words = Vec::from_iter(bytes.as_chunks().0.iter().map(|it| u32::from_be_bytes(*it)));
        let mut parts = words.rsplitn(2, |&it| it == END_OF_SOUND);
        Self {
            without_udp: parts.next().unwrap_or_default().to_vec(),
            with_udp: parts.flatten().map(|it| !it).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_lists_come_back_and_an_earlier_releases_file_is_of_networks_without_udp() {
        for (with_udp, without_udp) in [
            (vec![], vec![]),
            (vec![1, 2], vec![]),
            (vec![3], vec![4, 5]),
        ] {
            let lists = Lists {
                with_udp,
                without_udp,
            };
            assert_eq!(Lists::decode(&lists.encode()), lists);
        }
        let earlier = Lists::decode(&[0, 0, 0, 7, 0, 0, 0, 9, 1]);
        assert_eq!(
            (earlier.with_udp, earlier.without_udp),
            (vec![], vec![7, 9])
        );
    }
}
