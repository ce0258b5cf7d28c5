//! Counts the handshakes that a client begins.
//!
//! If any thread is held up for a while, the client rightly begins further ones. The first has then
//! spent the ticket, a later one may win from another port, and one that was given up may have
//! become a session on the server. A test that needs none of that must know that it had none.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use homing::Client;
use rustls::NamedGroup;
use rustls::client::{
    ClientSessionMemoryCache, ClientSessionStore, Resumption, Tls12ClientSessionValue,
    Tls13ClientSessionValue,
};
use rustls::pki_types::ServerName;

use crate::rig::{bounded, client_config};

/// The least time that a dial's first handshake has to itself.
const HEAD_START: Duration = Duration::from_millis(130);

/// rustls's own store, which each handshake asks for a ticket once.
#[derive(Debug)]
pub struct Handshakes(AtomicUsize, ClientSessionMemoryCache);

impl Handshakes {
    /// Gives `None` if there were more than `count`, which only a delay after `since` excuses.
    pub fn were_only(&self, count: usize, since: Instant) -> Option<()> {
        let begun = self.0.load(Relaxed);
        let is_excused = begun > count && since.elapsed() >= HEAD_START;
        assert!(begun == count || is_excused, "{begun} handshakes");
        (begun == count).then_some(())
    }
}

pub fn counted_client(server: SocketAddr) -> (Client, Arc<Handshakes>) {
    let handshakes = Arc::new(Handshakes(0.into(), ClientSessionMemoryCache::new(256)));
    let mut config = client_config(server);
    Arc::make_mut(&mut config.tls).resumption = Resumption::store(handshakes.clone());
    (Client::new(config).unwrap(), handshakes)
}

/// Runs `attempt` until it has not been held up, and fails if that never happens.
pub async fn undisturbed<T, F: Future<Output = Option<T>>>(attempt: impl Fn() -> F) -> T {
    bounded(async {
        loop {
            if let Some(outcome) = attempt().await {
                return outcome;
            }
        }
    })
    .await
}

impl ClientSessionStore for Handshakes {
    fn take_tls13_ticket(&self, name: &ServerName<'static>) -> Option<Tls13ClientSessionValue> {
        self.0.fetch_add(1, Relaxed);
        self.1.take_tls13_ticket(name)
    }

    fn insert_tls13_ticket(&self, name: ServerName<'static>, ticket: Tls13ClientSessionValue) {
        self.1.insert_tls13_ticket(name, ticket);
    }

    fn set_kx_hint(&self, name: ServerName<'static>, group: NamedGroup) {
        self.1.set_kx_hint(name, group);
    }

    fn kx_hint(&self, name: &ServerName<'_>) -> Option<NamedGroup> {
        self.1.kx_hint(name)
    }

    fn set_tls12_session(&self, _: ServerName<'static>, _: Tls12ClientSessionValue) {}

    fn tls12_session(&self, _: &ServerName<'_>) -> Option<Tls12ClientSessionValue> {
        None
    }

    fn remove_tls12_session(&self, _: &ServerName<'static>) {}
}
