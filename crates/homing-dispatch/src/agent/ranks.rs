//! Keeps an update that comes straight to a backend from an older session than the driver's newest.
//!
//! Only the keeper knows them all. It repeats its word with each heartbeat, so a lost one is made good.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use super::{Agent, Host, PAGE};
use crate::message::{BackendId, Message};

/// Drivers here who have a newer session elsewhere, and until when that is believed.
pub type Outranked = HashMap<String, Duration>;

impl<H: Host> Agent<H> {
    pub(super) fn review_ranks(&mut self, now: Duration) {
        self.outranked.retain(|_, until| now < *until);
        let contested = self.hints.contested();
        self.tell_outranked(contested.iter().map(|it| &**it));
    }

    pub(super) fn tell_outranked<'a>(&mut self, drivers: impl IntoIterator<Item = &'a str>) {
        let mut news = BTreeMap::<_, Vec<_>>::new();
        for driver in drivers {
            let places = self.hints.places(driver);
            let mut older = Vec::from_iter(places.filter(|&id| self.roster.contains(id)));
            older.pop();
            for backend in older {
                news.entry(backend).or_default().push(driver.to_owned());
            }
        }
        for (backend, drivers) in news {
            for page in drivers.chunks(PAGE) {
                self.send(backend, Message::Outranked(page.to_vec()));
            }
        }
    }

    pub(super) fn yield_to_newer(
        &mut self,
        now: Duration,
        keeper: BackendId,
        drivers: Vec<String>,
    ) {
        for driver in drivers {
            match self.host.session(&driver) {
                Some(_) => {
                    _ = self
                        .outranked
                        .insert(driver, now + 10 * self.heartbeat_interval())
                }
                None => self.send(keeper, Message::Gone(driver)),
            }
        }
    }
}
