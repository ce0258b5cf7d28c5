//! Carries all of a thread's sessions through one socket of the tunnel, and runs their timers.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use homing_fleet::Time;
use homing_quic::{ClientConfig, Connection, TransportConfig};
use homing_udp::RecvBatch;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, SignatureScheme};
use slab::Slab;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::Notify;

use super::session::{Session, State};
use crate::Counts;
use crate::shared::Shared;
use crate::tunnel::Tunnel;

const RECV_SLOTS: usize = 64;
/// The most that a session sends before others get a turn.
const DATAGRAMS_A_TURN: usize = 96;

/// What an answer may be ahead of its client. The way to a backend is short, so this is no limit on speed.
const STREAM_WINDOW: u32 = 256 << 10;

pub(super) struct Uplink {
    shared: Arc<Shared>,
    config: ClientConfig,
    tunnel: RefCell<Tunnel>,
    sessions: RefCell<Slab<Rc<Session>>>,
    timers: RefCell<BTreeSet<(Time, usize)>>,
    agenda: Rc<Agenda>,
}

/// The sessions that may have something to send.
#[derive(Default)]
pub(super) struct Agenda {
    keys: RefCell<Vec<usize>>,
    is_noted: Cell<bool>,
    noted: Notify,
}

impl Agenda {
    pub fn add(&self, key: usize) {
        self.keys.borrow_mut().push(key);
        if !self.is_noted.replace(true) {
            self.noted.notify_one();
        }
    }
}

impl Uplink {
    pub fn new(shared: Arc<Shared>, socket: homing_udp::Socket) -> io::Result<Self> {
        Ok(Self {
            config: config(socket.local_addr()).map_err(io::Error::other)?,
            tunnel: Tunnel::new(socket, shared.view.load_full()).into(),
            sessions: RefCell::default(),
            timers: RefCell::default(),
            agenda: Rc::default(),
            shared,
        })
    }

    pub fn counts(&self) -> RefMut<'_, Counts> {
        RefMut::map(self.tunnel.borrow_mut(), |it| &mut it.counts)
    }

    /// Starts a handshake in this client's name.
    pub fn dial(&self, client: SocketAddr) -> Option<Rc<Session>> {
        let (now, mut seed) = (self.shared.now(), [0; 32]);
        getrandom::fill(&mut seed).ok()?;
        let quic = Connection::connect(now, &self.config, 0, seed).ok()?;
        let mut sessions = self.sessions.borrow_mut();
        let key = sessions.vacant_key();
        let phone = self.tunnel.borrow_mut().enrol(now, client, key).ok()?;
        let session = Rc::new(Session::new(quic, phone, self.agenda.clone(), key));
        sessions.insert(session.clone());
        Some(session)
    }

    /// Ends only if its socket fails.
    pub async fn run(self: Rc<Self>) -> io::Result<()> {
        let socket = self.tunnel.borrow().socket.as_fd().try_clone_to_owned()?;
        #[expect(unsafe_code)]
        // SAFETY: It owns the descriptor.
        let socket = unsafe { AsyncFd::register_with_interest(socket, Interest::READABLE) }?;
        let mut received = RecvBatch::new(RECV_SLOTS);
        let mut alarm = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
        let mut alarm_at = Time::ZERO;
        loop {
            tokio::select! {
                ready = socket.readable() => if !self.receive(&mut received) {
                    ready?.clear_ready();
                },
                () = self.agenda.noted.notified() => {}
                () = &mut alarm, if alarm_at != Time::NEVER => alarm_at = Time::NEVER,
            }
            // The tasks that have been woken go first, so that what they write shares packets and system calls.
            self.agenda.is_noted.set(true);
            run_others().await;
            self.send();
            let next = self.timers.borrow().first().map_or(Time::NEVER, |it| it.0);
            if next < alarm_at {
                alarm_at = next;
                (alarm.as_mut()).reset(tokio::time::Instant::now() + (next - self.shared.now()));
            }
        }
    }

    /// Takes one batch, and says whether there may be more.
    fn receive(&self, batch: &mut RecvBatch) -> bool {
        let (tunnel, sessions) = (&mut *self.tunnel.borrow_mut(), self.sessions.borrow());
        if tunnel.socket.recv(batch).is_err() {
            return false;
        }
        let (now, mut last) = (self.shared.now(), None);
        tunnel.view = self.shared.view.load_full();
        for datagram in batch.iter_mut() {
            let Some(reply) = tunnel.view.open(datagram.bytes) else {
                tunnel.counts.no_phone += 1;
                continue;
            };
            if last.is_none_or(|(client, _)| client != reply.client) {
                last = tunnel.key_of(reply.client).map(|key| (reply.client, key));
            }
            // A backend may well answer a session's close.
            if let Some((_, key)) = last {
                let mut state = sessions[key].act();
                state.phone.on_reply(now, &reply);
                let start = datagram.bytes.len() - reply.datagram.len();
                state.receive(now, &mut datagram.bytes[start..]);
            }
        }
        for &key in self.agenda.keys.borrow().iter() {
            sessions[key].state.borrow_mut().take_events(now);
        }
        batch.is_full()
    }

    fn send(&self) {
        let (now, timers) = (self.shared.now(), &mut *self.timers.borrow_mut());
        let (tunnel, mut sessions) = (&mut *self.tunnel.borrow_mut(), self.sessions.borrow_mut());
        tunnel.view = self.shared.view.load_full();
        while let Some(&(at, key)) = timers.first().filter(|it| it.0 <= now) {
            timers.remove(&(at, key));
            let mut state = sessions[key].act();
            state.armed = Time::NEVER;
            state.quic.handle_timeout(now);
        }
        self.agenda.is_noted.set(false);
        for key in self.agenda.keys.take() {
            let session = sessions[key].clone();
            let state = &mut *session.state.borrow_mut();
            state.take_events(now);
            let State { quic, phone, .. } = state;
            let mut push = || tunnel.push(now, phone, |it| Some(quic.poll_transmit(now, it)?.len));
            state.is_listed = (0..DATAGRAMS_A_TURN).all(|_| push()) || state.follow_up(now);
            state.take_events(now);
            if state.is_listed {
                self.agenda.add(key);
            } else if state.quic.close_reason().is_some() {
                timers.remove(&(state.armed, key));
                tunnel.forget(&state.phone);
                sessions.remove(key);
                // It is on no agenda again.
                state.is_listed = true;
            } else if let Some(at) = state.quic.next_timeout().filter(|it| *it < state.armed) {
                // A timer that has been put off rings early, which costs less than moving it.
                timers.remove(&(std::mem::replace(&mut state.armed, at), key));
                timers.insert((at, key));
            }
        }
        tunnel.flush();
    }
}

