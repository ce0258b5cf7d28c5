//! A phone's connections to bridges. Both ends of their TCP are played here, over the phone's own
//! links, and the engine plays the bridge behind the far end.
//!
//! The phone sends its upgrade and first datagrams with TLS's last flight, so a connection opens in
//! two round trips. Where UDP has never failed, a session's awaits the upgrade's answer, unless an earlier one has shown that it need not.
//! A NAT has no timeout for TCP, but after a `rebind` it answers with a reset.

use std::net::SocketAddrV4;

use homing_quic::{Time, path_of};

use super::Phone;
use crate::check::{BRIDGED, Loss, Note, Origin};
use crate::world::access::Way;
use crate::world::address::Holder;
use crate::world::stage::{Packet, Stage, Task};
use crate::world::tcp::Pipe;
use crate::world::trace::trace;
use crate::world::{FromBridge, ToBridge};

const IP_AND_TCP_HEADERS: u64 = 52;
/// What a TLS record and a masked WebSocket frame add to a datagram.
const FRAMING: u64 = 30;
/// The client holds bulk data back while this much is unsent.
const UNSENT_MARK: u64 = 16_384;
/// The phone and the bridge drop datagrams past these.
const MOST_UNSENT: [u64; 2] = [65_536, 131_072];

pub(super) struct Bridged {
    holder: Holder,
    address: SocketAddrV4,
    /// Up and down.
    pipes: [Pipe<Message>; 2],
    /// The time of the one `TcpTimer` task that counts.
    timer: Time,
    /// The bridge has accepted it, or the client's hello has come. The second of these is answered.
    is_half_greeted: bool,
    /// Its SYN has been answered. Until then, a kernel forgets a closed socket at once.
    is_connected: bool,
    /// The phone has closed its socket.
    is_closed: bool,
    is_closed_by_bridge: bool,
    /// It opens before the upgrade's answer.
    is_early: bool,
    /// The end of the latest bytes that the network has lost, up and down.
    lost_below: [u64; 2],
    is_forgotten_by_nat: bool,
    /// Of its latest datagram, whose session is the one that a loss holds up.
    note: Note,
}

enum Message {
    Syn,
    SynAck,
    ClientHello,
    ServerHello,
    Upgrade,
    Upgraded,
    Datagram(Box<Packet>),
    Drain,
    Close,
}

/// A TCP packet on its way. Each also acknowledges all that its sender had when it was `sent`.
pub struct Segment {
    pub phone: u32,
    address: SocketAddrV4,
    way: Way,
    sent: Time,
    payload: Payload,
}

#[derive(Clone, Copy, Debug)]
enum Payload {
    None,
    Bytes { offset: u64, len: u64 },
    Reset,
}

impl Bridged {
    fn write(&mut self, way: Way, message: Message) {
        let len = match &message {
            Message::Syn | Message::SynAck => 8,
            Message::ClientHello | Message::Upgrade | Message::Upgraded => 300,
            Message::ServerHello => 3000,
            Message::Datagram(packet) => packet.datagram.len() as u64 + FRAMING,
            Message::Drain | Message::Close => FRAMING,
        };
        self.pipes[way as usize].write(len, message);
    }

    fn write_datagram(&mut self, way: Way, note: Note, datagram: &[u8], stage: &mut Stage) {
        if self.pipes[way as usize].unsent() > MOST_UNSENT[way as usize] {
            return stage.judge.lost(stage.at(), note, Loss::QueueFull);
        }
        if self.pipes[way as usize].whole() < self.lost_below[way as usize] {
            stage.judge.lost(stage.at(), note, Loss::Held);
        }
        self.note = note;
        let packet = stage.packet(stage.now, self.holder, self.address, note, datagram);
        self.write(way, Message::Datagram(packet));
    }
}

