//! A request's body, which fails unless it ends as the client said that it would.

use h3::error::Code;
use http::StatusCode;

use super::Failure;
use super::frames::{DATA, Frames, HEADERS};
use crate::tab::Tab;
use crate::windows::Window;

const BAD_REQUEST: Failure = Failure::Status(StatusCode::BAD_REQUEST);

pub(super) struct RequestBody<'a> {
    pub frames: &'a mut Frames,
    /// What is left of the content length, if one was given.
    missing: Option<u64>,
    pub has_ended: bool,
    window: Window,
}

impl<'a> RequestBody<'a> {
    pub fn new(frames: &'a mut Frames, length: Option<u64>) -> Self {
        Self {
            frames,
            missing: length,
            has_ended: false,
            window: Window::default(),
        }
    }

    /// The next bytes for the service, which are chunks if no length was given. The last of a length
    /// are held until the stream has ended well, because they make the request complete.
    pub async fn next(&mut self) -> Result<Vec<u8>, Failure> {
        let piece = self.read().await?;
        let Some(missing) = self.missing else {
            return Ok([format!("{:x}\r\n", piece.len()).as_bytes(), &piece, b"\r\n"].concat());
        };
        self.missing = missing.checked_sub(piece.len() as u64);
        if self.missing == Some(0) && !self.has_ended {
            let tab = self.frames.tab().clone();
            tab.while_waiting(piece.capacity(), self.read()).await?;
        }
        match (self.missing, self.has_ended) {
            (Some(0), true) | (Some(1..), false) => Ok(piece),
            _ => Err(BAD_REQUEST),
        }
    }

    /// It is empty only at the end. Trailers are dropped: few services read them, and they could
    /// overrule our headers.
    async fn read(&mut self) -> Result<Vec<u8>, Failure> {
        let mut has_trailers = false;
        while let Some(frame) = self.frames.next(Tab::chunk_bytes).await? {
            match (frame, has_trailers) {
                ((DATA, piece), false) => {
                    self.window.note_read(&self.frames.stream, piece.len());
                    return Ok(piece);
                }
                ((HEADERS, _), false) => has_trailers = true,
                _ => return Err(Failure::Session(Code::H3_FRAME_UNEXPECTED)),
            }
        }
        self.has_ended = true;
        Ok(Vec::new())
    }
}
