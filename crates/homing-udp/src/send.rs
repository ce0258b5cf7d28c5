//! Sending many datagrams at once, in as few runs as their sizes and destinations allow.

mod piles;

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::{AddAssign, Range};
use std::os::fd::AsRawFd;
use std::{io, ptr};

use libc::{IPPROTO_IP, IPPROTO_IPV6, SOL_UDP, c_int};

use self::piles::Piles;
use crate::Socket;
use crate::routes::is_no_route;
use crate::sys::{self, Control, Name, check, in_addr};

/// What every kernel with GSO accepts in one run.
const MAX_RUN_DATAGRAMS: usize = 64;
const MAX_RUN_BYTES: usize = 65_000;

const OPEN_RUN_BITS: u32 = 12;

/// The longest that UDP carries, and room for a header before it.
const MAX_DATAGRAM: usize = 66_000;

const NO_PART: libc::iovec = libc::iovec {
    iov_base: ptr::null_mut(),
    iov_len: 0,
};

/// Everything about a datagram but its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Envelope {
    pub to: SocketAddr,
    /// Which of this machine's addresses to send from. Only a wildcard socket needs to be told.
    pub from: Option<IpAddr>,
    pub ecn: u8,
}

impl Envelope {
    pub fn to(to: SocketAddr) -> Self {
        Self {
            to,
            from: None,
            ecn: 0,
        }
    }
}

/// What became of a batch. A bundle counts as the datagrams in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sent {
    pub datagrams: u64,
    pub bytes: u64,
    /// Datagrams that the kernel refused: too large, no route, or no room.
    pub failed: u64,
    /// The latest destination that had no route.
    pub unrouted: Option<IpAddr>,
}

impl AddAssign for Sent {
    fn add_assign(&mut self, other: Self) {
        self.datagrams += other.datagrams;
        self.bytes += other.bytes;
        self.failed += other.failed;
        self.unrouted = other.unrouted.or(self.unrouted);
    }
}

/// Datagrams waiting for [`Socket::send`]. Those for one destination leave in the order given.
/// The batch grows as needed, so the caller bounds it by sending.
pub struct SendBatch {
    room: Room,
    bytes: Vec<u8>,
    used: usize,
    datagrams: Vec<Queued>,
    runs: Vec<Run>,
    /// By a hash of the destination, the last run and pile begun. A collision only costs a shorter run.
    open: Box<[Open]>,
    /// The places in `open` that are in use.
    opened: Vec<u16>,
    piles: Piles,
    parts: Vec<libc::iovec>,
    headers: Vec<(Name, Control)>,
    messages: Vec<libc::mmsghdr>,
}

/// How much a batch holds before it [is full](SendBatch::is_full).
#[derive(Clone, Copy, Debug)]
pub struct Room {
    pub bytes: usize,
    pub datagrams: usize,
    /// Datagrams for one destination share a run, if they are of one length.
    pub runs: usize,
}

#[derive(Clone, Copy, PartialEq)]
struct Open {
    run: u32,
    pile: u32,
}

const UNOPENED: Open = Open {
    run: u32::MAX,
    pile: u32::MAX,
};

#[derive(Clone)]
struct Queued {
    bytes: Range<usize>,
    /// How many datagrams it counts as.
    holds: u32,
    /// The next datagram in the same run.
    next: u32,
}

/// Datagrams of one length, but for a shorter last one.
#[derive(Clone, Copy)]
struct Run {
    envelope: Envelope,
    first: usize,
    last: usize,
    count: usize,
    segment_len: usize,
    total_len: usize,
}

// SAFETY: the raw pointers are followed only within `Socket::send`, which first sets them.
unsafe impl Send for SendBatch {}

impl Default for SendBatch {
    fn default() -> Self {
        Self {
            room: Room {
                bytes: usize::MAX,
                datagrams: usize::MAX,
                runs: usize::MAX,
            },
            bytes: Vec::new(),
            used: 0,
            datagrams: Vec::new(),
            runs: Vec::new(),
            open: vec![UNOPENED; 1 << OPEN_RUN_BITS].into(),
            opened: Vec::new(),
            piles: Piles::default(),
            parts: Vec::new(),
            headers: Vec::new(),
            messages: Vec::new(),
        }
    }
}

impl SendBatch {
    pub fn new() -> Self {
        Self::default()
    }

    /// A batch that takes all its memory now, and no more if it is sent whenever it
    /// [is full](Self::is_full).
    pub fn with_room(room: Room) -> Self {
        let nowhere = Envelope::to((Ipv4Addr::UNSPECIFIED, 0).into());
        let (mut name, queued) = (
            Name::EMPTY,
            Queued {
                bytes: 0..1,
                holds: 1,
                next: 0,
            },
        );
        Self {
            room,
            bytes: vec![1; room.bytes + MAX_DATAGRAM],
            datagrams: resident(queued, room.datagrams),
            runs: resident(Run::single(nowhere, 0, 0), room.runs),
            piles: Piles::with_room(room.datagrams, room.runs),
            parts: resident(NO_PART, room.datagrams),
            headers: vec![(Name::EMPTY, Control::EMPTY); room.runs],
            messages: resident(sys::message(&mut name, &mut [], &mut []), room.runs),
            ..Self::default()
        }
    }

