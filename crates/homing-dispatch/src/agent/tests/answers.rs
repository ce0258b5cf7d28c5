//! Every answer to an update, against what the phones saw, while backends hang, are cut off and
//! restart, and drivers move and change phones.

use homing_courier::protocol::{Chooser, Memory};
use homing_courier::{UpdateId, UpdateOutcome};

use super::*;

const BACKENDS: usize = 4;
/// Updates to the even ones have no sequence.
const DRIVERS: usize = 8;
const SECOND: Duration = Duration::from_secs(1);

struct Node {
    agent: Agent<Backend>,
    born: Duration,
    skew_us: u64,
    hung_until: Duration,
    cut_until: Duration,
    /// When each arrives, and whom it is from. A dispatcher's request is from nobody.
    inbox: Vec<(Duration, Option<BackendId>, Vec<u8>)>,
    /// Which of the driver's two phones holds each session.
    phones: BTreeMap<usize, usize>,
}

#[derive(Default)]
struct Phone {
    memory: Memory,
    shown: Vec<u64>,
}

/// One request.
#[derive(Default)]
struct Try {
    driver: usize,
    update: u64,
    was_sent: bool,
    /// The driver has had a session ever since.
    was_connected: bool,
}

/// The dispatcher's latest update to a driver.
#[derive(Clone, Copy, Default)]
struct Errand {
    update: u64,
    sequence: Option<u64>,
    tries_left: u32,
    awaited: usize,
    due: Duration,
}

#[derive(Default)]
struct World {
    now: Duration,
    rng: fastrand::Rng,
    nodes: Vec<Node>,
    phones: [[Phone; 2]; DRIVERS],
    /// Updates that a slow phone has yet to take: when, which phone, and the update.
    late: Vec<(Duration, usize, Push)>,
    errands: [Errand; DRIVERS],
    tries: Vec<Try>,
    seen: BTreeSet<&'static str>,
    /// Phones of release 0.2 do not say their highest sequence.
    phones_say_highest: bool,
}

impl World {
    fn node(&mut self) -> Node {
        Node {
            agent: Agent::new(BackendId(self.rng.u64(..)), Backend::default()),
            born: self.now,
            skew_us: self.rng.choice([0, 0, 20_000, 300_000]).unwrap(),
            hung_until: Duration::ZERO,
            cut_until: Duration::ZERO,
            inbox: Vec::new(),
            phones: BTreeMap::new(),
        }
    }

    fn upset(&mut self) {
        let (at, driver) = (self.rng.usize(..BACKENDS), self.rng.usize(..DRIVERS));
        let until = self.now + STEP * self.rng.u32(1..400);
        match self.rng.u32(..1000) {
            0..30 if self.nodes[at].hung_until <= self.now => {
                let (phone, stays) = (usize::from(self.rng.u8(..8) == 0), self.rng.u8(..4) == 0);
                if !stays {
                    self.disconnect(driver);
                }
                let (micros, origin) = (
                    self.now.as_micros() as u64,
                    Some((phone as u64, self.tries.len() as u32)),
                );
                let node = &mut self.nodes[at];
                node.phones.insert(driver, phone);
                (node.agent.host.sessions).insert(driver.to_string(), Since { micros, origin });
                node.agent.moved(driver.to_string());
            }
            30..35 => self.disconnect(driver),
            35..37 => self.nodes[at].hung_until = until,
            37 => self.nodes[at].cut_until = until,
            38 => self.nodes[at] = self.node(),
            _ => {}
        }
        let is_connected = |driver| self.nodes.iter().any(|it| it.phones.contains_key(&driver));
        let connected = Vec::from_iter((0..DRIVERS).map(is_connected));
        for recent in self.tries.iter_mut().rev().take(500) {
            recent.was_connected &= connected[recent.driver];
        }
    }

