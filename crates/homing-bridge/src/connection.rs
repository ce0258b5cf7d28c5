//! One client, from its accept to its close.

use std::net::{IpAddr, SocketAddr};

use homing_fleet::Time;
use homing_fleet::bridge::{Due, OPENING, Phone, View};
use ipnet::IpNet;
use socket2::Socket;

use crate::places::Place;
use crate::shared::Shared;
use crate::stream::{Incoming, Outgoing, READ_LEN, Stream};
use crate::tunnel::Tunnel;
use crate::web::Visitor;
use crate::wire::{self, Ending, MAX_DATAGRAM, Message, Reader};

pub(crate) struct Connection {
    pub stream: Stream,
    reader: Reader,
    client: Client,
    accepted: Time,
    /// Until it is a WebSocket, where web clients are served.
    opening: Option<Box<Opening>>,
    /// Once it is a WebSocket.
    pub phone: Option<Phone>,
}

/// What a client has said so far, which a web thread reads again unless it asks for a bridge.
#[derive(Default)]
struct Opening {
    text: Vec<u8>,
    is_for_web: bool,
}

/// Who is at the other end, as far as is known yet.
struct Client {
    address: SocketAddr,
    place: Place,
    owes_proxy_header: bool,
}

/// What a thread lends to the connection in hand.
#[derive(Default)]
pub(crate) struct Buffers {
    pub incoming: Incoming,
    pub outgoing: Outgoing,
    /// For [`Connection::send`].
    pub text: Vec<u8>,
}

impl Connection {
    pub fn new(
        now: Time,
        shared: &Shared,
        socket: Socket,
        peer: SocketAddr,
    ) -> Result<Self, Ending> {
        let (address, admission) = (canonical(peer), shared.admission.load());
        Ok(Self {
            client: Client {
                address,
                place: shared.take_place(address)?,
                owes_proxy_header: holds(&admission.proxy_protocol_from, address.ip()),
            },
            stream: Stream::new(socket, admission.tls.clone())?,
            reader: Reader::default(),
            accepted: now,
            opening: admission.web.map(|_| Box::default()),
            phone: None,
        })
    }

    /// Reads once, and puts the datagrams into the tunnel, where this connection is known by `key`.
    pub fn receive(
        &mut self,
        now: Time,
        shared: &Shared,
        (tunnel, key): (&mut Tunnel, usize),
        buffers: &mut Buffers,
    ) -> Result<(), Ending> {
        let mut bytes = self.stream.read(&mut buffers.incoming, READ_LEN)?;
        if self.client.owes_proxy_header {
            let Some((header, len)) = wire::proxy_header(bytes)? else {
                return self.stream.keep(bytes);
            };
            header
                .client
                .map_or(Ok(()), |it| self.client.rename(shared, it))?;
            (self.client.owes_proxy_header, bytes) = (false, &mut bytes[len..]);
        }
        let has_room = self.stream.unsent_len() == 0;
        let mut take = |message: Message<'_>| {
            if let Some(phone) = &mut self.phone {
                phone.on_message().or(Err(Ending::Flooding))?;
            }
            match (message, &mut self.phone) {
                (Message::Datagram(datagram), Some(phone)) => {
                    _ = tunnel.push(now, phone, |room| Some(datagram.unmask(room).len()))
                }
                (Message::Request(request), _) => {
                    let client = &mut self.client;
                    if holds(
                        &shared.admission.load().forwarded_for_from,
                        client.address.ip(),
                    ) {
                        let ip = request.forwarded_for.ok_or(Ending::Proxy)?;
                        client.rename(shared, (ip, client.address.port()).into())?;
                    }
                    self.phone = Some(tunnel.enrol(self.accepted, client.address, key)?);
                    tunnel.counts.opened += 1;
                    request.write_acceptance(&mut buffers.text);
                }
                // Not every ping need be answered (RFC 6455 §5.5.3).
                (Message::Ping(ping), _) if has_room && buffers.text.len() < MAX_DATAGRAM => {
                    wire::write_pong(&ping, &mut buffers.text);
                }
                _ => {}
            }
            Ok(())
        };
        let read = |text: &[u8]| {
            let Some(opening) = &mut self.opening else {
                return self.reader.read(text, &mut take);
            };
            opening.text.extend_from_slice(text);
            opening.is_for_web = opening.is_for_web
                || match self.reader.read(text, &mut take) {
                    read if self.reader.is_asked() => {
                        self.opening = None;
                        return read;
                    }
                    read => read.is_err(),
                };
            Ok(())
        };
        self.stream.open(bytes, &mut buffers.outgoing, read)?;
        self.send(buffers)
    }

    /// Sends and clears `buffers.text`.
    pub fn send(&mut self, buffers: &mut Buffers) -> Result<(), Ending> {
        let sent = self.stream.send(&buffers.text, &mut buffers.outgoing);
        buffers.text.clear();
        sent
    }

    /// Its first request is not a phone's.
    pub fn is_for_web(&self) -> bool {
        self.opening.as_ref().is_some_and(|it| it.is_for_web)
    }

    pub fn into_visitor(self) -> Visitor {
        Visitor {
            stream: self.stream,
            text: self.opening.unwrap_or_default().text,
            address: self.client.address,
            place: self.client.place,
        }
    }

    /// Call about once a second.
    pub fn poll(&mut self, now: Time, view: &View, buffers: &mut Buffers) -> Result<(), Ending> {
        let due = match &mut self.phone {
            Some(phone) => phone.poll(now, view),
            None => (now >= self.accepted + OPENING).then_some(Due::Close),
        };
        match due {
            Some(Due::Close) => Err(Ending::Silent),
            Some(Due::Drain) => {
                wire::write_drain(&mut buffers.text);
                self.send(buffers)
            }
            None => Ok(()),
        }
    }

    /// Says why, if the socket has room. It leaves nothing in `buffers`.
    pub fn close(mut self, ending: Ending, buffers: &mut Buffers) {
        self.reader.write_refusal(ending, &mut buffers.text);
        let _ = self.send(buffers);
    }
}

impl Client {
    /// A proxy has named the client, whose share the place now comes from.
    fn rename(&mut self, shared: &Shared, address: SocketAddr) -> Result<(), Ending> {
        self.address = canonical(address);
        self.place = shared.take_place(self.address)?;
        Ok(())
    }
}

pub(crate) fn canonical(address: SocketAddr) -> SocketAddr {
    (address.ip().to_canonical(), address.port()).into()
}

pub(crate) fn holds(networks: &[IpNet], ip: IpAddr) -> bool {
    networks.iter().any(|it| it.contains(&ip))
}
