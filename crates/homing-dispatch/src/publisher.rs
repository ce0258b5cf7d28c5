//! Writes to NATS: letters at once, and who is online.

use std::sync::Arc;

use homing_courier::Courier;
use serde_json::json;
use tokio::sync::mpsc;

use crate::agent::PAGE;
use crate::events::session;
use crate::nats::Outgoing;
use crate::service::Shared;

pub async fn letters(shared: Arc<Shared>) {
    loop {
        let letter = shared.outbox.take().await;
        let mut message = Outgoing::new(&letter.subject, &letter.payload);
        message.reply = letter.reply.as_deref();
        shared.client.publish(message).await;
    }
}

/// A request for who is online: its reply subject, and how many backends should answer.
pub type OnlineRequest = (String, Option<usize>);

/// Makes each page only when the socket has taken the last, so that none has to be dropped.
pub async fn online(
    shared: Arc<Shared>,
    courier: Courier,
    mut requests: mpsc::Receiver<OnlineRequest>,
) {
    while let Some((reply, backends)) = requests.recv().await {
        let sessions = courier.present();
        let pages = sessions.len().div_ceil(PAGE).max(1);
        for page in 0..pages {
            let sessions = sessions.iter().skip(page * PAGE).take(PAGE);
            let sessions = sessions.map(
                |(driver, visit)| json!({"driver": driver.as_str(), "session": session(visit)}),
            );
            let answer = json!({
                "backend": shared.events.backend.to_string(),
                "backends": backends,
                "page": page + 1,
                "pages": pages,
                "sessions": Vec::from_iter(sessions),
            });
            let answer = answer.to_string();
            (shared
                .client
                .publish(Outgoing::new(&reply, answer.as_bytes())))
            .await;
            shared.client.flush().await;
        }
    }
}
