//! Whoever closes a connection first, in good order, holds its port for a minute.
//!
//! A reset holds none, but a proxy that gets one drops what it has yet to pass on. So no connection is reset
//! for its port. Once many ports wait, new connections ask for those by number. Linux allows that if the old
//! connection had timestamps, which tell its packets from the new one's (RFC 6191).

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::time::timeout;

const TIME_WAIT: Duration = Duration::from_secs(60);
/// If a service takes longer to close its end, a port that can be spared is left to the kernel, which frees a descriptor.
const CLOSE_PATIENCE: Duration = Duration::from_secs(5);
const USUAL_PORTS: usize = 28_232;

static PORTS: LazyLock<Mutex<Ports>> =
    LazyLock::new(|| Ports::new(local_ports().unwrap_or(USUAL_PORTS)).into());

/// Half-closes a connection, and waits for the service to close it too. Until it does, a new
/// connection from the same port would reset it.
pub(crate) async fn reclaim(tcp: &TcpStream) -> std::io::Result<()> {
    let (service, port) = (tcp.peer_addr()?, tcp.local_addr()?.port());
    let is_reusable = has_timestamps(tcp);
    socket2::SockRef::from(tcp).shutdown(std::net::Shutdown::Write)?;
    if !is_reusable {
        return Ok(());
    }
    let closed = || async { tcp.peek(&mut [0]).await };
    let unread = match timeout(CLOSE_PATIENCE, closed()).await {
        Ok(unread) => unread,
        Err(_) if PORTS.lock().give_up_one(Instant::now()) => return Ok(()),
        Err(_) => timeout(TIME_WAIT, closed()).await?,
    };
    if unread? == 0 {
        PORTS.lock().add(Instant::now(), service, port);
    }
    Ok(())
}

/// The port for a new connection, unless the kernel should choose.
pub(crate) fn take(service: SocketAddr) -> Option<u16> {
    PORTS.lock().take(Instant::now(), service)
}

/// The kernel has given this port out again.
pub(crate) fn forget(service: SocketAddr, port: u16) {
    let waiting = &mut PORTS.lock().waiting;
    waiting.retain(|it| it.port != port || it.service != service);
}

struct Ports {
    /// So many may wait unused. The kernel gives no other program a port that was asked for by number.
    spare: usize,
    /// The oldest is first.
    waiting: VecDeque<Waiting>,
    /// When each port was left to the kernel, for the last minute. As many may be as may wait.
    given_up: VecDeque<Instant>,
}

struct Waiting {
    port: u16,
    service: SocketAddr,
    until: Instant,
}

impl Ports {
    fn new(total: usize) -> Self {
        Self {
            spare: total / 8,
            waiting: VecDeque::new(),
            given_up: VecDeque::new(),
        }
    }

    /// False if no more can be spared.
    fn give_up_one(&mut self, now: Instant) -> bool {
        self.given_up
            .drain(..self.given_up.partition_point(|&it| it + TIME_WAIT <= now));
        let may = self.given_up.len() < self.spare;
        self.given_up.extend(may.then_some(now));
        may
    }

    fn add(&mut self, now: Instant, service: SocketAddr, port: u16) {
        let until = now + TIME_WAIT;
        self.waiting.push_back(Waiting {
            port,
            service,
            until,
        });
    }

    fn take(&mut self, now: Instant, service: SocketAddr) -> Option<u16> {
        while self.waiting.pop_front_if(|it| it.until <= now).is_some() {}
        if self.waiting.len() < self.spare {
            return None;
        }
        let oldest = self.waiting.iter().position(|it| it.service == service)?;
        self.waiting.remove(oldest).map(|it| it.port)
    }
}

fn has_timestamps(tcp: &TcpStream) -> bool {
    /// Where `tcp_info` has `tcpi_options`, and that field's flag.
    const OPTIONS: usize = 5;
    const TIMESTAMPS: u8 = 1;
    let mut info = [0_u8; OPTIONS + 1];
    let (tcp, mut size) = (tcp.as_raw_fd(), info.len() as libc::socklen_t);
    let start = info.as_mut_ptr().cast();
    // SAFETY: The socket is open, and the call writes at most `size` bytes.
    unsafe { libc::getsockopt(tcp, libc::IPPROTO_TCP, libc::TCP_INFO, start, &raw mut size) };
    info[OPTIONS] & TIMESTAMPS != 0
}

fn local_ports() -> Option<usize> {
    let range = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let (first, last) = range.trim().split_once('\t')?;
    Some((first.parse::<u16>().ok()?..=last.parse().ok()?).count())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_eighth_of_the_ports_are_given_up_in_a_minute() {
        let (mut ports, start) = (Ports::new(80), Instant::now());
        for now in [start, start + TIME_WAIT] {
            assert_eq!((0..20).filter(|_| ports.give_up_one(now)).count(), 10);
        }
    }

    #[test]
    fn a_services_oldest_port_is_reused_while_many_wait() {
        let (mut ports, start) = (Ports::new(80), Instant::now());
        let [one, other] = [1, 2].map(|it| SocketAddr::from(([127, 0, 0, 1], it)));
        ports.add(start, other, 100);
        for port in 1..10 {
            assert_eq!(ports.take(start, one), None);
            ports.add(start, one, port);
        }
        assert_eq!(ports.take(start, one), Some(1));
        assert_eq!(ports.take(start, one), None);
        ports.add(start, one, 1);
        assert_eq!(ports.take(start + TIME_WAIT, one), None);
    }
}
