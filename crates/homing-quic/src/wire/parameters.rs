//! Transport parameters (RFC 9000 §18).

use super::frame::MAX_STREAM_COUNT;
use super::varint::{Reader, Writer, varint_len};
use crate::{ConnectionId, ErrorCode, ResetToken, TransportError};

const ORIGINAL_DESTINATION_ID: u64 = 0x00;
const RESET_TOKEN: u64 = 0x02;
const DISABLE_ACTIVE_MIGRATION: u64 = 0x0c;
const PREFERRED_ADDRESS: u64 = 0x0d;
const INITIAL_SOURCE_ID: u64 = 0x0f;
const RETRY_SOURCE_ID: u64 = 0x10;
/// Empty. Its sender follows Homing's extensions, which apply when both ends send it.
const HOMING: u64 = 0x3d48_4f4d;
/// An integer: the latest revision of those extensions that its sender knows.
const HOMING_REVISION: u64 = 0x3d48_4f4e;
/// Empty. The client is replacing a session that is about to end, and cannot afford a timeout.
const URGENT: u64 = 0x3d48_4f4f;

/// An integer: the bytes that an upload may send before its first turn. Its sender knows LOAD.
const HEAD_START: u64 = 0x3d48_4f50;
/// An integer: milliseconds. If both ends send it, they add the smaller to the idle timeout.
const EXTRA_IDLE: u64 = 0x3d48_4f57;
/// An integer: the milliseconds of a round trip that a client has found too long for the usual waits.
const SLOW_RTT: u64 = 0x3d48_4f59;

/// What one end declares in its handshake.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Parameters {
    pub idle_timeout_ms: u64,
    pub max_udp_payload: u64,
    pub max_data: u64,
    pub max_stream_data_bidi_local: u64,
    pub max_stream_data_bidi_remote: u64,
    pub max_stream_data_uni: u64,
    pub max_streams_bidi: u64,
    pub max_streams_uni: u64,
    pub ack_delay_exponent: u64,
    pub max_ack_delay_ms: u64,
    pub id_limit: u64,
    pub migration_disabled: bool,
    pub homing: bool,
    pub homing_revision: u64,
    pub urgent: bool,
    pub head_start: u64,
    pub extra_idle_ms: u64,
    pub slow_rtt_ms: u64,
    pub initial_source_id: Option<ConnectionId>,
    pub original_destination_id: Option<ConnectionId>,
    pub retry_source_id: Option<ConnectionId>,
    pub reset_token: Option<ResetToken>,
}

impl Default for Parameters {
    /// The values of parameters that are left out.
    fn default() -> Self {
        Self {
            idle_timeout_ms: 0,
            max_udp_payload: 65527,
            max_data: 0,
            max_stream_data_bidi_local: 0,
            max_stream_data_bidi_remote: 0,
            max_stream_data_uni: 0,
            max_streams_bidi: 0,
            max_streams_uni: 0,
            ack_delay_exponent: 3,
            max_ack_delay_ms: 25,
            id_limit: 2,
            migration_disabled: false,
            homing: false,
            homing_revision: 0,
            urgent: false,
            head_start: 0,
            extra_idle_ms: 0,
            slow_rtt_ms: 0,
            initial_source_id: None,
            original_destination_id: None,
            retry_source_id: None,
            reset_token: None,
        }
    }
}

impl Parameters {
    pub fn parse(bytes: &[u8], from_server: bool) -> Result<Self, TransportError> {
        Self::parse_fields(Reader(bytes), from_server)
            .filter(Self::is_in_range)
            .ok_or_else(|| {
                ErrorCode::TRANSPORT_PARAMETER_ERROR.because("invalid transport parameters")
            })
    }

