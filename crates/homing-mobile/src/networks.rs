//! The phone's networks, as the application reports them.

use std::cmp::Reverse;
use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::{Arc, Weak};

use homing::{DefaultRoute, Interface, Network};
use parking_lot::Mutex;

use crate::HomingError;
use crate::link::Link;

/// The platform's way onto one network. Its methods must not call this library.
#[uniffi::export(with_foreign)]
pub trait NetworkAccess: Send + Sync {
    /// Ties a new UDP socket to the network. It must be quick, and must leave the descriptor open.
    fn bind(&self, descriptor: i32) -> Result<(), HomingError>;
    /// The IP addresses of `host` on the network, as text. It may block.
    fn resolve(&self, host: String) -> Result<Vec<String>, HomingError>;
}

/// The networks that are up. Every client that is given this uses the most preferred one.
#[derive(uniffi::Object)]
pub struct Networks {
    standby: bool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The most preferred is first. Among equals the oldest is, so that a newcomer causes no move.
    up: Vec<Reported>,
    links: Vec<Weak<Link>>,
}

#[derive(Clone)]
pub(crate) struct Reported {
    pub name: String,
    preference: i32,
    access: Access,
}

#[derive(Clone)]
enum Access {
    Platform(Arc<dyn NetworkAccess>),
    Interface(Interface),
}

#[uniffi::export]
impl Networks {
    /// With `standby`, the second network is kept validated, which costs an exchange on it every
    /// 15 s. A silent first network is then left within a second. Without, it is left only when the
    /// application reports it down.
    #[uniffi::constructor(default(standby = true))]
    pub fn new(standby: bool) -> Self {
        let state = Mutex::default();
        Self { standby, state }
    }

    /// A network is up. For a name that is up already, only the preference changes.
    pub fn up(&self, name: String, preference: i32, access: Arc<dyn NetworkAccess>) {
        self.report(name, preference, Access::Platform(access));
    }

    /// Like `up`, for the network behind an interface with a name such as `en0`.
    pub fn interface_up(&self, name: String, preference: i32) -> Result<(), HomingError> {
        let missing = |_| HomingError::invalid(format!("there is no interface named {name:?}"));
        let interface = Interface::named(&name).map_err(missing)?;
        self.report(name, preference, Access::Interface(interface));
        Ok(())
    }

    /// A network is gone. With none left, sessions wait for up to three minutes.
    pub fn down(&self, name: String) {
        self.change(|state| state.up.retain(|network| network.name != name));
    }

    /// The phone or the application has woken, so sessions may have expired or lost their sockets.
    pub fn wake(&self) {
        let links = self.state.lock().links.clone();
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
                    access,
                }),
            }
            up.sort_by_key(|network| Reverse(network.preference));
        });
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        change(&mut state);
        state.links.retain(|link| link.strong_count() > 0);
        for link in state.links.iter().filter_map(Weak::upgrade) {
            link.use_networks(&state.up, self.standby);
        }
    }
}

impl Network for Reported {
    fn socket(&self, server: SocketAddr) -> io::Result<UdpSocket> {
        match &self.access {
            Access::Interface(interface) => interface.socket(server),
            Access::Platform(access) => {
                let socket = DefaultRoute.socket(server)?;
                access.bind(socket.as_raw_fd()).map_err(io::Error::other)?;
                Ok(socket)
            }
        }
    }

    fn resolve(&self, host: &str) -> io::Result<Vec<IpAddr>> {
        match &self.access {
            Access::Interface(interface) => interface.resolve(host),
            Access::Platform(access) => {
                let found = access.resolve(host.into()).map_err(io::Error::other)?;
                Ok(found.iter().filter_map(|ip| ip.parse().ok()).collect())
            }
        }
    }
}