    /// Whether one more datagram might not fit in its [`Room`].
    #[inline]
    pub fn is_full(&self) -> bool {
        let (bytes, datagrams, runs) = self.piles.needs();
        self.used + bytes > self.room.bytes
            || self.datagrams.len() + datagrams >= self.room.datagrams
            || self.runs.len() + runs >= self.room.runs
    }

    /// How many datagrams are waiting, but for those that may yet be bundled.
    pub fn len(&self) -> usize {
        self.datagrams.len()
    }

    pub fn is_empty(&self) -> bool {
        self.datagrams.is_empty() && self.used == 0
    }

    /// About how many destinations it has. Each costs a trip through the kernel, whatever it gets.
    pub fn destinations(&self) -> usize {
        self.opened.len()
    }

    /// Where to note the run or the pile that is begun for `to`.
    #[inline]
    fn open(&mut self, to: SocketAddr) -> &mut Open {
        let open = &mut self.open[bucket(to)];
        if *open == UNOPENED {
            self.opened.push(bucket(to) as u16);
        }
        open
    }

    /// Queues a datagram made of `parts`.
    #[inline]
    pub fn push(&mut self, envelope: Envelope, parts: &[&[u8]]) {
        let len = parts.iter().map(|part| part.len()).sum();
        let mut space = self.space(len);
        for part in parts {
            space
                .split_off_mut(..part.len())
                .expect("the space is as long as the parts")
                .copy_from_slice(part);
        }
        self.commit(envelope, len);
    }

    /// Room to write the next datagram in, holding stale bytes. [`commit`](Self::commit) queues it.
    #[inline]
    pub fn space(&mut self, max_len: usize) -> &mut [u8] {
        let end = self.used + max_len;
        if self.bytes.len() < end {
            self.bytes.resize(end, 0);
        }
        &mut self.bytes[self.used..end]
    }

    /// Queues the first `len` bytes of the last [`space`](Self::space).
    ///
    /// # Panics
    /// If that space was shorter.
    #[inline]
    pub fn commit(&mut self, envelope: Envelope, len: usize) {
        assert!(
            self.used + len <= self.bytes.len(),
            "committed more than the space asked for"
        );
        self.used += len;
        self.queue(envelope, self.used - len..self.used, 1);
    }

    #[inline]
    fn queue(&mut self, envelope: Envelope, bytes: Range<usize>, holds: usize) {
        let (index, len) = (self.datagrams.len(), bytes.len());
        self.datagrams.push(Queued {
            bytes,
            holds: holds as u32,
            next: index as u32,
        });
        let open = self.open[bucket(envelope.to)].run;
        match self.runs.get_mut(open as usize) {
            Some(run) if run.envelope == envelope && run.has_room_for(len) => {
                self.datagrams[run.last].next = index as u32;
                run.last = index;
                run.count += 1;
                run.total_len += len;
            }
            _ => {
                self.open(envelope.to).run = self.runs.len() as u32;
                self.runs.push(Run::single(envelope, index, len));
            }
        }
    }

    /// Points one message at each run from `first_run` on.
    fn build_messages(&mut self, first_run: usize) {
        let runs = &self.runs[first_run..];
        if self.headers.len() < runs.len() {
            self.headers
                .resize(runs.len(), (Name::EMPTY, Control::EMPTY));
        }
        self.messages.clear();
        self.parts.clear();
        self.parts.resize(self.datagrams.len(), NO_PART);
        let mut free_parts = &mut self.parts[..];
        for (run, (name, control)) in runs.iter().zip(&mut self.headers) {
            // Neighbours in memory make one part, which the kernel copies faster.
            let (mut count, mut end) = (0, usize::MAX);
            for (_, bytes) in run.members(&self.datagrams) {
                if bytes.start != end {
                    free_parts[count].iov_base =
                        self.bytes.as_mut_ptr().wrapping_add(bytes.start).cast();
                    count += 1;
                }
                free_parts[count - 1].iov_len += bytes.len();
                end = bytes.end;
            }
            let parts = free_parts
                .split_off_mut(..count)
                .expect("there is a part for each datagram");
            *name = Name::new(run.envelope.to);
            let control_len = run.write_control(control);
            self.messages
                .push(sys::message(name, parts, &mut control.0[..control_len]));
        }
    }

