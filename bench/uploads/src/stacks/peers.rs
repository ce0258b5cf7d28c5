//! quinn, and its fork noq. Their interfaces differ in a few arguments.

macro_rules! peer {
    ($name:ident, $quic:ident, $endpoint:expr, $route:expr, $one:expr) => {
        pub mod $name {
            use std::sync::Arc;
            use std::time::{Duration, Instant};

            use $quic::crypto::rustls::{QuicClientConfig, QuicServerConfig};
            use $quic::*;

            use crate::stacks::{End, PHONE, SERVER, Streams, tls};

            struct Peer {
                endpoint: Endpoint,
                session: Option<(ConnectionHandle, Connection)>,
                origin: Instant,
                remote: std::net::SocketAddr,
            }

            pub fn ends(
                controller: Arc<dyn congestion::ControllerFactory + Send + Sync>,
                seed: [u8; 32],
            ) -> [Box<dyn End>; 2] {
                let (client, server) = tls();
                let mut transport = TransportConfig::default();
                transport.congestion_controller_factory(controller);
                let transport = Arc::new(transport);
                let mut client =
                    ClientConfig::new(Arc::new(QuicClientConfig::try_from(client).unwrap()));
                let mut server = ServerConfig::with_crypto(Arc::new(
                    QuicServerConfig::try_from(server).unwrap(),
                ));
                client.transport_config(transport.clone());
                server.transport_config(transport);
                let origin = Instant::now();
                let peer = |server, remote| {
                    let mut config = EndpointConfig::default();
                    config.rng_seed(Some(seed));
                    Peer {
                        endpoint: $endpoint(Arc::new(config), server),
                        session: None,
                        origin,
                        remote,
                    }
                };
                let mut phone = peer(None, SERVER);
                let dialled = phone.endpoint.connect(origin, client, SERVER, "localhost");
                phone.session = Some(dialled.unwrap());
                [
                    Box::new(phone),
                    Box::new(peer(Some(Arc::new(server)), PHONE)),
                ]
            }

            fn id(stream: u64) -> StreamId {
                VarInt::from_u64(stream).unwrap().into()
            }

            impl Peer {
                fn at(&self, now: u64) -> Instant {
                    self.origin + Duration::from_micros(now)
                }

                fn session(&mut self) -> &mut Connection {
                    &mut self.session.as_mut().unwrap().1
                }
            }

            impl End for Peer {
                fn receive(&mut self, now: u64, datagram: &mut [u8]) {
                    let (now, bytes) = (self.at(now), bytes::BytesMut::from(&*datagram));
                    match $route(&mut self.endpoint, now, self.remote, bytes) {
                        Some(DatagramEvent::ConnectionEvent(_, event)) => {
                            self.session().handle_event(event)
                        }
                        Some(DatagramEvent::NewConnection(it)) if self.session.is_none() => {
                            self.session = self.endpoint.accept(it, now, &mut vec![], None).ok()
                        }
                        _ => {}
                    }
                }

                fn tick(&mut self, now: u64) {
                    let now = self.at(now);
                    let Some((handle, session)) = &mut self.session else {
                        return;
                    };
                    session.handle_timeout(now);
                    while let Some(event) = session.poll_endpoint_events() {
                        if let Some(reply) = self.endpoint.handle_event(*handle, event) {
                            session.handle_event(reply);
                        }
                    }
                    while session.poll().is_some() {}
                }

                fn transmit(&mut self, now: u64) -> Option<Vec<u8>> {
                    let (now, mut buffer) = (self.at(now), Vec::new());
                    let session = &mut self.session.as_mut()?.1;
                    let len = session.poll_transmit(now, $one, &mut buffer)?.size;
                    buffer.truncate(len);
                    Some(buffer)
                }

                fn deadline(&mut self) -> Option<u64> {
                    let at = self.session.as_mut()?.1.poll_timeout()?;
                    Some((at - self.origin).as_nanos().div_ceil(1000) as u64)
                }

                fn is_connected(&mut self) -> bool {
                    let session = self.session.as_ref();
                    session.is_some_and(|(_, it)| !it.is_handshaking() && !it.is_closed())
                }

                fn streams(&mut self) -> &mut dyn Streams {
                    self.session()
                }
            }

            impl Streams for Connection {
                fn open(&mut self) -> u64 {
                    self.streams().open(Dir::Bi).unwrap().into()
                }

                fn accept(&mut self) -> Option<u64> {
                    Some(self.streams().accept(Dir::Bi)?.into())
                }

                fn classify(&mut self, stream: u64, is_photo: bool) {
                    let mut stream = self.send_stream(id(stream));
                    stream.set_priority(i32::from(!is_photo)).unwrap();
                }

                fn write(&mut self, stream: u64, bytes: &[u8]) -> usize {
                    let mut stream = self.send_stream(id(stream));
                    stream.write(bytes).unwrap_or(0)
                }

                fn finish(&mut self, stream: u64) {
                    self.send_stream(id(stream)).finish().unwrap();
                }

                fn read(&mut self, stream: u64, take: &mut dyn FnMut(&[u8])) {
                    let mut stream = self.recv_stream(id(stream));
                    let Ok(mut chunks) = stream.read(true) else {
                        return;
                    };
                    while let Ok(Some(chunk)) = chunks.next(usize::MAX) {
                        take(&chunk.bytes);
                    }
                    let _ = chunks.finalize();
                }
            }
        }
    };
}

peer!(
    quinn,
    quinn_proto,
    |config, server| Endpoint::new(config, server, true, None),
    |it: &mut Endpoint, now, from, bytes| it.handle(now, from, None, None, bytes, &mut vec![]),
    1
);
peer!(
    noq,
    noq_proto,
    |config, server| Endpoint::new(config, server, true),
    |it: &mut Endpoint, now, from, bytes| {
        it.handle(now, FourTuple::from_remote(from), None, bytes, &mut vec![])
    },
    std::num::NonZeroUsize::MIN
);
