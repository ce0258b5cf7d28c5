//! Phones on a slow uplink, which queue several items for each delivery. The recorder kills their app too.

use std::sync::atomic::Ordering::Relaxed;

use homing_courier::{Headers, Item, ItemId, Name};
use tokio::spawn;

use crate::courier::photo;
use crate::{Phone, QUIET, RUN, about, log, sha, sleep};

fn name(id: &ItemId) -> &str {
    id.name.as_ref().map_or("", Name::as_str)
}

impl Phone {
    pub async fn item_queuer(self) {
        let courier = self.courier();
        let (taking, progress) = (courier.clone(), courier.progress());
        spawn(async move {
            while let Ok((id, outcome)) = taking.peek_item_outcome().await {
                log!("outcome", "phone": self.id, "driver": self.driver(), "delivery": id.delivery.as_str(), "name": name(&id), "outcome": format!("{outcome:?}"));
                taking.confirm_outcome().unwrap();
            }
        });
        spawn(async move {
            loop {
                for it in progress.borrow().iter() {
                    log!("progress", "driver": self.driver(), "delivery": it.id.delivery.as_str(), "name": name(&it.id), "sent": it.sent);
                }
                sleep(0.25).await;
            }
        });
        for number in 0.. {
            let delivery: Name = format!("i{}-{number}", *RUN).parse().unwrap();
            for (item_name, size) in [
                ("", 900_000),
                ("status", fastrand::usize(..4097)),
                ("é/..", 20_000),
                ("note", 40),
            ] {
                about(2.5).await;
                if QUIET.load(Relaxed) {
                    continue;
                }
                let id = ItemId {
                    delivery: delivery.clone(),
                    name: item_name.parse().ok(),
                };
                let headers = Headers::new([
                    ("content-type", "image/jpeg"),
                    ("\"\r\n", delivery.as_str()),
                ])
                .unwrap();
                let item = Item {
                    headers,
                    ..Item::new(id, photo(fastrand::u64(..), size))
                };
                log!("enqueue", "phone": self.id, "driver": self.driver(), "delivery": delivery.as_str(), "name": item_name, "headers": item.headers.as_map(), "sha": sha(&item.body), "size": size);
                let outcome = courier.enqueue_item(item).await;
                log!("enqueued", "driver": self.driver(), "delivery": delivery.as_str(), "name": item_name, "outcome": format!("{outcome:?}"));
            }
            while courier.queued().len() > 1 {
                sleep(0.5).await;
            }
        }
    }
}