impl Phone {
    /// Opens and closes what the client asks for, and says whether it opened any.
    pub(super) fn tend_connections(&mut self, stage: &mut Stage) -> bool {
        for place in (0..self.bridged.len()).rev() {
            let connection = &mut self.bridged[place];
            if !connection.is_closed && !self.dialer.uses_path(connection.holder.path) {
                trace!(self, stage, "closes TCP path {}", connection.holder.path);
                connection.is_closed = true;
                if connection.is_connected {
                    connection.write(Way::Up, Message::Close);
                    self.send_segments(place, stage);
                } else {
                    stage
                        .for_bridges
                        .push((connection.address, ToBridge::Close));
                    self.end_connection(place, stage);
                }
            }
        }
        let Some(name) = self.dialer.poll_tcp_dial() else {
            return false;
        };
        trace!(self, stage, "dials TCP path {name}");
        let holder = self.holder(name);
        let Some(address) = self.bind_for_tcp(holder, stage) else {
            self.client(stage).tcp_closed(stage.now, name);
            return true;
        };
        stage
            .judge
            .tcp_dialled(stage.at(), self.index, path_of(name));
        let network = self.path(name).map(|it| it.network() as u32);
        let is_move = self.dialer.current().is_some()
            && (self.dialer.networks_without_udp()).all(|it| Some(it) != network);
        let mut connection = Bridged {
            holder,
            address,
            pipes: Default::default(),
            timer: Time::NEVER,
            is_half_greeted: false,
            is_connected: false,
            is_closed: false,
            is_closed_by_bridge: false,
            is_early: self.may_be_early || !is_move,
            lost_below: [0; 2],
            is_forgotten_by_nat: false,
            note: Note::default(),
        };
        connection.write(Way::Up, Message::Syn);
        self.bridged.push(connection);
        self.send_segments(self.bridged.len() - 1, stage);
        true
    }

    pub(super) fn send_by_tcp(
        &mut self,
        name: u32,
        note: Note,
        datagram: &[u8],
        stage: &mut Stage,
    ) {
        let is_named = |it: &Bridged| it.holder.path == name && !it.is_closed;
        let Some(place) = self.bridged.iter().position(is_named) else {
            return stage.judge.lost(stage.at(), note, Loss::PathGone);
        };
        self.bridged[place].write_datagram(Way::Up, note, datagram, stage);
        self.send_segments(place, stage);
    }

    pub(super) fn uses_tcp_on(&self, path: u32) -> bool {
        let is_used = |it: &Bridged| it.note.session.is_some() && !it.is_closed;
        (self.bridged.iter()).any(|it| path_of(it.holder.path) == path && is_used(it))
    }

    /// Whether a socket of the phone's reads the connection that has this address.
    pub(super) fn reads_from(&self, address: SocketAddrV4) -> bool {
        (self.place_of(address)).is_some_and(|place| !self.bridged[place].is_closed)
    }

    /// Takes what a bridge did to the connection from this address. `note` is a datagram's.
    pub fn hear_bridge(
        &mut self,
        to: SocketAddrV4,
        said: FromBridge,
        note: Note,
        stage: &mut Stage,
    ) {
        let Some(place) = self.place_of(to) else {
            return stage.judge.lost(stage.at(), note, Loss::PathGone);
        };
        let connection = &mut self.bridged[place];
        match said {
            FromBridge::Accepted => self.greet(place),
            FromBridge::Datagram(bytes) => {
                connection.write_datagram(Way::Down, note, &bytes, stage)
            }
            FromBridge::Drain => connection.write(Way::Down, Message::Drain),
            FromBridge::Closed => {
                connection.is_closed_by_bridge = true;
                connection.write(Way::Down, Message::Close);
            }
        }
        self.send_segments(place, stage);
    }

    /// The NAT has forgotten this path's connections. If the path has gone too, so have they.
    pub(super) fn cut_connections(&mut self, path: u32, stage: &mut Stage) {
        for place in (0..self.bridged.len()).rev() {
            if path_of(self.bridged[place].holder.path) == path {
                self.bridged[place].is_forgotten_by_nat = true;
                if !self.has_path(path) {
                    self.end_connection(place, stage);
                }
            }
        }
    }

