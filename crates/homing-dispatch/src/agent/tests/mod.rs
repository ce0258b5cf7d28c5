//! Agents on a virtual clock, joined by a network that may lose, delay and cut.

mod answers;
mod leads;
mod revoking;

use std::collections::BTreeSet;
use std::mem::take;

use super::*;

const STEP: Duration = Duration::from_millis(10);

#[derive(Default)]
struct Backend {
    sessions: BTreeMap<String, Since>,
    presence: Option<Presence>,
    unix_micros: u64,
    sent: Vec<(Option<BackendId>, Message)>,
    answers: Vec<(String, Verdict)>,
    /// The sequence in each answer.
    sequences: Vec<Option<u64>>,
    arriving: Vec<Push>,
    revoked: BTreeMap<String, u64>,
    /// Updates that a phone has been sent and has not answered.
    unanswered: Vec<Overtaken>,
}

impl Host for Backend {
    fn session(&self, driver: &str) -> Option<Since> {
        self.sessions.get(driver).copied()
    }

    fn sessions(&self) -> Vec<(String, Since)> {
        self.sessions.clone().into_iter().collect()
    }

    fn presence(&self) -> Option<Presence> {
        self.presence
    }

    fn unix_micros(&self) -> u64 {
        self.unix_micros
    }

    fn send(&mut self, to: Option<BackendId>, message: &Message) {
        self.sent.push((to, message.clone()));
    }

    fn answer(&mut self, reply: Option<&str>, verdict: Verdict, sequence: Option<u64>) {
        self.sequences.push(sequence);
        self.answers.push((reply.unwrap().to_owned(), verdict));
    }

    fn deliver(&mut self, push: Push) {
        self.arriving.push(push);
    }

    fn holds(&self, update: &Overtaken) -> bool {
        let is_copy =
            |it: &&Overtaken| (&it.driver, it.sequence) == (&update.driver, update.sequence);
        (self.unanswered.iter().filter(is_copy)).any(|it| it.phone != update.phone)
    }

    fn enforce(&mut self, revocation: &Revocation) {
        self.revoked
            .insert(revocation.driver.clone(), revocation.until_s);
    }
}

struct Fleet {
    now: Duration,
    rng: fastrand::Rng,
    agents: Vec<Agent<Backend>>,
    in_flight: Vec<(Duration, BackendId, BackendId, Message)>,
    loss: f64,
    /// Backends on the far side of a split in NATS.
    cut: BTreeSet<BackendId>,
    /// Backends whose sessions have gone silent.
    silent: BTreeSet<BackendId>,
    answers: BTreeMap<String, Verdict>,
    requests: u64,
}

impl Fleet {
    fn new(seed: u64, backends: usize) -> Self {
        let mut fleet = Self {
            now: Duration::ZERO,
            rng: fastrand::Rng::with_seed(seed),
            agents: Vec::new(),
            in_flight: Vec::new(),
            loss: 0.0,
            cut: BTreeSet::new(),
            silent: BTreeSet::new(),
            answers: BTreeMap::new(),
            requests: 0,
        };
        (0..backends).for_each(|_| fleet.start());
        fleet.run(2);
        fleet
    }

    fn start(&mut self) {
        let id = BackendId(self.rng.u64(..));
        self.agents.push(Agent::new(id, Backend::default()));
    }

    fn connect(&mut self, driver: &str, backend: usize) {
        let since = Since {
            micros: self.now.as_micros() as u64,
            origin: None,
        };
        let agent = &mut self.agents[backend];
        agent.host.sessions.insert(driver.into(), since);
        agent.moved(driver.into());
    }

    fn disconnect(&mut self, driver: &str) {
        for agent in &mut self.agents {
            if agent.host.sessions.remove(driver).is_some() {
                agent.moved(driver.into());
            }
        }
    }

