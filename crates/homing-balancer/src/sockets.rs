//! A public socket and a tunnel socket for each packet thread.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use homing_udp::{Options, Socket};

use crate::{Config, Error};

/// About 100 ms of one thread's traffic at its peak.
const BUFFER_BYTES: usize = 16 << 20;

const PUBLIC: Options = Options {
    reuse_port: true,
    buffer_bytes: BUFFER_BYTES,
    ecn: true,
    closed_ports: false,
    unbundle: false,
    fragment: false,
};
const TUNNEL: Options = Options {
    reuse_port: true,
    buffer_bytes: BUFFER_BYTES,
    ecn: false,
    closed_ports: true,
    unbundle: true,
    fragment: true,
};

pub(crate) struct Sockets {
    pub public: Group,
    pub tunnel: Group,
    /// Whether a few of the threads may take all the traffic. This balancer's sockets must be the
    /// first on their address, and each must have room for the others' share while its thread waits.
    pub may_narrow: bool,
    shared_address: bool,
    taking_traffic: bool,
}

impl Sockets {
    pub fn bind(config: &Config) -> Result<Self, Error> {
        let threads = config.threads.get();
        let failed = |role, address| {
            move |cause| Error::Bind {
                role,
                address,
                cause,
            }
        };
        let tunnel = Group::alone(config.tunnel, threads, TUNNEL)
            .map_err(failed("tunnel", config.tunnel))?;
        let (public, is_alone) =
            Self::bind_public(config).map_err(failed("public", config.listen))?;

        let granted = public.sockets[0].receive_buffer_bytes().ok();
        let too_small = granted.filter(|&granted| granted < BUFFER_BYTES / 4);
        if let Some(granted) = too_small {
            tracing::warn!(
                "the kernel grants a receive buffer of only {granted} bytes, so bursts will be lost: \
                 raise net.core.rmem_max and net.core.wmem_max to {BUFFER_BYTES}"
            );
        }
        Ok(Self {
            public,
            tunnel,
            may_narrow: threads > 1 && is_alone && too_small.is_none(),
            shared_address: config.shared_address,
            taking_traffic: !config.shared_address,
        })
    }

    /// Also says whether they are the first sockets on their address.
    fn bind_public(config: &Config) -> io::Result<(Group, bool)> {
        let (listen, threads) = (config.listen, config.threads.get());
        let beside_others = |address| {
            Ok((
                Group::public(address, threads, !config.shared_address)?,
                false,
            ))
        };
        if !config.shared_address {
            return match Group::alone(listen, threads, PUBLIC) {
                // A backend's sockets for direct return may have come first.
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => beside_others(listen),
                group => Ok((group?, true)),
            };
        }
        if listen.port() != 0 {
            return beside_others(listen);
        }
        let reserved = Group::alone(listen, 1, PUBLIC)?;
        beside_others(reserved.sockets[0].local_addr())
    }

    pub fn public_addr(&self) -> SocketAddr {
        self.public.sockets[0].local_addr()
    }

    pub fn tunnel_addr(&self) -> SocketAddr {
        self.tunnel.sockets[0].local_addr()
    }

    /// Gives all the traffic to the first `threads`.
    pub fn narrow(&self, threads: usize) -> io::Result<()> {
        [&self.public, &self.tunnel].iter().try_for_each(|group| {
            let is_few = threads < group.sockets.len();
            group.sockets[0].narrow(u16::try_from(threads).ok().filter(|_| is_few))
        })
    }

    /// On a shared address, joins or leaves the sockets that the kernel spreads traffic over.
    /// Returns whether the public sockets were replaced.
    pub fn set_ready(&mut self, ready: bool) -> io::Result<bool> {
        if !self.shared_address || ready == self.taking_traffic {
            return Ok(false);
        }
        self.taking_traffic = ready;
        let fresh = Group::public(self.public_addr(), self.public.sockets.len(), ready)?;
        if !ready {
            // Each packet thread reads what is queued, and then closes its socket.
            (self.public.sockets.iter()).try_for_each(|socket| socket.step_aside())?;
        }
        self.public = Group {
            drops: self.public.kernel_drops(),
            ..fresh
        };
        Ok(true)
    }
}

/// Sockets on one address.
pub(crate) struct Group {
    pub sockets: Vec<Arc<Socket>>,
    drops: u64,
    /// The kernel's own counts wrap, so only their growth is added up.
    last_reading: u32,
}

impl Group {
    /// Fails if anything is bound to `address`, and takes a port that nothing has in place of 0.
    /// The first socket is both the test and a member, so that no one can come between the two.
    fn alone(address: SocketAddr, count: usize, options: Options) -> io::Result<Self> {
        let first = Socket::bind(
            address,
            Options {
                reuse_port: false,
                ..options
            },
        )?;
        first.share()?;
        let mut group = Self::bind(count - 1, || Socket::bind(first.local_addr(), options))?;
        group.sockets.insert(0, Arc::new(first));
        Ok(group)
    }

    /// Sockets that take no traffic serve for the replies that backends still send this way.
    fn public(address: SocketAddr, count: usize, takes_traffic: bool) -> io::Result<Self> {
        Self::bind(count, || match takes_traffic {
            true => Socket::bind(address, PUBLIC),
            false => Socket::bind_to_send(address, PUBLIC),
        })
    }

    fn bind(count: usize, bind: impl Fn() -> io::Result<Socket>) -> io::Result<Self> {
        let sockets = (0..count).map(|_| bind().map(Arc::new));
        Ok(Self {
            sockets: sockets.collect::<io::Result<_>>()?,
            drops: 0,
            last_reading: 0,
        })
    }

    pub fn kernel_drops(&mut self) -> u64 {
        let readings = self
            .sockets
            .iter()
            .filter_map(|socket| socket.kernel_drops().ok());
        let reading = readings.fold(0, u32::wrapping_add);
        self.drops += u64::from(reading.wrapping_sub(self.last_reading));
        self.last_reading = reading;
        self.drops
    }
}
