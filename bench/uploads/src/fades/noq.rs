//! noq's multipath, driven as a careful app would: it keeps a path on each network, opens another
//! when one is abandoned, and closes Wi-Fi's when the system says that it is gone.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use noq_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use noq_proto::*;

use super::ends::{CELL, Roamer, WIFI, address_on, network_of};
use crate::stacks::{SERVER, Streams, tls};

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// Cellular carries data too, and is not only a backup.
    pub uses_both: bool,
    /// The controller is BBRv3, or else Cubic.
    pub has_bbr: bool,
    /// Wi-Fi's keep-alive and idle timeout, at both ends. noq lengthens the timeout to three probe timeouts.
    pub timers_ms: (u64, u64),
    /// An abandoned Wi-Fi is tried again after this long.
    pub returns_after_s: u64,
}

/// iroh's keep-alive and idle timeout. Cellular always has these, so that its path is never lost by haste.
pub const IROH: (u64, u64) = (5000, 15_000);

impl Settings {
    pub fn all() -> Vec<Self> {
        let timers = [
            IROH,
            (1000, 2200),
            (250, 600),
            (100, 250),
            (50, 120),
            (20, 50),
        ];
        let variants = |timers_ms| {
            (0..8).map(move |bits| Self {
                uses_both: bits & 1 != 0,
                has_bbr: bits & 2 != 0,
                timers_ms,
                returns_after_s: if bits & 4 != 0 { 60 } else { 4 },
            })
        };
        timers.into_iter().flat_map(variants).collect()
    }

    pub fn name(self) -> String {
        let role = if self.uses_both { "both" } else { "backup" };
        let controller = if self.has_bbr { "BBRv3" } else { "Cubic" };
        let ((keep_alive, idle), back) = (self.timers_ms, self.returns_after_s);
        format!("noq {role}, {controller}, {keep_alive}/{idle} ms, back in {back} s")
    }

    pub fn ends(self, seed: [u8; 32]) -> [Box<dyn Roamer>; 2] {
        let (client, server) = tls();
        let mut transport = TransportConfig::default();
        transport
            .max_concurrent_multipath_paths(8)
            .max_idle_timeout(Some(VarInt::from_u32(180_000).into()))
            .default_path_keep_alive_interval(Some(Duration::from_millis(IROH.0)))
            .default_path_max_idle_timeout(Some(Duration::from_millis(IROH.1)));
        if self.has_bbr {
            transport.congestion_controller_factory(Arc::new(congestion::Bbr3Config::default()));
        } else {
            transport.congestion_controller_factory(Arc::new(congestion::CubicConfig::default()));
        }
        let transport = Arc::new(transport);
        let mut client = ClientConfig::new(Arc::new(QuicClientConfig::try_from(client).unwrap()));
        let mut server =
            ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(server).unwrap()));
        client.transport_config(transport.clone());
        server.transport_config(transport);
        let origin = Instant::now();
        let peer = |server: Option<_>| {
            let mut config = EndpointConfig::default();
            config.rng_seed(Some(seed));
            Noq {
                settings: self,
                open_at: [None, server.is_none().then_some(0)],
                endpoint: Endpoint::new(Arc::new(config), server, true),
                session: None,
                paths: vec![(PathId::ZERO, WIFI)],
                origin,
            }
        };
        let mut phone = peer(None);
        phone.session = phone
            .endpoint
            .connect(origin, client, SERVER, "localhost")
            .ok();
        [Box::new(phone), Box::new(peer(Some(Arc::new(server))))]
    }
}

struct Noq {
    settings: Settings,
    endpoint: Endpoint,
    session: Option<(ConnectionHandle, Connection)>,
    /// Each path that is not abandoned, with its network.
    paths: Vec<(PathId, usize)>,
    /// When the phone next opens a path on each network.
    open_at: [Option<u64>; 2],
    origin: Instant,
}

impl Noq {
    fn at(&self, now: u64) -> Instant {
        self.origin + Duration::from_micros(now)
    }

    fn is_phone(&self) -> bool {
        (self.session.as_ref()).is_some_and(|(_, session)| session.side().is_client())
    }
}

