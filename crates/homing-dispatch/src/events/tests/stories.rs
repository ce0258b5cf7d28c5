//! Single faults, and what each may cost.

use std::time::Duration;

use homing_ledger::{AcceptLoss, NumberEvents, Part, SetState, State, TrimEvents};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::ledger::{Link, PARTS};
use super::nats::Trouble;
use super::world::World;
use super::{BACKENDS, STEP, checks, on_a_virtual_clock, streams};
use crate::events::message::{Class, Kind};
use crate::events::photos;

fn world(saves_pings: bool, phones: usize) -> World {
    World::new(
        &mut fastrand::Rng::with_seed(1),
        streams(saves_pings),
        phones,
    )
}

impl World {
    async fn wait(&mut self, seconds: f64) {
        for _ in 0..(seconds / STEP.as_secs_f64()) as u32 {
            self.step().await.unwrap();
        }
    }

    fn taken(&self) -> usize {
        self.cluster.lock().taken.len()
    }
}

#[test]
fn without_a_fault_each_event_is_published_once() {
    for saves_pings in [false, true] {
        on_a_virtual_clock(async {
            let mut world = world(saves_pings, 30);
            for phone in 0..30 {
                world.phones[phone].pings.extend([1; 20]);
                (0..5).for_each(|_| world.upload(phone));
            }
            world.settle().await.unwrap();
            assert_eq!(world.taken(), 30 * (1 + 20 + 5));
        });
    }
}

#[test]
fn subscribers_do_not_wait_for_a_stream_and_see_few_repeats_while_it_is_away() {
    on_a_virtual_clock(async {
        let mut world = world(true, 90);
        world.settle().await.unwrap();
        world.cluster.lock().has_no_leader = true;
        let before = world.taken();
        for number in 0..20 {
            (world.phones.iter_mut()).for_each(|it| it.pings.push(1));
            world.wait(1.0).await;
            let taken = &world.cluster.lock().taken;
            let is_seen = |id: String| taken.iter().rev().any(|it| it.id == id);
            assert!(world.phones.iter().all(|it| is_seen(it.id_of(number))));
        }
        assert!(world.taken() - before <= 20 * (90 + 2 * BACKENDS));
        world.heal();
        world.wait(3.5).await;
        assert!(world.is_settled());
        world.check_record().unwrap();
    });
}

#[test]
fn a_denied_driver_fills_only_a_share_and_has_no_other_drivers_photos_repeated() {
    on_a_virtual_clock(async {
        let mut world = world(true, 30);
        world.cluster.lock().denied.insert("d0".into());
        world.phones[0].pings.extend([60_000; 300]);
        (0..30).for_each(|phone| world.upload(phone));
        world.phones[BACKENDS].pings.extend([60_000; 100]);
        world.wait(60.0).await;
        assert_eq!(world.phones[BACKENDS].fates.len(), 100);
        assert!(world.backends[0].events.room(Class::Pings) > 14 << 20);
        assert_eq!(world.taken(), 29 + 29 + 100);
        world.heal();
        world.settle().await.unwrap();
    });
}

#[test]
fn photos_events_past_a_relays_room_are_shown_early_and_saved_in_order() {
    for (phones, each) in [(2, 3000), (120, 220)] {
        on_a_virtual_clock(async {
            let mut world = world(true, phones);
            world.cluster.lock().has_no_leader = true;
            (0..phones * each).for_each(|it| world.upload(it % phones));
            world.wait(10.0).await;
            let taken = world.cluster.lock().taken.clone().into_iter();
            let photos = taken.filter(|it| it.subject.contains("photo"));
            let shown = std::collections::HashSet::<_>::from_iter(photos.map(|it| it.id));
            assert_eq!(shown.len(), phones * each);
            world.heal();
            world.settle().await.unwrap();
        });
    }
}

#[test]
fn a_ping_that_another_has_passed_goes_back_to_its_phone_and_is_saved_once() {
    on_a_virtual_clock(async {
        let mut world = world(true, 1);
        for place in 0..BACKENDS {
            world.connect(0, place);
            world.phones[0].pings.extend([1; 5]);
            world.wait(0.5).await;
            assert_eq!(world.phones[0].fates.len(), 5 * (place + 1));
            let overtaken = world.backends[place].events.stats().outcomes[3];
            assert_eq!(overtaken, ("overtaken", 5 * u64::from(place > 0)));
        }
        world.settle().await.unwrap();
    });
}

#[test]
fn full_backends_leave_pings_on_their_phones_and_lose_none() {
    on_a_virtual_clock(async {
        let mut world = world(true, 120);
        world.cluster.lock().troubles = [Trouble::Down; BACKENDS];
        (world.phones.iter_mut()).for_each(|it| it.pings.extend([60_000; 8]));
        world.wait(5.0).await;
        assert!((world.backends.iter()).all(|it| it.events.state.lock().declined_pings > 0));
        world.heal();
        world.settle().await.unwrap();
    });
}

#[test]
fn a_driver_who_keeps_arriving_while_nats_is_away_is_turned_away_alone_and_loses_nothing() {
    on_a_virtual_clock(async {
        let mut world = world(true, 2);
        world.cluster.lock().troubles = [Trouble::Down; BACKENDS];
        let events = world.backends[0].events.clone();
        let [restless, other] = [0, 1].map(|it| world.phones[it].driver.clone());
        let sessions = (0..10_000).take_while(|_| {
            world.connect(0, 0);
            events.admits(&restless)
        });
        assert!((5000..10_000).contains(&sessions.count()));
        assert!(events.admits(&other));
        world.heal();
        world.settle().await.unwrap();
        assert!(events.admits(&restless));
    });
}

