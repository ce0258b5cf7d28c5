//! A NAT between a client and the fleet, which loses packets, rebinds, and notes what it saw.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::net::UdpSocket;
use tokio::task::JoinSet;

const REMEMBERED_PACKETS: usize = 64;

#[derive(Clone, Copy, Default)]
pub struct Conditions {
    /// The chance that a packet is lost, each way.
    pub loss: f64,
    /// The client loses its address each time that it has sent this many bytes of 1-RTT packets.
    pub rebind_every: Option<usize>,
}

#[derive(Default)]
pub struct Seen {
    pub retries: usize,
    pub rebindings: usize,
    /// The addresses that the client itself has sent from.
    pub client_addresses: Vec<SocketAddr>,
    /// The client's latest 1-RTT packets, the newest first.
    pub recent: VecDeque<Vec<u8>>,
}

pub struct Nat {
    pub address: SocketAddr,
    public: SocketAddr,
    seen: Arc<Mutex<Seen>>,
    tasks: JoinSet<()>,
}

impl Nat {
    pub async fn start(public: SocketAddr, conditions: Conditions) -> Self {
        let inside = Arc::new(bind(super::any_port()).await);
        let address = inside.local_addr().unwrap();
        let seen = Arc::default();
        let mut tasks = JoinSet::new();
        tasks.spawn(upstream(inside, public, conditions, Arc::clone(&seen)));
        Self {
            address,
            public,
            seen,
            tasks,
        }
    }

    pub fn seen(&self) -> MutexGuard<'_, Seen> {
        self.seen.lock().unwrap()
    }

    /// Sends copies of the client's latest packets from 200 other addresses, about 10,000 a second
    /// for at most 30 s. Returns once the flood is under way.
    pub async fn replay(&mut self) {
        let mut sockets = Vec::new();
        for host in 1..=200 {
            sockets.push(bind(([127, 0, 66, host], 0).into()).await);
        }
        let (seen, public) = (Arc::clone(&self.seen), self.public);
        self.tasks.spawn(async move {
            let mut rng = fastrand::Rng::with_seed(3);
            let mut ticks = tokio::time::interval(Duration::from_millis(2));
            for batch in sockets.chunks(20).cycle().take(15_000) {
                ticks.tick().await;
                for socket in batch {
                    let packet = rng.choice(&seen.lock().unwrap().recent).cloned();
                    let _ = socket.try_send_to(&packet.expect("a packet to copy"), public);
                }
            }
        });
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

async fn bind(address: SocketAddr) -> UdpSocket {
    let socket = UdpSocket::bind(address).await.unwrap();
    socket2::SockRef::from(&socket)
        .set_recv_buffer_size(4 << 20)
        .unwrap();
    socket
}

/// One outside address. Dropping it ends its task, so that packets sent there vanish.
struct Mapping {
    outside: Arc<UdpSocket>,
    sent: usize,
    _downstream: JoinSet<()>,
}

async fn upstream(
    inside: Arc<UdpSocket>,
    public: SocketAddr,
    conditions: Conditions,
    seen: Arc<Mutex<Seen>>,
) {
    let mut mappings: HashMap<SocketAddr, Mapping> = HashMap::new();
    let mut hosts = (1..=250).cycle();
    let mut rng = fastrand::Rng::with_seed(1);
    let mut buffer = vec![0; 65_536];
    while let Ok((len, client)) = inside.recv_from(&mut buffer).await {
        let packet = &buffer[..len];
        if rng.f64() < conditions.loss {
            continue;
        }
        let limit = conditions.rebind_every.unwrap_or(usize::MAX);
        if mappings
            .get(&client)
            .is_none_or(|mapping| mapping.sent >= limit)
        {
            let outside = Arc::new(bind(([127, 0, 65, hosts.next().unwrap()], 0).into()).await);
            let mut task = JoinSet::new();
            let sockets = (Arc::clone(&outside), Arc::clone(&inside));
            task.spawn(downstream(
                sockets,
                client,
                conditions.loss,
                rng.fork(),
                Arc::clone(&seen),
            ));
            let mapping = Mapping {
                outside,
                sent: 0,
                _downstream: task,
            };
            let mut seen = seen.lock().unwrap();
            match mappings.insert(client, mapping) {
                Some(_) => seen.rebindings += 1,
                None => seen.client_addresses.push(client),
            }
        }
        let mapping = mappings.get_mut(&client).unwrap();
        if packet[0] & 0x80 == 0 {
            mapping.sent += len;
            let recent = &mut seen.lock().unwrap().recent;
            recent.truncate(REMEMBERED_PACKETS - 1);
            recent.push_front(packet.to_vec());
        }
        let _ = mapping.outside.send_to(packet, public).await;
    }
}

async fn downstream(
    (outside, inside): (Arc<UdpSocket>, Arc<UdpSocket>),
    client: SocketAddr,
    loss: f64,
    mut rng: fastrand::Rng,
    seen: Arc<Mutex<Seen>>,
) {
    let mut buffer = vec![0; 65_536];
    while let Ok(len) = outside.recv(&mut buffer).await {
        // A long header of type 3 (RFC 9000 §17.2.5).
        if buffer[0] & 0xb0 == 0xb0 {
            seen.lock().unwrap().retries += 1;
        }
        if rng.f64() >= loss {
            let _ = inside.send_to(&buffer[..len], client).await;
        }
    }
}
