//! One update for every connected driver whose token names a topic.
//!
//! The backend that takes the request tells all the others once. Each sends the update to its own
//! members, and reports their verdicts in pages. The answer is *whole* only if every backend of the roll
//! has reported all of its pages, and it names those that have not.
//!
//! A driver's newer session elsewhere holds nothing back here, since it may be dead, or outside the topic.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{Agent, Host, PAGE};
use crate::lease::couriers;
use crate::message::{Answer, BackendId, Message, Push, Verdict};

/// A backend says at once that it has begun. After this, neither it nor the roll is waited for.
const PROMPT: Duration = Duration::from_secs(2);
/// A backend starts no update after this. Phones then have 5 s.
const START_LIMIT: Duration = Duration::from_secs(4);
const PATIENCE: Duration = Duration::from_secs(10);
/// Of the requests that a backend has taken, and of those that it is sending.
const MAX_OPEN: usize = 256;
/// The most verdicts that a backend gathers at a time. Their answers then fit in its outbox.
const MAX_GATHERED: usize = 200_000;
/// How much may await its phones, which leaves room for other updates.
const WINDOW_BYTES: usize = 32 << 20;
/// A topic may have this much on its way however full the window is, so that none stops another.
const SHARE_BYTES: usize = 64 << 10;
/// So many updates are started at a time.
const TURN: usize = 256;
/// Each verdict lets one more update start, or a topic would come as one burst that sockets drop.
/// So many may start at first, and the second number again at each review, since silent phones give no verdict.
const CREDITS: [usize; 2] = [512, 256];

#[derive(Default)]
pub struct Topics {
    last_number: u64,
    asked: BTreeMap<u64, Asked>,
    gathered: usize,
    spreads: BTreeMap<u64, Spread>,
    awaited_bytes: usize,
    credits: usize,
}

/// A dispatcher's request, which this backend has taken.
struct Asked {
    reply: Option<String>,
    at: Duration,
    /// How many pages each backend has sent, and how many it says that there are.
    pages: BTreeMap<BackendId, (u32, Option<u32>)>,
    reached: Reached,
}

/// The answer to a request for a topic.
#[derive(Clone, Debug, Default)]
pub struct Reached {
    pub sequence: Option<u64>,
    pub drivers: BTreeMap<String, Verdict>,
    /// Backends that may have members whom `drivers` lacks.
    pub unheard: Vec<BackendId>,
    /// None is unheard, by a roll that was read after the request came.
    pub is_whole: bool,
}

/// A topic's update on its way to the members here.
struct Spread {
    asker: (BackendId, u64),
    push: Push,
    began_at: Duration,
    unstarted: Vec<String>,
    awaited: usize,
    page: Vec<(String, Verdict)>,
    pages: u32,
}

impl Topics {
    fn startable(&self) -> impl Iterator<Item = u64> {
        let has_room = |it: &Spread| {
            self.credits > 0 && self.awaited_bytes < WINDOW_BYTES
                || it.awaited * it.push.weight() < SHARE_BYTES
        };
        let spreads = self.spreads.iter();
        spreads.filter_map(move |(&number, it)| {
            (!it.unstarted.is_empty() && has_room(it)).then_some(number)
        })
    }
}

impl Asked {
    fn has_all_of(&self, backend: BackendId) -> bool {
        (self.pages.get(&backend)).is_some_and(|&(count, all)| all == Some(count))
    }
}

impl<H: Host> Agent<H> {
    /// Takes a dispatcher's request. The update must have an order, and must not be one to keep.
    pub fn push_to_topic(&mut self, now: Duration, topic: String, mut push: Push) {
        let (reply, sequence) = (push.reply.take(), push.sequence);
        if self.topics.asked.len() >= MAX_OPEN {
            let answer = Answer::numbered(Verdict::BackedUp, sequence);
            return self.host.answer(reply.as_deref(), answer);
        }
        self.topics.last_number += 1;
        let number = self.topics.last_number;
        let asked = Asked {
            reply,
            at: now,
            pages: BTreeMap::new(),
            reached: Reached {
                sequence,
                ..Reached::default()
            },
        };
        self.topics.asked.insert(number, asked);
        self.lease.renew_soon();
        let message = Message::Topic {
            number,
            topic,
            push,
        };
        self.host.send(None, &message);
        self.own_mail.push_back(message);
    }

    pub(super) fn begin_spread(
        &mut self,
        now: Duration,
        asker: (BackendId, u64),
        topic: &str,
        push: Push,
    ) {
        if self.topics.spreads.len() >= MAX_OPEN {
            return;
        }
        let spread = Spread {
            asker,
            push: Push {
                topic: topic.parse().ok(),
                ..push
            },
            began_at: now,
            unstarted: self.host.members(topic),
            awaited: 0,
            page: Vec::new(),
            pages: 0,
        };
        if self.topics.spreads.is_empty() {
            self.topics.credits = CREDITS[0];
        }
        self.topics.last_number += 1;
        self.topics.spreads.insert(self.topics.last_number, spread);
        self.report(self.topics.last_number);
    }

    /// Whether [`Self::spread`] has anything to do.
    pub fn may_spread(&self) -> bool {
        self.topics.startable().next().is_some()
    }

