//! Flow control for sessions whose streams are many and long-lived.

use homing::TransportConfig;

/// Transport settings for either end of a gateway's session. Idle connections keep the windows that
/// they have borrowed, so each is given a reserve of 256 KiB that is fast enough by itself.
pub fn transport_config() -> TransportConfig {
    TransportConfig {
        session_window: 33 << 20,
        ..TransportConfig::default()
    }
}
