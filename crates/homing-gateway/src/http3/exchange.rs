//! One request and its response.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use h3::error::{Code, StreamError};
use h3::server::{RequestResolver, RequestStream};
use homing::StreamId;
use homing::quic::{Connection, Inflow};
use http::{Request, Response, StatusCode, Version, header};
use http_body_util::{BodyExt, Empty};
use hyper::body::{Body, Incoming};
use hyper_util::client::legacy::connect::{CaptureConnection, capture_connection};
use tokio::time::Instant;

use super::body::{BodyError, RequestBody, Upload};
use super::connector::{Carrying, Used};
use super::departed::Departed;
use super::go_ahead::GoAhead;
use super::read_limit::{self, ReadLimit};
use super::transport::{Sender, Transport};
use super::{HttpGateway, frames, head, headers};
use crate::tab::{Charge, Progress, Tab};

/// The task of a request that is being read.
const REQUEST_BYTES: usize = 7 << 10;
const SMALL_REQUEST_BYTES: usize = 4 << 10;
/// What a response needs to flow while memory is tight. It is set aside before the service is asked.
const LEAST_RESPONSE_BYTES: usize = 3 * read_limit::FIRST_BYTES;
/// hyper's task and first buffers for a connection to the service.
const CONNECTION_BYTES: usize = 24 << 10;
/// A head is kept as a map, as text, and packed or for a repeat.
const HEAD_COPIES: usize = 3;

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error("the client cancelled the request")]
    Cancelled,
    #[error(transparent)]
    Client(#[from] StreamError),
    #[error("the service's response was cut off: {0}")]
    Service(#[from] hyper::Error),
    #[error("the service stalled in the middle of its response")]
    Stalled,
    #[error("it stood still and held up its session while memory was full")]
    InTheWay,
}

/// The memory for a request's connection to the service and for its response.
struct Place {
    connection: Charge,
    /// How long the request may wait, while it has no place.
    deadline: Option<Instant>,
}

impl Place {
    fn take(&mut self) {
        (self.connection).raise_to(CONNECTION_BYTES + LEAST_RESPONSE_BYTES);
        self.deadline = None;
    }
}

/// Ends when the response is acknowledged and the request's body has been passed on, or when either
/// has failed. A request that has arrived whole is passed on even if its session ends.
pub(super) async fn run(
    gateway: HttpGateway,
    resolver: RequestResolver<Transport, Bytes>,
    watch: Sender,
    cut_off: impl Future,
    mut charge: Charge,
    departed: Arc<Departed>,
) {
    // A small request waits unread, where it costs least. An upload does not, since its bytes come
    // anyway and only the service can take them away.
    let (id, deadline) = (watch.id(), Instant::now() + gateway.response_timeout);
    let is_large = |it: &mut Connection| it.peek(id).is_ok_and(|it| it.len() > SMALL_REQUEST_BYTES);
    let room = async {
        departed.room(charge.tab().session(), deadline).await;
        charge.tab().room(deadline, is_large).await
    };
    // The sender of a whole body may leave at once, trusting it to be passed on.
    let may_refuse = |it: &mut Connection| match it.inflow(id) {
        Inflow::Over => it.peek(id).is_ok_and(frames::is_one_frame),
        inflow => inflow == Inflow::Open,
    };
    tokio::select! {
        biased;
        () = charge.tab().refusal(may_refuse) => return watch.reject(),
        _ = room => {}
        Ok(_) = watch.stopped() => return,
    }
    let mut place = Place {
        connection: charge.tab().charge(0),
        deadline: Some(deadline),
    };
    // If all could begin and then wait for a place, they alone could keep the worker nearly full.
    if !charge.tab().should_wait() {
        place.take();
    }
    charge.add(REQUEST_BYTES);
    Box::pin(pass_on(
        &gateway, place, resolver, watch, cut_off, charge, &departed,
    ))
    .await;
}

async fn pass_on(
    gateway: &HttpGateway,
    place: Place,
    resolver: RequestResolver<Transport, Bytes>,
    watch: Sender,
    cut_off: impl Future,
    mut charge: Charge,
    departed: &Departed,
) {
    let (request, stream) = match head::read(resolver).await {
        Ok(resolved) => resolved,
        Err(error) => {
            let session = charge.tab().session().id();
            tracing::debug!(?session, %error, "a request's head could not be read");
            return;
        }
    };
    let head_bytes = headers::footprint(request.headers()) + headers::target_bytes(&request);
    charge.add(HEAD_COPIES * head_bytes);
    let tab = charge.tab();
    let (mut send, recv) = stream.split();
    let upload = Upload::new(recv, watch.id(), tab.clone());
    let heir = upload.outlet.heir();
    let mut upload_over = pin!(async {
        tokio::select! {
            biased;
            () = upload.passed_on() => {}
            _ = cut_off => {}
        }
    });
    let cancelled = async {
        if watch.stopped().await.is_err() {
            upload_over.as_mut().await;
        }
    };
    let outcome = tokio::select! {
        biased;
        outcome = answer(gateway, place, tab, request, &upload, &mut send) => outcome,
        () = cancelled => Err(Failure::Cancelled),
        () = tab.stall(watch.id(), || progress(tab, watch.id(), &upload)) => Err(Failure::InTheWay),
    };
    match &outcome {
        Ok(accepted) => {
            drop(heir);
            // After a success, the service may still be reading the request.
            if accepted.is_some() {
                upload_over.await;
            }
            upload.stop();
            // A drained session must stay open until the client has all of the response.
            _ = watch.stopped().await;
        }
        Err(failure) => {
            send.stop_stream(Code::H3_INTERNAL_ERROR);
            upload.stop();
            if let Failure::Service(_) | Failure::Stalled | Failure::InTheWay = failure {
                tracing::warn!(service = %gateway.service, %failure, "reset a response");
            } else if upload.outlet.has_connection() {
                drop((send, watch));
                charge.lower_to(REQUEST_BYTES);
                Box::pin(departed.count(upload.outlet.see_off(heir))).await;
            }
        }
    }
}

/// It changes as the service reads or the client acknowledges. `None` if neither has anything to take,
/// or if the service is owed a body that has arrived whole.
fn progress(tab: &Tab, id: StreamId, upload: &Upload) -> Option<Progress> {
    let (inflow, delivery) =
        (tab.session()).with_connection(|it| (it.inflow(id), it.watch_delivery(id)));
    let is_answer_waiting = delivery.as_ref().is_some_and(|it| !it.is_empty());
    let is_waiting = match inflow {
        Inflow::Open => {
            is_answer_waiting || (upload.outlet.is_underway() && !upload.awaits_client())
        }
        _ => is_answer_waiting && !upload.outlet.is_on_its_way(),
    };
    is_waiting.then(|| {
        let (written, queued) = upload.outlet.position();
        Progress {
            written: written as u64,
            queued,
            delivery,
        }
    })
}

/// After a success it returns the spent body, since dropping that may close its connection.
async fn answer(
    gateway: &HttpGateway,
    mut place: Place,
    tab: &Tab,
    mut request: Request<()>,
    upload: &Upload,
    send: &mut RequestStream<Sender, Bytes>,
) -> Result<Option<Incoming>, Failure> {
    let session = tab.session();
    let outcome = {
        let go_ahead = GoAhead::if_expected(&mut request);
        let is_held_back = go_ahead.is_some();
        let mut asking = pin!(ask_service(
            gateway,
            &mut place,
            request,
            upload,
            is_held_back
        ));
        match go_ahead {
            None => asking.await,
            Some(go_ahead) => tokio::select! {
                biased;
                outcome = &mut asking => outcome,
                () = Box::pin(go_ahead.given()) => {
                    // If the client has gone, its body fails, or has arrived whole and is passed on.
                    _ = Box::pin(send.send_response(bare(StatusCode::CONTINUE))).await;
                    asking.await
                }
            },
        }
    };
    let (mut head, mut body) = match outcome {
        Ok(response) => response.into_parts(),
        Err(status) => {
            let mut response = bare(status);
            response
                .headers_mut()
                .insert(header::CONTENT_LENGTH, 0.into());
            send.send_response(response).await?;
            send.finish().await?;
            return Ok(None);
        }
    };
    let mut read_buffer = tab.charge(HEAD_COPIES * headers::footprint(&head.headers));
    let read_limit = head.extensions.remove::<ReadLimit>().unwrap_or_default();
    read_limit.reset();
    let is_success = head.status.is_success();
    let is_unframed =
        body.size_hint().exact().is_none() && !head.headers.contains_key(header::TRANSFER_ENCODING);
    let hop_by_hop = headers::remove_hop_by_hop(&mut head.headers);
    headers::remove_odd_length(head.status, &mut head.headers);
    // A service that is still owed the request's body may not read on until it has written.
    let unless_owed = |sent: Result<(), StreamError>| match sent {
        Err(_) if is_success && upload.outlet.is_underway() && session.close_reason().is_some() => {
            Ok(())
        }
        sent => sent,
    };
    unless_owed(send.send_response(Response::from_parts(head, ())).await)?;
    loop {
        let frame = async {
            match unless_half_closed(upload, body.frame()).await {
                Some(frame) => frame,
                None if is_unframed => None,
                None => {
                    upload.outlet.half_close.let_through();
                    body.frame().await
                }
            }
        };
        let frame = unless_stalled(gateway, upload, frame).await;
        let Some(frame) = frame.ok_or(Failure::Stalled)? else {
            break;
        };
        unless_owed(match frame?.into_data() {
            Ok(data) => {
                // hyper keeps a buffer of this size, and fills a second while this piece waits.
                read_buffer.raise_to(data.len());
                place.connection.lower_to(CONNECTION_BYTES);
                // A larger piece, and its place in the stream, are set aside until it has come.
                let growth = read_limit.adapt(data.len(), &mut read_buffer);
                place.connection.add(2 * growth);
                tab.while_waiting(data.len(), send.send_data(data)).await
            }
            Err(frame) => {
                let mut trailers = frame.into_trailers().unwrap_or_default();
                headers::remove_hop_by_hop(&mut trailers);
                headers::remove_listed(&mut trailers, &hop_by_hop);
                // RFC 9110 §6.5.1 allows no length here, and some clients end the session at a wrong one.
                trailers.remove(header::CONTENT_LENGTH);
                // Some clients end the whole session at a section with no fields.
                if trailers.is_empty() {
                    continue;
                }
                send.send_trailers(trailers).await
            }
        })?;
    }
    unless_owed(send.finish().await)?;
    Ok(is_success.then_some(body))
}

fn bare(status: StatusCode) -> Response<()> {
    let mut response = Response::new(());
    *response.status_mut() = status;
    response
}

/// `None` if the service has half-closed during the upload, and nothing came before that.
async fn unless_half_closed<T>(upload: &Upload, step: impl Future<Output = T>) -> Option<T> {
    // A step that is pending only to let other tasks run must not count as waiting.
    let mut step = pin!(tokio::task::unconstrained(step));
    poll_fn(|cx| {
        let is_half_closed = upload.outlet.half_close.is_held_back(cx);
        match step.as_mut().poll(cx) {
            Poll::Pending if is_half_closed => Poll::Ready(None),
            polled => polled.map(Some),
        }
    })
    .await
}

/// `None` if the service has neither done this nor read the request for the gateway's timeout.
async fn unless_stalled<T>(
    gateway: &HttpGateway,
    upload: &Upload,
    step: impl Future<Output = T>,
) -> Option<T> {
    let mut step = pin!(step);
    loop {
        match tokio::time::timeout(gateway.response_timeout, &mut step).await {
            Ok(outcome) => return Some(outcome),
            Err(_) if upload.has_progressed() => {}
            Err(_) => return None,
        }
    }
}

async fn ask_service(
    gateway: &HttpGateway,
    place: &mut Place,
    request: Request<()>,
    upload: &Upload,
    is_held_back: bool,
) -> Result<Response<Incoming>, StatusCode> {
    let (mut head, ()) = request.into_parts();
    let tab = place.connection.tab();
    let length = headers::translate_request(&mut head, &gateway.service, tab.session())?;
    let body = RequestBody::begin(upload, length, is_held_back)
        .await
        .map_err(|_| StatusCode::BAD_REQUEST)?;
    if let Some(deadline) = place.deadline
        && body.is_empty()
        && !tab.room(deadline, |_| false).await
    {
        return Err(StatusCode::SERVICE_UNAVAILABLE);
    }
    place.take();
    if length.is_none() {
        headers::frame_body(&mut head, body.is_empty());
    }
    let repeat = (head.method.is_idempotent() && body.is_empty()).then(|| head.clone());
    let response = pin!(async {
        match (
            send_request(gateway, Request::from_parts(head, body), upload).await,
            repeat,
        ) {
            // The service may have closed all its kept connections, so this takes a new one.
            (Err(error), Some(head)) if Used::was_behind(&error) => {
                let request = Request::from_parts(head, Empty::<Bytes>::new());
                gateway.new_pool().request(request).await
            }
            (outcome, _) => outcome,
        }
    });
    let Some(outcome) = unless_stalled(gateway, upload, response).await else {
        tracing::warn!(service = %gateway.service, "the service did not answer in time");
        return Err(StatusCode::GATEWAY_TIMEOUT);
    };
    match outcome {
        // HTTP/3 has no upgrades, and none was asked for.
        Ok(response) if response.status().is_informational() => Err(StatusCode::BAD_GATEWAY),
        Ok(response)
            if !response.body().is_end_stream() && headers::is_coded(response.headers()) =>
        {
            tracing::warn!(service = %gateway.service, "the service used a transfer coding other than chunked");
            Err(StatusCode::BAD_GATEWAY)
        }
        Ok(mut response) => {
            Used::note(response.extensions_mut());
            Ok(response)
        }
        Err(error) if BodyError::caused(&error) => Err(StatusCode::BAD_REQUEST),
        Err(error) => {
            tracing::warn!(service = %gateway.service, ?error, "the service gave no response");
            Err(StatusCode::BAD_GATEWAY)
        }
    }
}

async fn send_request(
    gateway: &HttpGateway,
    mut request: Request<RequestBody>,
    upload: &Upload,
) -> Result<Response<Incoming>, hyper_util::client::legacy::Error> {
    let mut connection = capture_connection(&mut request);
    let has_body = !request.body().is_empty();
    let response = if has_body {
        send_upload(gateway, request, upload, &mut connection).await?
    } else {
        gateway.pool().request(request).await?
    };
    // hyper would send the connection's next request as HTTP/1.0, without a body of unknown length.
    // And a request that followed an unread upload would wait for it, and could reset it.
    if (response.version() == Version::HTTP_10 || (has_body && upload.outlet.is_on_its_way()))
        && let Some(connected) = &*connection.connection_metadata()
    {
        connected.poison();
    }
    Ok(response)
}

async fn send_upload(
    gateway: &HttpGateway,
    request: Request<RequestBody>,
    upload: &Upload,
    connection: &mut CaptureConnection,
) -> Result<Response<Incoming>, hyper_util::client::legacy::Error> {
    let mut response = gateway.pool().request(request);
    tokio::select! {
        biased;
        outcome = &mut response => return outcome,
        connected = connection.wait_for_connection_metadata() => {
            connected.iter().for_each(|it| Carrying::set(it, &upload.outlet));
        }
    }
    if let Some(outcome) = unless_half_closed(upload, &mut response).await {
        return outcome;
    }
    upload.outlet.half_close.let_through();
    response.await
}
