//! The sets of links that are measured.

use rand::prelude::*;

use crate::link::Link;

/// Drivers' links, on which the goals are set.
pub fn grid() -> Vec<Link> {
    let cell = |rtt_ms| Link::new(rtt_ms, 5000);
    vec![
        cell(65).loss(0.5),
        cell(65).loss(2.0),
        cell(65).loss(7.0),
        cell(350).loss(3.5),
        cell(350).loss(7.0),
        cell(700).loss(3.5),
        cell(65).jitter(60),
        cell(65).jitter(100),
        Link::new(25, 20_000).loss(0.2),
        Link::new(100, 500).queue(2000),
    ]
}

/// Each has one more kind of trouble. The controller was tuned on these and on the grid.
pub fn rough() -> Vec<Link> {
    vec![
        Link::new(65, 5000).jitter(15),
        Link::new(90, 500).jitter(15).queue(2000),
        Link::new(80, 8000).loss(3.0).bursts(30),
        Link::new(80, 8000).swing(1500, 1500).queue(1000),
        Link::new(100, 10_000).queue(5),
        Link::new(200, 3000).loss(3.0).jitter(50),
        Link::new(600, 300).queue(3000),
        Link::new(150, 50_000),
        Link::new(300, 100).queue(5000),
    ]
}

/// Links drawn at random, which the controller was not tuned on.
pub fn held_out(seed: u64) -> Vec<Link> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut pick = |values: &[u64]| *values.choose(rng).unwrap();
    let draw = |_| {
        let rtt_ms = pick(&[15, 40, 85, 130, 240, 480]);
        let kbit = pick(&[800, 1600, 3500, 7000, 14_000, 30_000]);
        let link = Link::new(rtt_ms, kbit)
            .queue(pick(&[15, 60, 400, 1500]))
            .jitter(pick(&[0, 4, 25, 70]))
            .loss(pick(&[1, 10, 40, 90]) as f64 / 10.0)
            .bursts(pick(&[0, 0, 10, 60]));
        match pick(&[0, 0, 0, 2, 5]) {
            0 => link,
            fall => link.swing(kbit / fall, pick(&[400, 2500])),
        }
    };
    (0..16).map(draw).collect()
}

/// Bottlenecks that several uploads share.
pub fn shared() -> Vec<Link> {
    vec![
        Link::new(65, 5000),
        Link::new(65, 5000).queue(30),
        Link::new(65, 5000).queue(1000),
        Link::new(65, 5000).loss(0.5).jitter(15),
        Link::new(350, 5000),
        Link::new(25, 20_000),
        Link::new(100, 500).queue(2000),
    ]
}
