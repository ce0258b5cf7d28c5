//! Connection IDs and reset tokens for a QUIC server behind `homing sidecar`.
//!
//! [`Ids::open`] reads the sidecar's folder, and follows it as the fleet's keys change. The features
//! `quinn` and `s2n-quic` fit it to those stacks, and `docs/sidecar.md` has the rest.

#![forbid(unsafe_code)]

mod file;
#[cfg(feature = "quinn")]
mod quinn;
#[cfg(feature = "s2n-quic")]
mod s2n;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

pub use homing_route::ID_LEN;
use homing_route::{IdKey, ResetKey};

pub use self::file::{FILE, Key, Settings};

/// The file is read again when an ID is minted this long after the last reading.
const FRESH: Duration = Duration::from_millis(100);
/// So many bytes of a block name the server, and the rest count its IDs. That takes two bytes from
/// QUIC-LB's server ID, so that a count which starts at random does not meet that of an earlier run.
const NAME_LEN: usize = 10;

/// One server's source of IDs. Its clones share one count.
#[derive(Clone)]
pub struct Ids {
    mint: Arc<Mutex<Mint>>,
    lifetime: Duration,
}

struct Mint {
    path: PathBuf,
    read_at: Instant,
    settings: Settings,
    /// In the order of the settings' keys.
    ciphers: Vec<IdKey>,
    count: u64,
}

impl Ids {
    /// Fails unless a sidecar has written its file in this folder.
    pub fn open(folder: impl AsRef<Path>) -> io::Result<Self> {
        let path = folder.as_ref().join(FILE);
        let settings = Settings::read(&path)?;
        let mint = Mint {
            path,
            read_at: Instant::now(),
            ciphers: ciphers(&settings),
            settings,
            count: u64::from_ne_bytes(random()),
        };
        Ok(Self {
            mint: Arc::new(Mutex::new(mint)),
            lifetime: Duration::from_secs(3600),
        })
    }

    /// Sessions replace their IDs this often, and so leave old keys. It is an hour by default, and
    /// should be shorter than `fleet.rotate_every`.
    pub fn with_lifetime(self, lifetime: Duration) -> Self {
        Self { lifetime, ..self }
    }

    pub fn lifetime(&self) -> Duration {
        self.lifetime
    }

    /// A new ID, under the newest key.
    pub fn mint(&self) -> [u8; ID_LEN] {
        let mut mint = self.lock();
        if mint.read_at.elapsed() >= FRESH {
            mint.read_again();
        }
        let mut block = u128::from(mint.count).to_be_bytes();
        block[..NAME_LEN].copy_from_slice(&mint.settings.server_id[..NAME_LEN]);
        mint.count = mint.count.wrapping_add(1);
        mint.ciphers[0].encode_block(block)
    }

    /// The token that the fleet would reset this ID with. It is `None` unless the ID is this
    /// server's, so that nobody can draw out the token of a session that lives on another.
    pub fn reset_token(&self, id: &[u8]) -> Option<[u8; 16]> {
        let (id, mint) = (id.try_into().ok()?, self.lock());
        let name = &mint.settings.server_id[..NAME_LEN];
        let opens = |it: &IdKey| {
            it.decode(id)
                .is_some_and(|it| it.to_block().starts_with(name))
        };
        let key = mint.settings.keys[mint.ciphers.iter().position(opens)?];
        Some(ResetKey::new(key.reset).token(id))
    }

    fn lock(&self) -> MutexGuard<'_, Mint> {
        self.mint.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Mint {
    /// While the file cannot be read, the last key is the best there is. The fleet keeps it for as long as it is used.
    fn read_again(&mut self) {
        self.read_at = Instant::now();
        if let Ok(settings) = Settings::read(&self.path) {
            (self.ciphers, self.settings) = (ciphers(&settings), settings);
        }
    }
}

fn ciphers(settings: &Settings) -> Vec<IdKey> {
    let cipher = |key: &Key| IdKey::new(key.config.into(), key.id);
    settings.keys.iter().map(cipher).collect()
}

fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the system has random numbers");
    bytes
}

#[cfg(test)]
mod tests;
