//! What a balancer tells the phones that it turns away, for its own lack of room or a worker's.
//!
//! A phone that hears nothing takes the balancer for dead, and tries other ports, sessions and
//! bridges. One small answer that names a time costs far less than that search.

use std::net::SocketAddr;
use std::time::Duration;

use homing_quic::notice::{self, By};
use homing_quic::{Appointments, Time};
use homing_route::Decision;
use homing_route::watch::is_watch;

use super::View;
use super::admissions::Limits;

/// A session is told no longer wait, since there may be room for all by then.
const LONGEST_WAIT: Duration = Duration::from_secs(4);
/// A balancer that refuses for a worker has the time to do so more often.
const LONGEST_FOR_A_WORKER: Duration = Duration::from_secs(2);
/// A new client's packets are large, and nothing of its is under way.
const LONGEST_FOR_A_NEWCOMER: Duration = Duration::from_secs(8);
/// It returns this long after its turn has begun, in case that is a little late.
const MARGIN: Duration = Duration::from_millis(50);
const LATEST_RETURN: Duration = Duration::from_secs(60);

/// A packet that is not to be forwarded, and what to answer, if its sender could read that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Refusal(pub Option<[u8; notice::LEN]>);

/// One packet thread's.
pub struct Notices {
    appointments: Appointments,
    limits: Limits,
}

impl Default for Notices {
    fn default() -> Self {
        Self {
            appointments: Appointments::new(LATEST_RETURN),
            limits: Limits::default(),
        }
    }
}

impl Notices {
    /// The answer to a packet that finds no room in this thread. Its sender's `turn` is that far off. The thread can pass one first packet in each
    /// `gap`, and `is_crowded` if real handshakes are under way.
    pub fn answer(
        &mut self,
        now: Time,
        view: &View,
        packet: &[u8],
        turn: Duration,
        (gap, is_crowded): (Duration, bool),
    ) -> Option<[u8; notice::LEN]> {
        let routed = view.route(packet);
        let wait = match routed {
            Decision::New { .. } => self.appointments.book(now, gap, is_crowded),
            _ => turn.min(LONGEST_WAIT) + MARGIN,
        };
        write(view, routed, packet, wait)
    }

    /// Refuses a packet for a worker that has asked for only a share of its phones.
    #[inline]
    pub fn refuse_for_worker(
        &mut self,
        now: Time,
        view: &View,
        public: SocketAddr,
        packet: &[u8],
    ) -> Option<Refusal> {
        // A watch costs no worker anything.
        if !self.limits.follow(now, &view.shedding.workers) || is_watch(packet) {
            return None;
        }
        let routed = view.route(packet);
        let wait = match routed {
            Decision::New { first_id } => {
                // A client that returns keeps its place on the circle. One that cannot be told again passes.
                let id = match notice::key_of_first(first_id) {
                    Some(key) => key,
                    None if first_id.len() == homing_quic::SERVER_ID_LEN => return None,
                    None => first_id,
                };
                let worker = view.place(Some(public), first_id)?;
                let wait = self.limits.wait(now, worker, id, true)?;
                wait.min(LONGEST_FOR_A_NEWCOMER)
            }
            Decision::Owner {
                decoded,
                wire_id,
                long_header: false,
            } if is_alive(view, decoded.id.owner) => {
                let worker = view.range.expand(decoded.id.owner.worker);
                let wait = self.limits.wait(now, worker, wire_id, false)?;
                wait.min(LONGEST_FOR_A_WORKER)
            }
            _ => return None,
        };
        Some(Refusal(write(view, routed, packet, wait + MARGIN)))
    }
}

/// The phones of any other owner need a doubt or a reset (P2).
fn is_alive(view: &View, owner: homing_route::Owner) -> bool {
    view.reach.contains_key(&owner.worker) && !view.dead.contains(&owner)
}

fn write(
    view: &View,
    routed: Decision<'_>,
    packet: &[u8],
    wait: Duration,
) -> Option<[u8; notice::LEN]> {
    let key = match routed {
        Decision::New { first_id } => *notice::key_of_first(first_id)?,
        Decision::Owner {
            decoded,
            wire_id,
            long_header: false,
        } if is_alive(view, decoded.id.owner) && !is_watch(packet) => {
            view.keys.reset_token(decoded.attempt, wire_id)
        }
        _ => return None,
    };
    Some(notice::refuse(&key, packet, wait, By::Balancer))
}
