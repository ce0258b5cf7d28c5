//! One client, from its accept to its close.

use std::net::{IpAddr, SocketAddr};

use homing_fleet::Time;
use homing_fleet::bridge::{Due, OPENING, Phone, View};
use ipnet::IpNet;
use socket2::Socket;

use crate::shared::{Place, Shared};
use crate::stream::{Incoming, Outgoing, Stream};
use crate::tunnel::Tunnel;
use crate::wire::{self, Ending, MAX_DATAGRAM, Message, Reader};

pub(crate) struct Connection<'a> {
    pub stream: Stream,
    reader: Reader,
    client: Client<'a>,
    accepted: Time,
    /// Once it is a WebSocket.
    pub phone: Option<Phone>,
}

/// Who is at the other end, as far as is known yet.
struct Client<'a> {
    address: SocketAddr,
    place: Place<'a>,
    owes_proxy_header: bool,
}

/// What a thread lends to the connection in hand.
#[derive(Default)]
pub(crate) struct Buffers {
    incoming: Incoming,
    outgoing: Outgoing,
    /// For [`Connection::send`].
    pub text: Vec<u8>,
}

impl<'a> Connection<'a> {
    pub fn new(
        now: Time,
        shared: &'a Shared,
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
        let mut bytes = self.stream.read(&mut buffers.incoming)?;
        if self.client.owes_proxy_header {
            let Some((header, len)) = wire::proxy_header(bytes)? else {
                return self.stream.keep(bytes);
            };
            header.client.map_or(Ok(()), |it| self.client.rename(it))?;
            (self.client.owes_proxy_header, bytes) = (false, &mut bytes[len..]);
        }
        let has_room = self.stream.unsent_len() == 0;
        let mut take = |message: Message<'_>| {
            if let Some(phone) = &mut self.phone {
                phone.on_message().or(Err(Ending::Flooding))?;
            }
            match (message, &mut self.phone) {
                (Message::Datagram(datagram), Some(phone)) => tunnel.push(now, phone, &datagram),
                (Message::Request(request), _) => {
                    let client = &mut self.client;
                    if holds(
                        &shared.admission.load().forwarded_for_from,
                        client.address.ip(),
                    ) {
                        let ip = request.forwarded_for.ok_or(Ending::Proxy)?;
                        client.rename((ip, client.address.port()).into())?;
                    }
                    self.phone = Some(tunnel.enrol(self.accepted, client.address, key)?);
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
        let read = |text: &[u8]| self.reader.read(text, &mut take);
        self.stream.open(bytes, &mut buffers.outgoing, read)?;
        self.send(buffers)
    }

    /// Sends and clears `buffers.text`.
    pub fn send(&mut self, buffers: &mut Buffers) -> Result<(), Ending> {
        let sent = self.stream.send(&buffers.text, &mut buffers.outgoing);
        buffers.text.clear();
        sent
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

impl Client<'_> {
    fn rename(&mut self, address: SocketAddr) -> Result<(), Ending> {
        self.address = canonical(address);
        self.place.pass_to(self.address)
    }
}

fn canonical(address: SocketAddr) -> SocketAddr {
    (address.ip().to_canonical(), address.port()).into()
}

fn holds(networks: &[IpNet], ip: IpAddr) -> bool {
    networks.iter().any(|it| it.contains(&ip))
}
