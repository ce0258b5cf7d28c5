//! The photo store, in the courier's terms. The crate `homing-store` does the work.

use std::io;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use homing::Server;
pub use homing_store::StoreError;
use homing_store::{Location, Settings};

use crate::{Name, Standing};

/// It dereferences to [`homing_store::PhotoStore`], which reads and lists photos.
#[derive(Clone, Debug)]
pub struct PhotoStore(homing_store::PhotoStore);

impl PhotoStore {
    /// The fleet's store, which must exist. It gives no receipt until it is [watched](Self::watch).
    pub fn new(location: Location, settings: Settings) -> io::Result<Self> {
        homing_store::PhotoStore::new(location, settings).map(Self)
    }

    /// Creates or opens a folder, with its own ledger, for one machine.
    pub fn open(root: &Path) -> io::Result<Self> {
        homing_store::PhotoStore::open(root).map(Self)
    }

    /// Keeps checking the store, and impairs `server` whenever it cannot be used. Call it once. It
    /// ends with the server.
    pub fn watch(&self, server: &Arc<Server>) -> Standing {
        let standing = Standing::new(server);
        self.0.watch(standing.clone().reviewer());
        standing
    }

    /// The file that holds a folder's photo once it has a receipt. A bucket's photo has only the
    /// key that its event and listing give, so there the path is empty.
    pub fn path(&self, driver: &Name, delivery: &Name) -> PathBuf {
        (self.0.path(driver.as_str(), delivery.as_str())).unwrap_or_default()
    }
}

impl From<homing_store::PhotoStore> for PhotoStore {
    fn from(store: homing_store::PhotoStore) -> Self {
        Self(store)
    }
}

impl Deref for PhotoStore {
    type Target = homing_store::PhotoStore;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}
