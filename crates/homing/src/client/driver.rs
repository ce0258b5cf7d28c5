//! The task that moves a client's datagrams and runs its timers.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::IoSliceMut;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;
use std::{io, thread};

use homing_quic::{Ecn, Kind, MAX_DATAGRAM, PathEvent, Route, Time};
use quinn_udp::RecvMeta;
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::phone::{Phone, dispatch};
use super::socket::Port;
use super::tcp::{News, TcpPort};
use super::{ClientEvent, PathId};
use crate::clock::Alarm;
use crate::hub::Hub;

/// The kernel may join datagrams into runs of up to this many bytes.
const RUN_BYTES: usize = 1 << 16;
const RECV_SLOTS: usize = 8;
const RUN_DATAGRAMS: usize = 40;
/// A run may add this many to what a TCP socket holds unsent.
const TCP_RUN_DATAGRAMS: usize = 3;
/// Runs sent before the sockets and other tasks get a turn.
const RUNS_PER_TURN: usize = 4;
/// How long a TCP port's last bytes get to arrive.
const LINGER: Duration = Duration::from_secs(1);

thread_local! {
    /// Shared by a thread's clients, so that an idle one holds no buffer.
    static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; RECV_SLOTS * RUN_BYTES]);
}

pub(super) struct Driver {
    hub: Arc<Hub<Phone>>,
    /// The address that sessions know the fleet by.
    server: SocketAddr,
    ports: Vec<Port>,
    /// Ports whose sockets have died. They get no other, which would send their ID on a second path.
    dead: Vec<u32>,
    tcp_ports: Vec<TcpPort>,
    closing: JoinSet<()>,
    woken: Vec<Waker>,
    _alive: watch::Sender<()>,
}

/// The socket that a datagram leaves by, as its place in the driver's lists.
#[derive(Clone, Copy, PartialEq)]
enum Outlet {
    Udp(usize),
    Tcp(usize),
    Nowhere,
}

impl Driver {
    pub fn new(hub: Arc<Hub<Phone>>, server: SocketAddr, alive: watch::Sender<()>) -> Self {
        Self {
            hub,
            server,
            ports: Vec::new(),
            dead: Vec::new(),
            tcp_ports: Vec::new(),
            closing: JoinSet::new(),
            woken: Vec::new(),
            _alive: alive,
        }
    }

    pub async fn run(mut self) {
        let mut alarm = Alarm::new(self.hub.clock);
        poll_fn(|cx| BUFFER.with_borrow_mut(|buffer| self.turn(cx, buffer, &mut alarm))).await;
        (self.closing).extend(self.tcp_ports.into_iter().map(|port| port.close(LINGER)));
        self.closing.join_all().await;
    }

    fn turn(&mut self, cx: &mut Context<'_>, buffer: &mut [u8], alarm: &mut Alarm) -> Poll<()> {
        (self.hub.state.lock().core).notice_sleep(self.hub.clock.now());
        let mut again = self.receive(cx, buffer) | self.receive_tcp(cx);
        {
            let (mut state, now) = (self.hub.state.lock(), self.hub.clock.now());
            state.dirty = false;
            bury(&mut self.ports, &mut self.dead, &mut state.core, now);
            state.core.dialer.handle_timeout(now);
            dispatch(&mut state, now, &mut self.woken);
        }
        self.woken.drain(..).for_each(Waker::wake);
        let unsent = (0..RUNS_PER_TURN).all(|_| self.send_run(cx, buffer, &mut again));
        self.tcp_ports.iter().for_each(TcpPort::end_turn);

        let (mut state, now) = (self.hub.state.lock(), self.hub.clock.now());
        dispatch(&mut state, now, &mut self.woken);
        let phone = &mut state.core;
        self.ports
            .retain(|port| phone.paths.needs(&phone.dialer, port));
        self.dead.retain(|local| phone.dialer.uses_path(*local));
        again |= mind_tcp_ports(&mut self.tcp_ports, &mut self.closing, phone, now);
        phone.paths.forget_unused(&phone.dialer);
        if let Some(file) = &mut phone.networks_file {
            file.keep_up_with(&phone.dialer);
        }
        self.start_lookups(phone, now);
        if std::mem::take(&mut phone.timer_is_late) {
            alarm.clear();
        }
        let deadline = [phone.dialer.next_timeout(), phone.paths.next_renewal()];
        let deadline = deadline.into_iter().flatten().min();
        again |= unsent || state.dirty || self.ports.iter().any(|port| port.socket.is_dead());
        if !again && state.core.abandoned && state.entries.is_empty() {
            return Poll::Ready(());
        }
        state.driver = Some(cx.waker().clone());
        drop(state);
        self.woken.drain(..).for_each(Waker::wake);
        if again || alarm.poll(cx, deadline).is_ready() {
            cx.waker().wake_by_ref();
        }
        Poll::Pending
    }