    pub fn encode(mut self) -> Vec<u8> {
        let mut buffer = [0; 320];
        let mut out = Writer::new(&mut buffer);
        for ((id, value), (_, default)) in
            self.integers().into_iter().zip(Self::default().integers())
        {
            if value != default {
                out.try_varints(&[id, varint_len(*value) as u64, *value]);
            }
        }
        let flag = |set: bool| set.then_some([].as_slice());
        for (id, value) in [
            (
                ORIGINAL_DESTINATION_ID,
                self.original_destination_id.as_deref(),
            ),
            (INITIAL_SOURCE_ID, self.initial_source_id.as_deref()),
            (RETRY_SOURCE_ID, self.retry_source_id.as_deref()),
            (
                RESET_TOKEN,
                self.reset_token.as_ref().map(|token| token.as_slice()),
            ),
            (DISABLE_ACTIVE_MIGRATION, flag(self.migration_disabled)),
            (HOMING, flag(self.homing)),
            (URGENT, flag(self.urgent)),
        ] {
            if let Some(value) = value {
                out.varint(id);
                out.prefixed(value);
            }
        }
        let len = out.len();
        buffer[..len].to_vec()
    }

    fn integers(&mut self) -> [(u64, &mut u64); 15] {
        [
            (0x01, &mut self.idle_timeout_ms),
            (0x03, &mut self.max_udp_payload),
            (0x04, &mut self.max_data),
            (0x05, &mut self.max_stream_data_bidi_local),
            (0x06, &mut self.max_stream_data_bidi_remote),
            (0x07, &mut self.max_stream_data_uni),
            (0x08, &mut self.max_streams_bidi),
            (0x09, &mut self.max_streams_uni),
            (0x0a, &mut self.ack_delay_exponent),
            (0x0b, &mut self.max_ack_delay_ms),
            (0x0e, &mut self.id_limit),
            (HOMING_REVISION, &mut self.homing_revision),
            (HEAD_START, &mut self.head_start),
            (EXTRA_IDLE, &mut self.extra_idle_ms),
            (SLOW_RTT, &mut self.slow_rtt_ms),
        ]
    }

    fn parse_fields(mut reader: Reader<'_>, from_server: bool) -> Option<Self> {
        let mut parameters = Self::default();
        let mut seen = 0u32;
        while !reader.is_empty() {
            let (id, value) = (reader.varint()?, reader.prefixed()?);
            if id <= RETRY_SOURCE_ID {
                if seen & 1 << id != 0 {
                    return None;
                }
                seen |= 1 << id;
            }
            match id {
                ORIGINAL_DESTINATION_ID | RETRY_SOURCE_ID | RESET_TOKEN | PREFERRED_ADDRESS
                    if !from_server =>
                {
                    return None;
                }
                ORIGINAL_DESTINATION_ID => {
                    parameters.original_destination_id = Some(ConnectionId::new(value)?);
                }
                INITIAL_SOURCE_ID => parameters.initial_source_id = Some(ConnectionId::new(value)?),
                RETRY_SOURCE_ID => parameters.retry_source_id = Some(ConnectionId::new(value)?),
                RESET_TOKEN => parameters.reset_token = Some(value.try_into().ok()?),
                DISABLE_ACTIVE_MIGRATION => {
                    parameters.migration_disabled = value.is_empty().then_some(true)?;
                }
                HOMING => parameters.homing = true,
                URGENT => parameters.urgent = true,
                _ => {
                    let known = parameters
                        .integers()
                        .into_iter()
                        .find(|field| field.0 == id);
                    if let Some((_, field)) = known {
                        let mut value = Reader(value);
                        *field = value.varint().filter(|_| value.is_empty())?;
                    }
                }
            }
        }
        Some(parameters)
    }

    fn is_in_range(&self) -> bool {
        self.max_udp_payload >= 1200
            && self.ack_delay_exponent <= 20
            && self.max_ack_delay_ms < 1 << 14
            && self.id_limit >= 2
            && self.max_streams_bidi.max(self.max_streams_uni) <= MAX_STREAM_COUNT
    }
}
