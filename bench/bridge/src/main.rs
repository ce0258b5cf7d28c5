//! One thread of a bridge, beside one worker of nginx's stream proxy with TLS.
//!
//! Both get the same bytes from the same clients, under AES-128-GCM. The bridge passes them on as
//! tunnel datagrams, and nginx as a TCP stream. Every byte is checked at both ends. Rates are over the
//! proxy's own CPU time, which includes the kernel's.

#[path = "../../../crates/homing-bridge/tests/bridge/clients.rs"]
mod clients;
#[path = "../../../crates/homing-bridge/tests/bridge/echo.rs"]
mod echo;
mod proxy;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::{Parser, ValueEnum};
use rustix::process::{Resource, getrlimit, setrlimit};

use crate::proxy::{Exchange, Kind, Proxy, number_after};

#[derive(Parser)]
struct Args {
    #[arg(long)]
    homing: PathBuf,
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "bridge,nginx,nginx-tuned"
    )]
    proxies: Vec<Kind>,
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "upload,download,pings,handshakes,idle"
    )]
    loads: Vec<Load>,
    #[arg(long, default_value_t = 3)]
    runs: usize,
    #[arg(long, default_value_t = 3.0)]
    seconds: f64,
    /// Idle phones on the bridge, if the limit on open files allows
    #[arg(long, default_value_t = 100_000)]
    phones: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Load {
    /// 16 phones each send 250 kB and get a receipt, over and over
    Upload,
    /// 16 phones each fetch 60 kB
    Download,
    /// 256 phones each have 100 bytes echoed
    Pings,
    /// 16 phones each connect, with no ticket, and ping
    Handshakes,
    Idle,
}

const CLIENT_THREADS: usize = 4;

fn main() -> Result<()> {
    let args = Args::parse();
    let mut files = getrlimit(Resource::Nofile);
    files.current = files.maximum;
    setrlimit(Resource::Nofile, files)?;
    for &load in &args.loads {
        let exchange = match load {
            Load::Upload => Exchange::new((208, 1200), (1, 100)),
            Load::Download => Exchange::new((1, 100), (50, 1200)),
            _ => Exchange::new((1, 100), (1, 100)),
        };
        let start = |kind| Proxy::start(kind, &args.homing, exchange.clone());
        if load == Load::Idle {
            let phones = args
                .phones
                .min(files.current.unwrap_or(u64::MAX) as usize - 200);
            for &kind in &args.proxies {
                // This process holds both of nginx's other ends, and a thread for each.
                idle(
                    &start(kind)?,
                    if kind == Kind::Bridge {
                        phones
                    } else {
                        phones.min(4000)
                    },
                )?;
            }
            continue;
        }
        let mut rates = vec![Vec::new(); args.proxies.len()];
        for _ in 0..args.runs {
            for (kind, rates) in args.proxies.iter().zip(&mut rates) {
                rates.push(rate(
                    &start(*kind)?,
                    load,
                    Duration::from_secs_f64(args.seconds),
                )?);
            }
        }
        let (scale, unit) = match load {
            Load::Upload | Load::Download => (exchange.payload() as f64 * 8e-9, "Gbit/s"),
            _ => (1e-3, "thousand a second"),
        };
        for (kind, mut rates) in args.proxies.iter().zip(rates) {
            rates.sort_by(f64::total_cmp);
            let [low, median, high] =
                [0, rates.len() / 2, rates.len() - 1].map(|it| rates[it] * scale);
            println!("{load:?}, {kind:?}: {median:.1} ({low:.1} to {high:.1}) {unit} a core");
        }
    }
    Ok(())
}

/// Exchanges for each second of the proxy's CPU time.
fn rate(proxy: &Proxy, load: Load, duration: Duration) -> Result<f64> {
    let each = if load == Load::Pings { 256 } else { 16 } / CLIENT_THREADS;
    let connect = || {
        (0..each)
            .map(|_| proxy.connect())
            .collect::<Result<Vec<_>>>()
    };
    let groups: Vec<_> = (0..CLIENT_THREADS)
        .map(|_| connect())
        .collect::<Result<_>>()?;
    let (began, cpu) = (Instant::now(), proxy.cpu()?);
    let drive = |mut phones: Vec<_>| {
        let mut done = 0;
        while began.elapsed() < duration {
            if load == Load::Handshakes {
                phones = connect()?;
            }
            phones.iter_mut().try_for_each(|it| proxy.ask(it))?;
            phones
                .iter_mut()
                .try_for_each(|it| proxy.check_answer(it))?;
            done += phones.len();
        }
        Ok(done)
    };
    let done: Result<usize> = std::thread::scope(|scope| {
        let threads = Vec::from_iter(groups.into_iter().map(|it| scope.spawn(|| drive(it))));
        threads.into_iter().map(|it| it.join().unwrap()).sum()
    });
    Ok(done? as f64 / (proxy.cpu()? - cpu).as_secs_f64())
}

fn idle(proxy: &Proxy, count: usize) -> Result<()> {
    let kernel = || number_after("Slab:", "/proc/meminfo".as_ref());
    let before = (proxy.resident_kib()?, kernel()?);
    let ping = |phone: &mut _| proxy.ask(phone).and_then(|()| proxy.check_answer(phone));
    let mut phones = Vec::new();
    for number in 1..=count {
        phones.push(proxy.connect()?);
        // All of them ping now and then, or a bridge would close them.
        let first = if number % 20_000 == 0 || number == count {
            0
        } else {
            number - 1
        };
        phones[first..].iter_mut().try_for_each(ping)?;
    }
    let (cpu, rest) = (proxy.cpu()?, Duration::from_secs(3));
    std::thread::sleep(rest);
    let each = |before: u64, after: u64| (after as f64 - before as f64) * 1.024 / count as f64;
    println!(
        "Idle, {:?}: {count} phones take {:.1} kB each and {:.2}% of a core; the kernel grew by {:.1} kB each, for all ends",
        proxy.kind,
        each(before.0, proxy.resident_kib()?),
        (proxy.cpu()? - cpu).div_duration_f64(rest) * 100.0,
        each(before.1, kernel()?),
    );
    Ok(())
}
