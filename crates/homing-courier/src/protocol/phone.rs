//! The phone's side of one session.

use bytes::{Buf, Bytes};
use homing::quic::{Connection, Dir, Event as Transport, ReadError, StreamId};

use super::outbox::Outbox;
use super::pattern::{Flow, PROBE_CONTENT_BYTES, Pattern};
use super::wire::{
    self, CONTROL_STREAM, Deframer, PROBE_BYTES, PROBE_STREAM, Piece, RECEIPT_BYTES, kind, priority,
};
use super::{Fault, LoadPlan, Owner, Refusal};
use crate::{Name, token};

#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// The token was accepted. The owner is given in a load test.
    Welcomed(Option<Owner>),
    Update(Vec<u8>),
    /// The photo is stored. The receipt has been checked.
    Confirmed(Name),
    Refused(Name, Refusal),
    /// Probes are numbered from 0 in each session. In a load test, `arrived_us` is when the
    /// backend's application read this one.
    Echo {
        number: u32,
        arrived_us: u64,
    },
    /// A planned update has been read to its end and checked.
    TestUpdate {
        written_us: u64,
        bytes: u32,
    },
    /// Every planned update has been read.
    UpdatesEnded,
    /// Found by either end. The offset counts the flow's test contents, and is 0 where not known.
    WrongByte {
        flow: Flow,
        offset: u64,
    },
}

/// Messages queue here until the session has room for them, so they may be sent before it is up.
/// On an `Err`, close the session with the fault's code.
#[derive(Debug)]
pub struct PhoneSession {
    driver: Name,
    /// How many of the control and probe streams are open.
    opened: u8,
    deframer: Deframer,
    control: Outbox,
    pings: Pattern,
    updates: Pattern,
    stamp_us: u64,
    probes: Probes,
    photos: Vec<Photo>,
}

#[derive(Debug)]
struct Probes {
    outbox: Outbox,
    to_send: Pattern,
    to_receive: Pattern,
    sent: u32,
    echoed: u32,
    echo: [u8; PROBE_BYTES],
    echo_read: u8,
}

#[derive(Debug)]
struct Photo {
    delivery: Name,
    size: u64,
    stream: Option<StreamId>,
    unsent: Outbox,
    receipt: Vec<u8>,
}

impl PhoneSession {
    /// Queues the hello. It is written on `Connected`, or by [`Self::flush`].
    pub fn new(token: &str, plan: Option<&LoadPlan>) -> Result<Self, Fault> {
        let (driver, _) = token::claim(token).ok_or(Fault::InvalidToken)?;
        let session = plan.map_or(0, |plan| plan.session);
        let pattern = |flow| Pattern::of_session(&driver, session, flow);
        let mut control = Outbox::default();
        control.push_message(kind::HELLO, &wire::encode_hello(token, plan));
        Ok(Self {
            opened: 0,
            deframer: Deframer::default(),
            control,
            pings: pattern(Flow::Ping),
            updates: pattern(Flow::Update),
            stamp_us: 0,
            probes: Probes {
                outbox: Outbox::default(),
                to_send: pattern(Flow::Probe),
                to_receive: pattern(Flow::Probe),
                sent: 0,
                echoed: 0,
                echo: [0; PROBE_BYTES],
                echo_read: 0,
            },
            photos: Vec::new(),
            driver,
        })
    }

    /// A ping may be at most [`super::MAX_MESSAGE_BYTES`] long.
    pub fn send_ping(&mut self, session: &mut Connection, ping: &[u8]) {
        self.control.push_message(kind::PING, ping);
        self.flush_messages(session);
    }

    pub fn send_test_ping(&mut self, session: &mut Connection, bytes: u32) {
        self.control
            .push_test_message(kind::TEST_PING, &mut self.pings, bytes);
        self.flush_messages(session);
    }

    /// Returns the number that its [`Event::Echo`] will have.
    pub fn send_probe(&mut self, session: &mut Connection) -> u32 {
        let mut probe = vec![0; PROBE_BYTES];
        self.probes
            .to_send
            .skip(PROBE_CONTENT_BYTES as u64)
            .fill(&mut probe);
        self.probes.outbox.push(probe);
        self.probes.sent += 1;
        self.flush_messages(session);
        self.probes.sent - 1
    }