    fn disconnect(&mut self, driver: usize) {
        for node in &mut self.nodes {
            if node.phones.remove(&driver).is_some() {
                node.agent.host.sessions.remove(&driver.to_string());
                node.agent.moved(driver.to_string());
            }
        }
    }

    /// It waits a second for each answer, and retries only under a sequence.
    fn dispatch(&mut self, driver: usize) {
        let errand = &mut self.errands[driver];
        if self.now < errand.due {
            return;
        }
        if errand.tries_left == 0 || errand.sequence.is_none() {
            (errand.update, errand.tries_left) = (errand.update + 1, 3);
            errand.sequence = (driver % 2 == 1).then_some(errand.update);
        }
        errand.tries_left -= 1;
        (errand.awaited, errand.due) = (self.tries.len(), self.now + SECOND);
        let push = Push {
            driver: driver.to_string(),
            sequence: errand.sequence.unwrap_or(0),
            unnumbered: errand.sequence.is_none(),
            reply: Some(errand.awaited.to_string()),
            ..Push::default()
        };
        self.tries.push(Try {
            driver,
            update: errand.update,
            was_sent: false,
            was_connected: self.nodes.iter().any(|it| it.phones.contains_key(&driver)),
        });
        let to = self.rng.usize(..BACKENDS);
        self.post(None, to, Message::Route(push).encode(BackendId(0)));
    }

    /// NATS keeps each sender's messages in order.
    fn post(&mut self, from: Option<BackendId>, to: usize, bytes: Vec<u8>) {
        let node = &mut self.nodes[to];
        let last = node.inbox.iter().rfind(|it| it.1 == from);
        let at = self.now + STEP * self.rng.u32(1..6);
        if node.cut_until <= self.now {
            let at = last.map_or(at, |last| at.max(last.0));
            node.inbox.push((at, from, bytes));
        }
    }

    fn show(&mut self, phone: usize, push: &mut Push) -> Verdict {
        let request = &self.tries[push.reply.as_ref().unwrap().parse::<usize>().unwrap()];
        let phone = &mut self.phones[request.driver][phone];
        let (sender, sequence) = (push.sender, push.sequence);
        push.highest = (phone.memory.highest_to_pass(UpdateId { sender, sequence }))
            .filter(|_| self.phones_say_highest);
        match phone.memory.recall(UpdateId { sender, sequence }) {
            Some(UpdateOutcome::Read) => push.highest = None,
            Some(UpdateOutcome::Overtaken) => return Verdict::Superseded,
            Some(UpdateOutcome::Unknown) => return Verdict::Unknown,
            None => {
                assert!(phone.shown.last() < Some(&request.update), "shown late");
                push.highest = None;
                phone.memory.remember(UpdateId { sender, sequence });
                phone.memory.mark(Some(match push.picked {
                    true => Chooser::Backend,
                    false => Chooser::Sender,
                }));
                phone.shown.push(request.update);
            }
        }
        Verdict::Read
    }

