//! The phone's side of one session.

use aws_lc_rs::digest::{SHA256, digest};
use bytes::{Buf, Bytes};
use homing::quic::{Connection, Dir, Event as Transport, ReadError, StreamId};

use super::outbox::Outbox;
use super::pattern::{Flow, PROBE_CONTENT_BYTES, Pattern};
use super::sending::Sendings;
use super::wire::{
    self, CONTROL_STREAM, Deframer, PROBE_BYTES, PROBE_STREAM, Piece, kind, priority,
};
use super::{
    Fault, LoadPlan, Origin, Outgoing, Owner, PingOutcome, Refusal, Saved, UpdateLabel,
    UpdateOutcome,
};
use crate::{ItemId, Name, token};

/// The bytes of a ping or an item.
#[derive(Clone, Debug, PartialEq)]
pub enum Contents {
    Bytes(Bytes),
    /// This many bytes of a load test's contents, which are made as they are sent.
    Test(u64),
}

impl Contents {
    pub(super) const NONE: Self = Self::Bytes(Bytes::new());

    pub fn size(&self) -> u64 {
        match self {
            Self::Bytes(bytes) => bytes.len() as u64,
            Self::Test(size) => *size,
        }
    }

    pub(super) fn digest(&self, test: Pattern) -> [u8; 32] {
        let hash = match self {
            Self::Bytes(bytes) => digest(&SHA256, bytes),
            Self::Test(size) => {
                let mut bytes = vec![0; *size as usize];
                test.fill(&mut bytes);
                digest(&SHA256, &bytes)
            }
        };
        hash.as_ref().try_into().expect("SHA-256 gives 32 bytes")
    }

