//! Backends that run the real queue, publisher, relay and NATS client, and the phones that use them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use homing_courier::{Activity, ActivityKind, Departure, Mark, Name, PingOwner, Visit};
use homing_quic::ConnectionId;
use parking_lot::Mutex;
use tokio::sync::oneshot::{self, error::TryRecvError};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::ledger::{Ledger, Link};
use super::nats::{self, Cluster, Trouble};
use crate::events::queue::Fate;
use crate::events::{Events, Place, Source, Streams};
use crate::message::BackendId;
use crate::nats::{Client, Info};

pub struct World {
    pub streams: Streams,
    pub cluster: nats::Shared,
    pub ledger: Arc<Mutex<Ledger>>,
    pub backends: Vec<Backend>,
    pub phones: Vec<Phone>,
    /// Each arrival and departure: its backend, kind and session.
    pub visits: Vec<(BackendId, &'static str, ConnectionId)>,
    /// The backends that were killed, and so may have taken arrivals and departures with them.
    pub killed: Vec<BackendId>,
    last_id: u64,
}

pub struct Backend {
    pub events: Arc<Events>,
    _tasks: JoinSet<()>,
}

/// It keeps each ping until it is settled, and offers the rest again after a move or a refusal.
pub struct Phone {
    pub driver: Name,
    pub photos: u64,
    /// The size of each ping so far.
    pub pings: Vec<usize>,
    /// The fates of the first so many.
    pub fates: Vec<Fate>,
    offered: VecDeque<oneshot::Receiver<Fate>>,
    is_declined: bool,
    session: Option<(usize, Arc<Events>, Visit)>,
}

impl World {
    pub fn new(rng: &mut fastrand::Rng, streams: Streams, phones: usize) -> Self {
        let cluster = Cluster {
            rng: rng.fork(),
            ..Cluster::default()
        };
        let phone = |number| Phone {
            driver: format!("d{number}").parse().unwrap(),
            photos: 0,
            pings: Vec::new(),
            fates: Vec::new(),
            offered: VecDeque::new(),
            is_declined: false,
            session: None,
        };
        let mut world = Self {
            streams,
            cluster: Arc::new(cluster.into()),
            ledger: Arc::new(Ledger::new(rng.fork()).into()),
            backends: Vec::new(),
            phones: (0..phones).map(phone).collect(),
            visits: Vec::new(),
            killed: Vec::new(),
            last_id: 0,
        };
        world.backends = (0..super::BACKENDS).map(|it| world.start(it)).collect();
        (0..phones).for_each(|it| world.connect(it, it % super::BACKENDS));
        world
    }

    fn start(&mut self, place: usize) -> Backend {
        self.last_id += 1;
        let (client, streams) = (Client::default(), self.streams.clone());
        let events = Events::new(
            BackendId(self.last_id),
            Default::default(),
            streams,
            client.clone(),
        );
        let (mut tasks, cluster) = (JoinSet::new(), Arc::clone(&self.cluster));
        tasks.spawn(async move {
            loop {
                if !matches!(
                    cluster.lock().troubles[place],
                    Trouble::Down | Trouble::Silent
                ) {
                    let (near, far) = tokio::io::duplex(64 << 10);
                    // A server goes on with what it has been sent, though its client has gone.
                    tokio::spawn(nats::serve(Arc::clone(&cluster), place, far));
                    let info = Info {
                        max_payload: nats::MAX_PAYLOAD,
                        ..Info::default()
                    };
                    client.simulate(near, info).await;
                }
                sleep(Duration::from_millis(100)).await;
            }
        });
        tasks.spawn(Arc::clone(&events).publish(false));
        let ledger = Link(Arc::clone(&self.ledger), place);
        tasks.spawn(Arc::clone(&events).relay_photos(ledger, || true));
        Backend {
            events,
            _tasks: tasks,
        }
    }

    /// Replaces a backend, and moves its phones to the next. Unless it is killed, it first finishes.
    pub fn replace(&mut self, place: usize, is_killed: bool) {
        let new = self.start(place);
        let old = std::mem::replace(&mut self.backends[place], new);
        for phone in 0..self.phones.len() {
            if (self.phones[phone].session.as_ref()).is_some_and(|it| it.0 == place) {
                self.connect(phone, (place + 1) % super::BACKENDS);
            }
        }
        if is_killed {
            self.killed.push(old.events.backend);
        } else {
            tokio::spawn(async move {
                old.events.finish().await;
                drop(old);
            });
        }
    }

    pub fn connect(&mut self, phone: usize, place: usize) {
        self.last_id += 1;
        let visit = Visit {
            session: ConnectionId::new(&self.last_id.to_be_bytes()).unwrap(),
            since_us: 0,
            origin: None,
        };
        let (phone, events) = (&mut self.phones[phone], &self.backends[place].events);
        let mut announce = |events: &Events, visit: Visit, name, kind| {
            self.visits.push((events.backend, name, visit.session));
            let driver = phone.driver.clone();
            events.observe(&Activity {
                driver,
                visit,
                kind,
            });
        };
        if let Some((_, old, visit)) = &phone.session {
            let (cause, last) = (Departure::Left, true);
            announce(
                old,
                *visit,
                "departed",
                ActivityKind::Departed { cause, last },
            );
        }
        announce(events, visit, "arrived", ActivityKind::Arrived);
        phone.session = Some((place, Arc::clone(events), visit));
        phone.offered.clear();
        phone.is_declined = false;
    }

    pub fn upload(&mut self, phone: usize) {
        let phone = &mut self.phones[phone];
        let backend = phone.session.as_ref().unwrap().1.backend;
        phone.photos += 1;
        (self.ledger.lock()).give_receipt(phone.driver.as_str(), phone.photos, backend.0);
    }

    pub fn heal(&mut self) {
        let (mut cluster, mut ledger) = (self.cluster.lock(), self.ledger.lock());
        (cluster.troubles, cluster.denied) = Default::default();
        (cluster.has_no_leader, cluster.loss) = (false, 0.0);
        (ledger.is_cut, ledger.loss) = Default::default();
        ledger.delay = Duration::from_millis(2);
    }
}

impl Phone {
    pub fn id_of(&self, ping: usize) -> String {
        format!("{}.1.{ping}", self.driver)
    }

    /// Takes the fates that have come, and offers what it may.
    pub fn advance(&mut self) {
        let (_, events, visit) = self.session.as_ref().unwrap();
        while let Some(first) = self.offered.front_mut() {
            match first.try_recv() {
                Ok(Fate::Overtaken) => self.offered.clear(),
                Ok(fate) => self.fates.push(fate),
                Err(TryRecvError::Empty) => break,
                Err(TryRecvError::Closed) => panic!("a ping that was taken is dropped"),
            }
            self.offered.pop_front();
        }
        self.is_declined &= !events.has_room();
        let mut next = self.fates.len() + self.offered.len();
        while next < self.pings.len() && !self.is_declined {
            let (source, mut fate) = oneshot::channel();
            let mark = Mark {
                instance: 1,
                sequence: next as u64,
            };
            let (driver, bytes) = (self.driver.clone(), vec![0; self.pings[next]].into());
            let place = Place {
                session: visit.session,
                leads: self.offered.is_empty(),
                ran_at: None,
            };
            events.offer_ping(
                driver,
                (Some(mark), Some(place)),
                bytes,
                Source::Simulated(source),
            );
            self.is_declined = fate.try_recv() == Err(TryRecvError::Closed);
            self.offered.extend((!self.is_declined).then_some(fate));
            next += 1;
        }
    }
}
