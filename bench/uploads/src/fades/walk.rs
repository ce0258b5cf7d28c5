//! One phone's session while its Wi-Fi fails, on a virtual clock in microseconds.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use rand::prelude::*;

use super::ends::{Roamer, WIFI, network_of};
use crate::flow::Pipe;
use crate::link::{Lane, Link};

const SECOND: u64 = 1_000_000;
/// The trouble begins within 20 s of this, so that it meets every timer at every point.
const CALM: u64 = 20 * SECOND;
const HEADERS: u64 = 28;
/// What a NAT adds to each port once it has rebound.
const REBOUND: u16 = 10_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Trouble {
    /// Over 5 to 20 s, Wi-Fi falls to 100 kbit/s, 50% loss and 300 ms of jitter, and dies. The system says so 10 s later.
    Fade,
    /// The same until 490 kbit/s and 25% loss, where it stays.
    Edge,
    /// Wi-Fi dies at once, and the system never says so.
    Death,
    /// Wi-Fi's NAT forgets a phone that sends no pings.
    Rebind,
}

/// The waits of updates, pings and photos, and the bytes on each network in 15 s of calm.
pub struct Outcome {
    pub waits: [Vec<u64>; 3],
    pub calm_bytes: [u64; 2],
}

pub const CALM_SECONDS: u64 = 15;

/// Messages of one length that go one way on one stream.
struct Messages {
    len: usize,
    /// When each that has not arrived is sent.
    due: VecDeque<u64>,
    pipe: Pipe,
    waits: Vec<u64>,
}

impl Messages {
    fn new(len: usize, due: impl IntoIterator<Item = u64>) -> Self {
        Self {
            len,
            due: due.into_iter().collect(),
            pipe: Pipe::default(),
            waits: Vec::new(),
        }
    }

    fn carry(&mut self, now: u64, stream: u64, [from, to]: [&mut Box<dyn Roamer>; 2]) {
        let count = self.waits.len() + self.due.partition_point(|at| *at <= now);
        if let Some((from, to)) = from.streams().zip(to.streams()) {
            self.pipe.write(from, stream, count * self.len);
            self.pipe.read(to, stream);
        }
        let arrived = self
            .due
            .drain(..self.pipe.read / self.len - self.waits.len());
        self.waits.extend(arrived.map(|sent| now - sent));
    }
}

/// The courier's traffic. A photo is timed until its last byte has arrived.
struct App {
    /// Updates, pings and the photo.
    traffic: [Messages; 3],
    talk: Option<u64>,
    upload: Option<u64>,
}

impl App {
    fn work(&mut self, now: u64, [phone, server]: &mut [Box<dyn Roamer>; 2]) -> Option<()> {
        let [updates, pings, photo] = &mut self.traffic;
        let streams = phone.streams()?;
        let mut open = |is_photo: bool, pipe: &mut Pipe| {
            let stream = streams.open();
            streams.classify(stream, is_photo);
            pipe.write(streams, stream, 1);
            stream
        };
        let talk = *self
            .talk
            .get_or_insert_with(|| open(false, &mut pings.pipe));
        if photo.due.front().is_some_and(|at| *at <= now) {
            self.upload
                .get_or_insert_with(|| open(true, &mut photo.pipe));
        }
        let streams = server.streams()?;
        while let Some(stream) = streams.accept() {
            streams.classify(stream, stream != talk);
        }
        pings.carry(now, talk, [phone, server]);
        if pings.pipe.read > 0 {
            updates.carry(now, talk, [server, phone]);
        }
        photo.carry(now, self.upload?, [phone, server]);
        Some(())
    }
}

/// Wi-Fi when its fade has gone this far, from 0 to 1.
fn faded(wifi: Link, depth: f64) -> Link {
    let kbit = (wifi.kbit as f64 * 0.005f64.powf(depth)) as u64;
    let link = Link { kbit, ..wifi }.queue(1000);
    let link = link.jitter(wifi.jitter_ms + (300.0 * depth * depth) as u64);
    link.loss(wifi.loss_percent + 50.0 * depth * depth)
}

