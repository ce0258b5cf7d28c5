//! The items that one of a phone's sessions carries.

use homing::quic::{Connection, Dir, ReadError, StreamId};

use super::heading::{Heading, RECEIPT_BYTES, Resumption};
use super::outbox::Outbox;
use super::pattern::{Flow, Pattern};
use super::wire::{CANCELLED, priority};
use super::{Contents, Event, Outgoing, Refusal};
use crate::item::Rank;
use crate::{ItemId, Name};

/// In the order in which they began. They share no bandwidth: one is sent only when those ahead of it
/// have nothing to send.
#[derive(Debug, Default)]
pub(super) struct Sendings(Vec<Sending>);

#[derive(Debug)]
struct Sending {
    heading: Heading,
    rank: Rank,
    stream: Option<StreamId>,
    unsent: Outbox,
    receipt: Vec<u8>,
    /// It waits here for those of the items ahead of it.
    outcome: Option<Result<(), Refusal>>,
}

impl Sendings {
    pub fn push(&mut self, driver: &Name, item: &Outgoing) {
        let (rank, size) = (item.rank(), item.contents.size());
        let mut pattern = Pattern::of_photo(driver, &item.id.delivery);
        let passed = self.0.iter().filter(|it| it.rank < rank);
        let heading = Heading {
            id: item.id.clone(),
            size,
            headers: item.headers.clone(),
            passes: passed.filter_map(|it| it.stream).take(255).collect(),
            resumption: item.saved.filter(|it| it.bytes <= size).map(|saved| {
                let digest = item.contents.digest(pattern);
                Resumption { saved, digest }
            }),
        };
        let (mut unsent, offset) = (Outbox::default(), heading.offset());
        unsent.push(heading.encode());
        pattern.skip(offset);
        match &item.contents {
            Contents::Bytes(bytes) => unsent.push(bytes.slice(offset as usize..)),
            Contents::Test(_) => unsent.push_test(pattern, size - offset),
        }
        self.0.reserve_exact(1);
        self.0.push(Sending {
            heading,
            rank,
            stream: None,
            unsent,
            receipt: Vec::new(),
            outcome: None,
        });
    }

    /// Stops sending an item. If it `is_cancelled`, the backend drops its pieces too.
    pub fn abandon(&mut self, session: &mut Connection, id: &ItemId, is_cancelled: bool) {
        let code = if is_cancelled {
            CANCELLED
        } else {
            Refusal::Malformed.code()
        };
        let abandoned = self.0.extract_if(.., |it| it.heading.id == *id);
        for stream in abandoned.filter_map(|it| it.stream) {
            session.reset(stream, code);
            session.stop(stream, code);
        }
        self.0.shrink_to_fit();
    }

    /// Whether a later item waits for this one. Its backend would store that as soon as this was abandoned.
    pub fn holds_back_another(&self, id: &ItemId) -> bool {
        let mut items = self.0.iter().skip_while(|it| it.heading.id != *id);
        let item = items.next();
        item.is_some_and(|item| items.any(|later| later.rank <= item.rank))
    }

    /// An outcome that waits for no other.
    pub fn next_outcome(&mut self) -> Option<Event> {
        let (index, outcome) = self.0.iter().enumerate().find_map(|(index, item)| {
            let outcome = item.outcome?;
            (self.0[..index].iter().all(|it| it.rank < item.rank)).then_some((index, outcome))
        })?;
        let id = self.0.remove(index).heading.id;
        self.0.shrink_to_fit();
        Some(match outcome {
            Ok(()) => Event::Confirmed(id),
            Err(refusal) => Event::Refused(id, refusal),
        })
    }

    /// The bytes that have never left, of the items that one of this rank would follow. An event
    /// comes when some are acknowledged.
    pub fn unsent_bytes(&self, session: &mut Connection, rank: Rank) -> u64 {
        let ahead = self.0.iter().filter(|it| it.rank >= rank);
        ahead
            .map(|it| it.unsent.end() - it.outstanding(session).end)
            .sum()
    }

    /// How much of an item's body the fleet has, as far as this session shows.
    pub fn delivered_bytes(&self, session: &mut Connection, id: &ItemId) -> Option<u64> {
        let item = self.0.iter().find(|it| it.heading.id == *id)?;
        let missing = item.unsent.end() - item.outstanding(session).start;
        Some(item.heading.size.saturating_sub(missing))
    }

