//! Draws a small, rough scenario from a seed, as the text of a scenario file.
//!
//! Every fault ends, or leaves a node of its kind running, so a correct system finishes all its work.

use std::ops::Range;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

/// The scenario file of one seed. A `dense` one has more fleet faults, in place of attacks and bursts.
pub fn scenario_text(seed: u64, dense: bool) -> String {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut draw = Draw {
        text: String::new(),
        duration_ms: *[4_000, 8_000, 15_000, 30_000]
            .choose(&mut random)
            .unwrap_or(&0),
        balancers: random.random_range(1..=4),
        backends: random.random_range(1..=5),
        networks: random.random_range(1..=3),
        groups: random.random_range(1..=2),
        shared_ips: Vec::new(),
        random,
    };
    let compound = seed % 8 == 3;
    if compound {
        draw.duration_ms = 30_000;
        draw.balancers = draw.balancers.max(2);
        draw.backends = draw.backends.max(2);
    }
    draw.scenario(seed, dense);
    if compound {
        draw.compound_fault();
    }
    if draw.chance(0.15) {
        draw.text += DEGRADED;
        draw.degrade();
    }
    if draw.duration_ms == 30_000 && draw.chance(0.4) {
        draw.text += APART;
        draw.apart();
    }
    if draw.duration_ms >= 15_000 && draw.chance(0.3) {
        draw.text += NEW_SECRET;
        draw.new_secret();
    }
    if draw.duration_ms == 30_000 && draw.balancers > 1 && draw.chance(0.25) {
        draw.text += SCALED_DOWN;
        draw.scale_down();
    }
    if draw.balancers > 1 && draw.chance(0.2) {
        draw.text += OWN_ADDRESSES;
        draw.header("[fleet.links]");
        draw.word("addresses", "own");
    }
    // A stream of its own, so that a change to either part leaves the other as it is.
    draw.random = SmallRng::seed_from_u64(!seed);
    if draw.chance(0.4) {
        draw.text += UNANNOUNCED;
        draw.unannounced();
    }
    draw.text
}

const DEGRADED: &str = "\n# A node is up and unwell.";
const APART: &str = "\n# Some nodes are apart from the rest.";
const NEW_SECRET: &str = "\n# The fleet secret is replaced.";
const SCALED_DOWN: &str = "\n# The fleet is scaled down, and then loses a backend.";
const OWN_ADDRESSES: &str = "\n# The balancers have different public addresses.";
const UNANNOUNCED: &str = "\n# More phones meet fades, stalls and firewalls.";

/// What comes before each of the last kinds of event in a scenario that has them.
pub const LAST_PARTS: [&str; 6] = [
    DEGRADED,
    APART,
    NEW_SECRET,
    SCALED_DOWN,
    OWN_ADDRESSES,
    UNANNOUNCED,
];

struct Draw {
    random: SmallRng,
    text: String,
    duration_ms: u32,
    balancers: u32,
    backends: u32,
    networks: u32,
    groups: u32,
    /// The networks that have `public_ips`.
    shared_ips: Vec<u32>,
}

impl Draw {
    fn scenario(&mut self, seed: u64, dense: bool) {
        self.millis("duration", self.duration_ms);
        self.word("settle", "400s");
        self.set("seed", seed);
        self.header("[fleet]");
        self.set("balancers", self.balancers);
        self.set("backends", self.backends);
        self.one_of("failover", &["100ms", "1s", "1s", "3s"]);
        (0..self.networks).for_each(|number| self.network(number));
        (0..self.groups).for_each(|number| {
            self.group(number, 0..self.networks, &[0.0, 0.05, 0.2, 0.2, 1.0]);
            if self.chance(0.25) {
                self.name("standby", 'n', self.networks);
            }
        });
        for network in 0..self.networks {
            if self.chance(0.25) {
                self.network_change(network);
            }
        }
        for _ in 0..self.below(3) {
            if self.chance(0.6) {
                self.storm()
            } else if !dense {
                self.burst()
            }
        }
        if dense {
            (0..2 + self.below(3)).for_each(|_| self.fault());
        } else {
            (0..self.below(3)).for_each(|_| self.attack());
        }
        if self.chance(0.6) {
            (0..=self.below(3)).for_each(|_| self.fault());
        }
        if self.chance(0.15) {
            self.event("add");
            self.one_of("target", &["balancer", "backend"]);
        }
        (0..self.pick(&[0, 0, 0, 1, 3, 10])).for_each(|_| self.event("rotate_key"));
    }

