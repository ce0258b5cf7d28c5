//! Holds the batches that have passed their rounds until their step is on a balancer's disk.
//! It runs beside the watch, so a slow disk there delays no check and is not taken for a stalled store.

use std::sync::Arc;

use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

use super::Fleet;
use crate::health::Cause;
use crate::threads::RUNTIME;
use crate::trail::Batch;
use crate::trail::step::Step;

const UNKEPT: &str = "no balancer has written its state: look at the balancers' disks";

pub struct Passed {
    pub batch: Batch,
    /// The note that announced its step, and the steps that its photos must lie beside.
    pub note: Vec<u8>,
    pub steps: Vec<Step>,
}

/// It ends when the sender is dropped.
pub fn start(fleet: Arc<impl Fleet>) -> UnboundedSender<Passed> {
    let (sender, mut queue) = unbounded_channel::<Passed>();
    RUNTIME.spawn(async move {
        let mut waiting = Vec::new();
        while queue.recv_many(&mut waiting, usize::MAX).await > 0 {
            // A later step stands for the earlier ones.
            let is_kept = fleet.keep_note(&waiting[waiting.len() - 1].note).await;
            if !is_kept {
                tracing::error!("photos get no receipt, since {UNKEPT}");
            }
            for Passed { batch, steps, .. } in waiting.drain(..) {
                batch.answer(
                    is_kept
                        .then_some(steps)
                        .ok_or(Cause::Failed.because(UNKEPT)),
                );
            }
        }
    });
    sender
}
