//! Times one HTTP service through each gateway and directly, with every byte checked.

mod client;
mod delay;
mod front;
mod service;

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::{Parser, ValueEnum};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::task::JoinSet;

use self::client::{Client, Dialer};
use self::front::{Front, Route};

const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Parser)]
struct Args {
    /// A release build of the binary
    #[arg(long, default_value = "target/release/homing")]
    homing: PathBuf,
    /// Caddy, for the route of that name
    #[arg(long, default_value = "caddy")]
    caddy: PathBuf,
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "direct,tcp,connect,named-tcp,named-http,named-http2,http3"
    )]
    routes: Vec<Route>,
    #[arg(long, value_delimiter = ',', default_value = "1,5000")]
    sessions: Vec<usize>,
    #[arg(long, value_delimiter = ',', default_value = "small,download,upload")]
    jobs: Vec<Job>,
    /// Requests at once, when there are at least as many sessions
    #[arg(long, default_value_t = 128)]
    in_flight: usize,
    /// Is added on the routes whose client speaks QUIC: all but direct and connect
    #[arg(long, default_value_t = 0)]
    round_trip_ms: u64,
    /// For each row
    #[arg(long, default_value_t = 3)]
    seconds: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Job {
    /// GET 100 to 2,000 bytes
    Small,
    /// GET 0.2 to 2 MB
    Download,
    /// PUT 0.2 to 2 MB
    Upload,
    /// GET 10 to 20 MB
    LargeDownload,
    /// PUT 10 to 20 MB
    LargeUpload,
}

impl Job {
    fn sizes(self) -> std::ops::Range<usize> {
        match self {
            Self::Small => 100..2_000,
            Self::Download | Self::Upload => 200_000..2_000_000,
            Self::LargeDownload | Self::LargeUpload => 10_000_000..20_000_000,
        }
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let args = Args::parse();
    let (_, most) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, most, most)?;
    let service = service::start()?;

    println!(
        "| Job | Sessions | Route | Requests/s | MB/s | p50 ms | p99 ms | Gateway CPU µs/request | Gateway MB |"
    );
    println!("|---|--:|---|--:|--:|--:|--:|--:|--:|");
    for &job in &args.jobs {
        for &sessions in &args.sessions {
            // `homing connect` has one session.
            for &route in args
                .routes
                .iter()
                .filter(|&&route| route != Route::Connect || sessions == 1)
            {
                let front = Front::start(route, service, &args)?;
                let row = format!("| {job:?} | {sessions} | {route:?} |");
                let figures = measure(&front, job, sessions, &args).await;
                println!("{row} {} |", figures.context(row.clone())?);
            }
        }
    }
    Ok(())
}

async fn measure(front: &Front, job: Job, sessions: usize, args: &Args) -> Result<String> {
    let round_trip = Duration::from_millis(args.round_trip_ms);
    let idle = Arc::new(Mutex::new(open(front, sessions, round_trip).await?));
    let (began, cpu_before) = (Instant::now(), front.cpu()?);
    let until = began + Duration::from_secs(args.seconds);
    let workers: JoinSet<_> = (0..sessions.min(args.in_flight))
        .map(|seed| work(idle.clone(), job, seed as u64, until))
        .collect();
    let mut samples = workers
        .join_all()
        .await
        .into_iter()
        .collect::<Result<Vec<_>>>()?
        .concat();
    let (elapsed, cpu) = (began.elapsed().as_secs_f64(), front.cpu()? - cpu_before);

    samples.sort_unstable();
    let count = samples.len() as f64;
    let bytes: usize = samples.iter().map(|(_, bytes)| bytes).sum();
    let percentile_ms = |share: f64| samples[(count * share) as usize].0.as_secs_f64() * 1e3;
    Ok(format!(
        "{:.1} | {:.1} | {:.2} | {:.2} | {:.0} | {}",
        count / elapsed,
        bytes as f64 / elapsed / 1e6,
        percentile_ms(0.5),
        percentile_ms(0.99),
        cpu.as_secs_f64() * 1e6 / count,
        front.peak_bytes()? / 1_000_000,
    ))
}

/// Each session has made one request when this returns.
async fn open(front: &Front, sessions: usize, round_trip: Duration) -> Result<Vec<Client>> {
    let mut clients = Vec::new();
    while clients.len() < sessions {
        let dialer = Dialer::new(front, round_trip)?;
        let open_one = |dialer: Dialer| async move {
            let mut client = dialer.dial().await?;
            client.request(Job::Small, 0..100).await?;
            anyhow::Ok(client)
        };
        let count = (sessions - clients.len()).min(50);
        let batch: JoinSet<_> = (0..count).map(|_| open_one(dialer.clone())).collect();
        for client in tokio::time::timeout(PATIENCE, batch.join_all()).await? {
            clients.push(client?);
        }
    }
    Ok(clients)
}

/// Makes one request after another, each on an idle session drawn at random.
async fn work(
    idle: Arc<Mutex<Vec<Client>>>,
    job: Job,
    seed: u64,
    until: Instant,
) -> Result<Vec<(Duration, usize)>> {
    let (mut random, mut samples) = (fastrand::Rng::with_seed(seed), Vec::new());
    while Instant::now() < until {
        let mut client = {
            let mut idle = idle.lock().unwrap();
            let index = random.usize(..idle.len());
            idle.swap_remove(index)
        };
        let size = random.usize(job.sizes());
        let start = random.usize(..(2 * job.sizes().end).max(4_000_000) - size);
        let began = Instant::now();
        tokio::time::timeout(PATIENCE, client.request(job, start..start + size)).await??;
        samples.push((began.elapsed(), size));
        idle.lock().unwrap().push(client);
    }
    Ok(samples)
}
