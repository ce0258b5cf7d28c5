//! Times three ways to receive datagrams: `recvmmsg`, which Homing uses, io_uring and AF_XDP.
//!
//! It needs root, and runs over a veth pair between two network namespaces of its own. The kernel
//! does part of a datagram's delivery in the sender's thread, so the table gives both threads' CPU.
//! `docs/results.md` has the figures, and `journal/fewer-cores.md` what follows from them.

mod uring;
mod xsk;

use std::process::Command;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use homing_udp::{Envelope, Options, RecvBatch, SendBatch, Socket};
use rustix::time::{ClockId, clock_gettime};

const SERVER: ([u8; 4], u16) = ([192, 0, 2, 1], 4433);
const DATAGRAMS: usize = 200_000;
const ROUNDS: usize = 5;
/// Datagrams sent and not yet read. A veth's queue holds 256.
const WINDOW: usize = 128;
const BURST: usize = 16;
const NAP: Duration = Duration::from_micros(100);

/// A way to receive.
trait Receiver {
    /// Shows `take` some of the datagrams that have come, without waiting for any.
    fn receive(&mut self, take: &mut dyn FnMut(&[u8])) -> Result<()>;
}

impl Receiver for (Socket, RecvBatch) {
    fn receive(&mut self, take: &mut dyn FnMut(&[u8])) -> Result<()> {
        if self.0.recv(&mut self.1).is_ok() {
            self.1.iter_mut().for_each(|datagram| take(datagram.bytes));
        }
        Ok(())
    }
}

type Open = fn(Socket) -> Result<Box<dyn Receiver>>;

const WAYS: [(&str, Open); 3] = [
    ("recvmmsg", |it| Ok(Box::new((it, RecvBatch::new(64))))),
    ("io_uring", |it| Ok(Box::new(uring::Uring::new(it)?))),
    ("AF_XDP", |_| Ok(Box::new(xsk::Xsk::new(c"server")?))),
];

#[derive(Clone, Copy)]
struct Load {
    len: usize,
    /// Whether a burst is sent as one GSO run.
    joined: bool,
}

fn main() -> Result<()> {
    let sender = connect_namespaces()?;
    println!("ns of CPU a datagram, as the median (range) of {ROUNDS} rounds in turn\n");
    println!("| Datagrams | Way | Receiver | Receiver and sender |\n|---|---|---|---|");
    for (len, joined) in [(100, false), (1400, false), (1400, true)] {
        let mut costs = WAYS.map(|_| Vec::new());
        for _ in 0..ROUNDS {
            for ((_, open), costs) in WAYS.iter().zip(&mut costs) {
                costs.push(measure(&sender, *open, Load { len, joined })?);
                // The kernel frees a ring's socket, and so its port, in the background.
                thread::sleep(Duration::from_millis(200));
            }
        }
        for ((way, _), costs) in WAYS.iter().zip(&costs) {
            let [receiver, both] = [0, 1].map(|n| spread(costs.iter().map(|it| it[n]).collect()));
            let runs = if joined { ", in runs of 16" } else { "" };
            println!("| {len} bytes{runs} | {way} | {receiver} | {both} |");
        }
    }
    Ok(())
}

/// Moves this thread to the server's namespace, and returns a socket in the other.
fn connect_namespaces() -> Result<Socket> {
    enter_new_namespace()?;
    let far_end = thread::spawn(|| {
        enter_new_namespace()?;
        let (server, mac) = (std::process::id(), "02:00:00:00:00:01");
        ip(&format!(
            "link add sender up type veth peer name server address {mac} netns {server}"
        ))?;
        ip("address add 192.0.2.2/24 dev sender")?;
        ip(&format!("neighbour add 192.0.2.1 lladdr {mac} dev sender"))?;
        Socket::bind(([192, 0, 2, 2], 0).into(), Options::default()).context("binding")
    });
    let socket = far_end.join().expect("it does not panic")?;
    ip("address add 192.0.2.1/24 dev server")?;
    ip("link set server up")?;
    thread::sleep(Duration::from_secs(1));
    Ok(socket)
}

fn enter_new_namespace() -> Result<()> {
    // SAFETY: a new network namespace changes no memory or descriptor.
    let entered = unsafe { libc::unshare(libc::CLONE_NEWNET) } == 0;
    ensure!(entered, "a network namespace needs root");
    Ok(())
}

fn ip(arguments: &str) -> Result<()> {
    let status = Command::new("ip").args(arguments.split(' ')).status()?;
    ensure!(status.success(), "ip {arguments} failed");
    Ok(())
}

/// Nanoseconds a datagram: the receiver's, and both threads'.
fn measure(sender: &Socket, open: Open, load: Load) -> Result<[u128; 2]> {
    let mut receiver = open(Socket::bind(SERVER.into(), Options::default())?)?;
    let datagram: Vec<u8> = (0..load.len).map(|at| at as u8).collect();
    let (checksum, read) = (crc32fast::hash(&datagram), AtomicUsize::new(0));
    thread::scope(|scope| {
        let sending = scope.spawn(|| send(sender, &datagram, load.joined, &read));
        let (start, before, mut count) = (Instant::now(), thread_cpu(), 0);
        while count < DATAGRAMS && start.elapsed() < Duration::from_secs(20) {
            let had = count;
            let mut take = |bytes: &[u8]| count += usize::from(crc32fast::hash(bytes) == checksum);
            if receiver.receive(&mut take).is_err() {
                break;
            }
            read.store(count, Relaxed);
            if count - had < WINDOW / 2 {
                thread::sleep(NAP);
            }
        }
        let receiving = thread_cpu() - before;
        read.store(DATAGRAMS, Relaxed);
        let both = receiving + sending.join().expect("it does not panic");
        ensure!(count == DATAGRAMS, "only {count} datagrams came whole");
        Ok([receiving, both].map(|cpu| cpu.as_nanos() / DATAGRAMS as u128))
    })
}

/// Returns the CPU that it took.
fn send(socket: &Socket, datagram: &[u8], joined: bool, read: &AtomicUsize) -> Duration {
    let mut batch = SendBatch::new();
    for sent in 1..=DATAGRAMS {
        while sent > read.load(Relaxed) + WINDOW {
            thread::sleep(NAP);
        }
        batch.push(Envelope::to(SERVER.into()), &[datagram]);
        if !joined || sent % BURST == 0 {
            socket.send(&mut batch);
        }
    }
    thread_cpu()
}

fn thread_cpu() -> Duration {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

fn spread(mut values: Vec<u128>) -> String {
    values.sort_unstable();
    let (median, last) = (values[values.len() / 2], values[values.len() - 1]);
    format!("{median} ({}-{last})", values[0])
}

/// Zeroed memory that starts on a page. It is never freed, since the kernel may write to it for a
/// moment after a ring has closed.
fn pages(len: usize) -> *mut u8 {
    let layout = std::alloc::Layout::from_size_align(len, 4096).expect("it is a few megabytes");
    // SAFETY: no caller asks for nothing.
    let start = unsafe { std::alloc::alloc_zeroed(layout) };
    assert!(!start.is_null());
    start
}
