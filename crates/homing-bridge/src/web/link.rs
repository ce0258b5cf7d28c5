//! The two halves of a request's stream, in HTTP/3's frames (RFC 9114 §7).

use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Context, Poll};

use bytes::Bytes;
use h3::error::Code;
use h3::proto::frame::{Frame, FrameError};
use h3::proto::varint::BufMutExt;
use homing_quic::{Connection, ReadError, WriteError};

use super::session::{Session, Slot, State};

pub(super) const DATA: u64 = 0;
pub(super) const HEADERS: u64 = 1;

/// The most of a body that is passed on at once.
pub(super) const PIECE_BYTES: usize = 64 << 10;

/// Why a stream cannot go on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Cut {
    /// The backend has reset or stopped it with this code.
    By(u64),
    /// Or has fallen silent, for a request that is impatient.
    SessionEnded,
    Overdue,
    Malformed,
}

pub(super) enum Part {
    Fields(Bytes),
    Data(Bytes),
}

/// Dropping it cancels whatever of the stream has not ended.
pub(super) struct Link {
    session: Rc<Session>,
    key: usize,
}

pub(super) struct Writer {
    pub link: Rc<Link>,
    is_finished: bool,
}

pub(super) struct Reader {
    pub link: Rc<Link>,
    /// The start of a frame.
    partial: Vec<u8>,
    data_left: u64,
    has_ended: bool,
}

pub(super) async fn open(session: Rc<Session>) -> Option<(Writer, Reader)> {
    let key = session.open().await?;
    let link = Rc::new(Link { session, key });
    let writer = Writer {
        link: link.clone(),
        is_finished: false,
    };
    let reader = Reader {
        link,
        partial: Vec::new(),
        data_left: 0,
        has_ended: false,
    };
    Some((writer, reader))
}

impl Link {
    pub fn act<R>(&self, act: impl FnOnce(&mut Connection, &mut Slot) -> R) -> R {
        let State { quic, streams, .. } = &mut *self.session.act();
        act(quic, &mut streams[self.key])
    }

    /// For what sends nothing.
    pub fn note<R>(&self, note: impl FnOnce(&mut Slot) -> R) -> R {
        note(&mut self.session.state.borrow_mut().streams[self.key])
    }

    pub fn retire_session(&self) {
        self.session.retire();
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.session.act().streams.remove(self.key);
    }
}

impl Writer {
    pub async fn write(&mut self, kind: u64, payload: &[u8]) -> Result<(), Cut> {
        let mut header = [0; 16];
        let mut room = &mut header[..];
        room.write_var(kind);
        room.write_var(payload.len() as u64);
        let len = 16 - room.len();
        let mut parts = [&header[..len], payload];
        poll_fn(|cx| {
            self.link.act(|quic, slot| {
                for part in &mut parts {
                    while !part.is_empty() {
                        match quic.write(slot.id, part) {
                            Ok(len) => *part = &part[len..],
                            Err(WriteError::Blocked) => {
                                slot.writer = Some(cx.waker().clone());
                                return Poll::Pending;
                            }
                            Err(WriteError::Stopped(code)) => {
                                return Poll::Ready(Err(Cut::By(code)));
                            }
                            Err(_) => return Poll::Ready(Err(Cut::SessionEnded)),
                        }
                    }
                }
                Poll::Ready(Ok(()))
            })
        })
        .await
    }

    /// Ends when nothing more can be written.
    pub async fn stopped(&self) {
        poll_fn(|cx| {
            self.link.act(|quic, slot| match quic.write_room(slot.id) {
                Ok(_) | Err(WriteError::Blocked) => {
                    slot.writer = Some(cx.waker().clone());
                    Poll::Pending
                }
                Err(_) => Poll::Ready(()),
            })
        })
        .await;
    }

    pub fn finish(mut self) {
        self.is_finished = self.link.act(|quic, slot| quic.finish(slot.id).is_ok());
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        if !self.is_finished {
            let code = Code::H3_REQUEST_CANCELLED.value();
            self.link.act(|quic, slot| quic.reset(slot.id, code));
        }
    }
}

impl Reader {
    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    /// Gives `None` at the stream's end.
    pub fn poll(&mut self, cx: &mut Context<'_>) -> Poll<Result<Option<Part>, Cut>> {
        let link = self.link.clone();
        link.act(|quic, slot| {
            if slot.is_overdue {
                return Poll::Ready(Err(Cut::Overdue));
            }
            let part = self.take(quic, slot);
            match &part {
                Poll::Pending if slot.is_impatient && quic.is_silent() => {
                    return Poll::Ready(Err(Cut::SessionEnded));
                }
                Poll::Pending => slot.reader = Some(cx.waker().clone()),
                // An end that has come already can leave with this part.
                Poll::Ready(Ok(Some(_)))
                    if self.is_between_frames() && quic.peek(slot.id) == Ok(&[]) =>
                {
                    quic.consume(slot.id, 0);
                    self.has_ended = true;
                }
                Poll::Ready(_) => {}
            }
            part
        })
    }

    fn is_between_frames(&self) -> bool {
        self.data_left == 0 && self.partial.is_empty()
    }

    fn take(&mut self, quic: &mut Connection, slot: &Slot) -> Poll<Result<Option<Part>, Cut>> {
        while !self.has_ended {
            let bytes = match quic.peek(slot.id) {
                Ok([]) if self.is_between_frames() => {
                    quic.consume(slot.id, 0);
                    self.has_ended = true;
                    break;
                }
                Ok([]) => return Poll::Ready(Err(Cut::Malformed)),
                Ok(bytes) => bytes,
                Err(ReadError::Blocked) => return Poll::Pending,
                Err(ReadError::Reset(code)) => return Poll::Ready(Err(Cut::By(code))),
                Err(_) => return Poll::Ready(Err(Cut::SessionEnded)),
            };
            let (len, part) = self.parse(bytes)?;
            quic.consume(slot.id, len);
            if part.is_some() {
                return Poll::Ready(Ok(part));
            }
        }
        Poll::Ready(Ok(None))
    }

    /// Says how many of these bytes it has taken. The gateway sends only these two kinds of frame.
    fn parse(&mut self, bytes: &[u8]) -> Result<(usize, Option<Part>), Cut> {
        if self.data_left > 0 {
            let len = self.data_left.min(bytes.len().min(PIECE_BYTES) as u64);
            self.data_left -= len;
            let data = Bytes::copy_from_slice(&bytes[..len as usize]);
            return Ok((data.len(), Some(Part::Data(data))));
        }
        let (mut joined, mut start) = (std::mem::take(&mut self.partial), bytes);
        let held = joined.len();
        if held > 0 {
            joined.extend_from_slice(bytes);
            start = &joined;
        }
        let mut rest = start;
        let part = match Frame::decode(&mut rest) {
            Ok(Frame::Headers(block)) => Some(Part::Fields(block)),
            Ok(Frame::Data(len)) => {
                self.data_left = len.0;
                None
            }
            Err(FrameError::Incomplete(_)) => {
                self.partial = start.to_vec();
                return Ok((bytes.len(), None));
            }
            _ => return Err(Cut::Malformed),
        };
        Ok((start.len() - rest.len() - held, part))
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        if !self.has_ended && !self.link.session.state.borrow().is_abandoned {
            let code = Code::H3_REQUEST_CANCELLED.value();
            self.link.act(|quic, slot| quic.stop(slot.id, code));
        }
    }
}
