//! What a balancer that is past its capacity tells the phones that it turns away.
//!
//! A phone that hears nothing takes the balancer for dead, and tries other ports, sessions and
//! bridges. One small answer costs far less than that search.

use std::time::Duration;

use homing_quic::{Appointments, Time, notice};
use homing_route::Decision;

use super::View;

/// What a session leaves between its repeats.
const SESSIONS_WAIT: Duration = Duration::from_secs(4);
const LATEST_RETURN: Duration = Duration::from_secs(60);

/// One packet thread's.
pub struct Notices {
    appointments: Appointments,
}

impl Default for Notices {
    fn default() -> Self {
        Self {
            appointments: Appointments::new(LATEST_RETURN),
        }
    }
}

impl Notices {
    /// The answer to a packet that finds no room. The thread can pass one first packet in each `gap`,
    /// and `is_crowded` if real handshakes are under way.
    pub fn answer(
        &mut self,
        now: Time,
        view: &View,
        packet: &[u8],
        (gap, is_crowded): (Duration, bool),
    ) -> Option<[u8; notice::LEN]> {
        let (key, wait) = match view.route(packet) {
            Decision::New { first_id } => (
                first_id.try_into().ok()?,
                self.appointments.book(now, gap, is_crowded),
            ),
            Decision::Owner {
                decoded,
                wire_id,
                long_header: false,
            } if view.reach.contains_key(&decoded.id.owner.worker)
                && !view.dead.contains(&decoded.id.owner) =>
            {
                (
                    view.keys.reset_token(decoded.attempt, wire_id),
                    SESSIONS_WAIT,
                )
            }
            _ => return None,
        };
        // A packet ends in its tag, which is as good as noise.
        let noise = u32::from_le_bytes(*packet.last_chunk()?);
        Some(notice::write(&key, wait, noise))
    }
}
