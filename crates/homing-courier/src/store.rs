//! The photo store, in the courier's terms. The crate `homing-store` does the work.

use std::io;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use homing::Server;
use homing_store::Location;
pub use homing_store::StoreError;

use crate::{Name, Standing};

/// It dereferences to [`homing_store::PhotoStore`], which reads and lists photos.
#[derive(Clone, Debug)]
pub struct PhotoStore(homing_store::PhotoStore);

impl PhotoStore {
    /// The fleet's store, which must exist. It gives no receipt until it is [watched](Self::watch).
    pub fn new(location: Location) -> io::Result<Self> {
        homing_store::PhotoStore::new(location).map(Self)
    }

    /// Creates or opens a folder, for one machine. Nothing checks that backends share it.
    pub fn open(root: &Path) -> io::Result<Self> {
        homing_store::PhotoStore::open(root).map(Self)
    }

    /// Proves that this is the store of `server`'s fleet, and impairs `server` whenever the store
    /// cannot be used. Call it once. It takes the server's note, and ends with the server.
    /// With a `state_dir`, the backend remembers its store across restarts.
    pub fn watch(&self, server: &Arc<Server>, state_dir: Option<PathBuf>) -> Standing {
        let standing = Standing::new(server);
        self.0.watch(standing.clone(), state_dir);
        standing
    }

    /// Where a photo is, or would be: a file that is always whole, or an `s3://` URL.
    pub fn path(&self, driver: &Name, delivery: &Name) -> PathBuf {
        self.0.path(driver.as_str(), delivery.as_str())
    }
}

impl Deref for PhotoStore {
    type Target = homing_store::PhotoStore;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}