    /// Takes one batch from each socket. True if there may be more.
    fn receive(&mut self, cx: &mut Context<'_>, buffer: &mut [u8]) -> bool {
        let mut slots = buffer.chunks_mut(RUN_BYTES).map(IoSliceMut::new);
        let mut slots: [_; RECV_SLOTS] = std::array::from_fn(|_| slots.next().expect("it fits"));
        let mut metas = [RecvMeta::default(); RECV_SLOTS];
        let mut more = false;
        for port in &self.ports {
            let Poll::Ready(count) = port.socket.poll_recv(cx, &mut slots, &mut metas) else {
                continue;
            };
            more = true;
            let route = Route {
                remote: self.server,
                local: port.local,
            };
            let (mut state, now) = (self.hub.state.lock(), self.hub.clock.now());
            let Phone { dialer, paths, .. } = &mut state.core;
            let mut heard = None;
            let runs = slots.iter_mut().zip(&metas[..count]);
            for (run, meta) in runs.filter(|(_, meta)| port.is_server(meta.addr)) {
                let ecn = Ecn::from_bits(meta.ecn.map_or(0, |ecn| ecn as u8));
                for datagram in run[..meta.len].chunks_mut(meta.stride.max(1)) {
                    // Anyone can send junk to a socket; it needs no answer.
                    if let Ok(session) = dialer.receive(now, route, ecn, datagram)
                        && let Some(other) = heard.replace(session).filter(|it| *it != session)
                    {
                        paths.heard_at(dialer, other, port);
                    }
                }
            }
            if let Some(session) = heard {
                paths.heard_at(dialer, session, port);
            }
        }
        more
    }

    /// Takes one batch of news from each TCP port. True if there may be more.
    fn receive_tcp(&mut self, cx: &mut Context<'_>) -> bool {
        let mut more = false;
        self.tcp_ports.retain_mut(|port| {
            let (remote, local) = (self.server, port.local);
            for count in 1..=RUN_DATAGRAMS {
                let Poll::Ready(news) = port.poll_news(cx) else {
                    break;
                };
                more |= count == RUN_DATAGRAMS;
                let (mut state, now) = (self.hub.state.lock(), self.hub.clock.now());
                let Phone { dialer, paths, .. } = &mut state.core;
                match news {
                    Ok(News::Opened) => paths.tcp_opened(dialer, now, local),
                    Ok(News::Datagram(mut datagram)) => {
                        let route = Route { remote, local };
                        let outcome = dialer.receive(now, route, Ecn::NotEct, &mut datagram);
                        _ = outcome.inspect(|_| paths.heard(dialer, local));
                    }
                    Ok(News::Draining) => dialer.tcp_draining(now, local),
                    Ok(News::Nothing) => {}
                    Err(error) => {
                        paths.tcp_failed(dialer, now, local, error);
                        return false;
                    }
                }
            }
            flush(&self.hub, port, cx);
            true
        });
        more
    }

