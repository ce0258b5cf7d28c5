use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// A watcher, and a balancer that answers at once.
struct Rig {
    watcher: Watcher,
    post: Post,
    now: Time,
    /// `None` for a balancer that knows no watches.
    place: Option<Place>,
    pace: Pace,
    watches: Vec<Time>,
    pings: Vec<Time>,
}

fn place(port: u16) -> Place {
    let address = homing_route::Endpoint::from_v4(1, port);
    Place::of(&address, &address)
}

impl Rig {
    fn new(watching: Watching) -> Self {
        let mut rig = Self {
            watcher: Watcher {
                watching,
                ..Watcher::default()
            },
            post: Post {
                port: 1,
                network: 1,
                id: [16; _],
                token: [1; _],
                is_hushed: false,
                is_unmetered: false,
                ask_by: Time::NEVER,
                awaits_answer: false,
            },
            now: Time::ZERO + ms(1000),
            place: Some(place(1)),
            pace: Pace::default(),
            watches: Vec::new(),
            pings: Vec::new(),
        };
        rig.send();
        rig
    }

    fn send(&mut self) {
        self.watcher.on_sent(self.now, self.post.port);
    }

    fn wait(&mut self, time: Duration) {
        let end = self.now + time;
        while self.watcher.deadline(&self.post) < end {
            self.now = self.now.max(self.watcher.deadline(&self.post));
            match self.watcher.poll(self.now, Some(&self.post)).unwrap() {
                Step::Ping => self.pings.push(self.now),
                Step::Watch(bytes) => {
                    self.watches.push(self.now);
                    let (watch, token) = (watch::Watch::read(&bytes).unwrap(), self.post.token);
                    if let Some(place) = self.place.filter(|&it| {
                        watch.asks || watch.pace != self.pace || !watch.proves(&token, it)
                    }) {
                        let nonce = watch.nonce;
                        let word = Word {
                            nonce,
                            place,
                            pace: self.pace,
                        }
                        .to_bytes(&token);
                        assert!(self.watcher.on_word(self.now, &self.post, &word).is_some());
                        assert_eq!(self.watcher.on_word(self.now, &self.post, &word), None);
                    }
                }
            }
        }
        self.now = end;
    }
}

#[test]
fn a_place_is_learnt_for_nothing_and_a_new_one_draws_one_ping() {
    let mut rig = Rig::new(Watching::Always);
    rig.wait(ms(4100));
    assert_eq!((rig.watches.len(), rig.pings.len()), (6, 0));
    rig.place = Some(place(2));
    rig.wait(ms(60_000));
    assert_eq!(rig.pings, [Time::ZERO + ms(5800)]);
}

#[test]
fn a_balancer_that_knows_no_watches_gets_one_a_minute() {
    let mut rig = Rig::new(Watching::Always);
    rig.place = None;
    for _ in 0..60 {
        rig.wait(ms(10_000));
        rig.send();
    }
    assert!(rig.watches.len() <= 13 && rig.pings.is_empty());
    rig.place = Some(place(1));
    rig.wait(ms(61_000));
    rig.send();
    rig.wait(ms(8100));
    assert!(rig.watches.len() > 20);
}

#[test]
fn a_word_slows_watches_and_another_quickens_them() {
    let mut rig = Rig::new(Watching::Always);
    for (steps, counts) in [(2, 53..=160), (10, 3..=10), (0, 160..=160)] {
        rig.pace = Pace::default().slower(steps);
        rig.wait(50 * PERIOD);
        rig.watches.clear();
        rig.wait(160 * PERIOD);
        assert!(counts.contains(&rig.watches.len()) && rig.pings.is_empty());
    }
}

#[test]
fn phones_that_are_slowed_together_do_not_come_back_together() {
    let mut by_second = [0; 60];
    for phone in 0..=255 {
        let mut rig = Rig::new(Watching::Always);
        (rig.post.token, rig.pace) = ([phone; _], Pace::SLOWEST);
        rig.wait(ms(50_000));
        by_second[(rig.watches[1] - rig.watches[0]).as_secs() as usize] += 1;
    }
    assert!(by_second.iter().all(|it| *it < 25), "{by_second:?}");
}

#[test]
fn watches_that_are_lost_after_a_rebinding_are_made_good_soon() {
    let mut rig = Rig::new(Watching::Always);
    rig.wait(ms(2000));
    rig.watcher.on_rebound(rig.now, 1);
    rig.place = None;
    rig.wait(ms(40_000));
    rig.place = Some(place(2));
    rig.wait(ms(6000));
    assert_eq!(rig.pings.len(), 1);
}

