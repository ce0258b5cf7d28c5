//! This machine's own addresses.

use std::io;
use std::net::IpAddr;

/// The addresses that a socket bound to `listen` receives on, from other machines.
pub fn public_ips(listen: IpAddr) -> io::Result<Vec<IpAddr>> {
    if !listen.is_unspecified() {
        return Ok(vec![listen]);
    }
    let all = if_addrs::get_if_addrs()?.into_iter();
    let reachable = all.filter(|address| !address.is_loopback() && !address.is_link_local());
    let ips = reachable.map(|address| address.ip());
    Ok(ips.filter(|ip| ip.is_ipv4() || listen.is_ipv6()).collect())
}
