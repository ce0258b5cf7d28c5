//! Real workers as far as heartbeats go, which hand every phone's packet to the caller.

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use homing_fleet::{BackendRange, MAX_DATAGRAM, Time, Worker, WorkerConfig};
use homing_route::Owner;
use homing_route::tunnel::{Header, Kind};
use rustls::server::ResolvesServerCertUsingSni;

/// Dropping it closes the port without a goodbye, as a crash would.
pub struct StubWorker {
    pub owner: Owner,
    pub address: SocketAddr,
    pub socket: Arc<UdpSocket>,
    /// Tunnel datagrams, header and all.
    pub packets: Receiver<Vec<u8>>,
    /// While this is set, its heartbeats are lost.
    pub muted: Arc<AtomicBool>,
    /// While this is set, it hears no probe.
    pub silent: Arc<AtomicBool>,
    stop: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl StubWorker {
    pub fn start(address: SocketAddr, range: BackendRange, balancers: &[SocketAddr]) -> Self {
        Self::start_with(WorkerConfig::new(address, range, balancers.to_vec()))
    }

    pub fn start_with(config: WorkerConfig) -> Self {
        let socket = Arc::new(UdpSocket::bind(config.address).unwrap());
        let address = socket.local_addr().unwrap();
        let mut worker = core_with(WorkerConfig { address, ..config });
        let owner = worker.listener().issuer().owner();
        let (sender, packets) = mpsc::channel();
        let [stop, muted, silent] = [false; 3].map(|flag| Arc::new(AtomicBool::new(flag)));
        let (own_socket, stopped, is_muted) = (socket.clone(), stop.clone(), muted.clone());
        let is_silent = silent.clone();
        let thread = thread::spawn(move || {
            let (socket, started, mut buffer) = (own_socket, Instant::now(), [0; 2 * MAX_DATAGRAM]);
            socket
                .set_read_timeout(Some(Duration::from_millis(10)))
                .unwrap();
            while !stopped.load(Relaxed) {
                let received = socket.recv_from(&mut buffer);
                let now = Time::ZERO + started.elapsed();
                if let Ok((len, from)) = received {
                    match kind(&buffer) {
                        Some(Kind::Probe) if is_silent.load(Relaxed) => {}
                        Some(Kind::Control | Kind::Probe) => {
                            worker.receive(now, from, &mut buffer[..len])
                        }
                        _ => sender.send(buffer[..len].to_vec()).unwrap(),
                    }
                }
                worker.handle_timeout(now);
                while let Some(transmit) = worker.poll_transmit(now, &mut buffer) {
                    if !is_muted.load(Relaxed) || kind(&buffer) != Some(Kind::Control) {
                        socket
                            .send_to(&buffer[..transmit.len], transmit.to)
                            .unwrap();
                    }
                }
            }
        });
        Self {
            owner,
            address,
            socket,
            packets,
            muted,
            silent,
            stop,
            thread: Some(thread),
        }
    }

    #[track_caller]
    pub fn next_packet(&self) -> Vec<u8> {
        super::soon("a packet at the worker", || self.packets.try_recv().ok())
    }
}

impl Drop for StubWorker {
    fn drop(&mut self) {
        self.stop.store(true, Relaxed);
        self.thread.take().map(JoinHandle::join);
    }
}

fn kind(datagram: &[u8]) -> Option<Kind> {
    Some(Header::read_unchecked(datagram.first_chunk()?)?.kind)
}

/// A worker with no certificate, which is enough to join the fleet.
pub fn core(address: SocketAddr, range: BackendRange, balancers: &[SocketAddr]) -> Worker {
    core_with(WorkerConfig::new(address, range, balancers.to_vec()))
}

fn core_with(config: WorkerConfig) -> Worker {
    let no_certificate = Arc::new(ResolvesServerCertUsingSni::new());
    let tls = rustls::ServerConfig::builder_with_provider(Arc::new(
        rustls::crypto::aws_lc_rs::default_provider(),
    ))
    .with_safe_default_protocol_versions()
    .unwrap()
    .with_no_client_auth()
    .with_cert_resolver(no_certificate);
    let server = homing_quic::ServerConfig::new(Arc::new(tls));
    let seed = std::array::from_fn(|_| fastrand::u8(..));
    Worker::new(Time::ZERO, config, server, super::secrets(), None, seed).unwrap()
}
