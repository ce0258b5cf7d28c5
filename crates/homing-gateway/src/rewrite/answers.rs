//! Follows an HTTP/2 service's frames, and takes back any offer of a coding of headers that the gateway cannot read.

use h2::frame::{HEADER_LEN, Kind, StreamId};

use super::http2::frame;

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
}

#[derive(Default)]
struct Setting {
    place: usize,
    id: u16,
    is_too_large: bool,
}

impl Answers {
    pub fn follow(&mut self, mut bytes: &mut [u8], mut note_reset: impl FnMut(StreamId)) {
        while !bytes.is_empty() {
            let (payload, rest) = bytes.split_at_mut(bytes.len().min(self.payload));
            if let Some(setting) = &mut self.setting {
                payload.iter_mut().for_each(|it| setting.limit(it));
            }
            self.payload -= payload.len();
            let (header, rest) = rest.split_at_mut(rest.len().min(HEADER_LEN - self.header.len()));
            self.header.extend_from_slice(header);
            if let Some((head, length)) = frame(&self.header) {
                if head.kind() == Kind::Reset {
                    note_reset(head.stream_id());
                }
                self.setting = (head.kind() == Kind::Settings).then(Setting::default);
                self.payload = length - HEADER_LEN;
                self.header.clear();
            }
            bytes = rest;
        }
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
