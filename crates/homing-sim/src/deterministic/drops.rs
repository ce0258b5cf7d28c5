//! P4 for a live ID's packet that a balancer could not open. It may be waiting for the epoch, so
//! the drop is a violation unless that balancer sends the same packet to its owner soon after.

use std::time::Duration;

use crate::check::Node;

/// One tick of the balancer, and as much again for the news to reach it.
const LONGEST_HOLD: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Drops(Vec<Dropped>);

struct Dropped {
    at: Duration,
    balancer: Node,
    packet: Vec<u8>,
    fault: String,
}

impl Drops {
    pub fn note(&mut self, at: Duration, balancer: Node, packet: Vec<u8>, fault: String) {
        self.0.push(Dropped {
            at,
            balancer,
            packet,
            fault,
        });
    }

    /// The balancer sent a packet on after all.
    pub fn redeem(&mut self, at: Duration, balancer: Node, packet: &[u8]) {
        let same = |it: &Dropped| {
            it.balancer == balancer && it.packet == packet && at <= it.at + LONGEST_HOLD
        };
        if let Some(place) = self.0.iter().position(same) {
            self.0.remove(place);
        }
    }

    /// Takes the descriptions of those that it is too late to redeem.
    pub fn overdue(&mut self, now: Duration) -> impl Iterator<Item = String> {
        let late = self.0.extract_if(.., move |it| now > it.at + LONGEST_HOLD);
        late.map(|it| it.fault)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_same_packet_from_the_same_balancer_in_time_redeems_a_drop() {
        let faults = |copies, millis, balancer, packet: &[u8]| {
            let mut drops = Drops::default();
            for _ in 0..copies {
                drops.note(Duration::ZERO, Node::Balancer(0), vec![1], String::new());
            }
            drops.redeem(
                Duration::from_millis(millis),
                Node::Balancer(balancer),
                packet,
            );
            drops.overdue(Duration::MAX).count()
        };
        assert_eq!(faults(1, 200, 0, &[1]), 0);
        assert_eq!(faults(1, 201, 0, &[1]), 1);
        assert_eq!(faults(1, 0, 1, &[1]), 1);
        assert_eq!(faults(1, 0, 0, &[2]), 1);
        assert_eq!(faults(2, 0, 0, &[1]), 1);
    }
}
