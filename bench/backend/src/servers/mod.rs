//! The servers under test. Each runs in a process of its own, on one thread.

mod homing;
#[cfg(feature = "quiche")]
mod quiche;
pub mod quinn;
mod s2n;

use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::{fmt, io};

use anyhow::Result;
use clap::ValueEnum;

pub use self::homing::range;
use crate::identity::Identity;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Stack {
    /// Reached directly, as the peers are.
    Homing,
    /// A fleet's backend. The balancer's CPU is not counted.
    HomingFleet,
    Quinn,
    S2nQuic,
    #[cfg(feature = "quiche")]
    Quiche,
}

impl Stack {
    pub fn is_peer(self) -> bool {
        !matches!(self, Self::Homing | Self::HomingFleet)
    }
}

impl fmt::Display for Stack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(
            self.to_possible_value()
                .expect("none is skipped")
                .get_name(),
        )
    }
}

pub fn serve(
    stack: Stack,
    identity: &Identity,
    workers: u16,
    balancer: Option<SocketAddr>,
) -> Result<()> {
    std::thread::spawn(|| {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        std::process::exit(0);
    });
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    match stack {
        Stack::Homing | Stack::HomingFleet => {
            runtime.block_on(homing::serve(identity, workers, balancer))
        }
        Stack::Quinn => runtime.block_on(quinn::serve(identity)),
        Stack::S2nQuic => runtime.block_on(s2n::serve(identity)),
        #[cfg(feature = "quiche")]
        Stack::Quiche => quiche::serve(identity),
    }
}

/// Tells the parent that the server is ready.
fn announce(workers: &[SocketAddr]) {
    let workers: Vec<_> = workers.iter().map(ToString::to_string).collect();
    println!("{}", workers.join(" "));
}

/// A socket with the kernel queues that Homing gives its own.
pub fn bind() -> Result<homing_udp::Socket> {
    Ok(homing_udp::Socket::bind(
        ([127, 0, 0, 1], 0).into(),
        Default::default(),
    )?)
}

pub fn bind_std() -> Result<UdpSocket> {
    Ok(bind()?.as_fd().try_clone_to_owned()?.into())
}