    pub fn send_photo(&mut self, session: &mut Connection, delivery: Name, photo: Bytes) {
        self.queue_photo(delivery, photo.len() as u64).push(photo);
        self.flush(session);
    }

    /// Its contents follow from the driver and `delivery`, and are made as they are sent.
    pub fn send_test_photo(&mut self, session: &mut Connection, delivery: Name, size: u64) {
        let contents = Pattern::of_photo(&self.driver, &delivery);
        self.queue_photo(delivery, size).push_test(contents, size);
        self.flush(session);
    }

    /// The delivery and size of each photo that has neither a receipt nor a refusal.
    pub fn unconfirmed(&self) -> impl ExactSizeIterator<Item = (&Name, u64)> {
        self.photos
            .iter()
            .map(|photo| (&photo.delivery, photo.size))
    }

    /// The memory held by pings that wait for room in the stream.
    pub fn queued_ping_bytes(&self) -> usize {
        self.control.held_bytes()
    }

    /// Opens streams, and writes what is queued.
    pub fn flush(&mut self, session: &mut Connection) {
        if !self.flush_messages(session) {
            return;
        }
        for photo in &mut self.photos {
            if photo.stream.is_none() {
                photo.stream = session.open(Dir::Bidi);
                let Some(stream) = photo.stream else { break };
                session.set_priority(stream, priority::PHOTO);
                session.mark_upload(stream);
                photo.flush(session);
            }
        }
    }

    pub fn handle_event(
        &mut self,
        session: &mut Connection,
        event: Transport,
        mut emit: impl FnMut(Event),
    ) -> Result<(), Fault> {
        match event {
            Transport::Connected | Transport::Openable(Dir::Bidi) => self.flush(session),
            Transport::Readable(CONTROL_STREAM) => self.read_control(session, &mut emit)?,
            Transport::Readable(PROBE_STREAM) => self.probes.read_echoes(session, &mut emit),
            Transport::Readable(stream) => self.read_receipt(session, stream, &mut emit),
            Transport::Writable(stream) => match self
                .photos
                .iter_mut()
                .find(|photo| photo.stream == Some(stream))
            {
                Some(photo) => photo.flush(session),
                None => _ = self.flush_messages(session),
            },
            _ => {}
        }
        Ok(())
    }

    fn queue_photo(&mut self, delivery: Name, size: u64) -> &mut Outbox {
        let mut unsent = Outbox::default();
        unsent.push(wire::photo_header(&delivery, size));
        self.photos.reserve_exact(1);
        &mut self
            .photos
            .push_mut(Photo {
                delivery,
                size,
                stream: None,
                unsent,
                receipt: Vec::new(),
            })
            .unsent
    }

    /// Says whether the control and probe streams are open.
    fn flush_messages(&mut self, session: &mut Connection) -> bool {
        for priority in [priority::MESSAGE, priority::PROBE]
            .into_iter()
            .skip(self.opened.into())
        {
            let Some(stream) = session.open(Dir::Bidi) else {
                return false;
            };
            session.set_priority(stream, priority);
            self.opened += 1;
        }
        self.probes.outbox.flush(session, PROBE_STREAM);
        self.control.flush(session, CONTROL_STREAM);
        true
    }