    fn is_connected(&self, driver: &str) -> bool {
        let mut hosts = self.agents.iter().map(|agent| &agent.host);
        hosts.any(|host| host.sessions.contains_key(driver))
    }

    fn push(&mut self, driver: &str, entry: usize) -> String {
        self.requests += 1;
        let reply = self.requests.to_string();
        self.agents[entry].push(Push {
            driver: driver.into(),
            sequence: self.requests,
            body: "route".into(),
            reply: Some(reply.clone()),
            ..Push::default()
        });
        reply
    }

    fn ask(&mut self, driver: &str) -> Option<Verdict> {
        let reply = self.push(driver, 0);
        self.run(2);
        self.answers.remove(&reply)
    }

    fn run(&mut self, seconds: u32) {
        (0..seconds * 100).for_each(|_| self.step());
    }

    fn step(&mut self) {
        self.now += STEP;
        let ids: Vec<_> = self.agents.iter().map(|agent| agent.id).collect();
        let due: Vec<_> = self
            .in_flight
            .extract_if(.., |it| it.0 <= self.now)
            .collect();
        for agent in &mut self.agents {
            agent.host.presence = Some(Presence {
                counted_for: self.now,
                counted_on: Duration::from_secs(11),
                backends: Some(ids.len() as u32),
                known: Some(ids.len() as u32),
            });
            let own = agent.id;
            for (_, from, _, message) in due.iter().filter(|it| it.2 == own) {
                agent.receive(self.now, *from, message.clone());
            }
            for push in take(&mut agent.host.arriving) {
                let verdict = match agent.host.session(&push.driver) {
                    None => Verdict::Offline,
                    Some(_) if self.silent.contains(&agent.id) => Verdict::Unknown,
                    Some(_) => Verdict::Read,
                };
                agent.delivered(self.now, push, verdict);
            }
            agent.poll(self.now);
            for (reply, verdict) in agent.host.answers.drain(..) {
                assert_eq!(self.answers.insert(reply, verdict), None, "answered twice");
            }
            for (to, message) in agent.host.sent.drain(..) {
                for &id in ids
                    .iter()
                    .filter(|&&id| to.map_or(id != agent.id, |to| to == id))
                {
                    let same_side = self.cut.contains(&id) == self.cut.contains(&agent.id);
                    if same_side && self.rng.f64() >= self.loss {
                        let at = self.now + STEP * self.rng.u32(0..4);
                        self.in_flight.push((at, agent.id, id, message.clone()));
                    }
                }
            }
        }
    }

    fn revoke(&mut self, entry: usize, driver: &str, until_s: u64, sequence: u64) -> Revocation {
        let request = (driver.into(), until_s, Some(sequence));
        self.agents[entry].revoke(self.now, request, None).unwrap()
    }

    fn roll_calls(&self) -> u64 {
        self.agents.iter().map(|it| it.figures().roll_calls).sum()
    }
}

#[test]
fn a_driver_who_stays_connected_is_never_called_offline_whatever_fails() {
    let mut seen = BTreeSet::new();
    for seed in 0..60 {
        let mut fleet = Fleet::new(seed, 5);
        // Each request whose driver has been connected ever since it was made.
        let mut connected = BTreeMap::new();
        for _ in 0..3000 {
            let driver = format!("d{}", fleet.rng.u32(0..30));
            let backend = fleet.rng.usize(0..5);
            match fleet.rng.u32(0..1000) {
                0..100 => fleet.connect(&driver, backend),
                100..150 => fleet.disconnect(&driver),
                150..153 => {
                    fleet.agents.remove(backend);
                    fleet.start();
                }
                153..155 => _ = fleet.cut.insert(fleet.agents[backend].id),
                155..157 => fleet.cut.clear(),
                157..162 => fleet.loss = fleet.rng.choice([0.0, 0.0, 0.1, 1.0]).unwrap(),
                _ => _ = connected.insert(fleet.push(&driver, backend), driver),
            }
            connected.retain(|_, driver| fleet.is_connected(driver));
            fleet.step();
            for (reply, verdict) in take(&mut fleet.answers) {
                let was_connected = connected.remove(&reply).is_some();
                assert!(!was_connected || verdict != Verdict::Offline, "seed {seed}");
                seen.insert(verdict.name());
            }
        }

        (fleet.loss, fleet.cut) = (0.0, BTreeSet::new());
        fleet.run(5);
        let drivers = (0..30).map(|number| format!("d{number}"));
        let asked: Vec<_> = drivers.map(|it| (fleet.push(&it, 0), it)).collect();
        fleet.run(2);
        for (reply, driver) in asked {
            let right = [Verdict::Offline, Verdict::Read][usize::from(fleet.is_connected(&driver))];
            assert_eq!(fleet.answers.get(&reply), Some(&right), "seed {seed}");
        }
    }
    assert_eq!(seen, ["offline", "read", "unknown"].into());
}