    fn network(&mut self, number: u32) {
        self.header(&format!("[networks.n{number}]"));
        let (low, high) = self.pick(&[
            (2, 10),
            (15, 35),
            (40, 90),
            (40, 90),
            (100, 250),
            (400, 700),
        ]);
        self.set("rtt", format!(r#"["{low}ms", "{high}ms"]"#));
        self.sometimes(0.5, "jitter", &["1ms", "5ms", "15ms", "60ms"]);
        self.sometimes(0.4, "loss", &["0.5%", "2%", "10%"]);
        self.sometimes(0.2, "reorder", &["1%", "20%"]);
        self.sometimes(0.2, "duplicate", &["1%", "30%"]);
        self.sometimes(0.5, "speed", &["500kbit", "2Mbit", "5Mbit", "20Mbit"]);
        self.sometimes(0.2, "queue", &["30ms", "1s"]);
        self.sometimes(0.25, "nat_timeout", &["3s", "10s", "30s"]);
        let mtu = self.pick(&[1280, 1400, 1500, 1500]);
        self.set("mtu", mtu);
        if self.chance(0.3) {
            self.set("public_ips", 1);
            self.shared_ips.push(number);
        }
    }

    /// Each phone makes each kind of move at one of these `rates`.
    fn group(&mut self, number: u32, networks: Range<u32>, rates: &[f64]) {
        self.header(&format!("[phones.g{number}]"));
        let count = 1 + self.below(4);
        self.set("count", count);
        let all = networks.len() as u32;
        let first = self.below(all);
        let names =
            (0..=self.below(all)).map(|nth| format!("n{}", networks.start + (first + nth) % all));
        self.set("networks", format!("{:?}", names.collect::<Vec<_>>()));
        self.one_of("ramp", &["0s", "500ms", "2s"]);
        self.flow(
            "ping",
            0.8,
            r#"["20B", "300B"]"#,
            &["200ms", "1s", "1s", "10s"],
        );
        self.flow("update", 0.7, r#"["100B", "3KB"]"#, &["300ms", "1s", "6s"]);
        self.flow("photo", 0.4, r#"["1KB", "100KB"]"#, &["5s", "20s"]);
        let [soft, hard, rebind] = [(); 3].map(|()| f64::from(count) * self.pick(rates));
        self.set(
            "moves",
            format!("{{ soft = {soft:.2}, hard = {hard:.2}, rebind = {rebind:.2} }}"),
        );
        self.sometimes(0.4, "linger", &["0ms", "30ms", "300ms"]);
        if self.chance(0.4) {
            let longest = self.pick(&["50ms", "1s", "5s"]);
            self.set("gap", format!(r#"["0ms", "{longest}"]"#));
        }
    }

    fn flow(&mut self, key: &str, chance: f64, size: &str, gaps: &[&str]) {
        if self.chance(chance) {
            let every = self.pick(gaps);
            self.set(key, format!(r#"{{ size = {size}, every = "{every}" }}"#));
        }
    }

    fn network_change(&mut self, network: u32) {
        self.event("network");
        self.word("network", &format!("n{network}"));
        let change = self.pick(&[
            r#"loss = "100%""#,
            r#"loss = "100%""#,
            r#"loss = "30%""#,
            r#"rtt = "500ms""#,
            r#"rtt = "5ms""#,
            r#"speed = "200kbit""#,
            "mtu = 1280",
        ]);
        self.set("set", format!("{{ {change} }}"));
        self.one_of("for", &["300ms", "2s", "20s", "20s", "120s"]);
    }

    fn storm(&mut self) {
        self.event("storm");
        self.name("group", 'g', self.groups);
        self.one_of("over", &["0s", "1s"]);
        let kind = self.pick(&["soft", "hard", "rebind"]);
        self.word("kind", kind);
        if kind != "rebind" && self.chance(0.5) {
            self.name("to", 'n', self.networks);
        }
    }

    fn burst(&mut self) {
        self.event("burst");
        self.name("group", 'g', self.groups);
        self.one_of("kind", &["photo", "update"]);
        self.one_of("size", &["1B", "10KB", "60KB"]);
    }

    fn attack(&mut self) {
        self.event("attack");
        let kind = self.pick(&[
            "replay", "race", "race", "rewrite", "tamper", "junk", "connect",
        ]);
        self.word("kind", kind);
        let rate = self.pick(if kind == "connect" {
            &[2, 10]
        } else {
            &[5, 50, 300]
        });
        self.set("rate", rate);
        self.one_of("for", &["500ms", "2s", "5s"]);
        let addresses = self.pick(&[1, 3, 1000]);
        self.set("addresses", addresses);
        if let Some(network) = self
            .shared_ips
            .first()
            .copied()
            .filter(|_| self.chance(0.5))
        {
            self.word("network", &format!("n{network}"));
        }
    }

    fn fault(&mut self) {
        let verb = self.pick(&["kill", "stop", "pause", "cut"]);
        self.event(verb);
        let (target, nodes) =
            self.pick(&[("balancer", self.balancers), ("backend", self.backends)]);
        self.word("target", target);
        let first = self.below(nodes);
        self.set("first", first);
        if self.chance(0.3) {
            self.set("count", nodes - first);
            self.one_of("stagger", &["0s", "300ms", "2s"]);
        }
        let ends_process = matches!(verb, "kill" | "stop");
        // Node 0 always comes back, and so does a silent node: most of a fleet cannot be found dead.
        if first == 0 || !ends_process || self.chance(0.8) {
            self.one_of("for", &["50ms", "500ms", "2s", "8s", "25s"]);
        }
        if ends_process {
            self.one_of("disk", &["kept", "empty", "old"]);
        }
        if verb == "stop" {
            self.one_of("grace", &["1s", "5s"]);
        } else if verb == "cut" && self.chance(0.3) {
            self.word("from", "config");
        } else if verb == "cut" && target == "backend" && self.balancers > 1 && self.chance(0.5) {
            let balancer = self.below(self.balancers);
            self.word("from", &format!("balancer {balancer}"));
        }
    }

    fn degrade(&mut self) {
        self.event("degrade");
        let (target, nodes) =
            self.pick(&[("balancer", self.balancers), ("backend", self.backends)]);
        self.word("target", target);
        let first = self.below(nodes);
        self.set("first", first);
        self.one_of("delay", &["0ms", "20ms", "150ms", "400ms"]);
        self.one_of("loss", &["0%", "5%", "30%"]);
        self.one_of("for", &["500ms", "2s", "8s", "25s"]);
    }

    /// Faults that outlast the verdict of death together, which single draws seldom line up.
    fn compound_fault(&mut self) {
        let (balancer, backend) = (self.below(self.balancers), self.below(self.backends));
        let others = |nodes, spared| (0..nodes).filter(move |number| *number != spared);
        match self.below(4) {
            // One balancer cannot reach a backend, and those that can cannot say so.
            0 | 1 => {
                self.lasting("cut", "backend", backend);
                self.word("from", &format!("balancer {balancer}"));
                for other in others(self.balancers, balancer) {
                    self.lasting("cut", "balancer", other);
                    self.word("from", "config");
                }
                if self.chance(0.3) {
                    self.lasting("cut", "backend", backend);
                    self.word("from", "config");
                }
            }
            // One balancer and one backend are left.
            2 => {
                for other in others(self.balancers, balancer) {
                    let verb = self.pick(&["kill", "pause", "cut"]);
                    self.lasting(verb, "balancer", other);
                }
                others(self.backends, backend).for_each(|it| self.lasting("kill", "backend", it));
            }
            _ => others(self.backends, backend).for_each(|it| self.lasting("cut", "backend", it)),
        }
    }

    /// A cut that phones cross: of one node in one direction, or of a zone.
    fn apart(&mut self) {
        let smaller_side = (self.balancers + self.backends - 1) / 2;
        if self.balancers > 1 && smaller_side > 0 && self.chance(0.7) {
            return self.zone(smaller_side);
        }
        // A rejecting firewall in front of a silent process cannot be told from its death.
        let silencers = [r#"do = "cut""#, r#"do = "pause""#, DEGRADED];
        let is_heard = !silencers.iter().any(|it| self.text.contains(it));
        self.event_within("cut", 10_000);
        let (target, nodes) =
            self.pick(&[("balancer", self.balancers), ("backend", self.backends)]);
        self.word("target", target);
        let first = self.below(nodes);
        self.set("first", first);
        let ways = ["inbound", "outbound", "inbound, rejected"];
        self.one_of("from", &ways[..2 + usize::from(is_heard)]);
        self.one_of("for", &["2s", "7s", "18s"]);
    }

    /// At `most` this many nodes are cut off together, at once or in steps, and some restart meanwhile.
    fn zone(&mut self, most: u32) {
        let balancers = 1 + self.below(most.min(self.balancers - 1));
        let backends = self.below((most - balancers).min(self.backends - 1) + 1);
        let (start, step) = (self.below(4_000), self.pick(&[0, 0, 700, 2_000]));
        for (target, count) in [("balancer", balancers), ("backend", backends)] {
            for number in 0..count {
                let late = step * self.below(3);
                self.hit("cut", target, number, start + late);
                self.word("from", "rest");
                self.millis("for", 24_000 - late);
                for _ in 0..self.pick(&[0, 1, 1, 2]) {
                    let at = start + self.below(8_000);
                    self.hit("kill", target, number, at);
                    self.one_of("for", &["50ms", "500ms"]);
                    self.one_of("disk", &["kept", "empty", "old"]);
                }
            }
        }
    }

    /// Nodes restart inside a change of secret, and may come back without the new file.
    fn new_secret(&mut self) {
        let (start, restarts) = (self.below(3_000), self.below(4));
        // A balancer that has missed the file cannot route every ID, so another must be left to tell it.
        let faults = ["kill", "stop", "pause", "cut", "degrade"].map(|it| format!("do = {it:?}"));
        let skips = restarts <= 2 && !faults.iter().any(|it| self.text.contains(it));
        for _ in 0..self.pick(&[1, 1, 2]) {
            self.header("[[events]]");
            self.millis("at", start);
            self.word("do", "replace_secret");
            self.one_of("stagger", &["0s", "100ms", "500ms"]);
            self.one_of("wait", &["0s", "2s", "5s"]);
            self.word("down", if skips { "skipped" } else { "installed" });
        }
        for _ in 0..restarts {
            let (target, nodes) =
                self.pick(&[("balancer", self.balancers), ("backend", self.backends)]);
            let (verb, number) = (self.pick(&["kill", "stop"]), self.below(nodes));
            let at = (start + self.below(9_000)).saturating_sub(2_000);
            self.hit(verb, target, number, at);
            self.one_of("for", &["50ms", "500ms", "2s", "5s"]);
            self.one_of("disk", &["kept", "empty"]);
            if verb == "stop" {
                self.word("grace", "1s");
            }
        }
    }

    /// The last nodes drain for good. A backend that is left then falls silent until after its verdict.
    fn scale_down(&mut self) {
        let (start, step) = (self.below(3_000), self.pick(&[0, 300, 1_000]));
        let balancers = 1 + self.below(self.balancers - 1);
        let backends = 1 + self.below(self.backends);
        let stops = (balancers..self.balancers).map(|it| ("balancer", it));
        let stops = stops.chain((backends..self.backends).map(|it| ("backend", it)));
        for (nth, (target, number)) in (0..).zip(stops) {
            self.hit("stop", target, number, start + nth * step);
            self.one_of("grace", &["1s", "5s"]);
        }
        // As in `apart`, silence behind a rejecting firewall cannot be told from death.
        if self.text.contains("rejected") {
            return;
        }
        let (number, at) = (self.below(backends), start + self.below(20_000));
        self.hit("cut", "backend", number, at);
        self.word("for", "25s");
    }

    /// One more group on two more networks, whose troubles nobody tells the phones of.
    fn unannounced(&mut self) {
        const FIREWALLS: [&str; 4] = [
            r#"udp = "blocked""#,
            r#"udp = "blocked""#,
            "flow_packets = 40",
            r#"udp_speed = "128kbit""#,
        ];
        const FADES: [&str; 3] = [
            r#"loss = "100%""#,
            r#"loss = "50%", jitter = "300ms", speed = "100kbit""#,
            r#"loss = "25%", jitter = "150ms", speed = "490kbit""#,
        ];
        let networks = self.networks..self.networks + 2;
        for number in networks.clone() {
            self.network(number);
            let stalls = r#"stalls = { every = "15s", for = ["200ms", "5s"] }"#;
            for (chance, line) in [
                (0.2, stalls),
                (0.3, "radio = {}"),
                (0.3, self.pick(&FIREWALLS)),
            ] {
                if self.chance(chance) {
                    self.text += &format!("{line}\n");
                }
            }
            if self.chance(0.5) {
                self.event("network");
                self.word("network", &format!("n{number}"));
                let changes = self.pick(&[&FADES[..], &FIREWALLS]);
                let change = self.pick(changes);
                self.set("set", format!("{{ {change} }}"));
                self.one_of("ramp", &["0s", "2s", "12s"]);
                self.one_of("for", &["2s", "20s", "60s"]);
            }
        }
        self.group(self.groups, networks.clone(), &[0.0, 0.0, 0.0, 0.05, 0.2]);
        if self.chance(0.6) {
            let (key, number) = (
                self.pick(&["standby", "cold_standby"]),
                networks.start + self.below(2),
            );
            self.word(key, &format!("n{number}"));
        }
        for _ in 0..self.pick(&[0, 0, 1, 2]) {
            let verb = self.pick(&["kill", "stop", "pause"]);
            let (number, at) = (self.below(2), self.below(self.duration_ms));
            self.hit(verb, "bridge", number, at);
            self.one_of("for", &["50ms", "2s", "8s", "25s"]);
        }
    }

    fn hit(&mut self, verb: &str, target: &str, number: u32, at_ms: u32) {
        self.header("[[events]]");
        self.millis("at", at_ms);
        self.word("do", verb);
        self.word("target", target);
        self.set("first", number);
    }

    fn lasting(&mut self, verb: &str, target: &str, number: u32) {
        self.event_within(verb, 6_000);
        self.word("target", target);
        self.set("first", number);
        self.one_of("for", &["18s", "25s", "40s"]);
    }

    fn event(&mut self, verb: &str) {
        self.event_within(verb, self.duration_ms);
    }

    fn event_within(&mut self, verb: &str, millis: u32) {
        self.header("[[events]]");
        let at = self.below(millis);
        self.millis("at", at);
        self.word("do", verb);
    }

    fn header(&mut self, header: &str) {
        self.text += &format!("\n{header}\n");
    }

    fn set(&mut self, key: &str, value: impl std::fmt::Display) {
        self.text += &format!("{key} = {value}\n");
    }

    fn word(&mut self, key: &str, word: &str) {
        self.set(key, format!("{word:?}"));
    }

    fn millis(&mut self, key: &str, millis: u32) {
        self.word(key, &format!("{millis}ms"));
    }

    /// The name of one of `count` networks or groups.
    fn name(&mut self, key: &str, initial: char, count: u32) {
        let number = self.below(count);
        self.word(key, &format!("{initial}{number}"));
    }

    fn one_of(&mut self, key: &str, words: &[&str]) {
        let word = self.pick(words);
        self.word(key, word);
    }

    fn sometimes(&mut self, chance: f64, key: &str, words: &[&str]) {
        if self.chance(chance) {
            self.one_of(key, words);
        }
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u32) as usize]
    }

    fn below(&mut self, bound: u32) -> u32 {
        self.random.random_range(0..bound)
    }

    fn chance(&mut self, chance: f64) -> bool {
        self.random.random_bool(chance)
    }
}
