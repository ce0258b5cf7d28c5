//! Reads what crosses the simulated wire, and tells each checker its part. P7 is judged here.

use std::net::SocketAddrV4;
use std::time::Duration;

use homing_courier::protocol::{CONTROL_STREAM, PROBE_STREAM};
use homing_quic::frame::{Frame, Frames};
use homing_quic::{Connection, ConnectionId, Direction, Load};
use homing_route::watch::{Pace, Watch, is_watch};

use super::evidence::{Hindrance, Question, millis};
use super::ids::is_long_header;
use super::session::Asks;
use super::{Judge, Loss, Node, Note, Origin, Promise, SessionId};
use crate::scenario::MoveKind;

/// A datagram at least this long holds more than acknowledgements.
const LONGER_THAN_AN_ACK: usize = 256;

/// Challenges remembered for one session. Only those that reach the phone count.
const CHALLENGES_KEPT: usize = 64;

/// One session's keys.
pub trait Decrypt {
    /// The number and the frames of a datagram's 1-RTT packet, decrypted in place.
    fn open<'a>(&self, direction: Direction, datagram: &'a mut [u8]) -> Option<(u64, &'a [u8])>;

    /// The first ID that the server issued, once the handshake is done.
    fn first_server_id(&self) -> Option<ConnectionId>;

    /// Whether the datagram is a notice under one of the session's own keys.
    fn is_notice(&self, datagram: &[u8]) -> bool;
}

impl Decrypt for Connection {
    fn open<'a>(&self, direction: Direction, datagram: &'a mut [u8]) -> Option<(u64, &'a [u8])> {
        self.inspect(direction, datagram)
            .map(|packet| (packet.number, packet.payload))
    }

    fn first_server_id(&self) -> Option<ConnectionId> {
        self.is_established().then(|| self.first_id())
    }

    fn is_notice(&self, datagram: &[u8]) -> bool {
        Connection::is_notice(self, datagram)
    }
}

/// Finds the keys of a session that is still open.
pub trait Keys<K = Connection> {
    fn connection(&self, session: SessionId) -> Option<&K>;
}

impl Judge {
    /// A client emitted a datagram. `path` differs for each attachment of that phone, and stays
    /// the same across a rebinding. Call it before the datagram meets the network.
    pub fn phone_sent(
        &mut self,
        at: Duration,
        id: SessionId,
        keys: &impl Decrypt,
        path: u32,
        datagram: &[u8],
    ) -> Note {
        let mut note = Note {
            session: Some(id),
            sent: at,
            path,
            elicits: true,
            ..Note::default()
        };
        let phone = &mut self.phones[id.phone as usize];
        self.results.traffic.datagrams_sent += 1;
        self.results.traffic.watches += u64::from(is_watch(datagram));
        if let new @ 1.. = phone.open(at, id.serial, self.shallow_pool) {
            self.results.traffic.handshakes += new;
            phone.dialling_since.get_or_insert(at);
            let is_false = phone.raises_false_alarm(at, &self.faults);
            self.results.group(phone.group).false_alarms += u64::from(is_false);
        }
        let awaits_ping = phone.pings.any_unseen();
        let Some((session, handover)) = phone.watch(id.serial) else {
            return note;
        };
        if let Some((reused, first)) =
            self.ids
                .used(&mut session.ids, id, path, datagram, &mut self.results)
        {
            self.results.violate(Promise::P9, at, || {
                format!("{session} sent ID {reused:?} on paths {first} and {path}")
            });
        }
        if let Some(watch) = Watch::read(datagram) {
            (session.trail).watched(millis(at), watch.pace > Pace::default());
        }
        // A long datagram asks for an answer, whatever can be read of it.
        note.elicits = datagram.len() >= LONGER_THAN_AN_ACK
            && handover.is_none()
            && !awaits_ping
            && session.challenges.is_empty();
        let mut answers = smallvec::SmallVec::<[Option<u64>; 4]>::new();
        if is_long_header(datagram) {
            answers.push(None);
        }
        let packet = open(keys, Direction::Sent, datagram, &mut self.scratch);
        let number = packet.as_ref().map_or(0, |(number, _)| *number);
        note.number = packet.is_some().then_some(number as u32);
        if packet.is_some() {
            session.note_held(at);
        }
        for frame in packet.into_iter().flat_map(|(_, frames)| frames) {
            // Between Homing's ends a path response is itself an answer, and gets none.
            note.elicits |= frame.is_ack_eliciting() && !matches!(frame, Frame::PathResponse(_));
            match frame {
                Frame::PathResponse(data) => answers.push(Some(data)),
                Frame::Stream {
                    id,
                    offset,
                    data,
                    fin,
                } => {
                    note.has_ping |= awaits_ping && id == CONTROL_STREAM;
                    note.has_probe |= handover
                        .as_ref()
                        .is_some_and(|handover| handover.is_in(id, offset, data));
                    if ![CONTROL_STREAM, PROBE_STREAM].contains(&id) {
                        let bytes = offset..offset + data.len() as u64;
                        let flow = session.flow.get_or_insert_default();
                        flow.on_sent((number, &note), (id, bytes, fin));
                    }
                }
                Frame::ResetStream { id, .. } => {
                    session.flow.iter_mut().for_each(|it| it.on_given_up(id));
                }
                _ => {}
            }
        }
        let responds = answers.iter().any(Option::is_some);
        let answered = session
            .challenges
            .iter()
            .rev()
            .filter(|(data, _)| answers.contains(data));
        for &(_, address) in answered {
            match note
                .proves
                .iter_mut()
                .find(|slot| slot.is_none_or(|held| held == address))
            {
                Some(slot) => *slot = Some(address),
                None => self.addresses.validate(address, id),
            }
        }
        if let Some(handover) = handover {
            handover.phone_sent(&note);
        }
        let asks = match (note.elicits, responds) {
            (false, _) => Asks::Nothing,
            (true, true) => Asks::Again,
            (true, false) => Asks::Answer,
        };
        session.sent(at, asks, &self.faults);
        note
    }

