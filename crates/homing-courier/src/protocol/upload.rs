//! The backend's side of one item's stream.

use homing::quic::{Connection, Load, ReadError, StreamId};

use super::backend::{Config, Desk};
use super::heading::{self, Heading};
use super::outbox::Outbox;
use super::pace::Pace;
use super::pattern::Pattern;
use super::setbacks::{Cause, Setbacks};
use super::wire::{CANCELLED, Refusal, priority};
use crate::Name;

/// What the write of a whole item takes while it waits for its turn.
#[cfg(feature = "server")]
const WRITE_BYTES: usize = 2 << 10;

#[derive(Debug)]
pub(super) struct Upload {
    pub stream: StreamId,
    stage: Stage,
}

#[derive(Debug)]
enum Stage {
    Heading(Vec<u8>),
    Body(Box<Body>),
    Storing(Box<Heading>),
    Confirming(Outbox),
    /// The item will come again, and those behind it have yet to be deferred.
    SetBack(Box<Cause>),
    /// It is no item, and its session has yet to take it over.
    Latest,
    Done,
}

#[derive(Debug)]
struct Body {
    missing_bytes: u64,
    heading: Heading,
    pace: Pace,
    expected: Option<Pattern>,
    kept: bool,
}

/// Why an item's stream cannot be read to its end.
#[derive(PartialEq)]
enum Failure {
    Refused(Refusal),
    CutOff(ReadError),
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

/// Whose items these are, and what to do with them.
pub(super) struct Sender<'a> {
    pub config: &'a Config,
    pub driver: &'a Name,
    pub under_test: bool,
    pub resumes: bool,
}

/// How far an item has come that has no outcome yet.
pub struct UploadProgress<'a> {
    pub stream: StreamId,
    pub heading: &'a Heading,
    pub received: u64,
    pub is_whole: bool,
}

impl Upload {
    pub fn new(stream: StreamId) -> Self {
        Self {
            stream,
            stage: Stage::Heading(Vec::new()),
        }
    }

    pub fn is_done(&self) -> bool {
        matches!(self.stage, Stage::Done)
    }

    /// Whether it has just turned out to carry latest values. It is then done.
    pub fn take_latest(&mut self) -> bool {
        let is_latest = matches!(self.stage, Stage::Latest);
        if is_latest {
            self.stage = Stage::Done;
        }
        is_latest
    }

