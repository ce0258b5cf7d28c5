//! P10: at the end of a run, the store holds each photo that a phone has a receipt for.
//!
//! The store holds one photo for a delivery, so of two different ones with receipts, one fails.

use std::time::Duration;

use homing_courier::Name;

use super::{Promise, Results};

/// A test photo that a phone was told is stored.
#[derive(Clone, Debug)]
pub struct Receipt {
    pub driver: Name,
    pub delivery: Name,
    pub size: u64,
}

impl Receipt {
    pub fn key(&self) -> (Name, Name) {
        (self.driver.clone(), self.delivery.clone())
    }
}

impl Results {
    /// `is_whole` says whether the store's photo for that delivery is this one, if it has any.
    pub fn check_receipt(&mut self, at: Duration, receipt: &Receipt, is_whole: Option<bool>) {
        self.check(Promise::P10, at, is_whole == Some(true), || {
            let Receipt {
                driver, delivery, ..
            } = receipt;
            let held = is_whole.map_or("no photo", |_| "another photo");
            format!("phone {driver} has a receipt for {delivery}, and the store has {held}")
        });
    }

    /// The store would not say what it holds, so the photo is as good as lost.
    pub fn note_unreadable(&mut self, at: Duration, receipt: &Receipt, error: &str) {
        let (driver, delivery) = receipt.key();
        self.violate(Promise::P10, at, || {
            format!("phone {driver} has a receipt for {delivery}, which cannot be read: {error:?}")
        });
    }
}
