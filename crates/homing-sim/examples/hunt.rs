//! Looks for faults in the fleet's liveness and keys, far faster than `homing sim seeds` finds them.
//!
//! Even numbers draw the same kinds of fault as those seeds, but more of them, closer together, on fewer
//! nodes and under quieter phones. Odd ones vary a seed that once failed. Each failure is cut down to the events that it needs, and is
//! written to a file that `homing sim seeds FILE` replays.
//!
//! `cargo run --release -p homing-sim --example hunt -- FIRST COUNT THREADS FOLDER`

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use homing_sim::deterministic::{Settings, Simulation, failure, scenario_text};
use homing_sim::scenario::Scenario;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// Seeds that once found a fault in liveness or keys, and whether each is dense.
const PARENTS: [(u64, bool); 20] = [
    (199_292, false),
    (56_009_227, false),
    (61_922_603, false),
    (19_611, true),
    (27_685, true),
    (145_597, true),
    (316_527, true),
    (689_063, true),
    (777_722, true),
    (919_043, true),
    (924_267, true),
    (651_707, true),
    (3_044_359, true),
    (50_045_073, true),
    (52_031_827, true),
    (52_255_810, true),
    (60_403_811, true),
    (60_626_467, true),
    (64_004_468, true),
    (101_003_917, true),
];

fn main() -> anyhow::Result<()> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [first, count, threads, folder] = &args[..] else {
        anyhow::bail!("give FIRST COUNT THREADS FOLDER");
    };
    let (first, count): (u64, u64) = (first.parse()?, count.parse()?);
    let (next, failed, threads) = (AtomicU64::new(first), AtomicU64::new(0), threads.parse()?);
    std::fs::create_dir_all(folder)?;
    let work = || {
        while let seed = next.fetch_add(1, Relaxed)
            && seed < first + count
        {
            if let Some((text, why)) = shrink(Draw::scenario(seed)) {
                failed.fetch_add(1, Relaxed);
                std::fs::write(format!("{folder}/{seed}.toml"), text)
                    .expect("the folder is writable");
                println!("{folder}/{seed}.toml  # {why}");
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_: u32| drop(scope.spawn(work))));
    println!("{} of {count} failed", failed.into_inner());
    Ok(())
}

/// Why the scenario fails, if it does.
fn play(parts: &[String]) -> Option<String> {
    let scenario = Scenario::parse("a draw", &parts.concat()).expect("every draw is valid");
    match Simulation::new(Arc::new(scenario), &Settings::default()).and_then(Simulation::run) {
        Ok((mut results, _)) => {
            results.keep_only_used_ids();
            failure(&results)
        }
        Err(error) => Some(format!("{error:#}")),
    }
}

/// The text of a failing scenario, less each event that it fails without, and why it fails.
fn shrink(mut parts: Vec<String>) -> Option<(String, String)> {
    let mut why = play(&parts)?;
    for event in (1..parts.len()).rev() {
        let fewer = [&parts[..event], &parts[event + 1..]].concat();
        if let Some(still) = play(&fewer) {
            (parts, why) = (fewer, still);
        }
    }
    Some((parts.concat(), why))
}

struct Draw {
    random: SmallRng,
    balancers: u32,
    backends: u32,
    /// Every event begins within this many milliseconds.
    window: u32,
    /// The fleet and its phones, and then each event.
    parts: Vec<String>,
}

impl Draw {
    fn scenario(seed: u64) -> Vec<String> {
        let mut draw = Self {
            random: SmallRng::seed_from_u64(seed),
            balancers: 0,
            backends: 0,
            window: 0,
            parts: Vec::new(),
        };
        if seed % 2 == 1 {
            draw.vary(seed);
            return draw.parts;
        }
        draw.balancers = draw.pick(&[1, 2, 2, 2, 3, 4]);
        draw.backends = draw.pick(&[1, 1, 2, 2, 3, 5]);
        draw.window = draw.pick(&[4_000, 8_000, 15_000, 30_000]);
        draw.world(seed);
        (0..draw.pick(&[2, 3, 4, 5, 7])).for_each(|_| draw.fault());
        if draw.balancers > 1 && draw.random.random_bool(0.3) {
            draw.mute_witnesses();
        }
        if draw.random.random_bool(0.5) {
            draw.degrade();
        }
        if draw.random.random_bool(0.3) {
            let target = draw.pick(&["balancer", "backend"]);
            draw.event("add", &format!("target = '{target}'"));
        }
        (0..draw.pick(&[0, 1, 10])).for_each(|_| draw.event("rotate_key", ""));
        draw.parts
    }

    /// Takes a parent's scenario, shifts its events, changes how long some last, and adds faults.
    fn vary(&mut self, seed: u64) {
        let (parent, dense) = self.pick(&PARENTS);
        let text = scenario_text(parent, dense);
        let scenario = Scenario::parse("a parent", &text).expect("every seed is valid");
        (self.balancers, self.backends) = (scenario.fleet.balancers, scenario.fleet.backends);
        self.window = scenario.duration.as_millis() as u32;
        let shift = self.pick(&[0, 100, 1_000, 4_000]);
        self.parts.push(String::new());
        for line in text.lines() {
            let line = match line.split_once(" = ") {
                Some(("seed", _)) => format!("seed = {seed}"),
                Some(("at", at)) => {
                    let at: u32 = at
                        .trim_matches(['"', 'm', 's'])
                        .parse()
                        .expect("it is in ms");
                    let at = (at + self.below(2 * shift + 1)).saturating_sub(shift);
                    format!("at = '{}ms'", at.min(self.window - 1))
                }
                Some(("for", _)) if self.random.random_bool(0.15) => {
                    format!("for = '{}'", self.pick(&["500ms", "2s", "8s", "25s"]))
                }
                _ => line.to_owned(),
            };
            self.parts.extend((line == "[[events]]").then(String::new));
            *self.parts.last_mut().expect("there is one") += &(line + "\n");
        }
        (0..self.below(3)).for_each(|_| self.fault());
        if self.random.random_bool(0.3) {
            self.degrade();
        }
    }

