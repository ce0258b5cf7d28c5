//! How often a path loses packets.

const ALL: u32 = u16::MAX as u32;
const PERCENT: u32 = ALL / 100;

/// The share lost of about the last 64 packets, and of the last 256, in parts of `ALL`. Packets that
/// are lost in a row count as one, since a radio's dark spell says nothing of the sender's rate.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Loss {
    recent: u16,
    usual: u16,
    /// The link last showed its limit by loss alone, so its queue is too short to give warning.
    pub is_shallow: bool,
}

impl Loss {
    pub fn count(&mut self, is_lost: bool) {
        let mean = |share: u16, packets: u32| {
            ((u32::from(share) * (packets - 1) + u32::from(is_lost) * ALL) / packets) as u16
        };
        (self.recent, self.usual) = (mean(self.recent, 64), mean(self.usual, 256));
    }

    /// The window has been cut for the recent losses.
    pub fn settle(&mut self) {
        self.recent = self.recent.min(self.usual);
    }

    pub fn is_common(self) -> bool {
        u32::from(self.usual) >= PERCENT
    }

    pub fn is_frequent(self) -> bool {
        u32::from(self.recent.max(self.usual)) >= 4 * PERCENT
    }

    pub fn is_rising(self) -> bool {
        u32::from(self.recent) > u32::from(self.usual) + 5 * PERCENT
    }

    /// Far more is lost than usual, or more than a radio loses. The cause may be a policer, or a
    /// queue too short to be seen in the round trip.
    pub fn is_heavy(self) -> bool {
        let usual = u32::from(self.usual);
        u32::from(self.recent) >= (2 * usual + 8 * PERCENT).min(13 * PERCENT)
    }

    /// The bytes that the link carried if this many arrived. A packet that a radio loses has used
    /// the link all the same.
    pub fn carried(self, arrived: u64) -> u64 {
        arrived * u64::from(ALL) / u64::from(ALL - u32::from(self.usual).min(10 * PERCENT))
    }
}
