//! qlog's events for packets. They hold no stream data.

use homing_quic::frame::{Frame, Frames};
use homing_quic::{Dir, Direction, Plaintext, Route, Space};
use serde_json::{Value, json};

pub(super) fn event(direction: Direction, route: Route, packet: Plaintext<'_>) -> super::Event {
    let name = match direction {
        Direction::Sent => "transport:packet_sent",
        Direction::Received => "transport:packet_received",
    };
    let packet_type = match packet.space {
        Space::Initial => "initial",
        Space::Handshake => "handshake",
        Space::Data => "1RTT",
    };
    let mut rest = Frames::new(packet.payload);
    let frames = std::iter::from_fn(|| {
        let (before, frame) = (rest.unread_bytes(), rest.next()?.ok()?);
        Some(describe(frame, before - rest.unread_bytes()))
    });
    let data = json!({
        "header": {"packet_type": packet_type, "packet_number": packet.number},
        "raw": {"payload_length": packet.payload.len()},
        "peer": route.peer().to_string(),
        "frames": Vec::from_iter(frames),
    });
    (name, data)
}

fn describe(frame: Frame<'_>, length: usize) -> Value {
    let kind = |dir| match dir {
        Dir::Bidi => "bidirectional",
        Dir::Uni => "unidirectional",
    };
    let (frame_type, mut fields) = match frame {
        Frame::Padding => ("padding", json!({"payload_length": length})),
        Frame::Ping => ("ping", json!({})),
        Frame::Ack(ack) => {
            let ranges: Vec<_> = ack.ranges().map(|it| [*it.start(), *it.end()]).collect();
            ("ack", json!({"acked_ranges": ranges}))
        }
        Frame::ResetStream {
            id,
            code,
            final_size,
        } => (
            "reset_stream",
            json!({"stream_id": id.0, "error_code": code, "final_size": final_size}),
        ),
        Frame::StopSending { id, code } => (
            "stop_sending",
            json!({"stream_id": id.0, "error_code": code}),
        ),
        Frame::Crypto { offset, data } => {
            ("crypto", json!({"offset": offset, "length": data.len()}))
        }
        Frame::NewToken(_) => ("new_token", json!({"token": {}})),
        Frame::Stream {
            id,
            offset,
            data,
            fin,
        } => (
            "stream",
            json!({"stream_id": id.0, "offset": offset, "length": data.len(), "fin": fin}),
        ),
        Frame::MaxData(limit) => ("max_data", json!({"maximum": limit})),
        Frame::MaxStreamData { id, limit } => (
            "max_stream_data",
            json!({"stream_id": id.0, "maximum": limit}),
        ),
        Frame::MaxStreams { dir, limit } => (
            "max_streams",
            json!({"stream_type": kind(dir), "maximum": limit}),
        ),
        Frame::DataBlocked(limit) => ("data_blocked", json!({"limit": limit})),
        Frame::StreamDataBlocked { id, limit } => (
            "stream_data_blocked",
            json!({"stream_id": id.0, "limit": limit}),
        ),
        Frame::StreamsBlocked { dir, limit } => (
            "streams_blocked",
            json!({"stream_type": kind(dir), "limit": limit}),
        ),
        Frame::NewConnectionId {
            sequence,
            retire_prior_to,
            id,
            ..
        } => (
            "new_connection_id",
            json!({
                "sequence_number": sequence,
                "retire_prior_to": retire_prior_to,
                "connection_id": format!("{id:?}"),
            }),
        ),
        Frame::RetireConnectionId(sequence) => {
            ("retire_connection_id", json!({"sequence_number": sequence}))
        }
        Frame::PathChallenge(data) => ("path_challenge", json!({"data": format!("{data:016x}")})),
        Frame::PathResponse(data) => ("path_response", json!({"data": format!("{data:016x}")})),
        Frame::Close {
            application,
            code,
            reason,
        } => (
            "connection_close",
            json!({
                "error_space": if application { "application" } else { "transport" },
                "error_code": code,
                "reason": String::from_utf8_lossy(reason),
            }),
        ),
        Frame::HandshakeDone => ("handshake_done", json!({})),
        other => (
            "unknown",
            json!({"raw_frame_type": 0, "name": format!("{other:?}")}),
        ),
    };
    fields["frame_type"] = frame_type.into();
    fields
}
