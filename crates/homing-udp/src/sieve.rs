//! Has the kernel drop a share of QUIC datagrams before they are queued.
//!
//! A reader that is too slow cannot afford to read what it will not use. A socket filter drops a
//! datagram at no cost to the reader, and needs no privilege.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use libc::{
    BPF_ABS, BPF_ADD, BPF_ALU, BPF_AND, BPF_B, BPF_H, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_JSET, BPF_LD,
    BPF_LEN, BPF_MISC, BPF_MUL, BPF_RET, BPF_RSH, BPF_TAX, BPF_TXA, BPF_W, BPF_X, BPF_XOR,
    SKF_AD_OFF, SKF_AD_RANDOM, SKF_NET_OFF,
};
use socket2::{SockFilter, SockRef};

use crate::Socket;

/// A datagram at least this long is a part of a handshake or of an upload.
const LARGE: usize = 1000;
const UDP_HEADER_LEN: u32 = 8;
/// It spreads neighbouring addresses and ports around the circle.
const SCATTER: u32 = 0x9e37_79b9;
const LONG_HEADER: u8 = 0x80;
/// Where a long header gives the length of its destination ID, and that of the IDs that we issue.
const ID_LEN_AT: u32 = 5;
const ISSUED_ID_LEN: u32 = 17;
/// These bits of a fleet's ID's first byte give the length of the rest.
const REST_LEN_BITS: u8 = 0x1f;
/// A shorter datagram opens no session (RFC 9000 §14.1).
const OPENING_LEN: usize = 1200;
/// That of a quiet phone's watch, which nothing waits on.
pub(crate) const WATCH_LEN: usize = 30;

/// The parts of the tunnel's header that a sieve reads. These bits of the kind are 0 for a phone's datagram.
const TUNNEL_HEADER_LEN: usize = 50;
const TUNNEL_KIND: (u32, u32) = (1, 0x1c);
const TUNNEL_CLIENT_PORT_AT: u32 = 6;
const TUNNEL_CLIENT_IP_END_AT: u32 = 20;

/// What a QUIC datagram is for, as far as its length and its first byte tell. The most urgent is first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// Moves, acknowledgements and small messages.
    Small,
    Handshake,
    Bulk,
}

impl Class {
    pub const ALL: [Self; 3] = [Self::Small, Self::Handshake, Self::Bulk];

    #[inline]
    pub fn of(datagram: &[u8]) -> Self {
        match datagram {
            _ if datagram.len() < LARGE => Self::Small,
            [first, ..] if first & LONG_HEADER != 0 => Self::Handshake,
            _ => Self::Bulk,
        }
    }
}

/// The order in which datagrams are given room. It parts a new client's first packets from the
/// rest of its handshake, so that a handshake which has begun, or has been put off, can finish.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Rank {
    Small,
    Handshake,
    Newcomer,
    Bulk,
    /// All that flooding senders send, [junk](is_junk) and watches.
    Hog,
}

impl Rank {
    #[inline]
    pub fn of(datagram: &[u8]) -> Self {
        match Class::of(datagram) {
            Class::Small => Self::Small,
            Class::Handshake if datagram[ID_LEN_AT as usize] == ISSUED_ID_LEN as u8 => {
                Self::Handshake
            }
            Class::Handshake => Self::Newcomer,
            Class::Bulk => Self::Bulk,
        }
    }
}

/// Whether a datagram plainly neither bears a fleet's ID nor opens a session. A balancer would drop it.
#[inline]
pub(crate) fn is_junk(datagram: &[u8]) -> bool {
    match *datagram {
        [first, id, _, _, _, id_len, ..] => match first & LONG_HEADER {
            0 => u32::from(id & REST_LEN_BITS) != ISSUED_ID_LEN - 1,
            _ => u32::from(id_len) != ISSUED_ID_LEN && datagram.len() < OPENING_LEN,
        },
        _ => true,
    }
}

/// How a sieve treats one rank. All are parts of 2^16.
#[derive(Clone, Copy)]
struct Rule {
    start: u32,
    arc: u32,
    /// That a datagram passes: from a sender on the arc, and from any other.
    chances: [u32; 2],
}

