//! `h3`'s transport traits, over a session.

use std::future::poll_fn;
use std::io::IoSlice;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use h3::error::Code;
use h3::quic::{self, ConnectionErrorIncoming, StreamErrorIncoming, WriteBuf};
use homing::{CloseReason, RecvStream, SendStream, StreamError, StreamId};
use parking_lot::Mutex;

use super::frames::{FrameError, FrameGate};
use super::one_way::OneWayStreams;
use crate::tab::{Charge, Tab};

pub(super) struct Transport(Tab, OneWayStreams);

pub(super) struct Bidi(Sender, Receiver);

pub(super) struct Sender {
    stream: Arc<Mutex<SendStream>>,
    unsent: Option<WriteBuf<Bytes>>,
}

/// A control or QPACK stream of ours. Once the session has closed it discards what it is given, since
/// `h3` must start before it reads a request, and whole ones may be waiting.
///
/// It holds `None` if the session closed before it was opened.
pub(super) struct OneWay(Option<Sender>);

pub(super) struct Receiver {
    stream: RecvStream,
    gate: FrameGate,
    /// For the largest frame other than DATA, since `h3` keeps a copy of trailers.
    charge: Charge,
}

impl Transport {
    pub fn new(tab: Tab) -> Self {
        Self(tab, OneWayStreams::default())
    }
}

impl Bidi {
    pub fn new((send, stream): (SendStream, RecvStream), tab: &Tab) -> Self {
        Self(
            Sender::new(send),
            Receiver {
                stream,
                gate: FrameGate::for_request(),
                charge: tab.charge(0),
            },
        )
    }

    /// A second handle on the sending half, since `h3` cannot say when a client has stopped it.
    pub fn watch(&self) -> Sender {
        Sender {
            stream: self.0.stream.clone(),
            unsent: None,
        }
    }

    /// Ends once the request is known never to arrive whole.
    pub fn cut_off(&self) -> impl Future<Output = StreamError> + use<> {
        self.1.stream.cut_off()
    }

    /// Tells the client that it is safe to send the request elsewhere.
    pub fn reject(mut self) {
        self.0.reject();
        self.1.stream.stop(Code::H3_REQUEST_REJECTED.value());
    }
}

impl Sender {
    fn new(stream: SendStream) -> Self {
        Self {
            stream: Arc::new(Mutex::new(stream)),
            unsent: None,
        }
    }

    pub fn id(&self) -> StreamId {
        self.stream.lock().id()
    }

    /// Tells the client that it is safe to send the request again.
    pub fn reject(&self) {
        self.stream.lock().reset(Code::H3_REQUEST_REJECTED.value());
    }

    /// Waits until the client has all of the stream or wants no more, or the session has ended, which
    /// is an error. Only for the task that writes.
    pub async fn stopped(&self) -> Result<Option<u64>, StreamError> {
        poll_fn(|cx| self.stream.lock().poll_stopped(cx)).await
    }
}

impl quic::Connection<Bytes> for Transport {
    type RecvStream = Receiver;
    type OpenStreams = Self;

    fn poll_accept_recv(
        &mut self,
        cx: &mut Context<'_>,
    ) -> Poll<Result<Receiver, ConnectionErrorIncoming>> {
        let session = self.0.session();
        while let Poll::Ready(stream) = session.poll_accept_uni(cx) {
            self.1.add(stream.map_err(connection_error)?);
        }
        let stream = ready!(self.1.poll_control(cx)).map_err(|code| {
            session.close(
                code.value(),
                "a unidirectional stream breaks HTTP/3's rules",
            );
            let error_code = code.value();
            ConnectionErrorIncoming::ApplicationClose { error_code }
        })?;
        Poll::Ready(Ok(Receiver {
            stream,
            gate: FrameGate::for_control(),
            charge: self.0.charge(0),
        }))
    }

