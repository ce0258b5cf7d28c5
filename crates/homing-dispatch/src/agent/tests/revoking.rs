//! Revocations while backends are paused, cut off and restarted with their clocks shifted.

use super::*;

const DRIVERS: usize = 3;
const SECOND: Duration = Duration::from_secs(1);
const VERDICT: Duration = Duration::from_secs(12);
const MAYBE_DEAD: Duration = Duration::from_secs(11);

type Request = ((String, u64, Option<u64>), String);

enum Mail {
    Request(Request),
    From(BackendId, Message),
}

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Paused,
    /// Its connection to NATS stands still, and then goes on.
    Stalled,
    LostNats,
    /// From the balancers, NATS and the store.
    CutOff,
}

struct Node {
    agent: Agent<Backend>,
    started: Duration,
    skew_s: u64,
    fault: Option<(Fault, Duration)>,
    /// When the balancers began to count it, and when they last heard it.
    counted: (Duration, Duration),
    inbox: VecDeque<Mail>,
    /// What it is writing, and when that ends.
    storing: Vec<(Duration, Revocation, Option<String>)>,
    reading: Option<(Duration, Vec<Revocation>)>,
}

impl Node {
    fn has(&self, faults: &[Fault]) -> bool {
        self.fault.is_some_and(|it| faults.contains(&it.0))
    }
}

/// The dispatcher's last word on a driver. The limit is also its number.
#[derive(Clone, Copy, Default)]
struct Wish {
    until_s: u64,
    retry_at: Duration,
    is_confirmed: bool,
}

struct World {
    seed: u64,
    now: Duration,
    rng: fastrand::Rng,
    nodes: Vec<Node>,
    ledger: BTreeSet<Revocation>,
    /// The dispatcher sends sequences. Its requests may then wait anywhere, for any time.
    numbers: bool,
    wishes: [Wish; DRIVERS],
    on_the_way: Vec<(Duration, Request)>,
    confirmed: usize,
}

impl World {
    fn new(seed: u64, backends: usize) -> Self {
        let mut world = Self {
            seed,
            now: Duration::ZERO,
            rng: fastrand::Rng::with_seed(seed),
            nodes: Vec::new(),
            ledger: BTreeSet::new(),
            numbers: seed.is_multiple_of(2),
            wishes: Default::default(),
            on_the_way: Vec::new(),
            confirmed: 0,
        };
        world.nodes = (0..backends).map(|_| world.node()).collect();
        world
    }

    fn node(&mut self) -> Node {
        Node {
            agent: Agent::new(BackendId(self.rng.u64(..)), Backend::default()),
            started: self.now,
            skew_s: self.rng.u64(0..3) * 300,
            fault: None,
            counted: (self.now, self.now),
            inbox: VecDeque::new(),
            storing: Vec::new(),
            reading: None,
        }
    }

    fn restart_all(&mut self) {
        self.nodes = (0..self.nodes.len()).map(|_| self.node()).collect();
    }

    fn wish(&mut self, driver: usize) {
        self.wishes[driver] = Wish {
            until_s: self.wishes[driver].until_s + 1,
            retry_at: self.now,
            is_confirmed: false,
        };
    }

    /// A later limit is as often lower as higher, like a lift after a revocation.
    fn limit(number: u64) -> u64 {
        number * 2 + number % 2 * 1000
    }

    fn disturb(&mut self) {
        let driver = self.rng.usize(..DRIVERS);
        // It moves on when it has its answer, and now and then without one.
        let odds = [400, 50][usize::from(self.wishes[driver].is_confirmed)];
        if self.rng.u32(..odds) == 0 {
            self.wish(driver);
        }
        let index = self.rng.usize(..self.nodes.len());
        // The worst time is when a backend has taken a request, and told nobody yet.
        let mut sent = self.nodes[index].agent.host.sent.iter();
        let is_midway = sent.any(|it| matches!(it, (None, Message::Revocations(_))));
        let faults = [
            Fault::Paused,
            Fault::Stalled,
            Fault::LostNats,
            Fault::CutOff,
        ];
        match self.rng.u32(..if is_midway { 60 } else { 5000 }) {
            0..4 if self.nodes[index].fault.is_none() => {
                let lasts = STEP * self.rng.choice([30, 150, 500, 1150, 2000]).unwrap();
                self.nodes[index].fault =
                    Some((self.rng.choice(faults).unwrap(), self.now + lasts));
            }
            4 => self.nodes[index] = self.node(),
            _ => {}
        }
    }

