//! The TUN device, by which the server gets phones' datagrams as they left the phones.

use std::fs::{File, OpenOptions};
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::fs::OpenOptionsExt;

use homing_fleet::worker::Leg;

use crate::frame::{self, LONGEST_HEAD};

/// The kernel takes no more in one frame.
const MOST_IN_A_RUN: usize = 64;

pub struct Device {
    file: File,
    /// The kernel passes runs of datagrams whole, as it can from Linux 6.2.
    takes_runs: bool,
    frame: Vec<u8>,
}

impl Device {
    /// The device outlasts the process. Otherwise its addresses would go too, and a server takes
    /// the errors that follow for the end of its sessions.
    pub fn open(name: &str) -> io::Result<Self> {
        let mut options = OpenOptions::new();
        options
            .read(true)
            .write(true)
            .custom_flags(libc::O_NONBLOCK);
        let file = options.open("/dev/net/tun")?;
        // SAFETY: all zeros make a valid request.
        let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
        (request.ifr_name.iter_mut().zip(name.bytes())).for_each(|(to, from)| *to = from as _);
        request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_VNET_HDR) as _;
        // SAFETY: the first request reads and writes an `ifreq`, and the others take a number.
        let set = |what, value: usize| match unsafe { libc::ioctl(file.as_raw_fd(), what, value) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        };
        set(libc::TUNSETIFF, (&raw mut request).expose_provenance())?;
        set(libc::TUNSETPERSIST, 1)?;
        set(libc::TUNSETOFFLOAD, libc::TUN_F_CSUM as _)?;
        let runs = libc::TUN_F_CSUM | libc::TUN_F_USO4 | libc::TUN_F_USO6;
        let takes_runs = set(libc::TUNSETOFFLOAD, runs as _).is_ok();
        Ok(Self {
            file,
            takes_runs,
            frame: Vec::new(),
        })
    }

    /// Hands the server one phone's datagrams, joined if it `may_join` them. It gives how many were lost.
    #[inline]
    pub fn write(&mut self, leg: Leg, mut datagrams: &[impl AsRef<[u8]>], may_join: bool) -> usize {
        let (most, mut lost) = (
            if self.takes_runs && may_join {
                MOST_IN_A_RUN
            } else {
                1
            },
            0,
        );
        while let Some(first) = datagrams.first() {
            let lens = datagrams.iter().map(|it| it.as_ref().len());
            let (run, rest) = datagrams.split_at(frame::run_len(lens.clone().take(most)));
            let (len, mut head) = (lens.take(run.len()).sum(), [0; LONGEST_HEAD]);
            let is_written =
                frame::head(leg, first.as_ref().len(), len, &mut head).is_some_and(|head| {
                    self.frame.clear();
                    self.frame.extend_from_slice(head);
                    run.iter()
                        .for_each(|it| self.frame.extend_from_slice(it.as_ref()));
                    self.file.write(&self.frame).is_ok()
                });
            lost += if is_written { 0 } else { run.len() };
            datagrams = rest;
        }
        lost
    }

    /// The next frame, if one waits. It fails once the device has been removed.
    #[inline]
    pub fn read<'a>(&self, buffer: &'a mut [u8]) -> io::Result<Option<&'a [u8]>> {
        match (&self.file).read(buffer) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(None),
            len => Ok(buffer.get(..len?)),
        }
    }
}

impl AsFd for Device {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}
