//! A worker asks the balancers whether a note is on their disks.

use homing_quic::Time;

use super::Worker;
use crate::Note;
use crate::message::Beat;
use crate::note::{Keepers, Keeping};

impl Worker {
    /// Sends every balancer a heartbeat now, which asks it to put `note` or a greater one on its disk.
    /// Each answers at once, so ask again until [`Self::keepers`] shows that their writes have ended.
    pub fn ask_to_keep(&mut self, now: Time, note: &Note) {
        let awaited = &mut self.control.awaited;
        if awaited.as_ref().is_none_or(|it| it.0 != *note) {
            *awaited = Some((note.clone(), now));
        }
        self.control.next_beat = now;
    }

    /// What has become of the note of the last [`Self::ask_to_keep`].
    pub fn keepers(&self, now: Time) -> Keepers {
        let since = self.control.awaited.as_ref().map_or(Time::NEVER, |it| it.1);
        let mut keepers = Keepers::default();
        for link in self.links.current(now) {
            match link.keeping.filter(|it| it.0 >= since).map(|it| it.1) {
                Some(Keeping::Done) => keepers.done += 1,
                _ if link.is_quiet(now) => {}
                Some(Keeping::Unable) => keepers.unable += 1,
                Some(Keeping::Writing) | None => keepers.writing += 1,
            }
        }
        keepers
    }

    /// `asked` is when the heartbeat that `beat` answers was sent.
    pub(super) fn hear_of_keeping(&mut self, link: u16, asked: Time, beat: &Beat) {
        let keeping = (beat.tail.as_ref()).map_or(Some(Keeping::Unable), |it| it.keeping);
        if let Some(keeping) = keeping {
            self.links.get_mut(link).keeping = Some((asked, keeping));
        }
    }
}
