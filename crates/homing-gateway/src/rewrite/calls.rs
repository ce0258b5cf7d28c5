//! The HTTP/2 requests that their service has not begun to answer.

use h2::frame::{Head, Kind, StreamId};

const END_STREAM: u8 = 0x01;
/// Further ones are not followed.
const MOST_CALLS: usize = 256;

#[derive(Default)]
pub(super) struct Calls {
    /// Each with whether its request is whole.
    unanswered: Vec<(StreamId, bool)>,
    latest: Option<StreamId>,
}

impl Calls {
    /// Takes the header of a client's frame.
    pub fn note_request(&mut self, head: Head) {
        let id = head.stream_id();
        if head.kind() == Kind::Headers && Some(id) > self.latest {
            self.latest = Some(id);
            if self.unanswered.len() < MOST_CALLS {
                self.unanswered.push((id, false));
            }
        }
        match head.kind() {
            Kind::Reset => self.forget(id),
            Kind::Headers | Kind::Data if head.flag() & END_STREAM != 0 => {
                let call = self.unanswered.iter_mut().rfind(|it| it.0 == id);
                call.into_iter().for_each(|it| it.1 = true);
            }
            _ => {}
        }
    }

    /// Takes the header of a service's frame.
    pub fn note_answer(&mut self, head: Head) {
        if matches!(head.kind(), Kind::Headers | Kind::Reset) {
            self.forget(head.stream_id());
        }
    }

    pub fn has_begun(&self) -> bool {
        self.latest.is_some()
    }

    /// A call whose client goes on sending may be a chat, which no answer ends.
    pub fn awaits_answer(&self) -> bool {
        self.unanswered.iter().any(|it| it.1)
    }

    fn forget(&mut self, id: StreamId) {
        self.unanswered.retain(|it| it.0 != id);
    }
}