/// A source port and address, as a sieve knows it: by 32 bits of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sender {
    ip: u32,
    port: u16,
}

impl Sender {
    fn new(ip: u32, port: u16) -> Self {
        Self { ip, port }
    }

    /// On the circle. Other senders have the same.
    fn place(self) -> u32 {
        (self.ip ^ u32::from(self.port)).wrapping_mul(SCATTER)
    }
}

impl From<SocketAddr> for Sender {
    fn from(address: SocketAddr) -> Self {
        let ip = match address.ip().to_canonical() {
            IpAddr::V4(v4) => v4.to_bits(),
            IpAddr::V6(v6) => (v6.to_bits() >> 64) as u32,
        };
        Self::new(ip, address.port())
    }
}

/// Which senders' datagrams a socket takes.
///
/// Each source address and port has a place on a circle. The senders on an arc of that circle are
/// let in, and they lose nothing. An exchange of several datagrams then finishes, where random loss
/// would waste most of them.
///
/// Uploads have an arc of their own where their senders can be told to wait. Elsewhere they are thinned
/// at random within the small packets' arc, since an upload that loses all searches for another way.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Sieve {
    /// By class, the share that is let in, from 0 to 1.
    pub shares: [f32; 3],
    /// Where the arcs begin, from 0 to 1.
    pub start: f32,
    pub uploads_start: Option<f32>,
    /// The part of the handshakes' arc that is open to a client that has not yet been answered.
    pub newcomers: f32,
    /// The parts of other senders' small datagrams, first packets and uploads that pass at random, so
    /// that they can be told to wait.
    pub told: [f32; 3],
}

/// Where the QUIC packet lies in a datagram, and where its sender is named.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Framing {
    Bare,
    /// Behind Homing's tunnel header. Messages between nodes always pass.
    Tunnel,
}

impl Framing {
    /// Whether the datagram claims to be a message between nodes, and no phone's.
    pub fn is_between_nodes(self, datagram: &[u8]) -> bool {
        let kind = datagram.get(TUNNEL_KIND.0 as usize);
        self == Self::Tunnel && kind.is_some_and(|&it| u32::from(it) & TUNNEL_KIND.1 != 0)
    }

    /// The phone that sent a datagram which came `from` there.
    pub fn sender(self, from: SocketAddr, datagram: &[u8]) -> Sender {
        let field = |at: u32| datagram.get(at as usize..).filter(|_| self == Self::Tunnel);
        let ip = field(TUNNEL_CLIENT_IP_END_AT).and_then(<[u8]>::first_chunk);
        let port = field(TUNNEL_CLIENT_PORT_AT).and_then(<[u8]>::first_chunk);
        match ip.zip(port) {
            Some((ip, port)) => Sender::new(u32::from_be_bytes(*ip), u16::from_be_bytes(*port)),
            None => from.into(),
        }
    }

    pub const fn packet_at(self) -> usize {
        match self {
            Self::Bare => 0,
            Self::Tunnel => TUNNEL_HEADER_LEN,
        }
    }
}

impl Rule {
    /// How far a sender's place is past the arc's trailing edge.
    fn ahead(self, sender: Sender) -> u32 {
        (sender.place() >> 16).wrapping_sub(self.start) & 0xffff
    }
}

impl Sieve {
    pub const OPEN: Self = Self {
        shares: [1.0; 3],
        start: 0.0,
        uploads_start: None,
        newcomers: 1.0,
        told: [0.0; 3],
    };

    /// The same for a socket with this framing. Phones behind a tunnel are told nothing.
    pub(crate) fn framed(self, framing: Framing) -> Self {
        match framing {
            Framing::Bare => self,
            Framing::Tunnel => Self {
                uploads_start: None,
                told: [0.0; 3],
                ..self
            },
        }
    }

    /// The least share of senders that it lets in, of any kind.
    pub fn least_share(&self) -> f32 {
        let [small, handshake, bulk] = self.shares;
        small.min(handshake * self.newcomers).min(bulk)
    }

