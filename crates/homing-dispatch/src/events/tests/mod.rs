//! Runs the real code of events on a virtual clock, against models of NATS and of the ledger.
//!
//! A seed fixes the whole run. `EVENT_SEEDS=FIRST..END` plays other seeds than the usual few.

mod checks;
mod ledger;
mod nats;
mod stories;
mod world;

use std::time::Duration;

use tokio::time::sleep;

use self::checks::Verdict;
use self::nats::Trouble;
use self::world::World;
use super::Streams;
use super::message::Kind;

const BACKENDS: usize = 3;
const PHONES: usize = 9;
const STEP: Duration = Duration::from_millis(20);
const STEPS_OF_FAULTS: usize = 1000;
/// Two minutes, since a relay that is replaced in vain is then given longer.
const STEPS_TO_SETTLE: usize = 6000;

/// A fault that Homing cannot survive, which the checks must catch.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Plant {
    AckWithoutALeader,
    NamesakeInTheDomain,
    EarlyCopiesKept,
    RepeatsKept,
    SilentDenial,
    /// The ledger calls events published that are not.
    CursorSkips,
    /// A backend is killed, and the checks are not told.
    UnreportedKill,
    LeaderNeverReturns,
}

fn streams(saves_pings: bool) -> Streams {
    streams_with("ping", if saves_pings { "E" } else { "none" }.into())
}

fn packs(parts: usize) -> Streams {
    streams_with("packs", vec!["E"; parts].into())
}

fn streams_with(key: &str, value: serde_json::Value) -> Streams {
    let kinds = Kind::ALL.into_iter().filter(|&it| it != Kind::Pack);
    let mut table: serde_json::Value = kinds.map(|it| (it.name(), "E")).collect();
    (table["domain"], table[key]) = ("hub".into(), value);
    serde_json::from_value(table).unwrap()
}

fn on_a_virtual_clock<T>(story: impl Future<Output = T>) -> T {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_time().start_paused(true).build();
    runtime.unwrap().block_on(story)
}

impl World {
    async fn step(&mut self) -> Verdict {
        for phone in 0..self.phones.len() {
            let from = self.phones[phone].fates.len();
            self.phones[phone].advance();
            self.check_fates(phone, from)?;
        }
        sleep(STEP).await;
        self.check_memory()
    }

    async fn settle(&mut self) -> Verdict {
        for step in 0..STEPS_TO_SETTLE {
            self.step().await?;
            if step % 50 == 49 && self.is_settled() {
                // Backends that were stopped may still be trying, and copies may be held up.
                sleep(Duration::from_secs(10)).await;
                return self.check_record();
            }
        }
        Err("liveness: events still wait".into())
    }

    fn add_load(&mut self, rng: &mut fastrand::Rng, is_heavy: bool) {
        // A few phones are far busier than the rest.
        let phone = rng.usize(..PHONES).min(rng.usize(..PHONES));
        match rng.u8(..100) {
            0..30 if is_heavy => self.phones[phone].pings.extend([60_000; 2]),
            0..30 => self.phones[phone].pings.push(rng.usize(..200)),
            30..32 => self.phones[phone].pings.extend([10; 12]),
            // No phone can send a ping that is too large for a pack.
            32 if self.streams.pack_parts() > 0 => self.phones[phone].pings.push(65_536),
            32 => (self.phones[phone].pings).push(nats::MAX_PAYLOAD - rng.usize(..2) * 10_000),
            33..43 => (0..rng.u8(1..4)).for_each(|_| self.upload(phone)),
            43..47 => self.connect(phone, rng.usize(..BACKENDS)),
            _ => {}
        }
    }

    fn add_fault(&mut self, rng: &mut fastrand::Rng) {
        let (place, long) = (rng.usize(..BACKENDS), Duration::from_secs(rng.u64(1..5)));
        let (cluster, ledger) = (self.cluster.clone(), self.ledger.clone());
        let troubles = [
            Trouble::Down,
            Trouble::Silent,
            Trouble::CutFromCluster,
            Trouble::Slow(long),
        ];
        match rng.u8(..18) {
            0..4 => cluster.lock().troubles[place] = rng.choice(troubles).unwrap(),
            4 => cluster.lock().troubles[place] = Trouble::None,
            5..7 => cluster.lock().has_no_leader ^= true,
            7 => cluster.lock().loss = rng.f64() / 2.0,
            8 => drop(cluster.lock().denied.insert(format!("d{place}"))),
            9 => ledger.lock().is_cut[place] ^= true,
            10 => ledger.lock().loss = rng.f64() / 4.0,
            11 => ledger.lock().delay = long.mul_f64(rng.f64()),
            12..14 => self.replace(place, rng.bool()),
            _ => self.heal(),
        }
    }

