//! Serves web clients by HTTP/1.1 and HTTP/2, as a client of the fleet's HTTP/3 gateway.
//!
//! Each connection gets sessions of its own, whose datagrams go into the tunnel under the client's
//! address, as a phone's do. So a backend judges a request as it would any other, and trusts a bridge
//! for nothing new. See `journal/web-clients-on-tcp.md`.

mod client;
mod early;
mod exchange;
mod heads;
mod link;
mod session;
mod socket;
mod uplink;

use std::cell::{Cell, RefCell};
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;
use std::{cmp, io};

use slab::Slab;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::{LocalSet, spawn_local};

use self::client::{Client, Leaving};
use self::uplink::Uplink;
use crate::places::Place;
use crate::shared::Shared;
use crate::stream::Stream;
use crate::wire::Ending;

const TICK: Duration = Duration::from_millis(100);

/// The limits of web clients.
#[derive(Clone, Copy, Debug, Default)]
pub struct Web {
    /// They count among `max_phones` too.
    pub max_clients: usize,
    /// The bytes that their requests and answers may hold, over all threads.
    pub memory: usize,
    /// How long a client may take over a head, leave its connection idle, or hold up a body.
    pub patience: Duration,
}

/// A connection whose first request was not for a bridge.
pub(crate) struct Visitor {
    pub stream: Stream,
    /// What it has sent so far.
    pub text: Vec<u8>,
    pub address: SocketAddr,
    pub place: Place,
}

/// What one thread's tasks share.
struct Thread {
    shared: Arc<Shared>,
    uplink: Rc<Uplink>,
    clients: RefCell<Slab<Rc<Client>>>,
    /// The last that were set.
    limits: Cell<Web>,
}

/// Ends when its packet thread has. `index` is its place in `ran_at`.
pub(crate) fn run(
    shared: &Arc<Shared>,
    tunnel: homing_udp::Socket,
    mut visitors: UnboundedReceiver<Visitor>,
    index: usize,
) -> io::Result<()> {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    LocalSet::new().block_on(&runtime.enable_all().build()?, async {
        let thread = Rc::new(Thread {
            shared: shared.clone(),
            uplink: Rc::new(Uplink::new(shared.clone(), tunnel)?),
            clients: RefCell::default(),
            limits: Cell::default(),
        });
        let mut carrying = spawn_local(thread.uplink.clone().run());
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                visitor = visitors.recv() => match visitor {
                    Some(visitor) => drop(spawn_local(client::serve(thread.clone(), visitor))),
                    None => return Ok(()),
                },
                _ = ticks.tick() => thread.tick(index),
                failure = &mut carrying => return failure?,
            }
        }
    })
}

impl Thread {
    fn limits(&self) -> Web {
        (self.limits).update(|it| self.shared.admission.load().web.unwrap_or(it));
        self.limits.get()
    }

    fn tick(&self, index: usize) {
        let (now, mut ran_at) = (self.shared.now(), self.shared.ran_at.lock());
        ran_at[index] = now;
        let threads = ran_at.len() / 2;
        drop(ran_at);
        let counts = std::mem::take(&mut *self.uplink.counts());
        self.shared.counts.lock().add(counts);
        // After a reload that turns them off, those that are here leave as in a drain.
        let leaving = match self.shared.view.load().accepts(now) {
            _ if now >= *self.shared.last_call.lock() => Leaving::All,
            true if self.shared.admission.load().web.is_some() => Leaving::No,
            _ => Leaving::Told,
        };
        let (web, clients) = (self.limits(), self.clients.borrow());
        let loads = (clients.iter()).map(|(_, it)| (it.review(now, web.patience, leaving), it));
        let mut loads = Vec::from_iter(loads.filter(|(load, _)| load.bytes > 0));
        let held: usize = loads.iter().map(|(load, _)| load.bytes).sum();
        let Some(mut excess) = held.checked_sub(web.memory / threads) else {
            return;
        };
        loads.sort_by_key(|(load, _)| cmp::Reverse(load.blame()));
        for (load, client) in loads {
            client.end(Ending::Full);
            match excess.checked_sub(load.bytes) {
                Some(rest) => excess = rest,
                None => break,
            }
        }
    }
}
