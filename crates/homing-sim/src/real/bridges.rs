//! A shard's real connections to the bridges, one behind each simulated one.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, TcpStream};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use homing_quic::ClientConfig;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rustc_hash::FxHashMap;
use rustls::pki_types::ServerName;
use rustls::{ClientConnection, StreamOwned};
use socket2::{Domain, Socket, Type};
use tungstenite::client::IntoClientRequest;
use tungstenite::handshake::MidHandshake;
use tungstenite::{ClientHandshake, ClientRequestBuilder, HandshakeError, Message, WebSocket};

use crate::world::FromBridge;

type Stream = StreamOwned<ClientConnection, TcpStream>;

pub struct Bridges {
    tls: Arc<rustls::ClientConfig>,
    name: ServerName<'static>,
    poll: Poll,
    events: Events,
    /// By the phone's address.
    opening: FxHashMap<SocketAddrV4, MidHandshake<ClientHandshake<Stream>>>,
    open: FxHashMap<SocketAddrV4, WebSocket<Stream>>,
    heard: Vec<(SocketAddrV4, FromBridge)>,
}

impl Bridges {
    pub fn new(client: &ClientConfig) -> anyhow::Result<Self> {
        let mut tls = rustls::ClientConfig::clone(&client.tls);
        tls.alpn_protocols.clear();
        Ok(Self {
            tls: Arc::new(tls),
            name: client.server_name.clone(),
            poll: Poll::new()?,
            events: Events::with_capacity(256),
            opening: FxHashMap::default(),
            open: FxHashMap::default(),
            heard: Vec::new(),
        })
    }

    /// Connects from `ip` to the bridge that is in service for this phone, if there is one.
    pub fn connect(&mut self, phone: SocketAddrV4, ip: Ipv4Addr, bridge: Option<SocketAddrV4>) {
        self.close(phone);
        match bridge.and_then(|bridge| self.dial(phone, ip, bridge).ok()) {
            Some(handshake) => _ = self.opening.insert(phone, handshake),
            None => self.heard.push((phone, FromBridge::Closed)),
        }
    }

    pub fn send(&mut self, phone: SocketAddrV4, datagram: Vec<u8>) {
        if let Some(socket) = self.open.get_mut(&phone) {
            // What does not fit stays queued, and the next read finds any failure.
            _ = socket.send(Message::binary(datagram));
        }
    }

    pub fn close(&mut self, phone: SocketAddrV4) {
        self.opening.remove(&phone);
        self.open.remove(&phone);
    }

    /// What the bridges have done since the last call.
    pub fn receive(&mut self) -> Vec<(SocketAddrV4, FromBridge)> {
        if self.opening.len() + self.open.len() > 0 {
            // An interrupted poll reports nothing, and the next reports it all.
            _ = self.poll.poll(&mut self.events, Some(Duration::ZERO));
            for token in Vec::from_iter(self.events.iter().map(|it| it.token().0)) {
                let phone = SocketAddrV4::new(((token >> 16) as u32).into(), token as u16);
                if !self.serve(phone) {
                    self.close(phone);
                    self.heard.push((phone, FromBridge::Closed));
                }
            }
        }
        std::mem::take(&mut self.heard)
    }

    fn dial(
        &self,
        phone: SocketAddrV4,
        ip: Ipv4Addr,
        bridge: SocketAddrV4,
    ) -> anyhow::Result<MidHandshake<ClientHandshake<Stream>>> {
        let socket = Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None)?;
        socket.set_tcp_nodelay(true)?;
        socket.bind(&SocketAddr::from((ip, 0)).into())?;
        // It is in progress, or else the handshake will fail.
        _ = socket.connect(&bridge.into());
        let token = Token((phone.ip().to_bits() as usize) << 16 | usize::from(phone.port()));
        let interest = Interest::READABLE | Interest::WRITABLE;
        (self.poll.registry()).register(&mut SourceFd(&socket.as_raw_fd()), token, interest)?;
        let tls = ClientConnection::new(self.tls.clone(), self.name.clone())?;
        let url = format!("wss://{}/homing", self.name.to_str());
        let request = ClientRequestBuilder::new(url.parse()?).with_sub_protocol("homing.1");
        let stream = StreamOwned::new(tls, socket.into());
        Ok(ClientHandshake::start(
            stream,
            request.into_client_request()?,
            None,
        )?)
    }

    /// Says whether the connection lives on.
    fn serve(&mut self, phone: SocketAddrV4) -> bool {
        match self.opening.remove(&phone).map(MidHandshake::handshake) {
            Some(Ok((socket, _))) => {
                self.open.insert(phone, socket);
                self.heard.push((phone, FromBridge::Accepted));
            }
            Some(Err(HandshakeError::Interrupted(rest))) => _ = self.opening.insert(phone, rest),
            Some(Err(HandshakeError::Failure(_))) => return false,
            None => {}
        }
        let Some(socket) = self.open.get_mut(&phone) else {
            return true;
        };
        _ = socket.flush();
        loop {
            let said = match socket.read() {
                Ok(Message::Binary(datagram)) => FromBridge::Datagram(datagram.into()),
                Ok(Message::Text(text)) if text == "drain" => FromBridge::Drain,
                Err(tungstenite::Error::Io(error)) => return error.kind() == ErrorKind::WouldBlock,
                Ok(Message::Close(_)) | Err(_) => return false,
                Ok(_) => continue,
            };
            self.heard.push((phone, said));
        }
    }
}
