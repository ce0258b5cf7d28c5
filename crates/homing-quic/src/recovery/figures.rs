//! What a trace or an operator sees of loss recovery and congestion control.

use std::time::Duration;

use super::{PacketSpace, Recovery};

/// The state of a session's active path, for 1-RTT packets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RecoveryFigures {
    pub smoothed_rtt: Duration,
    pub latest_rtt: Duration,
    pub least_rtt: Duration,
    pub rtt_variation: Duration,
    pub window: u64,
    pub bytes_in_flight: u64,
    /// The numbers of the oldest and the newest packet that is neither acknowledged nor given up.
    pub packets_in_flight: Option<(u64, u64)>,
    /// Since the last acknowledgement.
    pub probe_timeouts: u8,
    /// The congestion controller's phase.
    pub phase: &'static str,
    /// How many packets the peer has numbered, on all paths, and how many of those never came.
    pub peer_packets: u64,
    pub peer_packets_lost: u64,
}

impl Recovery {
    pub fn figures(&self, space: &PacketSpace) -> RecoveryFigures {
        let flight = &space.sent.packets;
        let ends = flight.first().zip(flight.last());
        RecoveryFigures {
            smoothed_rtt: self.rtt(),
            latest_rtt: Duration::from_micros(self.rtt.latest),
            least_rtt: self.least_rtt(),
            rtt_variation: Duration::from_micros(self.rtt.variation),
            window: self.window(),
            bytes_in_flight: self.in_flight(),
            packets_in_flight: ends.map(|(oldest, newest)| (oldest.number, newest.number)),
            probe_timeouts: self.timeouts,
            phase: self.congestion.phase(),
            peer_packets: space.received.expected(),
            peer_packets_lost: space.received.missing(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Ecn, Time};

    #[test]
    fn the_peers_losses_are_counted_after_their_ranges_are_forgotten() {
        let mut space = PacketSpace::default();
        for number in (0..10_000).filter(|it| it % 10 != 3) {
            let now = Time::from_micros(number * 1000);
            space.received.age(now, true);
            (space.received).insert(now, number..number + 1, Ecn::NotEct, false, None);
        }
        let figures = Recovery::new(true).figures(&space);
        assert_eq!(figures.peer_packets, 10_000);
        assert_eq!(figures.peer_packets_lost, 1000);
    }
}
