//! A connection to a named service, whose calls block as a socket's do.
//!
//! The HTTP, gRPC and MQTT clients that sit on it keep threads of their own for that.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::os::fd::IntoRawFd;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use homing::quic::Inflow;
use homing::{RecvStream, SendStream, StreamError};
use homing_courier::{CourierClient, Name, ServiceCode};
use parking_lot::Mutex;
use tokio::sync::SetOnce;

use crate::HomingError;
use crate::descriptor::{relay, socket_pair};
use crate::runtime::RUNTIME;

/// One thread may read while another writes. A timeout of 0 is none. Releasing it resets the connection.
#[derive(uniffi::Object)]
pub struct ServiceSocket {
    client: Arc<CourierClient>,
    service: Name,
    output: Half<SendStream>,
    input: Half<RecvStream>,
}

/// Hears of the failure of a connection whose descriptor was detached.
#[uniffi::export(with_foreign)]
pub trait DescriptorListener: Send + Sync {
    /// Takes what `read` would have thrown, and must be quick. The descriptor gives what came before
    /// that and then nothing more, so fail whatever reads it, and close it.
    fn failed(&self, error: HomingError);
}

struct Half<S> {
    stream: Mutex<Option<S>>,
    ended: SetOnce<()>,
}

#[uniffi::export]
impl ServiceSocket {
    /// Waits for a session. It costs no round trip, so a service's refusal comes to a later call.
    pub fn connect(&self, timeout_ms: u32) -> Result<(), HomingError> {
        let opening = async { Ok(self.client.open_stream(self.service.clone()).await?) };
        let (send, recv) = self.output.block_on(timeout_ms, opening)?;
        self.output.fill(send).and(self.input.fill(recv))
    }

    /// Waits for bytes, and gives all that have come. It gives none at the end.
    pub fn read(&self, timeout_ms: u32) -> Result<Vec<u8>, HomingError> {
        let mut bytes = Vec::new();
        self.copy_to(&mut bytes, timeout_ms).map(|_| bytes)
    }

    /// Like `read`, but fills `buffer` and gives the count. Only Kotlin has it.
    pub fn read_into(&self, buffer: &mut [u8], timeout_ms: u32) -> Result<u32, HomingError> {
        self.copy_to(buffer, timeout_ms)
    }

    /// At least this many bytes can be read without waiting.
    pub fn available(&self) -> u32 {
        let input = self.input.stream.lock();
        let Some(recv) = &*input else { return 0 };
        (recv.session()).with_connection(|connection| match connection.inflow(recv.id()) {
            // A peek would take the reset, which is for `read` to report.
            Inflow::Reset(_) => 0,
            _ => connection.peek(recv.id()).map_or(0, |it| it.len() as u32),
        })
    }

    /// Returns once all of `data` is queued. The timeout is for each wait for room.
    pub fn write(&self, data: &[u8], timeout_ms: u32) -> Result<(), HomingError> {
        let mut rest = data;
        while !rest.is_empty() {
            let parts = [IoSlice::new(rest)];
            let written = (self.output).wait(timeout_ms, |it, cx| it.poll_write_parts(cx, &parts));
            rest = &rest[written?..];
        }
        Ok(())
    }

    /// Ends the output after what is queued, which is sent even if the socket is then released.
    /// A waiting `connect` or `write` throws `StreamEnded`.
    pub fn shutdown_output(&self) {
        _ = self.output.end().map(|mut send| send.finish());
    }

    /// Asks the service to send no more. A waiting `read` throws `StreamEnded`.
    pub fn shutdown_input(&self) {
        self.input.end();
    }

    /// Abandons both directions, so that the service cannot take what it got for complete.
    pub fn abort(&self) {
        self.output.end();
        self.input.end();
    }

    /// Hands a connected socket over to the descriptor of a Unix socket, which has no address, and
    /// which the caller must close. It ends only when the service ends its answer. A failure goes to `listener`.
    pub fn detach_descriptor(
        &self,
        listener: Arc<dyn DescriptorListener>,
    ) -> Result<i32, HomingError> {
        let halves = self.input.end().zip(self.output.end());
        let (recv, send) = halves.ok_or(HomingError::StreamEnded)?;
        let (near, far) = socket_pair().map_err(HomingError::invalid)?;
        RUNTIME.spawn(relay(near, recv, send, move |error| {
            listener.failed(error.downcast().map_or(HomingError::StreamEnded, explain));
        }));
        Ok(far.into_raw_fd())
    }
}

impl ServiceSocket {
    fn copy_to(&self, mut sink: impl io::Write, timeout_ms: u32) -> Result<u32, HomingError> {
        let mut take = |piece: &[u8]| sink.write(piece).unwrap_or(0);
        let count = (self.input).wait(timeout_ms, |it, cx| it.poll_read_with(cx, &mut take))?;
        Ok(count.unwrap_or(0) as u32)
    }

    pub(crate) fn new(client: Arc<CourierClient>, service: Name) -> Self {
        let (output, input) = (Half::empty(), Half::empty());
        Self {
            client,
            service,
            output,
            input,
        }
    }
}

impl<S> Half<S> {
    fn empty() -> Self {
        Self {
            stream: Mutex::new(None),
            ended: SetOnce::new(),
        }
    }

    fn fill(&self, stream: S) -> Result<(), HomingError> {
        let mut place = self.stream.lock();
        if self.ended.initialized() {
            return Err(HomingError::StreamEnded);
        }
        *place = Some(stream);
        Ok(())
    }

    fn end(&self) -> Option<S> {
        _ = self.ended.set(());
        self.stream.lock().take()
    }

    fn wait<T>(
        &self,
        timeout_ms: u32,
        mut poll: impl FnMut(&mut S, &mut Context<'_>) -> Poll<Result<T, StreamError>>,
    ) -> Result<T, HomingError> {
        let call = poll_fn(|cx| match &mut *self.stream.lock() {
            Some(stream) => poll(stream, cx).map_err(explain),
            None => Poll::Ready(Err(HomingError::StreamEnded)),
        });
        self.block_on(timeout_ms, call)
    }

    fn block_on<T>(
        &self,
        timeout_ms: u32,
        call: impl Future<Output = Result<T, HomingError>>,
    ) -> Result<T, HomingError> {
        let timeout = async { tokio::time::sleep(Duration::from_millis(timeout_ms.into())).await };
        RUNTIME.block_on(async {
            tokio::select! {
                biased;
                outcome = call => outcome,
                () = self.ended.wait() => Err(HomingError::StreamEnded),
                () = timeout, if timeout_ms > 0 => Err(HomingError::TimedOut),
            }
        })
    }
}

fn explain(error: StreamError) -> HomingError {
    let (StreamError::Reset(code) | StreamError::Stopped(code)) = error else {
        return error.into();
    };
    match ServiceCode::from_code(code) {
        Some(code @ (ServiceCode::Unknown | ServiceCode::Unreachable)) => {
            let reason = code.to_string();
            HomingError::ServiceRefused { reason }
        }
        _ => error.into(),
    }
}