#[test]
fn a_phone_that_is_told_not_to_sends_none() {
    let mut never = Rig::new(Watching::Never);
    let mut hushed = Rig::new(Watching::Always);
    hushed.post.is_hushed = true;
    for rig in [&mut never, &mut hushed] {
        rig.wait(ms(60_000));
        assert!(rig.watches.is_empty());
    }
}

#[test]
fn only_a_later_watchs_doubt_draws_a_ping() {
    let mut rig = Rig::new(Watching::Always);
    for (wait, is_heeded) in [(0, false), (10, false), (5000, false), (800, true)] {
        rig.wait(ms(wait));
        assert_eq!(rig.watcher.on_doubt(rig.now, || u16::MAX), is_heeded);
    }
    let due = rig.now + PERIOD;
    rig.wait(ms(5000));
    assert_eq!(rig.pings, [due]);
}

#[test]
fn watches_never_keep_a_radio_awake_for_more_than_their_share() {
    let tail = ms(10_000);
    let awake = |mut times: Vec<Time>| {
        times.sort();
        let gaps = times.windows(2).map(|it| tail.min(it[1] - it[0]));
        gaps.sum::<Duration>()
    };
    for seed in 0..300 {
        let (mut rng, mut rig) = (SmallRng::seed_from_u64(seed), Rig::new(Watching::WhenCheap));
        let longest = rng.random_range(1000..40_000);
        let shortest = if seed % 2 == 0 { 1 } else { longest };
        let mut real = vec![rig.now];
        for _ in 0..200 {
            rig.wait(ms(rng.random_range(shortest..=longest)));
            rig.send();
            real.push(rig.now);
        }
        // Each gap may end with most of a period.
        let periods = (rig.now - real[0]).div_duration_f32(PERIOD) as usize;
        assert!(longest > 10_000 || rig.watches.len() + 200 >= periods);
        let (bare, all) = (awake(real.clone()), awake([real, rig.watches].concat()));
        assert!(all <= bare + bare / 40 + tail, "seed {seed}");
    }
}

#[test]
fn a_path_whose_second_port_dies_under_its_watches_gets_no_more_for_a_while() {
    let mut rig = Rig::new(Watching::Always);
    for (port, pings) in [(1 << 24 | 1, 0), (2 << 24 | 1, 1)] {
        rig.wait(ms(2000));
        rig.place = None;
        rig.wait(ms(2000));
        assert_eq!(rig.pings.len(), pings);
        (rig.post.port, rig.place) = (port, Some(place(2)));
        rig.send();
    }
    // Its third port dies too.
    for (seconds, port) in [(60, 3 << 24 | 1), (600, 4 << 24 | 1)] {
        rig.watches.clear();
        rig.wait(ms(1000 * seconds - 3000));
        rig.send();
        rig.wait(ms(4000));
        assert!(rig.watches.is_empty());
        rig.send();
        rig.wait(ms(2000));
        assert_eq!(rig.watches.len(), 3);
        rig.place = None;
        rig.wait(ms(2000));
        (rig.post.port, rig.place) = (port, Some(place(2)));
        rig.send();
    }
}

#[test]
fn a_timer_that_slept_does_not_wake_the_radio() {
    let mut rig = Rig::new(Watching::WhenCheap);
    rig.wait(ms(100));
    assert_eq!(
        rig.watcher.poll(rig.now + ms(15_000), Some(&rig.post)),
        None
    );
    assert_eq!(rig.watcher.deadline(&rig.post), Time::NEVER);
}

#[test]
fn three_silences_in_a_row_that_end_at_new_addresses_shorten_the_keep_alive_for_a_while() {
    let mut rig = Rig::new(Watching::Never);
    let pings_in = |rig: &mut Rig, rebinds| {
        rig.wait(ms(20_000));
        rig.send();
        if rebinds {
            rig.watcher.on_rebound(rig.now + ms(100), 1);
        }
        std::mem::take(&mut rig.pings).len()
    };
    for rebinds in [true, true, false, true, true, true] {
        assert_eq!(pings_in(&mut rig, rebinds), 0);
    }
    let later = [(); 9].map(|()| pings_in(&mut rig, false));
    assert_eq!(later, [2, 2, 2, 2, 2, 2, 1, 0, 0]);
}