    /// What the kernel decides about a bare datagram, for a simulation that has none. It draws `random`
    /// anew for each.
    pub fn lets_in(&self, sender: SocketAddr, datagram: &[u8], random: u16) -> bool {
        u32::from(random) < places(self.chance(Rank::of(datagram), sender.into()).0)
    }

    /// The chance that a datagram passes, and whether its sender is on the arc.
    pub(crate) fn chance(&self, rank: Rank, sender: Sender) -> (f32, bool) {
        let rule = self.rule(rank);
        let is_on = rule.ahead(sender) < rule.arc;
        (rule.chances[usize::from(!is_on)] as f32 / 65_536.0, is_on)
    }

    pub(crate) fn told_of(&self, rank: Rank) -> f32 {
        self.rule(rank).chances[1] as f32 / 65_536.0
    }

    /// How long until a rank's arc reaches a sender, if it moves by its width in a `turn`.
    pub(crate) fn wait_of(&self, rank: Rank, sender: Sender, turn: Duration) -> Duration {
        let rule = self.rule(rank);
        turn * rule.ahead(sender).saturating_sub(rule.arc) / rule.arc.max(1)
    }

    fn rule(&self, rank: Rank) -> Rule {
        let [small, handshake, bulk] = self.shares;
        let thinned = || (bulk / small.max(f32::MIN_POSITIVE)).min(1.0);
        let (start, arc, chances) = match (rank, self.uploads_start) {
            (Rank::Small, _) => (self.start, small, [1.0, self.told[0]]),
            (Rank::Handshake, _) => (self.start, handshake, [1.0, 0.0]),
            (Rank::Newcomer, _) => (self.start, handshake * self.newcomers, [1.0, self.told[1]]),
            (Rank::Bulk, Some(start)) => (start, bulk, [1.0, self.told[2]]),
            (Rank::Bulk, None) => (self.start, small, [thinned(), 0.0]),
            (Rank::Hog, _) => (0.0, 0.0, [0.0; 2]),
        };
        Rule {
            start: places(start),
            arc: places(arc),
            chances: chances.map(places),
        }
    }

