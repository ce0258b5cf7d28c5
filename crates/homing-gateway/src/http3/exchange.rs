//! One request and its response.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bytes::Bytes;
use h3::error::{Code, StreamError};
use h3::server::{RequestResolver, RequestStream};
use homing::Session;
use http::{Request, Response, StatusCode, header};
use http_body_util::{BodyExt, Empty};
use hyper::body::Incoming;

use super::body::{BodyError, RequestBody, Upload};
use super::connector::Used;
use super::transport::{Receiver, Sender, Transport};
use super::{HttpGateway, headers};

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error("the client cancelled the request")]
    Cancelled,
    #[error(transparent)]
    Client(#[from] StreamError),
    #[error("the service's response was cut off: {0}")]
    Service(#[from] hyper::Error),
}

/// Ends when the response is acknowledged, the client cancels, or the session ends.
pub(super) async fn run(
    gateway: HttpGateway,
    resolver: RequestResolver<Transport, Bytes>,
    watch: Sender,
    headerless: Arc<AtomicU32>,
) {
    let Ok((request, stream)) = resolver.resolve_request().await else {
        headerless.fetch_add(1, Relaxed);
        return;
    };
    let (mut send, recv) = stream.split();
    let session = watch.session();
    let outcome = tokio::select! {
        biased;
        outcome = answer(&gateway, &session, request, recv, &mut send) => outcome,
        () = watch.stopped() => Err(Failure::Cancelled),
    };
    match &outcome {
        // A drained session must stay open until the client has all of the response.
        Ok(()) => watch.stopped().await,
        Err(failure) => {
            if let Failure::Service(_) = failure {
                tracing::warn!(service = %gateway.service, %failure, "reset a response");
            }
            send.stop_stream(Code::H3_INTERNAL_ERROR);
        }
    }
}

async fn answer(
    gateway: &HttpGateway,
    session: &Session,
    request: Request<()>,
    recv: RequestStream<Receiver, Bytes>,
    send: &mut RequestStream<Sender, Bytes>,
) -> Result<(), Failure> {
    let upload = Upload::new(recv);
    match ask_service(gateway, session, request, upload.clone()).await {
        Ok(response) => {
            let (mut head, mut body) = response.into_parts();
            let is_refusal = !head.status.is_success();
            headers::remove_hop_by_hop(&mut head.headers);
            send.send_response(Response::from_parts(head, ())).await?;
            while let Some(frame) = body.frame().await {
                match frame?.into_data() {
                    Ok(data) => send.send_data(data).await?,
                    Err(frame) => {
                        send.send_trailers(frame.into_trailers().unwrap_or_default())
                            .await?
                    }
                }
            }
            // After a success, the service may still be reading the request.
            if is_refusal {
                upload.stop();
            }
        }
        Err(status) => {
            let mut response = Response::new(());
            *response.status_mut() = status;
            response
                .headers_mut()
                .insert(header::CONTENT_LENGTH, 0.into());
            send.send_response(response).await?;
            upload.stop();
        }
    }
    Ok(send.finish().await?)
}

async fn ask_service(
    gateway: &HttpGateway,
    session: &Session,
    request: Request<()>,
    upload: Upload,
) -> Result<Response<Incoming>, StatusCode> {
    let (mut head, ()) = request.into_parts();
    let length = headers::translate_request(&mut head, &gateway.service, session)?;
    let body = RequestBody::begin(upload, length)
        .await
        .map_err(|_| StatusCode::BAD_REQUEST)?;
    if length.is_none() && !body.is_empty() {
        // Left to itself, hyper would drop the body of a GET.
        head.headers.insert(
            header::TRANSFER_ENCODING,
            header::HeaderValue::from_static("chunked"),
        );
    }
    let progress = body.progress();
    let repeat = (head.method.is_idempotent() && body.is_empty()).then(|| head.clone());
    let mut response = pin!(async {
        let first = gateway.pool().request(Request::from_parts(head, body));
        match (first.await, repeat) {
            // The service may have closed all its kept connections, so this takes a new one.
            (Err(error), Some(head)) if Used::was_behind(&error) => {
                let request = Request::from_parts(head, Empty::<Bytes>::new());
                gateway.new_pool().request(request).await
            }
            (outcome, _) => outcome,
        }
    });
    let outcome = loop {
        match tokio::time::timeout(gateway.response_timeout, &mut response).await {
            Ok(outcome) => break outcome,
            Err(_) if progress.was_made() => {}
            Err(_) => {
                tracing::warn!(service = %gateway.service, "the service did not answer in time");
                return Err(StatusCode::GATEWAY_TIMEOUT);
            }
        }
    };
    match outcome {
        // HTTP/3 has no upgrades, and none was asked for.
        Ok(response) if response.status().is_informational() => Err(StatusCode::BAD_GATEWAY),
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
