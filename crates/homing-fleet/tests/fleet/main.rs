//! A small fleet on a virtual clock, with real sessions, put through each fault.

mod admin;
mod balancers;
mod draining;
mod epochs;
mod floods;
mod forgery;
mod formats;
mod partitions;
mod placement;
mod resets;
mod rig;
