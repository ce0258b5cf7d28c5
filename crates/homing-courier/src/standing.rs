//! What a backend does when its store fails.
//!
//! A backend whose store fails or is slow is *impaired*, and gets no new phones while others can.
//! Sending a phone away ends its session, so that takes evidence from both sides over one period:
//! nothing has worked for this backend, and at least half of the others have not been impaired,
//! though they all try their stores meanwhile.

use std::sync::{Arc, OnceLock, Weak};

use homing::Server;
use homing::fleet::Takers;
use homing_store::{Condition, Outlook, REVIEW_EVERY};

use crate::Courier;

/// The period is ten seconds. A session must outlive a cut of eight (P3).
const PERIOD: u32 = (10_000 / REVIEW_EVERY.as_millis()) as u32;

type IsLeftOut = Box<dyn Fn() -> bool + Send + Sync>;

/// The one writer of a server's switches for trouble. [`crate::PhotoStore::watch`] makes it.
#[derive(Clone)]
pub struct Standing {
    server: Weak<Server>,
    lacks_dispatch: Arc<OnceLock<IsLeftOut>>,
    courier: Arc<OnceLock<Courier>>,
}

impl Standing {
    pub(crate) fn new(server: &Arc<Server>) -> Self {
        Self {
            server: Arc::downgrade(server),
            lacks_dispatch: Arc::default(),
            courier: Arc::default(),
        }
    }

    /// Has the server also send its phones away while it lacks a dispatch that the others have.
    pub fn follow_dispatch(&self, is_left_out: impl Fn() -> bool + Send + Sync + 'static) {
        self.lacks_dispatch.get_or_init(|| Box::new(is_left_out));
    }

    /// Has the server also be impaired while it cannot read the revocations, or lacks keys for tokens.
    /// A lease whose term has ended counts as a store that fails.
    pub fn follow_revocations(&self, courier: Courier) {
        self.courier.get_or_init(|| courier);
    }

    /// Whether the balancers answer, and hear no other backend that is not impaired.
    pub fn is_none_well(&self) -> bool {
        let others = self.server.upgrade().and_then(|it| it.others());
        others.is_some_and(|it| it.ready == 0)
    }

    pub(crate) fn reviewer(self) -> impl FnMut(Condition) -> Option<Outlook> + Send {
        let (mut comparison, mut switches) = (Comparison::default(), (false, false, false));
        move |store| {
            let server = self.server.upgrade()?;
            let (others, courier) = (server.others(), self.courier.get());
            let is_holding = courier.is_some_and(|it| !it.admits() || it.is_closed());
            let is_unleased = !courier.is_none_or(Courier::passes_traffic);
            let store = if is_unleased {
                Condition::Failing
            } else {
                store
            };
            // Phones that reach no service are better off even on the last few that work.
            let rivals = others.map(|it| Takers {
                impaired: it.impaired * u32::from(!is_unleased),
                ..it
            });
            let left_out_of = match comparison.look(store, rivals) {
                true => Some("the photo store"),
                false => (self.lacks_dispatch.get().is_some_and(|it| it())).then_some("dispatch"),
            };
            let is_emptying = left_out_of.is_some();
            let is_impaired = is_emptying
                || is_holding
                || comparison.is_impaired(store)
                || !courier.is_none_or(|it| it.is_in_touch() && it.has_keys());
            if let (Some(service), false) = (left_out_of, switches.1) {
                tracing::warn!("other backends can use {service}; sending phones to them");
            }
            if std::mem::replace(&mut switches, (is_impaired, is_emptying, is_holding)) != switches
            {
                server.set_holding(is_holding);
                server.set_impaired(is_impaired);
                server.set_emptying(is_emptying);
            }
            Some(Outlook {
                is_any_impaired: is_impaired || others.is_some_and(|it| it.impaired > 0),
                is_emptying,
            })
        }
    }
}

/// Time is counted in looks, so a pause of the process counts for nothing.
#[derive(Default)]
struct Comparison {
    /// The looks in a row that have shown that the store fails for this backend alone.
    alone: u32,
    /// How many more looks must find a store well that has been slow. Backends that share a slow
    /// store find it well in turn, and would otherwise add up to evidence.
    probation: u32,
}

impl Comparison {
    /// Says whether to send the phones away. With no `others` the backend is cut off, and its
    /// connections get a whole period to recover afterwards.
    fn look(&mut self, own: Condition, others: Option<Takers>) -> bool {
        // With fewer than half, the last few that work would get the whole fleet's phones.
        let others_do_well = others.is_some_and(|it| it.ready >= it.impaired.max(1));
        let goes_on = own == Condition::Failing && others_do_well;
        self.alone = self.alone.saturating_add(1) * u32::from(goes_on);
        self.probation = match own {
            Condition::Well => self.probation.saturating_sub(1),
            Condition::Failing if self.probation == 0 => 0,
            _ => PERIOD,
        };
        self.alone >= PERIOD
    }

