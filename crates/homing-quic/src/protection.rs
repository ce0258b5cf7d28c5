//! Packet and header protection (RFC 9001 §5), and key updates (§6).

use std::ops::Range;

use rustls::Side;
use rustls::quic::{
    DirectionalKeys, HeaderProtectionKey, Keys, PacketKey, PacketKeySet, Secrets, Version,
};

use crate::compact_keys::{HeldHeaderKey, HeldPacketKey};
use crate::wire::header::{KEY_PHASE, LONG_FORM, TAG_LEN, expand_number};
use crate::{Direction, ErrorCode, Time, TransportError};

const SAMPLE_LEN: usize = 16;

pub(crate) fn initial_keys(client_chosen_id: &[u8], side: Side) -> Keys {
    (crate::compact_keys::SUITE.quic_suite())
        .expect("the provider supports QUIC with AES-128-GCM")
        .keys(client_chosen_id, side, Version::V1)
}

pub(crate) fn seal(keys: &Keys, packet: &mut [u8], number_offset: usize, number: u64) {
    let keys = (&*keys.local.header, &*keys.local.packet);
    seal_with(keys, packet, number_offset, number);
}

/// Protects a packet in place. It ends with room for the tag, and its first byte gives the length
/// of its number.
pub(crate) fn seal_with(
    (header_key, packet_key): (&dyn HeaderProtectionKey, &dyn PacketKey),
    packet: &mut [u8],
    number_offset: usize,
    number: u64,
) {
    let number_len = usize::from(packet[0] & 3) + 1;
    let (header, rest) = packet.split_at_mut(number_offset + number_len);
    let (payload, tag) = rest.split_at_mut(rest.len() - TAG_LEN);
    let sealed = packet_key.encrypt_in_place(number, header, payload);
    tag.copy_from_slice(
        sealed
            .expect("a packet is not too long to encrypt")
            .as_ref(),
    );
    let (first, header) = header.split_first_mut().expect("a header is not empty");
    let sample = &rest[4 - number_len..][..SAMPLE_LEN];
    let masked = header_key.encrypt_in_place(sample, first, &mut header[number_offset - 1..]);
    masked.expect("the sample and number have valid lengths");
}

/// Takes header protection off, unless the packet is too short for `Opened::read`.
#[inline]
fn unmask(key: &dyn HeaderProtectionKey, packet: &mut [u8], number_offset: usize) {
    if let Some(([first, header @ ..], rest)) = packet.split_at_mut_checked(number_offset + 4)
        && let Some(sample) = rest.get(..SAMPLE_LEN)
    {
        let unmasked = key.decrypt_in_place(sample, first, &mut header[number_offset - 1..]);
        unmasked.expect("the sample and number have valid lengths");
    }
}

/// A packet whose header protection is off.
pub(crate) struct Opened {
    pub number: u64,
    pub payload: Range<usize>,
    first: u8,
}

impl Opened {
    #[inline]
    fn read(packet: &[u8], number_offset: usize, expected: u64) -> Option<Self> {
        let sampled = packet.get(..number_offset + 4 + SAMPLE_LEN)?;
        let (first, number) = (sampled[0], sampled[number_offset..].first_chunk()?);
        let len = usize::from(first & 3) + 1;
        let truncated = u32::from_be_bytes(*number) >> (8 * (4 - len));
        Some(Self {
            number: expand_number(truncated.into(), len, expected),
            payload: number_offset + len..packet.len() - TAG_LEN,
            first,
        })
    }

    fn decrypt(&self, key: &dyn PacketKey, packet: &mut [u8]) -> bool {
        let (header, payload) = packet.split_at_mut(self.payload.start);
        key.decrypt_in_place(self.number, header, payload).is_ok()
    }

    fn phase(&self) -> bool {
        self.first & KEY_PHASE != 0
    }

    /// RFC 9000 §17.2, §17.3.1 and §12.4; to be judged only once the packet is authentic.
    pub fn check_form(&self) -> Result<(), TransportError> {
        let reserved = if self.first & LONG_FORM == 0 {
            0x18
        } else {
            0x0c
        };
        if self.first & reserved != 0 || self.payload.is_empty() {
            return Err(ErrorCode::PROTOCOL_VIOLATION.because("reserved bits set, or no frames"));
        }
        Ok(())
    }
}

/// Decrypts a long-header packet in place.
pub(crate) fn open(keys: &Keys, packet: &mut [u8], offset: usize, expected: u64) -> Option<Opened> {
    unmask(&*keys.remote.header, packet, offset);
    Opened::read(packet, offset, expected)
        .filter(|opened| opened.decrypt(&*keys.remote.packet, packet))
}

/// The 1-RTT keys.
pub(crate) struct DataKeys {
    local: OneWay,
    remote: OneWay,
    phase: bool,
    /// The first number sent under the current keys, and the lowest received.
    first_sent: u64,
    first_received: Option<u64>,
    /// The packet number at which to update.
    update_at: u64,
    failures: u64,
    previous: Option<Box<Previous>>,
    /// Derived when first needed and then kept, since most sessions never update.
    next: Option<Box<PacketKeySet>>,
    secrets: Box<Secrets>,
}

struct OneWay {
    header: HeldHeaderKey,
    packet: HeldPacketKey,
}

impl From<DirectionalKeys> for OneWay {
    fn from(keys: DirectionalKeys) -> Self {
        Self {
            header: keys.header.into(),
            packet: keys.packet.into(),
        }
    }
}

