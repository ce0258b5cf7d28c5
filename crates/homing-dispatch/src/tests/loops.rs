//! Stories of a loaded fleet, which count the work that a fault causes. None of it may cause more.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Planted;
use super::backend::Input;
use super::world::World;
use crate::message::{Purpose, Push, Verdict};

const DRIVERS: u32 = 200;

/// What was asked and answered in some time.
struct Counts(BTreeMap<&'static str, u32>);

impl Counts {
    fn of(&self, kind: &str) -> u32 {
        self.0.get(kind).copied().unwrap_or(0)
    }
}

impl World {
    /// Calls `act` at each step, with the step's number.
    fn count(&mut self, seconds: u32, mut act: impl FnMut(&mut Self, u32)) -> Counts {
        self.counts.clear();
        for step in 0..seconds * 100 {
            act(self, step);
            self.step();
        }
        assert_eq!(self.checker.violations, [].into());
        println!("{:?}", self.counts);
        Counts(self.counts.clone())
    }

    /// Each driver is due an update each second, which is to be kept unless it is read.
    fn serve(&mut self, seconds: u32) -> Counts {
        self.count(seconds, |world, step| {
            for driver in (step % 100..DRIVERS).step_by(100) {
                world.keep(&format!("driver{driver}"), None);
            }
        })
    }

    fn connect_all(&mut self) {
        let ids = self.ids();
        for (driver, &id) in (0..DRIVERS).zip(ids.iter().cycle()) {
            self.backend(id).agent.host.is_roomy = true;
            assert!(self.connect(&format!("driver{driver}"), 0, id));
        }
    }
}

fn to_keep(driver: String, sequence: u64) -> Push {
    Push {
        driver,
        purpose: Purpose::KeptUpdate {
            seconds: 1,
            key: None,
        },
        sequence: Some(sequence),
        ..Push::default()
    }
}

/// Its ledger is under half busy, and could not commit every update.
fn loaded(seed: u64) -> World {
    let mut world = World::new(seed, 3, None);
    world.connect_all();
    // Every third update has a key, and those must not all come at once.
    for round in 0..2 {
        for driver in (0..DRIVERS).filter(|it| it % 3 > round) {
            world.keep(&format!("driver{driver}"), None);
        }
        world.run(1);
    }
    world.statement_time = Duration::from_micros(1200);
    assert!(world.serve(2).of("read") >= 2 * DRIVERS * 9 / 10);
    world
}

fn assert_only_readings(world: &mut World) {
    let after = world.serve(6);
    assert_eq!((after.of("commits"), after.of("unknown")), (0, 0));
    assert!(after.of("read") >= 6 * DRIVERS * 9 / 10);
    assert!(after.of("statements") < 3 * after.of("read"));
}

#[test]
fn a_loss_of_nats_costs_each_driver_a_reading_and_no_update_a_commit() {
    let mut world = loaded(1);
    world.run(1);
    for is_connected in [false, true] {
        for backend in world.backends.values_mut() {
            backend.agent.host.is_connected = is_connected;
            backend.agent.reconnected();
        }
        world.run(5 * u32::from(!is_connected));
    }
    assert_only_readings(&mut world);
}

#[test]
fn so_do_new_sessions() {
    let mut world = loaded(2);
    world.run(1);
    world.connect_all();
    assert_only_readings(&mut world);
}

#[test]
fn a_split_of_nats_costs_each_update_a_reading_and_none_a_commit() {
    let mut world = loaded(3);
    let parted = world.start();
    world.backend(parted).nats_part = 1;
    world.run(1);
    assert!(world.connect("ann", 0, parted));
    world.run(15);
    let mut backends = world.backends.values();
    assert!(backends.all(|it| it.agent.lease().is_noted_deaf()));
    let split = world.serve(3);
    assert_eq!((split.of("commits"), split.of("unknown")), (0, 0));
    assert!(split.of("read") >= 3 * DRIVERS * 8 / 10);
    assert!(split.of("readings") >= DRIVERS);
}

#[test]
fn four_times_the_commits_that_the_ledger_can_take_cost_no_lease_and_no_other_commit() {
    let mut world = World::new(4, 3, None);
    world.statement_time = Duration::from_millis(2);
    let mut drivers = (0..).map(|it| format!("absent{it}"));
    let mut offer = |world: &mut World, seconds, each_second: u32| {
        world.count(seconds, |world, step| {
            for _ in step * each_second / 100..(step + 1) * each_second / 100 {
                world.keep(&drivers.next().unwrap(), None);
            }
        })
    };
    offer(&mut world, 8, 500);
    let flood = offer(&mut world, 8, 500);
    // The ledger could take 125 a second if it did nothing else.
    assert!(flood.of("kept") >= 8 * 125 * 3 / 4);
    assert!(flood.of("kept") >= flood.of("commits") * 9 / 10);
    assert!(
        world
            .backends
            .values()
            .all(|it| it.passes_traffic(world.now))
    );
    // All of the flood has its answer by its deadline, so none of it is left.
    world.run(10);
    let after = offer(&mut world, 3, 50);
    assert_eq!((after.of("unknown"), world.checker.lapses.len()), (0, 0));
    assert!(after.of("commits") <= 3 * 50 && after.of("kept") >= 3 * 40);
}

#[test]
fn a_full_worker_has_only_so_many_of_its_failures_committed_as_timely_reads_have_paid_for() {
    let mut world = World::new(6, 1, None);
    world.connect_all();
    world.run(1);
    let (id, mut sequences) = (world.ids()[0], 1..);
    let mut end = |world: &mut World, count: u32, verdict| {
        for (driver, sequence) in (0..count).zip(&mut sequences) {
            let push = to_keep(format!("driver{}", driver % DRIVERS), sequence);
            (world.backend(id).inbox).push_back(Input::Delivered(push, verdict));
        }
        world.count(1, |_, _| ()).of("commits")
    };
    for (is_full, reads, commits) in [
        (true, 0, 500),
        (true, 0, 0),
        (true, 305, 30),
        (false, 0, 600),
    ] {
        world.backend(id).agent.host.is_full = is_full;
        end(&mut world, reads, Verdict::Read);
        assert_eq!(end(&mut world, 600, Verdict::Unknown), commits);
    }
}

#[test]
fn an_update_for_a_driver_who_has_just_reached_a_full_worker_is_kept_and_never_offline() {
    // Her backend denies having her, as it would have just before she came.
    let mut world = World::new(7, 1, Some(Planted::DeniesADriver));
    let id = world.ids()[0];
    assert!(world.connect("d0", 0, id));
    let backend = world.backend(id);
    backend.agent.host.is_full = true;
    backend
        .inbox
        .extend((1..=600).map(|it| Input::Update(to_keep("d0".into(), it))));
    assert_eq!(world.count(2, |_, _| ()).of("commits"), 600);
}

#[test]
fn an_update_whose_mailbox_cannot_be_read_goes_on_to_the_drivers_other_session() {
    for is_direct in [false, true] {
        let mut world = World::new(8, 3, None);
        let (sound, cut) = (world.ids()[0], world.ids()[1]);
        assert!(world.connect("ann", 0, sound));
        world.run(1);
        world.backend(cut).has_ledger = false;
        assert!(world.connect("ann", 1, cut));
        world.run(1);
        world.keep("ann", is_direct.then_some(cut));
        assert_eq!(world.count(6, |_, _| ()).of("read"), 1);
    }
}

#[test]
fn requests_that_wait_for_the_roll_hurry_no_more_renewals_than_there_are_calls() {
    let mut world = World::new(5, 32, None);
    world.run(1);
    let counts = world.count(1, |world, step| {
        for driver in 0..32 {
            world.push(&format!("absent{step}.{driver}"), 1, Some(1), None);
        }
    });
    assert!(counts.of("renewals") <= 250 + 2 * 32);
}
