//! qlog's events for loss recovery and congestion control. They come from comparing the transport's
//! figures after each packet with those before, so a session that is not traced pays nothing for them.

use std::collections::BTreeSet;

use homing_quic::RecoveryFigures;
use homing_quic::frame::{Frame, Frames};
use serde_json::{Value, json};

use super::{Event, millis};

#[derive(Default)]
pub(super) struct RecoveryEvents {
    last: Option<RecoveryFigures>,
    /// The packets that the trace has seen enter the flight, and has not seen acknowledged.
    in_flight: BTreeSet<u64>,
}

impl RecoveryEvents {
    /// Takes the payload of a 1-RTT packet.
    pub fn on_received(&mut self, payload: &[u8]) {
        for frame in Frames::new(payload).flatten() {
            if let Frame::Ack(ack) = frame {
                for range in ack.ranges() {
                    self.in_flight.extract_if(range, |_| true).for_each(drop);
                }
            }
        }
    }

    pub fn compare(&mut self, figures: &RecoveryFigures) -> Vec<Event> {
        let (oldest, newest) = figures.packets_in_flight.unzip();
        self.in_flight.extend(newest);
        let lost = (self.in_flight).extract_if(..oldest.unwrap_or(u64::MAX), |_| true);
        let header = |number| json!({"header": {"packet_type": "1RTT", "packet_number": number}});
        let mut events = Vec::from_iter(lost.map(|it| ("recovery:packet_lost", header(it))));

        let last = self.last.replace(*figures);
        if last.is_none_or(|it| it.phase != figures.phase) {
            let state = json!({"new": figures.phase});
            events.push(("recovery:congestion_state_updated", state));
        }
        if last.is_some_and(|it| it.probe_timeouts < figures.probe_timeouts) {
            let expiry = json!({"timer_type": "pto", "event_type": "expired"});
            events.push(("recovery:loss_timer_updated", expiry));
        }
        let (mut changed, known) = (Vec::from(metrics(figures)), last.as_ref().map(metrics));
        changed.retain(|metric| known.as_ref().is_none_or(|it| !it.contains(metric)));
        if !changed.is_empty() {
            events.push(("recovery:metrics_updated", Value::from_iter(changed)));
        }
        events
    }
}

fn metrics(figures: &RecoveryFigures) -> [(&'static str, Value); 7] {
    [
        ("smoothed_rtt", millis(figures.smoothed_rtt).into()),
        ("latest_rtt", millis(figures.latest_rtt).into()),
        ("min_rtt", millis(figures.least_rtt).into()),
        ("rtt_variance", millis(figures.rtt_variation).into()),
        ("pto_count", figures.probe_timeouts.into()),
        ("congestion_window", figures.window.into()),
        ("bytes_in_flight", figures.bytes_in_flight.into()),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_packet_is_lost_if_it_leaves_the_flight_unacknowledged() {
        let mut events = RecoveryEvents::default();
        let lost = |events: &mut RecoveryEvents, packets_in_flight| {
            let figures = RecoveryFigures {
                packets_in_flight,
                ..Default::default()
            };
            let all = events.compare(&figures).into_iter();
            Vec::from_iter(all.filter_map(|(_, data)| data["header"]["packet_number"].as_u64()))
        };
        for newest in 1..=6 {
            assert!(lost(&mut events, Some((1, newest))).is_empty());
        }
        // An ACK frame for the packets 3 to 5, and 1.
        events.on_received(&[0x02, 5, 0, 1, 2, 0, 0]);
        assert!(lost(&mut events, Some((2, 6))).is_empty());
        assert_eq!(lost(&mut events, Some((6, 6))), [2]);
        assert_eq!(lost(&mut events, None), [6]);
    }
}
