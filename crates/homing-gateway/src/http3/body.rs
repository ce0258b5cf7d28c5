//! A request's body, which fails unless it ends as the client said that it would.

use h3::error::Code;
use http::StatusCode;
use tokio::time::{Instant, timeout_at};

use super::Failure;
use super::frames::{DATA, Frames, HEADERS};
use crate::http1::NotHttp;
use crate::smuggling::{Forgeries, SMALL_BODY_BYTES, SMALL_BODY_PATIENCE};
use crate::tab::Tab;

const BAD_REQUEST: Failure = Failure::Status(StatusCode::BAD_REQUEST);

pub(super) struct RequestBody<'a> {
    pub frames: &'a mut Frames,
    /// What is left of the content length, if one was given.
    missing: Option<u64>,
    /// What a look ahead has read, and whether it met the stream's end.
    ahead: Vec<u8>,
    is_short: bool,
    pub has_ended: bool,
    pub forgeries: Forgeries,
}

impl<'a> RequestBody<'a> {
    pub fn new(frames: &'a mut Frames, length: Option<u64>, is_signed: bool) -> Self {
        Self {
            frames,
            missing: length,
            ahead: Vec::new(),
            is_short: false,
            has_ended: false,
            forgeries: Forgeries::new(is_signed),
        }
    }

    /// Shows a small body if all of it comes soon, so that it can be judged before its head is sent.
    pub async fn look_ahead(&mut self) -> Result<&[u8], Failure> {
        let size = self.missing.filter(|&it| it <= SMALL_BODY_BYTES);
        let (size, deadline) = (
            size.unwrap_or(0) as usize,
            Instant::now() + SMALL_BODY_PATIENCE,
        );
        while self.ahead.len() < size
            && !self.has_ended
            && let Ok(piece) = timeout_at(deadline, self.read()).await
        {
            // One byte too many is enough to refuse it.
            self.ahead
                .extend(piece?.into_iter().take(size + 1 - self.ahead.len()));
        }
        self.is_short = std::mem::take(&mut self.has_ended);
        Ok(self.ahead.get(..size).unwrap_or_default())
    }

    /// The next bytes for the service, which are chunks if no length was given. The last of a length
    /// are held until the stream has ended well, because they make the request complete.
    pub async fn next(&mut self) -> Result<Vec<u8>, Failure> {
        let piece = match self.ahead.is_empty() {
            _ if self.is_short => return Err(BAD_REQUEST),
            true => self.read().await?,
            false => std::mem::take(&mut self.ahead),
        };
        self.forgeries.check(&piece).map_err(refused)?;
        let Some(missing) = self.missing else {
            self.forgeries.end_chunk();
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
                ((DATA, piece), false) => return Ok(piece),
                ((HEADERS, _), false) => has_trailers = true,
                _ => return Err(Failure::Session(Code::H3_FRAME_UNEXPECTED)),
            }
        }
        self.forgeries.end().map_err(refused)?;
        self.has_ended = true;
        Ok(Vec::new())
    }
}

fn refused(error: NotHttp) -> Failure {
    tracing::debug!(%error, "refused a request");
    BAD_REQUEST
}
