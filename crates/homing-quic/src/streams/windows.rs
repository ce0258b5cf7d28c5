//! How the session's window is divided, so that streams which nobody reads hold up no other.
//!
//! Credit cannot be taken back, so the streams' windows must never add up to more than the
//! session's. Each stream has an equal reserve, and busy ones borrow from what is left. The
//! configured window is for the streams that the peer may open. Each of this end's own adds a reserve.
//! A lasting stream would never repay a loan, so what it has beyond its reserve is added too.

use super::credit::Credit;
use crate::TransportConfig;

/// How many streams can have a full window at once.
const FULL_WINDOWS: u32 = 2;

/// Faster than slow start, yet a stream borrows only in proportion to what it has carried.
const GROWTH: u32 = 4;

/// The widest that a server's lasting stream grows by itself, since the peer may open many.
const LASTING_ON_SERVER: u32 = 256 << 10;

#[derive(Debug)]
pub(crate) struct Windows {
    /// The window that every stream starts with.
    pub reserve: u32,
    /// The part of the session's window that is not reserved.
    pub shared: u32,
    largest: u32,
    unlent: u32,
    configured: u32,
    /// The two-way streams that this end has open.
    own: u32,
    /// What lasting streams have beyond their reserves.
    apart: u32,
}

impl Windows {
    pub fn new(config: &TransportConfig) -> Self {
        let (session, largest) = (config.session_window, config.stream_window);
        let streams = config
            .max_bidi_streams
            .saturating_add(config.max_uni_streams)
            .max(1);
        let reserved = session - largest.saturating_mul(FULL_WINDOWS).min(session / 2);
        let reserve = (reserved / streams).max(1).min(largest);
        let shared = session.saturating_sub(reserve.saturating_mul(streams));
        Self {
            reserve,
            shared,
            largest,
            unlent: shared,
            configured: session,
            own: 0,
            apart: 0,
        }
    }

    pub(super) fn add_own(&mut self, session: &mut Credit) {
        self.own += 1;
        session.set_window(self.session_window());
    }

    pub(super) fn remove_own(&mut self, session: &mut Credit) {
        self.own -= 1;
        session.set_window(self.session_window());
    }

    fn session_window(&self) -> u32 {
        let reserves = self.reserve.saturating_mul(self.own);
        (self.configured.saturating_add(reserves)).saturating_add(self.apart)
    }

    /// Repays the loan of a stream that has turned out to be lasting.
    pub(super) fn set_apart(&mut self, stream: &Credit, session: &mut Credit) {
        let loan = stream.window().saturating_sub(self.reserve);
        self.unlent += loan;
        self.apart = self.apart.saturating_add(loan);
        session.set_window(self.session_window());
    }

    /// As [`Self::lend`], for a lasting stream.
    pub(super) fn widen_apart(
        &mut self,
        stream: &mut Credit,
        is_server: bool,
        session: &mut Credit,
    ) {
        let most = if is_server {
            LASTING_ON_SERVER
        } else {
            u32::MAX
        };
        let window = stream.window();
        if stream.used() > u64::from(window / 2) {
            self.widen_apart_to(stream, window.saturating_mul(GROWTH).min(most), session);
        }
    }

    pub(super) fn widen_apart_to(
        &mut self,
        stream: &mut Credit,
        wanted: u32,
        session: &mut Credit,
    ) {
        let wanted = wanted.min(self.largest);
        if wanted > stream.window() {
            self.resize_apart(stream, wanted, session);
        }
    }

    pub(super) fn resize_apart(&mut self, stream: &mut Credit, window: u32, session: &mut Credit) {
        let window = window.max(self.reserve);
        self.apart = (self.apart.saturating_add(window)).saturating_sub(stream.window());
        stream.set_window(window);
        session.set_window(self.session_window());
    }

    /// Widens the window of a stream that has carried half of it.
    #[inline]
    pub(super) fn lend(&mut self, stream: &mut Credit) {
        let window = stream.window();
        if stream.used() > u64::from(window / 2) {
            self.lend_up_to(stream, window.saturating_mul(GROWTH).min(self.largest));
        }
    }

    #[inline]
    pub(super) fn lend_up_to(&mut self, stream: &mut Credit, wanted: u32) {
        let window = stream.window();
        let loan = self.unlent.min(wanted.saturating_sub(window));
        if loan > 0 && !stream.is_frozen() {
            self.unlent -= loan;
            stream.set_window(window + loan);
        }
    }

    /// Gives an upload a window of up to `most`, which may be less than it has borrowed.
    #[cfg(feature = "server")]
    pub(super) fn resize(&mut self, stream: &mut Credit, most: u32) {
        let available = stream.window() + self.unlent;
        let window = (most.min(self.largest).min(available)).max(stream.outstanding());
        let window = window.clamp(self.reserve, available);
        self.unlent = available - window;
        stream.set_window(window);
    }

    /// For a stream that will hold no more bytes.
    pub(super) fn recall(&mut self, stream: &mut Credit) {
        if stream.window() > self.reserve {
            self.unlent += stream.window() - self.reserve;
            stream.set_window(self.reserve);
        }
    }
}