    /// Starts a few of the topics' updates. Call it while the workers have room.
    pub fn spread(&mut self, now: Duration) {
        for _ in 0..TURN {
            let Some(number) = self.topics.startable().next() else {
                return;
            };
            let spread = self.topics.spreads.get_mut(&number).expect("it is open");
            let driver = spread.unstarted.pop().expect("it is startable");
            let push = Push {
                is_outranked: self.outranked.contains_key(&driver),
                driver,
                spread: Some(number),
                ..spread.push.clone()
            };
            spread.awaited += 1;
            self.topics.credits = self.topics.credits.saturating_sub(1);
            self.topics.awaited_bytes += push.weight();
            self.deliver(now, push);
        }
    }

    /// Takes what became of one member's update here.
    pub(super) fn spread_to(&mut self, number: u64, push: Push, verdict: Verdict) {
        let verdict = match verdict {
            Verdict::Read => verdict,
            _ if push.sent => Verdict::Unknown,
            // The session has ended, which says nothing of other backends.
            Verdict::Offline => Verdict::BackedUp,
            _ => verdict,
        };
        self.topics.awaited_bytes -= push.weight();
        self.topics.credits = CREDITS[0].min(self.topics.credits + 1);
        let spread = self
            .topics
            .spreads
            .get_mut(&number)
            .expect("it awaits this");
        spread.awaited -= 1;
        spread.page.push((push.driver, verdict));
        if spread.page.len() >= PAGE || spread.awaited == 0 && spread.unstarted.is_empty() {
            self.report(number);
        }
    }

    fn report(&mut self, own_number: u64) {
        let spread = self
            .topics
            .spreads
            .get_mut(&own_number)
            .expect("it is open");
        let is_last = spread.awaited == 0 && spread.unstarted.is_empty();
        spread.pages += 1;
        let ((asker, number), pages) = (spread.asker, is_last.then_some(spread.pages));
        let drivers = std::mem::take(&mut spread.page);
        if is_last {
            self.topics.spreads.remove(&own_number);
        }
        self.send(
            asker,
            Message::Reached {
                number,
                drivers,
                pages,
            },
        );
    }

    pub(super) fn gather(
        &mut self,
        now: Duration,
        (from, number): (BackendId, u64),
        drivers: Vec<(String, Verdict)>,
        pages: Option<u32>,
    ) {
        let Some(asked) = self.topics.asked.get_mut(&number) else {
            return;
        };
        let progress = asked.pages.entry(from).or_default();
        progress.1 = progress.1.or(pages);
        if self.topics.gathered + drivers.len() > MAX_GATHERED {
            return;
        }
        progress.0 += 1;
        let known = &mut asked.reached.drivers;
        self.topics.gathered -= known.len();
        // Of a driver's sessions on several backends, the one that got furthest speaks.
        let order = [Verdict::Superseded, Verdict::Unknown, Verdict::Read];
        let rank = |verdict| order.iter().position(|&it| it == verdict);
        for (driver, verdict) in drivers {
            let known = known.entry(driver).or_insert(verdict);
            *known = std::cmp::max_by_key(*known, verdict, |&it| rank(it));
        }
        self.topics.gathered += known.len();
        if pages.is_some() {
            self.conclude_topic(now, number);
        }
    }

    pub(super) fn review_topics(&mut self, now: Duration) {
        self.topics.credits = self.topics.credits.max(CREDITS[1]);
        let spreads = self.topics.spreads.iter_mut();
        let late = spreads.filter(|it| now >= it.1.began_at + START_LIMIT);
        let late =
            Vec::from_iter(late.map(|(&number, it)| (number, std::mem::take(&mut it.unstarted))));
        for (number, drivers) in late {
            let (spread, unsent) = (self.topics.spreads.get_mut(&number), Push::default());
            spread.expect("it is open").awaited += drivers.len();
            self.topics.awaited_bytes += drivers.len() * unsent.weight();
            for driver in drivers {
                self.spread_to(
                    number,
                    Push {
                        driver,
                        ..unsent.clone()
                    },
                    Verdict::BackedUp,
                );
            }
        }
        for number in Vec::from_iter(self.topics.asked.keys().copied()) {
            self.conclude_topic(now, number);
        }
    }

    fn conclude_topic(&mut self, now: Duration, number: u64) {
        let asked = &self.topics.asked[&number];
        let has_roll = self.lease.roll_since(asked.at).is_some();
        let backends = couriers(self.lease.last_roll()).chain(self.roster.staying());
        let backends = backends.chain(asked.pages.keys().copied()).chain([self.id]);
        let mut unheard = backends.filter(|&it| !asked.has_all_of(it)).peekable();
        if now < asked.at + PROMPT && (!has_roll || unheard.peek().is_some()) {
            return;
        }
        let unheard = BTreeSet::from_iter(unheard);
        let is_at_work = |id: &BackendId| {
            asked.pages.get(id).is_some_and(|it| it.1.is_none()) && self.roster.may_reach(*id)
        };
        if now < asked.at + PATIENCE && unheard.iter().any(is_at_work) {
            return;
        }
        let Asked {
            reply, mut reached, ..
        } = self.topics.asked.remove(&number).expect("it is open");
        self.topics.gathered -= reached.drivers.len();
        reached.is_whole = has_roll && unheard.is_empty();
        if !reached.is_whole {
            // A backend that has not reported may have sent it on another of the driver's sessions.
            let unsent = reached.drivers.values_mut();
            (unsent.filter(|it| **it == Verdict::BackedUp)).for_each(|it| *it = Verdict::Unknown);
        }
        reached.unheard = Vec::from_iter(unheard);
        if let Some(reply) = reply {
            self.host.answer_topic(&reply, reached);
        }
    }
}
