//! Makes NATS 2.9 drop a hung backend, which it does only once that backend's socket is full.
//!
//! Filler that crosses a route can break it. So it comes only from the same server, and each piece
//! follows that server's word that no wildcard matches a backend's subject. It goes only to a backend
//! that has stopped renewing its lease, so a slow NATS draws none. See `journal/hung-backends.md`.

use super::{Agent, Host};
use crate::message::{BackendId, Message};

/// No backend has this ID.
pub const NOBODY: BackendId = BackendId(0);
const PIECE_BYTES: usize = 480 << 10;
const MAX_FILLED: usize = 4;

impl<H: Host> Agent<H> {
    pub(super) fn review_hung(&mut self) {
        if !self.hung().is_empty() {
            self.send(NOBODY, Message::Here(Vec::new()));
            self.may_fill = true;
        }
    }

    /// Takes NATS's word that nothing listens for [`NOBODY`].
    pub(super) fn fill_hung(&mut self) {
        if std::mem::take(&mut self.may_fill) {
            for hung in self.hung() {
                self.send(hung, Message::Filler(vec![0; PIECE_BYTES].into()));
            }
        }
    }

    fn hung(&self) -> Vec<BackendId> {
        let server = self.host.old_server().into_iter();
        let late = server.flat_map(|it| self.roster.late_beside(it));
        Vec::from_iter(late.filter(|&it| self.lease.is_quiet(it)).take(MAX_FILLED))
    }
}
