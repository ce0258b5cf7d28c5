//! A long path: a socket that holds what it sends for a whole round trip.

use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, UdpPoller};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep_until};

#[derive(Debug)]
pub struct Delayed {
    socket: Arc<dyn AsyncUdpSocket>,
    delay: Duration,
    held: UnboundedSender<(Instant, Transmit<'static>, Vec<u8>)>,
}

impl Delayed {
    pub fn wrap(socket: Arc<dyn AsyncUdpSocket>, delay: Duration) -> Arc<dyn AsyncUdpSocket> {
        if delay.is_zero() {
            return socket;
        }
        let (held, mut line) = unbounded_channel::<(Instant, Transmit<'_>, Vec<u8>)>();
        let outlet = socket.clone();
        tokio::spawn(async move {
            while let Some((due, envelope, contents)) = line.recv().await {
                sleep_until(due).await;
                let contents = &contents;
                _ = outlet.try_send(&Transmit {
                    contents,
                    ..envelope
                });
            }
        });
        Arc::new(Self {
            socket,
            delay,
            held,
        })
    }
}

impl AsyncUdpSocket for Delayed {
    fn try_send(&self, transmit: &Transmit<'_>) -> io::Result<()> {
        let envelope = Transmit {
            destination: transmit.destination,
            ecn: transmit.ecn,
            contents: &[],
            segment_size: transmit.segment_size,
            src_ip: transmit.src_ip,
        };
        let due = Instant::now() + self.delay;
        _ = self.held.send((due, envelope, transmit.contents.into()));
        Ok(())
    }

    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.socket.clone().create_io_poller()
    }

    fn poll_recv(
        &self,
        cx: &mut Context<'_>,
        buffers: &mut [IoSliceMut<'_>],
        meta: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        self.socket.poll_recv(cx, buffers, meta)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    fn max_transmit_segments(&self) -> usize {
        self.socket.max_transmit_segments()
    }

    fn max_receive_segments(&self) -> usize {
        self.socket.max_receive_segments()
    }

    fn may_fragment(&self) -> bool {
        self.socket.may_fragment()
    }
}
