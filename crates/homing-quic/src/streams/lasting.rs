//! Streams that stand for another program's connection, beside an application's own.
//!
//! One may stay open, idle or unread for as long as that program likes. So it takes nothing that the
//! session's other streams need: it borrows no window, and its bytes never make memory short.

use super::{StreamId, Streams};

impl Streams {
    pub fn mark_lasting(&mut self, id: StreamId) {
        let Some(index) = self.find(id) else { return };
        let stream = &mut self.table[index];
        if !std::mem::replace(&mut stream.is_lasting, true) {
            (self.windows).set_apart(&stream.receive.credit, &mut self.receive_credit);
        }
    }

    pub fn lasting(&self) -> usize {
        self.table.iter().filter(|it| it.is_lasting).count()
    }
}
