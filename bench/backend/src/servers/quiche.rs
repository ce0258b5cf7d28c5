//! quiche, which brings no I/O: this loop gives it Homing's batched sockets and no runtime.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Instant;

use anyhow::Result;
use homing_udp::{Datagram, Envelope, RecvBatch, SendBatch};
use quiche::{Config, Connection, ConnectionId, Header, RecvInfo};
use rustc_hash::FxHashMap;
use slab::Slab;

use crate::identity::Identity;
use crate::work::{self, Receipt};

const ID_LEN: usize = 16;

struct Server {
    config: Config,
    sessions: Slab<Box<Session>>,
    by_id: FxHashMap<ConnectionId<'static>, usize>,
    timers: BinaryHeap<Reverse<(Instant, usize)>>,
    touched: Vec<usize>,
    buffer: Vec<u8>,
    out: SendBatch,
}

struct Session {
    connection: Connection,
    first_id: ConnectionId<'static>,
    /// Each open stream, with a receipt if it is an upload.
    streams: Vec<(u64, Option<Receipt>)>,
    /// The earliest of its entries in `timers`.
    timer: Option<Instant>,
    touched: bool,
}

pub fn serve(identity: &Identity) -> Result<()> {
    let socket = super::bind()?;
    let mut poll = mio::Poll::new()?;
    let fd = std::os::fd::AsRawFd::as_raw_fd(&socket);
    let mut source = mio::unix::SourceFd(&fd);
    poll.registry()
        .register(&mut source, mio::Token(0), mio::Interest::READABLE)?;
    let mut server = Server {
        config: config(identity)?,
        sessions: Slab::new(),
        by_id: FxHashMap::default(),
        timers: BinaryHeap::new(),
        touched: Vec::new(),
        buffer: vec![0; work::UPLOAD_BUFFER],
        out: SendBatch::new(),
    };
    let (mut batch, mut events) = (RecvBatch::new(64), mio::Events::with_capacity(1));
    super::announce(&[socket.local_addr()]);
    loop {
        if !batch.is_full() {
            let next = server
                .timers
                .peek()
                .map(|Reverse((at, _))| *at - Instant::now());
            let _ = poll.poll(&mut events, next);
        }
        if socket.recv(&mut batch).is_ok() {
            batch
                .iter_mut()
                .for_each(|datagram| _ = server.receive(datagram));
        }
        server.run_timers();
        while let Some(index) = server.touched.pop() {
            server.serve(index);
        }
        socket.send(&mut server.out);
    }
}

fn config(identity: &Identity) -> Result<Config> {
    let path = |name| identity.directory.join(name).display().to_string();
    let mut config = Config::new(quiche::PROTOCOL_VERSION)?;
    config.load_cert_chain_from_pem_file(&path("certificate"))?;
    config.load_priv_key_from_pem_file(&path("key"))?;
    config.set_application_protos(&[work::ALPN])?;
    config.set_max_idle_timeout(work::IDLE_TIMEOUT.as_millis() as u64);
    config.set_initial_max_data(work::SESSION_WINDOW.into());
    config.set_initial_max_stream_data_bidi_remote(work::STREAM_WINDOW.into());
    config.set_initial_max_streams_bidi(work::STREAMS.into());
    config.set_active_connection_id_limit(4);
    Ok(config)
}

fn new_id() -> ConnectionId<'static> {
    rand::random::<[u8; ID_LEN]>().to_vec().into()
}

impl Server {
    fn receive(&mut self, datagram: Datagram<'_>) -> quiche::Result<()> {
        let Datagram {
            from, to, bytes, ..
        } = datagram;
        let header = Header::from_slice(bytes, ID_LEN)?;
        let index = match self.by_id.get(&header.dcid) {
            Some(&index) => index,
            None if header.ty == quiche::Type::Initial => {
                let (id, first_id) = (new_id(), header.dcid.into_owned());
                let index = self.sessions.insert(Box::new(Session {
                    connection: quiche::accept(&id, None, to, from, &mut self.config)?,
                    first_id: first_id.clone(),
                    streams: Vec::new(),
                    timer: None,
                    touched: false,
                }));
                self.by_id.extend([(id, index), (first_id, index)]);
                index
            }
            None => return Ok(()),
        };
        self.touch(index)
            .connection
            .recv(bytes, RecvInfo { from, to })
            .map(drop)
    }

    fn touch(&mut self, index: usize) -> &mut Session {
        let session = &mut self.sessions[index];
        if !std::mem::replace(&mut session.touched, true) {
            self.touched.push(index);
        }
        session
    }

    fn run_timers(&mut self) {
        let now = Instant::now();
        while let Some(&Reverse((at, index))) = self.timers.peek().filter(|it| it.0.0 <= now) {
            self.timers.pop();
            if self
                .sessions
                .get(index)
                .is_some_and(|it| it.timer == Some(at))
            {
                let session = self.touch(index);
                session.timer = None;
                session.connection.on_timeout();
            }
        }
    }

    fn serve(&mut self, index: usize) {
        let session = &mut *self.sessions[index];
        session.touched = false;
        while let Some(stream) = session.connection.stream_readable_next() {
            let _ = session.serve_stream(stream, &mut self.buffer);
        }
        let connection = &mut session.connection;
        while connection.path_event_next().is_some() {}
        while let Some(id) = connection.retired_scid_next() {
            self.by_id.remove(&id);
        }
        while connection.is_established() && connection.scids_left() > 0 {
            let id = new_id();
            if connection.new_scid(&id, rand::random(), false).is_err() {
                break;
            }
            self.by_id.insert(id, index);
        }
        while let Ok((len, info)) = connection.send(self.out.space(work::DATAGRAM.into())) {
            self.out.commit(Envelope::to(info.to), len);
        }
        if connection.is_closed() {
            for id in connection.source_ids().chain([&session.first_id]) {
                self.by_id.remove(&id.clone().into_owned());
            }
            self.sessions.remove(index);
        } else if let Some(at) = connection.timeout_instant()
            && session.timer.is_none_or(|set| at < set)
        {
            session.timer = Some(at);
            self.timers.push(Reverse((at, index)));
        }
    }
}

impl Session {
    /// Answers are far smaller than any window, so each is taken whole.
    fn serve_stream(&mut self, id: u64, buffer: &mut [u8]) -> quiche::Result<()> {
        loop {
            let (len, fin) = self.connection.stream_recv(id, buffer)?;
            let mut bytes = &buffer[..len];
            let known = self.streams.iter().position(|stream| stream.0 == id);
            let index = known.unwrap_or_else(|| {
                let upload = bytes.split_off_first() == Some(&work::UPLOAD);
                self.streams.push((id, upload.then(Receipt::default)));
                self.streams.len() - 1
            });
            match &mut self.streams[index].1 {
                None => _ = self.connection.stream_send(id, bytes, fin)?,
                Some(receipt) => {
                    receipt.add(bytes);
                    if fin {
                        self.connection.stream_send(id, &receipt.to_bytes(), true)?;
                    }
                }
            }
            if fin {
                self.streams.swap_remove(index);
            }
        }
    }
}
