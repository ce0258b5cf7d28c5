//! Loads the balancer's kernel program, and keeps its maps in step with the balancer's view.
//!
//! The program is in `kernel/`. Only `./build` compiles it in, so that an ordinary build needs
//! nothing but stable Rust. `docs/xdp.md` is the manual.

mod ciphers;
mod error;
mod host;
mod layout;

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::net::SocketAddr;

use aya::maps::{Array, HashMap, Map, MapData, MapError, PerCpuArray};
use aya::programs::XdpMode;
use aya::programs::xdp::XdpLink;
use aya::{Ebpf, Pod};
use homing_fleet::View;
use homing_host::public_ips;
use homing_route::{ATTEMPTS, Endpoint, LABELS};

use crate::ciphers::{Ciphers, ID_KEYS};
pub use crate::error::{Cause, Error};
pub use crate::layout::Counters;
use crate::layout::{MAX_PUBLIC_IPS, MAX_WORKERS, NextHop, Settings, id_key_index, worker_key};

static PROGRAM: &[u8] = aya::include_bytes_aligned!(concat!(env!("OUT_DIR"), "/program"));

fn expect_program() -> Result<(), Cause> {
    (!PROGRAM.is_empty()).then_some(()).ok_or(Cause::NotBuilt)
}

// SAFETY: these are `repr(C)` and made of integers, so any bytes are a valid value.
unsafe impl Pod for Settings {}
// SAFETY: as above.
unsafe impl Pod for NextHop {}
// SAFETY: as above.
unsafe impl Pod for Counters {}

/// The program, attached to one interface. It detaches when this is dropped or the process dies.
pub struct Xdp {
    interface: String,
    public: SocketAddr,
    tunnel: SocketAddr,
    settings: Array<MapData, Settings>,
    active: Array<MapData, u32>,
    serial: u32,
    /// The ID keys in use, and the key to the cache of what they have opened.
    id_keys: [Option<[u8; 16]>; ID_KEYS],
    mask_key: [u64; 10],
    workers: HashMap<MapData, u64, NextHop>,
    /// The keys in `workers`.
    direct: HashSet<u64>,
    lives: HashMap<MapData, u64, u32>,
    /// The entries of `lives`.
    sound: BTreeMap<u64, u32>,
    counters: PerCpuArray<MapData, Counters>,
    ciphers: Ciphers,
    link: Option<XdpLink>,
    program: Ebpf,
}

impl Xdp {
    /// Fails if this binary has no program, or this machine no such interface.
    pub fn check(interface: &str) -> Result<(), Error> {
        let outcome = expect_program().and_then(|()| host::expect_interface(interface));
        outcome.map_err(|cause| Error {
            interface: interface.into(),
            cause,
        })
    }

    /// Starts forwarding what `interface` receives for `public` and `tunnel`. Sockets must be
    /// listening on both, for the packets that the program leaves alone.
    pub fn attach(
        interface: &str,
        public: SocketAddr,
        tunnel: SocketAddr,
        view: &View,
    ) -> Result<Self, Error> {
        let attach = || {
            expect_program()?;
            host::check_privileges()?;
            host::check_interface(interface, public.ip(), tunnel.ip())?;
            let (ciphers, linked) = Ciphers::link(PROGRAM)?;
            let mut program = Ebpf::load(&linked).map_err(Cause::load)?;
            let mut xdp = Self {
                interface: interface.into(),
                public,
                tunnel,
                settings: take_map(&mut program, "SETTINGS")?,
                active: take_map(&mut program, "ACTIVE")?,
                serial: 0,
                id_keys: [None; ID_KEYS],
                mask_key: [0; 10],
                workers: take_map(&mut program, "WORKERS")?,
                direct: HashSet::new(),
                lives: take_map(&mut program, "LIVES")?,
                sound: BTreeMap::new(),
                counters: take_map(&mut program, "COUNTERS")?,
                ciphers,
                link: None,
                program,
            };
            xdp.write_maps(view)?;
            let entry = xdp
                .program
                .program_mut("homing")
                .expect("the program has this entry");
            let entry: &mut aya::programs::Xdp = entry.try_into().map_err(Cause::load)?;
            entry.load().map_err(Cause::load)?;
            // The generic mode would see runs of datagrams that the kernel has already merged.
            let link = entry.attach(interface, XdpMode::Driver);
            let link = link.and_then(|it| entry.take_link(it));
            xdp.link = Some(link.map_err(Cause::attach)?);
            Ok(xdp)
        };
        attach().map_err(|cause| Error {
            interface: interface.into(),
            cause,
        })
    }

    pub fn interface(&self) -> &str {
        &self.interface
    }

    /// Once the result is dropped, every packet goes to the sockets. The counters keep their values.
    pub fn detach(&mut self) -> impl Sized + use<> {
        self.link.take()
    }

