//! The router's health checks: the balancers of the best grade are in service.

use std::net::SocketAddrV4;
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use homing_fleet::State;

use super::clock::Clock;
use crate::router;

const ASK_EVERY: Duration = Duration::from_millis(50);
/// Every machine of phones asks every balancer, so in a large fleet each is asked less often.
const LEAST_GAP: Duration = Duration::from_millis(3);
const PATIENCE: Duration = Duration::from_millis(400);

/// Asks nodes whether they are ready.
pub struct Prober(ureq::Agent);

impl Prober {
    pub fn new() -> Self {
        let config = ureq::Agent::config_builder()
            .proxy(None)
            .http_status_as_error(false)
            .timeout_global(Some(PATIENCE));
        Self(config.build().into())
    }

    /// `None` if the node does not answer.
    pub fn is_ready(&self, admin: SocketAddrV4) -> Option<bool> {
        Some(self.ask(admin)?.is_some_and(State::is_fit))
    }

    pub fn get(&self, admin: SocketAddrV4, page: &str) -> Option<String> {
        let mut response = self.0.get(format!("http://{admin}/{page}")).call().ok()?;
        response.body_mut().read_to_string().ok()
    }

    /// The node's state, if that is one that has a grade.
    fn ask(&self, admin: SocketAddrV4) -> Option<Option<State>> {
        let word = self.get(admin, "ready")?;
        let graded = [State::Ready, State::Degraded, State::Unfit];
        Some(graded.into_iter().find(|it| it.name() == word.trim()))
    }
}

/// Which balancers are in service. One thread watches each, and every shard reads.
pub struct Service {
    since: Instant,
    /// For each balancer, the microseconds after `since` at which it drops out.
    until: Vec<AtomicU64>,
    grades: Vec<AtomicU8>,
}

impl Service {
    pub fn new(balancers: u32) -> Self {
        let until = (0..balancers).map(|_| AtomicU64::new(0)).collect();
        Self {
            since: Instant::now(),
            until,
            grades: (0..balancers).map(|_| AtomicU8::new(0)).collect(),
        }
    }

    /// Follows one balancer until the run stops. If it falls silent, it stays in for `failover`.
    pub fn watch(&self, balancer: u32, admin: SocketAddrV4, failover: Duration, clock: &Clock) {
        let prober = Prober::new();
        let every = ASK_EVERY.max(LEAST_GAP * self.until.len() as u32);
        while !clock.is_stopped() {
            if let Some(state) = prober.ask(admin) {
                let grade = state.and_then(State::grade);
                self.grades[balancer as usize].store(grade.unwrap_or(0), Ordering::Relaxed);
                let until =
                    self.since.elapsed() + failover.max(ASK_EVERY * 2) + (every - ASK_EVERY);
                let until = if grade.is_some() {
                    until.as_micros() as u64
                } else {
                    0
                };
                self.until[balancer as usize].store(until, Ordering::Relaxed);
            }
            thread::sleep(every);
        }
    }

    /// Replaces `in_service` with the balancers that are in service now.
    pub fn list(&self, in_service: &mut Vec<u32>) {
        let now = self.since.elapsed().as_micros() as u64;
        let serves = |balancer: &u32| self.until[*balancer as usize].load(Ordering::Relaxed) > now;
        let graded = |it: u32| (it, self.grades[it as usize].load(Ordering::Relaxed));
        router::keep_best(
            (0..self.until.len() as u32).filter(serves).map(graded),
            in_service,
        );
    }
}
