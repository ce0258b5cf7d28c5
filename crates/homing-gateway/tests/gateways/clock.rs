//! A runtime whose time moves only when the test says so.

use std::sync::mpsc;
use std::time::Duration;

use tokio::runtime::{Builder, Handle};

pub struct StillClock {
    pub runtime: Handle,
    _running: mpsc::Sender<()>,
}

impl StillClock {
    pub fn start() -> Self {
        let mut builder = Builder::new_current_thread();
        let runtime = builder.enable_all().start_paused(true).build().unwrap();
        let (running, ended) = mpsc::channel();
        // While a blocking task runs, an idle runtime does not skip to its next timer.
        let blocking = runtime.spawn_blocking(move || ended.recv());
        let handle = runtime.handle().clone();
        std::thread::spawn(move || runtime.block_on(blocking));
        Self {
            runtime: handle,
            _running: running,
        }
    }

    pub async fn advance(&self, by: Duration) {
        self.runtime.spawn(tokio::time::advance(by)).await.unwrap();
    }
}
