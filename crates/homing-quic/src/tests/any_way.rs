//! Whenever one way to the fleet works, data flows both ways within a stated time.

use std::cell::RefCell;
use std::rc::Rc;

use rand::prelude::*;

use super::world::fleet::Fleet;
use crate::dialer::{DialerEvent, SessionNumber};
use crate::*;

/// After a long silence a phone pauses for up to 30 s before it dials, and then tries every path.
const WITHIN_MS: u64 = 60_000;
/// The bound when data flowed until the latest change.
const AFTER_ONE_CHANGE_MS: u64 = 30_000;
const SEEDS: u64 = 400;
const NETWORKS: usize = 4;
const BULK: usize = 20_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Working,
    Dead,
    Narrow {
        up: bool,
        down: bool,
    },
    /// It leads to another QUIC server.
    Wrong,
}

struct Weather {
    kinds: [Kind; NETWORKS],
    /// Ports take four addresses or balancers in turn, and this one is dead, if it is below 4.
    dead_address: usize,
    /// Each network's ports, in the order of their first use.
    ports: [Vec<u32>; NETWORKS],
}

impl Weather {
    fn describe(&self) -> String {
        format!("{:?}, dead address {}", self.kinds, self.dead_address)
    }

    fn loses(&mut self, port: u32, len: usize, is_up: bool) -> bool {
        let ports = &mut self.ports[network_of(port)];
        if !ports.contains(&port) {
            ports.push(port);
        }
        ports.iter().position(|it| *it == port).unwrap() % 4 == self.dead_address
            || match self.kinds[network_of(port)] {
                Kind::Working | Kind::Wrong => false,
                Kind::Dead => true,
                Kind::Narrow { up, down } => len > 1100 && if is_up { up } else { down },
            }
    }
}

fn network_of(port: u32) -> usize {
    path_of(port) as usize % NETWORKS
}

fn random_kind(rng: &mut StdRng) -> Kind {
    let narrow = |up, down| Kind::Narrow { up, down };
    let narrow = [narrow(true, true), narrow(true, false), narrow(false, true)];
    match rng.random_range(0..6) {
        0..3 => Kind::Working,
        3 => Kind::Dead,
        4 => Kind::Wrong,
        _ => *narrow.choose(rng).unwrap(),
    }
}

/// An application, with its own account of the networks that it may expect to be used.
struct App {
    fleet: Fleet,
    weather: Rc<RefCell<Weather>>,
    /// Each network's present name.
    names: [u32; NETWORKS],
    chosen: usize,
    standby: Option<usize>,
    session: Option<SessionNumber>,
    /// Its streams whose echo nothing waits for.
    unread: Vec<StreamId>,
}

impl App {
    fn new(rng: &mut StdRng) -> Self {
        let weather = Rc::new(RefCell::new(Weather {
            kinds: std::array::from_fn(|_| random_kind(rng)),
            dead_address: rng.random_range(0..8),
            ports: Default::default(),
        }));
        let mut fleet = Fleet::dial();
        fleet.one_way = std::time::Duration::from_millis(rng.random_range(2..60));
        let [up, down, wrong] = [(); 3].map(|()| weather.clone());
        fleet.loses_up = Box::new(move |port, len| up.borrow_mut().loses(port, len, true));
        fleet.loses_down = Box::new(move |port, len| down.borrow_mut().loses(port, len, false));
        fleet.misleads =
            Box::new(move |port, _| wrong.borrow().kinds[network_of(port)] == Kind::Wrong);
        Self {
            fleet,
            weather,
            names: std::array::from_fn(|network| network as u32),
            chosen: 0,
            standby: None,
            session: None,
            unread: Vec::new(),
        }
    }

    /// Like the library's client, it never gives a name that the dialer has let go of.
    fn path(&mut self, network: usize, is_new: bool) -> Path {
        if is_new || !self.fleet.dialer.uses_path(self.names[network]) {
            self.names[network] += NETWORKS as u32;
        }
        Path {
            name: self.names[network],
            network: network as u32,
            has_ports: true,
            has_tcp: false,
        }
    }