#[test]
fn a_backend_without_nats_makes_offline_unknown_for_as_long_as_it_lives() {
    let mut fleet = Fleet::new(1, 4);
    fleet.cut.insert(fleet.agents[3].id);
    fleet.connect("ann", 3);
    fleet.run(120);
    assert_eq!(fleet.ask("ann"), Some(Verdict::Unknown));
    fleet.agents.pop();
    assert_eq!(fleet.ask("ann"), Some(Verdict::Offline));
}

#[test]
fn the_directory_is_rebuilt_after_a_death_without_a_roll_call() {
    let mut fleet = Fleet::new(2, 4);
    let drivers: Vec<_> = (0..200).map(|number| format!("d{number}")).collect();
    for (backend, driver) in (0..3).cycle().zip(&drivers) {
        fleet.connect(driver, backend);
    }
    fleet.run(1);
    assert!(fleet.agents.pop().unwrap().figures().hints > 0);
    fleet.run(6);
    drivers.iter().for_each(|driver| _ = fleet.push(driver, 0));
    fleet.run(1);
    let read = fleet.answers.values().filter(|&&it| it == Verdict::Read);
    assert_eq!((read.count(), fleet.roll_calls()), (200, 0));
}

#[test]
fn an_update_tries_the_older_session_when_the_newer_is_silent() {
    let mut fleet = Fleet::new(3, 3);
    fleet.connect("ann", 1);
    fleet.run(1);
    fleet.connect("ann", 2);
    fleet.run(1);
    fleet.silent.insert(fleet.agents[2].id);
    assert_eq!(fleet.ask("ann"), Some(Verdict::Read));
}

#[test]
fn the_heir_of_a_keeper_that_has_left_knows_of_the_newest_session_too() {
    let mut fleet = Fleet::new(3, 2);
    // The third backend's heartbeats fall between the others'.
    (0..50).for_each(|_| fleet.step());
    fleet.start();
    fleet.run(2);
    let drivers = Vec::from_iter((0..20).map(|number| format!("d{number}")));
    for backend in [1, 2] {
        drivers.iter().for_each(|it| fleet.connect(it, backend));
        fleet.run(1);
    }
    fleet.silent.insert(fleet.agents[1].id);
    fleet.agents[0].leave();
    (0..20).for_each(|_| fleet.step());
    fleet.agents.remove(0);
    for _ in 0..100 {
        drivers.iter().for_each(|it| _ = fleet.push(it, 0));
        fleet.step();
    }
    assert!(fleet.answers.len() > 1500);
    assert!(fleet.answers.values().all(|&it| it == Verdict::Read));
}

#[test]
fn a_flood_of_updates_for_absent_drivers_shares_few_roll_calls() {
    let mut fleet = Fleet::new(4, 3);
    (0..20_000).for_each(|number| _ = fleet.push(&format!("d{number}"), 0));
    fleet.run(1);
    let offline = fleet.answers.values().filter(|&&it| it == Verdict::Offline);
    assert_eq!(offline.count(), 20_000);
    assert!(fleet.roll_calls() < 40);
}

