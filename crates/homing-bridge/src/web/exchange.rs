//! One request and its answer.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use h3::error::Code;
use homing_fleet::Time;
use hyper::body::{Body, Frame, Incoming};
use hyper::header::{self, HeaderMap, HeaderValue};
use hyper::upgrade::OnUpgrade;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWriteExt, ReadBuf};
use tokio::task::spawn_local;

use super::client::Client;
use super::early::{Hold, Overtaken};
use super::heads::{self, Head, Upgrade};
use super::link::{Cut, DATA, HEADERS, Part, Reader, Writer};
use super::socket::LINGER;

/// How often a request is sent in all, if that is safe.
const TRIES: usize = 3;
/// Some HTTP/2 clients hang if they are refused before they have sent their body, as curl 7.88 does. So that gets this long to end.
const REFUSAL_WAIT: Duration = Duration::from_secs(1);
/// The most of a WebSocket's bytes that is read at once.
const MESSAGE_BYTES: usize = 16 << 10;

/// A response's body.
#[derive(Default)]
pub(super) struct Answer {
    source: Option<(Reader, Rc<Client>)>,
    hold: Option<Hold>,
    /// Its trailers, while they wait for the hold.
    trailers: Option<Part>,
}

type Upload = Pin<Box<dyn Future<Output = ()>>>;

pub(super) async fn run(client: &Rc<Client>, request: Request<Incoming>) -> Response<Answer> {
    let (mut request, body) = request.into_parts();
    let (mut response, port) = match Head::translate(&request, body.size_hint().exact()) {
        Ok(head) => {
            let port = head.port;
            let response = ask(client, &mut request, head, body).await;
            (response.unwrap_or_else(bare), Some(port))
        }
        Err(status) => (bare(status), None),
    };
    if let Some(port) = port {
        let announced = response.headers_mut().entry(header::ALT_SVC);
        announced.or_insert_with(|| client.announcement(port));
    }
    response
}

fn bare(status: StatusCode) -> Response<Answer> {
    let mut response = Response::default();
    *response.status_mut() = status;
    response
}

async fn ask(
    client: &Rc<Client>,
    request: &mut hyper::http::request::Parts,
    head: Head,
    body: Incoming,
) -> Result<Response<Answer>, StatusCode> {
    let address = client.address_of(&request.headers)?;
    // They would count twice while the request waits.
    request.headers = HeaderMap::new();
    let has_body = head.upgrade.is_none() && !body.is_end_stream();
    // A backend that was given up may wake and run the first try, after its client's later requests.
    let may_repeat = !has_body && request.method.is_safe();
    // Until the body is read, hyper holds what comes of it.
    let mut unread = (has_body || head.upgrade.is_some())
        .then(|| client.pass_upload(0, body.size_hint().exact().filter(|_| has_body)));
    let (mut body, mut tries) = (has_body.then_some(body), 1..TRIES);
    let ((mut response, overtaken), reader, writer) = loop {
        let (mut writer, mut reader) = client.open(address, may_repeat).await?;
        writer.link.note(|it| {
            it.held_bytes = head.block.len();
            it.is_impatient = may_repeat && !tries.is_empty();
        });
        // The answer says what went wrong.
        _ = writer.write(HEADERS, &head.block).await;
        let mut kept = None;
        let answer = match (body.take(), &head.upgrade) {
            (Some(body), _) => {
                unread.take_if(|_| !head.expects_100);
                answer_to(client, &mut reader, (writer, body), head.expects_100).await
            }
            (None, upgrade) => {
                match upgrade {
                    Some(_) => kept = Some(writer),
                    None => writer.finish(),
                }
                client.is_sending.set(false);
                final_head(&mut reader, || {}).await.map(|it| (it, None))
            }
        };
        let is_rejected = answer
            .as_ref()
            .is_err_and(|it| *it == Cut::By(Code::H3_REQUEST_REJECTED.value()));
        match answer {
            Ok(response) => break (response, reader, kept),
            Err(cut) if is_rejected || cut == Cut::SessionEnded => {
                reader.link.retire_session();
                let is_safe = may_repeat || (is_rejected && !has_body);
                if !is_safe || tries.next().is_none() {
                    return Err(if is_rejected {
                        StatusCode::SERVICE_UNAVAILABLE
                    } else {
                        StatusCode::BAD_GATEWAY
                    });
                }
            }
            Err(Cut::Overdue) => return Err(StatusCode::REQUEST_TIMEOUT),
            Err(Cut::By(code))
                if [Code::H3_MESSAGE_ERROR, Code::H3_REQUEST_INCOMPLETE]
                    .iter()
                    .any(|it| it.value() == code) =>
            {
                return Err(StatusCode::BAD_REQUEST);
            }
            Err(_) => return Err(StatusCode::BAD_GATEWAY),
        }
    };
    let hold = match overtaken {
        Some(upload) => (upload.hold(&mut response, request.method == Method::HEAD)).await,
        None => None,
    };
    let is_event_stream = (response.headers().get(header::CONTENT_TYPE))
        .is_some_and(|it| it.as_bytes().starts_with(b"text/event-stream"));
    reader.link.note(|it| {
        it.is_impatient = false;
        it.is_lasting = head.upgrade.is_some() || is_event_stream;
        it.held_bytes = it.held_bytes.saturating_sub(head.block.len());
    });
    let upgraded = request.extensions.remove::<OnUpgrade>();
    match (head.upgrade, writer.zip(upgraded)) {
        (Some(upgrade), Some((writer, upgraded))) if response.status().is_success() => {
            if let Upgrade::Http1(accept) = upgrade {
                *response.status_mut() = StatusCode::SWITCHING_PROTOCOLS;
                response.headers_mut().extend([
                    (header::CONNECTION, HeaderValue::from_static("upgrade")),
                    (header::UPGRADE, HeaderValue::from_static("websocket")),
                    (
                        header::SEC_WEBSOCKET_ACCEPT,
                        accept.try_into().expect("it is base64"),
                    ),
                ]);
            }
            client.adopt(carry(client.clone(), upgraded, writer, reader));
        }
        _ => *response.body_mut() = Answer::new(reader, client, hold),
    }
    Ok(response)
}

