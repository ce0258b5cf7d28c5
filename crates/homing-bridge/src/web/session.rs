//! One session with a backend's HTTP/3 gateway.

use std::cell::{RefCell, RefMut};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::Duration;

use h3::error::Code;
use homing_fleet::Time;
use homing_fleet::bridge::Phone;
use homing_quic::{Connection, Dir, Ecn, Event, Owed, StreamId};
use slab::Slab;

use super::uplink::Agenda;

/// A control stream's type, and SETTINGS that leave every default.
const GREETING: &[u8] = b"\0\x04\0";

/// A backend that has said nothing for this long may have died meanwhile.
const FRESH: Duration = Duration::from_millis(250);
/// Twice the requests that a client may have at once.
const MOST_OPENERS: usize = 200;

pub(super) struct Session {
    pub state: RefCell<State>,
    agenda: Rc<Agenda>,
    key: usize,
}

pub(super) struct State {
    pub quic: Connection,
    pub phone: Phone,
    pub streams: Slab<Slot>,
    /// Those who wait to open a stream.
    openers: Vec<Waker>,
    /// It takes no new request, and closes after its last.
    is_retired: bool,
    /// Its client has gone. Its close will say so, where a stopped answer would cancel a request that has come whole.
    pub is_abandoned: bool,
    /// Its backend has been asked for a sign of life, and has yet to give one.
    is_checking: bool,
    /// A second packet is acknowledged at once, where a lone one waits for 20 ms.
    owes_second_ping: bool,
    /// Its place among the uplink's timers, and whether it is on the agenda.
    pub armed: Time,
    pub is_listed: bool,
}

/// What is kept of a request's stream.
pub(super) struct Slot {
    pub id: StreamId,
    pub reader: Option<Waker>,
    pub writer: Option<Waker>,
    /// It may be quiet for long, so its backend's death is left for a keep-alive to find.
    pub is_lasting: bool,
    /// It changes nothing and has no answer yet, so it need not wait for a silent backend.
    pub is_impatient: bool,
    /// Since when its client has owed more of its body, and has not asked for more of its answer.
    pub awaits_body: Time,
    pub awaits_reader: Time,
    /// What the bridge holds for it outside the session.
    pub held_bytes: usize,
    /// It was given up, since its client stood still.
    pub is_overdue: bool,
}

impl Session {
    pub fn new(quic: Connection, phone: Phone, agenda: Rc<Agenda>, key: usize) -> Self {
        agenda.add(key);
        let state = RefCell::new(State {
            quic,
            phone,
            streams: Slab::new(),
            openers: Vec::new(),
            is_retired: false,
            is_abandoned: false,
            is_checking: false,
            owes_second_ping: false,
            armed: Time::NEVER,
            is_listed: true,
        });
        Self { state, agenda, key }
    }

    /// Whatever is done with the result is sent.
    pub fn act(&self) -> RefMut<'_, State> {
        let mut state = self.state.borrow_mut();
        if !std::mem::replace(&mut state.is_listed, true) {
            self.agenda.add(self.key);
        }
        state
    }

    pub fn is_retired(&self) -> bool {
        self.state.borrow().is_retired
    }

    pub fn retire(&self) {
        self.act().retire();
    }

    /// Holds new requests until a quiet backend has shown that it lives. A request that meets a dead one
    /// would have to fail, since nothing says that it never arrived.
    pub fn check(&self, now: Time) {
        let mut state = self.act();
        if state.quic.is_confirmed() && state.quic.heard_ago(now) >= FRESH && !state.is_checking {
            (state.is_checking, state.owes_second_ping) = (true, true);
            state.quic.wake(now);
        }
    }

    /// Gives a new stream's place in `streams`, unless the session is retired first. It waits for the
    /// handshake's confirmation, so that a failed handshake leaves no doubt about a request.
    pub async fn open(&self) -> Option<usize> {
        poll_fn(|cx| {
            let mut state = self.act();
            if state.is_retired {
                return Poll::Ready(None);
            }
            let is_usable = state.quic.is_confirmed() && !state.is_checking;
            let Some(id) = is_usable.then(|| state.quic.open(Dir::Bidi)).flatten() else {
                // Those that have been cancelled do not come back.
                if state.openers.len() >= MOST_OPENERS {
                    state.wake_openers();
                }
                if !state.openers.iter().any(|it| it.will_wake(cx.waker())) {
                    state.openers.push(cx.waker().clone());
                }
                return Poll::Pending;
            };
            Poll::Ready(Some(state.streams.insert(Slot {
                id,
                reader: None,
                writer: None,
                is_lasting: false,
                is_impatient: false,
                awaits_body: Time::NEVER,
                awaits_reader: Time::NEVER,
                held_bytes: 0,
                is_overdue: false,
            })))
        })
        .await
    }
}

impl State {
    pub fn receive(&mut self, now: Time, datagram: &mut [u8]) {
        let route = self.quic.route();
        _ = self.quic.receive(now, route, Ecn::NotEct, datagram);
        if self.is_checking && self.quic.heard_ago(now) < FRESH {
            self.is_checking = false;
            self.wake_openers();
        }
    }

    /// Wakes whoever can go on, and closes a session that is no longer needed.
    ///
    /// A backend that drains says so in the transport before its GOAWAY, and its settings are known.
    /// So its control stream is left unread.
    pub fn take_events(&mut self, now: Time) {
        while let Some(event) = self.quic.poll_event() {
            match event {
                Event::Connected => {
                    if let Some(control) = self.quic.open(Dir::Uni) {
                        _ = self.quic.write(control, GREETING);
                    }
                    self.wake_openers();
                }
                Event::Openable(_) => self.wake_openers(),
                Event::Readable(id) => self.wake(id, |it| &mut it.reader),
                Event::Writable(id) | Event::Stopped(id, _) => self.wake(id, |it| &mut it.writer),
                Event::Draining => self.retire(),
                Event::Silent | Event::Closed => {
                    self.retire();
                    self.streams.iter_mut().for_each(|(_, it)| it.wake());
                }
                _ => {}
            }
        }
        // A request's last bytes may still be on their way, if its answer came first.
        if self.is_retired
            && self.streams.is_empty()
            && self.quic.close_reason().is_none()
            && (self.quic.is_silent() || self.quic.watch_ends() != Owed::Bytes)
        {
            self.quic.close(now, Code::H3_NO_ERROR.value(), "");
        }
        let is_awaiting = self.streams.iter().any(|(_, it)| !it.is_lasting);
        self.quic.set_awaiting_answer(is_awaiting);
    }

    /// Call when all has been sent. Says whether there is more after all.
    pub fn follow_up(&mut self, now: Time) -> bool {
        let is_owed = std::mem::take(&mut self.owes_second_ping);
        if is_owed {
            self.quic.wake(now);
        }
        is_owed
    }

    fn retire(&mut self) {
        self.is_retired = true;
        self.wake_openers();
    }

    fn wake_openers(&mut self) {
        self.openers.drain(..).for_each(Waker::wake);
    }

    fn wake(&mut self, id: StreamId, who: fn(&mut Slot) -> &mut Option<Waker>) {
        let slot = self.streams.iter_mut().find(|(_, it)| it.id == id);
        (slot.and_then(|(_, it)| who(it).take()).into_iter()).for_each(Waker::wake);
    }
}

impl Slot {
    pub fn wake(&mut self) {
        let wakers = [self.reader.take(), self.writer.take()];
        wakers.into_iter().flatten().for_each(Waker::wake);
    }
}
