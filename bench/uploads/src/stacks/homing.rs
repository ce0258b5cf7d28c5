//! Homing's transport and its last release's, as a bare connection and a listener.

macro_rules! homing {
    ($name:ident, $quic:ident, $mark_upload:expr) => {
        pub mod $name {
            use $quic::*;

            use crate::stacks::{End, PHONE, SERVER, Streams, tls};

            enum Homing {
                Phone(Box<Connection>),
                Server(Box<Listener<LocalIssuer>>, Option<SessionId>),
            }

            pub fn ends(seed: [u8; 32]) -> [Box<dyn End>; 2] {
                let (tls, server) = tls();
                let config = ClientConfig {
                    tls,
                    transport: Default::default(),
                    server_name: "localhost".try_into().unwrap(),
                    server: SERVER,
                };
                let phone = Connection::connect(Time::ZERO, &config, 0, seed).unwrap();
                let issuer = LocalIssuer::new(seed);
                let listener = Listener::new(Time::ZERO, ServerConfig::new(server), issuer, seed);
                [
                    Box::new(Homing::Phone(Box::new(phone))),
                    Box::new(Homing::Server(Box::new(listener), None)),
                ]
            }

            impl Homing {
                fn session(&mut self) -> &mut Connection {
                    match self {
                        Self::Phone(session) => session,
                        Self::Server(listener, id) => listener.session_mut(id.unwrap()).unwrap(),
                    }
                }
            }

            impl End for Homing {
                fn receive(&mut self, now: u64, datagram: &mut [u8]) {
                    let (now, from) = (Time::from_micros(now), |remote| Route { remote, local: 0 });
                    match self {
                        Self::Phone(it) => _ = it.receive(now, from(SERVER), Ecn::NotEct, datagram),
                        Self::Server(it, _) => {
                            _ = it.receive(now, from(PHONE), Ecn::NotEct, datagram)
                        }
                    }
                }

                fn tick(&mut self, now: u64) {
                    let now = Time::from_micros(now);
                    match self {
                        Self::Phone(session) => {
                            session.handle_timeout(now);
                            while session.poll_event().is_some() {}
                        }
                        Self::Server(listener, id) => {
                            listener.handle_timeout(now);
                            while let Some((session, _)) = listener.poll_event() {
                                *id = Some(session);
                            }
                        }
                    }
                }

                fn transmit(&mut self, now: u64) -> Option<Vec<u8>> {
                    let (now, mut buffer) = (Time::from_micros(now), [0; MAX_DATAGRAM]);
                    let transmit = match self {
                        Self::Phone(session) => session.poll_transmit(now, &mut buffer),
                        Self::Server(listener, _) => listener.poll_transmit(now, &mut buffer),
                    };
                    Some(buffer[..transmit?.len].to_vec())
                }

                fn deadline(&mut self) -> Option<u64> {
                    let deadline = match self {
                        Self::Phone(session) => session.next_timeout(),
                        Self::Server(listener, _) => listener.next_timeout(),
                    };
                    deadline.map(Time::as_micros)
                }

                fn is_connected(&mut self) -> bool {
                    !matches!(self, Self::Server(_, None)) && self.session().is_established()
                }

                fn streams(&mut self) -> &mut dyn Streams {
                    self.session()
                }
            }

            impl Streams for Connection {
                fn open(&mut self) -> u64 {
                    self.open(Dir::Bidi).unwrap().0
                }

                fn accept(&mut self) -> Option<u64> {
                    Some(self.accept(Dir::Bidi)?.0)
                }

                fn classify(&mut self, stream: u64, is_photo: bool) {
                    match is_photo {
                        true => $mark_upload(self, StreamId(stream)),
                        false => self.set_priority(StreamId(stream), 1),
                    }
                }

                fn write(&mut self, stream: u64, bytes: &[u8]) -> usize {
                    self.write(StreamId(stream), bytes).unwrap_or(0)
                }

                fn finish(&mut self, stream: u64) {
                    self.finish(StreamId(stream)).unwrap();
                }

                fn read(&mut self, stream: u64, take: &mut dyn FnMut(&[u8])) {
                    let (session, stream) = (self, StreamId(stream));
                    while let Ok(bytes) = session.peek(stream) {
                        let len = bytes.len();
                        take(bytes);
                        session.consume(stream, len);
                    }
                }
            }
        }
    };
}

homing!(present, homing_quic, Connection::mark_upload);
#[cfg(feature = "release")]
homing!(release, homing_release, |_, _| ());
