//! An HTTP/1 answer that overtakes its upload.
//!
//! Many clients stop sending once they have a whole answer, and hyper then no longer ends a body that has
//! trailers. So the end of a successful answer waits for the end of its upload.

use std::pin::Pin;
use std::rc::Rc;
use std::time::Duration;

use hyper::header::{self, HeaderValue};
use hyper::{Response, StatusCode};
use tokio::task::{JoinHandle, yield_now};
use tokio::time::timeout;

use super::client::Client;
use super::link::Link;

/// A client that sends nothing for this long may be waiting for the whole answer.
const STILL: Duration = Duration::from_secs(5);
const LOOK_GAP: Duration = Duration::from_millis(500);

/// What the end of an answer waits for.
pub(super) type Hold = Pin<Box<dyn Future<Output = ()>>>;

/// An upload that is still under way.
pub(super) struct Overtaken {
    pub client: Rc<Client>,
    pub link: Rc<Link>,
    pub task: JoinHandle<()>,
    /// It has no length. If its answer ends first, hyper ends it only as the connection's last request.
    pub is_chunked: bool,
    /// Its client has not been left waiting for a 100.
    pub is_wanted: bool,
}

impl Overtaken {
    /// Fits the answer's head to the wait. An answer with no body ends with its head, so that waits here.
    pub async fn hold<B>(mut self, answer: &mut Response<B>, is_head: bool) -> Option<Hold> {
        let may_wait = self.is_wanted && answer.status().is_success();
        if may_wait {
            // Hyper sends its 100 only if the body is asked for before the answer's head is given.
            yield_now().await;
        }
        if self.task.is_finished() {
            return None;
        }
        if may_wait && !is_head && answer.status() != StatusCode::NO_CONTENT {
            answer.headers_mut().remove(header::CONTENT_LENGTH);
            return Some(Box::pin(async move {
                if !self.ends().await && self.is_chunked {
                    self.client.take_no_more();
                    // Hyper must hear of that before the answer ends.
                    yield_now().await;
                }
            }));
        }
        if !(may_wait && self.ends().await) && self.is_chunked {
            (answer.headers_mut()).insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        None
    }

    /// Waits until the upload ends, or stands still for its client.
    async fn ends(&mut self) -> bool {
        while timeout(LOOK_GAP, &mut self.task).await.is_err() {
            if self.client.now() - self.link.note(|it| it.awaits_body) >= STILL {
                return false;
            }
        }
        true
    }
}
