//! Connections to the service, each of which can say whether it has served a request before.

use std::error::Error as _;
use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use http::{Extensions, Uri};
use hyper::rt::{Read, ReadBufCursor, Write};
use hyper_util::client::legacy::Error;
use hyper_util::client::legacy::connect::{Connected, Connection};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use socket2::SockRef;

use super::outlet::{Outlet, Socket};
use super::read_limit::ReadLimit;
use crate::Service;

/// A phone may be out of coverage for this long, and a service may wait for it before it reads on.
const PHONE_PATIENCE: Duration = Duration::from_secs(180);

#[derive(Clone)]
pub(super) struct Connector {
    service: Service,
    /// hyper would wait for ever to write to a service that has answered and reads no more.
    write_timeout: Duration,
}

pub(super) struct Link {
    tcp: Arc<Socket>,
    used: Used,
    carrying: Carrying,
    read_limit: ReadLimit,
    /// Why a write failed. A response may have come before that, so reading decides the outcome.
    failure: Option<ErrorKind>,
}

/// The last upload that a connection was given.
#[derive(Clone, Default)]
pub(super) struct Carrying(Arc<Mutex<Option<Arc<Outlet>>>>);

impl Carrying {
    pub fn set(connection: &Connected, upload: &Arc<Outlet>) {
        let mut extras = Extensions::new();
        connection.get_extras(&mut extras);
        if let Some(Self(carrying)) = extras.get() {
            *carrying.lock() = Some(upload.clone());
        }
        *upload.socket.lock() = extras.remove::<Weak<Socket>>().unwrap_or_default();
    }
}

/// Set once a connection has carried a response.
#[derive(Clone, Default)]
pub(super) struct Used(Arc<AtomicBool>);

impl Used {
    pub fn note(response: &mut Extensions) {
        if let Some(used) = response.remove::<Self>() {
            used.0.store(true, Relaxed);
        }
    }

    /// Whether the error came on a kept connection, which the service may just have been closing.
    pub fn was_behind(error: &Error) -> bool {
        let cause = error.source().and_then(|it| it.downcast_ref());
        if cause.is_some_and(hyper::Error::is_parse) {
            return false;
        }
        let mut extras = Extensions::new();
        error
            .connect_info()
            .inspect(|it| it.get_extras(&mut extras));
        extras
            .get::<Self>()
            .is_some_and(|used| used.0.load(Relaxed))
    }
}

impl Connector {
    pub fn new(service: Service, response_timeout: Duration) -> Self {
        Self {
            service,
            write_timeout: PHONE_PATIENCE.max(response_timeout * 2),
        }
    }
}

impl tower_service::Service<Uri> for Connector {
    type Response = Link;
    type Error = io::Error;
    type Future = Pin<Box<dyn Future<Output = Result<Link, Self::Error>> + Send>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, _: Uri) -> Self::Future {
        let connector = self.clone();
        Box::pin(async move {
            let tcp = connector.service.connect().await?;
            tcp.set_nodelay(true)?;
            SockRef::from(&tcp).set_tcp_user_timeout(Some(connector.write_timeout))?;
            Ok(Link {
                tcp: Arc::new(Mutex::new(TokioIo::new(tcp))),
                used: Used::default(),
                carrying: Carrying::default(),
                read_limit: ReadLimit::default(),
                failure: None,
            })
        })
    }
}

impl Connection for Link {
    fn connected(&self) -> Connected {
        Connected::new()
            .extra(self.used.clone())
            .extra(self.read_limit.clone())
            .extra(self.carrying.clone())
            .extra(Arc::downgrade(&self.tcp))
    }
}

impl Link {
    fn poll_is_at_end(&self, cx: &mut Context<'_>) -> Poll<io::Result<bool>> {
        let peeked =
            (self.tcp.lock().inner()).poll_peek(cx, &mut tokio::io::ReadBuf::new(&mut [0]));
        peeked.map_ok(|length| length == 0)
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        if let Some(upload) = &*self.carrying.0.lock() {
            upload.let_go(self.tcp.lock().inner());
        }
    }
}

impl Read for Link {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: ReadBufCursor<'_>,
    ) -> Poll<io::Result<()>> {
        let upload = self.carrying.0.lock().clone().filter(|it| it.is_underway());
        if (upload.is_some() || self.failure.is_some()) && ready!(self.poll_is_at_end(cx))? {
            match self.failure {
                None if upload.is_some_and(|it| it.half_close.holds_back(cx)) => {
                    return Poll::Pending;
                }
                // A broken pipe means that an orderly close came before the reset.
                None | Some(ErrorKind::BrokenPipe) => {}
                // A response that has no length must not look whole.
                Some(failure) => return Poll::Ready(Err(failure.into())),
            }
        }
        self.read_limit
            .poll_read(self.tcp.lock().inner_mut(), cx, buffer)
    }
}

impl Write for Link {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let upload = self.carrying.0.lock().clone();
        if self.failure.is_none() {
            let written = Pin::new(&mut *self.tcp.lock()).poll_write_vectored(cx, pieces);
            match written {
                Poll::Ready(Ok(length)) => {
                    upload.inspect(|it| it.note_written(length));
                    return Poll::Ready(Ok(length));
                }
                Poll::Ready(Err(error)) => {
                    self.failure = Some(error.kind());
                    upload.iter().for_each(|it| it.broken.notify_one());
                    // An end of file may have been held back.
                    cx.waker().wake_by_ref();
                }
                Poll::Pending => {}
            }
        }
        match upload {
            Some(upload) if upload.is_abandoned(cx) => {
                Poll::Ready(Err(ErrorKind::ConnectionAborted.into()))
            }
            Some(upload) if upload.is_underway() => Poll::Pending,
            _ if self.failure.is_none() => Poll::Pending,
            _ => Poll::Ready(Ok(pieces.iter().map(|piece| piece.len()).sum())),
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.tcp.lock()).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.tcp.lock()).poll_shutdown(cx)
    }
}