    pub fn handle_tcp_timer(&mut self, due: Time, stage: &mut Stage) {
        if let Some(place) = self.bridged.iter().position(|it| it.timer == due) {
            self.bridged[place].timer = Time::NEVER;
            self.send_segments(place, stage);
            self.drive(stage);
        }
    }

    /// Takes a segment at either end. Then call `read_tcp` until it gives `None`, and `drive`.
    pub fn receive_segment(&mut self, segment: &Segment, stage: &mut Stage) {
        if let (Way::Up, Payload::Bytes { offset: 0, .. }) = (segment.way, segment.payload) {
            stage.judge.tcp_arrived(self.index);
        }
        let Some(place) = self.place_of(segment.address) else {
            return;
        };
        let (connection, way) = (&mut self.bridged[place], segment.way);
        match segment.payload {
            Payload::Reset => return self.end_connection(place, stage),
            _ if connection.is_forgotten_by_nat => {
                if way == Way::Up {
                    self.launch_segment(place, Way::Down, Payload::Reset, stage);
                }
                return (stage.judge).lost(stage.at(), self.bridged[place].note, Loss::Firewall);
            }
            _ => {}
        }
        connection.pipes[way.back() as usize].on_acknowledgement(stage.now, segment.sent);
        if let Payload::Bytes { offset, .. } = segment.payload {
            connection.pipes[way as usize].on_arrival(stage.now, offset);
            self.launch_segment(place, way.back(), Payload::None, stage);
        }
    }

    /// Acts on the messages that a segment has made whole, up to the next datagram for the client.
    pub fn read_tcp(&mut self, segment: &Segment, stage: &mut Stage) -> Option<Box<Packet>> {
        let (address, way) = (segment.address, segment.way);
        let place = self.place_of(address)?;
        while let Some(message) = self.bridged[place].pipes[way as usize].read() {
            let connection = &mut self.bridged[place];
            let name = connection.holder.path;
            // A kernel answers data for a closed socket with a reset, and drops what it has not sent.
            if matches!(message, Message::Close) || connection.is_closed && way == Way::Down {
                stage.for_bridges.push((address, ToBridge::Close));
                self.end_connection(place, stage);
                return None;
            }
            match message {
                Message::Datagram(packet) if way == Way::Down => {
                    self.may_be_early |= connection.is_early;
                    return Some(packet);
                }
                Message::Datagram(packet) if connection.is_closed_by_bridge => {
                    stage.judge.lost(stage.at(), packet.note, Loss::PathGone);
                }
                Message::Datagram(mut packet) => {
                    // The phone has given up this connection and its ID, and is owed no answer there.
                    packet.note.elicits &= !connection.is_closed;
                    let (bytes, origin) = (packet.datagram.to_vec(), Origin::Phone(packet.note));
                    let at = stage.at();
                    (stage.judge).reached_fleet(at, address, Some(BRIDGED), bytes.len(), origin);
                    stage.for_bridges.push((address, ToBridge::Datagram(bytes)));
                    stage.recycle(packet);
                }
                _ if connection.is_closed => {}
                Message::Syn => {
                    connection.write(Way::Down, Message::SynAck);
                    stage.for_bridges.push((address, ToBridge::Connect));
                }
                Message::SynAck => {
                    connection.is_connected = true;
                    connection.write(Way::Up, Message::ClientHello);
                }
                Message::ClientHello => self.greet(place),
                Message::ServerHello => {
                    connection.write(Way::Up, Message::Upgrade);
                    if connection.is_early {
                        self.open_connection(name, address, stage);
                    }
                }
                Message::Upgraded if !connection.is_early => {
                    self.open_connection(name, address, stage)
                }
                Message::Upgrade => connection.write(Way::Down, Message::Upgraded),
                Message::Upgraded | Message::Close => {}
                Message::Drain => {
                    trace!(self, stage, "TCP path {name} drains");
                    self.client(stage).tcp_draining(stage.now, name);
                }
            }
        }
        self.send_segments(place, stage);
        None
    }