    fn change_something(&mut self, rng: &mut StdRng) -> String {
        let (now, network) = (self.fleet.now, rng.random_range(0..NETWORKS));
        match rng.random_range(0..10) {
            0..3 => {
                let path = self.path(network, false);
                self.fleet.dialer.migrate(now, path);
                self.chosen = network;
                format!("switch to {network}")
            }
            3 => {
                let path = self.path(network, false);
                self.fleet.dialer.set_standby(now, path);
                self.standby = Some(network);
                format!("stand by {network}")
            }
            4 => {
                let old = self.names[network];
                let path = self.path(network, true);
                self.fleet.dialer.replace_path(now, old, path);
                format!("kill the sockets of {network}")
            }
            5 => {
                self.fleet.restart_backends(rng.random());
                "restart".into()
            }
            6 => {
                self.weather.borrow_mut().dead_address = rng.random_range(0..6);
                self.weather.borrow().describe()
            }
            _ => {
                self.weather.borrow_mut().kinds[network] = random_kind(rng);
                self.weather.borrow().describe()
            }
        }
    }

    /// The network that the session runs on.
    fn carrier(&self) -> Option<usize> {
        let session = self.fleet.dialer.session(self.fleet.dialer.current()?)?;
        Some(network_of(session.active_port()?.1))
    }

    /// Sends bulk data to be echoed, again on each new session. Small messages may go beside it.
    fn is_echoed_within(&mut self, limit_ms: u64, chatters: bool) -> bool {
        let (mut stream, mut echoed) = (None, 0);
        for tick in 0..limit_ms / 10 {
            let (now, dialer) = (self.fleet.now, &mut self.fleet.dialer);
            for event in self.fleet.events.drain(..) {
                if let DialerEvent::Session(number, Event::Closed) = event {
                    dialer.release(now, number);
                    dialer.dial(now);
                }
            }
            if std::mem::replace(&mut self.session, dialer.current()) != self.session {
                (stream, echoed) = (None, 0);
                self.unread.clear();
            }
            if let Some(session) = self.session.and_then(|it| dialer.session_mut(it)) {
                let mut send = |len| {
                    let id = session.open(Dir::Bidi)?;
                    assert_eq!(session.write(id, &vec![0; len]), Ok(len));
                    session.finish(id).unwrap();
                    Some(id)
                };
                stream = stream.or_else(|| send(BULK));
                self.unread
                    .extend((chatters && tick % 5 == 0).then(|| send(10)).flatten());
                self.unread.retain(|&id| {
                    matches!(
                        session.read(id, &mut [0; BULK]),
                        Ok(1..) | Err(ReadError::Blocked)
                    )
                });
                while let Some(Ok(len @ 1..)) = stream.map(|id| session.read(id, &mut [0; 4096])) {
                    echoed += len;
                }
            }
            if echoed == BULK {
                self.unread.extend(stream);
                return true;
            }
            self.fleet.run(10);
            self.fleet.echo();
        }
        self.unread.extend(stream);
        false
    }
}

#[test]
fn data_flows_both_ways_whenever_the_chosen_the_standby_or_the_last_used_network_works() {
    let mut checked = 0;
    for seed in 0..SEEDS {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut app = App::new(&mut rng);
        let mut story = vec![app.weather.borrow().describe()];
        let mut flowed = false;
        for _ in 0..12 {
            let (mut carrier, before) = (app.carrier(), app.weather.borrow().describe());
            story.push(app.change_something(&mut rng));
            // An answer that is on its way may yet prove a network that has just failed.
            if app.weather.borrow().describe() != before {
                app.fleet.run(2 * app.fleet.one_way.as_millis() as u64 + 2);
                carrier = app.carrier();
            }
            let carrier = carrier.filter(|_| flowed);
            let mut ways = [Some(app.chosen), app.standby, carrier].into_iter();
            let kinds = app.weather.borrow().kinds;
            let one_works = ways.any(|way| way.is_some_and(|it| kinds[it] == Kind::Working));
            let limit = match (one_works, flowed) {
                (true, true) => AFTER_ONE_CHANGE_MS,
                (true, false) => WITHIN_MS,
                (false, _) => rng.random_range(0..4000),
            };
            flowed = app.is_echoed_within(limit, rng.random());
            assert!(flowed || !one_works, "seed {seed}: {story:#?}");
            checked += u64::from(one_works);
            app.fleet.run(rng.random_range(0..300));
        }
    }
    assert!(checked > 4 * SEEDS);
}
