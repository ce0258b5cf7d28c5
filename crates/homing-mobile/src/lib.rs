//! The courier and plain streams, for Kotlin and Swift.
//!
//! The application reports the phone's networks to one [`Networks`], and gives that to a
//! [`Courier`] or a [`StreamClient`]. Everything runs on one background thread.

mod arrivals;
mod courier;
mod descriptor;
mod error;
mod item;
mod link;
mod networks;
mod runtime;
mod settings;
mod socket;
mod streams;

pub use courier::{Courier, PhotoOutcome, PingOutcome, TokenProvider};
pub use error::{Ending, HomingError, PhotoRefusal};
pub use item::{Item, ItemId, ItemOutcome, ItemPriority, ItemProgress};
pub use link::{LinkEvent, LinkState};
pub use networks::{NetworkAccess, Networks};
pub use settings::{Settings, Watching};
pub use socket::{DescriptorListener, ServiceSocket};
pub use streams::{ByteStream, StreamClient};

uniffi::setup_scaffolding!();
