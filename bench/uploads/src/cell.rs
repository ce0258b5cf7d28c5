//! One size of photo on one link, over many seeds: the floor, and each sender's figures.

use rayon::prelude::*;

use crate::floor;
use crate::link::Link;
use crate::stacks::Stack;
use crate::trials::{Outcome, Trial};

pub const HEADING: &str = "| Link | Floor p50/p99, s | Sender | Cold | Used before \
    | p50 over floor: cold, used | Bytes over photo: cold, used | Datagrams there, back \
    | Echo p50/p99, ms | Echo's floor |\n|---|---|---|---|---|---|---|---|---|---|";

pub fn is_large(bytes: usize) -> bool {
    bytes > 1_000_000
}

pub struct Cell {
    pub link: Link,
    pub bytes: usize,
    pub floor: Spread,
    pub echo_floor: Spread,
    pub senders: Vec<Figures>,
}

pub struct Figures {
    pub stack: Stack,
    /// Until the receipt: cold, and on a network that was used before.
    pub times: [Spread; 2],
    /// The mean of the bytes sent over the photo's, in the same two cases.
    pub costs: [f64; 2],
    /// There and back, on a network that was used before.
    datagrams: [f64; 2],
    pub echoes: Spread,
}

impl Cell {
    pub fn measure(link: Link, bytes: usize, stacks: &[Stack], seeds: u64, down: bool) -> Self {
        let figures = |&stack| {
            let run = |warm, echoes, seeds| -> Vec<_> {
                let trial = Trial {
                    stack,
                    link,
                    bytes,
                    warm,
                    down,
                    echoes,
                };
                let seeds = (0..seeds).into_par_iter();
                seeds.map(|seed| trial.run(seed)).collect()
            };
            let runs = [false, true].map(|warm| run(warm, false, seeds));
            let mean = |runs: &[Outcome], pick: &dyn Fn(&Outcome) -> usize| {
                runs.iter().map(pick).sum::<usize>() as f64 / seeds as f64
            };
            let echoes = [false, true].map(|warm| run(warm, true, seeds.div_ceil(4)));
            Figures {
                stack,
                times: (runs.each_ref()).map(|it| Spread::of(it.iter().map(|it| it.micros))),
                costs: (runs.each_ref()).map(|it| mean(it, &|it| it.sent[0].1) / bytes as f64),
                datagrams: [0, 1].map(|side| mean(&runs[1], &|it| it.sent[side].0)),
                echoes: Spread::of(echoes.into_iter().flatten().flat_map(|it| it.echo_times)),
            }
        };
        Self {
            link,
            bytes,
            floor: Spread::of((0..seeds).map(|seed| floor::time(link, bytes, seed))),
            echo_floor: Spread::of((0..seeds).flat_map(|seed| floor::echoes(link, seed))),
            senders: stacks.iter().map(figures).collect(),
        }
    }

    pub fn sender(&self, stack: Stack) -> Option<&Figures> {
        self.senders.iter().find(|it| it.stack == stack)
    }

    pub fn print(&self) {
        for it in &self.senders {
            let [cold, warm] = it.times;
            println!(
                "| {} | {} | {:?} | {} | {} | {:.2}, {:.2} | {:.2}, {:.2} | {:.0}, {:.0} | {} | {} |",
                self.link.name(),
                self.floor.seconds(),
                it.stack,
                cold.seconds(),
                warm.seconds(),
                cold.p50 / self.floor.p50,
                warm.p50 / self.floor.p50,
                it.costs[0],
                it.costs[1],
                it.datagrams[0],
                it.datagrams[1],
                it.echoes.millis(),
                self.echo_floor.millis(),
            );
        }
    }
}

impl Figures {
    pub fn cost(&self) -> f64 {
        self.costs[0].max(self.costs[1])
    }
}

/// Prints each sender's geometric means.
pub fn print_means(cells: &[Cell]) {
    println!(
        "\n| Sender | Time over floor: cold, used | Bytes over photo (worst) | Echo p50/p99, ms |\n\
         |---|---|---|---|"
    );
    for (index, sender) in cells.iter().take(1).flat_map(|it| &it.senders).enumerate() {
        let all = || cells.iter().map(|cell| (cell, &cell.senders[index]));
        let mean = |pick: fn(&Cell, &Figures) -> f64| {
            let logs = all().map(|(cell, figures)| pick(cell, figures).ln());
            (logs.sum::<f64>() / cells.len() as f64).exp()
        };
        println!(
            "| {:?} | {:.2}, {:.2} | {:.2} ({:.2}) | {:.0}/{:.0} |",
            sender.stack,
            mean(|cell, it| it.times[0].p50 / cell.floor.p50),
            mean(|cell, it| it.times[1].p50 / cell.floor.p50),
            mean(|_, it| it.cost()),
            all().map(|(_, it)| it.cost()).fold(0.0, f64::max),
            mean(|_, it| it.echoes.p50 / 1e3),
            mean(|_, it| it.echoes.p99 / 1e3),
        );
    }
}

/// Percentiles of some times, in microseconds.
#[derive(Clone, Copy)]
pub struct Spread {
    pub p50: f64,
    pub p99: f64,
}

impl Spread {
    fn of(times: impl Iterator<Item = u64>) -> Self {
        let mut times: Vec<_> = times.collect();
        times.sort_unstable();
        let at = |percent: usize| match times.get((times.len() * percent).div_ceil(100).max(1) - 1)
        {
            None => f64::NAN,
            Some(&u64::MAX) => f64::INFINITY,
            Some(&time) => time as f64,
        };
        Self {
            p50: at(50),
            p99: at(99),
        }
    }

    fn millis(&self) -> String {
        format!("{:.0}/{:.0}", self.p50 / 1e3, self.p99 / 1e3)
    }

    fn seconds(&self) -> String {
        format!("{:.2}/{:.2}", self.p50 / 1e6, self.p99 / 1e6)
    }
}
