//! A scripted phone and fleet, whose packets are in the clear.

use std::net::{Ipv4Addr, SocketAddrV4};

use homing_quic::{ConnectionId, Direction};

use crate::check::*;

pub const PHONE: SessionId = SessionId {
    phone: 0,
    serial: 0,
};
pub const OWNER: Node = Node::Backend(3);
pub const HOME: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(127, 4, 0, 1), 1);
pub const AWAY: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(127, 4, 0, 2), 2);
pub const FORGED: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(127, 4, 0, 3), 3);
pub const ONE_WAY: u64 = 20;

pub const PING: &[u8] = &[0x01];
pub const ACK: &[u8] = &[0x02, 0, 0, 0, 0];
pub const CHALLENGE: &[u8] = &[0x1a, 1, 2, 3, 4, 5, 6, 7, 8];
pub const RESPONSE: &[u8] = &[0x1b, 1, 2, 3, 4, 5, 6, 7, 8];
pub const WRONG_RESPONSE: &[u8] = &[0x1b, 9, 9, 9, 9, 9, 9, 9, 9];
/// The last byte of a session's first probe.
pub const PROBE: &[u8] = &[0x0e, 4, 31, 1, 0xff];
/// The only notice that the session's keys open.
pub const NOTICE: [u8; 21] = [0; 21];

pub struct Clear;

impl Decrypt for Clear {
    /// The first byte's low six bits are the packet's number.
    fn open<'a>(&self, direction: Direction, datagram: &'a mut [u8]) -> Option<(u64, &'a [u8])> {
        let header = if direction == Direction::Sent { 18 } else { 1 };
        let payload = datagram.get(header..).filter(|_| datagram[0] >> 6 == 1)?;
        Some((u64::from(datagram[0] & 0x3f), payload))
    }

    fn first_server_id(&self) -> Option<ConnectionId> {
        None
    }

    fn is_notice(&self, datagram: &[u8]) -> bool {
        datagram == NOTICE
    }
}

impl Keys<Clear> for Clear {
    fn connection(&self, _: SessionId) -> Option<&Clear> {
        Some(self)
    }
}

/// One phone with a session, on path 0 from [`HOME`].
pub struct Run {
    pub judge: Judge,
    pub now: Duration,
    pub path: u32,
    pub id: u8,
    pub address: SocketAddrV4,
    /// The one that the router gives its packets to.
    pub balancer: u32,
}

impl Run {
    pub fn new() -> Self {
        let mut run = Self {
            judge: Judge::new(),
            now: Duration::ZERO,
            path: 0,
            id: 0,
            address: HOME,
            balancer: 0,
        };
        run.judge.add_phone(7, 0);
        let handshake = [0xc0; 1200];
        run.send_datagram(&handshake);
        run.deliver(HOME, &handshake);
        run.send_datagram(&handshake);
        run.judge.session_started(run.now, PHONE, 3);
        run
    }

    pub fn wait(&mut self, millis: u64) -> &mut Self {
        self.now += Duration::from_millis(millis);
        self
    }

    pub fn packet(&self, frames: &[u8]) -> Vec<u8> {
        [&[0x40], &[self.id; 17][..], frames].concat()
    }

    pub fn send(&mut self, frames: &[u8]) -> &mut Self {
        self.send_datagram(&self.packet(frames))
    }

    pub fn send_datagram(&mut self, datagram: &[u8]) -> &mut Self {
        let note = self
            .judge
            .phone_sent(self.now, PHONE, &Clear, self.path, datagram);
        self.wait(ONE_WAY);
        self.judge.reached_fleet(
            self.now,
            self.address,
            Some(self.balancer),
            datagram.len(),
            Origin::Phone(note),
        );
        self
    }

    /// The attacker copies a packet of 19 bytes.
    pub fn race(&mut self) -> &mut Self {
        let datagram = self.packet(PING);
        let note = self
            .judge
            .phone_sent(self.now, PHONE, &Clear, self.path, &datagram);
        self.judge.reached_fleet(
            self.now,
            FORGED,
            Some(0),
            datagram.len(),
            Origin::Forged(Some(note)),
        );
        self
    }

    pub fn reply(&mut self, to: SocketAddrV4, frames: &[u8]) -> &mut Self {
        self.deliver(to, &[&[0x40], frames].concat())
    }

    pub fn deliver(&mut self, to: SocketAddrV4, datagram: &[u8]) -> &mut Self {
        let note = self.judge.left_fleet(self.now, to, datagram, &Clear);
        if to == self.address {
            self.wait(ONE_WAY);
            self.judge.reached_phone(self.now, datagram, note, &Clear);
        }
        self
    }

    pub fn lose(&mut self, why: Loss) -> &mut Self {
        let note = self
            .judge
            .phone_sent(self.now, PHONE, &Clear, self.path, &self.packet(PING));
        self.judge.lost(self.now, note, why);
        self
    }

    pub fn move_away(&mut self) -> &mut Self {
        (self.path, self.id, self.address) = (1, 1, AWAY);
        let base_rtt = Duration::from_millis(2 * ONE_WAY);
        let path = NewPath {
            path: 1,
            base_rtt,
            jitter: Duration::ZERO,
            standby: false,
            mid_upload: false,
        };
        self.judge.moved(self.now, 0, MoveKind::Hard);
        self.judge.probe_written(self.now, PHONE, 0, path);
        self
    }

    /// The rest of a handover, with the given waits before the phone's data and the backend's.
    pub fn hand_over(&mut self, phone_waits: u64, backend_waits: u64) -> &mut Self {
        self.wait(phone_waits)
            .send(PROBE)
            .reply(AWAY, CHALLENGE)
            .send(RESPONSE);
        self.wait(backend_waits).reply(AWAY, PROBE);
        self.judge.probe_echoed(self.now, PHONE, 0);
        self
    }

    /// An update of this size is written now and read `millis` later, beside a dead path and this one.
    pub fn update(
        &mut self,
        bytes: u64,
        millis: u64,
        path: PathRecord,
        standby_is_cold: bool,
    ) -> &mut Self {
        let (written, sound_since) = (self.now, None);
        let paths = &[
            PathRecord {
                sound_since,
                ..path
            },
            path,
        ];
        let wait = Wait {
            written,
            bytes,
            paths,
            standby_is_cold,
        };
        self.wait(millis);
        self.judge.update_awaited(self.now, PHONE, &wait);
        self
    }

    pub fn issue(&mut self, sequence: u8, id: [u8; 17]) -> &mut Self {
        self.reply(
            HOME,
            &[&[0x18, sequence, 0, 17], &id[..], &[0; 16]].concat(),
        )
    }

    pub fn begin(&mut self, node: Node, fault: Fault) -> &mut Self {
        self.judge.fault_began(self.now, node, fault);
        self
    }

    pub fn end(&mut self, ending: Ending) -> &mut Self {
        self.judge.session_ended(self.now, PHONE, ending);
        self
    }

    pub fn results(&mut self) -> Results {
        std::mem::take(&mut self.judge).finish(self.now)
    }

    pub fn broken(&mut self) -> Vec<Promise> {
        broken(self.results())
    }
}

pub fn broken(mut results: Results) -> Vec<Promise> {
    results.keep_only_used_ids();
    let broken = |promise: &Promise| results.verdict(*promise).violations > 0;
    Promise::ALL.into_iter().filter(broken).collect()
}
