//! Follows an HTTP/2 service's frames, and takes back any offer of a coding of headers that the gateway cannot read.

use h2::frame::{HEADER_LEN, Kind};

use super::calls::Calls;
use super::http2::{END_HEADERS, frame};

/// It refuses no request that is on its way, and has the client make its next on a new connection (RFC 9113 §6.8).
pub(super) const GOAWAY: &[u8] = b"\0\0\x08\x07\0\0\0\0\0\x7f\xff\xff\xff\0\0\0\0";

const SETTING_BYTES: usize = 6;
const HEADER_TABLE_SIZE: u16 = 1;
/// With it, gRPC's C core sends raw bytes in a header. Without it, it sends base64.
const TRUE_BINARY_METADATA: u16 = 0xfe03;

#[derive(Default)]
pub(super) struct Answers {
    /// The start of a frame's header.
    header: Vec<u8>,
    /// How much of its payload is to come.
    payload: usize,
    setting: Option<Setting>,
    /// A frame of the gateway's may follow the service's latest.
    has_gap: bool,
    is_retired: bool,
    has_gone_away: bool,
}

#[derive(Default)]
struct Setting {
    place: usize,
    id: u16,
    is_too_large: bool,
}

impl Answers {
    /// The client is sent away with the service's next frame.
    pub fn retire(&mut self) {
        self.is_retired = true;
    }

    /// The GOAWAY, if it is due and may follow what the service has sent.
    pub fn take_farewell(&mut self) -> Option<&'static [u8]> {
        let is_due = self.is_retired && !self.has_gone_away && self.is_at_gap();
        self.has_gone_away |= is_due;
        is_due.then_some(GOAWAY)
    }

    fn is_at_gap(&self) -> bool {
        self.has_gap && self.payload == 0 && self.header.is_empty()
    }

    pub fn follow(&mut self, bytes: &mut Vec<u8>, calls: &mut Calls) {
        let (mut done, mut gap) = (0, None);
        while done < bytes.len() {
            done += self.step(&mut bytes[done..], calls);
            if self.is_at_gap() {
                gap.get_or_insert(done);
            }
        }
        if let Some(gap) = gap.filter(|_| self.is_retired && !self.has_gone_away) {
            bytes.splice(gap..gap, GOAWAY.iter().copied());
            self.has_gone_away = true;
        }
    }

    /// Takes what there is of one frame's header or payload.
    fn step(&mut self, bytes: &mut [u8], calls: &mut Calls) -> usize {
        if let length @ 1.. = bytes.len().min(self.payload) {
            if let Some(setting) = &mut self.setting {
                bytes[..length].iter_mut().for_each(|it| setting.limit(it));
            }
            self.payload -= length;
            return length;
        }
        let taken = bytes.len().min(HEADER_LEN - self.header.len());
        self.header.extend_from_slice(&bytes[..taken]);
        if let Some((head, length)) = frame(&self.header) {
            calls.note_answer(head);
            let kind = head.kind();
            let is_block = matches!(kind, Kind::Headers | Kind::PushPromise | Kind::Continuation);
            self.has_gap = !is_block || head.flag() & END_HEADERS != 0;
            self.has_gone_away |= kind == Kind::GoAway;
            self.setting = (kind == Kind::Settings).then(Setting::default);
            self.payload = length - HEADER_LEN;
            self.header.clear();
        }
        taken
    }
}

impl Setting {
    /// A table is cut to what two bytes can say, which the gateway's own holds.
    fn limit(&mut self, byte: &mut u8) {
        match (self.place, self.id) {
            (0 | 1, id) => (self.id, self.is_too_large) = (id << 8 | u16::from(*byte), false),
            (_, TRUE_BINARY_METADATA) => *byte = 0,
            (2 | 3, HEADER_TABLE_SIZE) => self.is_too_large |= std::mem::take(byte) != 0,
            _ if self.is_too_large => *byte = u8::MAX,
            _ => {}
        }
        self.place = (self.place + 1) % SETTING_BYTES;
    }
}