    fn run(&mut self, at: usize) {
        let (node, world_now) = (&mut self.nodes[at], self.now);
        let now = world_now - node.born;
        node.agent.host.unix_micros = 1_000_000_000 + world_now.as_micros() as u64 + node.skew_us;
        node.agent.host.presence = Some(Presence {
            counted_for: now,
            counted_on: 11 * SECOND,
            backends: Some(BACKENDS as u32),
            known: Some(BACKENDS as u32),
        });
        for (_, from, bytes) in node.inbox.extract_if(.., |it| it.0 <= world_now) {
            match (from, Message::decode(&bytes).unwrap().1) {
                (Some(from), message) => node.agent.receive(now, from, message),
                (None, Message::Route(push)) => {
                    if let Some(push) = node.agent.admit(now, push) {
                        node.agent.push(push);
                    }
                }
                (None, _) => unreachable!(),
            }
        }
        if node.agent.is_recovering() {
            node.agent.recovered();
        }
        node.agent.poll(now);
        for mut push in take(&mut node.agent.host.arriving) {
            let number: usize = push.reply.as_ref().unwrap().parse().unwrap();
            let phone = self.nodes[at].phones.get(&self.tries[number].driver);
            push.answered_on = self.nodes[at].agent.host.session(&push.driver);
            let verdict = match (phone.copied(), self.rng.u8(..20)) {
                (None, _) => Verdict::Offline,
                (_, 0) => Verdict::BackedUp,
                (Some(phone), 1) => {
                    let when = self.now + STEP * self.rng.u32(..300);
                    self.late.push((when, phone, push.clone()));
                    Verdict::Unknown
                }
                (Some(phone), _) => self.show(phone, &mut push),
            };
            self.tries[number].was_sent |= !matches!(verdict, Verdict::Offline | Verdict::BackedUp);
            self.nodes[at].agent.delivered(now, push, verdict);
        }
        let node = &mut self.nodes[at];
        let (own, host) = (node.agent.id, &mut node.agent.host);
        let (sent, answers) = (take(&mut host.sent), take(&mut host.answers));
        let sequences = take(&mut host.sequences);
        if node.cut_until > self.now {
            return;
        }
        for (to, message) in sent {
            for other in 0..BACKENDS {
                let is_echo = other == at && !matches!(message, Message::Tick(_));
                if !is_echo && to.is_none_or(|to| to == self.nodes[other].agent.id) {
                    self.post(Some(own), other, message.encode(own));
                }
            }
        }
        for ((reply, verdict), sequence) in answers.into_iter().zip(sequences) {
            self.judge(reply.parse().unwrap(), verdict, sequence);
        }
    }

    fn judge(&mut self, number: usize, verdict: Verdict, sequence: Option<u64>) {
        let request = &self.tries[number];
        let phones = self.phones[request.driver].iter();
        let mut shown = phones.flat_map(|phone| &phone.shown);
        let is_true = match verdict {
            Verdict::Read => shown.any(|&it| it == request.update),
            Verdict::Superseded => shown.any(|&it| it > request.update),
            Verdict::Offline => !request.was_sent && !request.was_connected,
            Verdict::BackedUp => !request.was_sent,
            other => other == Verdict::Unknown,
        };
        assert!(is_true, "a false {verdict:?}");
        self.seen.insert(verdict.name());
        let errand = &mut self.errands[request.driver];
        if errand.awaited == number {
            (errand.sequence, errand.due) = (sequence, self.now + STEP * self.rng.u32(..10));
            if let Verdict::Read | Verdict::Superseded = verdict {
                errand.tries_left = 0;
            }
        }
    }
}

#[test]
fn every_answer_is_true_and_each_phone_shows_its_updates_once_and_in_order() {
    let mut seen = BTreeSet::new();
    for (seed, phones_say_highest) in (0..60).flat_map(|seed| [(seed, false), (seed, true)]) {
        println!("seed {seed}, phones say their highest: {phones_say_highest}");
        let mut world = World {
            phones_say_highest,
            ..World::default()
        };
        world.rng.seed(seed);
        world.nodes = Vec::from_iter((0..BACKENDS).map(|_| world.node()));
        for _ in 0..6000 {
            world.now += STEP;
            world.upset();
            (0..DRIVERS).for_each(|driver| world.dispatch(driver));
            let now = world.now;
            for (_, phone, mut push) in Vec::from_iter(world.late.extract_if(.., |it| it.0 <= now))
            {
                world.show(phone, &mut push);
            }
            for at in 0..BACKENDS {
                if world.nodes[at].hung_until <= now {
                    world.run(at);
                }
            }
        }
        assert!(
            world
                .phones
                .iter()
                .all(|[one, two]| one.shown.len() + two.shown.len() > 0)
        );
        seen.append(&mut world.seen);
    }
    assert_eq!(
        seen,
        ["backed-up", "offline", "read", "superseded", "unknown"].into()
    );
}
