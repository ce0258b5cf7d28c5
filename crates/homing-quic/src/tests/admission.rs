//! How a worker's handshakes and sessions are shared among addresses, and its table of them.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::time::Duration;

use super::world::*;
use crate::frame::{Frame, Frames};
use crate::*;

const START: Time = Time::from_micros(1_000_000);

struct Door {
    listener: Listener<LocalIssuer>,
    client: ClientConfig,
    now: Time,
    dials: u16,
}

impl Door {
    fn new(adjust: impl FnOnce(&mut ServerConfig)) -> Self {
        let mut setup = Setup::new(0);
        adjust(&mut setup.server);
        Self {
            client: setup.client_config(),
            listener: Listener::new(START, setup.server, LocalIssuer::new([1; 32]), [2; 32]),
            now: START,
            dials: 0,
        }
    }

    /// Dials from a new port, and falls silent after `flights` of its own.
    fn dial(&mut self, ip: &str, flights: usize) -> Connection {
        self.dials += 1;
        let mut phone = OurPhone::new(self.now, &self.client, self.dials.into()).session;
        let route = |remote| Route { remote, local: 0 };
        let from = SocketAddr::new(ip.parse().unwrap(), self.dials);
        let mut buffer = [0; MAX_DATAGRAM];
        for _ in 0..flights {
            while let Some(Transmit { len, .. }) = phone.poll_transmit(self.now, &mut buffer) {
                let datagram = &mut buffer[..len];
                self.listener
                    .receive(self.now, route(from), Ecn::NotEct, datagram);
            }
            while let Some(sent) = self.listener.poll_transmit(self.now, &mut buffer) {
                let datagram = &mut buffer[..sent.len];
                let _ = phone.receive(self.now, route(PUBLIC), Ecn::NotEct, datagram);
            }
        }
        phone
    }

    fn admits(&mut self, ip: &str) -> bool {
        self.dial(ip, 4).is_established()
    }

    /// Every session and handshake times out.
    fn wait_an_hour(&mut self) {
        self.now = self.now.after(3_600_000_000);
        self.listener.handle_timeout(self.now);
        let mut buffer = [0; MAX_DATAGRAM];
        while self.listener.poll_transmit(self.now, &mut buffer).is_some() {}
        let ids: Vec<_> = self.listener.sessions().map(|(id, _)| id).collect();
        ids.into_iter()
            .for_each(|id| self.listener.release(self.now, id));
        while self.listener.poll_transmit(self.now, &mut buffer).is_some() {}
    }
}

#[test]
fn one_address_leaves_a_fifth_of_the_sessions_to_others() {
    let mut door = Door::new(|config| config.max_sessions = 20);
    for same in [
        ["192.0.2.1", "::ffff:192.0.2.1"],
        ["2001:db8::1", "2001:db8::2"],
    ]
    .repeat(2)
    {
        let admitted = (0..30).filter(|dial| door.admits(same[dial % 2])).count();
        assert_eq!(admitted, 16);
        let others = (0..10).filter(|n| door.admits(&format!("2001:db8:1:{n}::1")));
        assert_eq!(others.count(), 4);
        door.wait_an_hour();
    }
}

#[test]
fn unfinished_handshakes_from_one_address_keep_no_other_out() {
    let mut door = Door::new(|config| (config.max_handshakes, config.retry_above) = (20, 0));
    for _ in 0..2 {
        (0..30).for_each(|_| drop(door.dial("192.0.2.1", 2)));
        assert_eq!(door.listener.stats().handshakes_in_progress, 16);
        assert!(door.admits("192.0.2.2"));
        door.wait_an_hour();
    }
}

#[test]
fn fewer_than_fifty_addresses_cannot_take_all_the_handshakes_of_32_mib() {
    for addresses in [5, 49] {
        let mut door = Door::new(|config| (config.memory, config.retry_above) = (32 << 20, 0));
        let held = |door: &Door| door.listener.stats().handshakes_in_progress;
        let mut before = None;
        while before.replace(held(&door)) < Some(held(&door)) {
            (0..addresses).for_each(|n| drop(door.dial(&format!("192.0.2.{n}"), 2)));
        }
        door.now = door.now.after(200_000);
        assert!(door.admits("198.51.100.1"), "{addresses} hold {before:?}");
    }
}

#[test]
fn forged_first_packets_spend_none_of_their_victims_share() {
    let mut door = Door::new(|config| (config.max_handshakes, config.retry_above) = (20, 18));
    (0..30).for_each(|_| drop(door.dial("192.0.2.1", 1)));
    assert!(door.admits("192.0.2.1"));
}

#[test]
fn a_renewal_reaches_every_session_though_the_table_grows_meanwhile() {
    let mut door = Door::new(|_| {});
    (0..4).for_each(|_| assert!(door.admits("192.0.2.1")));
    let spread = Duration::from_millis(100);
    // One that is overtaken leaves the next to start in the middle.
    door.listener.renew_ids(door.now, spread);
    door.now += spread / 2;
    door.listener.handle_timeout(door.now);
    door.listener.issuer_mut().rotate();
    door.listener.renew_ids(door.now, spread);
    assert!(door.admits("192.0.2.1"));
    door.now += spread;
    door.listener.handle_timeout(door.now);

    let (mut renewed, mut buffer) = (HashSet::new(), [0; MAX_DATAGRAM]);
    while let Some(Transmit { route, len }) = door.listener.poll_transmit(door.now, &mut buffer) {
        let mut sessions = door.listener.sessions();
        let (id, session) = sessions.find(|it| it.1.route() == route).unwrap();
        let packet = session.inspect(Direction::Sent, &mut buffer[..len]);
        let mut frames = Frames::new(packet.unwrap().payload).flatten();
        if frames.any(|it| {
            matches!(
                it,
                Frame::NewConnectionId {
                    retire_prior_to: 1..,
                    ..
                }
            )
        }) {
            renewed.insert(id);
        }
    }
    assert_eq!(renewed.len(), 4);
}

/// How many of ten other addresses get a session, after so many dials from one, on a worker that takes 20.
fn others_admitted_after(dials: usize) -> usize {
    let mut door = Door::new(|config| config.max_sessions = 20);
    (0..dials).for_each(|_| _ = door.admits("192.0.2.1"));
    (0..10)
        .filter(|n| door.admits(&format!("198.51.100.{n}")))
        .count()
}

#[test]
#[should_panic = "one address crowds the others out"]
fn one_address_leaves_half_of_the_sessions_to_others() {
    assert_eq!(others_admitted_after(1), 10);
    assert_eq!(
        others_admitted_after(30),
        10,
        "one address crowds the others out"
    );
}
