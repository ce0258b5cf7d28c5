//! The audit's phones that use Homing's own client. Run in a record's folder, it prints what they
//! do and see as JSON lines, and winds them down when its standard input closes. The phones that
//! come in many copies run in a process of their own, which is given the argument `throng`.

mod apps;
mod driver;
mod moves;
mod throng;

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use homing::Client;
use rustls_pki_types::{CertificateDer, pem::PemObject};
use serde_json::{Value, json};
use tokio::{io::AsyncReadExt, sync::Notify, task::JoinSet, time::sleep};

static STOPPING: AtomicBool = AtomicBool::new(false);

/// One entry of `phones.json`; `record/plan.py` describes the fields.
#[derive(Clone, serde::Deserialize)]
struct Plan {
    number: u8,
    own: bool,
    app: String,
    moves: String,
    lazy: bool,
    listens: bool,
    bulk: usize,
    released: bool,
    lifetime: f64,
    interval: f64,
    driver: String,
    copies: usize,
    cue: String,
}

struct Phone {
    plan: Plan,
    client: Client,
    moved: Notify,
}

impl Phone {
    fn new(plan: Plan, fleet: &str) -> Result<Self> {
        let alpn: &[u8] = match plan.app.as_str() {
            "echo" | "hoard" => b"homing/tcp",
            _ => b"homing/courier",
        };
        let roots = [CertificateDer::from_pem_file("fleet/ca.pem")?];
        let config = homing::tls::client_config(fleet.parse()?, "localhost", roots, alpn)?;
        Ok(Self {
            plan,
            client: Client::without_path(config)?,
            moved: Notify::new(),
        })
    }

    /// A photo or a message of under `usual` bytes, unless the plan asks for larger ones.
    fn payload(&self, usual: usize) -> Vec<u8> {
        apps::random_bytes(fastrand::usize(1..usual.max(self.plan.bulk)))
    }

    fn note(&self, kind: &str, mut event: Value) {
        event["phone"] = self.plan.number.into();
        note(kind, event);
    }
}

fn now() -> f64 {
    let since_epoch = SystemTime::UNIX_EPOCH.elapsed();
    since_epoch.expect("a clock after 1970").as_secs_f64()
}

fn note(kind: &str, mut event: Value) {
    event["t"] = now().into();
    event["kind"] = kind.into();
    println!("{event}");
}

fn stopping() -> bool {
    STOPPING.load(Ordering::Relaxed)
}

async fn note_lateness() {
    loop {
        let due = now() + 0.01;
        sleep(Duration::from_millis(10)).await;
        if now() - due > 0.01 {
            note("late", json!({"who": "own phones", "by": now() - due}));
        }
    }
}

async fn run(plan: Plan) -> Result<()> {
    if plan.copies > 0 {
        return throng::run(plan).await;
    }
    let phone = Phone::new(plan, "127.0.0.2:443")?;
    let app = async {
        match phone.plan.app.as_str() {
            "photos" => apps::photos(&phone).await,
            "driver" => driver::work(&phone).await,
            "hoard" => apps::hoard(&phone).await,
            _ => apps::echo(&phone).await,
        }
    };
    tokio::select! {
        biased;
        outcome = moves::roam(&phone) => outcome?,
        outcome = app => outcome?,
    }
    phone.note("done", json!({}));
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let plans: Vec<Plan> = serde_json::from_slice(&std::fs::read("phones.json")?)?;
    let throng = std::env::args().any(|argument| argument == "throng");
    let ours = |plan: &Plan| {
        plan.own && !plan.released && plan.app != "library" && (plan.copies > 0) == throng
    };
    let mut phones: JoinSet<_> = plans.into_iter().filter(ours).map(run).collect();
    if !throng {
        tokio::spawn(note_lateness());
    }
    tokio::spawn(async {
        let _ = tokio::io::stdin().read_u8().await;
        STOPPING.store(true, Ordering::Relaxed);
    });
    while let Some(outcome) = phones.join_next().await {
        outcome??;
    }
    Ok(())
}
