//! A limit on connections, of which no origin can take all.

use std::net::SocketAddr;
use std::sync::Arc;

use homing_quic::shares::{Origin, Shares, is_spent};
use parking_lot::Mutex;

use crate::wire::Ending;

/// The connections from each origin, and from all.
#[derive(Clone, Default)]
pub(crate) struct Places(Arc<Mutex<(Shares, usize)>>);

/// One connection's share, until it is dropped.
pub(crate) struct Place {
    places: Places,
    origin: Origin,
}

impl Places {
    pub fn take(&self, client: SocketAddr, limit: usize) -> Result<Place, Ending> {
        let (origin, (shares, taken)) = (client.into(), &mut *self.0.lock());
        if is_spent(shares.held(origin), *taken, limit) {
            return Err(Ending::Full);
        }
        shares.add(origin, 1);
        *taken += 1;
        let places = self.clone();
        Ok(Place { places, origin })
    }

    pub fn taken(&self) -> usize {
        self.0.lock().1
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let (shares, taken) = &mut *self.places.0.lock();
        shares.remove(self.origin, 1);
        *taken -= 1;
    }
}