/// Sends the body while it waits for the answer, and after it, since a service may answer first and read on.
async fn answer_to(
    client: &Rc<Client>,
    reader: &mut Reader,
    (writer, body): (Writer, Incoming),
    expects_100: bool,
) -> Result<(Response<Answer>, Option<Overtaken>), Cut> {
    let (link, is_chunked) = (writer.link.clone(), body.size_hint().exact().is_none());
    let mut upload: Option<Upload> = Some(Box::pin(upload(client.clone(), writer, body)));
    // Hyper sends its own 100 as soon as the body is asked for.
    let is_wanted = std::cell::Cell::new(!expects_100);
    let mut head = pin!(final_head(reader, || is_wanted.set(true)));
    let response = poll_fn(|cx| {
        let head = head.as_mut().poll(cx);
        if head.is_pending() && is_wanted.get() {
            upload.take_if(|it| it.as_mut().poll(cx).is_ready());
            client.is_sending.set(upload.is_some());
        }
        head
    });
    let response = response.await?;
    upload.take_if(|_| !is_wanted.get() && !response.status().is_success());
    if let Some(rest) = upload
        .as_mut()
        .filter(|_| client.is_http2 && response.status().as_u16() >= 300)
        && tokio::time::timeout(REFUSAL_WAIT, rest).await.is_ok()
    {
        upload = None;
    }
    let task = upload.map(spawn_local).filter(|_| !client.is_http2);
    let overtaken = task.map(|task| Overtaken {
        client: client.clone(),
        link,
        task,
        is_chunked,
        is_wanted: is_wanted.get(),
    });
    Ok((response, overtaken))
}

async fn final_head(reader: &mut Reader, on_100: impl Fn()) -> Result<Response<Answer>, Cut> {
    loop {
        let Some(Part::Fields(block)) = poll_fn(|cx| reader.poll(cx)).await? else {
            return Err(Cut::Malformed);
        };
        let head = heads::decode(&block).and_then(|it| it.into_response_parts().ok());
        let (status, headers) = head.ok_or(Cut::Malformed)?;
        if status.is_informational() {
            on_100();
            continue;
        }
        let mut response = bare(status);
        *response.headers_mut() = headers;
        return Ok(response);
    }
}

