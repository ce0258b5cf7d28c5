//! Which of the fleet's addresses each of a phone's ports sends to, as the real client's address book decides.
//!
//! All lead to the same router, but a network may carry no UDP to some. A lookup takes no time.

use std::net::SocketAddr;

use homing_quic::addresses::{AddressBook, PathAddresses};
use homing_quic::dialer::SessionNumber;
use homing_quic::{CloseReason, Connection, path_of};

use super::Phone;
use crate::world::stage::Stage;

/// A phone has these only if the fleet has several addresses.
#[derive(Default)]
pub(super) struct Destinations {
    book: AddressBook,
    paths: Vec<(u32, PathAddresses)>,
    /// Each address's port is its number.
    ports: Vec<(u32, SocketAddr)>,
}

impl Destinations {
    fn of(&self, port: u32) -> Option<SocketAddr> {
        self.ports.iter().find(|it| it.0 == port).map(|it| it.1)
    }
}

impl Phone {
    /// A session sends by this port, which takes an address if it is new.
    pub(super) fn aim(&mut self, number: SessionNumber, port: u32, stage: &Stage) {
        let count = stage.scenario.fleet.addresses;
        if count == 1 {
            return;
        }
        let destinations = self.destinations.get_or_insert_default();
        if destinations.of(port).is_some() {
            return;
        }
        let Destinations { book, paths, ports } = &mut **destinations;
        let name = path_of(port);
        let place = paths.iter().position(|it| it.0 == name).unwrap_or_else(|| {
            paths.push((name, book.new_path()));
            paths.len() - 1
        });
        let path = &mut paths[place].1;
        if path.take_lookup() {
            let answer = (0..count).map(|it| SocketAddr::from(([192, 0, 2, 1], it as u16)));
            // Every lookup gives the same answer, so none finds a port misled.
            book.on_lookup(path, Some(answer.collect()), true, |_| true);
        }
        let is_session = (self.dialer.session(number)).is_some_and(Connection::is_established);
        let server = book.for_port(path, is_session, port == name)[0];
        path.on_port(Some(server), true);
        ports.push((port, server));
    }

    /// Whether this port's network carries nothing between it and its address.
    pub(super) fn is_misdirected(&self, port: u32, stage: &Stage) -> bool {
        let server = self.destinations.as_ref().and_then(|it| it.of(port));
        server.zip(self.path(port)).is_some_and(|(server, path)| {
            stage.networks[path.network()].conditions.udp.dead_addresses >> server.port() & 1 == 1
        })
    }

    pub(super) fn note_heard(&mut self, number: SessionNumber, port: u32) {
        if let Some(destinations) = &mut self.destinations
            && let Some(server) = destinations.of(port)
            && let Some(path) = (destinations.paths.iter_mut()).find(|it| it.0 == path_of(port))
        {
            let is_current = self.dialer.current() == Some(number);
            destinations.book.on_heard(&mut path.1, server, is_current);
        }
    }

    pub(super) fn note_failed_dial(&mut self, reason: &CloseReason) {
        if let Some(it) = &mut self.destinations {
            (it.book).on_dial_failed(it.paths.iter_mut().map(|it| &mut it.1), reason);
        }
    }

    pub(super) fn forget_destinations(&mut self) {
        if let Some(it) = &mut self.destinations {
            it.paths.retain(|it| self.dialer.uses_path(it.0));
            it.ports.retain(|it| self.dialer.uses_path(it.0));
        }
    }
}
