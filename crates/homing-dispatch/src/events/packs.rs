//! Takes pings to the [packer](super::packer), and its packs to the queue.

use std::sync::Arc;

use homing_courier::{Mark, Name};
use homing_packs::{Bytes, Ping};
use tokio::time::{Instant, sleep_until};

use super::message::{Kind, Message};
use super::packer::{Closed, PACE};
use super::{Events, Place, Source, State, event_id, unix_micros};
use crate::beat;

impl Events {
    pub(super) fn pack_ping(
        &self,
        driver: Name,
        origin: Option<(Mark, Place)>,
        bytes: Arc<[u8]>,
        source: Source,
    ) {
        let (time_ms, state) = (unix_micros() / 1000, &mut *self.state.lock());
        let Some(part) = state.packer.room_for(&driver) else {
            return state.declined_pings += 1;
        };
        // A phone that repeats nothing may send a later ping to another backend first, so its own numbers would lose this one.
        let (run, number, ran_at) = match origin {
            Some((mark, place)) => (mark.instance, mark.sequence, place.ran_at),
            None => (self.backend.0, state.next_number(Kind::Ping), None),
        };
        let session_age_ms = ran_at.map_or(0, |it| it.elapsed().as_millis() as u64);
        let ping = Ping {
            driver: driver.as_str().into(),
            run,
            number,
            time_ms,
            session_ms: time_ms.saturating_sub(session_age_ms),
            body: Bytes::from_owner(bytes),
        };
        if !state.packer.has_open() {
            self.opened.notify_one();
        }
        if let Some(full) = state.packer.add(self.now(), (part, driver), &ping, source) {
            self.queue_pack(state, full);
        }
    }

    pub(super) async fn close_packs(&self) {
        loop {
            if !self.state.lock().packer.has_open() {
                self.opened.notified().await;
                continue;
            }
            {
                let state = &mut *self.state.lock();
                for pack in state.packer.close(self.now()) {
                    self.queue_pack(state, pack);
                }
            }
            // From one beat, that is the beat a whole `PACE` later.
            sleep_until(beat::after(Instant::now() + PACE - beat::BEAT)).await;
        }
    }

    fn queue_pack(&self, state: &mut State, (bytes, pack): Closed<Source>) {
        let id = event_id(self.backend, Kind::Pack, state.next_number(Kind::Pack));
        let part = pack
            .part
            .to_string()
            .parse()
            .expect("a number is a short name");
        let message = Message::new(Kind::Pack, part, id, bytes.into());
        state.queue.add(self.now(), message, Source::Pack(pack));
        self.added.notify_one();
    }
}
