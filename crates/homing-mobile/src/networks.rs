//! The phone's networks, as the application reports them.

use std::cmp::Reverse;
use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::{Arc, Weak};

use homing::{DefaultRoute, Interface, Network, Proxy};
use parking_lot::Mutex;
use tokio::net::TcpSocket;

use crate::HomingError;
use crate::link::Link;
use crate::runtime::RUNTIME;

/// Past this, the oldest network that cannot be bound to is forgotten.
const MOST_NETWORKS: usize = 16;

/// The platform's way onto one network. Its methods must not call this library.
#[uniffi::export(with_foreign)]
pub trait NetworkAccess: Send + Sync {
    /// Ties a new UDP or TCP socket to the network. It must be quick, and must leave the descriptor open.
    /// If it throws, the network is passed over until the next report or `Networks.wake`.
    fn bind(&self, descriptor: i32) -> Result<(), HomingError>;
    /// The IP addresses of `host` on the network, as text. It may block.
    fn resolve(&self, host: String) -> Result<Vec<String>, HomingError>;
}

/// The networks that are up. Every client that is given this uses the system's choice among them, or
/// else the most preferred. If it may use none of them, as under a VPN, it uses the default route.
#[derive(uniffi::Object)]
pub struct Networks(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    standby: bool,
    is_charging: bool,
    chosen: Option<String>,
    /// The most preferred is first. Among equals the oldest is, so that a newcomer causes no move.
    up: Vec<Reported>,
    links: Vec<Weak<Link>>,
}

#[derive(Clone)]
pub(crate) struct Reported {
    pub name: String,
    preference: i32,
    /// Clients hold clones of this network, and must see a change to these two.
    is_metered: Arc<Mutex<Option<bool>>>,
    proxy: Arc<Mutex<Option<Proxy>>>,
    access: Access,
    all: Weak<Mutex<State>>,
}

#[derive(Clone)]
enum Access {
    Platform(Arc<dyn NetworkAccess>),
    /// The one with this name, which may return under another index.
    Interface(String),
    DefaultRoute,
}

#[uniffi::export]
impl Networks {
    /// With `standby`, the second network takes over when the first is silent or poor. Without,
    /// the first is left only when the application reports it down.
    #[uniffi::constructor(default(standby = true))]
    pub fn new(standby: bool) -> Self {
        let state = State {
            standby,
            ..State::default()
        };
        Self(Arc::new(state.into()))
    }

    /// A network is up. For a name that is up already, only the preference changes.
    pub fn up(&self, name: String, preference: i32, access: Arc<dyn NetworkAccess>) {
        self.report(name, preference, Access::Platform(access));
    }

    /// Like `up`, for the network behind an interface such as `en0`. By default that is `name`.
    #[uniffi::method(default(device = None))]
    pub fn interface_up(
        &self,
        name: String,
        preference: i32,
        device: Option<String>,
    ) -> Result<(), HomingError> {
        let device = device.unwrap_or_else(|| name.clone());
        let missing = |_| HomingError::invalid(format!("there is no interface named {device:?}"));
        Interface::named(&device).map_err(missing)?;
        self.report(name, preference, Access::Interface(device));
        Ok(())
    }

    /// The system has made this network its default, so it comes first, whatever its preference.
    /// It need not be up yet.
    pub fn system_chose(&self, name: String) {
        self.change(|state| state.chosen = Some(name));
    }

    /// Says whether the phone is on a charger. A metered standby is then kept warm, which wakes its
    /// radio every 9 s. On battery, as by default, it is left alone until the first network falters.
    pub fn set_charging(&self, charging: bool) {
        self.change(|state| state.is_charging = charging);
    }

    /// Says whether a network that is up is metered. One that is not is kept warm as a standby.
    /// By default all are metered but one that is preferred to every other. A quiet phone always
    /// watches on a network that it is told is unmetered, and gives UDP longer on one that it is told is metered.
    pub fn set_metered(&self, name: String, metered: bool) {
        self.change(|state| {
            _ = state
                .find(&name)
                .map(|it| *it.is_metered.lock() = Some(metered))
        });
    }

    /// Gives the HTTP proxy of a network that is up, for where UDP fails. `url` is `HOST:PORT` or
    /// `http://USER:PASSWORD@HOST:PORT`, and `except` lists the hosts that are reached without it.
    #[uniffi::method(default(except = []))]
    pub fn set_proxy(
        &self,
        name: String,
        url: Option<String>,
        except: Vec<String>,
    ) -> Result<(), HomingError> {
        let proxy = url.map(|url| Proxy::new(&url, &except.join(",")));
        let proxy = proxy.transpose().map_err(HomingError::invalid)?;
        if let Some(network) = self.0.lock().find(&name) {
            *network.proxy.lock() = proxy;
        }
        Ok(())
    }

    /// A network is gone. With none left, sessions wait for up to three minutes.
    pub fn down(&self, name: String) {
        self.change(|state| state.up.retain(|network| network.name != name));
    }

