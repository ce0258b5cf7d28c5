//! What passes through the TUN device: virtio's header, then IP, then UDP or a report of a closed port.
//!
//! By virtio's header, one frame holds a run of datagrams, and nobody works out UDP's checksum.

use std::net::{IpAddr, SocketAddr};

use homing_fleet::worker::Leg;

const VIRTIO_LEN: usize = 10;
const NEEDS_CHECKSUM: u8 = 1;
const IS_RUN_OF_UDP: u8 = 5;
const UDP_LEN: usize = 8;
const UDP: u8 = libc::IPPROTO_UDP as u8;
const ICMP: u8 = libc::IPPROTO_ICMP as u8;
const ICMPV6: u8 = libc::IPPROTO_ICMPV6 as u8;
const HOPS: u8 = 64;

pub const LONGEST_HEAD: usize = VIRTIO_LEN + 40 + UDP_LEN;
/// With its headers, that fits IP's field for a length.
pub const LONGEST_RUN: usize = u16::MAX as usize - LONGEST_HEAD;

#[derive(Debug, PartialEq, Eq)]
pub enum Frame<'a> {
    /// Datagrams from the server, all of `each` bytes but for a shorter last one.
    Replies {
        leg: Leg,
        each: usize,
        bytes: &'a [u8],
    },
    /// Nothing listens for the datagram that began so.
    Closed { leg: Leg, quote: &'a [u8] },
}

impl<'a> Frame<'a> {
    #[inline]
    pub fn read(frame: &'a [u8]) -> Option<Self> {
        let (&[_, kind, _, _, a, b, ..], packet) = frame.split_first_chunk::<VIRTIO_LEN>()?;
        let ip = Ip::read(packet)?;
        if let (ICMP, [3, 3, ..]) | (ICMPV6, [1, 4, ..]) = (ip.protocol, ip.payload) {
            let quoted = Ip::read(ip.payload.get(8..)?)?;
            let (client, public, quote) = quoted.udp()?;
            let leg = Leg {
                client,
                public,
                ecn: 0,
            };
            return Some(Self::Closed { leg, quote });
        }
        let (public, client, bytes) = ip.udp()?;
        let each = match kind {
            IS_RUN_OF_UDP => u16::from_ne_bytes([a, b]).into(),
            _ => bytes.len(),
        };
        let leg = Leg {
            client,
            public,
            ecn: ip.ecn,
        };
        (each > 0).then_some(Self::Replies { leg, each, bytes })
    }
}

struct Ip<'a> {
    from: IpAddr,
    to: IpAddr,
    ecn: u8,
    protocol: u8,
    payload: &'a [u8],
}

impl<'a> Ip<'a> {
    /// QUIC is never sent in fragments.
    #[inline]
    fn read(packet: &'a [u8]) -> Option<Self> {
        match *packet {
            [0x45, class, _, _, _, _, 0 | 0x40, 0, _, protocol, ..] => Some(Self {
                from: (*packet.get(12..)?.first_chunk::<4>()?).into(),
                to: (*packet.get(16..)?.first_chunk::<4>()?).into(),
                ecn: class & 3,
                protocol,
                payload: packet.get(20..)?,
            }),
            [0x60..=0x6f, class, _, _, _, _, protocol, ..] => Some(Self {
                from: (*packet.get(8..)?.first_chunk::<16>()?).into(),
                to: (*packet.get(24..)?.first_chunk::<16>()?).into(),
                ecn: class >> 4 & 3,
                protocol,
                payload: packet.get(40..)?,
            }),
            _ => None,
        }
    }

    /// The source, the destination and the payload.
    #[inline]
    fn udp(&self) -> Option<(SocketAddr, SocketAddr, &'a [u8])> {
        let (&[a, b, c, d, ..], payload) = self.payload.split_first_chunk::<UDP_LEN>()?;
        let end = |ip, port| SocketAddr::new(ip, u16::from_be_bytes(port));
        (self.protocol == UDP).then(|| (end(self.from, [a, b]), end(self.to, [c, d]), payload))
    }
}

