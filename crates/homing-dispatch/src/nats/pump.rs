//! Keeps a client connected, and moves its bytes.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use bytes::BytesMut;
use futures_util::FutureExt;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use super::login::{Access, Connection, next};
use super::servers::{ServerAddr, Servers};
use super::wire::Op;
use super::{Client, Info, MAX_DENIED_BYTES, MAX_UNSENT_BYTES, State};

/// A silent server is pinged this often.
const PING_EVERY: Duration = Duration::from_millis(700);
/// It is left if it is still silent after so many.
const MAX_PINGS: u32 = 2;
/// Or after so many, behind a large message on a link that may be slow.
const MAX_SLOW_PINGS: u32 = 16;
/// A server does not say when a permission is back, so a refused subscription is tried this often.
const RENEW_EVERY: Duration = Duration::from_secs(1);
const DENIED_CALL: &str = "Permissions Violation for Publish to \"$JS.";

pub enum Event {
    Connected,
    Lost(io::Error),
    /// A dial has failed, or the server has refused something.
    Trouble(String),
    /// A message was dropped, since its subscriber is behind.
    Overrun,
}

impl Client {
    /// `name` is what a server's operator sees of this client.
    pub async fn run(
        self,
        listed: Vec<ServerAddr>,
        access: Access,
        name: String,
        hear: impl Fn(Event),
    ) -> Infallible {
        let (mut servers, mut tries) = (Servers::new(listed), 0_u64);
        loop {
            for target in servers.in_turn() {
                tries += 1;
                sleep(Duration::from_millis(10 * tries.min(10).pow(2))).await;
                let outcome = access.dial(&target, &name).await;
                servers.note(&target, outcome.is_ok());
                match outcome {
                    Ok(connection) => {
                        let has_tls = connection.has_tls;
                        let learn =
                            |info: &Info| servers.learn(&info.connect_urls, &target, has_tls);
                        hear(Event::Lost(self.serve(connection, learn, &hear).await));
                        tries = 0;
                        break;
                    }
                    Err(error) => hear(Event::Trouble(format!("{target}: {error}"))),
                }
            }
        }
    }

    /// Gives the cause of the connection's end.
    async fn serve(
        &self,
        connection: Connection,
        mut learn: impl FnMut(&Info),
        hear: &impl Fn(Event),
    ) -> io::Error {
        learn(&connection.info);
        let leave = self.0.leave.notified();
        if let Some(fault) = connection.info.fault() {
            hear(Event::Trouble(format!("the server {fault}")));
        }
        self.begin(connection.info);
        hear(Event::Connected);
        let (reader, writer) = tokio::io::split(connection.socket);
        let Err(cause) = tokio::select! {
            biased;
            () = leave => Err(io::Error::other("leaving the server")),
            end = self.renew() => end,
            end = self.write(writer) => end,
            end = self.read(reader, connection.unread, learn, hear) => end,
        };
        let mut state = self.0.state.lock();
        (state.info, state.unsent, state.is_writing) = (None, BytesMut::new(), false);
        self.0.emptied.notify_waiters();
        cause
    }

    /// Serves one connection to a simulated server.
    #[cfg(test)]
    pub async fn simulate(&self, socket: tokio::io::DuplexStream, info: Info) {
        let connection = Connection {
            socket: Box::new(socket),
            unread: BytesMut::new(),
            info,
            has_tls: false,
        };
        self.serve(connection, |_| (), &|_| ()).await;
    }

    fn begin(&self, info: Info) {
        let mut state = self.0.state.lock();
        state.info = Some(info);
        (state.has_pong, state.pings, state.pongs) = (false, 0, 0);
        state.after_large = 0;
        state.connections += 1;
        self.subscribe_again(&mut state, true);
    }

    async fn renew(&self) -> io::Result<Infallible> {
        loop {
            sleep(RENEW_EVERY).await;
            self.until(|state| state.unsent.len() < MAX_UNSENT_BYTES)
                .await;
            self.subscribe_again(&mut self.0.state.lock(), false);
        }
    }

    /// Asks for the subscriptions that were refused, or for all. A server ignores one that it has.
    fn subscribe_again(&self, state: &mut State, for_all: bool) {
        let lines = state.subscriptions.iter_mut().filter_map(|(id, it)| {
            let is_due = std::mem::take(&mut it.is_refused) || for_all;
            let interest = it.interest.as_ref().filter(|_| is_due)?;
            Some(format!("SUB {interest} {id}"))
        });
        for line in Vec::from_iter(lines) {
            self.command(state, line);
        }
    }

