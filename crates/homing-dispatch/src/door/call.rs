//! One dispatcher's call: batches in, and answers out.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use h2::server::SendResponse;
use h2::{RecvStream, SendStream};
use homing_door::{Answer, Answers, Batch, CONTENT_TYPE, Frames, PATH, Refusal, send};
use http::{HeaderMap, HeaderValue, Request, Response, StatusCode, header};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::{MAX_CALLERS, Porch};

/// A call is never silent for longer, so that its dispatcher can tell a hung backend from slow phones.
const HEARTBEAT: Duration = Duration::from_secs(1);
/// The most answers in one message. No batch is read while so many wait for a dispatcher that reads none.
const PAGE: usize = 4096;

/// gRPC's code, and its message.
type Status = (u16, &'static str);
const OK: Status = (0, "");
const CUT_SHORT: Status = (
    3,
    "the call ended inside a batch, of which nothing was sent",
);
const FULL: Status = (8, "this door has 512 calls open");
const UNIMPLEMENTED: Status = (12, "the only method is /homing.door.v1.Door/Push");
const _: () = assert!(MAX_CALLERS == 512);

/// A batch, and the call that awaits its answers.
pub type Knock = (Arc<Call>, Batch);

#[derive(Default)]
pub struct Call {
    state: Mutex<State>,
    filled: Notify,
    emptied: Notify,
}

#[derive(Default)]
struct State {
    unsent: Answers,
    /// Updates that have been read and not answered.
    awaited: usize,
    /// Set once the dispatcher has sent its last batch.
    end: Option<Status>,
}

impl Call {
    pub fn answer(&self, answer: Answer) {
        let mut state = self.state.lock();
        state.awaited -= 1;
        state.unsent.answers.push(answer);
        if state.unsent() == 1 {
            self.filled.notify_one();
        }
    }

    async fn read(self: &Arc<Self>, mut body: RecvStream, porch: &Porch) -> Result<(), h2::Error> {
        let (mut frames, mut batches) = (Frames::default(), 0..);
        while let Some(mut bytes) = body.data().await.transpose()? {
            let len = bytes.len();
            while let Some(message) = frames.next(&mut bytes) {
                let batch = batches.next().expect("it has no end");
                match message.and_then(|it| Batch::read(&it)) {
                    Ok(batch) => {
                        self.state.lock().awaited += batch.updates.len();
                        let taken = porch.knocks.send((self.clone(), batch)).await;
                        taken.map_err(|_| h2::Reason::CANCEL)?;
                    }
                    Err(error) => {
                        let error = error.to_string();
                        (self.state.lock().unsent.refusals).push(Refusal { batch, error });
                        self.filled.notify_one();
                    }
                }
                while self.state.lock().unsent() >= PAGE {
                    self.emptied.notified().await;
                }
            }
            body.flow_control().release_capacity(len)?;
        }
        let is_whole = frames.is_between_messages();
        self.state.lock().end = Some(if is_whole { OK } else { CUT_SHORT });
        self.filled.notify_one();
        Ok(())
    }

    async fn write(&self, mut stream: SendStream<Bytes>) -> Result<(), h2::Error> {
        let mut heartbeat = pin!(sleep_until(Instant::now()));
        loop {
            send(&mut stream, || self.state.lock().take_page()).await?;
            self.emptied.notify_one();
            heartbeat.as_mut().reset(Instant::now() + HEARTBEAT);
            while self.state.lock().unsent() == 0 {
                if let Some(status) = self.state.lock().finished() {
                    return stream.send_trailers(trailers(status));
                }
                tokio::select! {
                    biased;
                    () = self.filled.notified() => {}
                    () = &mut heartbeat => break,
                    reason = poll_fn(|cx| stream.poll_reset(cx)) => return Err(reason?.into()),
                }
            }
        }
    }
}

impl State {
    fn unsent(&self) -> usize {
        self.unsent.answers.len() + self.unsent.refusals.len()
    }

    fn take_page(&mut self) -> Answers {
        let mut page = std::mem::take(&mut self.unsent);
        self.unsent.answers = page.answers.split_off(PAGE.min(page.answers.len()));
        page
    }

    fn finished(&self) -> Option<Status> {
        self.end.filter(|_| self.awaited == 0)
    }
}

pub async fn serve(
    request: Request<RecvStream>,
    mut respond: SendResponse<Bytes>,
    porch: Arc<Porch>,
) -> Result<(), h2::Error> {
    let mut response = Response::new(());
    let kind = request.headers().get(header::CONTENT_TYPE);
    if !kind.is_some_and(|it| it.as_bytes().starts_with(CONTENT_TYPE.as_bytes())) {
        *response.status_mut() = StatusCode::UNSUPPORTED_MEDIA_TYPE;
        return respond.send_response(response, true).map(drop);
    }
    let headers = response.headers_mut();
    headers.insert(header::CONTENT_TYPE, HeaderValue::from_static(CONTENT_TYPE));
    headers.insert("grpc-accept-encoding", HeaderValue::from_static("identity"));
    let place = match request.uri().path() {
        PATH => porch.calls.try_acquire().map_err(|_| FULL),
        _ => Err(UNIMPLEMENTED),
    };
    if let Err(status) = place {
        headers.extend(trailers(status));
        return respond.send_response(response, true).map(drop);
    }
    let (stream, call) = (
        respond.send_response(response, false)?,
        Arc::<Call>::default(),
    );
    call.state.lock().unsent.backend = porch.backend.to_string();
    tokio::try_join!(call.read(request.into_body(), &porch), call.write(stream)).map(drop)
}

fn trailers((code, message): Status) -> HeaderMap {
    let mut trailers = HeaderMap::new();
    trailers.insert("grpc-status", code.into());
    trailers.insert("grpc-message", HeaderValue::from_static(message));
    trailers
}