    /// Sends datagrams that share a path and a length, and the one that broke their run. True if
    /// there may be more. Sets `unread` if a socket is new.
    fn send_run(&mut self, cx: &mut Context<'_>, buffer: &mut [u8], unread: &mut bool) -> bool {
        let (mut state, now) = (self.hub.state.lock(), self.hub.clock.now());
        let mut next = |at: usize| {
            let space = &mut buffer[at..at + MAX_DATAGRAM];
            let Phone { dialer, paths, .. } = &mut state.core;
            let (session, transmit) = dialer.poll_transmit(now, space)?;
            let local = transmit.route.local;
            if Kind::of(local) == Kind::Tcp {
                let port = self.tcp_ports.iter().position(|port| port.local == local);
                let outlet = port.map_or(Outlet::Nowhere, Outlet::Tcp);
                return Some(((outlet, TCP_RUN_DATAGRAMS), transmit.len));
            }
            let mut known = self.ports.iter().map(|port| &port.local).chain(&self.dead);
            if !known.any(|known| *known == local)
                && let Some(port) = paths.open(dialer, session, local)
            {
                self.ports.push(port);
                *unread = true;
            }
            let port = self.ports.iter().position(|port| port.local == local);
            let port = port.filter(|&it| paths.may_carry(dialer, session, &self.ports[it]));
            let longest = port.map_or(1, |port| self.ports[port].socket.longest_run());
            let outlet = port.map_or(Outlet::Nowhere, Outlet::Udp);
            Some(((outlet, longest), transmit.len))
        };
        let Some((way @ (outlet, longest), segment_len)) = next(0) else {
            return false;
        };
        let (mut len, mut odd_one, mut more) = (segment_len, None, true);
        for _ in 1..longest.min(RUN_DATAGRAMS) {
            match next(len) {
                Some((next_way, next_len)) if next_way == way && next_len <= segment_len => {
                    len += next_len;
                    if next_len == segment_len {
                        continue;
                    }
                }
                None => more = false,
                other => odd_one = other,
            }
            break;
        }
        drop(state);
        self.send(cx, outlet, &buffer[..len], segment_len);
        if let Some(((outlet, _), odd_len)) = odd_one {
            self.send(cx, outlet, &buffer[len..len + odd_len], odd_len);
        }
        more
    }

    fn send(&mut self, cx: &mut Context<'_>, outlet: Outlet, run: &[u8], segment_len: usize) {
        match outlet {
            Outlet::Udp(port) => self.ports[port].send(run, segment_len),
            Outlet::Tcp(port) => {
                let port = &mut self.tcp_ports[port];
                run.chunks(segment_len).for_each(|it| port.queue(it));
                flush(&self.hub, port, cx);
            }
            Outlet::Nowhere => {}
        }
    }

    /// Each lookup gets a thread that nothing waits for, since a resolver may block for many seconds.
    fn start_lookups(&self, phone: &mut Phone, now: Time) {
        while let Some(lookup) = phone.paths.next_lookup(&mut phone.dialer) {
            let (hub, path) = (Arc::downgrade(&self.hub), lookup.path);
            let started = thread::Builder::new().spawn(move || {
                let answer = lookup.run();
                if let Some(hub) = hub.upgrade() {
                    let (mut state, now) = (hub.state.lock(), hub.clock.now());
                    looked_up(&mut state.core, now, path, answer);
                    state.touch();
                }
            });
            if let Err(error) = started {
                looked_up(phone, now, path, Err(error));
            }
        }
    }
}

fn flush(hub: &Hub<Phone>, port: &mut TcpPort, cx: &mut Context<'_>) {
    let has_room = port.flush(cx);
    (hub.state.lock().core.dialer).set_writable(port.local, has_room);
}

/// Closes and opens TCP ports as the dialer wants. True if it wanted a new one.
fn mind_tcp_ports(
    ports: &mut Vec<TcpPort>,
    closing: &mut JoinSet<()>,
    phone: &mut Phone,
    now: Time,
) -> bool {
    let unused = ports.extract_if(.., |port| !phone.dialer.uses_path(port.local));
    closing.extend(unused.map(|port| port.close(LINGER)));
    while closing.try_join_next().is_some() {}
    let Some(local) = phone.dialer.poll_tcp_dial() else {
        return false;
    };
    match phone.paths.open_tcp(&mut phone.dialer, local) {
        Some(port) => ports.push(port),
        None => phone.dialer.tcp_closed(now, local),
    }
    true
}

fn looked_up(phone: &mut Phone, now: Time, path: PathId, answer: io::Result<Vec<SocketAddr>>) {
    phone.paths.looked_up(&mut phone.dialer, now, path, answer);
}

/// Closes the sockets that have died, and starts their paths afresh.
fn bury(ports: &mut Vec<Port>, dead: &mut Vec<u32>, phone: &mut Phone, now: Time) {
    for port in ports.extract_if(.., |port| port.socket.is_dead()) {
        dead.push(port.local);
        if let Some(PathId(local)) = phone.paths.id_of(port.local) {
            phone.announce(ClientEvent::Path(PathEvent::Unresponsive { local }));
            phone.paths.socket_died(port.local);
        }
    }
    phone.paths.renew(&mut phone.dialer, now);
}
