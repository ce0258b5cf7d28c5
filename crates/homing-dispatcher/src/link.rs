//! The call to one door, and the updates that wait for its credit.

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use h2::{RecvStream, SendStream};
use homing_door::{Answer, Answers, Batch, CONTENT_TYPE, Frames, MAX_BATCH_UPDATES, PATH, Update};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_rustls::TlsConnector;

use crate::directory::backend;
use crate::{Cause, Settings};

/// Half of a door's credit, so that one batch travels while the last is served.
pub(crate) const BATCH_BYTES: usize = 128 << 10;
/// A door writes each second, so one that is silent for this long is hung or cut off.
const SILENCE: Duration = Duration::from_secs(3);
/// An update that has waited so long for credit is given up. A queue that has lasted for the first is no
/// burst, so the second holds until it has emptied, and it ends soon after its cause.
const STALE: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(1)];
const ANSWER_CREDIT: u32 = 4 << 20;

/// What came of one try.
pub(crate) enum Reply {
    Answer(Answer),
    Unsent(&'static str),
    Stale,
}

#[derive(Default)]
pub(crate) struct Link {
    state: Mutex<State>,
    /// The queue has its first update, or a whole batch.
    filled: Notify,
}

#[derive(Default)]
struct State {
    queue: VecDeque<(Instant, Update, oneshot::Sender<Reply>)>,
    queued_bytes: usize,
    sent: HashMap<u64, oneshot::Sender<Reply>>,
    last_tag: u64,
    is_overloaded: bool,
    is_closed: bool,
}

impl Link {
    pub async fn send(&self, update: Update) -> Reply {
        let (answer, answered) = oneshot::channel();
        {
            let mut state = self.state.lock();
            if state.is_closed {
                return Reply::Unsent("the door has closed");
            }
            let before = state.queued_bytes;
            state.queued_bytes += update.batched_len();
            state.queue.push_back((Instant::now(), update, answer));
            if before == 0 || (before..state.queued_bytes).contains(&(BATCH_BYTES - 1)) {
                self.filled.notify_one();
            }
        }
        // The default answer is `Unknown`.
        answered.await.unwrap_or(Reply::Answer(Answer::default()))
    }

    pub fn close(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        state.sent.clear();
        while let Some((_, answer)) = state.pop() {
            _ = answer.send(Reply::Unsent("the door has closed"));
        }
    }

    pub async fn run(
        &self,
        (expected, address): (u64, &str),
        settings: &Settings,
        on_open: impl FnOnce(),
    ) -> Result<Infallible, Cause> {
        let dial = async {
            let socket = TcpStream::connect(address).await?;
            socket.set_nodelay(true)?;
            let tls = TlsConnector::from(Arc::new(settings.tls.clone()));
            let stream = tls.connect(settings.server_name.clone(), socket).await?;
            let mut h2 = h2::client::Builder::new();
            h2.initial_window_size(ANSWER_CREDIT)
                .initial_connection_window_size(ANSWER_CREDIT);
            Ok::<_, Cause>(h2.handshake::<_, Bytes>(stream).await?)
        };
        let (client, connection) = timeout(SILENCE, dial).await??;
        let call = async {
            let request = http::Request::post(format!("https://{address}{PATH}"))
                .header("content-type", CONTENT_TYPE)
                .header("te", "trailers");
            let (response, batches) = client
                .ready()
                .await?
                .send_request(request.body(())?, false)?;
            let (head, answers) = timeout(SILENCE, response).await??.into_parts();
            if let Some(refusal) = head.headers.get("grpc-message") {
                return Err(refusal.to_str()?.into());
            }
            tokio::select! {
                end = self.read(answers, expected, on_open) => end,
                end = self.write(batches, settings.pace) => end,
            }
        };
        tokio::select! {
            biased;
            end = connection => Err(end.err().map_or("the door hung up".into(), Into::into)),
            end = call => end,
        }
    }

    async fn write(
        &self,
        mut stream: SendStream<Bytes>,
        pace: Duration,
    ) -> Result<Infallible, Cause> {
        let mut due = Instant::now();
        loop {
            let queued_bytes = self.state.lock().queued_bytes;
            if queued_bytes == 0 {
                self.filled.notified().await;
            } else if queued_bytes < BATCH_BYTES && Instant::now() < due {
                tokio::select! {
                    () = self.filled.notified() => {}
                    () = sleep_until(due) => {}
                }
            } else {
                homing_door::send(&mut stream, || self.state.lock().take_batch()).await?;
                due = Instant::now() + pace;
            }
        }
    }

    async fn read(
        &self,
        mut stream: RecvStream,
        expected: u64,
        on_open: impl FnOnce(),
    ) -> Result<Infallible, Cause> {
        let (mut frames, mut on_open) = (Frames::default(), Some(on_open));
        loop {
            let bytes = timeout(SILENCE, stream.data()).await;
            let mut bytes =
                (bytes.or(Err("the door is silent"))?).ok_or("the door ended the call")??;
            stream.flow_control().release_capacity(bytes.len())?;
            while let Some(message) = frames.next(&mut bytes) {
                let answers = Answers::read(&message?)?;
                if let Some(refusal) = answers.refusals.first() {
                    return Err(refusal.error.clone().into());
                }
                if let Some(on_open) = on_open.take() {
                    if backend(&answers.backend) != Some(expected) {
                        return Err("another backend has that address now".into());
                    }
                    on_open();
                }
                let mut state = self.state.lock();
                for answer in answers.answers {
                    if let Some(waiter) = state.sent.remove(&answer.tag) {
                        _ = waiter.send(Reply::Answer(answer));
                    }
                }
                state.drop_stale();
            }
        }
    }
}

impl State {
    fn pop(&mut self) -> Option<(Update, oneshot::Sender<Reply>)> {
        let (_, update, answer) = self.queue.pop_front()?;
        self.queued_bytes -= update.batched_len();
        Some((update, answer))
    }

    fn drop_stale(&mut self) {
        self.is_overloaded &= !self.queue.is_empty();
        while let Some((since, ..)) = self.queue.front()
            && since.elapsed() > STALE[usize::from(self.is_overloaded)]
            && let Some((_, answer)) = self.pop()
        {
            self.is_overloaded = true;
            _ = answer.send(Reply::Stale);
        }
    }

    fn take_batch(&mut self) -> Batch {
        let (mut updates, left) = (Vec::new(), self.queued_bytes.saturating_sub(BATCH_BYTES));
        while self.queued_bytes > left
            && updates.len() < MAX_BATCH_UPDATES
            && let Some((mut update, answer)) = self.pop()
        {
            if !answer.is_closed() {
                self.last_tag += 1;
                update.tag = self.last_tag;
                self.sent.insert(update.tag, answer);
                updates.push(update);
            }
        }
        Batch { updates }
    }
}
