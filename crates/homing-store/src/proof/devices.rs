//! Backends that share a machine can tell a folder from its clone, even while they are paused, since the clone
//! is another device or directory. Each that serves holds a socket whose abstract name has its label and those two.

use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use crate::folder::Folder;
use crate::label::Accepted;
use crate::layout;

/// The starts of the names that are held for one label, and for one folder that has it.
pub(super) struct Device {
    label: String,
    folder: String,
}

/// Where this machine's backends serve a label.
pub(super) struct Served {
    pub is_here: bool,
    pub is_elsewhere: bool,
}

impl Device {
    pub fn of(folder: &Folder, store: &Accepted) -> io::Result<Self> {
        let label = format!("homing/{}/", store.label);
        let directory = folder.root.join("v1").metadata()?.ino();
        let device = store.written.device.unwrap_or(0);
        let folder = format!("{label}{device:x}.{directory:x}/");
        Ok(Self { label, folder })
    }

    /// Nothing is ever sent or read on the socket. Its name goes when it does.
    pub fn hold(&self) -> io::Result<UnixDatagram> {
        let name = self.folder.clone() + &hex::encode(layout::random::<8>());
        UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(name)?)
    }

    pub fn served(&self) -> io::Result<Served> {
        let all = std::fs::read("/proc/self/net/unix")?;
        let all = String::from_utf8_lossy(&all);
        let here = all.matches(&self.folder).count();
        Ok(Served {
            is_here: here > 0,
            is_elsewhere: all.matches(&self.label).count() > here,
        })
    }
}
