//! Resolves a name on one network, which may not be the one that the system's resolver would use.

use std::net::IpAddr;
use std::time::{Duration, Instant};
use std::{io, thread};

#[cfg(target_vendor = "apple")]
use super::dns_service::Question;
#[cfg(not(target_vendor = "apple"))]
use super::nameservers::Question;
use super::{DefaultRoute, Network, is_native};

const PATIENCE: Duration = Duration::from_secs(3);
/// The nameservers may be out of the network's reach, so the system's answer waits only this long.
const AFTER_THE_SYSTEM: Duration = Duration::from_millis(150);
/// One family's addresses wait this long for the other's (RFC 8305 §3), if they have a route.
const AFTER_ONE_FAMILY: Duration = Duration::from_millis(50);
const STEP: Duration = Duration::from_millis(2);

/// Asks for `host` over `network`'s own sockets, and asks the system's resolver beside that. The
/// network's answer is preferred, since only it knows that network's NAT64 and private addresses.
/// This blocks, so it suits [`Network::resolve`].
pub fn resolve_through(network: &dyn Network, host: &str) -> io::Result<Vec<IpAddr>> {
    let Some(mut question) = Question::ask(network, host) else {
        return DefaultRoute.resolve(host);
    };
    let (name, (tell, told)) = (host.to_owned(), std::sync::mpsc::channel());
    thread::Builder::new().spawn(move || tell.send(DefaultRoute.resolve(&name)))?;
    let (mut found, mut checked, mut of_system) = (Vec::new(), 0, None);
    let latest = Instant::now() + PATIENCE;
    let mut deadline = latest;
    while !question.read(&mut found) && Instant::now() < deadline {
        of_system = of_system.or_else(|| told.try_recv().ok());
        let has_route = (found[checked..].iter()).any(|&ip| is_native(network, (ip, 443).into()));
        // The nameservers are within reach after all.
        if checked == 0 && !found.is_empty() {
            deadline = latest;
        }
        checked = found.len();
        let wait = match of_system {
            _ if has_route => AFTER_ONE_FAMILY,
            Some(Ok(_)) if found.is_empty() => AFTER_THE_SYSTEM,
            _ => PATIENCE,
        };
        deadline = deadline.min(Instant::now() + wait);
        thread::sleep(STEP);
    }
    match (found.is_empty(), of_system) {
        (false, _) => Ok(found),
        (true, Some(answer)) => answer,
        (true, None) => told.recv().map_err(io::Error::other)?,
    }
}
