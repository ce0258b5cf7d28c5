//! A TCP connection, with its descriptor's place and a bound on what the kernel holds for it.
//!
//! The kernel fills a socket unasked, and that memory cannot be had back without a reset. So each
//! service has a fixed number of wide connections. The others are narrow, and what little they hold is
//! charged to their sessions.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;

use homing::quic::Account;
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::sleep;

use crate::places::Place;

const PORT_CHECK: Duration = Duration::from_millis(100);

/// Each holds 448 KiB at most. Half are given only to connections that have carried [`BUSY_BYTES`],
/// since idle ones would take them all.
const WIDE_LINES: usize = 256;
const BUSY_BYTES: usize = 128 << 10;
/// For each direction. The kernel doubles a receive buffer, and may add one packet to what is unsent.
const WIDE_BYTES: usize = 128 << 10;
/// It takes TCP's first flight, which is all that any distant client gets of an answer before a reset.
const NARROW_BYTES: usize = 16 << 10;
/// A few busy ones may leave more unsent, so that an upload's sender need not wait for a slow reader.
const DEEP_LINES: usize = 8;
const DEEP_BYTES: u32 = 2 << 20;

/// Who has one service's wide and deep connections.
#[derive(Clone, Debug, Default)]
pub(crate) struct Widths {
    wide: Holders,
    deep: Holders,
}

type Holders = Arc<Mutex<Vec<Account>>>;

struct Permit(Holders, Account);

pub(crate) struct Line {
    tcp: TcpStream,
    grant: Option<Box<Grant>>,
}

/// What a connection to a service is allowed.
pub(crate) struct Grant {
    pub place: Arc<Place>,
    widths: Widths,
    wide: OnceLock<Permit>,
    deep: OnceLock<Permit>,
    carried: AtomicUsize,
}

impl Widths {
    /// They go by the service's address, since connections outlive the settings that made them.
    pub fn of(address: &str) -> Self {
        static IN_USE: LazyLock<Mutex<HashMap<String, Widths>>> = LazyLock::new(Mutex::default);
        let mut in_use = IN_USE.lock();
        in_use.retain(|_, it| Arc::strong_count(&it.wide) > 1);
        in_use.entry(address.into()).or_default().clone()
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.0.lock().extract_if(.., |it| *it == self.1).next();
    }
}

impl Grant {
    pub fn new(place: Arc<Place>, widths: &Widths) -> Self {
        let grant = Self {
            place,
            widths: widths.clone(),
            wide: OnceLock::new(),
            deep: OnceLock::new(),
            carried: AtomicUsize::new(0),
        };
        grant.take(&grant.wide, &widths.wide, WIDE_LINES / 2);
        grant
    }

    /// Says whether it has got a permit that it lacked. No client gets over half of the wide ones.
    fn take(&self, held: &OnceLock<Permit>, from: &Holders, most: usize) -> bool {
        let (mut holders, client) = (from.lock(), self.place.client);
        let may = held.get().is_none()
            && holders.len() < most
            && holders.iter().filter(|it| **it == client).count() < WIDE_LINES / 2;
        if may {
            holders.push(client);
            held.get_or_init(|| Permit(from.clone(), client));
        }
        may
    }

    pub fn receive_charge(&self) -> usize {
        self.wide.get().map_or(2 * NARROW_BYTES, |_| 0)
    }

    /// It waits while the machine has no port for the address.
    pub fn dial(&self, address: SocketAddr) -> impl Future<Output = io::Result<TcpStream>> + use<> {
        let bytes = self.wide.get().map_or(NARROW_BYTES, |_| WIDE_BYTES);
        async move {
            loop {
                match dial(address, bytes).await {
                    Err(error)
                        if error.kind() == ErrorKind::AddrNotAvailable && has_source(address) =>
                    {
                        Box::pin(sleep(PORT_CHECK)).await;
                    }
                    dialled => return dialled,
                }
            }
        }
    }
}

/// A machine that has no address to dial from, as with IPv6 turned off, gives the same error as one with no port.
fn has_source(to: SocketAddr) -> bool {
    let socket = std::net::UdpSocket::bind(any_address(to));
    socket.and_then(|it| it.connect(to)).is_ok()
}

fn any_address(like: SocketAddr) -> SocketAddr {
    match like {
        SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, 0).into(),
        SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, 0).into(),
    }
}

/// The buffers are set first, since a window cannot be taken back.
async fn dial(address: SocketAddr, bytes: usize) -> io::Result<TcpStream> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4(),
        SocketAddr::V6(_) => TcpSocket::new_v6(),
    }?;
    let options = SockRef::from(&socket);
    options.set_recv_buffer_size(bytes.min(options.recv_buffer_size()?))?;
    options.set_tcp_notsent_lowat(bytes as u32)?;
    socket.connect(address).await
}

impl Line {
    pub fn new(tcp: TcpStream, grant: Grant) -> Self {
        let grant = Some(grant.into());
        Self { tcp, grant }
    }

    /// Keeps its place for the connection that follows it.
    pub fn place(&self) -> Option<Arc<Place>> {
        self.grant.as_ref().map(|it| it.place.clone())
    }

    /// Closes it so that its port is free at once, where an orderly close holds one for a minute.
    ///
    /// The service reads an orderly end, and a reset follows that. A proxy then drops what it has yet to pass on.
    pub fn abandon(self) {
        let socket = SockRef::from(&self.tcp);
        _ = socket.set_linger(Some(Duration::ZERO));
        _ = socket.shutdown(std::net::Shutdown::Write);
    }

    /// Counts bytes that have passed either way.
    pub fn carry(&self, bytes: usize) {
        let Some(grant) = &self.grant else {
            return;
        };
        if grant.carried.fetch_add(bytes, Relaxed) % BUSY_BYTES + bytes >= BUSY_BYTES {
            let options = SockRef::from(&self.tcp);
            if grant.take(&grant.wide, &grant.widths.wide, WIDE_LINES) {
                _ = options.set_recv_buffer_size(WIDE_BYTES);
                _ = options.set_tcp_notsent_lowat(WIDE_BYTES as u32);
            }
            if grant.wide.get().is_some() && grant.take(&grant.deep, &grant.widths.deep, DEEP_LINES)
            {
                _ = options.set_tcp_notsent_lowat(DEEP_BYTES);
            }
        }
    }

    /// What its receive buffer costs its session when it is full.
    pub fn receive_charge(&self) -> usize {
        self.grant.as_ref().map_or(0, |it| it.receive_charge())
    }
}

/// A local program's connection, which is under no budget.
impl From<TcpStream> for Line {
    fn from(tcp: TcpStream) -> Self {
        Self { tcp, grant: None }
    }
}

impl Deref for Line {
    type Target = TcpStream;

    fn deref(&self) -> &TcpStream {
        &self.tcp
    }
}

impl DerefMut for Line {
    fn deref_mut(&mut self) -> &mut TcpStream {
        &mut self.tcp
    }
}