    async fn write(&self, mut socket: impl AsyncWrite + Unpin) -> io::Result<Infallible> {
        let mut bytes = BytesMut::new();
        loop {
            bytes.clear();
            {
                let mut state = self.0.state.lock();
                std::mem::swap(&mut bytes, &mut state.unsent);
                (state.is_writing, state.has_pong) = (!bytes.is_empty(), false);
            }
            self.0.emptied.notify_waiters();
            if bytes.is_empty() {
                self.0.filled.notified().await;
            } else {
                socket.write_all(&bytes).await?;
                socket.flush().await?;
            }
        }
    }

    async fn read(
        &self,
        mut socket: impl AsyncRead + Unpin,
        mut unread: BytesMut,
        mut learn: impl FnMut(&Info),
        hear: &impl Fn(Event),
    ) -> io::Result<Infallible> {
        let mut pings = 0_u32;
        loop {
            // Most are in the buffer already, and need no timer.
            let op = match next(&mut socket, &mut unread).now_or_never() {
                Some(op) => Ok(op),
                None => timeout(PING_EVERY, next(&mut socket, &mut unread)).await,
            };
            let mut state = self.0.state.lock();
            let Ok(op) = op else {
                pings += 1;
                let is_behind_large = state.pongs < state.after_large;
                let is_patient = is_behind_large && state.may_be_slow;
                if pings > MAX_SLOW_PINGS || pings > MAX_PINGS && !is_patient {
                    state.may_be_slow |= is_behind_large;
                    return Err(io::Error::other("the server is silent"));
                }
                self.ping(&mut state);
                continue;
            };
            match op? {
                Op::Message(id, message) => {
                    let subscription = state.subscriptions.get(&id);
                    if subscription.is_some_and(|it| it.messages.try_send(message).is_err()) {
                        hear(Event::Overrun);
                    }
                }
                Op::Ping if state.has_pong => {}
                Op::Ping => {
                    state.has_pong = true;
                    self.command(&mut state, "PONG");
                }
                Op::Pong => {
                    state.pongs = state.pings.min(state.pongs + 1);
                    state.may_be_slow &= pings > 0 || state.pongs != state.after_large;
                    pings = pings.min(MAX_PINGS).saturating_sub(1);
                    self.0.emptied.notify_waiters();
                }
                Op::Info(info) => {
                    learn(&info);
                    state.info = Some(info);
                }
                Op::Error(error) if error.starts_with(DENIED_CALL) => {
                    state.denied_calls += 1;
                    self.0.emptied.notify_waiters();
                }
                Op::Error(error) => {
                    state.note_denial(&error);
                    hear(Event::Trouble(error));
                }
                Op::Ok => {}
            }
        }
    }
}

impl State {
    /// Takes any error that the server sends.
    fn note_denial(&mut self, error: &str) {
        // This one does not say which it has refused.
        if error.eq_ignore_ascii_case("maximum subscriptions exceeded") {
            self.denied += 1;
            (self.subscriptions.values_mut()).for_each(|it| it.is_refused = true);
        }
        let Some(denial) = error.strip_prefix("Permissions Violation for ") else {
            return;
        };
        self.denied += 1;
        let denied = denial.split('"').nth(1).unwrap_or_default();
        if denial.starts_with("Subscription") {
            for it in self.subscriptions.values_mut() {
                let subject = it.interest.as_ref().and_then(|it| it.split(' ').next());
                it.is_refused |= subject == Some(denied);
            }
        } else if let (subjects, bytes @ ..MAX_DENIED_BYTES) = &mut self.denied_subjects {
            *bytes += denied.len() + 32;
            subjects.insert(denied.to_owned());
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn a_server_that_pings_and_never_reads_costs_no_memory_and_is_answered_when_it_does() {
        let (client, (own, mut server)) = (Client::default(), tokio::io::duplex(600));
        client.begin(Info::default());
        let (reader, writer) = tokio::io::split(own);
        let story = async {
            for _ in 0..2 {
                server.write_all(&b"PING\r\n".repeat(20_000)).await.unwrap();
                assert!(client.0.state.lock().unsent.len() <= 6);
                let mut answer = [0; 6];
                server.read_exact(&mut answer).await.unwrap();
                assert_eq!(&answer, b"PONG\r\n");
            }
        };
        tokio::select! {
            () = story => {}
            end = client.write(writer) => panic!("{end:?}"),
            end = client.read(reader, BytesMut::new(), |_| (), &|_| ()) => panic!("{end:?}"),
        }
    }
}
