//! The packets of the handshake, in and out (RFC 9000 §17.2).

use std::time::Duration;

use super::Connection;
use super::packet_writer::{Contents, Datagram};
use super::receive::Envelope;
use crate::protection::open;
#[cfg(feature = "server")]
use crate::recovery::Delivery;
use crate::recovery::{Fate, Novelty};
use crate::wire::frame::kind;
use crate::wire::header::{Header, LongHeader, MIN_DATAGRAM, TAG_LEN, VERSION_1};
use crate::wire::retry::{integrity_tag, split_wait};
use crate::{CloseReason, ConnectionId, DropReason, Space, Time, notice};

/// A longer token would leave an Initial packet no room.
const MAX_TOKEN: usize = 512;

impl Connection {
    pub(super) fn receive_long(
        &mut self,
        envelope: Envelope,
        header: Header,
        packet: &mut [u8],
    ) -> Result<(), DropReason> {
        let handshake = self.handshake.as_ref().ok_or(DropReason::Unauthentic)?;
        // Only a client that has heard nothing yet takes a Retry or a list of versions (§6.2, §17.2.5.2).
        let ids = handshake.ids;
        let unanswered = ids.peer.is_none() && ids.retry.is_none();
        match header {
            Header::Long(header) => self.receive_protected(envelope, &header, packet),
            Header::Retry { source, token } if unanswered => {
                let (body, tag) = packet.split_at(packet.len() - TAG_LEN);
                if !(1..=MAX_TOKEN).contains(&token.len())
                    || source == ids.original
                    || integrity_tag(&ids.original, body) != tag
                {
                    return Err(DropReason::Unauthentic);
                }
                self.on_retry(envelope.now, source, &packet[token]);
                Ok(())
            }
            Header::VersionNegotiation { source, versions } if unanswered => {
                let offers_ours = packet[versions]
                    .chunks(4)
                    .any(|version| version == VERSION_1.to_be_bytes());
                if offers_ours || packet[source] != *ids.original {
                    return Err(DropReason::Unauthentic);
                }
                self.abandon(envelope.now, CloseReason::VersionMismatch);
                Ok(())
            }
            _ => Err(DropReason::Unauthentic),
        }
    }

    /// Whether a long packet with this fate shows a server where its client may be. Once its keys are gone,
    /// any does that may be a repeat from a client which has missed the confirmation.
    #[cfg(feature = "server")]
    pub(super) fn shows_client(&self, fate: Result<(), DropReason>) -> bool {
        match self.handshake_done {
            Some(delivery) => delivery != Delivery::Acked,
            None => matches!(
                fate,
                Ok(()) | Err(DropReason::Duplicate | DropReason::WrongPath)
            ),
        }
    }

    /// If the client's address has changed, what is in flight to the old one is lost.
    #[cfg(feature = "server")]
    pub(super) fn follow_handshake(&mut self, envelope: Envelope, unpaid: usize) {
        if let Some(paths) = self.paths.server()
            && paths.follow_handshake(envelope.now, envelope.route, unpaid)
        {
            self.send_flight_again(Space::Initial);
            self.send_flight_again(Space::Handshake);
        }
    }

    /// Adds whatever the Initial and Handshake spaces have to send.
    pub(super) fn draft_long_packets(
        &mut self,
        now: Time,
        datagram: &mut Datagram<'_>,
        destination: &[u8],
    ) {
        let is_server = self.paths.is_server();
        // An ack-eliciting Initial needs a full datagram, and so does a client's of any kind (§14.1).
        let may_pad = datagram.limit >= MIN_DATAGRAM;
        for space in [Space::Initial, Space::Handshake] {
            let mut eliciting = false;
            let drafted = self.draft(datagram, space, destination, |session, out| {
                let mut contents = Contents::default();
                let Some(handshake) = &mut session.handshake else {
                    return contents;
                };
                let Some(long) = &mut handshake.spaces[space as usize] else {
                    return contents;
                };
                let received = &mut long.packets.received;
                if received.has_unacked() && received.write_ack(now, out, usize::MAX) {
                    received.on_ack_sent();
                }
                if may_pad || space != Space::Initial {
                    handshake.crypto[space as usize].write_frames(out, &mut contents.frames);
                    eliciting = !contents.frames.is_empty()
                        || (long.packets.sent.probes_owed > 0 && out.try_varints(&[kind::PING]));
                }
                Contents {
                    tracked: eliciting,
                    ..contents
                }
            });
            if drafted.is_some() && space == Space::Initial && (eliciting || !is_server) {
                datagram.pad_to = MIN_DATAGRAM;
            }
        }
    }

