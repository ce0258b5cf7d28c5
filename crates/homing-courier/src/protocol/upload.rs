//! The backend's side of one photo's stream.

use homing::quic::{Connection, ReadError, StreamId};

use super::backend::{Config, Desk};
use super::outbox::Outbox;
use super::pattern::Pattern;
use super::wire::{self, RECEIPT_BYTES, Refusal};
use crate::Name;

#[derive(Debug)]
pub(super) struct Upload {
    pub stream: StreamId,
    stage: Stage,
}

#[derive(Debug)]
enum Stage {
    Header(Vec<u8>),
    Body(Body),
    Storing(Label),
    Confirming(Outbox),
    Done,
}

#[derive(Debug)]
struct Body {
    missing_bytes: u64,
    label: Label,
    expected: Option<Pattern>,
    kept: bool,
}

/// What the header said of a photo, and the receipt that follows from it.
#[derive(Clone, Debug)]
struct Label {
    delivery: Name,
    size: u64,
    receipt: [u8; RECEIPT_BYTES],
}

/// Whose photos these are, and what to do with them.
pub(super) struct Sender<'a> {
    pub config: &'a Config,
    pub driver: &'a Name,
    pub under_test: bool,
}

impl Upload {
    pub fn new(stream: StreamId) -> Self {
        Self {
            stream,
            stage: Stage::Header(Vec::new()),
        }
    }

    pub fn is_done(&self) -> bool {
        matches!(self.stage, Stage::Done)
    }

    pub fn has_outcome(&self) -> bool {
        matches!(self.stage, Stage::Confirming(_) | Stage::Done)
    }

    pub fn receive(&mut self, session: &mut Connection, desk: &mut impl Desk, sender: &Sender<'_>) {
        if let Err(refusal) = self
            .read_header(session, desk, sender)
            .and_then(|()| self.read_body(session, desk))
        {
            if matches!(self.stage, Stage::Body(Body { kept: true, .. })) {
                desk.abandon_photo(self.stream);
            }
            self.conclude(session, Err(refusal));
        }
    }

    /// Returns the delivery and the size of a photo that gets its receipt.
    pub fn conclude(
        &mut self,
        session: &mut Connection,
        outcome: Result<(), Refusal>,
    ) -> Option<(Name, u64)> {
        match (outcome, &self.stage) {
            (Ok(()), Stage::Storing(label)) => {
                let stored = (label.delivery.clone(), label.size);
                let mut outbox = Outbox::default();
                outbox.push(label.receipt.to_vec());
                self.stage = Stage::Confirming(outbox);
                self.flush(session);
                return Some(stored);
            }
            (Ok(()), _) => {}
            (Err(refusal), _) => {
                refusal.end_stream(session, self.stream);
                self.stage = Stage::Done;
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

    fn read_header(
        &mut self,
        session: &mut Connection,
        desk: &mut impl Desk,
        sender: &Sender<'_>,
    ) -> Result<(), Refusal> {
        while let Stage::Header(header) = &mut self.stage {
            let wanted = header
                .first()
                .map_or(1, |&length| 1 + usize::from(length) + 8);
            if header.len() == wanted {
                let (delivery, size) = header[1..].split_last_chunk().ok_or(Refusal::Malformed)?;
                let delivery = Name::from_bytes(delivery).map_err(|_| Refusal::Malformed)?;
                let size = u64::from_be_bytes(*size);
                self.stage = Stage::Body(self.begin(desk, sender, &delivery, size)?);
                break;
            }
            let mut buffer = [0; u8::MAX as usize + 8];
            match session.read(self.stream, &mut buffer[..wanted - header.len()]) {
                Ok(length @ 1..) => header.extend_from_slice(&buffer[..length]),
                Err(ReadError::Blocked) => break,
                Ok(0) | Err(_) => return Err(Refusal::Malformed),
            }
        }
        Ok(())
    }

    fn begin(
        &self,
        desk: &mut impl Desk,
        sender: &Sender<'_>,
        delivery: &Name,
        size: u64,
    ) -> Result<Body, Refusal> {
        let Sender {
            config,
            driver,
            under_test,
        } = *sender;
        if size > config.max_photo_bytes {
            return Err(Refusal::TooLarge);
        }
        // Only a phone that asked for a load test can get a receipt for a photo that is not stored.
        let kept = !(under_test && config.load.is_some_and(|load| load.discard_photos));
        if kept {
            desk.begin_photo(self.stream, driver, delivery)?;
        }
        Ok(Body {
            missing_bytes: size,
            label: Label {
                delivery: delivery.clone(),
                size,
                receipt: wire::receipt(driver, delivery, size),
            },
            expected: under_test.then(|| Pattern::of_photo(driver, delivery)),
            kept,
        })
    }

    fn read_body(&mut self, session: &mut Connection, desk: &mut impl Desk) -> Result<(), Refusal> {
        while let Stage::Body(body) = &mut self.stage {
            match session.peek(self.stream) {
                Ok(mut bytes @ [_, ..]) => {
                    if body.kept {
                        bytes = &bytes[..bytes.len().min(desk.photo_room(self.stream))];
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
                        desk.photo_bytes(self.stream, bytes);
                    }
                    session.consume(self.stream, length);
                }
                Err(ReadError::Blocked) => break,
                Ok([]) if body.missing_bytes == 0 => {
                    // Reading the end frees the stream's receiving half.
                    _ = session.read(self.stream, &mut [0]);
                    let kept = body.kept;
                    self.stage = Stage::Storing(body.label.clone());
                    if kept {
                        desk.end_photo(self.stream);
                    } else {
                        self.conclude(session, Ok(()));
                    }
                }
                Ok([]) | Err(_) => return Err(Refusal::Malformed),
            }
        }
        Ok(())
    }
}
