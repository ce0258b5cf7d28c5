//! What a simulated phone asks of a backend under load.
//!
//! The phone puts a plan after the token in its hello, which may then be 65,536 bytes long. A backend
//! accepts one only if its config has `[courier.load]`. A phone that sends no plan is served as usual
//! even then, and its photos are never discarded.
//!
//! A plan is a `u32` session number, a `u64` seed and a `u8` flag. If the flag is 1, a flow of updates
//! follows: `u64` mean gap, `u32` least size, `u32` greatest size, `u64` duration. The rest is a list
//! of extra updates, each a `u64` time and a `u32` size. Times are in microseconds.
//!
//! The welcome then holds a `u32` backend number, its hot factor as an `f64`, and a `u64` of its
//! clock. In each echo, that clock replaces the last 8 bytes. A test photo with a wrong byte is
//! refused with code 0x15. The contents of test messages are those of [`super::pattern`].
//!
//! | Kind | Name | Way | Body |
//! |---|---|---|---|
//! | 0x10 | Test ping | Up | Test contents, of any length |
//! | 0x11 | Test update | Down | Test contents, of any length |
//! | 0x12 | Stamp | Down | `u64`: when the next test update was due, on the backend's clock |
//! | 0x13 | Updates ended | Down | Empty |
//! | 0x14 | Wrong byte | Down, at most once | `u8` flow (0 pings, 2 probes), `u64` offset |

use bytes::{Buf, BufMut};

use super::Fault;
use super::pattern::{GOLDEN_GAMMA, mix};

/// Times count from when the backend reads the hello, so the two clocks need not agree.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LoadPlan {
    /// Tells this session's contents from those of the phone's other sessions.
    pub session: u32,
    /// Seeds the gaps and sizes of `updates`.
    pub seed: u64,
    pub updates: Option<UpdateFlow>,
    pub extra_updates: Vec<PlannedUpdate>,
}

/// Route updates with exponential gaps and uniform sizes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UpdateFlow {
    pub every_us: u64,
    pub min_bytes: u32,
    pub max_bytes: u32,
    pub lasting_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PlannedUpdate {
    pub after_us: u64,
    pub bytes: u32,
}

impl LoadPlan {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.put_u32(self.session);
        out.put_u64(self.seed);
        out.put_u8(self.updates.is_some().into());
        if let Some(flow) = self.updates {
            out.put_u64(flow.every_us);
            out.put_u32(flow.min_bytes);
            out.put_u32(flow.max_bytes);
            out.put_u64(flow.lasting_us);
        }
        for extra in &self.extra_updates {
            out.put_u64(extra.after_us);
            out.put_u32(extra.bytes);
        }
    }

    pub(super) fn decode(mut body: &[u8]) -> Result<Self, Fault> {
        let mut plan = Self {
            session: body.try_get_u32()?,
            seed: body.try_get_u64()?,
            ..Self::default()
        };
        if body.try_get_u8()? != 0 {
            let flow = UpdateFlow {
                every_us: body.try_get_u64()?,
                min_bytes: body.try_get_u32()?,
                max_bytes: body.try_get_u32()?,
                lasting_us: body.try_get_u64()?,
            };
            if flow.every_us == 0 || flow.min_bytes > flow.max_bytes {
                return Err(Fault::Malformed);
            }
            plan.updates = Some(flow);
        }
        while !body.is_empty() {
            plan.extra_updates.push(PlannedUpdate {
                after_us: body.try_get_u64()?,
                bytes: body.try_get_u32()?,
            });
        }
        Ok(plan)
    }
}

/// A plan's updates, in order. Updates that wait for a full stream cost no memory: they are
/// drawn when they can be written, and stamped with the time at which they were due.
#[derive(Clone, Debug)]
pub struct Schedule {
    flow: Option<UpdateFlow>,
    random: u64,
    next_us: u64,
    /// The earliest is last.
    extras: Vec<PlannedUpdate>,
}

impl Schedule {
    pub fn new(plan: LoadPlan, hot_factor: f64) -> Self {
        let mut extras = plan.extra_updates;
        extras.sort_unstable_by(|a, b| b.cmp(a));
        let flow = plan.updates.map(|flow| UpdateFlow {
            every_us: (flow.every_us as f64 / hot_factor) as u64,
            ..flow
        });
        let mut schedule = Self {
            flow,
            random: mix(plan.seed),
            next_us: 0,
            extras,
        };
        schedule.draw_gap();
        schedule
    }

    /// When the next update is due.
    pub fn peek_us(&self) -> Option<u64> {
        let extra = self.extras.last().map(|extra| extra.after_us);
        self.flow
            .map(|_| self.next_us)
            .into_iter()
            .chain(extra)
            .min()
    }

    fn draw_gap(&mut self) {
        let Some(flow) = self.flow else { return };
        let uniform = ((self.draw() >> 11) + 1) as f64 / (1u64 << 53) as f64;
        let gap_us = (-uniform.ln() * flow.every_us as f64) as u64;
        self.next_us = self.next_us.saturating_add(gap_us.max(1));
        if self.next_us >= flow.lasting_us {
            self.flow = None;
        }
    }

    fn draw(&mut self) -> u64 {
        self.random = self.random.wrapping_add(GOLDEN_GAMMA);
        mix(self.random)
    }
}

impl Iterator for Schedule {
    type Item = PlannedUpdate;

    fn next(&mut self) -> Option<PlannedUpdate> {
        let after_us = self.peek_us()?;
        let Some(flow) = self.flow.filter(|_| self.next_us == after_us) else {
            return self.extras.pop();
        };
        let sizes = u64::from(flow.max_bytes.saturating_sub(flow.min_bytes)) + 1;
        let bytes = flow.min_bytes + (self.draw() % sizes) as u32;
        self.draw_gap();
        Some(PlannedUpdate { after_us, bytes })
    }
}
