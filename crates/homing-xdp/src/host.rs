//! What the program needs to know of this machine.

mod choice;
mod filters;

use std::net::IpAddr;
use std::path::Path;
use std::{fs, io};

use homing_host::public_ips;
use rustix::thread::{CapabilitySet, capabilities};
use rustix::time::{ClockId, clock_getres};

use crate::Cause;

/// Without `CAP_PERFMON` the kernel would blame the program's pointer arithmetic.
pub(crate) fn check_privileges() -> Result<(), Cause> {
    let held = capabilities(None)
        .map_err(|errno| Cause::Host(errno.into()))?
        .effective;
    let may_load = held.contains(CapabilitySet::BPF | CapabilitySet::PERFMON)
        || held.contains(CapabilitySet::SYS_ADMIN);
    (may_load && held.contains(CapabilitySet::NET_ADMIN))
        .then_some(())
        .ok_or(Cause::NotPermitted)
}

/// The coarse clock advances once in each of the kernel's ticks.
pub(crate) fn tick_ns() -> u32 {
    clock_getres(ClockId::MonotonicCoarse).tv_nsec as u32
}

pub(crate) fn expect_interface(interface: &str) -> Result<(), Cause> {
    let is_name = !interface.is_empty() && !interface.contains(['/', '\0']);
    let exists = is_name
        && Path::new("/proc/sys/net/ipv4/conf")
            .join(interface)
            .exists();
    exists.then_some(()).ok_or(Cause::NoInterface)
}

/// Whether the kernel lets loopback addresses come in by the interface.
pub(crate) fn takes_loopback(interface: &str) -> bool {
    let setting = |it| fs::read(format!("/proc/sys/net/ipv4/conf/{it}/route_localnet"));
    [interface, "all"]
        .into_iter()
        .any(|it| setting(it).is_ok_and(|value| value.trim_ascii() != b"0"))
}

/// Without forwarding the kernel answers no routing question, and every packet would quietly take
/// the socket path. It is enough that loopback forwards, which makes the machine no router.
pub(crate) fn check_interface(
    interface: &str,
    listen: IpAddr,
    tunnel: IpAddr,
) -> Result<(), Cause> {
    expect_interface(interface)?;
    for ip in public_ips(listen)
        .map_err(Cause::Host)?
        .into_iter()
        .chain([tunnel])
    {
        let family = if ip.is_ipv4() { "ipv4" } else { "ipv6" };
        let setting = |interface| format!("net/{family}/conf/{interface}/forwarding");
        let forwards = |interface| match fs::read(Path::new("/proc/sys").join(setting(interface))) {
            Ok(value) => Ok(value.trim_ascii() != b"0"),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Err(Cause::NoInterface),
            Err(error) => Err(Cause::Host(error)),
        };
        if !forwards(interface)? && !forwards("lo")? {
            // Any interface's IPv6 forwarding would otherwise delete a default route that came from a
            // router's advertisements.
            let keep_route = format!("net/ipv6/conf/{interface}/accept_ra=2 ");
            let first = if ip.is_ipv4() { "" } else { &keep_route };
            return Err(Cause::NotForwarding(format!("{first}{}=1", setting("lo"))));
        }
    }
    Ok(())
}
