//! A server that echoes, and checks every datagram that it sends against the address rules.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::net::SocketAddr;

use super::network::Network;
use crate::frame::{Frame, Frames};
use crate::*;

pub struct Server {
    pub listener: Listener<LocalIssuer>,
    pub id: Option<SessionId>,
    pub events: Vec<Event>,
    /// While false, the test reads and writes the streams itself.
    pub echoes: bool,
    /// Each datagram's time, address, length and 1-RTT frames.
    pub sent: Vec<(Time, SocketAddr, usize, Vec<u8>)>,
    pub validated: HashSet<SocketAddr>,
    /// Where each challenge was sent, and when each address's challenges were last answered.
    pub challenges: HashMap<u64, SocketAddr>,
    pub answered: HashMap<SocketAddr, Time>,
    /// The way that datagrams come by, and the only one by which replies arrive.
    pub way: u32,
    streams: BTreeSet<StreamId>,
}

impl Server {
    pub fn new(now: Time, config: ServerConfig) -> Self {
        Self {
            listener: Listener::new(now, config, LocalIssuer::new([1; 32]), [2; 32]),
            id: None,
            events: Vec::new(),
            echoes: true,
            sent: Vec::new(),
            validated: HashSet::new(),
            challenges: HashMap::new(),
            answered: HashMap::new(),
            way: 0,
            streams: BTreeSet::new(),
        }
    }

    pub fn session(&mut self) -> &mut Connection {
        self.listener.session_mut(self.id.unwrap()).unwrap()
    }

    pub fn receive(&mut self, now: Time, remote: SocketAddr, datagram: &mut [u8]) -> Received {
        self.note_responses(now, datagram);
        let proves_address = has_handshake_packet(datagram);
        let local = self.way;
        let received = (self.listener).receive(now, Route { remote, local }, Ecn::NotEct, datagram);
        if proves_address && received == Received::Handled {
            self.validated.insert(remote);
        }
        received
    }

    pub fn receive_together(&mut self, now: Time, remote: SocketAddr, run: &mut [&mut [u8]]) {
        if run.iter().all(|datagram| short_id(datagram).is_some()) {
            let mut unread: Vec<_> = run.iter().map(|it| it.to_vec()).collect();
            unread.retain(|it| !self.note_responses(now, it));
            let local = self.way;
            let route = Route { remote, local };
            self.listener.receive_run(now, route, Ecn::NotEct, run);
            // A packet that begins a key update can be read only now.
            for datagram in unread {
                self.note_responses(now, &datagram);
            }
        } else {
            run.iter_mut()
                .for_each(|it| _ = self.receive(now, remote, it));
        }
    }

    /// Returns whether the datagram could be read.
    fn note_responses(&mut self, now: Time, datagram: &[u8]) -> bool {
        let mut datagram = datagram.to_vec();
        let session = self.id.and_then(|id| self.listener.session(id));
        let packet = session.and_then(|it| it.inspect(Direction::Received, &mut datagram));
        for frame in packet.iter().flat_map(|it| Frames::new(it.payload)) {
            if let Ok(Frame::PathResponse(data)) = frame
                && let Some(&address) = self.challenges.get(&data)
            {
                self.answered.insert(address, now);
            }
        }
        packet.is_some()
    }

    /// Returns whether it sent anything.
    pub fn run(&mut self, now: Time, network: &mut Network) -> bool {
        self.listener.handle_timeout(now);
        while let Some((id, event)) = self.listener.poll_event() {
            self.id = Some(id);
            self.events.push(event);
        }
        if let Some(session) = self.id.and_then(|id| self.listener.session_mut(id)) {
            self.validated.insert(session.route().remote);
            if self.echoes {
                self.streams
                    .extend(std::iter::from_fn(|| session.accept(Dir::Bidi)));
                self.streams.retain(|&id| echo(session, id));
            }
        }
        let (mut buffer, before) = ([0; MAX_DATAGRAM], self.sent.len());
        while let Some(Transmit { route, len }) = self.listener.poll_transmit(now, &mut buffer) {
            if route.local == self.way {
                network.send_down(now, route.remote, &buffer[..len]);
            }
            let session = self.id.and_then(|id| self.listener.session(id));
            let packet =
                session.and_then(|session| session.inspect(Direction::Sent, &mut buffer[..len]));
            let payload = packet.map_or(Vec::new(), |packet| packet.payload.to_vec());
            for frame in Frames::new(&payload).flatten() {
                if let Frame::PathChallenge(data) = frame {
                    self.challenges.insert(data, route.remote);
                }
            }
            let answered = self.answered.get(&route.remote);
            let is_standby = answered.is_some_and(|&at| now.micros_since(at) < 25_000_000);
            if !(is_standby || self.validated.contains(&route.remote)) {
                let (received, sent) = network.totals[&route.remote];
                assert!(
                    sent <= 3 * received,
                    "{sent} bytes for {received} at {}",
                    route.remote
                );
                // RFC 9000 §9.1 counts a new ID as a probing frame. Ours go only with a response.
                let responds = Frames::new(&payload)
                    .flatten()
                    .any(|frame| matches!(frame, Frame::PathResponse(_)));
                let harmless = |frame: Frame<'_>| {
                    use Frame::*;
                    matches!(frame, Padding | Ack(_) | PathChallenge(_) | PathResponse(_))
                        || (responds && matches!(frame, NewConnectionId { .. }))
                };
                assert!(
                    Frames::new(&payload).flatten().all(harmless),
                    "data to {}",
                    route.remote
                );
            }
            self.sent.push((now, route.remote, len, payload));
        }
        self.sent.len() > before
    }

    /// The time and length of each datagram to `address` that holds such a frame.
    pub fn sent_to(
        &self,
        address: SocketAddr,
        wanted: fn(&Frame<'_>) -> bool,
    ) -> Vec<(Time, usize)> {
        let holds = |payload: &[u8]| Frames::new(payload).flatten().any(|frame| wanted(&frame));
        let matching = self
            .sent
            .iter()
            .filter(|sent| sent.1 == address && holds(&sent.3));
        matching.map(|sent| (sent.0, sent.2)).collect()
    }
}

fn has_handshake_packet(datagram: &[u8]) -> bool {
    let Some(header::Header::Long(header)) = header::Header::parse(datagram) else {
        return false;
    };
    header.space == Space::Handshake || has_handshake_packet(&datagram[header.len..])
}

/// False once the stream is over.
pub fn echo(session: &mut Connection, id: StreamId) -> bool {
    let mut buffer = [0; 4096];
    while let Ok(room) = session.write_room(id) {
        match session.read(id, &mut buffer[..room.min(4096)]) {
            Ok(0) => return session.finish(id).is_err(),
            Ok(len) => assert_eq!(session.write(id, &buffer[..len]), Ok(len)),
            Err(error) => return error == ReadError::Blocked,
        }
    }
    true
}
