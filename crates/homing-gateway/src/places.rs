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
    /// A client's spare ones count apart, since its share can shrink to less than those.
    clients: HashMap<(Account, bool), usize>,
    /// How many of them are spare.
    spares: usize,
}

/// Leave to keep one socket open.
pub(crate) struct Place {
    pub client: Account,
    is_spare: bool,
    _descriptor: Descriptor,
}

impl Place {
    pub fn take(client: Account) -> Option<Self> {
        Self::within(client, false)
    }

    /// For a socket that could be closed instead. Such sockets have half as large a share, and leave half of the whole for streams.
    pub fn take_spare(client: Account) -> Option<Self> {
        Self::within(client, true)
    }

    fn within(client: Account, is_spare: bool) -> Option<Self> {
        let _descriptor =
            Descriptor::for_socket(|free| PLACES.lock().take(client, free, is_spare))?;
        Some(Self {
            client,
            is_spare,
            _descriptor,
        })
    }

    pub fn another(&self) -> Option<Self> {
        Self::take(self.client)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        PLACES.lock().give_back(self.client, self.is_spare);
    }
}

impl Places {
    /// A client's share is of what is free, so the largest are refused first and some is left for newcomers.
    fn take(&mut self, client: Account, free: usize, is_spare: bool) -> bool {
        let share = match client {
            // It may be thousands of phones behind one address.
            Account::Gateway(_) => free.saturating_mul(4).min(MOST_OF_A_CLIENT),
            _ => free.div_ceil(4).min(MOST_OF_A_DRIVER),
        } / (1 + usize::from(is_spare));
        let held = self.clients.get(&(client, is_spare)).copied().unwrap_or(0);
        let may = held < share && !(is_spare && self.spares >= free);
        if may {
            self.clients.insert((client, is_spare), held + 1);
            self.spares += usize::from(is_spare);
        }
        may
    }

    fn give_back(&mut self, client: Account, is_spare: bool) {
        self.spares -= usize::from(is_spare);
        if let Some(held @ 2..) = self.clients.remove(&(client, is_spare)) {
            self.clients.insert((client, is_spare), held - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_clients_spare_places_leave_half_for_streams() {
        let (mut places, mut free) = (Places::default(), 1000);
        for client in (0..100).map(Account::Named) {
            while places.take(client, free, true) {
                free -= 1;
            }
        }
        assert_eq!(free, 500);
        places.give_back(Account::Named(0), true);
        assert!(places.take(Account::Named(100), free, true));
    }

    #[test]
    fn spare_places_cost_their_client_no_stream_when_its_share_shrinks() {
        let (mut places, client) = (Places::default(), Account::Named(0));
        while places.take(client, 1000, true) {}
        assert!(places.take(client, 100, false));
    }

    #[test]
    fn greedy_clients_leave_the_reserve_and_room_for_a_newcomer() {
        for files in [1024, 20_000, 1 << 20] {
            let (mut places, mut held) = (Places::default(), Vec::new());
            let room = files - Descriptor::reserve(files);
            for client in (0..10).map(Account::Named).chain([Account::Gateway(0)]) {
                while places.take(client, room - held.len(), false) {
                    held.push(client);
                }
            }
            assert!((files / 2).min(20_000) < held.len() && held.len() < 28_232);
            assert!(held.len() + 256 + files / 8 < files);
            assert!(places.take(Account::Named(10), room - held.len(), false));
            held.into_iter().for_each(|it| places.give_back(it, false));
            assert_eq!(places.clients.len(), 1);
        }
    }
}