/// Writes what goes before `len` bytes of a phone's datagrams, which have `each` bytes but for a shorter
/// last one. `None` if no IP packet could have carried them.
#[inline]
pub fn head(leg: Leg, each: usize, len: usize, buffer: &mut [u8; LONGEST_HEAD]) -> Option<&[u8]> {
    if len > LONGEST_RUN {
        return None;
    }
    let (udp_len, mut at) = ((UDP_LEN + len) as u16, VIRTIO_LEN);
    let mut put = |bytes: &[u8]| {
        buffer[at..][..bytes.len()].copy_from_slice(bytes);
        at += bytes.len();
    };
    let addresses = match (leg.client.ip(), leg.public.ip()) {
        (IpAddr::V4(from), IpAddr::V4(to)) => {
            let (from, to, [a, b]) = (from.octets(), to.octets(), (20 + udp_len).to_be_bytes());
            let fields = [0x45, leg.ecn, a, b, 0, 0, 0x40, 0, HOPS, UDP];
            let addresses = sum(&from) + sum(&to);
            put(&fields);
            put(&(!fold(sum(&fields) + addresses)).to_be_bytes());
            put([from, to].as_flattened());
            addresses
        }
        (IpAddr::V6(from), IpAddr::V6(to)) => {
            let (from, to, [a, b]) = (from.octets(), to.octets(), udp_len.to_be_bytes());
            put(&[0x60, leg.ecn << 4, 0, 0, a, b, UDP, HOPS]);
            put([from, to].as_flattened());
            sum(&from) + sum(&to)
        }
        _ => return None,
    };
    // The kernel takes a checksum that is only begun for a right one.
    let begun = fold(addresses + u32::from(UDP) + u32::from(udp_len));
    let udp = [leg.client.port(), leg.public.port(), udp_len, begun];
    put(udp.map(u16::to_be_bytes).as_flattened());
    let (kind, each) = if len > each {
        (IS_RUN_OF_UDP, each)
    } else {
        (0, 0)
    };
    let headers = at - VIRTIO_LEN;
    let virtio = [headers, each, headers - UDP_LEN, 6].map(|it| (it as u16).to_ne_bytes());
    buffer[..2].copy_from_slice(&[NEEDS_CHECKSUM, kind]);
    buffer[2..VIRTIO_LEN].copy_from_slice(virtio.as_flattened());
    Some(&buffer[..at])
}

/// How many of these datagrams, from the first on, one frame can hold.
#[inline]
pub fn run_len(lens: impl Iterator<Item = usize>) -> usize {
    let (mut count, mut total, mut each) = (0, 0, 0);
    for len in lens {
        total += len;
        if count > 0 && (len > each || len == 0 || total > LONGEST_RUN) {
            break;
        }
        (count, each) = (count + 1, each.max(len));
        if len < each {
            break;
        }
    }
    count
}

fn sum(bytes: &[u8]) -> u32 {
    let words = bytes.as_chunks().0.iter();
    words.map(|it| u32::from(u16::from_be_bytes(*it))).sum()
}

fn fold(sum: u32) -> u16 {
    let sum = (sum & 0xffff) + (sum >> 16);
    (sum + (sum >> 16)) as u16
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_reads_as_it_was_written_and_damage_does_no_harm() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..5000 {
            let is_v4 = rng.bool();
            let [client, public] = [(); 2].map(|()| match is_v4 {
                true => SocketAddr::from((rng.u32(..).to_be_bytes(), rng.u16(..))),
                false => SocketAddr::from((rng.u128(..).to_be_bytes(), rng.u16(..))),
            });
            let (ecn, each) = (rng.u8(..4), rng.usize(1..100));
            let bytes = &vec![rng.u8(..); rng.usize(each..300)][..];
            let (leg, buffer) = (
                Leg {
                    client,
                    public,
                    ecn,
                },
                &mut [0xff; LONGEST_HEAD],
            );
            let mut frame = [head(leg, each, bytes.len(), buffer).unwrap(), bytes].concat();
            assert!(!is_v4 || fold(sum(&frame[VIRTIO_LEN..][..20])) == 0xffff);
            let back = Leg {
                client: public,
                public: client,
                ecn,
            };
            assert_eq!(
                Frame::read(&frame),
                Some(Frame::Replies {
                    leg: back,
                    each,
                    bytes
                })
            );

            let ip_len = if is_v4 { 20 } else { 40 };
            let (outer, icmp) = (
                &frame[..VIRTIO_LEN + ip_len],
                [[1, 4], [3, 3]][usize::from(is_v4)],
            );
            let mut report = [outer, &icmp, &[0; 6], &frame[VIRTIO_LEN..]].concat();
            report[VIRTIO_LEN + if is_v4 { 9 } else { 6 }] = if is_v4 { ICMP } else { ICMPV6 };
            let leg = Leg { ecn: 0, ..leg };
            assert_eq!(
                Frame::read(&report),
                Some(Frame::Closed { leg, quote: bytes })
            );

            frame[rng.usize(..VIRTIO_LEN + ip_len)] = rng.u8(..);
            for damaged in [frame, report] {
                Frame::read(&damaged[..rng.usize(..=damaged.len())]);
            }
        }
    }

    #[test]
    fn a_run_ends_with_a_shorter_datagram_and_before_a_longer_one() {
        let runs: [(&[usize], _); 5] = [
            (&[9, 9, 9], 3),
            (&[9, 9, 5, 5], 3),
            (&[5, 9], 1),
            (&[9, 0], 1),
            (&[1400; 64], 46),
        ];
        for (lens, count) in runs {
            assert_eq!(run_len(lens.iter().copied()), count, "{lens:?}");
        }
    }
}