    /// NATS may have dropped the connection meanwhile, and then it takes a while to dial again.
    fn end_fault(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        let ended = node.fault.take_if(|it| it.1 <= self.now);
        if ended.is_some_and(|it| it.0 != Fault::LostNats) && self.rng.bool() {
            node.inbox.retain(|mail| matches!(mail, Mail::Request(_)));
            node.fault = Some((Fault::LostNats, self.now + STEP * self.rng.u32(..300)));
        }
    }

    fn dispatch(&mut self) {
        for (driver, wish) in self.wishes.iter_mut().enumerate() {
            if wish.until_s > 0 && !wish.is_confirmed && self.now >= wish.retry_at {
                wish.retry_at = self.now + SECOND * 3 / 2;
                let (number, sequence) = (wish.until_s, self.numbers.then_some(wish.until_s));
                let request = (driver.to_string(), Self::limit(number), sequence);
                let is_held = self.numbers && self.rng.u8(..8) == 0;
                let at = self.now + SECOND * self.rng.u32(..30) * u32::from(is_held);
                (self.on_the_way).push((at, (request, format!("{driver}.{number}"))));
            }
        }
        for (_, request) in self.on_the_way.extract_if(.., |it| it.0 <= self.now) {
            let node = self.rng.choice(&mut self.nodes).unwrap();
            if !node.has(&[Fault::LostNats]) {
                node.inbox.push_back(Mail::Request(request));
            }
        }
    }

    fn run_node(&mut self, index: usize, backends: u32) {
        let (node, time) = (&mut self.nodes[index], self.now);
        let now = time - node.started;
        if !node.has(&[Fault::CutOff]) {
            if time - node.counted.1 >= MAYBE_DEAD {
                node.counted.0 = time;
            }
            node.counted.1 = time;
        }
        let silence = time - node.counted.1;
        let backends = (silence < 3 * SECOND).then_some(backends);
        node.agent.host.presence = MAYBE_DEAD.checked_sub(silence).map(|counted_on| Presence {
            counted_for: time - node.counted.0,
            counted_on,
            backends,
            known: backends,
        });
        node.agent.host.unix_micros =
            (time + SECOND * (1000 + node.skew_s as u32)).as_micros() as u64;

        let hears = !node.has(&[Fault::Stalled, Fault::CutOff]);
        while let Some(mail) = node.inbox.pop_front_if(|_| hears) {
            match mail {
                Mail::From(from, message) => node.agent.receive(now, from, message),
                Mail::Request((request, reply)) => {
                    let taken = node.agent.revoke(now, request, Some(&reply));
                    let done = time + STEP * self.rng.u32(0..30);
                    node.storing.extend(taken.map(|it| (done, it, Some(reply))));
                }
            }
        }
        if !node.has(&[Fault::CutOff]) {
            for (_, revocation, reply) in node.storing.extract_if(.., |it| it.0 <= time) {
                self.ledger.insert(revocation.clone());
                if let Some(reply) = reply {
                    node.agent.confirm(revocation, reply);
                }
            }
            if let Some((_, stored)) = node.reading.take_if(|it| it.0 <= time) {
                let lacking = node.agent.load(now, Some(&stored));
                node.storing
                    .extend(lacking.into_iter().map(|it| (time, it, None)));
            }
        }
        node.agent.poll(now);
        if node.agent.begin_reading(now) {
            let stored = self.ledger.iter().cloned().collect();
            node.reading = Some((time + STEP * self.rng.u32(0..100), stored));
        }
    }

