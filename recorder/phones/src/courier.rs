//! Phones on the courier's client: they ping, read updates, and upload, queue or race photos.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use homing_courier::{ClientOptions, CourierClient, TokenSource, Updates};
use tokio::spawn;
use tokio::sync::watch;

use crate::{Phone, QUIET, RUN, about, log, now, sha, sleep};

pub fn photo(seed: u64, size: usize) -> Vec<u8> {
    let mut bytes = vec![0; size];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes
}

impl Phone {
    /// The `homing-courier` library, with its pings and updates under way.
    pub fn courier(self) -> CourierClient {
        let life = if self.id % 5 == 1 { 30 } else { 100_000 };
        let options = ClientOptions {
            token: None,
            token_source: Some(TokenSource::new(
                move || async move { Some(self.token(life)) },
            )),
            folder: (self.world.kind == "queue").then(|| self.world.disk.join(self.driver())),
        };
        let (courier, updates) = CourierClient::for_driver(
            self.roaming(watch::Sender::new(())),
            self.driver().parse().unwrap(),
            options,
        )
        .unwrap();
        spawn(self.read(updates));
        let pinging = courier.clone();
        spawn(async move {
            for number in 0.. {
                about(if self.id % 8 == 6 {
                    40.0
                } else if self.id.is_multiple_of(10) {
                    0.1
                } else {
                    1.0
                })
                .await;
                if QUIET.load(Relaxed) {
                    return;
                }
                let (name, courier) = (format!("{}.{}.{number}", self.id, *RUN), pinging.clone());
                log!("ping", "name": name);
                spawn(async move {
                    let outcome = courier.ping_confirmed(name.as_bytes()).await;
                    log!("pinged", "name": name, "outcome": format!("{outcome:?}"));
                });
            }
        });
        courier
    }

    /// Some apps stop reading for a while, and some give up each wait after a moment.
    /// With `$SCREEN` set to `recv` or `peek`, an app with a folder takes updates so, and needs 0.5 s to show each.
    async fn read(self, mut updates: Updates) {
        let screen = std::env::var("SCREEN")
            .ok()
            .filter(|_| self.world.kind == "queue")
            .unwrap_or_default();
        loop {
            let patience = Duration::from_millis(if self.id % 4 == 2 { 20 } else { 1 << 30 });
            let asked = now();
            let take = async {
                if screen == "peek" {
                    updates.peek().await
                } else {
                    updates.recv().await
                }
            };
            let Ok(update) = tokio::time::timeout(patience, take).await else {
                continue;
            };
            let Some(update) = update else {
                return log!("updates_ended", "phone": self.id);
            };
            if !screen.is_empty() {
                sleep(0.5).await;
            }
            let head = String::from_utf8_lossy(update.split(|b| *b == b'\n').next().unwrap());
            let kind = if head.starts_with("topic ") {
                "shown_topic"
            } else {
                "shown"
            };
            log!(kind, "phone": self.id, "driver": self.driver(), "run": *RUN, "head": head, "sha": sha(&update), "asked": asked);
            updates.confirm();
            log!("confirmed", "phone": self.id, "run": *RUN, "head": head);
            if self.id.is_multiple_of(9) && fastrand::u8(..8) == 0 && !QUIET.load(Relaxed) {
                log!("not_reading", "phone": self.id);
                about(7.0).await;
            }
        }
    }

    /// Waits until this phone takes a photo: a few phones take most, and sizes have a long tail.
    async fn next_photo(self, burst: &mut watch::Receiver<()>) -> Vec<u8> {
        loop {
            let size = tokio::select! {
                _ = about(if self.id.is_multiple_of(13) { 1.0 } else { 20.0 }) => (6000.0 / fastrand::f64().max(0.003)) as usize,
                _ = burst.changed(), if self.id.is_multiple_of(3) => { about(0.05).await; 60_000 }
            };
            if !QUIET.load(Relaxed) {
                return photo(
                    fastrand::u64(..),
                    if fastrand::u8(..50) == 0 {
                        fastrand::usize(..3)
                    } else {
                        size
                    },
                );
            }
        }
    }

    async fn upload(self, courier: CourierClient, delivery: String, bytes: Vec<u8>, patience: f64) {
        let ticket = fastrand::u64(..1 << 53);
        log!("upload", "ticket": ticket, "phone": self.id, "run": *RUN, "driver": self.driver(), "delivery": delivery, "sha": sha(&bytes), "size": bytes.len());
        let outcome = tokio::time::timeout(
            Duration::from_secs_f64(patience),
            courier.upload(delivery.parse().unwrap(), bytes),
        )
        .await;
        log!("uploaded", "ticket": ticket, "outcome": outcome.map_or("Cancelled".into(), |it| format!("{it:?}")));
    }

    pub async fn uploader(self) {
        let (courier, mut burst) = (self.courier(), self.world.burst.subscribe());
        for number in 0.. {
            let bytes = self.next_photo(&mut burst).await;
            let delivery = format!(
                "{}{}-{number}",
                ["p", "P", "é/..", ".%2E "][number % 4],
                *RUN
            );
            spawn(self.upload(courier.clone(), delivery, bytes, 1e6));
        }
    }

    /// On each tick, three phones of one driver send one delivery, each with one of two photos of one size.
    /// Some give up and send the other, and some send an old delivery again.
    pub async fn racer(self) {
        let courier = self.courier();
        loop {
            sleep(2.0 - now() % 2.0).await;
            let (tick, courier) = ((now() / 2.0).round() as u64, courier.clone());
            if QUIET.load(Relaxed) {
                continue;
            }
            let tick = tick
                - if fastrand::u8(..6) == 0 {
                    fastrand::u64(1..30)
                } else {
                    0
                };
            let seed = tick * 1_000_003 + u64::from(self.id / 3) * 2;
            let variant = move |which: bool| {
                photo(
                    seed + u64::from(which),
                    [900, 9000, 70_000][(tick % 3) as usize],
                )
            };
            spawn(async move {
                let which = fastrand::bool();
                if fastrand::u8(..5) == 0 {
                    self.upload(
                        courier.clone(),
                        format!("t{tick}"),
                        variant(!which),
                        0.15 * fastrand::f64(),
                    )
                    .await;
                }
                self.upload(courier, format!("t{tick}"), variant(which), 1e6)
                    .await;
            });
        }
    }

    /// Queues its photos in a folder. The recorder kills this app now and then.
    pub async fn queuer(self) {
        let (courier, mut burst) = (self.courier(), self.world.burst.subscribe());
        log!("queued", "phone": self.id, "driver": self.driver(), "deliveries": Vec::from_iter(courier.queued().iter().map(|it| it.as_str().to_owned())));
        let taking = courier.clone();
        spawn(async move {
            loop {
                if let Ok(Ok((delivery, outcome))) =
                    tokio::time::timeout(Duration::from_millis(300), taking.next_outcome()).await
                {
                    log!("outcome", "phone": self.id, "driver": self.driver(), "delivery": delivery.as_str(), "outcome": format!("{outcome:?}"));
                }
            }
        });
        for number in 0.. {
            let (bytes, delivery) = (
                self.next_photo(&mut burst).await,
                format!("q{}-{number}", *RUN),
            );
            log!("enqueue", "phone": self.id, "driver": self.driver(), "delivery": delivery, "sha": sha(&bytes), "size": bytes.len());
            let outcome = courier.enqueue(delivery.parse().unwrap(), bytes).await;
            log!("enqueued", "driver": self.driver(), "delivery": delivery, "outcome": format!("{outcome:?}"));
        }
    }
}