pub fn walk(trouble: Trouble, mut ends: [Box<dyn Roamer>; 2], seed: u64) -> Outcome {
    let mut rng = StdRng::seed_from_u64(seed);
    let wifi = Link::new(rng.random_range(15..=35), 20_000)
        .jitter(5)
        .loss(0.2);
    let cell = Link::new(rng.random_range(40..=90), 5000)
        .jitter(15)
        .loss(0.5);
    let mut lanes = [Lane::pair(wifi, 2 * seed), Lane::pair(cell, 2 * seed + 1)];
    let begins = CALM + rng.random_range(0..20 * SECOND);
    let length = rng.random_range(5 * SECOND..20 * SECOND);
    let mut notice = (trouble == Trouble::Fade).then_some(begins + length + 10 * SECOND);
    let mut every = |period: u64| {
        let first = 5 * SECOND + rng.random_range(0..period);
        (first..begins + length + 10 * SECOND).step_by(period as usize)
    };
    let updates = Messages::new(1000, every(6 * SECOND));
    let pings = every(10 * SECOND).filter(|_| trouble != Trouble::Rebind);
    let pings = Messages::new(200, [SECOND].into_iter().chain(pings));
    let photo = match trouble {
        Trouble::Fade => Messages::new(250_000, [begins + rng.random_range(0..length)]),
        Trouble::Edge => Messages::new(2_500_000, [begins + length]),
        _ => Messages::new(1, []),
    };
    let traffic = [updates, pings, photo];
    let early = traffic
        .each_ref()
        .map(|it| it.due.partition_point(|at| *at < begins));
    let mut app = App {
        traffic,
        talk: None,
        upload: None,
    };

    let mut flying = BTreeMap::<(u64, u64), (usize, SocketAddr, Vec<u8>)>::new();
    let (mut now, mut sent, mut calm_bytes) = (0, 0, [0; 2]);
    let limit = begins + 150 * SECOND;
    while now < limit && app.traffic.iter().any(|it| !it.due.is_empty()) {
        let depth = (now as f64 - begins as f64) / length as f64;
        let link = match trouble {
            _ if depth < 0.0 => wifi,
            Trouble::Rebind => wifi,
            Trouble::Edge => faded(wifi, depth.min(0.7)),
            Trouble::Fade if depth < 1.0 => faded(wifi, depth),
            Trouble::Fade | Trouble::Death => wifi.loss(100.0),
        };
        lanes[WIFI].iter_mut().for_each(|lane| lane.link = link);
        let has_rebound = trouble == Trouble::Rebind && now >= begins;
        let shift =
            |phone: SocketAddr| REBOUND * u16::from(has_rebound && network_of(phone.ip()) == WIFI);
        if notice.take_if(|at| *at <= now).is_some() {
            ends[0].wifi_is_gone(now);
        }
        while let Some(arrival) = flying.first_entry().filter(|it| it.key().0 <= now) {
            let (side, mut phone, mut datagram) = arrival.remove();
            match (side, phone.port().checked_sub(shift(phone))) {
                (0, Some(port)) => phone.set_port(port),
                (0, None) => continue,
                _ => phone.set_port(phone.port() + shift(phone)),
            }
            ends[side].receive(now, phone, &mut datagram);
        }
        // Sending makes room for more writes.
        let mut before = None;
        while before.replace(sent) != Some(sent) {
            ends.iter_mut().for_each(|end| end.tick(now));
            app.work(now, &mut ends);
            for (side, end) in ends.iter_mut().enumerate() {
                while let Some((phone, datagram)) = end.transmit(now) {
                    let network = network_of(phone.ip());
                    sent += 1;
                    if (CALM - CALM_SECONDS * SECOND..CALM).contains(&now) {
                        calm_bytes[network] += datagram.len() as u64 + HEADERS;
                    }
                    if let Some(at) = lanes[network][side].carry(now, datagram.len()) {
                        flying.insert((at, sent), (1 - side, phone, datagram));
                    }
                }
            }
        }
        let messages = app.traffic.iter().flat_map(|it| &it.due).copied();
        let timers = ends.iter_mut().filter_map(|end| end.deadline());
        let next = (timers.chain(messages.filter(|at| *at > now)).chain(notice))
            .chain(flying.keys().next().map(|key| key.0));
        now = next.fold(limit, u64::min).max(now + 1);
    }
    // What never came has waited until the end.
    let waits = std::array::from_fn(|kind| {
        let Messages { waits, due, .. } = &app.traffic[kind];
        let all = waits.iter().copied().chain(due.iter().map(|at| limit - at));
        all.skip(early[kind]).collect()
    });
    Outcome { waits, calm_bytes }
}
