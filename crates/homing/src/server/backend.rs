//! A worker's share of the hub: its engine and its counters.

use std::sync::Arc;

use homing_quic::{CloseReason, Connection, SessionId, Time};
use homing_udp::Socket;

use super::engine::Engine;
use super::stats::{MoveTimes, ServerStats};
use crate::hub::Core;

/// Spare IDs are counted on this many sessions of a worker, so that a scrape cannot stall it.
const SAMPLE: usize = 256;

/// A smaller part of the table of sessions would waste too large a share in its last huge page.
const HUGE_PAGES_FROM: usize = 16 << 20;

pub(super) struct Backend {
    pub engine: Engine,
    pub moves: MoveTimes,
    pub send_failures: u64,
    /// See `Gate::least_share`.
    pub least_share: f32,
    /// `None` once the worker has stopped, which frees its port.
    pub socket: Option<Arc<Socket>>,
    /// Plants a deadline that is always due.
    #[cfg(test)]
    pub is_timer_stuck: bool,
}

impl Backend {
    pub fn new(mut engine: Engine, socket: Arc<Socket>) -> Self {
        (engine.listener_mut()).set_prepare_memory(|memory| {
            if memory.len() >= HUGE_PAGES_FROM {
                homing_host::advise_huge_pages(memory);
            }
        });
        Self {
            engine,
            moves: MoveTimes::default(),
            send_failures: 0,
            least_share: 1.0,
            socket: Some(socket),
            #[cfg(test)]
            is_timer_stuck: false,
        }
    }

    pub fn add_to(&self, stats: &mut ServerStats) {
        stats.add_listener(self.engine.listener().stats());
        stats.add_moves(&self.moves);
        if let Engine::Member(worker) = &self.engine {
            stats.add_tunnel(worker.stats());
            stats.epoch = stats.epoch.max(worker.report().epoch);
        }
        let shed = (100.0 * (1.0 - self.least_share)).ceil() as u8;
        stats.shed_percent = stats.shed_percent.max(shed);
        stats.send_failures += self.send_failures;
        let drops = self.socket.as_ref().and_then(|it| it.kernel_drops().ok());
        stats.kernel_drops += u64::from(drops.unwrap_or(0));
        let mut count = |(_, session): (SessionId, &Connection)| {
            stats.sampled_sessions += 1;
            stats.sampled_spare_ids += u64::from(session.stats().spare_ids);
        };
        self.engine
            .listener()
            .sessions()
            .take(SAMPLE)
            .for_each(&mut count);
    }
}

impl Core for Backend {
    fn connection(&self, key: u32) -> &Connection {
        let connection = self.engine.listener().session(SessionId(key));
        connection.expect("the session is not released")
    }

    fn connection_mut(&mut self, key: u32) -> &mut Connection {
        let connection = self.engine.listener_mut().session_mut(SessionId(key));
        connection.expect("the session is not released")
    }

    fn release(&mut self, now: Time, key: u32) {
        self.engine.listener_mut().release(now, SessionId(key));
    }

    fn reuses_keys(&self) -> bool {
        true
    }

    fn calls_attendants(&self) -> bool {
        true
    }

    fn ended(&mut self, key: u32, started: Time, now: Time) {
        let connection = self.connection(key);
        let stats = connection.stats();
        tracing::info!(
            session = ?connection.first_id(),
            peer = %connection.route().peer(),
            reason = %connection.close_reason().unwrap_or(&CloseReason::Local { code: 0 }),
            age_ms = (now - started).as_millis() as u64,
            bytes_in = stats.bytes_received,
            bytes_out = stats.bytes_sent,
            packets_lost = stats.packets_lost,
            rtt_ms = stats.rtt.as_millis() as u64,
            moves = stats.moves,
            "session closed",
        );
    }
}
