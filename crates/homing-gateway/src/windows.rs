//! Flow control for sessions whose streams are many and long-lived.

use homing::TransportConfig;

/// What one connection or request may send ahead of its reader, and so in one round trip.
const STREAM_WINDOW: u32 = 256 << 10;

/// Unacknowledged bytes that the streams share when they send.
const SHARED: u32 = 4 << 20;

/// Transport settings for either end of a gateway's session. Every stream has its whole window from
/// the start and borrows none, since an idle or stalled connection would keep the loan.
pub fn transport_config() -> TransportConfig {
    let config = TransportConfig::default();
    TransportConfig {
        stream_window: STREAM_WINDOW,
        session_window: STREAM_WINDOW * (config.max_bidi_streams + config.max_uni_streams) + SHARED,
        ..config
    }
}
