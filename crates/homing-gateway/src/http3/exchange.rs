//! One request and its response.

use std::io::ErrorKind;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use h3::error::Code;
use homing::quic::{Connection, Inflow};
use homing::{RecvStream, SendStream};
use http::StatusCode;
use tokio::time::Instant;

use super::body::RequestBody;
use super::frames::{self, Frames, HEADERS};
use super::head::{self, Head, Request};
use super::pool::{Spent, connect};
use super::response::{Ending, Link, Reply};
use super::{Client, Driver, Failure, Tokens, items, websocket};
use crate::caller::driver_header;
use crate::line::Line;
use crate::relay::{Owner, Socket};
use crate::tab::Charge;

/// The task of a request that has yet to be read, and of one that is being read.
const WAITING_BYTES: usize = 1536;
const REQUEST_BYTES: usize = 4 << 10;
const SMALL_REQUEST_BYTES: usize = 4 << 10;
/// Any receiver has room for this much, so a proxy passes it on at once.
const LIGHT_BYTES: u64 = 16 << 10;

struct Exchange<'a> {
    client: &'a Client,
    frames: Frames,
    reply: Reply,
    link: Option<Link>,
    charge: Charge,
    /// How long it may wait for memory, if it has had to.
    deadline: Option<Instant>,
}

/// Ends when the response and the request's body have been passed on, or when either has failed. A
/// request that has arrived whole is passed on even if its session ends, but not if its driver is revoked.
pub(super) async fn run(client: Arc<Client>, mut send: SendStream, mut recv: RecvStream) {
    let must_wait = client.tab.should_wait() || client.departed.is_full();
    let deadline = must_wait.then(|| Instant::now() + client.gateway.response_timeout);
    if let Some(deadline) = deadline
        && !Box::pin(is_admitted(&client, &mut send, deadline)).await
    {
        reject(&mut send, &mut recv);
    } else {
        // If all could begin and then wait for their responses' memory, they alone could keep the worker nearly full.
        let deadline = deadline.filter(|_| client.tab.should_wait());
        let mut exchange = Exchange {
            client: &client,
            frames: Frames::new(recv, &client.tab),
            reply: Reply::new(send, &client.tab),
            link: None,
            charge: client.tab.charge(REQUEST_BYTES),
            deadline,
        };
        if deadline.is_none() {
            exchange.reply.reserve();
        }
        Box::pin(exchange.run()).await;
    }
    client.requests.lock().ended += 1;
}

/// Tells the client that it is safe to send the request again.
pub(super) fn reject(send: &mut SendStream, recv: &mut RecvStream) {
    send.reset(Code::H3_REQUEST_REJECTED.value());
    recv.stop(Code::H3_REQUEST_REJECTED.value());
}

/// A small request waits unread, where it costs least. An upload does not, since its bytes come anyway
/// and only the service can take them away.
async fn is_admitted(client: &Client, send: &mut SendStream, deadline: Instant) -> bool {
    let (id, tab) = (send.id(), &client.tab);
    let _charge = tab.charge(WAITING_BYTES);
    let is_large = |it: &mut Connection| it.peek(id).is_ok_and(|it| it.len() > SMALL_REQUEST_BYTES);
    let room = async {
        client.departed.room(tab.session(), deadline).await;
        tab.room(deadline, is_large).await
    };
    // The sender of a whole body may leave at once, trusting it to be passed on.
    let may_refuse = |it: &mut Connection| match it.inflow(id) {
        Inflow::Over => it.peek(id).is_ok_and(frames::is_one_frame),
        inflow => inflow == Inflow::Open,
    };
    tokio::select! {
        biased;
        () = tab.refusal(may_refuse) => false,
        _ = room => true,
        Ok(_) = send.stopped() => false,
    }
}

