//! Receiving many datagrams at once.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::{io, ptr};

use libc::{IPPROTO_IP, IPPROTO_IPV6, SOL_UDP};

use crate::Socket;
use crate::bundle::{is_bundle, unbundle};
use crate::sys::{self, Control, Name, check};

/// The longest run, and a little more so that slots do not compete for the same cache sets.
const SLOT_LEN: usize = 65_536 + 1_600;

#[derive(Debug)]
pub struct Datagram<'a> {
    pub from: SocketAddr,
    /// The address that it was sent to, even on a wildcard socket.
    pub to: SocketAddr,
    /// Zero unless [`Options::ecn`](crate::Options::ecn) was set.
    pub ecn: u8,
    pub bytes: &'a mut [u8],
}

/// What datagrams that arrived joined have in common. See [`Datagram`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Passage {
    pub from: SocketAddr,
    pub to: SocketAddr,
    pub ecn: u8,
}

/// Buffers for one call of [`Socket::recv`].
pub struct RecvBatch {
    bytes: Box<[u8]>,
    slots: Box<[Slot]>,
    /// These point into `bytes` and `slots`.
    messages: Box<[libc::mmsghdr]>,
    filled: usize,
    /// How many of the messages must be set up again. The kernel changes only those that it fills.
    spent: usize,
    runs: Vec<Run>,
    /// Where `take` goes on.
    next_run: usize,
    next_offset: usize,
}

#[derive(Clone, Copy)]
struct Slot {
    name: Name,
    control: Control,
    part: [libc::iovec; 1],
}

// SAFETY: the raw pointers lead only to allocations that the batch owns.
unsafe impl Send for RecvBatch {}

impl RecvBatch {
    /// Room for `slots` datagrams or runs. Each takes 64 kB of address space, but memory only as it fills.
    pub fn new(slots: usize) -> Self {
        let part = [libc::iovec {
            iov_base: ptr::null_mut(),
            iov_len: 0,
        }];
        let mut slot = Slot {
            name: Name::EMPTY,
            control: Control::EMPTY,
            part,
        };
        let message = sys::message(&mut slot.name, &mut [], &mut []);
        Self {
            bytes: vec![0; slots * SLOT_LEN].into(),
            slots: vec![slot; slots].into(),
            messages: vec![message; slots].into(),
            filled: 0,
            spent: slots,
            runs: Vec::new(),
            next_run: 0,
            next_offset: 0,
        }
    }

    /// The same, with all its memory taken now.
    pub fn resident(slots: usize) -> Self {
        let mut batch = Self::new(slots);
        batch.bytes.fill(1);
        batch
    }

    /// Whether the last call used every slot. If not, it emptied the socket.
    pub fn is_full(&self) -> bool {
        self.filled == self.slots.len()
    }

    /// What the last call received, in order. Empty datagrams are skipped.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = Datagram<'_>> {
        let (runs, bytes) = (&self.runs, &mut self.bytes);
        let (skip, end) = (0, usize::MAX);
        let all = Datagrams {
            runs,
            bytes,
            skip,
            end,
        }
        .into_iter_mut();
        all.map(|(&Passage { from, to, ecn }, bytes)| Datagram {
            from,
            to,
            ecn,
            bytes,
        })
    }

    /// The next datagrams that no earlier call has taken: at most `count`, and none after the one
    /// that reaches `len` bytes.
    pub fn take(&mut self, mut count: usize, mut len: usize) -> Datagrams<'_> {
        let (first, skip) = (self.next_run, self.next_offset);
        let (mut after, mut end) = (first, 0);
        while count > 0
            && len > 0
            && let Some(run) = self.runs.get(self.next_run)
        {
            let (start, left) = (run.start + self.next_offset, run.len - self.next_offset);
            let segments = match left <= run.segment_len {
                true => 1,
                false => count.min(len.min(left).div_ceil(run.segment_len)),
            };
            let part = left.min(segments * run.segment_len);
            (after, end) = (self.next_run + 1, start + part);
            (count, len) = (count - segments, len.saturating_sub(part));
            self.next_offset += part;
            if part == left {
                (self.next_run, self.next_offset) = (self.next_run + 1, 0);
            }
        }
        let (runs, bytes) = (&self.runs[first..after], &mut self.bytes);
        Datagrams {
            runs,
            bytes,
            skip,
            end,
        }
    }

    /// Whether `take` would give any.
    pub fn has_untaken(&self) -> bool {
        self.next_run < self.runs.len()
    }

    /// How many bytes a slot of the last call got, on average.
    pub fn mean_run_len(&self) -> usize {
        self.runs.iter().map(|run| run.len).sum::<usize>() / self.filled.max(1)
    }
}

/// Some of a batch's datagrams.
pub struct Datagrams<'a> {
    runs: &'a [Run],
    bytes: &'a mut [u8],
    /// How much of the first run is left out, and where in `bytes` the last one is cut off.
    skip: usize,
    end: usize,
}