    fn is_impaired(&self, own: Condition) -> bool {
        own != Condition::Well || self.probation > 0
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;
    use homing_store::Condition::{Failing, Slow, Well};

    use super::*;

    /// For each backend, when it was first left out in five minutes. `condition` is given the
    /// backend and the second, and gives `None` for one that does not hear the fleet. News takes up
    /// to a second to spread.
    fn left_out_at(
        random: &mut Rng,
        backends: usize,
        condition: impl Fn(usize, f64) -> Option<Condition>,
    ) -> Vec<Option<f64>> {
        let mut fleet = Vec::from_iter((0..backends).map(|_| Comparison::default()));
        let (mut impaired, mut first) = (vec![false; backends], vec![None; backends]);
        for look in 0..30 * PERIOD {
            let now = (REVIEW_EVERY * look).as_secs_f64();
            let all: u32 = impaired.iter().map(|&it| u32::from(it)).sum();
            for (backend, comparison) in fleet.iter_mut().enumerate() {
                let own = condition(backend, now);
                let failing = all - u32::from(impaired[backend]);
                let others = own.map(|_| Takers {
                    ready: backends as u32 - 1 - failing,
                    impaired: failing,
                    workers: backends as u32 - 1,
                });
                let is_left_out = comparison.look(own.unwrap_or(Failing), others);
                if own.is_some() && (look % 4 == 0 || random.bool()) {
                    impaired[backend] = comparison.is_impaired(own.unwrap_or(Failing));
                }
                first[backend] = first[backend].or(is_left_out.then_some(now));
            }
        }
        first
    }

    /// Each backend has a number from 0 to 1 of its own, for how early or late it notices things.
    fn nobody_leaves(condition: impl Fn(usize, f64, f64) -> Option<Condition>) {
        for seed in 0..40 {
            let mut random = Rng::with_seed(seed);
            let luck = Vec::from_iter((0..random.usize(2..12)).map(|_| random.f64()));
            let condition = |backend, now| condition(backend, luck[backend], now);
            let left = left_out_at(&mut random, luck.len(), condition);
            assert!(left.iter().all(Option::is_none), "seed {seed}: {left:?}");
        }
    }

    #[test]
    fn a_slow_store_that_backends_find_stalled_in_turn_moves_no_phone() {
        nobody_leaves(|_, luck, now| {
            Some(match now % (25.0 + 20.0 * luck) {
                _ if now < 20.0 => Well,
                ..8.0 => Well,
                since if since < 25.0 => Slow,
                _ => Failing,
            })
        });
    }

    #[test]
    fn an_outage_that_is_noticed_and_left_at_different_times_moves_no_phone() {
        for length in [1.0, 5.0, 12.0, 30.0] {
            nobody_leaves(|_, luck, now| {
                let outage = 20.0 + 6.0 * luck..20.0 + length + 9.0 * (7.0 * luck).fract();
                let is_out = outage.contains(&(now % 60.0));
                Some(if is_out { Failing } else { Well })
            });
        }
    }

    #[test]
    fn others_that_find_the_store_slow_are_no_evidence() {
        nobody_leaves(|backend, _, _| Some(if backend == 0 { Failing } else { Slow }));
    }

    #[test]
    fn a_backend_that_was_cut_off_for_eight_seconds_has_time_to_reconnect() {
        nobody_leaves(|backend, _, now| match (backend, now % 60.0) {
            (0, 23.0..28.0) => None,
            (0, 20.0..37.0) => Some(Failing),
            _ => Some(Well),
        });
    }

    #[test]
    fn backends_that_are_cut_off_hand_over_their_phones_if_half_of_the_others_do_well() {
        for (backends, cut_off, leave) in [
            (2, 1, true),
            (6, 1, true),
            (6, 2, true),
            (400, 100, true),
            (5, 3, true),
            (6, 5, false),
        ] {
            let is_cut_off = |backend| backend * cut_off % backends < cut_off;
            let condition = |backend, now| {
                let fails = is_cut_off(backend) && now >= 20.0;
                Some(if fails { Failing } else { Well })
            };
            let left = left_out_at(&mut Rng::with_seed(1), backends, condition);
            for (backend, at) in left.into_iter().enumerate() {
                assert_eq!(at.is_some(), leave && is_cut_off(backend), "{backends}");
                assert!(at.is_none_or(|at| (29.0..33.0).contains(&at)), "{at:?}");
            }
        }
    }
}
