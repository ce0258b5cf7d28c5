//! Connections to the service, each of which can say whether it has served a request before.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use http::{Extensions, Uri};
use hyper::rt::{Read, ReadBufCursor, Write};
use hyper_util::client::legacy::Error;
use hyper_util::client::legacy::connect::{Connected, Connection, HttpConnector};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tower_service::Service;

use super::half_close::HalfClose;
use crate::service::CONNECT_TIMEOUT;

/// A phone may be out of coverage for this long, and a service may wait for it before it reads on.
const PHONE_PATIENCE: Duration = Duration::from_secs(180);

#[derive(Clone)]
pub(super) struct Connector(HttpConnector);

pub(super) struct Link(TokioIo<TcpStream>, Used, Carrying);

/// The last upload that a connection was given.
#[derive(Clone, Default)]
pub(super) struct Carrying(Arc<Mutex<Weak<HalfClose>>>);

impl Carrying {
    pub fn set(connection: &Connected, upload: &Arc<HalfClose>) {
        let mut extras = Extensions::new();
        connection.get_extras(&mut extras);
        if let Some(Self(carrying)) = extras.get() {
            *carrying.lock() = Arc::downgrade(upload);
        }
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
    pub fn new(response_timeout: Duration) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        // hyper would wait for ever to write to a service that has answered and reads no more.
        connector.set_tcp_user_timeout(Some(PHONE_PATIENCE.max(response_timeout * 2)));
        Self(connector)
    }
}

impl Service<Uri> for Connector {
    type Response = Link;
    type Error = <HttpConnector as Service<Uri>>::Error;
    type Future = Pin<Box<dyn Future<Output = Result<Link, Self::Error>> + Send>>;

    fn poll_ready(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.0.poll_ready(cx)
    }

    fn call(&mut self, service: Uri) -> Self::Future {
        let connecting = self.0.call(service);
        Box::pin(async {
            Ok(Link(
                connecting.await?,
                Used::default(),
                Carrying::default(),
            ))
        })
    }
}

impl Connection for Link {
    fn connected(&self) -> Connected {
        Connected::new().extra(self.1.clone()).extra(self.2.clone())
    }
}

impl Read for Link {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: ReadBufCursor<'_>,
    ) -> Poll<io::Result<()>> {
        let upload = self.2.0.lock().upgrade();
        if let Some(upload) = upload
            && ready!(
                self.0
                    .inner()
                    .poll_peek(cx, &mut tokio::io::ReadBuf::new(&mut [0]))
            )? == 0
            && upload.holds_back(cx)
        {
            return Poll::Pending;
        }
        Pin::new(&mut self.0).poll_read(cx, buffer)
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
        Pin::new(&mut self.0).poll_write_vectored(cx, pieces)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(cx)
    }
}
