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

/// Links that are narrow, are policed, reorder deeply or have just grown longer.
pub fn odd() -> Vec<Link> {
    vec![
        Link::new(60, 5000).after_rtt(20),
        Link::new(60, 5000).jitter(5).after_rtt(20),
        Link::new(45, 5000).jitter(2).loss(0.5).after_rtt(25),
        Link::new(150, 20_000).after_rtt(30),
        Link::new(400, 2000).jitter(15).after_rtt(60),
        Link::new(40, 20_000).hold(50, 50),
        Link::new(40, 5000).hold(5, 100),
        Link::new(80, 3000).loss(15.0),
        Link::new(40, 8000).loss(25.0),
        Link::new(80, 3000).loss(15.0).queue(10),
        Link::new(30, 32).queue(3000),
        Link::new(2, 64).queue(2000),
        Link::new(30, 128).queue(1000),
        Link::new(60, 200).queue(1000),
        Link::new(2, 64).policer(1500),
        Link::new(30, 64).policer(8000),
        Link::new(60, 128).policer(3000),
        Link::new(30, 1000).policer(8000),
        Link::new(80, 2000).policer(100_000),
    ]
}

/// The same troubles at random, which the controller was not tuned on.
pub fn odd_held_out(seed: u64) -> Vec<Link> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut pick = |values: &[u64]| *values.choose(rng).unwrap();
    let draw = |index| {
        let rtt_ms = pick(&[5, 20, 45, 90, 180]);
        let (narrow, wide) = (pick(&[48, 80, 110, 160, 250]), pick(&[1500, 8000, 25_000]));
        let link = match index % 4 {
            0 => Link::new(rtt_ms * pick(&[2, 3, 6]), wide).after_rtt(rtt_ms),
            1 => Link::new(rtt_ms, wide).hold(pick(&[2, 20, 60]), pick(&[15, 40, 120])),
            2 => Link::new(rtt_ms, narrow).queue(pick(&[600, 1500, 4000])),
            _ => Link::new(rtt_ms, narrow).policer(pick(&[2000, 5000, 20_000])),
        };
        link.jitter(pick(&[0, 0, 3, 20]))
            .loss(pick(&[0, 0, 5, 20]) as f64 / 10.0)
    };
    (0..24).map(draw).collect()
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