#[test]
fn a_revocation_is_confirmed_only_when_every_backend_has_it() {
    let mut fleet = Fleet::new(5, 3);
    fleet.cut.insert(fleet.agents[2].id);
    let revocation = fleet.revoke(0, "ann", 99, 1);
    fleet.agents[0].confirm(revocation.clone(), "first".into());
    fleet.run(5);
    fleet.cut.clear();
    fleet.run(2);
    assert_eq!(fleet.agents[2].host.revoked["ann"], 99);
    fleet.agents[0].confirm(revocation, "second".into());
    fleet.run(1);
    let verdicts = Vec::from_iter(fleet.answers.into_values());
    assert_eq!(verdicts, [Verdict::Unknown, Verdict::Revoked]);
}

#[test]
fn a_new_backend_catches_up_from_another_and_a_lifted_revocation_stays_lifted() {
    let mut fleet = Fleet::new(6, 2);
    assert!(!fleet.agents[1].is_caught_up());
    // That is too far ahead for the fleet's clock to follow.
    const AHEAD_US: u64 = 1 << 40;
    let old = fleet.revoke(0, "ann", 99, AHEAD_US);
    fleet.revoke(0, "bob", 77, AHEAD_US);
    fleet.run(2);
    assert!(fleet.agents[0].begin_reading(fleet.now));
    fleet.agents[0].load(fleet.now, Some(&[]));
    fleet.run(2);
    // This backend's clock is behind.
    let (lifter, lift) = (&mut fleet.agents[1], ("ann".into(), 0, None));
    assert!(lifter.clock.read(fleet.now) < AHEAD_US);
    lifter.footing.hear_echo(fleet.now);
    lifter.revoke(fleet.now, lift, None).unwrap();
    fleet.run(1);

    fleet.start();
    while !fleet.agents[2].is_caught_up() {
        fleet.step();
    }
    fleet.agents[2].load(fleet.now, Some(&[old]));
    let expected = BTreeMap::from([("ann".into(), 0), ("bob".into(), 77)]);
    assert_eq!(fleet.agents[2].host.revoked, expected);
}

#[test]
fn a_driver_who_moves_during_a_roll_call_is_not_called_offline() {
    let mut fleet = Fleet::new(7, 3);
    let keeper = fleet.agents[0].roster.keeper("ann");
    let keeper = fleet.agents.iter().position(|it| it.id == keeper).unwrap();
    let reply = fleet.push("ann", keeper);
    fleet.step();
    // Each backend denies having her, though one gets her as it answers. Its news is slow.
    let arrived = Since {
        micros: 0,
        origin: None,
    };
    for (_, from, to, message) in take(&mut fleet.in_flight) {
        let agent = fleet.agents.iter_mut().find(|it| it.id == to).unwrap();
        agent.receive(fleet.now, from, message);
    }
    let sessions = &mut fleet.agents[(keeper + 1) % 3].host.sessions;
    sessions.insert("ann".into(), arrived);
    fleet.run(1);
    assert_eq!(fleet.answers[&reply], Verdict::Read);
}

#[test]
fn an_update_that_a_silent_phone_may_yet_show_is_not_called_superseded() {
    let mut fleet = Fleet::new(8, 1);
    let push = Push {
        reply: Some("1".into()),
        sent: true,
        ..Push::default()
    };
    fleet.agents[0].delivered(fleet.now, push, Verdict::Superseded);
    fleet.step();
    assert_eq!(fleet.answers["1"], Verdict::Unknown);
}

#[test]
fn a_backend_that_sends_no_ticks_has_no_heir_until_it_says_that_it_leaves() {
    let mut fleet = Fleet::new(9, 1);
    let old = BackendId(1);
    for (leaving, gone) in [(false, vec![]), (true, vec![old])] {
        let heartbeat = Heartbeat {
            every_ms: 1000,
            leaving,
            revocations: 0,
            caught_up: true,
        };
        fleet.agents[0].receive(fleet.now, old, Message::Heartbeat(heartbeat));
        fleet.agents[0].gone();
        fleet.run(6);
        assert_eq!(fleet.agents[0].gone(), gone);
    }
}