    fn read_control(
        &mut self,
        session: &mut Connection,
        emit: &mut impl FnMut(Event),
    ) -> Result<(), Fault> {
        self.deframer.read(
            session,
            |Piece {
                 kind,
                 mut bytes,
                 ends,
             }| {
                match kind {
                    kind::WELCOME if bytes.is_empty() => emit(Event::Welcomed(None)),
                    kind::WELCOME => emit(Event::Welcomed(Some(Owner::decode(bytes)?))),
                    kind::UPDATE => emit(Event::Update(bytes.to_vec())),
                    kind::STAMP => self.stamp_us = bytes.try_get_u64()?,
                    kind::TEST_UPDATE => {
                        if let Err(offset) = self.updates.check(bytes) {
                            emit(Event::WrongByte {
                                flow: Flow::Update,
                                offset,
                            });
                        }
                        if let Some(bytes) = ends {
                            emit(Event::TestUpdate {
                                written_us: self.stamp_us,
                                bytes,
                            });
                        }
                    }
                    kind::UPDATES_ENDED => emit(Event::UpdatesEnded),
                    kind::WRONG_BYTE => emit(Event::WrongByte {
                        flow: Flow::from_code(bytes.try_get_u8()?).ok_or(Fault::Malformed)?,
                        offset: bytes.try_get_u64()?,
                    }),
                    // Later releases may add kinds.
                    _ => {}
                }
                Ok(())
            },
        )
    }

    fn read_receipt(
        &mut self,
        session: &mut Connection,
        stream: StreamId,
        emit: &mut impl FnMut(Event),
    ) {
        let Some(index) = self
            .photos
            .iter()
            .position(|photo| photo.stream == Some(stream))
        else {
            return;
        };
        let Some(outcome) = self.photos[index].read_outcome(session, stream, &self.driver) else {
            return;
        };
        let Photo { delivery, .. } = self.photos.remove(index);
        self.photos.shrink_to_fit();
        match outcome {
            Ok(()) => emit(Event::Confirmed(delivery)),
            Err(Failure::Refused(refusal)) => {
                refusal.end_stream(session, stream);
                if refusal == Refusal::WrongByte {
                    emit(Event::WrongByte {
                        flow: Flow::Photo,
                        offset: 0,
                    });
                }
                emit(Event::Refused(delivery, refusal));
            }
            Err(Failure::WrongReceipt) => {
                Refusal::Malformed.end_stream(session, stream);
                emit(Event::WrongByte {
                    flow: Flow::Receipt,
                    offset: 0,
                });
                emit(Event::Refused(delivery, Refusal::StoreFailed));
            }
        }
    }
}

impl Probes {
    fn read_echoes(&mut self, session: &mut Connection, emit: &mut impl FnMut(Event)) {
        while let Ok(length @ 1..) =
            session.read(PROBE_STREAM, &mut self.echo[self.echo_read.into()..])
        {
            self.echo_read += length as u8;
            if usize::from(self.echo_read) < PROBE_BYTES {
                continue;
            }
            let (contents, mut arrival) = self.echo.split_at(PROBE_CONTENT_BYTES);
            if let Err(offset) = self.to_receive.check(contents) {
                emit(Event::WrongByte {
                    flow: Flow::Probe,
                    offset,
                });
            }
            emit(Event::Echo {
                number: self.echoed,
                arrived_us: arrival.get_u64(),
            });
            self.echoed = self.echoed.wrapping_add(1);
            self.echo_read = 0;
        }
    }
}

enum Failure {
    Refused(Refusal),
    WrongReceipt,
}

impl Photo {
    fn flush(&mut self, session: &mut Connection) {
        if let Some(stream) = self.stream
            && !self.unsent.is_empty()
            && self.unsent.flush(session, stream)
        {
            _ = session.finish(stream);
        }
    }

    fn read_outcome(
        &mut self,
        session: &mut Connection,
        stream: StreamId,
        driver: &Name,
    ) -> Option<Result<(), Failure>> {
        let mut buffer = [0; RECEIPT_BYTES];
        while self.receipt.len() <= RECEIPT_BYTES {
            match session.read(stream, &mut buffer) {
                Ok(length @ 1..) => self.receipt.extend_from_slice(&buffer[..length]),
                Err(ReadError::Blocked | ReadError::Closed | ReadError::UnknownStream) => {
                    return None;
                }
                Err(ReadError::Reset(code)) => {
                    return Some(Err(Failure::Refused(Refusal::from_code(code))));
                }
                Ok(0) => break,
            }
        }
        let right = self.receipt == wire::receipt(driver, &self.delivery, self.size);
        Some(right.then_some(()).ok_or(Failure::WrongReceipt))
    }
}
