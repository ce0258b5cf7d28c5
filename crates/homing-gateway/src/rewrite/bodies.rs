//! Searches the bodies of HTTP/2 requests, which a service's proxy may pass on in HTTP/1.

use std::collections::HashMap;

use h2::frame::{HEADER_LEN, Head, Kind, StreamId};

use super::http2::{END_STREAM, PADDED};
use crate::http1::NotHttp;
use crate::smuggling::Forgeries;

/// Services allow about a tenth of this.
const MAX_BODIES: usize = 1024;

const TOO_LONG: NotHttp = NotHttp("a body that passes its length");

#[derive(Default)]
pub(super) struct Bodies {
    open: HashMap<StreamId, Body>,
    /// The DATA frame that is passing.
    data: Option<Data>,
}

struct Body {
    forgeries: Forgeries,
    /// What is left of its length. A proxy may pass it on as whole then, before its stream has ended.
    missing: Option<u64>,
}

struct Data {
    head: Head,
    passed: usize,
    /// Where the body's bytes end in the frame, as far as is known.
    end: usize,
}

impl Bodies {
    /// Call it at the start of each of the client's frames.
    pub fn begin(&mut self, head: Head, length: usize) -> Result<(), NotHttp> {
        let id = head.stream_id();
        self.data = None;
        match head.kind() {
            Kind::Data => {
                self.data = Some(Data {
                    head,
                    passed: 0,
                    end: length,
                })
            }
            Kind::Headers if head.flag() & END_STREAM != 0 => return self.end(id),
            Kind::Headers if self.open.len() >= MAX_BODIES => {
                return Err(NotHttp("over 1,024 unfinished requests"));
            }
            Kind::Reset => self.forget(id),
            _ => {}
        }
        Ok(())
    }

    /// Call it for a head that does not end its stream.
    pub fn expect(&mut self, id: StreamId, missing: Option<u64>, is_signed: bool) {
        let forgeries = Forgeries::new(is_signed);
        self.open.entry(id).or_insert(Body { forgeries, missing });
    }

    /// Takes the next bytes of the frame that was begun, with its header.
    pub fn check(&mut self, piece: &[u8]) -> Result<(), NotHttp> {
        let Some(Data { head, passed, end }) = &mut self.data else {
            return Ok(());
        };
        let (id, is_padded) = (head.stream_id(), head.flag() & PADDED != 0);
        if is_padded
            && let Some(&padding) = HEADER_LEN.checked_sub(*passed).and_then(|it| piece.get(it))
        {
            *end = end.saturating_sub(padding.into());
        }
        let start = HEADER_LEN + usize::from(is_padded);
        let [from, to] =
            [start, start.max(*end)].map(|it| it.saturating_sub(*passed).min(piece.len()));
        // The service ignores what comes for a stream that it has reset.
        if let Some(Body { forgeries, missing }) = self.open.get_mut(&id) {
            forgeries.check(&piece[from..to])?;
            *missing = (missing.map(|it| it.checked_sub((to - from) as u64).ok_or(TOO_LONG)))
                .transpose()?;
            if *missing == Some(0) {
                forgeries.end()?;
            }
        }
        *passed += piece.len();
        match *passed >= *end && head.flag() & END_STREAM != 0 {
            true => self.end(id),
            false => Ok(()),
        }
    }

    fn end(&mut self, id: StreamId) -> Result<(), NotHttp> {
        self.open
            .remove(&id)
            .map_or(Ok(()), |it| it.forgeries.end())
    }

    /// A client says no more of a stream that the service resets.
    pub fn forget(&mut self, id: StreamId) {
        self.open.remove(&id);
    }

    pub fn held_bytes(&self) -> usize {
        self.open.capacity() * size_of::<(StreamId, Body)>()
    }
}
