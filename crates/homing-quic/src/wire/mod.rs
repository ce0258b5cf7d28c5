//! Bytes on the wire: parsing and writing, with no state.

pub mod frame;
pub mod header;
pub mod notice;
pub mod parameters;
pub(crate) mod retry;
pub(crate) mod varint;
