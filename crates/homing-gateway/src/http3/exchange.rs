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
use super::head::Head;
use super::pool::connect;
use super::response::{Link, Reply};
use super::{Client, Failure};
use crate::line::Line;
use crate::relay::{Owner, Socket};
use crate::smuggling::is_request;
use crate::tab::Charge;

/// The task of a request that has yet to be read, and of one that is being read.
const WAITING_BYTES: usize = 1536;
const REQUEST_BYTES: usize = 4 << 10;
const SMALL_REQUEST_BYTES: usize = 4 << 10;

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

    /// Says whether the service's connection can take another request.
    async fn pass_on(&mut self) -> Result<bool, Failure> {
        let Client {
            gateway,
            tab,
            vouched,
            pool,
            ..
        } = self.client;
        let mut head = match self.frames.next(|_| 1).await? {
            Some((HEADERS, block)) => Head::translate(
                &block,
                vouched.lock().headers(tab.session()),
                gateway.key.as_ref(),
            )?,
            Some(_) => return Err(Failure::Session(Code::H3_FRAME_UNEXPECTED)),
            None => return Err(Failure::Reset(Code::H3_REQUEST_INCOMPLETE)),
        };
        self.charge.add(head.text.capacity());
        let mut body = RequestBody::new(&mut self.frames, head.length, gateway.key.is_some());
        let mut first = Vec::new();
        // Where the head leaves it open, only the stream shows whether there is a body.
        if head.length.map_or(!head.expects_100, |length| length == 0) {
            first = body.next().await?;
            self.charge.add(first.capacity());
        }
        let (has_body, mut closes) = (!body.has_ended, false);
        if has_body && !head.expects_100 && gateway.key.is_none() {
            let small = Box::pin(body.look_ahead()).await?;
            self.charge.add(small.len());
            closes = is_request(small);
        }
        body.forgeries.set_bare(head.length.is_some() && !closes);
        if closes {
            first = body.next().await?;
        }
        head.finish(has_body, closes);
        if let Some(deadline) = self.deadline {
            if !has_body && !tab.room(deadline, |_| false).await {
                return Err(Failure::Status(StatusCode::SERVICE_UNAVAILABLE));
            }
            self.reply.reserve();
        }
        let mut kept = pool.take(&gateway.service);
        let keeps_alive = loop {
            // The service may just have been closing all its kept connections.
            let may_repeat = kept.is_some() && !has_body && head.method.is_idempotent();
            let tcp = match kept.take() {
                Some(tcp) => tcp,
                None => tokio::select! {
                    tcp = Box::pin(dial(self.client)) => tcp?,
                    Ok(_) = self.reply.send.stopped() => return Err(Failure::Cancelled),
                },
            };
            let link = self.link.insert(Link {
                socket: Socket::new(tcp, Owner::Service, Some(tab.clone())).expecting_answer(),
                has_body,
                awaits_client: false.into(),
                is_reset: false.into(),
            });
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
                None => response.await.map(|it| it.keeps_alive),
                // After a success, the service may still be reading the request.
                Some(Ok(ending)) if ending.is_success => request.await.map(|()| false),
                // One that is owed a whole body may not read on until it has written.
                Some(Err(Failure::SessionEnded)) => tokio::select! {
                    _ = request => Err(Failure::SessionEnded),
                    Err(_) = Box::pin(link.socket.discard()) => Err(Failure::SessionEnded),
                },
                Some(ending) => ending.map(|_| false),
            };
            match outcome {
                Err(Failure::Unanswered) if may_repeat => {}
                Err(Failure::Unanswered) => return Err(self.client.bad_gateway("it hung up")),
                outcome => break outcome?,
            }
        };
        Ok(keeps_alive && !has_body)
    }
}

async fn dial(client: &Client) -> Result<Line, Failure> {
    let (service, timeout) = (&client.gateway.service, client.gateway.response_timeout);
    let place = client.tab.place(timeout, |_| false).await;
    let place = place.ok_or(Failure::Status(StatusCode::SERVICE_UNAVAILABLE))?;
    let grant = service.grant(place.into());
    let _charge = client.tab.charge(grant.receive_charge());
    (connect(service, timeout, grant).await).map_err(|it| client.bad_gateway(it))
}

/// If the service takes no more, that is no failure, since a response may have come first.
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
        match written.map_err(|it| it.kind()) {
            Ok(()) if body.has_ended => socket.note_written(),
            Ok(()) => {
                drop(piece);
                link.awaits_client.store(true, Relaxed);
                piece = body.next().await?;
                link.awaits_client.store(false, Relaxed);
                continue;
            }
            Err(ErrorKind::OutOfMemory) => return Err(Failure::Reset(Code::H3_INTERNAL_ERROR)),
            // A broken pipe means that an orderly close came before the reset.
            Err(kind) => link.is_reset.store(kind != ErrorKind::BrokenPipe, Relaxed),
        }
        return Ok(());
    }
}

/// Returns a socket that must stay open: its service's next write would draw a reset, which drops
/// the part of the upload that it has yet to read.
fn let_go(client: &Client, link: Link, outcome: Result<bool, Failure>) -> Option<Socket> {
    let Link {
        socket, has_body, ..
    } = link;
    match outcome {
        _ if !socket.is_written() => socket.reset(),
        Ok(true) => client.pool.keep(&client.gateway.service, socket.into_tcp()),
        Err(Failure::Cancelled | Failure::SessionEnded) if has_body => return Some(socket),
        _ => socket.leave(),
    }
    None
}