    pub(super) fn held_bytes(&self) -> usize {
        match self {
            Self::Bytes(bytes) => bytes.len(),
            Self::Test(_) => 0,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// The token was accepted. The owner is given in a load test.
    Welcomed(Option<Owner>),
    /// Each update that has a label needs [`PhoneSession::answer_update`], in their order.
    Update(Option<UpdateLabel>, Vec<u8>),
    /// This became of the pings below this number, that have had no outcome yet.
    PingsSettled(u64, PingOutcome),
    /// The backend wants again every ping that has no outcome.
    PingsWanted,
    /// The token will soon expire.
    TokenWanted,
    /// The item is stored, and its receipt has been checked. Outcomes come in the order of their items,
    /// but for one that passes those of a lower rank.
    Confirmed(ItemId),
    Refused(ItemId, Refusal),
    Saved(ItemId, Saved),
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
    /// The number that the backend will give the next ping, unless it is told another.
    next_ping: u64,
    /// The label of the update that comes next.
    update_label: Option<UpdateLabel>,
    probes: Probes,
    pub(super) items: Sendings,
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

impl PhoneSession {
    /// Queues the hello. It is written on `Connected`, or by [`Self::flush`].
    pub fn new(token: &str, plan: Option<&LoadPlan>) -> Result<Self, Fault> {
        // The name only seeds a load test's patterns, and a JWT's claims need not show it.
        let unnamed = || "bearer".parse().ok().filter(|_| token::is_jwt(token));
        let driver = (token::bearer(token).or_else(unnamed)).ok_or(Fault::InvalidToken)?;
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
            next_ping: 0,
            update_label: None,
            probes: Probes {
                outbox: Outbox::default(),
                to_send: pattern(Flow::Probe),
                to_receive: pattern(Flow::Probe),
                sent: 0,
                echoed: 0,
                echo: [0; PROBE_BYTES],
                echo_read: 0,
            },
            items: Sendings::default(),
            driver,
        })
    }

    /// Sends the hello, and says that this phone marks its pings, can keep them, answers updates, renews
    /// its token and resumes uploads. It counts the session in `origin`. It fails on a malformed token,
    /// and on a session that has been greeted already, which it leaves alone.
    pub fn greet(
        session: &mut Connection,
        origin: &mut Origin,
        token: &str,
        plan: Option<&LoadPlan>,
    ) -> Result<Self, Fault> {
        let mut protocol = Self::new(token, plan)?;
        if session.peek(CONTROL_STREAM) != Err(ReadError::UnknownStream) {
            return Err(Fault::Malformed);
        }
        let body = [origin.encode(), vec![wire::KEEPS_PINGS, wire::RESUMES]].concat();
        protocol.send_message(session, kind::ORIGIN, &body);
        origin.session = origin.session.wrapping_add(1);
        Ok(protocol)
    }

    pub fn send_network(&mut self, session: &mut Connection, name: &str) {
        self.send_message(session, kind::NETWORK, name.as_bytes());
    }

    pub fn report_waits(&mut self, session: &mut Connection, report: &[u8]) {
        self.send_message(session, kind::WAITS, report);
    }

    pub fn send_history(&mut self, session: &mut Connection, history: &[u8]) {
        self.send_message(session, kind::HISTORY, history);
    }

    /// Where the last message ends in the control stream.
    pub fn written(&self) -> u64 {
        self.control.end()
    }

    pub fn send_token(&mut self, session: &mut Connection, token: &str) {
        self.send_message(session, kind::TOKEN, token.as_bytes());
    }

    /// Returns the offset at which the answer ends, for comparing with [`Self::acknowledged`].
    pub fn answer_update(
        &mut self,
        session: &mut Connection,
        answer: Option<UpdateOutcome>,
    ) -> u64 {
        self.send_message(
            session,
            kind::UPDATE_ANSWER,
            &[UpdateOutcome::encode(answer)],
        );
        self.control.end()
    }

    /// Returns the offset at which the ping ends, for comparing with [`Self::acknowledged`].
    /// Outside a load test, a ping may be at most [`super::MAX_MESSAGE_BYTES`] long.
    pub fn send_ping(&mut self, session: &mut Connection, number: u64, ping: &Contents) -> u64 {
        let control = &mut self.control;
        if std::mem::replace(&mut self.next_ping, number + 1) != number {
            control.push_message(kind::PING_NUMBER, &number.to_be_bytes());
        }
        match ping {
            Contents::Bytes(bytes) => control.push_message(kind::PING, bytes),
            Contents::Test(size) => {
                control.push_test_message(kind::TEST_PING, &mut self.pings, *size as u32)
            }
        }
        self.flush_messages(session);
        self.control.end()
    }

    /// Asks for the outcomes of the pings so far, as soon as each is known.
    pub fn await_pings(&mut self, session: &mut Connection) {
        self.send_message(session, kind::PINGS_AWAITED, &[]);
    }

    /// How much of the control stream has reached the backend. An event follows when more has.
    pub fn acknowledged(&mut self, session: &mut Connection) -> u64 {
        let outstanding = session.watch_delivery(CONTROL_STREAM);
        outstanding.map_or(0, |outstanding| outstanding.start)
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

    pub fn send_item(&mut self, session: &mut Connection, item: &Outgoing) {
        self.items.push(&self.driver, item);
        self.flush(session);
    }

    /// The items that have neither a receipt nor a refusal.
    pub fn unconfirmed(&self) -> impl ExactSizeIterator<Item = &ItemId> {
        self.items.ids()
    }

    /// Whether the control stream has taken all that was written to it.
    pub fn has_room_for_pings(&self) -> bool {
        self.control.is_empty()
    }

    /// Whether the control and probe streams are open, so that another may be.
    pub(super) fn has_first_streams(&self) -> bool {
        self.opened == 2
    }

    /// Opens streams, and writes what is queued.
    pub fn flush(&mut self, session: &mut Connection) {
        if self.flush_messages(session) {
            self.items.open_streams(session);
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
            Transport::Readable(stream) => {
                self.items.read(session, stream, &self.driver, &mut emit)
            }
            Transport::Writable(stream) if !self.items.write(session, stream) => {
                _ = self.flush_messages(session)
            }
            _ => {}
        }
        Ok(())
    }

    fn send_message(&mut self, session: &mut Connection, kind: u8, body: &[u8]) {
        self.control.push_message(kind, body);
        self.flush_messages(session);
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
                    kind::UPDATE_ID => self.update_label = Some(UpdateLabel::decode(bytes)?),
                    kind::UPDATE => emit(Event::Update(self.update_label.take(), bytes.to_vec())),
                    kind::PINGS_SETTLED => {
                        let below = bytes.try_get_u64()?;
                        emit(Event::PingsSettled(below, PingOutcome::decode(bytes)))
                    }
                    kind::PINGS_WANTED => emit(Event::PingsWanted),
                    kind::SAVED => {
                        let id = self.items.id_on(StreamId(bytes.try_get_u64()?));
                        let saved = Saved::decode(&mut bytes).ok_or(Fault::Malformed)?;
                        id.into_iter().for_each(|id| emit(Event::Saved(id, saved)));
                    }
                    kind::TOKEN_WANTED => emit(Event::TokenWanted),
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