    pub fn progress(&self) -> Option<UploadProgress<'_>> {
        let (heading, missing) = match &self.stage {
            Stage::Body(body) if body.kept => (&body.heading, Some(body.missing_bytes)),
            Stage::Storing(heading) => (&**heading, None),
            _ => return None,
        };
        Some(UploadProgress {
            stream: self.stream,
            heading,
            received: heading.size - missing.unwrap_or(0),
            is_whole: missing.is_none(),
        })
    }

    /// What it holds beyond a plain photo that has just begun. The store counts the body.
    #[cfg(feature = "server")]
    pub fn held_bytes(&self) -> usize {
        // The store's job has a copy of the headers, and so has a whole item's claim.
        // A small one counts as whole from its start, since only then can it be deferred.
        let (heading, is_whole) = match &self.stage {
            Stage::Heading(bytes) => return bytes.capacity(),
            Stage::Body(body) => (&body.heading, false),
            Stage::Storing(heading) => (&**heading, true),
            _ => return 0,
        };
        let (copies, more) = match is_whole {
            _ if heading.is_small() => (3, WRITE_BYTES + heading.size as usize),
            true => (3, WRITE_BYTES),
            false => (2, 0),
        };
        let streams = heading.passes.capacity() + heading.follows.capacity();
        copies * heading.headers.held_bytes() + streams * size_of::<StreamId>() + more
    }

    pub fn has_outcome(&self) -> bool {
        matches!(self.stage, Stage::Confirming(_) | Stage::Done)
    }

    /// Whether this item's receipt may come before the outcome of an `earlier` one.
    pub fn passes(&self, earlier: StreamId) -> bool {
        matches!(&self.stage, Stage::Storing(heading) if heading.passes.contains(&earlier))
    }

    pub fn receive(
        &mut self,
        session: &mut Connection,
        desk: &mut impl Desk,
        sender: &Sender<'_>,
        now_us: u64,
    ) {
        let read = self.read_heading(session, desk, sender);
        let Err(failure) = read.and_then(|()| self.read_body(session, desk, sender, now_us)) else {
            return;
        };
        let is_cancelled = failure == Failure::CutOff(ReadError::Reset(CANCELLED));
        if matches!(&self.stage, Stage::Body(body) if body.kept) {
            desk.abandon_item(self.stream, is_cancelled);
        }
        if let Failure::Refused(refusal) = failure {
            self.conclude(session, sender.driver, Err(refusal));
            return;
        }
        self.conclude(session, sender.driver, Err(Refusal::Malformed));
        if !is_cancelled {
            self.set_back(Refusal::Deferred, None);
        }
    }

    pub fn take_setback(&mut self) -> Option<Cause> {
        let Stage::SetBack(cause) = &self.stage else {
            return None;
        };
        let cause = (**cause).clone();
        self.stage = Stage::Done;
        Some(cause)
    }

    pub fn defer_if_behind(
        &mut self,
        session: &mut Connection,
        desk: &mut impl Desk,
        setbacks: &Setbacks,
    ) {
        if let Some(cause) =
            (self.progress()).and_then(|it| setbacks.ahead_of(it.stream, it.heading))
        {
            desk.abandon_item(self.stream, false);
            Refusal::Deferred.end_stream(session, self.stream);
            self.set_back(cause.refusal, cause.delivery);
        }
    }

    fn set_back(&mut self, refusal: Refusal, delivery: Option<Name>) {
        self.stage = match refusal.holds_back(true) {
            true => Stage::SetBack(Cause { refusal, delivery }.into()),
            false => Stage::Done,
        };
    }

    /// Returns the heading of an item that gets its receipt.
    pub fn conclude(
        &mut self,
        session: &mut Connection,
        driver: &Name,
        outcome: Result<(), Refusal>,
    ) -> Option<Box<Heading>> {
        match (outcome, &self.stage) {
            (Ok(()), Stage::Storing(heading)) => {
                let stored = heading.clone();
                let mut outbox = Outbox::default();
                outbox.push(heading.receipt(driver).to_vec());
                self.stage = Stage::Confirming(outbox);
                self.flush(session);
                return Some(stored);
            }
            (Ok(()), _) => {}
            (Err(refusal), _) => {
                refusal.end_stream(session, self.stream);
                self.set_back(
                    refusal,
                    self.progress().map(|it| it.heading.id.delivery.clone()),
                );
            }
        }
        None
    }

    pub fn flush(&mut self, session: &mut Connection) {
        if let Stage::Confirming(outbox) = &mut self.stage
            && outbox.flush(session, self.stream)
        {
            _ = session.finish(self.stream);
            self.stage = Stage::Done;
        }
    }

    fn read_heading(
        &mut self,
        session: &mut Connection,
        desk: &mut impl Desk,
        sender: &Sender<'_>,
    ) -> Result<(), Failure> {
        while let Stage::Heading(bytes) = &mut self.stage {
            let missing = Heading::length(bytes).ok_or(Refusal::Malformed)? - bytes.len();
            if !heading::may_name_service(bytes) {
                session.mark_upload(self.stream);
            } else if *bytes == heading::LATEST {
                self.stage = Stage::Latest;
                break;
            } else if let Some(service) = heading::decode_service(bytes) {
                session.mark_lasting(self.stream);
                session.set_priority(self.stream, priority::SERVICE);
                desk.open_service(self.stream, service)?;
                self.stage = Stage::Done;
                break;
            }
            if missing == 0 {
                let heading = Heading::decode(bytes).ok_or(Refusal::Malformed)?;
                #[cfg(feature = "server")]
                if session.has_its_share_of_uploads() {
                    return Err(Refusal::Deferred.into());
                }
                self.stage = Stage::Body(self.begin(desk, sender, heading)?.into());
                break;
            }
            let mut buffer = [0; 256];
            match session.read(self.stream, &mut buffer[..missing.min(256)]) {
                Ok(length @ 1..) => bytes.extend_from_slice(&buffer[..length]),
                Err(ReadError::Blocked) => break,
                Ok(0) => return Err(Refusal::Malformed.into()),
                Err(error) => return Err(Failure::CutOff(error)),
            }
        }
        Ok(())
    }

    fn begin(
        &self,
        desk: &mut impl Desk,
        sender: &Sender<'_>,
        heading: Heading,
    ) -> Result<Body, Refusal> {
        let Sender {
            config,
            driver,
            under_test,
            ..
        } = *sender;
        if heading.size > config.max_photo_bytes {
            return Err(Refusal::TooLarge);
        }
        // Only a phone that asked for a load test can get a receipt for a photo that is not stored.
        let kept = !(under_test && config.load.is_some_and(|load| load.discard_photos));
        if kept {
            desk.begin_item(self.stream, driver, &heading)?;
        }
        let mut expected = Pattern::of_photo(driver, &heading.id.delivery);
        expected.skip(heading.offset());
        Ok(Body {
            missing_bytes: heading.size - heading.offset(),
            heading,
            pace: Pace::default(),
            expected: under_test.then_some(expected),
            kept,
        })
    }

    fn read_body(
        &mut self,
        session: &mut Connection,
        desk: &mut impl Desk,
        sender: &Sender<'_>,
        now_us: u64,
    ) -> Result<(), Failure> {
        let load = session.upload_advanced().map(|at| session.fleet_load(at));
        let is_busy = load > Some(Load::Normal);
        while let Stage::Body(body) = &mut self.stage {
            match session.peek(self.stream) {
                Ok(mut bytes @ [_, ..]) => {
                    if body.kept {
                        bytes = &bytes[..bytes.len().min(desk.item_room(self.stream))];
                    }
                    let length @ 1.. = bytes.len() else {
                        break;
                    };
                    body.missing_bytes = body
                        .missing_bytes
                        .checked_sub(length as u64)
                        .ok_or(Refusal::Malformed)?;
                    if let Some(expected) = &mut body.expected {
                        expected.check(bytes).map_err(|_| Refusal::WrongByte)?;
                    }
                    if body.kept {
                        desk.item_bytes(self.stream, bytes);
                        if is_busy {
                            body.pace.pass(length as u64);
                        } else if body.pace.count(length as u64, body.heading.size, now_us)
                            && sender.resumes
                            && body.missing_bytes > 0
                        {
                            desk.save_piece(self.stream);
                        }
                    }
                    session.consume(self.stream, length);
                }
                Err(ReadError::Blocked) => break,
                Ok([]) if body.missing_bytes == 0 => {
                    // Reading the end frees the stream's receiving half.
                    _ = session.read(self.stream, &mut [0]);
                    let kept = body.kept;
                    self.stage = Stage::Storing(body.heading.clone().into());
                    if kept {
                        desk.end_item(self.stream);
                    } else {
                        self.conclude(session, sender.driver, Ok(()));
                    }
                }
                Ok([]) => return Err(Refusal::Malformed.into()),
                Err(error) => return Err(Failure::CutOff(error)),
            }
        }
        Ok(())
    }
}
