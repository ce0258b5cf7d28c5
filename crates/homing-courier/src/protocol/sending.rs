//! The items that one of a phone's sessions carries.

use homing::quic::{Connection, Dir, ReadError, StreamId};

use super::heading::{Heading, RECEIPT_BYTES, Resumption};
use super::outbox::Outbox;
use super::pattern::{Flow, Pattern};
use super::wire::{CANCELLED, priority};
use super::{Contents, Event, Outgoing, Refusal};
use crate::item::Rank;
use crate::{ItemId, Name};

/// A session has no more streams than this, and a heading has room to name them.
const MAX_NAMED: usize = 128;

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
        let earlier = |is_passed| {
            let items = self.0.iter().filter(|it| rank.passes(it.rank) == is_passed);
            items.filter_map(|it| it.stream).take(MAX_NAMED).collect()
        };
        let heading = Heading {
            id: item.id.clone(),
            size,
            headers: item.headers.clone(),
            passes: earlier(true),
            follows: earlier(false),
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

    /// Stops sending an item for good, so the backend drops its pieces too.
    pub fn cancel(&mut self, session: &mut Connection, id: &ItemId) {
        self.stop(session, id, CANCELLED);
    }

    /// Leaves an item to another session, unless a later one waits for it here, and would be deferred.
    pub fn abandon(&mut self, session: &mut Connection, id: &ItemId) {
        let mut items = self.0.iter().skip_while(|it| it.heading.id != *id);
        if (items.next()).is_some_and(|item| items.all(|later| later.rank.passes(item.rank))) {
            self.stop(session, id, Refusal::Malformed.code());
        }
    }

    #[cfg(feature = "client")]
    pub fn abandon_all(&mut self, session: &mut Connection) {
        for id in Vec::from_iter(self.ids().cloned()) {
            self.stop(session, &id, Refusal::Malformed.code());
        }
    }

    fn stop(&mut self, session: &mut Connection, id: &ItemId, code: u64) {
        let stopped = self.0.extract_if(.., |it| it.heading.id == *id);
        for stream in stopped.filter_map(|it| it.stream) {
            session.reset(stream, code);
            session.stop(stream, code);
        }
        self.0.shrink_to_fit();
        self.set_priorities(session);
    }

    /// An outcome that waits for no other.
    pub fn next_outcome(&mut self) -> Option<Event> {
        let (index, outcome) = self.0.iter().enumerate().find_map(|(index, item)| {
            let outcome = item.outcome?;
            (self.0[..index].iter().all(|it| item.rank.passes(it.rank))).then_some((index, outcome))
        })?;
        let item = self.0.remove(index);
        // Those that were deferred for its sake have only to be sent again, in their turn.
        let was_held = |later: &mut Sending| {
            item.holds_back(later) && later.outcome == Some(Err(Refusal::Deferred))
        };
        self.0.extract_if(index.., was_held).for_each(drop);
        let id = item.heading.id;
        self.0.shrink_to_fit();
        Some(match outcome {
            Ok(()) => Event::Confirmed(id),
            Err(refusal) => Event::Refused(id, refusal),
        })
    }

    /// The bytes that have never left, of the items that one of this rank would follow. An event
    /// comes when some are acknowledged.
    pub fn unsent_bytes(&self, session: &mut Connection, rank: Rank) -> u64 {
        let ahead = self.0.iter().filter(|it| !rank.passes(it.rank));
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

    /// Whether an item waits for a stream, so that a later one could not name it.
    pub fn lacks_stream(&self) -> bool {
        self.0.iter().any(|it| it.stream.is_none())
    }

    pub fn ids(&self) -> impl ExactSizeIterator<Item = &ItemId> {
        self.0.iter().map(|it| &it.heading.id)
    }

    pub fn id_on(&self, stream: StreamId) -> Option<ItemId> {
        let item = self.0.iter().find(|it| it.stream == Some(stream))?;
        Some(item.heading.id.clone())
    }

    pub fn open_streams(&mut self, session: &mut Connection) {
        while let Some(item) =
            (self.0.iter_mut()).find(|it| it.stream.is_none() && it.outcome.is_none())
            && let Some(stream) = session.open(Dir::Bidi)
        {
            item.stream = Some(stream);
            let (is_small, length) = (item.rank.is_small, item.unsent.end());
            self.set_priorities(session);
            if !is_small {
                session.mark_upload(stream);
                session.expect_length(stream, length);
            }
            self.write(session, stream);
        }
    }

    /// The first large item shares the link with streams to services, and each other waits for it.
    fn set_priorities(&self, session: &mut Connection) {
        let unanswered = || (self.0.iter().enumerate()).filter(|(_, it)| it.outcome.is_none());
        for (index, item) in unanswered() {
            let is_ahead = |(other, it): &(usize, &Sending)| match *other < index {
                true => !item.rank.passes(it.rank),
                false => it.rank.passes(item.rank),
            };
            let ahead = unanswered().filter(|it| !it.1.rank.is_small && is_ahead(it));
            let priority = match item.rank.is_small {
                true => priority::MESSAGE,
                false => priority::PHOTO - i8::try_from(ahead.count()).unwrap_or(i8::MAX),
            };
            item.stream
                .inspect(|&it| session.set_priority(it, priority));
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
        let awaits = |it: &Sending| it.stream == Some(stream) && it.outcome.is_none();
        let mut items = self.0.iter_mut().skip_while(|it| !awaits(it));
        if let Some(item) = items.next() {
            let report_wrong = |flow| emit(Event::WrongByte { flow, offset: 0 });
            match item.read_outcome(session, stream, driver, report_wrong) {
                Some(Err(refusal)) => item.refuse(session, refusal),
                outcome => item.outcome = outcome,
            }
            for later in items.filter(|it| it.outcome.is_none() && item.holds_back(it)) {
                later.refuse(session, Refusal::Deferred);
            }
            self.set_priorities(session);
        }
        std::iter::from_fn(|| self.next_outcome()).for_each(emit);
    }
}

impl Sending {
    fn refuse(&mut self, session: &mut Connection, refusal: Refusal) {
        self.outcome = Some(Err(refusal));
        self.stream.inspect(|&it| refusal.end_stream(session, it));
    }

    /// Whether it has been refused, and `later` must go again after it.
    fn holds_back(&self, later: &Self) -> bool {
        let is_same_delivery = self.heading.id.delivery == later.heading.id.delivery;
        !later.rank.passes(self.rank)
            && matches!(self.outcome, Some(Err(it)) if it.holds_back(is_same_delivery))
    }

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
