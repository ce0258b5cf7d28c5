//! The interface on which a balancer may use XDP unasked: one where it changes nothing but the cost.

use std::io;
use std::net::IpAddr;

use homing_netlink::{Message, attribute, interface_to};

use crate::{Cause, Xdp, host};

const NETDEV_CMD_DEV_GET: u8 = 1;
const NETDEV_A_DEV_IFINDEX: u16 = 1;
const NETDEV_A_DEV_XDP_FEATURES: u16 = 3;
const NETDEV_XDP_ACT_NDO_XMIT: u64 = 4;

impl Xdp {
    /// The interface that has the `tunnel` address, if the routes to `phones` leave by it too.
    pub fn choose_interface(tunnel: IpAddr, phones: &[IpAddr]) -> Result<String, Cause> {
        crate::expect_program()?;
        let all = if_addrs::get_if_addrs().map_err(Cause::Host)?;
        let own = all.into_iter().find(|it| it.ip() == tunnel);
        let (index, name) =
            (own.and_then(|it| it.index.zip(Some(it.name)))).ok_or(Cause::NoInterface)?;
        let leaves_by_it = |&it: &IpAddr| interface_to(it.to_canonical(), 0) == Some(index);
        if phones.is_empty() || !phones.iter().all(leaves_by_it) {
            return Err(Cause::TwoInterfaces);
        }
        host::check_privileges()?;
        // An address's label may follow the name.
        let name = name.split(':').next().unwrap_or_default();
        Self::expect_no_filters(name)?;
        if is_veth(index).map_err(Cause::Host)? && !takes_frames(index).map_err(Cause::Host)? {
            return Err(Cause::DeafPeer);
        }
        Ok(name.into())
    }
}

fn is_veth(index: u32) -> io::Result<bool> {
    let mut head = [0; 16];
    head[4..8].copy_from_slice(&index.to_ne_bytes());
    let links = Message::new(head).ask(libc::RTM_GETLINK, 0)?;
    let mut infos = links.iter().filter_map(|it| it.get(libc::IFLA_LINKINFO));
    Ok(infos.any(|it| attribute(it, libc::IFLA_INFO_KIND) == Some(b"veth\0")))
}

/// A veth drops what XDP sends back, unless its peer has GRO on or a program of its own.
fn takes_frames(index: u32) -> io::Result<bool> {
    let ask = |family: u16, command: u8, kind: u16, value: &[u8]| {
        let mut question = Message::new([command, 1, 0, 0]);
        question.put(kind, value);
        let answer = question.ask_of(libc::NETLINK_GENERIC, family, 0)?.pop();
        answer.ok_or(io::Error::from(io::ErrorKind::Unsupported))
    };
    let family = ask(
        libc::GENL_ID_CTRL as u16,
        libc::CTRL_CMD_GETFAMILY as u8,
        libc::CTRL_ATTR_FAMILY_NAME as u16,
        b"netdev\0",
    )?;
    let Some(&[a, b]) = family.get(libc::CTRL_ATTR_FAMILY_ID as u16) else {
        return Ok(false);
    };
    let (family, index) = (u16::from_ne_bytes([a, b]), index.to_ne_bytes());
    let device = ask(family, NETDEV_CMD_DEV_GET, NETDEV_A_DEV_IFINDEX, &index)?;
    let features = device
        .get(NETDEV_A_DEV_XDP_FEATURES)
        .and_then(|it| it.try_into().ok());
    Ok(features.is_some_and(|it| u64::from_ne_bytes(it) & NETDEV_XDP_ACT_NDO_XMIT != 0))
}
