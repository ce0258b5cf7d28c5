//! P10's checker, on the virtual clock.

use std::sync::Arc;
use std::time::Duration;

use homing_sim::check::Promise;
use homing_sim::deterministic::{Settings, Simulation};
use homing_sim::scenario::Scenario;

const PHOTOS: &str = r#"
    duration = "6s"
    fleet = { balancers = 1, backends = 2 }
    networks.cell = { rtt = "60ms" }
    phones.road = { count = 10, networks = ["cell"], ramp = "1s", photo = { size = "9KB", every = "1s" } }
    events = [{ at = "3s", do = "kill", target = "backend", disk = "empty", for = "1s" }]
"#;

/// P10's violations, if `plant` is done to the run shortly before its end.
fn violations(plant: fn(&mut Simulation)) -> u64 {
    let scenario = Arc::new(Scenario::parse("test", PHOTOS).unwrap());
    let mut simulation = Simulation::new(scenario, &Settings::default()).unwrap();
    simulation.run_until(Duration::from_secs(5)).unwrap();
    plant(&mut simulation);
    let (results, _) = simulation.run().unwrap();
    let verdict = results.verdict(Promise::P10);
    assert!(verdict.checked > 20 && verdict.checked == results.photos.confirmed);
    verdict.violations
}

#[test]
fn p10_catches_a_photo_that_is_lost_or_replaced() {
    assert_eq!(violations(|_| {}), 0);
    let lose_one = |run: &mut Simulation| {
        let key = run.depot().keys().min_by_key(|key| key.1.as_str()).cloned();
        run.depot().remove(&key.unwrap());
    };
    assert_eq!(violations(lose_one), 1);
    let change_one = |run: &mut Simulation| *run.depot().values_mut().next().unwrap() -= 1;
    assert_eq!(violations(change_one), 1);
}
