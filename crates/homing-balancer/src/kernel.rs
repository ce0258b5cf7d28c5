//! Whether a balancer forwards in the kernel.

use std::net::{IpAddr, SocketAddr};
use std::thread;
use std::time::Duration;

use homing_fleet::View;
use homing_xdp::{Cause, Xdp};

use crate::shared::Shared;

/// How long a new filter can be bypassed for.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Where to forward with XDP.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum XdpUse {
    /// XDP forwards several times as many packets a core, so turn it on once your own cards show that gain.
    /// It is off because a whole fleet on it has broken promises (`journal/xdp-by-default.md`).
    #[default]
    Off,
    /// Wherever it loads and bypasses nothing, and otherwise on sockets.
    Auto,
    /// On this interface, or else the balancer does not start.
    On(String),
}

impl From<&str> for XdpUse {
    fn from(setting: &str) -> Self {
        match setting {
            "off" => Self::Off,
            "auto" => Self::Auto,
            interface => Self::On(interface.into()),
        }
    }
}

impl XdpUse {
    pub(crate) fn interface(&self, tunnel: IpAddr, phones: &[IpAddr]) -> Option<String> {
        match self {
            Self::Off => None,
            Self::On(interface) => Some(interface.clone()),
            Self::Auto => match Xdp::choose_interface(tunnel, phones) {
                Ok(interface) => Some(interface),
                Err(Cause::NotBuilt) => None,
                Err(cause) => {
                    tracing::info!("forwarding on sockets, and not with XDP: {cause}");
                    None
                }
            },
        }
    }

    pub(crate) fn attach(
        &self,
        interface: &str,
        public: SocketAddr,
        tunnel: SocketAddr,
        view: &View,
    ) -> Result<Option<Xdp>, homing_xdp::Error> {
        match Xdp::attach(interface, public, tunnel, view) {
            Ok(xdp) => {
                tracing::info!("forwarding in the kernel, with XDP on {interface}");
                Ok(Some(xdp))
            }
            Err(error) if *self == Self::Auto => {
                tracing::info!("forwarding on sockets: {error}");
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }
}

/// Gives up XDP for good once it would bypass a filter, and returns when the balancer stops.
/// It needs a thread of its own, since the kernel can be slow to answer.
pub(crate) fn yield_to_filters(shared: &Shared) {
    let mut in_use = shared.xdp.as_ref();
    while !shared.is_stopped() {
        if let Some(xdp) = in_use {
            let interface = xdp.lock().interface().to_owned();
            // A question that fails, as for want of a descriptor, is asked again.
            if let Err(cause @ Cause::Bypass(_)) = Xdp::expect_no_filters(&interface) {
                let link = xdp.lock().detach();
                drop(link);
                tracing::warn!("forwarding on sockets from now on, and not with XDP: {cause}");
                in_use = None;
            }
        }
        thread::park_timeout(LOOK_EVERY);
    }
}