    /// The gateway accepts requests itself, since `h3` would never forget one that ended before its
    /// headers.
    fn poll_accept_bidi(
        &mut self,
        _: &mut Context<'_>,
    ) -> Poll<Result<Bidi, ConnectionErrorIncoming>> {
        Poll::Pending
    }

    fn opener(&self) -> Self {
        Self::new(self.0.clone())
    }
}

impl quic::OpenStreams<Bytes> for Transport {
    type BidiStream = Bidi;
    type SendStream = OneWay;

    fn poll_open_bidi(&mut self, cx: &mut Context<'_>) -> Poll<Result<Bidi, StreamErrorIncoming>> {
        self.0
            .session()
            .poll_open_bi(cx)
            .map_ok(|halves| Bidi::new(halves, &self.0))
            .map_err(stream_error)
    }

    fn poll_open_send(
        &mut self,
        cx: &mut Context<'_>,
    ) -> Poll<Result<OneWay, StreamErrorIncoming>> {
        let opened = ready!(self.0.session().poll_open_uni(cx));
        let sender = opened.ok().map(|mut stream| {
            // SETTINGS and GOAWAY must not wait behind responses.
            stream.set_priority(i8::MAX);
            Sender::new(stream)
        });
        Poll::Ready(Ok(OneWay(sender)))
    }

    fn close(&mut self, code: Code, reason: &[u8]) {
        self.0
            .session()
            .close(code.value(), &String::from_utf8_lossy(reason));
    }
}

impl quic::SendStream<Bytes> for Sender {
    fn poll_ready(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), StreamErrorIncoming>> {
        let mut stream = self.stream.lock();
        while let Some(unsent) = self.unsent.as_mut().filter(|it| it.has_remaining()) {
            let written = ready!(stream.poll_write_parts(cx, &[IoSlice::new(unsent.chunk())]));
            unsent.advance(written.map_err(stream_error)?);
        }
        self.unsent = None;
        Poll::Ready(Ok(()))
    }

    fn send_data<T: Into<WriteBuf<Bytes>>>(&mut self, data: T) -> Result<(), StreamErrorIncoming> {
        match self.unsent.replace(data.into()) {
            None => Ok(()),
            Some(_) => Err(StreamErrorIncoming::Unknown(
                "a frame was left half written".into(),
            )),
        }
    }

    fn poll_finish(&mut self, _: &mut Context<'_>) -> Poll<Result<(), StreamErrorIncoming>> {
        Poll::Ready(self.stream.lock().finish().map_err(stream_error))
    }

    fn reset(&mut self, code: u64) {
        self.stream.lock().reset(code);
    }

    fn send_id(&self) -> quic::StreamId {
        h3_id(self.id())
    }
}

impl OneWay {
    /// `h3` learns of a close when it next looks for the client's streams.
    fn unless_closed(
        &mut self,
        step: impl FnOnce(&mut Sender) -> Poll<Result<(), StreamErrorIncoming>>,
    ) -> Poll<Result<(), StreamErrorIncoming>> {
        match self.0.as_mut().map(step) {
            None | Some(Poll::Ready(Err(StreamErrorIncoming::ConnectionErrorIncoming { .. }))) => {
                self.0 = None;
                Poll::Ready(Ok(()))
            }
            Some(polled) => polled,
        }
    }
}

impl quic::SendStream<Bytes> for OneWay {
    fn poll_ready(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), StreamErrorIncoming>> {
        self.unless_closed(|sender| sender.poll_ready(cx))
    }

    fn send_data<T: Into<WriteBuf<Bytes>>>(&mut self, data: T) -> Result<(), StreamErrorIncoming> {
        self.0.as_mut().map_or(Ok(()), |it| it.send_data(data))
    }

    fn poll_finish(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), StreamErrorIncoming>> {
        self.unless_closed(|sender| sender.poll_finish(cx))
    }

    fn reset(&mut self, code: u64) {
        if let Some(sender) = &mut self.0 {
            sender.reset(code);
        }
    }

    fn send_id(&self) -> quic::StreamId {
        h3_id(self.0.as_ref().map_or(super::CONTROL_STREAM, Sender::id))
    }
}

