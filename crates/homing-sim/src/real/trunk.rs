//! The trunk on a machine of phones: one thread that carries all its shards' datagrams to and from
//! the edges. Shards that each sent their own bundles would leave them nearly empty.

use std::net::Ipv4Addr;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use homing_udp::{RecvBatch, SendBatch, Socket};
use rustc_hash::FxHashMap;

use super::bundle::{self, Bundle};
use super::clock::{Clock, TICK};
use super::layout::Layout;
use super::link::{self, BATCH};
use super::weather::{Watch, Weather, waiting_since};

/// A shard that is this far behind, or is done, is sent no more.
const MAILBOX_BYTES: usize = 64 << 20;

/// Entries on their way from one thread to another.
#[derive(Default)]
pub struct Mailbox(Mutex<Vec<u8>>);

impl Mailbox {
    /// Takes all of `entries`, and loses them if the box is full.
    pub fn post(&self, entries: &mut Vec<u8>) {
        let mut held = self.0.lock().expect("no holder panics");
        if held.len() < MAILBOX_BYTES {
            held.append(entries);
        }
        entries.clear();
    }

    /// Replaces `entries` with what has been posted.
    pub fn collect(&self, entries: &mut Vec<u8>) {
        entries.clear();
        std::mem::swap(entries, &mut self.0.lock().expect("no holder panics"));
    }
}

pub struct Trunk {
    socket: Socket,
    /// One for each balancer host.
    bundles: Vec<Bundle>,
    up: Arc<Mailbox>,
    /// By shard, its mailbox and the entries that are about to be posted there.
    down: FxHashMap<u16, (Arc<Mailbox>, Vec<u8>)>,
    watch: Watch,
}

impl Trunk {
    /// `None` if `host` plays no phones.
    pub fn open(layout: &Layout, host: Ipv4Addr, mtu: u16) -> anyhow::Result<Option<Self>> {
        let Some(place) = layout.phone_hosts.iter().position(|listed| *listed == host) else {
            return Ok(None);
        };
        let bundle = |host: &Ipv4Addr| Bundle::new(Layout::edge(*host, place), mtu);
        Ok(Some(Self {
            socket: link::bind(layout.trunk(place))?,
            bundles: layout.balancer_hosts.iter().map(bundle).collect(),
            up: Arc::default(),
            down: FxHashMap::default(),
            watch: Watch::new(host),
        }))
    }

    /// The mailboxes that a shard sends to and receives from.
    pub fn join(&mut self, shard: u16) -> (Arc<Mailbox>, Arc<Mailbox>) {
        (
            Arc::clone(&self.up),
            Arc::clone(&self.down.entry(shard).or_default().0),
        )
    }

    /// Carries datagrams until the run stops. Returns how many bundles the kernel dropped, and
    /// the trouble that the others met.
    pub fn run(mut self, clock: &Clock) -> (u64, Weather) {
        let (mut incoming, mut outgoing) = (RecvBatch::new(BATCH), SendBatch::new());
        let (mut entries, mut refused) = (Vec::new(), 0);
        let mut collected = Duration::ZERO;
        while !clock.is_stopped() {
            let before = std::mem::replace(&mut collected, clock.now());
            self.up.collect(&mut entries);
            let now = clock.now();
            let since = waiting_since(before, now);
            for entry in bundle::entries(&entries) {
                let host = usize::from(entry.balancer) % self.bundles.len();
                self.bundles[host].push(since, entry, &mut outgoing);
            }
            for bundle in &mut self.bundles {
                bundle.close_if_due(now, &mut outgoing);
            }
            refused += self.socket.send(&mut outgoing).failed;
            if self.socket.recv(&mut incoming).is_ok() {
                self.deliver(clock.now(), &mut incoming);
            }
            if !incoming.is_full() {
                thread::sleep(TICK / 2);
            }
        }
        let dropped = refused + u64::from(self.socket.kernel_drops().unwrap_or(0));
        (dropped, self.watch.finish())
    }

    fn deliver(&mut self, now: Duration, incoming: &mut RecvBatch) {
        for entry in incoming
            .iter_mut()
            .flat_map(|bundle| bundle::entries(self.watch.time(now, bundle.from, bundle.bytes)))
        {
            if let Some((_, entries)) = self.down.get_mut(&entry.shard) {
                entry.append_to(entries);
            }
        }
        for (mailbox, entries) in self.down.values_mut() {
            mailbox.post(entries);
        }
    }
}
