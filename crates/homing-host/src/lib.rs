//! What every node asks of its machine, and shows it. Much of it may block, so keep it off the packet threads.

mod addresses;
mod descriptors;
mod file;
mod memory;
pub mod metrics;
mod names;
mod seeds;

pub use addresses::public_ips;
pub use descriptors::Descriptor;
pub use file::{read_state, replace_file, write_state};
pub use memory::{advise_huge_pages, return_free_memory};
pub use names::{look_up, look_up_afresh};
pub use seeds::{LookupError, SeedNames};
