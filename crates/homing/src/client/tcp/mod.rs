//! A client's TCP ports, which carry its datagrams to a bridge where UDP fails.

mod opening;
mod proxy;
mod stream;
#[cfg(all(test, feature = "server"))]
mod tests;
mod wire;

use std::future::poll_fn;
use std::io;
use std::net::{Shutdown, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use socket2::SockRef;

use self::opening::Opened;
pub(super) use self::opening::{Bridges, Errand};
pub use self::proxy::Proxy;
use self::stream::unless_blocked;
use self::wire::Received;
use super::network::Network;

/// While the kernel takes nothing, datagrams past this many bytes are lost, as in any full queue.
const MOST_QUEUED: usize = 32 << 10;

pub(super) struct TcpPort {
    /// The dialer's name for it.
    pub local: u32,
    stage: Stage,
    /// Bytes sent since the kernel last had little left to send.
    queued: usize,
    failure: Option<io::Error>,
}

enum Stage {
    Opening(Pin<Box<dyn Future<Output = io::Result<Opened>> + Send>>),
    Open(Box<Opened>),
}

pub(super) enum News {
    Opened,
    Datagram(Vec<u8>),
    /// The bridge is stopping.
    Draining,
    Nothing,
}

impl TcpPort {
    pub fn open(
        local: u32,
        bridges: Arc<Bridges>,
        network: Arc<dyn Network>,
        addresses: Vec<SocketAddr>,
        errand: Errand,
    ) -> Self {
        let opening = bridges.open(network, addresses, errand);
        Self {
            local,
            stage: Stage::Opening(Box::pin(opening)),
            queued: 0,
            failure: None,
        }
    }

    /// After an error the port is of no more use.
    pub fn poll_news(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<News>> {
        self.failure.take().map_or(Ok(()), Err)?;
        match &mut self.stage {
            Stage::Open(opened) => opened.poll_news(cx),
            Stage::Opening(opening) => {
                self.stage = Stage::Open(Box::new(ready!(opening.as_mut().poll(cx))?));
                Poll::Ready(Ok(News::Opened))
            }
        }
    }

    /// It leaves at the next `flush`.
    pub fn queue(&mut self, datagram: &[u8]) {
        if let Stage::Open(opened) = &mut self.stage
            && self.queued < MOST_QUEUED
        {
            self.queued += datagram.len();
            let outcome = opened.datagrams.queue(datagram);
            self.failure = self.failure.take().or(outcome.err());
        }
    }

    /// Says whether there is room for bulk data. If not, the task is woken when there is.
    pub fn flush(&mut self, cx: &mut Context<'_>) -> bool {
        if let Stage::Open(opened) = &mut self.stage
            && self.queued > 0
        {
            match opened.poll_flush(cx) {
                Poll::Ready(Ok(())) => self.queued = 0,
                Poll::Ready(Err(error)) => self.failure = Some(error),
                Poll::Pending => {}
            }
        }
        if self.failure.is_some() {
            cx.waker().wake_by_ref();
        }
        self.queued == 0
    }

    /// Call when all that can be queued has been. While there is no room, the task will be back with more.
    pub fn end_turn(&self) {
        if let Stage::Open(opened) = &self.stage {
            opened.datagrams.stream().set_corked(self.queued > 0);
        }
    }

    /// Sends what is left, and waits for the other end to close. A socket that is merely dropped
    /// answers any unread byte with a reset, which can overtake a session's goodbye.
    pub async fn close(self, patience: Duration) {
        if let Stage::Open(mut opened) = self.stage {
            let close = async {
                poll_fn(|cx| opened.poll_flush(cx)).await?;
                let tcp = &opened.datagrams.stream().tcp;
                SockRef::from(tcp).shutdown(Shutdown::Write)?;
                while unless_blocked(tcp.try_read(&mut [0; 4096]))? != Some(0) {
                    poll_fn(|cx| tcp.poll_read_ready(cx)).await?;
                }
                io::Result::Ok(())
            };
            _ = tokio::time::timeout(patience, close).await;
        }
    }
}

impl Opened {
    fn poll_news(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<News>> {
        loop {
            let received = unless_blocked(self.datagrams.receive());
            if received.is_err() && !self.has_carried {
                *self.bridges.takes_early.lock() = self.is_early.then_some(false);
            }
            return Poll::Ready(Ok(match received? {
                Some(Received::Datagram(datagram)) => {
                    if !std::mem::replace(&mut self.has_carried, true) && self.is_early {
                        *self.bridges.takes_early.lock() = Some(true);
                    }
                    News::Datagram(datagram)
                }
                Some(Received::Drain) => News::Draining,
                Some(Received::Nothing) => News::Nothing,
                None => {
                    ready!(self.datagrams.stream().tcp.poll_read_ready(cx))?;
                    continue;
                }
            }));
        }
    }

    fn poll_flush(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while unless_blocked(self.datagrams.flush())?.is_none() {
            ready!(self.datagrams.stream().tcp.poll_write_ready(cx))?;
        }
        self.datagrams.stream().poll_low(cx)
    }
}
