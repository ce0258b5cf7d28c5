//! What every node asks of its machine. All of it may block, so keep it off the packet threads.

mod file;
mod seeds;

pub use file::{read_state, replace_file, write_state};
pub use seeds::{LookupError, SeedNames};
