//! TLS session tickets that any worker of the fleet can open.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::digest::{Digest, SHA256, digest};
use homing_quic::TicketKey;
use homing_route::LABELS;
use rustls::server::ProducesTickets;

use crate::Secrets;
use crate::keys::Keys;
use crate::secret::Secret;

const LIFETIME_SECS: u32 = 6 * 24 * 3600;

/// A ticket is the masked epoch, a nonce, and the state under AES-256-GCM. A client shows it in the clear, so all
/// of it must look random.
#[derive(Debug)]
pub(crate) struct Ticketer(Mutex<Sealing>);

#[derive(Debug)]
struct Sealing {
    secrets: Secrets,
    in_use: Secret,
    epoch: u32,
    ticket_key: TicketKey,
    context: Digest,
    /// Counts up from a random start that never leaves this worker. Its hash is the nonce.
    counter: u128,
}

impl Ticketer {
    /// Tickets open only under the `ticket_key` and `context` that sealed them.
    pub fn new(keys: &Keys, ticket_key: &TicketKey, context: &[u8], random: u128) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Sealing {
            secrets: keys.secrets.clone(),
            in_use: keys.in_use().clone(),
            epoch: keys.epoch(),
            ticket_key: ticket_key.clone(),
            context: digest(&SHA256, context),
            counter: random,
        })))
    }

    pub fn set_keys(&self, keys: &Keys) {
        let mut sealing = self.lock();
        sealing.secrets = keys.secrets.clone();
        sealing.in_use = keys.in_use().clone();
        sealing.epoch = keys.epoch();
    }

    fn lock(&self) -> MutexGuard<'_, Sealing> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl ProducesTickets for Ticketer {
    fn enabled(&self) -> bool {
        true
    }

    fn lifetime(&self) -> u32 {
        LIFETIME_SECS
    }

    fn encrypt(&self, plain: &[u8]) -> Option<Vec<u8>> {
        let mut sealing = self.lock();
        sealing.counter = sealing.counter.wrapping_add(1);
        let hash = digest(&SHA256, &sealing.counter.to_le_bytes());
        let nonce = *hash.as_ref().first_chunk()?;
        let (secret, epoch) = (&sealing.in_use, sealing.epoch);
        let mut sealed = plain.to_vec();
        (sealing.key(secret, epoch)?)
            .seal_in_place_append_tag(
                Nonce::assume_unique_for_key(nonce),
                Aad::from(sealing.context),
                &mut sealed,
            )
            .ok()?;
        let masked = mask(secret, &nonce) ^ u64::from(epoch);
        Some([&masked.to_be_bytes()[..], &nonce, &sealed].concat())
    }

    fn decrypt(&self, ticket: &[u8]) -> Option<Vec<u8>> {
        let (masked, rest) = ticket.split_first_chunk()?;
        let (nonce, sealed) = rest.split_first_chunk()?;
        let sealing = self.lock();
        // Another secret's mask gives a number that is too large for an epoch.
        let (secret, epoch) = sealing.secrets.iter().find_map(|secret| {
            let epoch = u64::from_be_bytes(*masked) ^ mask(secret, nonce);
            Some((secret, u32::try_from(epoch).ok()?))
        })?;
        // One epoch ahead, since the worker that sealed it may have heard of a rotation first.
        if sealing.epoch.saturating_add(1).checked_sub(epoch)? > LABELS {
            return None;
        }
        let mut plain = sealed.to_vec();
        let len = (sealing.key(secret, epoch)?)
            .open_in_place(
                Nonce::assume_unique_for_key(*nonce),
                Aad::from(sealing.context),
                &mut plain,
            )
            .ok()?
            .len();
        plain.truncate(len);
        Some(plain)
    }
}

impl Sealing {
    fn key(&self, secret: &Secret, epoch: u32) -> Option<LessSafeKey> {
        let detail = [&epoch.to_be_bytes()[..], &self.ticket_key.0].concat();
        let key = UnboundKey::new(&AES_256_GCM, &secret.derive::<32>("ticket", &detail)).ok()?;
        Some(LessSafeKey::new(key))
    }
}

fn mask(secret: &Secret, nonce: &[u8; 12]) -> u64 {
    u64::from_be_bytes(secret.derive("ticket mask", nonce))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    fn ticketer(secret: u8, tls_key: u8, random: u128) -> Arc<Ticketer> {
        let secrets = Secrets::new([secret; 32]);
        Arc::new(Ticketer(Mutex::new(Sealing {
            in_use: secrets.in_use().clone(),
            secrets,
            epoch: 3,
            ticket_key: TicketKey([tls_key; 32]),
            context: digest(&SHA256, b""),
            counter: random,
        })))
    }

    #[test]
    fn a_ticket_opens_only_whole_and_with_both_the_secret_and_the_tls_key() {
        let (ticket, other) = (
            ticketer(1, 1, 0).encrypt(b"state").unwrap(),
            ticketer(1, 1, 9),
        );
        assert_eq!(other.decrypt(&ticket).unwrap(), b"state");
        assert_eq!(ticketer(1, 2, 0).decrypt(&ticket), None);
        assert_eq!(ticketer(2, 1, 0).decrypt(&ticket), None);
        for bit in 0..8 * ticket.len() {
            let mut damaged = ticket.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(other.decrypt(&damaged), None);
            assert_eq!(other.decrypt(&ticket[..bit / 8]), None);
        }
    }

    #[test]
    fn every_byte_varies_among_one_workers_tickets() {
        let worker = ticketer(1, 1, 0);
        let tickets = Vec::from_iter((0..100).map(|_| worker.encrypt(b"state").unwrap()));
        for place in 0..tickets[0].len() {
            let values = HashSet::<u8>::from_iter(tickets.iter().map(|it| it[place]));
            assert!((60..100).contains(&values.len()), "byte {place}");
        }
    }
}
