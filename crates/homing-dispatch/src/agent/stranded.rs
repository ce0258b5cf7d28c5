//! Keeps a driver's pings in order across runs of its app.
//!
//! Within a run, a phone sends its unsettled pings again on each session. A new run cannot, so its
//! backend waits for the one that has them, for as long as that one says so.

use std::collections::BTreeMap;

use super::{Agent, Host, PAGE};
use crate::message::{BackendId, Message, Stranded};

impl<H: Host> Agent<H> {
    pub(super) fn report_stranded(&mut self) {
        let mut news = BTreeMap::<_, Vec<_>>::new();
        let has_moved_on = |it: &Stranded| {
            let origin = self.host.session(&it.driver).and_then(|it| it.origin);
            origin.is_none_or(|(run, _)| run != it.run) || self.outranked.contains_key(&it.driver)
        };
        for pings in self
            .host
            .late_pings()
            .into_iter()
            .filter(has_moved_on)
            .take(PAGE)
        {
            news.entry(self.roster.keeper(&pings.driver))
                .or_default()
                .push(pings);
        }
        for (keeper, pings) in news {
            self.send(keeper, Message::Stranded(pings));
        }
    }

    pub(super) fn pass_on_stranded(&mut self, from: BackendId, stranded: Vec<Stranded>) {
        let mut news = BTreeMap::<_, Vec<_>>::new();
        for pings in stranded {
            for place in self.hints.places(&pings.driver).filter(|&it| it != from) {
                news.entry(place).or_default().push(pings.clone());
            }
        }
        for (place, pings) in news {
            self.send(place, Message::Earlier(pings));
        }
    }
}