    /// A client drops its Initial keys once it has sent a Handshake packet (RFC 9001 §4.9.1).
    pub(super) fn drop_initial_keys_if_done(&mut self) {
        if let Some(handshake) = self.handshake.as_mut().filter(|_| !self.paths.is_server())
            && handshake
                .space(Space::Handshake)
                .is_some_and(|long| long.packets.sent.next_number > 0)
            && handshake.spaces[Space::Initial as usize].take().is_some()
        {
            self.recovery.clear_backoff();
        }
    }

    fn receive_protected(
        &mut self,
        envelope: Envelope,
        header: &LongHeader,
        packet: &mut [u8],
    ) -> Result<(), DropReason> {
        let (now, space, is_server) = (envelope.now, header.space, self.paths.is_server());
        let handshake = self.handshake.as_mut().ok_or(DropReason::Unauthentic)?;
        let wrong_form = match is_server {
            true => space == Space::Initial && envelope.len < MIN_DATAGRAM,
            false => !header.token.is_empty() || !header.destination.is_empty(),
        };
        // A first flight that reached two backends draws two answers; the first one wins (§7.2).
        if wrong_form || handshake.ids.peer.is_some_and(|peer| peer != header.source) {
            return Err(DropReason::Malformed);
        }
        let long = handshake.space(space).ok_or(DropReason::Unauthentic)?;
        let received = &mut long.packets.received;
        let opened = open(
            &long.keys,
            packet,
            header.number_offset,
            received.expected(),
        );
        let opened = opened.ok_or(DropReason::Unauthentic)?;
        received.age(now, true);
        if received.novelty(opened.number) != Novelty::Fresh {
            return Err(DropReason::Duplicate);
        }
        if handshake.ids.peer.replace(header.source).is_none() {
            self.peer_ids.set_first(header.source);
            self.identity.first_id = header.source;
        }
        #[cfg(feature = "server")]
        if let Some(paths) = self.paths.server() {
            // Anyone can make an Initial packet, so another address's is read only while the hello lacks a part.
            let has_hello = handshake.spaces[Space::Handshake as usize].is_some();
            if space == Space::Initial && has_hello && !paths.is_first_address(envelope.route) {
                return Err(DropReason::WrongPath);
            }
            paths.on_long_packet(envelope.route, space == Space::Handshake);
            if space == Space::Handshake {
                handshake.spaces[Space::Initial as usize] = None;
            }
        }
        if let Some(eliciting) = self.read_packet(envelope, space, &opened, packet, |_| {})
            && let Some(packets) = self.packet_space(space)
        {
            packets.received.insert(
                now,
                opened.number..opened.number + 1,
                envelope.ecn,
                eliciting,
                None,
            );
        }
        Ok(())
    }

    /// Client: when a handshake that a full fleet has put off will go on, as it does by itself.
    pub fn returns_at(&self) -> Option<Time> {
        self.handshake.as_ref()?.returns_at
    }

    /// Whether the datagram is a balancer's notice about this handshake's first packet.
    pub(super) fn take_first_notice(
        &mut self,
        now: Time,
        datagram: &[u8; notice::LEN],
    ) -> Option<()> {
        let handshake = (self.handshake.as_mut()).filter(|it| it.returns_at.is_none())?;
        let ids = &mut handshake.ids;
        let key = notice::key_of_first(&ids.original)?;
        let wait =
            notice::read(key, datagram).filter(|_| ids.peer.is_none() && ids.retry.is_none())?;
        let destination = ConnectionId::new(&[key, &[notice::RETURNS][..]].concat())?;
        (ids.original, handshake.token) = (destination, Vec::new());
        self.begin_again(now, wait, destination);
        Some(())
    }

    fn on_retry(&mut self, now: Time, source: ConnectionId, token: &[u8]) {
        if let Some(handshake) = &mut self.handshake {
            (handshake.ids.retry, handshake.token) = (Some(source), token.to_vec());
            self.begin_again(now, split_wait(token).0, source);
        }
    }

    /// Sends the first flight to another ID, after `wait`.
    fn begin_again(&mut self, now: Time, wait: Duration, destination: ConnectionId) {
        let Some(handshake) = &mut self.handshake else {
            return;
        };
        handshake.rekey(destination);
        if !wait.is_zero() {
            handshake.deadline += wait;
            handshake.returns_at = Some(now + wait);
        }
        self.peer_ids.set_first(destination);
        self.recovery.clear_backoff();
        self.send_flight_again(Space::Initial);
    }

    fn send_flight_again(&mut self, space: Space) {
        let frames = (self.packet_space(space)).map(|packets| packets.sent.take_all_frames());
        frames
            .into_iter()
            .flatten()
            .for_each(|frame| self.settle(space, frame, Fate::Lost));
    }
}
