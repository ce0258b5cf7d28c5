//! The fleet's photo store on the virtual clock. It is outside every node, and takes no time.
//! It keeps only each photo's length, since the backend has checked a test photo's every byte.

use std::collections::HashMap;

use homing_courier::Name;
use homing_courier::protocol::{Desk, Refusal};
use homing_quic::StreamId;

/// The length of each stored photo, by driver and delivery.
pub type Depot = HashMap<(Name, Name), u64>;

/// One session's photos on their way to the store. They die with the process.
#[derive(Default)]
pub(super) struct Tray {
    arriving: Vec<Photo>,
    pub whole: Vec<Photo>,
}

pub(super) struct Photo {
    pub stream: StreamId,
    pub key: (Name, Name),
    pub len: u64,
}

impl Tray {
    fn take(&mut self, stream: StreamId) -> Option<Photo> {
        (self.arriving.extract_if(.., |photo| photo.stream == stream)).next()
    }
}

impl Desk for Tray {
    fn begin_photo(
        &mut self,
        stream: StreamId,
        driver: &Name,
        delivery: &Name,
    ) -> Result<(), Refusal> {
        let key = (driver.clone(), delivery.clone());
        self.arriving.push(Photo {
            stream,
            key,
            len: 0,
        });
        Ok(())
    }

    fn photo_bytes(&mut self, stream: StreamId, bytes: &[u8]) {
        if let Some(photo) = self.arriving.iter_mut().find(|it| it.stream == stream) {
            photo.len += bytes.len() as u64;
        }
    }

    fn end_photo(&mut self, stream: StreamId) {
        let photo = self.take(stream);
        self.whole.extend(photo);
    }

    fn abandon_photo(&mut self, stream: StreamId) {
        self.take(stream);
    }
}