impl Roamer for Noq {
    fn receive(&mut self, now: u64, phone: SocketAddr, datagram: &mut [u8]) {
        let (now, bytes) = (self.at(now), bytes::BytesMut::from(&*datagram));
        let path = match self.is_phone() {
            true => FourTuple::new(SERVER, Some(phone.ip())),
            false => FourTuple::new(phone, Some(SERVER.ip())),
        };
        match (
            self.endpoint.handle(now, path, None, bytes, &mut vec![]),
            &mut self.session,
        ) {
            (Some(DatagramEvent::ConnectionEvent(_, event)), Some((_, session))) => {
                session.handle_event(event)
            }
            (Some(DatagramEvent::NewConnection(it)), None) => {
                self.session = self.endpoint.accept(it, now, &mut vec![], None).ok()
            }
            _ => {}
        }
    }

    fn tick(&mut self, micros: u64) {
        let (now, is_phone, settings) = (self.at(micros), self.is_phone(), self.settings);
        let Some((handle, session)) = &mut self.session else {
            return;
        };
        session.handle_timeout(now);
        while let Some(event) = session.poll_endpoint_events() {
            if let Some(reply) = self.endpoint.handle_event(*handle, event) {
                session.handle_event(reply);
            }
        }
        while let Some(event) = session.poll() {
            match event {
                // Wi-Fi gets its short timers only once there is another path.
                Event::Path(PathEvent::Established { id, .. }) if id != PathId::ZERO => {
                    for id in session.paths() {
                        let path = session.network_path(id).unwrap();
                        let phone = path.local_ip().filter(|_| is_phone);
                        if network_of(phone.unwrap_or(path.remote().ip())) == WIFI {
                            let [keep_alive, idle] = <[_; 2]>::from(settings.timers_ms)
                                .map(|ms| Some(Duration::from_millis(ms)));
                            _ = session.set_path_keep_alive_interval(id, keep_alive);
                            _ = session.set_path_max_idle_timeout(now, id, idle);
                            _ = session.ping_path(id);
                        }
                    }
                }
                Event::Path(PathEvent::Abandoned { id, .. }) if is_phone => {
                    for (_, network) in self.paths.extract_if(.., |(path, _)| *path == id) {
                        let pause = [settings.returns_after_s * 1_000_000, 0][network];
                        self.open_at[network] = Some(micros + pause);
                    }
                }
                _ => {}
            }
        }
        for network in [WIFI, CELL] {
            let status = match network == CELL && !settings.uses_both {
                true => PathStatus::Backup,
                false => PathStatus::Available,
            };
            let path = FourTuple::new(SERVER, Some(address_on(network, 0).ip()));
            if self.open_at[network].take_if(|at| *at <= micros).is_some() {
                match session.open_path(path, status, now) {
                    Ok(id) => self.paths.push((id, network)),
                    Err(_) => self.open_at[network] = Some(micros + 100_000),
                }
            }
        }
    }

    fn transmit(&mut self, now: u64) -> Option<(SocketAddr, Vec<u8>)> {
        let (now, mut buffer) = (self.at(now), Vec::new());
        let session = &mut self.session.as_mut()?.1;
        let transmit = session.poll_transmit(now, NonZeroUsize::MIN, &mut buffer)?;
        buffer.truncate(transmit.size);
        let phone = match self.is_phone() {
            true => address_on(transmit.src_ip.map_or(WIFI, network_of), 5000),
            false => transmit.destination,
        };
        Some((phone, buffer))
    }

    fn deadline(&mut self) -> Option<u64> {
        let timer = self.session.as_mut()?.1.poll_timeout();
        let timer = timer.map(|at| (at - self.origin).as_nanos().div_ceil(1000) as u64);
        self.open_at.into_iter().chain([timer]).flatten().min()
    }

    fn streams(&mut self) -> Option<&mut dyn Streams> {
        let session = &mut self.session.as_mut()?.1;
        (!session.is_handshaking() && !session.is_closed()).then_some(session)
    }

    fn wifi_is_gone(&mut self, now: u64) {
        let now = self.at(now);
        self.open_at[WIFI] = None;
        for (id, _) in self.paths.extract_if(.., |(_, network)| *network == WIFI) {
            let session = &mut self.session.as_mut().unwrap().1;
            _ = session.close_path(now, id, VarInt::from_u32(0));
        }
    }
}
