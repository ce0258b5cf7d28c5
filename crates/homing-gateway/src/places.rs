//! Shares the process's descriptors between the clients of all its gateways.

use std::collections::HashMap;
use std::sync::LazyLock;

use homing::quic::Account;
use homing_host::Descriptor;
use parking_lot::Mutex;

/// However high the limit, Linux has only 28,232 ports for each address of a service.
const MOST_OF_A_DRIVER: usize = 1024;
const MOST_OF_A_CLIENT: usize = 16_384;

static PLACES: LazyLock<Mutex<Places>> = LazyLock::new(Mutex::default);

#[derive(Default)]
struct Places {
    clients: HashMap<Account, usize>,
}

/// Leave to keep one socket open.
pub(crate) struct Place {
    pub client: Account,
    _descriptor: Descriptor,
}

impl Place {
    pub fn take(client: Account) -> Option<Self> {
        let _descriptor = Descriptor::for_socket(|free| PLACES.lock().take(client, free))?;
        Some(Self {
            client,
            _descriptor,
        })
    }

    pub fn another(&self) -> Option<Self> {
        Self::take(self.client)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        PLACES.lock().give_back(self.client);
    }
}

impl Places {
    /// A client's share is of what is free, so the largest are refused first and some is left for newcomers.
    fn take(&mut self, client: Account, free: usize) -> bool {
        let share = match client {
            // It may be thousands of phones behind one address.
            Account::Gateway(_) => free.saturating_mul(4).min(MOST_OF_A_CLIENT),
            _ => free.div_ceil(4).min(MOST_OF_A_DRIVER),
        };
        let held = self.clients.get(&client).copied().unwrap_or(0);
        let may = held < share;
        if may {
            self.clients.insert(client, held + 1);
        }
        may
    }

    fn give_back(&mut self, client: Account) {
        if let Some(held @ 2..) = self.clients.remove(&client) {
            self.clients.insert(client, held - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn greedy_clients_leave_the_reserve_and_room_for_a_newcomer() {
        for files in [1024, 20_000, 1 << 20] {
            let (mut places, mut held) = (Places::default(), Vec::new());
            let room = files - Descriptor::reserve(files);
            for client in (0..10).map(Account::Named).chain([Account::Gateway(0)]) {
                while places.take(client, room - held.len()) {
                    held.push(client);
                }
            }
            assert!((files / 2).min(20_000) < held.len() && held.len() < 28_232);
            assert!(held.len() + 256 + files / 8 < files);
            assert!(places.take(Account::Named(10), room - held.len()));
            held.into_iter().for_each(|it| places.give_back(it));
            assert_eq!(places.clients.len(), 1);
        }
    }
}