impl<'a> Datagrams<'a> {
    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let mut skip = self.skip;
        self.runs.iter().flat_map(move |run| {
            let start = run.start + std::mem::take(&mut skip);
            self.bytes[start..self.end.min(run.start + run.len)].chunks(run.segment_len)
        })
    }

    pub fn into_iter_mut(self) -> impl Iterator<Item = (&'a Passage, &'a mut [u8])> {
        let (mut rest, mut rest_start, mut skip) = (self.bytes, 0, self.skip);
        self.runs.iter().flat_map(move |run| {
            let start = run.start + std::mem::take(&mut skip);
            let end = self.end.min(run.start + run.len);
            let from_run = &mut std::mem::take(&mut rest)[start - rest_start..];
            let (bytes, after) = from_run.split_at_mut(end - start);
            (rest, rest_start) = (after, end);
            let datagrams = bytes.chunks_mut(run.segment_len);
            datagrams.map(|bytes| (&run.passage, bytes))
        })
    }
}

/// Datagrams that arrived joined: all of one length, but for a shorter last one.
#[derive(Clone, Copy)]
struct Run {
    passage: Passage,
    segment_len: usize,
    /// In the batch's bytes.
    start: usize,
    len: usize,
}

impl Run {
    #[inline]
    fn read(message: &libc::mmsghdr, slot: &Slot, start: usize, local: SocketAddr) -> Self {
        let len = message.msg_len as usize;
        let (mut to, mut ecn, mut segment_len) = (local, 0, len);
        for control in slot.control.messages(message.msg_hdr.msg_controllen as _) {
            match control {
                (SOL_UDP, libc::UDP_GRO, &[a, b, c, d]) => {
                    segment_len = u32::from_ne_bytes([a, b, c, d]) as usize
                }
                (IPPROTO_IP, libc::IP_TOS, &[tos]) => ecn = tos & 3,
                (IPPROTO_IPV6, libc::IPV6_TCLASS, &[a, b, c, d]) => {
                    ecn = u32::from_ne_bytes([a, b, c, d]) as u8 & 3
                }
                (IPPROTO_IP, libc::IP_PKTINFO, &[.., a, b, c, d]) => {
                    to.set_ip(IpAddr::from([a, b, c, d]))
                }
                (IPPROTO_IPV6, libc::IPV6_PKTINFO, data) => {
                    if let Some(ip) = data.first_chunk::<16>() {
                        to.set_ip(Ipv6Addr::from(*ip).to_canonical());
                    }
                }
                _ => {}
            }
        }
        Self {
            passage: Passage {
                from: slot.name.address(),
                to,
                ecn,
            },
            segment_len: segment_len.max(1),
            start,
            len,
        }
    }
}

impl Socket {
    /// Replaces the batch's contents with what is queued, and returns how many slots that took.
    ///
    /// # Errors
    /// `WouldBlock` if nothing is queued. With [`Options::closed_ports`](crate::Options::closed_ports),
    /// any ICMP error fails one call, and the next works again.
    pub fn recv(&self, batch: &mut RecvBatch) -> io::Result<usize> {
        (batch.filled, batch.next_run, batch.next_offset) = (0, 0, 0);
        batch.runs.clear();
        let buffers = batch.slots.iter_mut().zip(batch.bytes.chunks_mut(SLOT_LEN));
        let spent = &mut batch.messages[..std::mem::take(&mut batch.spent)];
        for (message, (slot, bytes)) in spent.iter_mut().zip(buffers) {
            slot.part = [libc::iovec {
                iov_base: bytes.as_mut_ptr().cast(),
                iov_len: bytes.len(),
            }];
            *message = sys::message(&mut slot.name, &mut slot.part, &mut slot.control.0);
        }
        let (messages, count) = (batch.messages.as_mut_ptr(), batch.messages.len() as _);
        // SAFETY: each message points at buffers that the batch owns, and that never move.
        batch.filled =
            check(
                unsafe { libc::recvmmsg(self.as_raw_fd(), messages, count, 0, ptr::null_mut()) }
                    as isize,
            )?;
        batch.spent = batch.filled;
        let filled = batch.messages[..batch.filled].iter().zip(&batch.slots);
        let runs = filled.enumerate().map(|(index, (message, slot))| {
            Run::read(message, slot, index * SLOT_LEN, self.local_addr())
        });
        for run in runs.filter(|run| run.len > 0) {
            let segments = batch.bytes[run.start..][..run.len].chunks(run.segment_len);
            if !(self.unbundles && segments.clone().any(is_bundle)) {
                batch.runs.push(run);
                continue;
            }
            for (segment, at) in segments.zip((run.start..).step_by(run.segment_len)) {
                batch.runs.extend(unbundle(segment).map(|part| Run {
                    start: at + part.start,
                    len: part.len(),
                    segment_len: part.len(),
                    ..run
                }));
            }
        }
        Ok(batch.filled)
    }
}
