//! A local fleet, a NAT in front of it, and services to put behind it.

pub mod fleet;
pub mod nat;
pub mod services;
pub mod stock;

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

pub use fleet::{Fleet, Role};
pub use nat::{Conditions, Nat};

/// Far above what any step needs, so that only a hang reaches it, even on a busy machine.
pub const PATIENCE: Duration = Duration::from_secs(60);

pub async fn within<T>(what: &str, future: impl Future<Output = T>) -> T {
    tokio::time::timeout(PATIENCE, future)
        .await
        .unwrap_or_else(|_| panic!("gave up waiting for {what}"))
}

pub async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    within(what, async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    })
    .await;
}

/// Plays `scene` until it gives something, which it does not if it sees that a stall has disturbed it.
pub async fn undisturbed<T>(mut scene: impl AsyncFnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(outcome) = scene().await {
            return outcome;
        }
        assert!(began.elapsed() < PATIENCE, "every scene was disturbed");
    }
}

/// Port 0 at an IP address of the calling test's own. Packets still come to a port that a client has
/// left, and must not reach another test that has drawn it since.
pub fn any_port() -> SocketAddr {
    static NEXT: AtomicU32 = AtomicU32::new(Ipv4Addr::new(127, 64, 0, 1).to_bits());
    thread_local!(static OWN: Ipv4Addr = NEXT.fetch_add(1, Ordering::Relaxed).into());
    OWN.with(|&ip| (ip, 0).into())
}

/// Bound together, since the kernel may give a port again once it is closed.
pub fn distinct_sockets(count: usize) -> Vec<UdpSocket> {
    let bind = |_| UdpSocket::bind(any_port()).unwrap();
    (0..count).map(bind).collect()
}

/// Bytes in which any loss, repeat or reordering shows.
pub fn payload(len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    fastrand::Rng::with_seed(len as u64).fill(&mut bytes);
    bytes
}
