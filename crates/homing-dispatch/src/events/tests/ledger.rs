//! The ledger's real rules, in two parts, behind links that fail.

use std::sync::Arc;
use std::time::Duration;

use homing_ledger::{Claim, Claimed, Error, LedgerId, Model, Operation, Origin, Part};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::events::photos::Parts;

pub const PARTS: usize = 2;

pub struct Ledger {
    pub rng: fastrand::Rng,
    pub parts: [Model; PARTS],
    pub is_cut: [bool; super::BACKENDS],
    /// The share of requests that are lost, and of answers.
    pub loss: f64,
    /// The longest that a request or an answer is held up.
    pub delay: Duration,
}

/// One backend's way to the ledger.
pub struct Link(pub Arc<Mutex<Ledger>>, pub usize);

impl Ledger {
    pub fn new(rng: fastrand::Rng) -> Self {
        Self {
            rng,
            parts: [(); PARTS].map(|()| Model::open(LedgerId([1; 16]), "label")),
            is_cut: Default::default(),
            loss: 0.0,
            delay: Duration::from_millis(2),
        }
    }

    pub fn give_receipt(&mut self, driver: &str, delivery: u64, backend: u64) {
        let claim = Claim {
            driver: driver.into(),
            item: delivery.to_string().into(),
            key: format!("{driver}/{delivery}"),
            label: "label".into(),
            token_expiry_s: u64::MAX,
            origin: Origin {
                backend,
                note: b"session".into(),
            },
            ..Claim::default()
        };
        let part = &mut self.parts[Part::of_driver(driver, PARTS).index];
        assert!(matches!(part.run(0, &claim), Claimed::New(_)));
    }
}

impl Link {
    async fn cross(&self) -> Result<(), Error> {
        let (delay, is_lost) = {
            let ledger = &mut *self.0.lock();
            let is_lost = ledger.is_cut[self.1] || ledger.rng.f64() < ledger.loss;
            (ledger.delay.mul_f64(ledger.rng.f64()), is_lost)
        };
        sleep(delay + Duration::from_secs(is_lost.into())).await;
        match is_lost {
            true => Err(Error::Unknown("no answer".into())),
            false => Ok(()),
        }
    }
}

impl Parts for Link {
    fn parts(&self) -> usize {
        PARTS
    }

    async fn run_on<T: Operation<Output: Send> + Sync>(
        &self,
        part: usize,
        operation: &T,
    ) -> Result<T::Output, Error> {
        self.cross().await?;
        let output = self.0.lock().parts[part].run(0, operation);
        self.cross().await.map(|()| output)
    }
}