impl quic::RecvStream for Receiver {
    type Buf = Bytes;

    fn poll_data(
        &mut self,
        cx: &mut Context<'_>,
    ) -> Poll<Result<Option<Bytes>, StreamErrorIncoming>> {
        loop {
            if let Some(chunk) = self.gate.next_chunk().map_err(frame_error)? {
                return Poll::Ready(Ok(Some(self.charge.tab().hold(chunk))));
            }
            let read = ready!(
                self.stream
                    .poll_read_with(cx, |piece| self.gate.take(piece))
            );
            if read.map_err(stream_error)?.is_none() {
                let end = self.gate.end().inspect_err(|error| {
                    // RFC 9114 §7.1.
                    let session = self.charge.tab().session();
                    session.close(Code::H3_FRAME_ERROR.value(), &error.to_string());
                });
                return Poll::Ready(end.map(|()| None).map_err(frame_error));
            }
            self.charge.raise_to(self.gate.allocated());
        }
    }

    fn stop_sending(&mut self, code: u64) {
        self.stream.stop(code);
    }

    fn recv_id(&self) -> quic::StreamId {
        h3_id(self.stream.id())
    }
}

/// A response that comes before the request's end is still good (RFC 9114 §4.1).
impl Drop for Receiver {
    fn drop(&mut self) {
        self.stream.stop(Code::H3_NO_ERROR.value());
    }
}

impl quic::SendStream<Bytes> for Bidi {
    fn poll_ready(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), StreamErrorIncoming>> {
        self.0.poll_ready(cx)
    }

    fn send_data<T: Into<WriteBuf<Bytes>>>(&mut self, data: T) -> Result<(), StreamErrorIncoming> {
        self.0.send_data(data)
    }

    fn poll_finish(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), StreamErrorIncoming>> {
        self.0.poll_finish(cx)
    }

    fn reset(&mut self, code: u64) {
        self.0.reset(code);
    }

    fn send_id(&self) -> quic::StreamId {
        self.0.send_id()
    }
}

impl quic::RecvStream for Bidi {
    type Buf = Bytes;

    fn poll_data(
        &mut self,
        cx: &mut Context<'_>,
    ) -> Poll<Result<Option<Bytes>, StreamErrorIncoming>> {
        self.1.poll_data(cx)
    }

    fn stop_sending(&mut self, code: u64) {
        self.1.stop_sending(code);
    }

    fn recv_id(&self) -> quic::StreamId {
        self.1.recv_id()
    }
}

impl quic::BidiStream<Bytes> for Bidi {
    type SendStream = Sender;
    type RecvStream = Receiver;

    fn split(self) -> (Sender, Receiver) {
        (self.0, self.1)
    }
}

pub(super) fn h3_id(id: StreamId) -> quic::StreamId {
    id.0.try_into().expect("a stream ID has 62 bits")
}

fn connection_error(reason: CloseReason) -> ConnectionErrorIncoming {
    match reason {
        CloseReason::Application { code, .. } => {
            ConnectionErrorIncoming::ApplicationClose { error_code: code }
        }
        CloseReason::IdleTimeout => ConnectionErrorIncoming::Timeout,
        reason => ConnectionErrorIncoming::Undefined(Arc::new(reason)),
    }
}

fn stream_error(error: impl Into<StreamError>) -> StreamErrorIncoming {
    match error.into() {
        StreamError::Reset(error_code) | StreamError::Stopped(error_code) => {
            StreamErrorIncoming::StreamTerminated { error_code }
        }
        StreamError::Closed(reason) => StreamErrorIncoming::ConnectionErrorIncoming {
            connection_error: connection_error(reason),
        },
        error @ StreamError::Ended => StreamErrorIncoming::Unknown(error.into()),
    }
}

fn frame_error(error: FrameError) -> StreamErrorIncoming {
    StreamErrorIncoming::Unknown(error.into())
}