/// A body that is cut off resets its stream, so that it never looks whole. The gateway drops trailers.
async fn upload(client: Rc<Client>, mut writer: Writer, mut body: Incoming) {
    loop {
        writer.link.note(|it| it.awaits_body = client.now());
        let frame = tokio::select! {
            biased;
            frame = poll_fn(|cx| Pin::new(&mut body).poll_frame(cx)) => frame,
            () = writer.stopped() => break,
        };
        writer.link.note(|it| it.awaits_body = Time::NEVER);
        match frame.map(|it| it.map(Frame::into_data)) {
            None => return writer.finish(),
            Some(Err(_)) => return,
            Some(Ok(Err(_trailers))) => {}
            Some(Ok(Ok(data))) => {
                let _held = client.pass_upload(data.len(), body.size_hint().exact());
                if writer.write(DATA, &data).await.is_err() {
                    break;
                }
                // Once the answer has ended, hyper goes on to the next request without ending this body.
                if !client.is_http2 && body.is_end_stream() {
                    return writer.finish();
                }
            }
        }
    }
    writer.link.note(|it| it.awaits_body = Time::NEVER);
    drop(writer);
    // Dropping the body resets its stream, which some clients take for a failure even after a whole answer.
    let discarding =
        async { while let Some(Ok(_)) = poll_fn(|cx| Pin::new(&mut body).poll_frame(cx)).await {} };
    if client.is_http2 {
        _ = tokio::time::timeout(LINGER, discarding).await;
    }
}

/// Joins a WebSocket to its stream. Either end's failure cuts both.
async fn carry(client: Rc<Client>, upgraded: OnUpgrade, mut writer: Writer, reader: Reader) {
    let Ok(socket) = upgraded.await else { return };
    let (mut from, mut to) = tokio::io::split(TokioIo::new(socket));
    let up = async {
        loop {
            // An idle socket holds no buffer.
            let read = poll_fn(|cx| {
                let mut room = [std::mem::MaybeUninit::uninit(); MESSAGE_BYTES];
                let mut room = ReadBuf::uninit(&mut room);
                let read = Pin::new(&mut from).poll_read(cx, &mut room);
                read.map_ok(|()| room.filled().to_vec())
            });
            let data = read.await?;
            if data.is_empty() {
                writer.finish();
                return io::Result::Ok(());
            }
            let _held = client.pass_upload(data.len(), None);
            // What the service has said before it stopped reading is still passed on.
            if writer.write(DATA, &data).await.is_err() {
                return Ok(());
            }
        }
    };
    let mut answer = Answer::new(reader, &client, None);
    let mut down = pin!(async {
        while let Some(frame) = poll_fn(|cx| Pin::new(&mut answer).poll_frame(cx)).await {
            to.write_all(&frame?.into_data().unwrap_or_default())
                .await?;
            to.flush().await?;
        }
        to.shutdown().await
    });
    // A service that has closed its side is done, as RFC 6455 §7.1.1 has it.
    tokio::select! {
        biased;
        _ = &mut down => {}
        sent = up => if sent.is_ok() {
            _ = tokio::time::timeout(client.patience(), down).await;
        },
    }
}

impl Answer {
    fn new(reader: Reader, client: &Rc<Client>, hold: Option<Hold>) -> Self {
        Self {
            source: Some((reader, client.clone())),
            hold,
            trailers: None,
        }
    }
}

impl Body for Answer {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        let this = &mut *self;
        let Some((reader, client)) = &mut this.source else {
            return Poll::Ready(None);
        };
        let mut part = match this.trailers.take() {
            None => reader.poll(cx),
            trailers => Poll::Ready(Ok(trailers)),
        };
        if let Poll::Ready(Ok(last @ (None | Some(Part::Fields(_))))) = &mut part {
            this.hold.take_if(|it| it.as_mut().poll(cx).is_ready());
            if this.hold.is_some() {
                this.trailers = last.take();
                part = Poll::Pending;
            }
        }
        let since = part.is_ready().then(|| client.now());
        reader
            .link
            .note(|it| it.awaits_reader = since.unwrap_or(Time::NEVER));
        let frame = ready!(part).transpose().map(|part| match part? {
            Part::Data(data) => Ok(Frame::data(data)),
            Part::Fields(block) => Ok(Frame::trailers(
                heads::decode(&block).ok_or(Cut::Malformed)?.into_fields(),
            )),
        });
        Poll::Ready(frame.map(|it| it.map_err(|cut: Cut| io::Error::other(format!("{cut:?}")))))
    }

    fn is_end_stream(&self) -> bool {
        self.hold.is_none() && (self.source.as_ref()).is_none_or(|(it, _)| it.has_ended())
    }
}