impl Exchange<'_> {
    async fn run(mut self) {
        let session = self.client.tab.session();
        let outcome = tokio::select! {
            biased;
            () = session.disowned() => return self.link.into_iter().for_each(|it| it.socket.reset()),
            outcome = self.pass_on() => outcome,
        };
        // A response that comes before the request's end is still good (RFC 9114 §4.1).
        self.frames.stream.stop(Code::H3_NO_ERROR.value());
        drop(self.frames);
        let departed = self
            .link
            .and_then(|link| let_go(self.client, link, outcome));
        self.charge
            .set(REQUEST_BYTES * usize::from(outcome.is_err()));
        if let Err(failure) = outcome {
            self.reply.fail(failure).await;
        }
        if let Some(socket) = departed {
            // Once it has been polled, dropping it resets the connection.
            tokio::select! {
                biased;
                _ = Box::pin(self.client.departed.count(socket.see_off_service())) => {}
                () = session.disowned() => {}
            }
        }
    }

    async fn pass_on(&mut self) -> Result<Ending, Failure> {
        let Client {
            gateway,
            tab,
            vouched,
            ..
        } = self.client;
        let mut request = match self.frames.next(|_| 1).await? {
            Some((HEADERS, block)) => head::decode(&block)?,
            Some(_) => return Err(Failure::Session(Code::H3_FRAME_UNEXPECTED)),
            None => return Err(Failure::Reset(Code::H3_REQUEST_INCOMPLETE)),
        };
        let is_item = |it: &Tokens| it.take_items && items::is_for_item(&request);
        let is_item = gateway.tokens.as_ref().is_some_and(is_item);
        let mut driver = None;
        if let Some(tokens) = gateway
            .tokens
            .as_ref()
            .filter(|it| is_item || it.name_drivers)
        {
            let _charge = tab.charge(request.size());
            driver = Box::pin(self.client.driver_of(tokens, &mut request.headers)).await?;
        }
        if let Some(driver) = &driver {
            let code = Code::H3_INTERNAL_ERROR.value();
            self.frames.stream.set_fuse(driver.valve(), code);
            self.reply.send.set_fuse(driver.valve(), code);
        }
        if is_item {
            let driver = driver.ok_or(Failure::Challenge("Bearer"))?;
            return Box::pin(self.put_item(&*driver, request)).await;
        }
        let named = driver.as_ref().map(|it| driver_header(it.name()));
        let head = match gateway.to.is_told() {
            true => {
                let mut vouched = vouched.lock();
                let vouched = [vouched.headers(tab.session()), named.as_slice()];
                Head::translate(&request, vouched, gateway.to.key())?
            }
            false => Head::translate(&request, Default::default(), None)?,
        };
        drop((request, named));
        tokio::select! {
            biased;
            Some(_) = async { Some(driver.as_ref()?.lapse().await) } => Err(Failure::Lapsed),
            ending = self.forward(head) => ending,
        }
    }

    /// A repeat is safe, so a token that lapses meanwhile gets the same answer as if it had before.
    async fn put_item(&mut self, driver: &dyn Driver, request: Request) -> Result<Ending, Failure> {
        self.charge.add(request.size());
        let halves = (&mut self.frames, &mut self.reply);
        tokio::select! {
            biased;
            fault = driver.lapse() => return Err(fault.into()),
            outcome = items::put(self.client, driver, &request, halves) => outcome?,
        }
        Ok(Ending {
            is_success: true,
            keeps_alive: false,
        })
    }

    async fn forward(&mut self, mut head: Head) -> Result<Ending, Failure> {
        let Client {
            gateway, tab, pool, ..
        } = self.client;
        self.charge.add(head.text.capacity());
        let mut body = RequestBody::new(&mut self.frames, head.length);
        let mut first = Vec::new();
        // Where the head leaves it open, only the stream shows whether there is a body.
        if head.upgrade.is_none() && head.length.map_or(!head.expects_100, |length| length == 0) {
            first = body.next().await?;
            self.charge.add(first.capacity());
        }
        let has_body = !body.has_ended && head.upgrade.is_none();
        head.finish(has_body);
        if !gateway.to.is_open().await {
            return Err(Failure::Status(StatusCode::SERVICE_UNAVAILABLE));
        }
        if let Some(deadline) = self.deadline {
            if !has_body && !tab.room(deadline, |_| false).await {
                return Err(Failure::Status(StatusCode::SERVICE_UNAVAILABLE));
            }
            self.reply.reserve();
        }
        let mut kept = (head
            .upgrade
            .is_none()
            .then(|| pool.take(&gateway.to.service)))
        .flatten();
        loop {
            // The service may just have been closing all its kept connections.
            let may_repeat = kept.is_some() && !has_body && head.method.is_idempotent();
            let follows_body = kept.as_ref().is_some_and(|it| it.had_body);
            let tcp = match kept.take() {
                Some(spent) => spent.tcp,
                None => tokio::select! {
                    tcp = Box::pin(dial(self.client)) => tcp?,
                    Ok(_) = self.reply.send.stopped() => return Err(Failure::Cancelled),
                },
            };
            let socket = Socket::new(tcp, Owner::Service, Some(tab.clone()));
            if head.upgrade.is_some() {
                let link = self.link.insert(Link::new(socket, true, false));
                let halves = (&mut self.frames, &mut self.reply);
                return match Box::pin(websocket::carry(self.client, &head, link, halves)).await {
                    Err(Failure::Unanswered) => Err(self.client.bad_gateway("it hung up")),
                    outcome => outcome,
                };
            }
            let link =
                (self.link).insert(Link::new(socket.expecting_answer(), has_body, follows_body));
            let mut request = pin!(send_request(
                link,
                &head,
                std::mem::take(&mut first),
                &mut body
            ));
            let mut response = pin!(self.reply.pass_on(self.client, &head, link));
            let early = tokio::select! {
                biased;
                sent = &mut request => sent.map(|()| None)?,
                ending = &mut response => Some(ending),
            };
            let outcome = match early {
                None => response.await,
                // After a success, the service may still be reading the request.
                Some(Ok(ending)) if ending.is_success => request.await.map(|()| ending),
                // One that is owed a whole body may not read on until it has written.
                Some(Err(Failure::SessionEnded)) => tokio::select! {
                    _ = request => Err(Failure::SessionEnded),
                    Err(_) = Box::pin(link.socket.discard()) => Err(Failure::SessionEnded),
                },
                Some(ending) => ending,
            };
            match outcome {
                Err(Failure::Unanswered) if may_repeat => {}
                Err(Failure::Unanswered) => return Err(self.client.bad_gateway("it hung up")),
                outcome => return outcome,
            }
        }
    }
}

