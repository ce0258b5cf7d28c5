//! The router that stands for the one public address.

use std::net::SocketAddrV4;

/// The balancer, of those in service, that gets packets from `source`.
///
/// Rendezvous hashing: when one balancer leaves or joins, only its own sources change hands.
pub fn pick(source: SocketAddrV4, in_service: &[u32]) -> Option<u32> {
    let source = u64::from(source.ip().to_bits()) << 16 | u64::from(source.port());
    let weight = |balancer: &u32| mix(source << 16 ^ u64::from(*balancer));
    in_service.iter().copied().max_by_key(weight)
}

/// Replaces `in_service` with the balancers of the best grade that is present.
pub fn keep_best(graded: impl Iterator<Item = (u32, u8)> + Clone, in_service: &mut Vec<u32>) {
    let best = graded.clone().map(|(_, grade)| grade).max();
    in_service.clear();
    in_service.extend(graded.filter(|it| Some(it.1) == best).map(|it| it.0));
}

/// The finaliser of SplitMix64.
fn mix(mut bits: u64) -> u64 {
    bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ bits >> 31
}