    /// The phone or the application has woken, so sessions may have expired or lost their sockets.
    pub fn wake(&self) {
        self.change(|_| ());
        let links = self.0.lock().links.clone();
        (links.iter().filter_map(Weak::upgrade)).for_each(|link| link.wake());
    }
}

impl Networks {
    pub(crate) fn attach(&self, link: &Arc<Link>) {
        self.change(|state| state.links.push(Arc::downgrade(link)));
    }

    fn report(&self, name: String, preference: i32, access: Access) {
        self.change(|State { up, .. }| {
            match up.iter_mut().find(|network| network.name == name) {
                Some(known) => known.preference = preference,
                None => up.push(Reported {
                    name,
                    preference,
                    is_metered: Arc::default(),
                    proxy: Arc::new(DefaultRoute.proxy().into()),
                    access,
                    all: Arc::downgrade(&self.0),
                }),
            }
            up.sort_by_key(|network| Reverse(network.preference));
        });
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.0.lock();
        change(&mut state);
        state.apply();
    }
}

impl State {
    fn find(&mut self, name: &str) -> Option<&mut Reported> {
        self.up.iter_mut().find(|network| network.name == name)
    }

    fn is_metered(&self, network: &Reported) -> bool {
        let rivals = self
            .up
            .iter()
            .filter(|it| it.preference >= network.preference);
        network.is_metered.lock().unwrap_or(rivals.count() > 1)
    }

    fn apply(&mut self) {
        self.links.retain(|link| link.strong_count() > 0);
        if self.up.len() > MOST_NETWORKS
            && let Some(oldest) = self.up.iter().position(|it| !it.may_be_used())
        {
            self.up.remove(oldest);
        }
        let ranked = self.ranked();
        let is_warm = self.is_charging || ranked.get(1).is_some_and(|it| !self.is_metered(it));
        for link in self.links.iter().filter_map(Weak::upgrade) {
            _ = link.client().map(|client| client.set_standby_warm(is_warm));
            link.use_networks(&ranked, self.standby);
        }
    }

    /// The networks to use, best first. The system is asked only about those that would get a role.
    fn ranked(&self) -> Vec<Reported> {
        let mut up = self.up.clone();
        up.sort_by_key(|network| Some(&network.name) != self.chosen.as_ref());
        let (mut ranked, roles) = (Vec::new(), 1 + usize::from(self.standby));
        let first = up.first().cloned();
        for network in up {
            if ranked.len() >= roles || network.may_be_used() {
                ranked.push(network);
            }
        }
        if let Some(first) = first.filter(|_| ranked.is_empty()) {
            ranked.push(Reported {
                name: String::new(),
                is_metered: Arc::default(),
                access: Access::DefaultRoute,
                all: Weak::new(),
                ..first
            });
        }
        ranked
    }
}

impl Reported {
    /// False if the network is gone unreported, or the system forbids it.
    fn may_be_used(&self) -> bool {
        match &self.access {
            Access::Platform(access) => (DefaultRoute.socket(([0; 4], 0).into()))
                .map_or(true, |socket| access.bind(socket.as_raw_fd()).is_ok()),
            Access::Interface(device) => Interface::named(device).is_ok(),
            Access::DefaultRoute => true,
        }
    }

    /// This is called under a client's lock, so the ranking is left to the library's thread.
    fn rank_again(&self) {
        let all = self.all.clone();
        RUNTIME.spawn(async move { all.upgrade().map(|all| all.lock().apply()) });
    }

    /// `make` gives a socket on the network that it is given.
    fn tied<S: AsRawFd>(&self, make: impl Fn(&dyn Network) -> io::Result<S>) -> io::Result<S> {
        match &self.access {
            Access::Platform(access) => {
                let socket = make(&DefaultRoute)?;
                let bound = access.bind(socket.as_raw_fd());
                (bound.inspect_err(|_| self.rank_again())).map_err(io::Error::other)?;
                Ok(socket)
            }
            Access::Interface(device) => {
                make(&Interface::named(device).inspect_err(|_| self.rank_again())?)
            }
            Access::DefaultRoute => make(&DefaultRoute),
        }
    }
}

impl Network for Reported {
    fn name(&self) -> Option<String> {
        (!self.name.is_empty()).then(|| self.name.clone())
    }

    fn socket(&self, server: SocketAddr) -> io::Result<UdpSocket> {
        self.tied(|network| network.socket(server))
    }

    fn tcp_socket(&self, server: SocketAddr) -> io::Result<TcpSocket> {
        self.tied(|network| network.tcp_socket(server))
    }

    fn is_metered(&self) -> Option<bool> {
        *self.is_metered.lock()
    }

    fn proxy(&self) -> Option<Proxy> {
        self.proxy.lock().clone()
    }

    fn resolve(&self, host: &str) -> io::Result<Vec<IpAddr>> {
        match &self.access {
            Access::Platform(access) => {
                let found = access.resolve(host.into()).map_err(io::Error::other)?;
                Ok(found.iter().filter_map(|ip| ip.parse().ok()).collect())
            }
            Access::Interface(device) => Interface::named(device)?.resolve(host),
            Access::DefaultRoute => DefaultRoute.resolve(host),
        }
    }
}
