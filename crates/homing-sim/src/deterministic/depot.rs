//! The fleet's photo store on the virtual clock. It is outside every node, and takes no time.
//! It keeps only lengths, since the backend has checked a test photo's every byte.

use std::collections::HashMap;

use homing_courier::Name;
use homing_courier::protocol::{BackendSession, Desk, Heading, Refusal, Resumption, Saved};
use homing_quic::{Connection, StreamId};

use super::pieces::Pieces;

/// The length of each stored photo, by driver and delivery.
pub type Depot = HashMap<(Name, Name), u64>;

/// One session's photos on their way to the store. They die with the process.
#[derive(Default)]
pub(super) struct Tray(Vec<Photo>);

pub(super) struct Photo {
    stream: StreamId,
    pub key: (Name, Name),
    pub len: u64,
    pub resumption: Option<Resumption>,
    pub saved: Option<Saved>,
    wants_piece: bool,
    is_whole: bool,
}

impl Tray {
    /// Saves the pieces that are due, and gives the photos that get their receipts.
    pub fn store(
        &mut self,
        session: &mut BackendSession,
        connection: &mut Connection,
        pieces: &Pieces,
        now_us: u64,
    ) -> Vec<Photo> {
        for photo in &mut self.0 {
            if std::mem::take(&mut photo.wants_piece)
                && let Some(saved) = pieces.save(photo)
            {
                photo.saved = Some(saved);
                session.piece_saved(connection, photo.stream, saved, now_us);
            }
        }
        let mut stored = Vec::new();
        while let Some(index) = self.0.iter().position(|it| it.is_whole) {
            let photo = self.0.remove(index);
            let outcome = pieces.complete(&photo);
            session.item_stored(connection, self, photo.stream, outcome);
            stored.extend(outcome.is_ok().then_some(photo));
        }
        stored
    }

    fn change(&mut self, stream: StreamId, change: impl FnOnce(&mut Photo)) {
        self.0.iter_mut().find(|it| it.stream == stream).map(change);
    }
}

impl Desk for Tray {
    fn begin_item(
        &mut self,
        stream: StreamId,
        driver: &Name,
        heading: &Heading,
    ) -> Result<(), Refusal> {
        self.0.push(Photo {
            stream,
            key: (driver.clone(), heading.id.delivery.clone()),
            len: heading.offset(),
            resumption: heading.resumption,
            saved: heading.resumption.map(|it| it.saved),
            wants_piece: false,
            is_whole: false,
        });
        Ok(())
    }

    fn item_bytes(&mut self, stream: StreamId, bytes: &[u8]) {
        self.change(stream, |photo| photo.len += bytes.len() as u64);
    }

    fn save_piece(&mut self, stream: StreamId) {
        self.change(stream, |photo| photo.wants_piece = true);
    }

    fn end_item(&mut self, stream: StreamId) {
        self.change(stream, |photo| photo.is_whole = true);
    }

    fn abandon_item(&mut self, stream: StreamId, _: bool) {
        self.0.retain(|photo| photo.stream != stream);
    }
}
