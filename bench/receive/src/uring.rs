//! One multishot `recvmsg`, which fills buffers from a ring and needs no system call for each batch
//! but the one that runs it.

use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU16, Ordering};

use anyhow::{Context, Result, ensure};
use homing_udp::Socket;
use io_uring::types::{BufRingEntry, Fd, RecvMsgOut};
use io_uring::{EnterFlags, IoUring, cqueue, opcode};

use crate::{Receiver, pages};

const BUFFERS: u16 = 256;
/// The longest GRO run, with its headers.
const BUFFER_LEN: usize = 65_536 + 1_600;

pub struct Uring {
    ring: IoUring,
    socket: Socket,
    /// It says how much room a buffer has for the address and the control messages.
    header: Box<libc::msghdr>,
    is_armed: bool,
    buffers: Buffers,
}

struct Buffers {
    ring: *mut BufRingEntry,
    bytes: *mut u8,
    tail: u16,
}

impl Uring {
    pub fn new(socket: Socket) -> Result<Self> {
        let mut builder = IoUring::builder();
        builder.setup_single_issuer().setup_defer_taskrun();
        let ring = builder.setup_cqsize(2 * u32::from(BUFFERS)).build(4)?;
        let mut buffers = Buffers {
            ring: pages(usize::from(BUFFERS) * size_of::<BufRingEntry>()).cast(),
            bytes: pages(usize::from(BUFFERS) * BUFFER_LEN),
            tail: 0,
        };
        let address = buffers.ring as u64;
        // SAFETY: the memory has room for that many entries, and is never freed.
        unsafe { (ring.submitter()).register_buf_ring_with_flags(address, BUFFERS, 0, 0) }?;
        (0..BUFFERS).for_each(|id| buffers.give(id));
        // SAFETY: a `msghdr` is integers and pointers that may be null.
        let mut header: Box<libc::msghdr> = Box::new(unsafe { std::mem::zeroed() });
        (header.msg_namelen, header.msg_controllen) = (32, 64);
        Ok(Self {
            ring,
            socket,
            header,
            is_armed: false,
            buffers,
        })
    }
}

impl Receiver for Uring {
    fn receive(&mut self, take: &mut dyn FnMut(&[u8])) -> Result<()> {
        let arms = !std::mem::replace(&mut self.is_armed, true);
        if arms {
            let request = opcode::RecvMsgMulti::new(Fd(self.socket.as_raw_fd()), &*self.header, 0);
            // SAFETY: the header and the socket outlive the ring.
            unsafe { self.ring.submission().push(&request.build()) }?;
        }
        let (submitter, flags) = (self.ring.submitter(), EnterFlags::GETEVENTS.bits());
        // SAFETY: the call is given no memory.
        unsafe { submitter.enter::<()>(arms.into(), 0, flags, None) }?;
        for completion in self.ring.completion() {
            self.is_armed = cqueue::more(completion.flags());
            ensure!(completion.result() >= 0, "receiving failed");
            let id = cqueue::buffer_select(completion.flags()).context("no buffer")?;
            let (start, len) = (self.buffers.start(id), completion.result() as usize);
            // SAFETY: the kernel has filled that much, and leaves it alone until it is given back.
            let bytes = unsafe { std::slice::from_raw_parts(start, len) };
            let message = RecvMsgOut::parse(bytes, &self.header).ok().context("cut")?;
            let run = message.payload_data();
            // The only control message that the socket asks for is the length of a run's datagrams.
            let control = message.control_data().get(size_of::<libc::cmsghdr>()..);
            let segment = control.and_then(<[u8]>::first_chunk);
            let segment_len = segment.map_or(run.len(), |it| u32::from_ne_bytes(*it) as usize);
            run.chunks(segment_len.max(1)).for_each(&mut *take);
            self.buffers.give(id);
        }
        Ok(())
    }
}

impl Buffers {
    fn start(&self, id: u16) -> *mut u8 {
        self.bytes.wrapping_add(usize::from(id) * BUFFER_LEN)
    }

    fn give(&mut self, id: u16) {
        // SAFETY: the entry is within the ring, and the kernel reads it only once the tail has passed.
        unsafe {
            let entry = &mut *self.ring.add(usize::from(self.tail % BUFFERS));
            entry.set_addr(self.start(id) as u64);
            entry.set_len(BUFFER_LEN as u32);
            entry.set_bid(id);
            self.tail = self.tail.wrapping_add(1);
            AtomicU16::from_ptr(BufRingEntry::tail(self.ring).cast_mut())
                .store(self.tail, Ordering::Release);
        }
    }
}
