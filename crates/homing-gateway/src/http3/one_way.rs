//! A client's unidirectional streams (RFC 9114 §6.2). With no pushes and no dynamic table, they change
//! nothing, and are only held to their rules.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use h3::error::Code;
use h3::proto::frame::{Frame, FrameError};
use h3::proto::varint::{BufExt, BufMutExt};
use homing::RecvStream;
use tokio::io::AsyncReadExt;

use super::Failure;
use super::frames::Frames;
use crate::tab::Tab;

const CONTROL: u64 = 0;
const PUSH: u64 = 1;
const ENCODER: u64 = 2;
const DECODER: u64 = 3;

/// The only thing that an encoder may say is that it wants no table.
const NO_TABLE: u8 = 0x20;

/// Ends with the session.
pub(super) async fn serve(tab: &Tab) {
    let seen = Arc::new(AtomicU8::new(0));
    while let Ok(stream) = tab.session().accept_uni().await {
        let (mut frames, seen) = (Frames::new(stream, tab), seen.clone());
        tokio::spawn(async move {
            if let Some(code) = find_fault(&mut frames, &seen).await {
                let reason = "a unidirectional stream breaks HTTP/3's rules";
                frames.stream.session().close(code.value(), reason);
            }
            frames.stream.stop(Code::H3_STREAM_CREATION_ERROR.value());
        });
    }
}

/// `None` for a stream that is ignored. `seen` has a bit for each type that the client has opened.
async fn find_fault(frames: &mut Frames, seen: &AtomicU8) -> Option<Code> {
    let kind = read_type(&mut frames.stream)
        .await
        .filter(|&it| it <= DECODER)?;
    if kind == PUSH || seen.fetch_or(1 << kind, Relaxed) & 1 << kind != 0 {
        return Some(Code::H3_STREAM_CREATION_ERROR);
    }
    if kind == CONTROL {
        return Some(control_fault(frames).await);
    }
    let is_allowed = |byte: &&u8| kind != ENCODER || **byte == NO_TABLE;
    loop {
        match frames
            .stream
            .read_with(|it| it.iter().take_while(is_allowed).count())
            .await
        {
            Ok(Some(0)) => return Some(Code::QPACK_ENCODER_STREAM_ERROR),
            Ok(Some(_)) => {}
            Ok(None) | Err(_) => return Some(Code::H3_CLOSED_CRITICAL_STREAM),
        }
    }
}

async fn read_type(stream: &mut RecvStream) -> Option<u64> {
    let mut start = Vec::new();
    loop {
        start.push(stream.read_u8().await.ok()?);
        if let Ok(kind) = start.as_slice().get_var() {
            return Some(kind);
        }
    }
}

async fn control_fault(frames: &mut Frames) -> Code {
    let (mut has_settings, mut goaway, mut max_push) = (false, u64::MAX, 0);
    loop {
        let (kind, payload) = match frames.next(|_| 1).await {
            Ok(Some(frame)) => frame,
            Err(Failure::Status(_)) => return Code::H3_EXCESSIVE_LOAD,
            Ok(None) | Err(_) => return Code::H3_CLOSED_CRITICAL_STREAM,
        };
        let mut frame = Vec::new();
        frame.write_var(kind);
        frame.write_var(payload.len() as u64);
        frame.extend(&payload);
        let id = payload.as_slice().get_var().unwrap_or(0);
        match (Frame::decode(&mut frame.as_slice()), has_settings) {
            (Ok(Frame::Settings(_)), false) => has_settings = true,
            (Err(FrameError::Settings(_)), false) => return Code::H3_SETTINGS_ERROR,
            (_, false) => return Code::H3_MISSING_SETTINGS,
            (Ok(Frame::Goaway(_)), _) if id <= goaway => goaway = id,
            (Ok(Frame::MaxPushId(_)), _) if id >= max_push => max_push = id,
            (Ok(Frame::Goaway(_) | Frame::MaxPushId(_) | Frame::CancelPush(_)), _) => {
                return Code::H3_ID_ERROR;
            }
            (Ok(_) | Err(FrameError::UnsupportedFrame(_)), _) => return Code::H3_FRAME_UNEXPECTED,
            (Err(_), _) => return Code::H3_FRAME_ERROR,
        }
    }
}