    /// A datagram came to the router, which gave it to `balancer`, if any was in service.
    pub fn reached_fleet(
        &mut self,
        at: Duration,
        from: SocketAddrV4,
        balancer: Option<u32>,
        len: usize,
        origin: Origin,
    ) {
        let (note, forged) = match origin {
            Origin::Phone(note) => (note, false),
            Origin::Forged(note) => (note.unwrap_or_default(), true),
        };
        self.addresses.credit(from, len, forged, note.session);
        if forged {
            self.results.attack.sent += 1;
            self.results.attack.bytes_in += len as u64;
            self.results.step(at).attack_packets += 1;
        } else {
            self.results.traffic.datagrams_in += 1;
            self.results.traffic.bytes_in += len as u64;
        }
        let Some(id) = note.session else { return };
        // A response proves the address that was challenged, whoever brings it (RFC 9000 §8.2.3).
        note.proves
            .iter()
            .flatten()
            .for_each(|&address| self.addresses.validate(address, id));
        let phone = &mut self.phones[id.phone as usize];
        if note.has_ping
            && !forged
            && let Some((session, _)) = phone.watch(id.serial)
        {
            // Before the greeting the owner is not known, and no backend has this number.
            let (owner, opened) = (session.owner.unwrap_or(u32::MAX), session.opened);
            let met = balancer.is_none_or(|it| self.faults.in_the_way(it, owner, opened, at));
            phone.pings.reached_router(note.sent, met);
        }
        if let Some(handover) = phone.handover.as_mut().filter(|_| !forged)
            && (handover.serial == id.serial || !handover.has_sent())
        {
            handover.took_way(balancer);
        }
        let Some((session, handover)) = phone.watch(id.serial) else {
            return;
        };
        if note.proves[0].is_some() {
            session.validated = true;
            session
                .challenges
                .retain(|(_, address)| !note.proves.contains(&Some(*address)));
            session.challenges.shrink_to_fit();
        }
        if let Some(handover) = handover {
            handover.reached_fleet(at, (!forged).then_some(from), &note);
            if let (Some(crossings), Some(balancer)) = (&mut self.crossings, balancer) {
                crossings.extend(handover.take_crossing(session, balancer));
            }
        }
        // A backend may have forgotten the numbers of packets that later ones, or their copies, have overtaken.
        let is_overtaken = note.number.is_some() && note.number < session.newest_arrived;
        session.newest_arrived = session.newest_arrived.max(note.number);
        if forged {
            return;
        }
        session.packet_arrived(at, note.sent, from, balancer);
        if session.balancer != balancer
            && session
                .balancer
                .is_some_and(|old| self.faults.hit(Node::Balancer(old), note.sent, at))
        {
            session.last_failed_balancer = Some(at);
        }
        session.balancer = balancer;
        if balancer.is_none_or(|number| self.faults.hit(Node::Balancer(number), at, at)) {
            session.last_failed_balancer = Some(at);
        }
        if note.elicits && !is_overtaken {
            let question = Question {
                at: millis(at),
                balancer: balancer.unwrap_or_default(),
                number: note.number,
                is_from_new_address: !self.addresses.is_validated(from),
                ..Question::default()
            };
            session.question_arrived(at, question, &self.faults, &mut self.results);
        }
    }