    fn plant(&mut self, plant: Plant) {
        match plant {
            Plant::CursorSkips => {
                for part in &mut self.ledger.lock().parts {
                    let cursor = part.run(0, &homing_ledger::NumberEvents { limit: 100 });
                    let skip = homing_ledger::MarkRelay {
                        epoch: cursor.epoch,
                        version: cursor.version,
                        published: cursor.numbered,
                        note: Vec::new(),
                    };
                    part.run(0, &skip);
                }
            }
            Plant::UnreportedKill => self.killed.clear(),
            Plant::LeaderNeverReturns => self.cluster.lock().has_no_leader = true,
            _ => {}
        }
    }
}

/// Gives what the servers took, by ID and time.
fn play(seed: u64, plant: Option<Plant>) -> Result<Vec<(String, Duration)>, String> {
    play_with(streams(seed % 3 != 1), seed, plant)
}

fn play_with(
    streams: Streams,
    seed: u64,
    plant: Option<Plant>,
) -> Result<Vec<(String, Duration)>, String> {
    on_a_virtual_clock(async {
        let (rng, began) = (
            &mut fastrand::Rng::with_seed(seed),
            tokio::time::Instant::now(),
        );
        let (mut world, is_heavy) = (World::new(rng, streams, PHONES), seed % 8 == 7);
        world.cluster.lock().plant = plant;
        world.cluster.lock().has_namesake = rng.bool();
        for _ in 0..STEPS_OF_FAULTS {
            world.add_load(rng, is_heavy);
            if rng.u8(..30) == 0 {
                world.add_fault(rng);
            }
            world.step().await?;
        }
        world.heal();
        plant.into_iter().for_each(|it| world.plant(it));
        world.settle().await?;
        let taken = &world.cluster.lock().taken;
        Ok(Vec::from_iter(
            taken.iter().map(|it| (it.id.clone(), it.at - began)),
        ))
    })
}

fn each_seed<T>(play: impl Fn(u64) -> Result<T, String>) {
    let seeds = std::env::var("EVENT_SEEDS").unwrap_or("0..24".into());
    let (first, end) = seeds.split_once("..").expect("FIRST..END");
    for seed in first.parse::<u64>().unwrap()..end.parse().unwrap() {
        if let Err(fault) = play(seed) {
            panic!("EVENT_SEEDS={seed}..{}: {fault}", seed + 1);
        }
    }
}

#[test]
fn no_mix_of_faults_loses_repeats_or_reorders_an_event() {
    each_seed(|seed| play(seed, None));
}

#[test]
fn nor_does_any_if_pings_go_in_packs() {
    each_seed(|seed| play_with(packs(1 + seed as usize % 3), seed, None));
}

#[test]
fn faults_that_are_planted_among_packs_are_caught() {
    for (plant, rule) in [
        (Plant::AckWithoutALeader, "fate"),
        (Plant::EarlyCopiesKept, "pings"),
    ] {
        let mut faults = (0..24).filter_map(|seed| play_with(packs(1), seed, Some(plant)).err());
        assert!(faults.any(|it| it.starts_with(rule)), "{plant:?}");
    }
}

#[test]
fn a_seed_gives_the_same_run_again() {
    assert_eq!(play(3, None).unwrap(), play(3, None).unwrap());
}

#[test]
fn each_planted_fault_is_caught_by_its_rule() {
    for (plant, rule) in [
        (Plant::AckWithoutALeader, "fate"),
        (Plant::NamesakeInTheDomain, "fate"),
        (Plant::SilentDenial, "fate"),
        (Plant::EarlyCopiesKept, "pings"),
        (Plant::RepeatsKept, "pings"),
        (Plant::CursorSkips, "photos"),
        (Plant::UnreportedKill, "visits"),
        (Plant::LeaderNeverReturns, "liveness"),
    ] {
        let mut faults = (0..24).filter_map(|seed| play(seed, Some(plant)).err());
        assert!(faults.any(|it| it.starts_with(rule)), "{plant:?}");
    }
}
