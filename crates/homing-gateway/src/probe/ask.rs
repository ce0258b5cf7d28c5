//! One request of a probe, on a connection of its own.

use std::io::{self, ErrorKind};
use std::time::Duration;

use bytes::Bytes;
use homing::quic::Account;
use http::{HeaderMap, HeaderName, HeaderValue, Method, Request};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::verdict::Reply;
use super::{Probe, Via};
use crate::caller::{Header, field};
use crate::http1::write_header;
use crate::places::Place;

const TIMEOUT: Duration = Duration::from_secs(5);
const MAX_HEAD_BYTES: usize = 64 << 10;

const GRPC_HEALTH: &str = "/grpc.health.v1.Health/Check";
const EMPTY_GRPC_MESSAGE: &[u8] = &[0; 5];

/// It is longer than any driver's name can be.
const NO_DRIVER: &str = "homing-probe-of-the-signature-check.no-driver-can-have-so-long-a-name";
const _: () = assert!(NO_DRIVER.len() > homing_courier::Name::MAX_BYTES);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Protocol {
    Http1,
    Http2,
    Grpc,
}

impl Probe {
    pub(super) async fn ask(&self, protocol: Protocol, is_right: bool) -> Reply {
        let connecting = async {
            let grant = self.service.grant(Place::take(Account::Own)?.into());
            let tcp = self.service.connect(grant).await.ok()?;
            Some((self.request(protocol, is_right, &tcp)?, tcp))
        };
        let Some((request, mut tcp)) = connecting.await else {
            return Reply::Unreached;
        };
        let asking = async {
            match protocol {
                Protocol::Http1 => by_http1(&mut tcp, request).await.unwrap_or(Reply::HangUp),
                _ => by_http2(&mut tcp, request).await.unwrap_or(Reply::HangUp),
            }
        };
        let reply = tokio::time::timeout(TIMEOUT, asking).await;
        reply.unwrap_or(Reply::Silence)
    }

    /// The two kinds differ in nothing but the signature.
    fn request(&self, protocol: Protocol, is_right: bool, tcp: &TcpStream) -> Option<Request<()>> {
        let header = |name, value| -> Header {
            let value = HeaderValue::from_static(value);
            (HeaderName::from_static(name), value)
        };
        let mut headers = vec![
            crate::caller::address_header(tcp.local_addr().ok()?.ip()),
            header("homing-session", "probe"),
        ];
        headers.extend((self.via == Via::Stream).then(|| header("homing-driver", NO_DRIVER)));
        let (method, usual_path) = match protocol {
            Protocol::Grpc => {
                headers.push(header("content-type", "application/grpc"));
                headers.push(header("te", "trailers"));
                (Method::POST, GRPC_HEALTH)
            }
            _ => (Method::GET, "/"),
        };
        let path = self.target.path().unwrap_or(usual_path);
        let key = match is_right {
            true => self.key.clone(),
            false => self.key.another(),
        };
        let signing = key.begin(method.as_str(), path, headers.iter().map(field));
        headers.push(signing.finish(protocol == Protocol::Grpc));
        let host = (self.target.host()).map_or_else(|| self.service.to_string(), str::to_owned);
        let request = Request::builder().method(method);
        let mut request = request.uri(format!("http://{host}{path}")).body(()).ok()?;
        request.headers_mut().extend(headers);
        Some(request)
    }
}

async fn by_http1(tcp: &mut TcpStream, request: Request<()>) -> io::Result<Reply> {
    let (host, target) = (request.uri().authority())
        .zip(request.uri().path_and_query())
        .ok_or(ErrorKind::InvalidInput)?;
    let mut text =
        format!("GET {target} HTTP/1.1\r\nhost: {host}\r\nconnection: close\r\n").into_bytes();
    for (name, value) in request.headers() {
        write_header(&mut text, name.as_str(), value.as_bytes());
    }
    text.extend(b"\r\n");
    tcp.write_all(&text).await?;
    let (mut answer, mut rest) = (Vec::new(), tcp.take(MAX_HEAD_BYTES as u64));
    loop {
        match final_status(&answer).map_err(io::Error::other)? {
            Some(status) => {
                // A close with bytes unread is a reset, which the service would log.
                let mut sink = tokio::io::sink();
                let reading = tokio::io::copy(&mut rest, &mut sink);
                _ = tokio::time::timeout(Duration::from_millis(100), reading).await;
                return Ok(Reply::Http(status));
            }
            None if rest.read_buf(&mut answer).await? > 0 => {}
            None => return Err(ErrorKind::UnexpectedEof.into()),
        }
    }
}

fn final_status(mut answer: &[u8]) -> Result<Option<u16>, httparse::Error> {
    loop {
        let mut room = [httparse::EMPTY_HEADER; 64];
        let mut response = httparse::Response::new(&mut room);
        match (response.parse(answer), response.code) {
            // Nothing after the status matters, however odd it is.
            (_, Some(status @ 200..)) => return Ok(Some(status)),
            (Ok(httparse::Status::Complete(length)), _) => answer = &answer[length..],
            (parsed, _) => return parsed.map(|_| None),
        }
    }
}

async fn by_http2(tcp: &mut TcpStream, request: Request<()>) -> Result<Reply, h2::Error> {
    let mut builder = h2::client::Builder::new();
    builder.max_header_list_size(MAX_HEAD_BYTES as u32);
    let (mut client, connection) = builder.handshake::<_, Bytes>(tcp).await?;
    let asking = async {
        let has_body = request.method() == Method::POST;
        let (response, mut body) = client.send_request(request, !has_body)?;
        if has_body {
            body.send_data(EMPTY_GRPC_MESSAGE.into(), true)?;
        }
        let (head, mut body) = response.await?.into_parts();
        let mut status = grpc_status(&head.headers);
        let kind = head.headers.get("content-type").map(HeaderValue::as_bytes);
        if status.is_none() && kind.is_some_and(|it| it.starts_with(b"application/grpc")) {
            while let Some(data) = body.data().await {
                body.flow_control().release_capacity(data?.len())?;
            }
            status = body.trailers().await?.as_ref().and_then(grpc_status);
        }
        Ok(status.map_or(Reply::Http(head.status.as_u16()), Reply::Grpc))
    };
    // The request outlives its connection, and then gives what had arrived, or an error.
    let carrying = async {
        _ = connection.await;
        std::future::pending().await
    };
    tokio::select! {
        reply = asking => reply,
        never = carrying => never,
    }
}

fn grpc_status(fields: &HeaderMap) -> Option<u16> {
    fields.get("grpc-status")?.to_str().ok()?.parse().ok()
}

impl std::fmt::Display for Protocol {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::Http1 => "HTTP/1.1",
            Self::Http2 => "HTTP/2",
            Self::Grpc => "gRPC",
        })
    }
}