/// Goes to the back of the queue. Unlike `yield_now`, it does not poll the sockets first.
async fn run_others() {
    let mut has_waited = false;
    std::future::poll_fn(|cx| match std::mem::replace(&mut has_waited, true) {
        true => std::task::Poll::Ready(()),
        false => {
            cx.waker().wake_by_ref();
            std::task::Poll::Pending
        }
    })
    .await;
}

/// Sessions know the fleet by an address that stands for whichever balancer they go through.
fn config(nominal: SocketAddr) -> Result<ClientConfig, rustls::Error> {
    let mut provider = homing_quic::provider();
    provider.kx_groups = vec![rustls::crypto::aws_lc_rs::kx_group::X25519];
    let schemes = (provider.signature_verification_algorithms).supported_schemes();
    let mut tls = rustls::ClientConfig::builder_with_provider(provider.into())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(InsideTheFleet(schemes)))
        .with_no_client_auth();
    tls.alpn_protocols = vec![b"h3".into()];
    let transport = TransportConfig {
        idle_timeout: Duration::from_secs(60),
        handshake_timeout: Duration::from_secs(3),
        // Each stream starts with a quarter of that window, and four can grow to all of it.
        stream_window: STREAM_WINDOW,
        session_window: 8 * STREAM_WINDOW,
        max_bidi_streams: 0,
        max_uni_streams: 16,
        id_pool: 2,
        ..TransportConfig::default()
    };
    Ok(ClientConfig {
        tls: tls.into(),
        transport: transport.into(),
        server_name: nominal.ip().into(),
        server: nominal,
    })
}

/// Only a holder of the fleet's secret can answer through the tunnel, so a backend's certificate adds
/// nothing, and a bridge need not know its issuer. `docs/threat-model.md` says what that trusts.
#[derive(Debug)]
struct InsideTheFleet(Vec<SignatureScheme>);

impl ServerCertVerifier for InsideTheFleet {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(rustls::PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.clone()
    }
}