    /// Sends the runs from `first_run` on, and returns those of several datagrams that were refused.
    fn send_runs(&mut self, socket: &Socket, first_run: usize, sent: &mut Sent) -> Vec<Run> {
        self.build_messages(first_run);
        let runs = &self.runs[first_run..];
        let (mut done, mut retried, mut refused) = (0, 0, Vec::new());
        while done < runs.len() {
            let rest = &mut self.messages[done..];
            // SAFETY: `build_messages` pointed each message at buffers that have not moved since.
            match check(unsafe {
                libc::sendmmsg(socket.as_raw_fd(), rest.as_mut_ptr(), rest.len() as _, 0)
            } as isize)
            {
                Ok(count) => {
                    for run in &runs[done..done + count] {
                        sent.datagrams += run.holds(&self.datagrams);
                        sent.bytes += run.total_len as u64;
                    }
                    done += count;
                }
                Err(error) if retried < retries_for(&error) => {
                    retried += 1;
                    continue;
                }
                Err(error) => {
                    match runs[done] {
                        run if run.count > 1 && error.kind() != io::ErrorKind::WouldBlock => {
                            refused.push(run)
                        }
                        run => {
                            sent.failed += run.holds(&self.datagrams);
                            if is_no_route(&error) {
                                sent.unrouted = Some(run.envelope.to.ip());
                            }
                        }
                    }
                    done += 1;
                }
            }
            retried = 0;
        }
        refused
    }
}

impl Socket {
    /// Sends and empties the batch. It never waits: what the kernel refuses is lost, as it might
    /// be anywhere on the path.
    pub fn send(&self, batch: &mut SendBatch) -> Sent {
        let mut sent = Sent::default();
        batch.pack_all();
        let refused = batch.send_runs(self, 0, &mut sent);
        if !refused.is_empty() {
            // A size probe must not take the datagram after it down too, and some devices take no runs.
            let first_single = batch.runs.len();
            for run in refused {
                let singles = run
                    .members(&batch.datagrams)
                    .map(|(index, bytes)| Run::single(run.envelope, index, bytes.len()));
                batch.runs.extend(singles);
            }
            batch.send_runs(self, first_single, &mut sent);
        }
        batch.used = 0;
        batch.datagrams.clear();
        batch.runs.clear();
        for place in batch.opened.drain(..) {
            batch.open[usize::from(place)] = UNOPENED;
        }
        sent
    }
}

impl Run {
    fn single(envelope: Envelope, index: usize, len: usize) -> Self {
        Self {
            envelope,
            first: index,
            last: index,
            count: 1,
            segment_len: len,
            total_len: len,
        }
    }

    fn has_room_for(&self, len: usize) -> bool {
        (1..=self.segment_len).contains(&len)
            && self.total_len == self.count * self.segment_len
            && self.count < MAX_RUN_DATAGRAMS
            && self.total_len + len <= MAX_RUN_BYTES
    }

    fn members<'a>(
        &self,
        datagrams: &'a [Queued],
    ) -> impl Iterator<Item = (usize, Range<usize>)> + use<'a> {
        std::iter::successors(Some(self.first), |index| {
            Some(datagrams[*index].next as usize)
        })
        .take(self.count)
        .map(|index| (index, datagrams[index].bytes.clone()))
    }

    fn holds(&self, datagrams: &[Queued]) -> u64 {
        let each = self.members(datagrams).map(|(it, _)| datagrams[it].holds);
        each.sum::<u32>().into()
    }

    fn write_control(&self, control: &mut Control) -> usize {
        let Envelope { to, from, ecn } = self.envelope;
        let mut len = 0;
        if self.count > 1 {
            len = control.put(len, SOL_UDP, libc::UDP_SEGMENT, self.segment_len as u16);
        }
        if ecn != 0 {
            let (level, kind) = if to.is_ipv4() {
                (IPPROTO_IP, libc::IP_TOS)
            } else {
                (IPPROTO_IPV6, libc::IPV6_TCLASS)
            };
            len = control.put(len, level, kind, c_int::from(ecn));
        }
        match from {
            Some(IpAddr::V4(ip)) => {
                let info = libc::in_pktinfo {
                    ipi_ifindex: 0,
                    ipi_spec_dst: in_addr(ip),
                    ipi_addr: in_addr(Ipv4Addr::UNSPECIFIED),
                };
                control.put(len, IPPROTO_IP, libc::IP_PKTINFO, info)
            }
            Some(IpAddr::V6(ip)) => {
                let info = libc::in6_pktinfo {
                    ipi6_ifindex: 0,
                    ipi6_addr: libc::in6_addr {
                        s6_addr: ip.octets(),
                    },
                };
                control.put(len, IPPROTO_IPV6, libc::IPV6_PKTINFO, info)
            }
            None => len,
        }
    }
}

/// An ICMP error about an earlier datagram fails the next send, whatever that one's destination.
fn retries_for(error: &io::Error) -> u32 {
    match error.raw_os_error() {
        // A send never earns this one itself, but other threads may keep earning it.
        Some(libc::ECONNREFUSED) => 8,
        Some(libc::EAGAIN) => 0,
        _ => 1,
    }
}

/// An empty vector whose memory has been written to.
fn resident<T: Clone>(filler: T, capacity: usize) -> Vec<T> {
    let mut items = std::hint::black_box(vec![filler; capacity]);
    items.clear();
    items
}

fn bucket(to: SocketAddr) -> usize {
    let ip = match to.ip() {
        IpAddr::V4(v4) => u64::from(v4.to_bits()),
        IpAddr::V6(v6) => v6.to_bits() as u64,
    };
    ((ip << 16 | u64::from(to.port())).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - OPEN_RUN_BITS))
        as usize
}
