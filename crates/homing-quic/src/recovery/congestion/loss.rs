//! How often a path loses packets, and whether a radio alone would lose that many.

use std::cmp::Ordering;

use super::Queue;

const ALL: u32 = u16::MAX as u32;
const PERCENT: u32 = ALL / 100;
/// The excess is in hundredths of a packet.
const ONE: u16 = 100;
/// A radio is taken to lose up to 2.5 times its usual share, within these bounds in percent.
const RADIO: (u16, u16) = (13, 17);
/// The first losses weigh as if this many packets had come before.
const FIRST_PACKETS: u8 = 48;
/// The share of the peer's packets is a mean over so many, at first and in the end.
const PEER_PACKETS: (u8, u8) = (16, 128);
/// It is believed up to this much.
const WORST_RADIO: u32 = 20 * PERCENT;
/// The search for more rate slows over the last `WASTE_MARGIN` before this much is wasted.
const MAX_WASTE: u32 = 11 * PERCENT;
const WASTE_MARGIN: u32 = 2 * PERCENT;

#[derive(Clone, Copy, Debug, Default)]
pub(in crate::recovery) struct Loss {
    /// The recent losses beyond a radio's. Packets that are lost in a row count as one, since a dark
    /// spell says nothing of the sender's rate.
    excess: u16,
    /// The share that is lost by that count, in parts of `ALL`.
    usual: u16,
    /// The share of all packets that were lost, and how many it is a mean of.
    wasted: u16,
    packets: u8,
    /// The share of the peer's packets that is lost, which our own rate cannot raise.
    peers: u16,
    peer_packets: u8,
    /// The link last showed its limit by heavy loss, so its queue is too short to give warning.
    pub is_shallow: bool,
}

impl Loss {
    pub fn on_arrived(&mut self) {
        self.spend(false);
        self.count(0, false);
    }

    /// A loss counts double if packets were waiting in a queue.
    pub(super) fn on_lost(&mut self, follows_loss: bool, queue: Queue) {
        self.spend(true);
        if !follows_loss {
            let weight = ONE << u8::from(2 * queue.wait() > queue.target);
            self.count(weight, queue.is_crowded());
        }
    }

    /// A packet that comes late takes back the loss that its gap was counted as.
    pub fn on_peer_packet(&mut self, order: Ordering) {
        self.peer_packets = (self.peer_packets + 1).clamp(PEER_PACKETS.0, PEER_PACKETS.1);
        self.peers = match order {
            Ordering::Less => (self.peers).saturating_sub(u16::MAX / u16::from(self.peer_packets)),
            _ => mean(self.peers, order.is_gt(), self.peer_packets),
        };
    }

    /// Another port shares the radio, and perhaps no queue.
    pub fn on_new_port(self) -> Self {
        Self {
            peers: self.peers,
            peer_packets: self.peer_packets,
            ..Self::default()
        }
    }

    /// The recent losses have been dealt with.
    pub fn settle(&mut self) {
        self.excess = 0;
    }

    /// The path loses 1% or more, and no short queue explains that.
    pub fn is_the_radios(self) -> bool {
        u32::from(self.usual) >= PERCENT && !self.is_shallow
    }

    pub fn is_frequent_both_ways(self) -> bool {
        self.radios() >= 7 * PERCENT
    }

    pub fn is_frequent(self) -> bool {
        u32::from(self.usual) >= 4 * PERCENT
    }

    pub fn is_recent(self) -> bool {
        self.excess > 0
    }

    /// The rate should not grow.
    pub fn is_doubtful(self) -> bool {
        self.excess > ONE * 13 / 10
    }

    /// A full queue is more likely than the radio.
    pub fn is_rising(self) -> bool {
        self.excess > ONE * 22 / 10
    }

    /// The cause is a policer, or a queue too short to be seen in the round trip.
    pub fn is_heavy(self) -> bool {
        self.excess > ONE * 33 / 10
    }

    /// The bytes that the link carried if this many arrived.
    pub fn carried(self, arrived: u64) -> u64 {
        let lost = u32::from(self.usual).min(10 * PERCENT).max(self.radios());
        arrived * u64::from(ALL) / u64::from(ALL - lost)
    }

    /// The part of some `growth` that the recent waste leaves room for. A third of the usual loss is
    /// forgiven, since no rate would avoid it.
    pub fn afford(self, growth: u64) -> u64 {
        let wasted =
            u32::from(self.wasted).saturating_sub(u32::from(self.usual / 3).max(self.radios()));
        let left = (MAX_WASTE.saturating_sub(wasted)).clamp(WASTE_MARGIN / 20, WASTE_MARGIN);
        growth * u64::from(left) / u64::from(WASTE_MARGIN)
    }

    /// What the radio loses at any rate, if it is as bad in both directions.
    fn radios(self) -> u32 {
        u32::from(self.peers).min(WORST_RADIO)
    }

    fn spend(&mut self, is_lost: bool) {
        self.packets = self.packets.saturating_add(1).max(FIRST_PACKETS);
        self.wasted = mean(self.wasted, is_lost, self.packets);
    }

    /// A short queue's losses are kept out of the usual share, so that it cannot come to excuse them.
    fn count(&mut self, weight: u16, is_crowded: bool) {
        let radio = ((5 * u32::from(self.usual) / 2 / PERCENT) as u16).clamp(RADIO.0, RADIO.1);
        let radio = radio.max((5 * self.radios() / 2 / PERCENT) as u16);
        self.excess = self.excess.saturating_add(weight).saturating_sub(radio);
        if is_crowded || !self.is_rising() {
            self.usual = mean(self.usual, weight > 0, u8::MAX);
        }
    }
}

fn mean(share: u16, is_lost: bool, packets: u8) -> u16 {
    let packets = u32::from(packets);
    ((u32::from(share) * (packets - 1) + u32::from(is_lost) * ALL) / packets) as u16
}
