//! A worker that has stopped, in a process that has yet to exit.

use std::future::poll_fn;
use std::io;
use std::task::Poll;

use super::backend::Backend;
use super::engine::Engine;
use super::intake::Intake;
use super::sockets::Sockets;
use crate::hub::Hub;

/// Answers operators on the worker's port, and nobody else. It returns only if it cannot begin.
pub(super) fn answer_operators(hub: &Hub<Backend>, mut sockets: Sockets) -> io::Result<()> {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_io().build()?.block_on(async {
        let mut intake = Intake::new(sockets.main())?;
        loop {
            take_turn(hub, &mut intake, &mut sockets);
            sockets.flush();
            if !(intake.is_mid_batch() || intake.is_readable()) {
                poll_fn(|cx| {
                    let mut state = hub.state.lock();
                    state.driver = Some(cx.waker().clone());
                    match state.dirty {
                        true => Poll::Ready(()),
                        false => intake.poll_readable(cx),
                    }
                })
                .await;
            }
        }
    })
}

fn take_turn(hub: &Hub<Backend>, intake: &mut Intake, sockets: &mut Sockets) {
    let (turn, ..) = intake.turn();
    let mut state = hub.state.lock();
    state.dirty = false;
    if let Engine::Member(worker) = &mut state.core.engine {
        for (passage, datagram) in turn.into_iter_mut() {
            worker.receive_when_stopped(hub.clock.now(), passage.from, datagram);
        }
    }
    state.core.engine.transmit_to_fleet(sockets);
}