#[test]
fn photos_events_go_on_in_order_within_seconds_of_any_backends_end() {
    for is_killed in [false, true] {
        on_a_virtual_clock(async {
            let mut world = world(false, 9);
            for place in 0..BACKENDS {
                world.wait(3.0).await;
                world.replace(place, is_killed);
                let began = Instant::now();
                (0..27).for_each(|it| world.upload(it % 9));
                while world.delivered(Kind::Photo).len() < 27 * (place + 1) {
                    sleep(STEP).await;
                }
                assert!(
                    began.elapsed() < Duration::from_millis(if is_killed { 3500 } else { 1500 })
                );
            }
            world.settle().await.unwrap();
            let events = Vec::from_iter(world.delivered(Kind::Photo).iter().map(checks::json));
            for part in 0..PARTS {
                let seqs = events.iter().filter(|it| it["part"] == part);
                assert!(seqs.map(|it| it["seq"].as_u64()).is_sorted());
            }
        });
    }
}

/// A program that fetches the first part's events, and the one driver whose photos are there.
struct Program {
    ledger: Link,
    driver: String,
    next: Value,
}

impl Program {
    fn new() -> Self {
        let ledger = super::ledger::Ledger::new(fastrand::Rng::with_seed(1));
        let mut drivers = (0..).map(|it| format!("d{it}"));
        Self {
            ledger: Link(std::sync::Arc::new(ledger.into()), 0),
            driver: drivers
                .find(|it| Part::of_driver(it, PARTS).index == 0)
                .unwrap(),
            next: json!({}),
        }
    }

    fn add(&self, deliveries: std::ops::Range<u64>) {
        let ledger = &mut self.ledger.0.lock();
        deliveries.for_each(|it| ledger.give_receipt(&self.driver, it, 1));
        ledger.parts[0].run(0, &NumberEvents { limit: 10_000 });
    }

    async fn ask(&self, request: &str) -> Value {
        let answer = photos::answer(&self.ledger, request.as_bytes(), 2000).await;
        assert!(answer.to_string().len() <= 2000);
        answer
    }

    /// Gives the deliveries that it had missed.
    async fn catch_up(&mut self) -> Vec<u64> {
        let mut deliveries = Vec::new();
        loop {
            let answer = self.ask(&self.next.to_string()).await;
            assert_eq!(answer["result"], "events");
            let events = answer["events"].as_array().unwrap().iter();
            deliveries
                .extend(events.map(|it| it["delivery"].as_str().unwrap().parse::<u64>().unwrap()));
            self.next = answer["next"].clone();
            if self.next["after"] == answer["last"] {
                return deliveries;
            }
        }
    }
}

#[test]
fn a_program_fetches_what_it_missed_in_order_even_across_a_restore() {
    for (backed_up, since) in [(0, 30), (7, 0), (7, 3), (7, 30), (19, 2), (20, 2)] {
        on_a_virtual_clock(async {
            let mut program = Program::new();
            program.add(0..backed_up);
            let backup = program.ledger.0.lock().parts[0].clone();
            program.add(backed_up..20);
            assert_eq!(program.catch_up().await, Vec::from_iter(0..20));
            {
                let part = &mut program.ledger.0.lock().parts[0];
                *part = backup;
                part.run(0, &AcceptLoss);
                part.run(0, &SetState(State::Open));
            }
            program.add(100..100 + since);
            assert_eq!(program.catch_up().await, Vec::from_iter(100..100 + since));
            program.add(200..201);
            assert_eq!(program.catch_up().await, [200]);
        });
    }
}

#[test]
fn a_program_is_told_when_events_are_gone_its_request_is_wrong_or_the_ledger_is_away() {
    on_a_virtual_clock(async {
        let program = Program::new();
        program.add(0..5);
        {
            let part = &mut program.ledger.0.lock().parts[0];
            let cursor = part.run(0, &NumberEvents { limit: 0 });
            let mark = homing_ledger::MarkRelay {
                epoch: cursor.epoch,
                version: cursor.version,
                published: 3,
                note: Vec::new(),
            };
            part.run(0, &mark);
            let (before_us, limit) = (1, 100);
            assert_eq!(part.run(0, &TrimEvents { before_us, limit }), 3);
        }
        for (request, result) in [
            ("", "events"),
            (r#"{"after": 3}"#, "events"),
            (r#"{"after": 2}"#, "trimmed"),
        ] {
            let answer = program.ask(request).await;
            assert_eq!(answer["result"], result);
            assert_eq!(answer["events"][0]["seq"], 4);
        }
        for request in [
            "5",
            r#"{"part": 2}"#,
            r#"{"after": 6}"#,
            r#"{"after": -1}"#,
            r#"{"after": 18446744073709551615, "epoch": 0}"#,
            r#"{"since": 1}"#,
        ] {
            assert_eq!(program.ask(request).await["result"], "invalid", "{request}");
        }
        program.ledger.0.lock().is_cut[0] = true;
        assert_eq!(program.ask("").await["result"], "unknown");
    });
}
