//! An AF_XDP socket, and an XDP program that sends it every frame of one interface.
//!
//! A veth has no zero-copy mode, so the kernel copies each frame.

use std::ffi::CStr;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use anyhow::Result;
use libc::{SOL_XDP, c_long};

use crate::{Receiver, pages};

const FRAMES: u32 = 256;
const FRAME_LEN: u32 = 2048;
/// Ethernet, IPv4 and UDP.
const HEADERS_LEN: usize = 14 + 20 + 8;

pub struct Xsk {
    _link: OwnedFd,
    _socket: OwnedFd,
    frames: *mut u8,
    free: Ring<u64>,
    received: Ring<libc::xdp_desc>,
}

impl Xsk {
    pub fn new(interface: &CStr) -> Result<Self> {
        let frames = pages((FRAMES * FRAME_LEN) as usize);
        // SAFETY: each call is given a value of the type that it expects, with its length. The
        // frames are never freed, and zero is a valid value of each structure.
        unsafe {
            let socket = owned(libc::socket(libc::AF_XDP, libc::SOCK_RAW, 0).into())?;
            let fd = socket.as_raw_fd();
            let mut memory: libc::xdp_umem_reg = std::mem::zeroed();
            (memory.addr, memory.len) = (frames as u64, (FRAMES * FRAME_LEN).into());
            memory.chunk_size = FRAME_LEN;
            set_option(&socket, libc::XDP_UMEM_REG, &memory)?;
            set_option(&socket, libc::XDP_UMEM_FILL_RING, &FRAMES)?;
            set_option(&socket, libc::XDP_UMEM_COMPLETION_RING, &FRAMES)?;
            set_option(&socket, libc::XDP_RX_RING, &FRAMES)?;

            let mut offsets: libc::xdp_mmap_offsets = std::mem::zeroed();
            let (out, mut len) = ((&raw mut offsets).cast(), size_of_val(&offsets) as _);
            check(libc::getsockopt(fd, SOL_XDP, libc::XDP_MMAP_OFFSETS, out, &mut len).into())?;
            let free = Ring::map(&socket, libc::XDP_UMEM_PGOFF_FILL_RING as _, offsets.fr)?;
            let received = Ring::map(&socket, libc::XDP_PGOFF_RX_RING, offsets.rx)?;
            (0..FRAMES).for_each(|frame| free.push(u64::from(frame * FRAME_LEN)));

            let mut address: libc::sockaddr_xdp = std::mem::zeroed();
            address.sxdp_family = libc::AF_XDP as _;
            address.sxdp_ifindex = libc::if_nametoindex(interface.as_ptr());
            let len = size_of_val(&address) as _;
            check(libc::bind(fd, (&raw const address).cast(), len).into())?;
            Ok(Self {
                _link: redirect(address.sxdp_ifindex, &socket)?,
                _socket: socket,
                frames,
                free,
                received,
            })
        }
    }
}

impl Receiver for Xsk {
    fn receive(&mut self, take: &mut dyn FnMut(&[u8])) -> Result<()> {
        while let Some(frame) = self.received.pop() {
            let start = self.frames.wrapping_add(frame.addr as usize);
            // SAFETY: the kernel has filled that much, and leaves it alone until it is given back.
            let bytes = unsafe { std::slice::from_raw_parts(start, frame.len as usize) };
            take(bytes.get(HEADERS_LEN..).unwrap_or_default());
            self.free.push(frame.addr);
        }
        Ok(())
    }
}

/// A queue that is shared with the kernel. It has room for all the frames.
struct Ring<T> {
    start: *mut libc::c_void,
    offsets: libc::xdp_ring_offset,
    entries: *mut T,
}

impl<T: Copy> Ring<T> {
    fn map(socket: &OwnedFd, at: libc::off_t, offsets: libc::xdp_ring_offset) -> io::Result<Self> {
        let (len, access) = (Self::len(offsets), libc::PROT_READ | libc::PROT_WRITE);
        let (anywhere, fd) = (std::ptr::null_mut(), socket.as_raw_fd());
        // SAFETY: a new mapping changes no other memory.
        let start = unsafe { libc::mmap(anywhere, len, access, libc::MAP_SHARED, fd, at) };
        check(start as c_long)?;
        Ok(Self {
            start,
            offsets,
            entries: start.wrapping_byte_add(offsets.desc as usize).cast(),
        })
    }