    /// A classic BPF program, which sees a datagram from its UDP header on. The datagrams of
    /// `hogs` have no arc, and `hogs_share` of them pass at random. So do junk and watches, if it `knows_junk`.
    pub(crate) fn program(
        &self,
        framing: Framing,
        hogs: impl ExactSizeIterator<Item = Sender>,
        hogs_share: f32,
        knows_junk: bool,
    ) -> Vec<SockFilter> {
        let op = |code: u32, value: u32| SockFilter::new(code as u16, 0, 0, value);
        let branch = |test: u32, value: u32, skip_if_so: u8, skip_if_not: u8| {
            SockFilter::new((BPF_JMP | test) as u16, skip_if_so, skip_if_not, value)
        };
        let packet = UDP_HEADER_LEN + framing.packet_at() as u32;
        let (mut program, ip_at, port_at) = match framing {
            // An IPv4 source address, or the end of an IPv6 one's prefix.
            Framing::Bare => (Vec::new(), (SKF_NET_OFF + 12) as u32, 0),
            Framing::Tunnel => (
                vec![
                    op(BPF_LD | BPF_B | BPF_ABS, UDP_HEADER_LEN + TUNNEL_KIND.0),
                    branch(BPF_JSET, TUNNEL_KIND.1, 0, 1),
                    op(BPF_RET, u32::MAX),
                ],
                UDP_HEADER_LEN + TUNNEL_CLIENT_IP_END_AT,
                UDP_HEADER_LEN + TUNNEL_CLIENT_PORT_AT,
            ),
        };
        let thin = |chance| {
            [
                op(
                    BPF_LD | BPF_W | BPF_ABS,
                    (SKF_AD_OFF + SKF_AD_RANDOM) as u32,
                ),
                op(BPF_ALU | BPF_RSH, 16),
                branch(BPF_JGE, chance, 1, 0),
                op(BPF_RET, u32::MAX),
                op(BPF_RET, 0),
            ]
        };
        if knows_junk {
            let thinning = thin(places(hogs_share));
            let past = thinning.len() as u8;
            let (load_len, load_byte) = (BPF_LD | BPF_W | BPF_LEN, BPF_LD | BPF_B | BPF_ABS);
            program.extend([
                op(load_len, 0),
                branch(BPF_JEQ, packet + WATCH_LEN as u32, 10, 0),
                branch(BPF_JGE, packet + ID_LEN_AT + 1, 0, 9),
                op(load_byte, packet),
                branch(BPF_JSET, LONG_HEADER.into(), 3, 0),
                op(load_byte, packet + 1),
                op(BPF_ALU | BPF_AND, REST_LEN_BITS.into()),
                branch(BPF_JEQ, ISSUED_ID_LEN - 1, 4 + past, 4),
                op(load_byte, packet + ID_LEN_AT),
                branch(BPF_JEQ, ISSUED_ID_LEN, 2 + past, 0),
                op(load_len, 0),
                branch(BPF_JGE, packet + OPENING_LEN as u32, past, 0),
            ]);
            program.extend(thinning);
        }
        let (load_ip, load_port) = (BPF_LD | BPF_W | BPF_ABS, BPF_LD | BPF_H | BPF_ABS);
        if let count @ 1.. = hogs.len() as u8 {
            let thinning = thin(places(hogs_share));
            for (Sender { ip, port }, left) in hogs.zip((0..count).rev()) {
                let past_thinning = u8::from(left == 0) * thinning.len() as u8;
                program.extend([
                    op(load_port, port_at),
                    branch(BPF_JEQ, port.into(), 0, 2 + past_thinning),
                    op(load_ip, ip_at),
                    branch(BPF_JEQ, ip, 4 * left, past_thinning),
                ]);
            }
            program.extend(thinning);
        }
        program.extend([
            op(load_ip, ip_at),
            op(BPF_MISC | BPF_TAX, 0),
            op(load_port, port_at),
            op(BPF_ALU | BPF_XOR | BPF_X, 0),
            op(BPF_ALU | BPF_MUL, SCATTER),
            op(BPF_ALU | BPF_RSH, 16),
            op(BPF_MISC | BPF_TAX, 0),
        ]);
        let ranks = [Rank::Small, Rank::Handshake, Rank::Newcomer, Rank::Bulk];
        let rules = ranks.map(|rank| {
            let Rule {
                start,
                arc,
                chances,
            } = self.rule(rank);
            let [on, off] = chances.map(thin);
            let test = [
                op(BPF_MISC | BPF_TXA, 0),
                op(BPF_ALU | BPF_ADD, start.wrapping_neg()),
                op(BPF_ALU | BPF_AND, 0xffff),
                branch(BPF_JGE, arc, on.len() as u8, 0),
            ];
            Vec::from_iter(test.into_iter().chain(on).chain(off))
        });
        let to = |rank: Rank| rank as u8 * rules[0].len() as u8;
        program.extend([
            op(BPF_LD | BPF_W | BPF_LEN, 0),
            branch(BPF_JGE, packet + LARGE as u32, 0, 4 + to(Rank::Small)),
            op(BPF_LD | BPF_B | BPF_ABS, packet),
            branch(BPF_JSET, LONG_HEADER.into(), 0, 2 + to(Rank::Bulk)),
            op(BPF_LD | BPF_B | BPF_ABS, packet + ID_LEN_AT),
            branch(
                BPF_JEQ,
                ISSUED_ID_LEN,
                to(Rank::Handshake),
                to(Rank::Newcomer),
            ),
        ]);
        program.extend(rules.into_iter().flatten());
        program
    }
}

/// A share, out of 2^16.
pub(crate) fn places(share: f32) -> u32 {
    (share * 65_536.0) as u32
}

impl Socket {
    /// Replaces the socket's sieve. What it drops counts among the [`kernel_drops`](Self::kernel_drops).
    pub fn set_sieve(&self, sieve: &Sieve, framing: Framing) -> io::Result<()> {
        SockRef::from(self).attach_filter(&sieve.program(framing, std::iter::empty(), 1.0, false))
    }

    /// Takes every datagram again.
    ///
    /// # Errors
    /// `NotFound` if the socket had no sieve.
    pub fn remove_sieve(&self) -> io::Result<()> {
        SockRef::from(self).detach_filter()
    }
}