    fn degrade(&mut self) {
        let (target, first) = self.node();
        let delay = self.pick(&[0, 20, 150, 400]);
        let (loss, lasts) = (self.pick(&[0, 5, 30, 30]), self.pick(&[2, 8, 25, 25]));
        let rest = format!("delay = '{delay}ms'\nloss = '{loss}%'\nfor = '{lasts}s'");
        self.hit("degrade", target, first, &rest);
    }

    fn world(&mut self, seed: u64) {
        let (balancers, backends) = (self.balancers, self.backends);
        let duration = self.pick(&[self.window, 30_000]);
        let failover = self.pick(&["100ms", "1s", "3s"]);
        let rtt = self.pick(&["5ms", "25ms", "60ms", "200ms", "600ms"]);
        let (count, every) = (self.pick(&[2, 3, 4]), self.pick(&["1s", "10s", "10s"]));
        let [soft, hard, rebind] = [(); 3].map(|()| self.pick(&[0.0, 0.0, 0.2, 0.5]));
        let standby = self.pick(&["", "", "", "standby = 'other'"]);
        self.parts.push(format!(
            "duration = '{duration}ms'\nsettle = '400s'\nseed = {seed}\n\
             fleet = {{ balancers = {balancers}, backends = {backends}, failover = '{failover}' }}\n\
             networks = {{ usual = {{ rtt = '{rtt}' }}, other = {{ rtt = '40ms' }} }}\n\
             [phones.road]\ncount = {count}\nnetworks = ['usual', 'other']\nramp = '500ms'\n\
             ping = {{ size = '100B', every = '{every}' }}\n\
             moves = {{ soft = {soft:.1}, hard = {hard:.1}, rebind = {rebind:.1} }}\n{standby}\n"
        ));
    }

    fn fault(&mut self) {
        let verb = self.pick(&["kill", "stop", "pause", "cut"]);
        let (target, first) = self.node();
        let mut rest = String::new();
        if self.random.random_bool(0.3) {
            let count = self.count(target) - first;
            let stagger = self.pick(&["0s", "300ms", "2s"]);
            rest += &format!("count = {count}\nstagger = '{stagger}'\n");
        }
        let ends_process = matches!(verb, "kill" | "stop");
        if first == 0 || !ends_process || self.random.random_bool(0.8) {
            rest += &format!(
                "for = '{}'\n",
                self.pick(&["50ms", "500ms", "2s", "8s", "25s"])
            );
        }
        if ends_process {
            rest += &format!("disk = '{}'\n", self.pick(&["kept", "empty", "old"]));
        }
        if verb == "stop" {
            rest += &format!("grace = '{}'", self.pick(&["1s", "5s"]));
        } else if verb == "cut" && self.random.random_bool(0.3) {
            rest += "from = 'config'";
        } else if (verb, target) == ("cut", "backend")
            && self.balancers > 1
            && self.pick(&[true, false])
        {
            rest += &format!("from = 'balancer {}'", self.below(self.balancers));
        }
        self.hit(verb, target, first, &rest);
    }

    /// One balancer cannot reach a backend, and those that can cannot say so.
    fn mute_witnesses(&mut self) {
        let (blind, backend) = (self.below(self.balancers), self.below(self.backends));
        let mut cuts = vec![("backend", backend, format!("balancer {blind}"))];
        let others = (0..self.balancers).filter(|it| *it != blind);
        cuts.extend(others.map(|it| ("balancer", it, "config".into())));
        if self.random.random_bool(0.3) {
            cuts.push(("backend", backend, "config".into()));
        }
        let window = self.window;
        self.window = window.min(6_000);
        for (target, first, from) in cuts {
            let lasts = self.pick(&[18, 25, 40]);
            self.hit(
                "cut",
                target,
                first,
                &format!("from = '{from}'\nfor = '{lasts}s'"),
            );
        }
        self.window = window;
    }

    fn hit(&mut self, verb: &str, target: &str, first: u32, rest: &str) {
        self.event(
            verb,
            &format!("target = '{target}'\nfirst = {first}\n{rest}"),
        );
    }

    fn event(&mut self, verb: &str, rest: &str) {
        let at = self.below(self.window);
        (self.parts).push(format!(
            "[[events]]\nat = '{at}ms'\ndo = '{verb}'\n{rest}\n"
        ));
    }

    fn node(&mut self) -> (&'static str, u32) {
        let target = self.pick(&["balancer", "backend"]);
        (target, self.below(self.count(target)))
    }

    fn count(&self, target: &str) -> u32 {
        match target {
            "balancer" => self.balancers,
            _ => self.backends,
        }
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.random.random_range(0..choices.len())]
    }

    fn below(&mut self, bound: u32) -> u32 {
        self.random.random_range(0..bound)
    }
}
