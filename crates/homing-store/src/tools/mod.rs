//! What an operator's commands do. Poll them inside a tokio runtime.

mod ages;
mod create;
mod delete;
mod earlier;
mod import;
mod list;
mod own_ledger;
mod places;
mod rebuild;
mod rights;
mod shared;
mod source;
mod take;
mod verify;

pub use create::Created;
pub(crate) use earlier::hidden_photo;
pub use import::Imported;
pub use list::Selection;
pub use verify::Finding;

use std::time::{SystemTime, UNIX_EPOCH};

/// How many objects a command works on at once.
const AT_ONCE: usize = 32;

pub(crate) fn micros(time: SystemTime) -> u64 {
    let since = time.duration_since(UNIX_EPOCH).unwrap_or_default();
    since.as_micros().try_into().unwrap_or(u64::MAX)
}
