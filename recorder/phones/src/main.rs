//! `recorder-phones KIND FIRST COUNT FLEET_DIR DISK_DIR` runs phones on the public client libraries. It takes cues on
//! standard input, and writes what each phone sent and got back as JSON lines, unbuffered. It judges nothing.

mod courier;
mod items;
mod peek;
mod probers;
mod relay;
mod roaming;
mod socket;

use std::io::Write;
use std::path::PathBuf;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use aws_lc_rs::digest::{SHA256, digest};
use homing::rustls::pki_types::{CertificateDer, pem::PemObject};
use homing_courier::TokenKey;
use nix::time::{ClockId, clock_gettime};
use tokio::sync::watch;

const NAME: &str = "localhost";
/// These have a slow uplink, and queue items.
const SLOW_PHONES: std::ops::Range<u32> = 2080..2100;
static QUIET: AtomicBool = AtomicBool::new(false);
static PARKED: AtomicBool = AtomicBool::new(false);
/// A storm then kills each active network with no word to its phone.
static FADING: AtomicBool = AtomicBool::new(false);
static RUN: LazyLock<u32> = LazyLock::new(|| (now() * 10.0) as u32);

#[macro_export]
macro_rules! log {
    ($kind:expr, $($rest:tt)*) => { $crate::write(serde_json::json!({"e": $kind, "t": $crate::now(), $($rest)*})) };
}

fn write(line: serde_json::Value) {
    std::io::stdout()
        .lock()
        .write_all(format!("{line}\n").as_bytes())
        .unwrap();
}

fn now() -> f64 {
    Duration::from(clock_gettime(ClockId::CLOCK_MONOTONIC).unwrap()).as_micros() as f64 / 1e6
}

fn sha(bytes: &[u8]) -> String {
    hex::encode(&digest(&SHA256, bytes).as_ref()[..8])
}

async fn sleep(seconds: f64) {
    tokio::time::sleep(Duration::from_secs_f64(seconds.max(0.0))).await;
}

async fn about(seconds: f64) {
    sleep(2.0 * seconds * fastrand::f64()).await;
}

/// Most phones are 60 ms away, and a few 300.
fn rtt(phone: u32) -> f64 {
    if phone % 31 == 30 { 0.300 } else { 0.060 }
}

struct World {
    kind: String,
    root: CertificateDer<'static>,
    fleet: PathBuf,
    disk: PathBuf,
    burst: watch::Sender<()>,
    storm: watch::Sender<()>,
}

#[derive(Clone, Copy)]
struct Phone {
    world: &'static World,
    id: u32,
}

impl Phone {
    /// Three racers share each driver, and a twin is an uploader's second phone.
    fn driver(self) -> String {
        match self.world.kind.as_str() {
            "racer" => format!("d{}", self.id / 3 * 3),
            "twin" => format!("d{}", self.id - 1500),
            _ => format!("d{}", self.id),
        }
    }

    fn token(self, life: u64) -> String {
        let keys = TokenKey::parse_all(&std::fs::read(self.world.fleet.join("token.key")).unwrap())
            .unwrap();
        let expiry = UNIX_EPOCH.elapsed().unwrap().as_secs() + life;
        log!("token", "phone": self.id, "expiry": expiry);
        let is_member = self.driver()[1..].parse::<u32>().unwrap() % 4 < 2;
        let topic = std::env::var("TOPIC").ok().filter(|_| is_member);
        let topics = Vec::from_iter(topic.and_then(|it| it.parse().ok()));
        (keys[0].sign_with_topics(&self.driver().parse().unwrap(), expiry, &topics)).unwrap()
    }
}

fn main() {
    // A task that panics must not leave a record that looks whole.
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("{panic}");
        std::process::exit(101);
    }));
    let args: Vec<String> = std::env::args().collect();
    if args[1] == "relay" {
        return relay::run(
            &args[2],
            args[3..].iter().map(|it| it.parse().unwrap()).collect(),
        );
    }
    let (first, count, fleet): (u32, u32, _) = (
        args[2].parse().unwrap(),
        args[3].parse().unwrap(),
        PathBuf::from(&args[4]),
    );
    let root = CertificateDer::from_pem_file(fleet.join("ca.pem")).unwrap();
    let world = World {
        kind: args[1].clone(),
        root,
        fleet,
        disk: args[5].clone().into(),
        burst: watch::Sender::new(()),
        storm: watch::Sender::new(()),
    };
    let world: &'static World = Box::leak(Box::new(world));
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .enable_all()
        .build()
        .unwrap();
    log!("app", "kind": world.kind, "first": first, "count": count, "run": *RUN);
    for id in first..first + count {
        let phone = Phone { world, id };
        runtime.spawn(async move {
            about(0.5).await;
            match world.kind.as_str() {
                "prober" | "visitor" => phone.prober().await,
                "stock" => phone.stock().await,
                "uploader" => phone.uploader().await,
                "racer" => phone.racer().await,
                "twin" => std::mem::forget(phone.courier()),
                _ if SLOW_PHONES.contains(&id) => phone.item_queuer().await,
                _ => phone.queuer().await,
            }
        });
    }
    runtime.spawn(async move {
        loop {
            let before = now();
            sleep(0.01).await;
            if now() - before > 0.05 {
                log!("lag", "who": world.kind, "since": before);
            }
        }
    });
    for line in std::io::stdin().lines().map_while(Result::ok) {
        match line.as_str() {
            "burst" => world.burst.send_replace(()),
            "storm" => world.storm.send_replace(()),
            "park" => PARKED.store(true, Relaxed),
            "fade" => FADING.store(true, Relaxed),
            "roam" => PARKED.store(false, Relaxed),
            "quiet" => QUIET.store(true, Relaxed),
            _ => panic!("no cue {line}"),
        }
    }
    log!("app_ended", "kind": world.kind, "run": *RUN);
    std::process::exit(0);
}