    /// What it has sent. That waits while it is paused, or while its connection stands still.
    fn publish(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        if node.has(&[Fault::Paused, Fault::Stalled, Fault::CutOff]) {
            return;
        }
        let (from, host) = (node.agent.id, &mut node.agent.host);
        let (sent, answers) = (take(&mut host.sent), take(&mut host.answers));
        if node.has(&[Fault::LostNats]) {
            return;
        }
        for (to, message) in sent {
            for node in self
                .nodes
                .iter_mut()
                .filter(|it| !it.has(&[Fault::LostNats]))
            {
                let is_echo = matches!(message, Message::Tick(_));
                if to.map_or(node.agent.id != from || is_echo, |to| to == node.agent.id) {
                    node.inbox.push_back(Mail::From(from, message.clone()));
                }
            }
        }
        for (reply, verdict) in answers {
            let (driver, number) = reply.split_once('.').unwrap();
            let wish = &mut self.wishes[driver.parse::<usize>().unwrap()];
            if number.parse() == Ok(wish.until_s) {
                assert_ne!(verdict, Verdict::Superseded, "seed {}", self.seed);
                wish.is_confirmed |= verdict == Verdict::Revoked;
                self.confirmed += usize::from(verdict == Verdict::Revoked);
            }
        }
    }

    fn step(&mut self) {
        self.now += STEP;
        self.dispatch();
        let is_counted = |node: &&Node| self.now - node.counted.1 < VERDICT;
        let backends = self.nodes.iter().filter(is_counted).count() as u32;
        for index in 0..self.nodes.len() {
            self.publish(index);
            self.end_fault(index);
            if !self.nodes[index].has(&[Fault::Paused]) {
                let is_back = self.now - self.nodes[index].counted.1 >= VERDICT;
                self.run_node(index, backends + u32::from(is_back));
            }
        }
        for node in self.nodes.iter().filter(|it| self.admits(it)) {
            for (driver, wish) in self.wishes.iter().enumerate() {
                let in_force = node.agent.host.revoked.get(&driver.to_string());
                let is_right = !wish.is_confirmed || in_force == Some(&Self::limit(wish.until_s));
                assert!(is_right, "seed {} at {:?}", self.seed, self.now);
            }
        }
    }

    fn admits(&self, node: &Node) -> bool {
        node.agent.caught_up_until() > Some(self.now - node.started)
    }

    fn run(&mut self, seconds: u32) {
        (0..seconds * 100).for_each(|_| self.step());
    }

    fn assert_settled(&self) {
        let is_done = |wish: &Wish| wish.is_confirmed || wish.until_s == 0;
        assert!(self.wishes.iter().all(is_done), "seed {}", self.seed);
        assert!(
            self.nodes.iter().all(|it| self.admits(it)),
            "seed {}",
            self.seed
        );
    }
}

#[test]
fn the_last_confirmed_revocation_or_lift_is_the_one_in_force_whatever_fails() {
    let mut confirmed = 0;
    for seed in 0..200 {
        let mut world = World::new(seed, 2 + seed as usize / 2 % 4);
        for _ in 0..12_000 {
            world.disturb();
            world.step();
        }
        world.run(60);
        world.assert_settled();
        world.restart_all();
        world.run(5);
        world.assert_settled();
        confirmed += world.confirmed;
    }
    assert!(confirmed > 2000, "{confirmed}");
}

#[test]
fn a_restored_ledger_gets_back_what_the_backends_know() {
    let mut world = World::new(1, 3);
    world.wish(0);
    world.run(20);
    let backup = world.ledger.clone();
    (0..DRIVERS).for_each(|driver| world.wish(driver));
    world.run(20);
    world.ledger = backup;
    world.run(7);
    world.restart_all();
    world.run(5);
    world.assert_settled();
}

#[test]
fn a_revocation_that_is_imported_into_the_ledger_comes_into_force() {
    let mut world = World::new(1, 3);
    world.run(20);
    world.ledger.insert(Revocation {
        driver: "ann".into(),
        stamp: 1,
        until_s: 99,
    });
    world.run(9);
    let mut hosts = world.nodes.iter().map(|node| &node.agent.host);
    assert!(hosts.all(|host| host.revoked.get("ann") == Some(&99)));
}
