//! What is left of the interface that [`PingOwner`](super::PingOwner) replaces.

/// It does nothing.
#[derive(Debug, Default)]
pub struct Relay;

impl Relay {
    pub fn take(&self) {}
    pub fn pass_all_but(&self, _count: usize) {}
    pub fn drop_before(&self, _count: usize) {}
    pub fn set_crowded(&self, _is_crowded: bool) {}
}
