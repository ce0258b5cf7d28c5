//! A limit that this end grants and raises: on bytes or on streams (RFC 9000 §4).

#[derive(Debug)]
pub(super) struct Credit {
    /// The limit that the peer has been told, or is about to be.
    limit: u64,
    used: u64,
    released: u64,
    window: u32,
    announce: bool,
}

impl Credit {
    pub fn new(window: u32) -> Self {
        Self {
            limit: window.into(),
            used: 0,
            released: 0,
            window,
            announce: false,
        }
    }

    pub fn used(&self) -> u64 {
        self.used
    }

    pub fn window(&self) -> u32 {
        self.window
    }

    /// A narrower window leaves the limit where it is.
    pub fn set_window(&mut self, window: u32) {
        self.window = window;
        self.release(0);
    }

    /// False if that passes the limit.
    pub fn spend(&mut self, amount: u64) -> bool {
        if amount > self.limit - self.used {
            return false;
        }
        self.used += amount;
        self.release(0);
        true
    }

    /// Raises the limit once that would at least double what the peer has left.
    pub fn release(&mut self, amount: u64) {
        self.released += amount;
        let gain = (self.released + u64::from(self.window)).saturating_sub(self.limit);
        // A single stream is worth a frame; a few bytes are not.
        if gain > u64::from(self.window) >> 10 && gain >= self.limit - self.used {
            self.limit += gain;
            self.announce = true;
        }
    }

    pub fn announcement(&self) -> Option<u64> {
        self.announce.then_some(self.limit)
    }

    pub fn set_announce(&mut self, announce: bool) {
        self.announce = announce;
    }
}