    /// The fleet sent a datagram to any address, be it live, abandoned or forged. Call it before
    /// the datagram meets the network.
    pub fn left_fleet<K: Decrypt>(
        &mut self,
        at: Duration,
        to: SocketAddrV4,
        datagram: &[u8],
        keys: &impl Keys<K>,
    ) -> Note {
        let account = self
            .addresses
            .debit(at, to, datagram.len(), &mut self.results);
        let latest = account.senders().next().filter(|_| !account.forged);
        let session = latest.map(|sender| sender.session);
        let mut note = Note {
            session,
            sent: at,
            way: self.way,
            to: Some(to),
            read_on_arrival: true,
            is_stateless: !is_long_header(datagram),
            ..Note::default()
        };
        for sender in account.senders() {
            let id = sender.session;
            let Some(keys) = keys.connection(id) else {
                continue;
            };
            let Some((number, frames)) =
                open(keys, Direction::Received, datagram, &mut self.scratch)
            else {
                continue;
            };
            let Some((session, mut handover)) = self.phones[id.phone as usize].watch(id.serial)
            else {
                continue;
            };
            session.answered(at, &mut self.faults);
            (session.trail).answered(note.exit(), number as i64 - session.next_packet as i64);
            if let Some(handover) = &mut handover {
                handover.left_fleet(at, to);
                handover.holes.left_fleet(session.next_packet..number);
            }
            session.next_packet = session.next_packet.max(number + 1);
            (note.session, note.is_stateless) = (Some(id), false);
            note.read_on_arrival = is_long_header(datagram);
            let mut forbidden = None;
            for frame in frames {
                if let Frame::Load(Load::Full, _) = frame {
                    self.last_told_full = Some(at);
                }
                match frame {
                    Frame::Ack(ack) => {
                        (self.results).submit(session.trail.acknowledged(note.exit(), &ack))
                    }
                    Frame::Stream {
                        id: CONTROL_STREAM,
                        offset,
                        data,
                        ..
                    } => {
                        let (from, until) = (offset as u32, (offset + data.len() as u64) as u32);
                        let others = note.updates.unwrap_or((from, until));
                        note.updates = Some((from.min(others.0), until.max(others.1)));
                    }
                    _ => {}
                }
                match (frame, &mut session.flow) {
                    (Frame::Load(Load::Busy | Load::Full, _), Some(flow)) => flow.on_hindered(at),
                    (Frame::MaxStreamData { id, .. }, Some(flow)) => flow.on_credit(at, id),
                    (Frame::Ack(ack), Some(flow)) => {
                        flow.on_round_trip(session.transit.0 + session.transit.1);
                        if let Some(pause) = flow.on_ack(at, &ack) {
                            pause.judge(at, session, &self.faults, &mut self.results);
                        }
                    }
                    _ => {}
                }
                match (frame, &mut handover) {
                    (Frame::PathChallenge(_) | Frame::NewConnectionId { .. }, _) => {
                        note.read_on_arrival = true
                    }
                    (Frame::Load(Load::Full, _), Some(handover)) => handover.was_told_full = true,
                    (Frame::Ack(ack), Some(handover)) => handover.holes.acknowledged(&ack),
                    (
                        Frame::Stream {
                            id, offset, data, ..
                        },
                        Some(handover),
                    ) => {
                        handover.data_left_fleet(at, to);
                        note.has_probe |= handover.is_in(id, offset, data);
                    }
                    _ => {}
                }
                if !frame.is_probing() && !matches!(frame, Frame::Ack(_)) {
                    forbidden.get_or_insert(frame);
                }
            }
            if session.validated && !sender.validated {
                self.results
                    .check(Promise::P7, at, forbidden.is_none(), || {
                        let frame = format!("{forbidden:?}");
                        format!(
                            "{session}: {to} has answered no challenge, and was sent {frame:.100}"
                        )
                    });
            }
            return note;
        }
        let is_told = |id: &SessionId| {
            keys.connection(*id)
                .is_some_and(|it| it.is_notice(datagram))
        };
        if let Some(id) = session.filter(|id| !self.has_endless_cpu && is_told(id))
            && let Some((session, _)) = self.phones[id.phone as usize].watch(id.serial)
        {
            session.put_off();
            session.trail.answered(note.exit(), 0);
        }
        self.results.attack.unread_replies +=
            u64::from(account.forged && !is_long_header(datagram));
        note
    }

