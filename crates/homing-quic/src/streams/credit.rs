//! A limit that this end grants and raises: on bytes or on streams (RFC 9000 §4).

/// The most that a narrow window is.
pub(super) const NARROW: u32 = 32 << 10;

#[derive(Debug)]
pub(super) struct Credit {
    /// The limit that the peer has been told, or is about to be.
    limit: u64,
    used: u64,
    released: u64,
    window: u32,
    /// The peer may go this far without having been told.
    tolerated: u32,
    announce: bool,
    /// The peer has said that it waits at the limit.
    is_awaited: bool,
    /// The peer may wait at the limit and never say so.
    may_wait_unheard: bool,
    /// Only `raise` moves the limit.
    is_frozen: bool,
    is_narrow: bool,
    /// The limit has been raised while it was frozen.
    pub has_had_turn: bool,
}

impl Credit {
    pub fn new(window: u32) -> Self {
        Self {
            limit: window.into(),
            used: 0,
            released: 0,
            window,
            tolerated: 0,
            announce: false,
            is_awaited: false,
            may_wait_unheard: false,
            is_frozen: false,
            is_narrow: false,
            has_had_turn: false,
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

    pub fn set_narrow(&mut self, is_narrow: bool) {
        self.is_narrow = is_narrow;
        self.release(0);
    }

    /// False if that passes the limit.
    pub fn spend(&mut self, amount: u64) -> bool {
        if amount > self.limit.max(self.tolerated.into()) - self.used {
            return false;
        }
        self.used += amount;
        self.limit = self.limit.max(self.used);
        self.release(0);
        true
    }

    /// The peer may have used more than it has shown: streams that it has yet to write to.
    pub fn on_blocked(&mut self, limit: u64) {
        self.is_awaited |= limit >= self.limit;
        self.release(0);
    }

    /// Every gain is announced from now on.
    pub fn expect_no_notice(&mut self) {
        self.may_wait_unheard = true;
    }

    pub fn tolerate(&mut self, limit: u32) {
        self.tolerated = limit;
    }

    /// How much the peer could make this end hold under the present limit.
    #[cfg(feature = "server")]
    pub fn outstanding(&self) -> u32 {
        (self.limit - self.released).try_into().unwrap_or(u32::MAX)
    }

    pub fn is_frozen(&self) -> bool {
        self.is_frozen
    }

    pub fn freeze(&mut self) {
        self.is_frozen = true;
    }

    pub fn release(&mut self, amount: u64) {
        self.released += amount;
        if !self.is_frozen && self.is_worth_raising() {
            self.raise();
        }
    }

    /// The limit would have risen if it were not frozen.
    pub fn awaits_raise(&self) -> bool {
        self.is_frozen && self.is_worth_raising()
    }

    /// Puts the limit a window ahead of what was released, and announces it.
    pub fn raise(&mut self) {
        self.limit += self.gain();
        self.has_had_turn |= self.is_frozen;
        (self.announce, self.is_awaited) = (true, false);
    }

    fn gain(&self) -> u64 {
        let window = match self.is_narrow {
            true => self.window.min(NARROW),
            false => self.window,
        };
        (self.released + u64::from(window)).saturating_sub(self.limit)
    }

    /// A raise is due once it would add a third to what the peer has left.
    fn is_worth_raising(&self) -> bool {
        let (gain, left) = (self.gain(), self.limit - self.used);
        let is_wanted = self.is_awaited || self.may_wait_unheard;
        // A single stream is worth a frame; a few bytes are not.
        (gain > u64::from(self.window) >> 10 && gain >= left / 3) || (is_wanted && gain > 0)
    }

    pub fn announcement(&self) -> Option<u64> {
        self.announce.then_some(self.limit)
    }

    pub fn set_announce(&mut self, announce: bool) {
        self.announce = announce;
    }
}
