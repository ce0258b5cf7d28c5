//! Tells a client that holds its body back when to send it (RFC 9110 §10.1.1).

use std::sync::Arc;
use std::time::Duration;

use http::{Request, StatusCode, header};
use tokio::sync::Notify;

/// A service that speaks HTTP/1.0 sends no 100, so it has only this long to refuse the request.
const PATIENCE: Duration = Duration::from_secs(1);

pub(super) struct GoAhead(Arc<Notify>);

impl GoAhead {
    /// If the client expects a 100, listens for the service's.
    pub fn if_expected(request: &mut Request<()>) -> Option<Self> {
        let expected = request.headers().get(header::EXPECT)?.as_bytes();
        expected.eq_ignore_ascii_case(b"100-continue").then(|| {
            let given = Arc::new(Notify::new());
            let giver = given.clone();
            hyper::ext::on_informational(request, move |response| {
                if response.status() == StatusCode::CONTINUE {
                    giver.notify_one();
                }
            });
            Self(given)
        })
    }

    pub async fn given(self) {
        _ = tokio::time::timeout(PATIENCE, self.0.notified()).await;
    }
}