    /// A phone's client has just handled a datagram. `datagram` is as it was on the wire, not as
    /// the client left it after decrypting in place.
    pub fn reached_phone<K: Decrypt>(
        &mut self,
        at: Duration,
        datagram: &[u8],
        note: Note,
        keys: &impl Keys<K>,
    ) {
        let (Some(id), Some(to)) = (note.session, note.to) else {
            return;
        };
        let phone = &mut self.phones[id.phone as usize];
        if is_long_header(datagram) {
            // Nothing in the clear says which of the phone's sessions it is for.
            for sender in self
                .addresses
                .senders(to)
                .filter(|sender| !sender.validated && sender.session.phone == id.phone)
            {
                if let Some((session, _)) = phone.watch(sender.session.serial) {
                    remember(&mut session.challenges, None, to);
                }
            }
        }
        let is_in_gap = phone.moving.is_some();
        let Some((session, handover)) = phone.watch(id.serial) else {
            return;
        };
        session.transit.1 = at.saturating_sub(note.sent);
        session.heard(at, note.sent);
        if let Some((from, until)) = note.updates {
            session.trail.delivered(note.exit(), from..until);
            self.last_delivery = (at, note);
        }
        // An older or a standby path that answers does not make the paths that the phone moves to
        // less silent. Until a move's probe its address is not in use, so a packet came by another.
        let is_on_new_path = handover.map_or(!is_in_gap, |it| it.reached_phone(at, &note));
        // A handshake's packet may be another session's, and brings no IDs.
        if is_on_new_path && !note.is_stateless && !is_long_header(datagram) {
            session.silent_moves = 0;
        }
        let Some(keys) = keys.connection(id).filter(|_| note.read_on_arrival) else {
            return;
        };
        if !session.ids.any_issued()
            && let Some(first) = keys.first_server_id()
        {
            self.ids
                .issued(at, &mut session.ids, 0, first, &mut self.results);
        }
        for frame in open(keys, Direction::Received, datagram, &mut self.scratch)
            .into_iter()
            .flat_map(|(_, frames)| frames)
        {
            match frame {
                Frame::NewConnectionId { sequence, id, .. } => {
                    self.ids
                        .issued(at, &mut session.ids, sequence, id, &mut self.results)
                }
                Frame::PathChallenge(data)
                    if !self
                        .addresses
                        .senders(to)
                        .any(|sender| sender.session == id && sender.validated) =>
                {
                    remember(&mut session.challenges, Some(data), to);
                }
                _ => {}
            }
        }
    }

    /// The network dropped a datagram, in either direction.
    pub fn lost(&mut self, at: Duration, note: Note, why: Loss) {
        let Some(id) = note.session else { return };
        let phone = &mut self.phones[id.phone as usize];
        if why == Loss::Blackout {
            phone.custody.lacked_coverage = at;
        }
        // Its sessions share the link, so one's losses slow the others.
        for flow in phone.sessions.iter_mut().filter_map(|it| it.flow.as_mut()) {
            flow.on_loss(at, why, &note);
        }
        // A move that has no ID looks for a port with handshakes.
        if let Some(handover) = phone.handover.as_mut()
            && (handover.serial == id.serial || !handover.has_sent() && handover.is_on_path(&note))
        {
            handover.lost(why, &note);
        }
        let hindrance = match (why, phone.moving) {
            (Loss::Held, _) => None,
            (Loss::Blackout, _) | (Loss::PathGone, Some(MoveKind::Hard)) => {
                Some(Hindrance::NoCoverage)
            }
            (Loss::PathGone, None) if phone.handover.is_some() => Some(Hindrance::Moving),
            (Loss::PathGone, _) => Some(Hindrance::Unnoticed),
            _ => Some(Hindrance::Radio),
        };
        let Some((session, _)) = phone.watch(id.serial) else {
            // A reset does not show which session it is for.
            let Some(to) = note.to.filter(|_| why == Loss::PathGone) else {
                return;
            };
            let senders = self.addresses.senders(to);
            for sender in senders.filter(|sender| sender.session.phone == id.phone) {
                if let Some((session, _)) = phone.watch(sender.session.serial) {
                    session.on_stray_lost(at, to);
                }
            }
            return;
        };
        if let (Some((from, until)), Some(hindrance)) = (note.updates, hindrance) {
            session.trail.lost(note.exit(), from..until, hindrance);
        }
        if why != Loss::TooBig {
            session.on_loss(at, why);
        }
    }
}

/// The number and the frames of a datagram's 1-RTT packet, if these keys open it.
fn open<'a>(
    keys: &impl Decrypt,
    direction: Direction,
    datagram: &[u8],
    scratch: &'a mut Vec<u8>,
) -> Option<(u64, std::iter::Flatten<Frames<'a>>)> {
    if direction == Direction::Sent && is_watch(datagram) {
        return None;
    }
    scratch.clear();
    scratch.extend_from_slice(datagram);
    let (number, payload) = keys.open(direction, scratch)?;
    Some((number, Frames::new(payload).flatten()))
}

fn remember(
    challenges: &mut Vec<(Option<u64>, SocketAddrV4)>,
    data: Option<u64>,
    address: SocketAddrV4,
) {
    if !challenges.contains(&(data, address)) {
        if challenges.len() == CHALLENGES_KEPT {
            challenges.remove(0);
        }
        challenges.push((data, address));
    }
}
