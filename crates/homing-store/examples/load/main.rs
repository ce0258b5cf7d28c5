//! Makes photos and sends them through a fleet or straight to a store, or reads them back.
//! The fault test in `e2e/` and the benchmark in `bench/store` run it.

mod bare;
mod greedy;
mod phones;
mod pings;

use std::sync::LazyLock;

use bytes::Bytes;
use clap::Parser;

#[derive(Parser)]
enum Command {
    /// Upload through a fleet, and print DRIVER DELIVERY VARIANT OUTCOME for each photo
    Phones(phones::Args),
    /// Ping through a fleet, as many drivers
    Pings(pings::Args),
    /// Time one driver's photos while another floods the fleet with tiny ones
    Greedy(greedy::Args),
    /// Write with object_store alone, and print a line for each photo
    Write(bare::WriteArgs),
    /// Read each photo named on standard input with object_store alone, and print which variant it is
    Read(bare::Store),
}

#[tokio::main(worker_threads = 8)]
async fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Phones(args) => phones::run(args).await,
        Command::Pings(args) => pings::run(args).await,
        Command::Greedy(args) => greedy::run(args).await,
        Command::Write(args) => bare::write(args).await,
        Command::Read(store) => bare::read(store).await,
    }
}

/// 100 to 400 kB that follow from the arguments. No two photos are the same, or a store could keep one.
fn photo(driver: &str, delivery: &str, variant: u8) -> Bytes {
    static NOISE: LazyLock<Vec<u8>> = LazyLock::new(|| {
        let mut rng = fastrand::Rng::with_seed(1);
        std::iter::repeat_with(|| rng.u8(..))
            .take(400_000)
            .collect()
    });
    let title = format!("{driver} {delivery} {variant}\n");
    let seed = (title.bytes()).fold(0, |seed: u64, byte| {
        seed.wrapping_mul(131) ^ u64::from(byte)
    });
    let size = fastrand::Rng::with_seed(seed).usize(100_000..400_000);
    [title.as_bytes(), &NOISE[..size]].concat().into()
}