async fn dial(client: &Client) -> Result<Line, Failure> {
    let (service, timeout) = (&client.gateway.to.service, client.gateway.response_timeout);
    let place = client.tab.place(timeout, |_| false).await;
    let place = place.ok_or(Failure::Status(StatusCode::SERVICE_UNAVAILABLE))?;
    let vouched = client.gateway.to.vouch(timeout).await;
    vouched.map_err(|error| match error.kind() {
        ErrorKind::PermissionDenied => Failure::Status(StatusCode::SERVICE_UNAVAILABLE),
        ErrorKind::TimedOut => Failure::Status(StatusCode::GATEWAY_TIMEOUT),
        _ => client.bad_gateway(error),
    })?;
    let grant = service.grant(place.into());
    let _charge = client.tab.charge(grant.receive_charge());
    (connect(service, timeout, grant).await).map_err(|it| client.bad_gateway(it))
}

async fn send_request(
    link: &Link,
    head: &Head,
    mut piece: Vec<u8>,
    body: &mut RequestBody<'_>,
) -> Result<(), Failure> {
    let (socket, id) = (&link.socket, body.frames.stream.id());
    let mut cut_off = pin!(link.has_body.then(|| body.frames.stream.cut_off()));
    if link.has_body {
        let session = body.frames.stream.session();
        // A small body shares a write with its head.
        if piece.is_empty() && session.with_connection(|it| it.inflow(id)) == Inflow::Over {
            piece = body.next().await?;
        }
        piece = [&head.text[..], &piece].concat();
    }
    loop {
        let bytes = if link.has_body { &piece } else { &head.text };
        let written = tokio::select! {
            biased;
            written = socket.write_chunk(id, bytes) => written,
            Some(_) = async { Some(cut_off.as_mut().as_pin_mut()?.await) } => return Err(Failure::Reset(Code::H3_REQUEST_INCOMPLETE)),
        };
        match written {
            Ok(()) if body.has_ended => socket.note_written(),
            Ok(()) => {
                drop(piece);
                link.awaits_client.store(true, Relaxed);
                piece = body.next().await?;
                link.awaits_client.store(false, Relaxed);
                continue;
            }
            Err(error) => link.note_failed_write(&error)?,
        }
        return Ok(());
    }
}

/// Returns a socket that must stay open: its service's next write would draw a reset, which drops
/// the part of the upload that it has yet to read.
fn let_go(client: &Client, link: Link, outcome: Result<Ending, Failure>) -> Option<Socket> {
    let Link {
        socket,
        has_body,
        follows_body,
        ..
    } = link;
    match outcome {
        Err(Failure::Lapsed) => socket.reset(),
        // A reset would cut that earlier body. The framing shows that this request is not whole.
        Err(_) if follows_body && !socket.is_written() => {}
        _ if !socket.is_written() => socket.reset(),
        Ok(Ending {
            is_success,
            keeps_alive,
        }) => {
            // No request should wait behind an upload that its service has yet to take.
            let is_taken = || socket.progress().is_ok_and(|(_, queued)| queued == 0);
            let keeps_alive = keeps_alive && (!has_body || is_taken());
            let spent = Spent {
                had_body: has_body,
                is_light: !has_body || socket.written_bytes() <= LIGHT_BYTES,
                tcp: socket.into_tcp(),
            };
            // A service that refuses a request is the likeliest to have left its body unread.
            match (keeps_alive, has_body, is_success) {
                (true, false, _) | (true, _, true) => {
                    client.pool.keep(&client.gateway.to.service, spent)
                }
                // It may have answered first, and be reading still.
                (false, true, true) => {}
                _ => spent.close(),
            }
        }
        Err(Failure::Cancelled | Failure::SessionEnded) if has_body => return Some(socket),
        Err(_) => {}
    }
    None
}
