//! Why XDP cannot run, in an operator's words.

use std::error::Error as StdError;
use std::io::{self, ErrorKind};
use std::iter;

use aya::maps::MapError;

#[derive(Debug, thiserror::Error)]
#[error("cannot use XDP on {interface}: {cause}")]
pub struct Error {
    pub interface: String,
    pub cause: Cause,
}

#[derive(Debug, thiserror::Error)]
pub enum Cause {
    #[error("this binary has no kernel program; build one that has with crates/homing-xdp/build")]
    NotBuilt,
    #[error("there is no such interface")]
    NoInterface,
    #[error(
        "the routes of `balancer.routes_to` do not leave by the interface of the tunnel address"
    )]
    TwoInterfaces,
    #[error("it would bypass {0}; if that is harmless, name the interface in `balancer.xdp`")]
    Bypass(&'static str),
    #[error(
        "the other end of this veth takes no frames from XDP; run `ethtool -K PEER gro on` there"
    )]
    DeafPeer,
    #[error("the kernel looks up routes only where it forwards; run `sysctl -w {0}`")]
    NotForwarding(String),
    #[error("the process needs CAP_BPF, CAP_NET_ADMIN and CAP_PERFMON")]
    NotPermitted,
    #[error(
        "the kernel does not lend its AES to XDP; that takes Linux 6.10 or later, with BTF ({0})"
    )]
    NoCipher(String),
    #[error("the kernel refused the program: {0}")]
    Load(String),
    #[error("another XDP program is attached there")]
    Occupied,
    #[error("its driver has no native XDP, or none at this MTU and number of queues: {0}")]
    Driver(String),
    #[error("cannot read this machine's settings: {0}")]
    Host(io::Error),
    #[error("cannot write the program's maps: {}", chain(.0))]
    Map(#[from] MapError),
}

impl Cause {
    pub(crate) fn load(error: impl StdError + 'static) -> Self {
        // The verifier's refusals are EACCES, which `ErrorKind` does not tell from EPERM.
        match os_error(&error).and_then(io::Error::raw_os_error) {
            Some(libc::EPERM) => Self::NotPermitted,
            _ => {
                // The verifier's log can run to megabytes, and gives its reason at the end.
                let text = chain(&error);
                let lines: Vec<_> = text.lines().filter(|line| !line.is_empty()).collect();
                Self::Load(lines[lines.len().saturating_sub(8)..].join("\n"))
            }
        }
    }

    pub(crate) fn attach(error: impl StdError + 'static) -> Self {
        match os_error(&error).map(io::Error::kind) {
            Some(ErrorKind::PermissionDenied) => Self::NotPermitted,
            Some(ErrorKind::ResourceBusy | ErrorKind::AlreadyExists) => Self::Occupied,
            _ => Self::Driver(chain(&error)),
        }
    }
}

fn sources<'a>(
    error: &'a (dyn StdError + 'static),
) -> impl Iterator<Item = &'a (dyn StdError + 'static)> {
    iter::successors(Some(error), |error| (*error).source())
}

fn os_error<'a>(error: &'a (dyn StdError + 'static)) -> Option<&'a io::Error> {
    sources(error).find_map(|error| error.downcast_ref())
}

fn chain(error: &(dyn StdError + 'static)) -> String {
    sources(error)
        .map(ToString::to_string)
        .collect::<Vec<_>>()
        .join(": ")
}