#[test]
fn backends_that_have_gone_have_heirs_after_a_rolling_restart() {
    let mut fleet = Fleet::new(10, 3);
    let first = Vec::from_iter(fleet.agents.iter().map(|it| it.id));
    for _ in 0..3 {
        fleet.agents.remove(0);
        fleet.run(6);
        fleet.start();
        fleet.run(2);
    }
    for agent in &mut fleet.agents {
        assert_eq!(agent.gone(), first);
    }
}

#[test]
fn an_overtaken_update_is_superseded_only_if_every_backend_denies_that_another_phone_has_it() {
    let mut fleet = Fleet::new(11, 3);
    let push = Push {
        driver: "ann".into(),
        reply: Some("1".into()),
        ..Push::default()
    };
    let ask = |fleet: &mut Fleet| {
        fleet.agents[0].delivered(fleet.now, push.clone(), Verdict::Superseded);
        fleet.run(2);
        fleet.answers.remove("1").unwrap()
    };
    assert_eq!(ask(&mut fleet), Verdict::Superseded);
    let phone = Some(7);
    (fleet.agents[2].host.unanswered).push(Overtaken {
        phone,
        ..push.overtaken()
    });
    assert_eq!(ask(&mut fleet), Verdict::Unknown);
    fleet.cut.insert(fleet.agents[2].id);
    fleet.run(10);
    assert_eq!(ask(&mut fleet), Verdict::Unknown);
}

#[test]
fn an_update_that_comes_straight_to_an_older_session_goes_to_the_newest() {
    let mut fleet = Fleet::new(12, 3);
    let is_served_here = |fleet: &mut Fleet| {
        let push = Push {
            driver: "ann".into(),
            reply: Some(fleet.now.as_millis().to_string()),
            direct: true,
            ..Push::default()
        };
        fleet.agents[1].deliver(fleet.now, push);
        !fleet.agents[1].host.arriving.is_empty()
    };
    fleet.connect("ann", 1);
    fleet.run(1);
    assert!(is_served_here(&mut fleet));
    fleet.connect("ann", 2);
    for _ in 0..30 {
        fleet.run(1);
        assert!(!is_served_here(&mut fleet));
    }
    fleet.agents.pop();
    fleet.run(20);
    assert!(is_served_here(&mut fleet));
}

#[test]
fn superseded_does_not_wait_for_new_balancers_to_be_sure_of_their_count() {
    let mut fleet = Fleet::new(13, 1);
    let (now, agent) = (fleet.now, &mut fleet.agents[0]);
    agent.host.presence.as_mut().unwrap().backends = None;
    let push = Push {
        reply: Some("1".into()),
        ..Push::default()
    };
    agent.delivered(now, push, Verdict::Superseded);
    agent.poll(now);
    assert_eq!(agent.host.answers, [("1".into(), Verdict::Superseded)]);
}

#[test]
fn a_copy_that_reaches_a_backend_after_its_denial_goes_to_no_phone() {
    let mut fleet = Fleet::new(9, 2);
    fleet.connect("ann", 1);
    fleet.run(2);
    let copy = |reply: &str| Push {
        driver: "ann".into(),
        sequence: 3,
        reply: Some(reply.into()),
        ..Push::default()
    };
    fleet.agents[0].delivered(fleet.now, copy("retry"), Verdict::Superseded);
    fleet.run(1);
    assert_eq!(fleet.answers["retry"], Verdict::Superseded);
    fleet.agents[1].deliver(fleet.now, copy("first"));
    fleet.run(1);
    assert_eq!(fleet.answers["first"], Verdict::Superseded);
}
