//! Many phones of the public client on one thread, and their dispatcher. `run.py` starts it.
//!
//! Each line of its input gives the milliseconds between a driver's updates, or 0 for none. Each second it prints a line
//! of JSON, with what has happened since the last line, and under `owed_` what is still waited for.

mod dispatch;
mod phones;
mod record;

use std::cell::{Cell, RefCell};
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use clap::Parser;
use tokio::task::{LocalSet, spawn_local};
use tokio::time::{Instant, interval, sleep_until};

use self::dispatch::{Dispatch, Kind, Manner};
use self::record::Record;

/// The time over which the phones first dial.
const RAMP: Duration = Duration::from_secs(10);
/// The first number of the drivers who have no phone.
const ABSENT: u64 = 10_000_000;

#[derive(Parser)]
struct Options {
    /// The folder that `homing init` wrote.
    #[arg(long)]
    fleet: PathBuf,
    #[arg(long)]
    public: String,
    #[arg(long)]
    nats: String,
    /// The number of its first driver.
    #[arg(long)]
    first: u64,
    #[arg(long)]
    phones: u64,
    #[arg(long)]
    absent: u64,
    #[arg(long)]
    updates: Kind,
    #[arg(long)]
    update_bytes: usize,
    #[arg(long)]
    dispatcher: Manner,
}

struct Crowd {
    options: Options,
    began: Instant,
    update_ms: Cell<u64>,
    record: RefCell<Record>,
}

impl Crowd {
    fn now_ms(&self) -> u64 {
        self.began.elapsed().as_millis() as u64
    }

    /// Waits for the next time in each period that is this phase's.
    async fn turn(&self, period_ms: u64, phase: u64) {
        let now_ms = self.now_ms();
        let due_ms = now_ms + period_ms - (now_ms + phase) % period_ms;
        sleep_until(self.began + Duration::from_millis(due_ms)).await;
    }

    async fn start(self: Rc<Self>, dispatch: Rc<Dispatch>) -> anyhow::Result<()> {
        let Options { first, phones, .. } = self.options;
        self.record.borrow_mut().add("owed_sessions", phones as i64);
        for driver in (0..self.options.absent).map(|it| ABSENT + first + it) {
            spawn_local(dispatch.clone().push(driver));
        }
        for number in 0..phones {
            sleep_until(self.began + RAMP * number as u32 / phones as u32).await;
            phones::start(&self, first + number)?;
            spawn_local(dispatch.clone().push(first + number));
        }
        std::future::pending().await
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let crowd = Rc::new(Crowd {
        options: Options::parse(),
        began: Instant::now(),
        update_ms: Cell::new(0),
        record: RefCell::default(),
    });
    let dispatch = Rc::new(Dispatch::connect(crowd.clone()).await?);
    let (sender, mut lines) = tokio::sync::mpsc::unbounded_channel();
    std::thread::spawn(move || std::io::stdin().lines().try_for_each(|it| sender.send(it)));
    let obey = async {
        let mut seconds = interval(Duration::from_secs(1));
        loop {
            tokio::select! {
                line = lines.recv() => match line {
                    Some(line) => crowd.update_ms.set(line?.parse()?),
                    None => return Ok(()),
                },
                _ = seconds.tick() => println!("{}", crowd.record.borrow_mut().take_line()),
            }
        }
    };
    let both = async {
        tokio::select! {
            end = obey => end,
            end = crowd.clone().start(dispatch) => end,
        }
    };
    LocalSet::new().run_until(both).await
}