    /// Routes by `view` from now on.
    pub fn update(&mut self, view: &View) -> Result<(), Error> {
        self.write_maps(view).map_err(|cause| self.error(cause))
    }

    pub fn counters(&self) -> Counters {
        let each_cpu = self.counters.get(&0, 0).expect("the map has one entry");
        let sum = |pick: fn(&Counters) -> u64| each_cpu.iter().map(pick).sum();
        Counters {
            to_backend_packets: sum(|cpu| cpu.to_backend_packets),
            to_backend_bytes: sum(|cpu| cpu.to_backend_bytes),
            to_phone_packets: sum(|cpu| cpu.to_phone_packets),
            to_phone_bytes: sum(|cpu| cpu.to_phone_bytes),
            watches_absorbed: sum(|cpu| cpu.watches_absorbed),
            watches_answered: sum(|cpu| cpu.watches_answered),
            invalid_id: sum(|cpu| cpu.invalid_id),
            passed: sum(|cpu| cpu.passed),
            no_next_hop: sum(|cpu| cpu.no_next_hop),
        }
    }

    fn error(&self, cause: Cause) -> Error {
        let interface = self.interface.clone();
        Error { interface, cause }
    }

    fn write_maps(&mut self, view: &View) -> Result<(), Cause> {
        let direct = view.direct().take(MAX_WORKERS as usize).map(worker_key);
        let direct: HashSet<u64> = direct.collect();
        for gone in self.direct.difference(&direct) {
            self.workers.remove(gone)?;
        }
        for new in direct.difference(&self.direct) {
            self.workers.insert(new, NextHop::default(), 0)?;
        }
        self.direct = direct;

        let sound = view.sound().take(MAX_WORKERS as usize);
        let sound = BTreeMap::from_iter(sound.map(|it| (worker_key(it.worker), it.incarnation)));
        for gone in self.sound.keys().filter(|it| !sound.contains_key(it)) {
            self.lives.remove(gone)?;
        }
        for (worker, life) in sound.iter().filter(|it| self.sound.get(it.0) != Some(it.1)) {
            self.lives.insert(worker, life, 0)?;
        }
        self.sound = sound;

        // The new serial voids the program's copies of the workers, so it must come after them.
        self.serial = self.serial.wrapping_add(1);
        // A packet takes microseconds and views come milliseconds apart, so the spare copy is idle.
        let spare = self.serial % 2;
        let settings = self.prepare(view, spare)?;
        self.settings.set(spare, settings, 0)?;
        Ok(self.active.set(0, spare, 0)?)
    }

    fn prepare(&mut self, view: &View, copy: u32) -> Result<Settings, Cause> {
        let id_keys = id_keys(view);
        if id_keys != self.id_keys {
            // An ID must stop working when its key goes.
            for word in &mut self.mask_key {
                *word = getrandom::u64().map_err(|error| Cause::Host(io::Error::other(error)))?;
            }
            self.id_keys = id_keys;
        }
        let mut settings = Settings {
            tunnel: self.tunnel.into(),
            // No unicast address is all ones.
            public_ips: [[u64::MAX; 2]; MAX_PUBLIC_IPS],
            public_port: self.public.port().into(),
            epoch: view.epoch(),
            tunnel_key: view.tunnel_keys().current,
            reset_keys: view.reset_keys(),
            watch_pace: view.pace().steps().into(),
            range: *view.range(),
            id_keys_held: 0,
            first_cipher: copy * ID_KEYS as u32,
            serial: self.serial,
            mask_key: self.mask_key,
            tick_ns: host::tick_ns(),
            lacks_keys: view.stranded_epoch().is_some().into(),
            takes_loopback: host::takes_loopback(&self.interface).into(),
        };
        for (slot, ip) in settings
            .public_ips
            .iter_mut()
            .zip(public_ips(self.public.ip()).map_err(Cause::Host)?)
        {
            *slot = Endpoint::from(SocketAddr::new(ip, 0)).ip;
        }
        for (index, key) in (0..).zip(id_keys) {
            if let Some(key) = key {
                self.ciphers.install(settings.first_cipher + index, &key)?;
                settings.id_keys_held |= 1 << index;
            }
        }
        Ok(settings)
    }
}

fn id_keys(view: &View) -> [Option<[u8; 16]>; ID_KEYS] {
    let mut keys = [None; ID_KEYS];
    for label in 0..LABELS as u8 {
        for attempt in ATTEMPTS {
            let key = view.id_keys().key(label, attempt);
            keys[id_key_index(label, attempt)] = key.map(|key| *key.bytes());
        }
    }
    keys
}

fn take_map<M: TryFrom<Map, Error = MapError>>(
    program: &mut Ebpf,
    name: &str,
) -> Result<M, MapError> {
    program
        .take_map(name)
        .expect("the program has this map")
        .try_into()
}