    fn push(&self, entry: T) {
        let produced = self.counter(self.offsets.producer);
        let at = produced.load(Relaxed);
        // SAFETY: the entry is within the ring, and the kernel reads it only once it is counted.
        unsafe { self.entries.add((at % FRAMES) as usize).write(entry) };
        produced.store(at.wrapping_add(1), Release);
    }

    fn pop(&self) -> Option<T> {
        let consumed = self.counter(self.offsets.consumer);
        let at = consumed.load(Relaxed);
        (at != self.counter(self.offsets.producer).load(Acquire)).then(|| {
            // SAFETY: the entry is within the ring, and the kernel has counted it.
            let entry = unsafe { self.entries.add((at % FRAMES) as usize).read() };
            consumed.store(at.wrapping_add(1), Release);
            entry
        })
    }

    fn counter(&self, offset: u64) -> &AtomicU32 {
        // SAFETY: the kernel gave the offset, which is within the mapping.
        unsafe { AtomicU32::from_ptr(self.start.byte_add(offset as usize).cast()) }
    }
}

impl<T> Ring<T> {
    fn len(offsets: libc::xdp_ring_offset) -> usize {
        offsets.desc as usize + FRAMES as usize * size_of::<T>()
    }
}

impl<T> Drop for Ring<T> {
    fn drop(&mut self) {
        // SAFETY: nothing else points into the mapping.
        unsafe { libc::munmap(self.start, Self::len(self.offsets)) };
    }
}

/// Sends the interface's frames to the socket, until the returned link is closed.
fn redirect(interface: u32, socket: &OwnedFd) -> io::Result<OwnedFd> {
    // The numbers are those of linux/bpf.h.
    let (map_create, map_update, program_load, link_create) = (0, 2, 5, 28);
    let (socket_map, xdp_program, xdp_hook, redirect_map) = (17, 6, 37, 51);
    let pair = |low: u32, high: u32| u64::from(low) | u64::from(high) << 32;

    let map = owned(bpf(map_create, &[pair(socket_map, 4), pair(4, 1)]))?;
    let (map_fd, key, value) = (map.as_raw_fd() as u32, 0u32, socket.as_raw_fd());
    let (key, value) = (&raw const key as u64, &raw const value as u64);
    check(bpf(map_update, &[map_fd.into(), key, value]))?;
    let code = [
        pair(0x1118, map_fd), // r1 = the map, which takes two instructions
        0,
        pair(0x02b7, 0), // r2 = 0, the key
        pair(0x03b7, 0), // r3 = 0, no flags
        pair(0x85, redirect_map),
        0x95, // exit
    ];
    let kind = pair(xdp_program, code.len() as u32);
    let (code, licence) = (code.as_ptr() as u64, c"".as_ptr() as u64);
    let program = owned(bpf(program_load, &[kind, code, licence]))?;
    let target = pair(program.as_raw_fd() as u32, interface);
    owned(bpf(link_create, &[target, xdp_hook]))
}

fn bpf(command: c_long, attributes: &[u64]) -> c_long {
    let (start, len) = (attributes.as_ptr(), size_of_val(attributes));
    // SAFETY: the commands that are used here only read their attributes.
    unsafe { libc::syscall(libc::SYS_bpf, command, start, len) }
}

fn set_option<T>(socket: &OwnedFd, name: libc::c_int, value: &T) -> io::Result<()> {
    let (value, len) = (std::ptr::from_ref(value).cast(), size_of::<T>() as _);
    // SAFETY: the kernel reads only that many bytes.
    let result = unsafe { libc::setsockopt(socket.as_raw_fd(), SOL_XDP, name, value, len) };
    check(result.into()).map(drop)
}

/// Takes the result of a call that opens a descriptor.
fn owned(result: c_long) -> io::Result<OwnedFd> {
    // SAFETY: the descriptor is new.
    check(result).map(|fd| unsafe { OwnedFd::from_raw_fd(fd as _) })
}

fn check(result: c_long) -> io::Result<c_long> {
    match result {
        -1 => Err(io::Error::last_os_error()),
        _ => Ok(result),
    }
}