    fn open_connection(&mut self, name: u32, address: SocketAddrV4, stage: &mut Stage) {
        trace!(self, stage, "TCP path {name} is open, from {address}");
        (stage.judge).tcp_opened(stage.at(), self.index, path_of(name));
        self.client(stage).tcp_opened(stage.now, name);
    }

    fn place_of(&self, address: SocketAddrV4) -> Option<usize> {
        self.bridged.iter().position(|it| it.address == address)
    }

    fn greet(&mut self, place: usize) {
        if std::mem::replace(&mut self.bridged[place].is_half_greeted, true) {
            self.bridged[place].write(Way::Down, Message::ServerHello);
        }
    }

    fn end_connection(&mut self, place: usize, stage: &mut Stage) {
        let connection = self.bridged.remove(place);
        self.bridged.shrink_to_fit();
        stage.addresses.release(connection.address);
        if !connection.is_closed {
            trace!(self, stage, "TCP path {} is lost", connection.holder.path);
            stage
                .judge
                .lost(stage.at(), connection.note, Loss::PathGone);
            (self.client(stage)).tcp_closed(stage.now, connection.holder.path);
        }
    }

    fn send_segments(&mut self, place: usize, stage: &mut Stage) {
        let name = self.bridged[place].holder.path;
        let Some(path) = self.path(name) else { return };
        let most = u64::from(stage.networks[path.network()].conditions.mtu) - IP_AND_TCP_HEADERS;
        for way in [Way::Up, Way::Down] {
            while let Some(bytes) =
                self.bridged[place].pipes[way as usize].poll_send(stage.now, most)
            {
                // If the MTU has fallen, a kernel would split the repeat.
                let (offset, len) = (bytes.start, most.min(bytes.end - bytes.start));
                self.launch_segment(place, way, Payload::Bytes { offset, len }, stage);
            }
        }
        let connection = &mut self.bridged[place];
        let [up, down] = &connection.pipes;
        if !connection.is_closed {
            self.dialer.set_writable(name, up.unsent() < UNSENT_MARK);
        }
        let timeout = up.next_timeout().min(down.next_timeout());
        if timeout < connection.timer {
            connection.timer = timeout;
            stage.agenda.add(timeout, Task::TcpTimer(self.index));
        }
    }

    fn launch_segment(&mut self, place: usize, way: Way, payload: Payload, stage: &mut Stage) {
        let Bridged {
            holder,
            address,
            note,
            ..
        } = self.bridged[place];
        let Some(path) = self.path_mut(holder.path) else {
            return;
        };
        let ip_bytes = match payload {
            Payload::Bytes { len, .. } => len + IP_AND_TCP_HEADERS,
            Payload::None | Payload::Reset => IP_AND_TCP_HEADERS,
        };
        let (phone, sent) = (holder.phone, stage.now);
        match path.access.carry_tcp((sent, way), ip_bytes, stage) {
            Ok(arrivals) => {
                if arrivals.was_held {
                    stage.judge.lost(stage.at(), note, Loss::Held);
                }
                let segment = Segment {
                    phone,
                    address,
                    way,
                    sent,
                    payload,
                };
                (stage.agenda).add(arrivals.first, Task::Segment(Box::new(segment)));
            }
            Err(loss) => {
                trace!(self, stage, "TCP {way:?} {payload:?} LOST: {loss:?}");
                if let Payload::Bytes { offset, len } = payload {
                    let lost_below = &mut self.bridged[place].lost_below[way as usize];
                    *lost_below = (offset + len).max(*lost_below);
                }
                stage.judge.lost(stage.at(), note, loss);
            }
        }
    }
}
