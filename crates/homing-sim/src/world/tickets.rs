//! Keeps each phone's TLS resumption ticket to itself, though all share one TLS configuration.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering};

use rustc_hash::FxHashMap;
use rustls::NamedGroup;
use rustls::client::{ClientSessionStore, Tls12ClientSessionValue, Tls13ClientSessionValue};
use rustls::pki_types::ServerName;

/// With an ordinary store, phones would resume each other's sessions and spare the backends the
/// cost of full handshakes.
#[derive(Debug, Default)]
pub(super) struct Tickets {
    phone: AtomicU32,
    by_phone: Mutex<FxHashMap<u32, Box<Tls13ClientSessionValue>>>,
}

impl Tickets {
    pub fn reserve(&self, phones: usize) {
        if let Ok(mut tickets) = self.by_phone.lock() {
            tickets.reserve(phones);
        }
    }

    /// Names the phone whose client is about to run.
    pub fn switch_to(&self, phone: u32) {
        self.phone.store(phone, Ordering::Relaxed);
    }
}

impl ClientSessionStore for Tickets {
    fn insert_tls13_ticket(&self, _: ServerName<'static>, ticket: Tls13ClientSessionValue) {
        if let Ok(mut tickets) = self.by_phone.lock() {
            tickets.insert(self.phone.load(Ordering::Relaxed), Box::new(ticket));
        }
    }

    fn take_tls13_ticket(&self, _: &ServerName<'static>) -> Option<Tls13ClientSessionValue> {
        let ticket = self
            .by_phone
            .lock()
            .ok()?
            .remove(&self.phone.load(Ordering::Relaxed))?;
        Some(*ticket)
    }

    fn set_kx_hint(&self, _: ServerName<'static>, _: NamedGroup) {}

    fn kx_hint(&self, _: &ServerName<'_>) -> Option<NamedGroup> {
        None
    }

    fn set_tls12_session(&self, _: ServerName<'static>, _: Tls12ClientSessionValue) {}

    fn tls12_session(&self, _: &ServerName<'_>) -> Option<Tls12ClientSessionValue> {
        None
    }

    fn remove_tls12_session(&self, _: &ServerName<'static>) {}
}