    pub fn ids(&self) -> impl ExactSizeIterator<Item = &ItemId> {
        self.0.iter().map(|it| &it.heading.id)
    }

    pub fn id_on(&self, stream: StreamId) -> Option<ItemId> {
        let item = self.0.iter().find(|it| it.stream == Some(stream))?;
        Some(item.heading.id.clone())
    }

    pub fn open_streams(&mut self, session: &mut Connection) {
        for index in 0..self.0.len() {
            let rank = self.0[index].rank;
            let is_ahead = |(other, it): &(usize, &Sending)| (it.rank, index) > (rank, *other);
            let ahead = self.0.iter().enumerate().filter(is_ahead).count();
            let item = &mut self.0[index];
            let is_new = item.stream.is_none();
            item.stream = item.stream.or_else(|| session.open(Dir::Bidi));
            let Some(stream) = item.stream else { break };
            let bulk_priority = priority::PHOTO - i8::try_from(ahead).unwrap_or(i8::MAX);
            session.set_priority(
                stream,
                if rank.is_small {
                    priority::MESSAGE
                } else {
                    bulk_priority
                },
            );
            if is_new {
                if !rank.is_small {
                    session.mark_upload(stream);
                    session.expect_length(stream, item.unsent.end());
                }
                self.write(session, stream);
            }
        }
    }

    /// Says whether the stream is an item's.
    pub fn write(&mut self, session: &mut Connection, stream: StreamId) -> bool {
        let Some(item) = self.0.iter_mut().find(|it| it.stream == Some(stream)) else {
            return false;
        };
        if !item.unsent.is_empty() && item.unsent.flush(session, stream) {
            _ = session.finish(stream);
        }
        true
    }

    pub fn read(
        &mut self,
        session: &mut Connection,
        stream: StreamId,
        driver: &Name,
        emit: &mut impl FnMut(Event),
    ) {
        let awaits = |it: &&mut Sending| it.stream == Some(stream) && it.outcome.is_none();
        if let Some(item) = self.0.iter_mut().find(awaits) {
            let report_wrong = |flow| emit(Event::WrongByte { flow, offset: 0 });
            item.outcome = item.read_outcome(session, stream, driver, report_wrong);
            if let Some(Err(refusal)) = item.outcome {
                refusal.end_stream(session, stream);
            }
        }
        std::iter::from_fn(|| self.next_outcome()).for_each(emit);
    }
}

impl Sending {
    /// From the stream's first unacknowledged byte to its first unsent one.
    fn outstanding(&self, session: &mut Connection) -> std::ops::Range<u64> {
        let (Some(stream), end) = (self.stream, self.unsent.end()) else {
            return 0..0;
        };
        session
            .watch_delivery(stream)
            .filter(|_| self.outcome.is_none())
            .unwrap_or(end..end)
    }

    fn read_outcome(
        &mut self,
        session: &mut Connection,
        stream: StreamId,
        driver: &Name,
        report_wrong: impl FnOnce(Flow),
    ) -> Option<Result<(), Refusal>> {
        let mut buffer = [0; RECEIPT_BYTES];
        while self.receipt.len() <= RECEIPT_BYTES {
            match session.read(stream, &mut buffer) {
                Ok(length @ 1..) => self.receipt.extend_from_slice(&buffer[..length]),
                Err(ReadError::Blocked | ReadError::Closed | ReadError::UnknownStream) => {
                    return None;
                }
                Err(ReadError::Reset(code)) => {
                    let refusal = self.understand(Refusal::from_code(code));
                    if refusal == Refusal::WrongByte {
                        report_wrong(Flow::Photo);
                    }
                    return Some(Err(refusal));
                }
                Ok(0) => break,
            }
        }
        if self.receipt != self.heading.receipt(driver) {
            report_wrong(Flow::Receipt);
            return Some(Err(Refusal::StoreFailed));
        }
        Some(Ok(()))
    }

    /// Our headings are well formed, so a backend that calls a long one malformed is of an earlier
    /// release. The item must then be kept.
    fn understand(&self, refusal: Refusal) -> Refusal {
        use Refusal::{Malformed, PiecesLost, StoreFailed};
        match refusal {
            Malformed | PiecesLost if self.heading.resumption.is_some() => PiecesLost,
            Malformed if self.heading.is_short() => Malformed,
            Malformed | PiecesLost => StoreFailed,
            other => other,
        }
    }
}