struct Previous {
    remote: HeldPacketKey,
    until: Time,
}

impl DataKeys {
    /// Starts loading the keys that lie outside the session.
    #[cfg(feature = "server")]
    pub fn prefetch(&self) {
        if let HeldPacketKey::Boxed(_) = self.remote.packet {
            for keys in [&self.remote, &self.local] {
                crate::prefetch::prefetch(&*keys.header);
                crate::prefetch::prefetch(&*keys.packet);
            }
        }
    }

    pub fn new(current: Keys, secrets: Secrets) -> Self {
        Self {
            update_at: current.local.packet.confidentiality_limit() / 2,
            local: current.local.into(),
            remote: current.remote.into(),
            phase: false,
            first_sent: 0,
            first_received: None,
            failures: 0,
            previous: None,
            next: None,
            secrets: Box::new(secrets),
        }
    }

    pub fn seal(&self, packet: &mut [u8], number_offset: usize, number: u64) {
        let keys = (&*self.local.header, &*self.local.packet);
        seal_with(keys, packet, number_offset, number);
    }

    pub fn phase_bit(&self) -> u8 {
        if self.phase { KEY_PHASE } else { 0 }
    }

    /// Comes before `open`. The masks of several packets are worked out side by side, whereas a
    /// lone packet's decryption has to wait for its mask.
    #[inline]
    pub fn unmask(&self, packets: &mut [&mut [u8]], number_offset: usize) {
        let key = &*self.remote.header;
        (packets.iter_mut()).for_each(|packet| unmask(key, packet, number_offset));
    }

    /// Decrypts a short-header packet in place, and follows the peer's key update. `next_sent` is
    /// our next packet number. Old keys are kept for `grace` after an update.
    #[inline]
    pub fn open(
        &mut self,
        now: Time,
        packet: &mut [u8],
        number_offset: usize,
        (expected, next_sent): (u64, u64),
        grace: impl FnOnce() -> std::time::Duration,
    ) -> Option<Opened> {
        let opened = Opened::read(packet, number_offset, expected)?;
        self.previous.take_if(|previous| previous.until < now);
        let is_late = self
            .first_received
            .is_none_or(|first| opened.number < first);
        let authentic = match &self.previous {
            _ if opened.phase() == self.phase => opened.decrypt(&*self.remote.packet, packet),
            Some(previous) if is_late => opened.decrypt(&*previous.remote, packet),
            _ => {
                let updated = opened.decrypt(&*self.next_keys().remote, packet);
                if updated {
                    self.update(next_sent);
                }
                updated
            }
        };
        if !authentic {
            self.failures += 1;
            return None;
        }
        if opened.phase() == self.phase {
            if let (None, Some(previous)) = (self.first_received, &mut self.previous) {
                previous.until = now + grace();
            }
            self.first_received = Some(self.first_received.unwrap_or(u64::MAX).min(opened.number));
        }
        Some(opened)
    }

    /// Like `unmask` and `open`, for either direction, changing nothing.
    pub fn inspect(
        &self,
        direction: Direction,
        packet: &mut [u8],
        number_offset: usize,
        expected: u64,
    ) -> Option<Opened> {
        let keys = match direction {
            Direction::Sent => &self.local,
            Direction::Received => &self.remote,
        };
        unmask(&*keys.header, packet, number_offset);
        let opened = Opened::read(packet, number_offset, expected)?;
        let key = match &self.previous {
            Some(previous) if opened.phase() != self.phase => &previous.remote,
            _ => &keys.packet,
        };
        opened.decrypt(&**key, packet).then_some(opened)
    }

    /// RFC 9001 §6.6.
    pub fn check_limits(&self, next_sent: u64) -> Result<(), TransportError> {
        let key = &self.local.packet;
        if self.failures > key.integrity_limit()
            || next_sent - self.first_sent >= key.confidentiality_limit() - 16
        {
            return Err(ErrorCode::AEAD_LIMIT_REACHED.because("the keys are worn out"));
        }
        Ok(())
    }

    pub fn request_update(&mut self) {
        self.update_at = 0;
    }

    pub fn is_update_due(&self, next_sent: u64) -> bool {
        next_sent >= self.update_at
    }

    /// Updates if the peer has acknowledged the current keys and has had time to derive the next
    /// (RFC 9001 §6.1, §6.5).
    pub fn try_update(&mut self, now: Time, next_sent: u64, largest_acked: Option<u64>) {
        let settled = self
            .previous
            .as_ref()
            .is_none_or(|previous| previous.until < now);
        if settled && largest_acked.is_some_and(|acked| acked >= self.first_sent) {
            self.update(next_sent);
        }
    }

    #[cold]
    fn next_keys(&mut self) -> &PacketKeySet {
        self.next
            .get_or_insert_with(|| Box::new(self.secrets.next_packet_keys()))
    }

    #[cold]
    fn update(&mut self, next_sent: u64) {
        let next = self.next.take();
        let next = next.map_or_else(|| self.secrets.next_packet_keys(), |it| *it);
        self.local.packet = next.local.into();
        self.previous = Some(Box::new(Previous {
            remote: std::mem::replace(&mut self.remote.packet, next.remote.into()),
            until: Time::NEVER,
        }));
        self.phase = !self.phase;
        self.first_sent = next_sent;
        self.first_received = None;
        self.update_at = next_sent + self.local.packet.confidentiality_limit() / 2;
    }
}
