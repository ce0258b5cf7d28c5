//! Finds the filters that the program would bypass, since it comes before them all.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;

use aya_obj::generated::bpf_attach_type::{
    self, BPF_CGROUP_INET_EGRESS, BPF_CGROUP_INET_INGRESS, BPF_TCX_EGRESS, BPF_TCX_INGRESS,
};
use aya_obj::generated::{BPF_F_QUERY_EFFECTIVE, bpf_cmd};
use homing_netlink::Message;

use crate::ciphers::{blank, bpf};
use crate::{Cause, Xdp};

const NFT_LIST_CHAINS: u16 = (libc::NFNL_SUBSYS_NFTABLES << 8 | libc::NFT_MSG_GETCHAIN) as u16;
const NFTA_CHAIN_HOOK: u16 = 4;
const XFRM_MSG_GETPOLICY: u16 = 0x15;
/// Where `tc` keeps the filters of an `ingress` or `clsact` discipline.
const TC_PARENTS: [u32; 2] = [0xffff_fff2, 0xffff_fff3];

impl Xdp {
    /// Fails if any filter could apply to this process's packets on `interface`.
    pub fn expect_no_filters(interface: &str) -> Result<(), Cause> {
        let found = || {
            Ok(if has_firewall()? {
                Err(Cause::Bypass("this machine's firewall or NAT"))
            } else if has_ipsec()? {
                Err(Cause::Bypass("this machine's IPsec policies"))
            } else if has_tc_filter(interface)? {
                Err(Cause::Bypass("the interface's `tc` filters"))
            } else if has_cgroup_filter()? {
                Err(Cause::Bypass("the filters of this process's cgroup"))
            } else {
                Ok(())
            })
        };
        found().map_err(Cause::Host)?
    }
}

/// Whether any rules can filter or translate this network namespace's packets.
fn has_firewall() -> io::Result<bool> {
    let chains =
        Message::new([0; 4]).ask_of(libc::NETLINK_NETFILTER, NFT_LIST_CHAINS, libc::NLM_F_DUMP);
    let has_hook = match chains {
        Err(error) if error.raw_os_error() == Some(libc::EPROTONOSUPPORT) => false,
        chains => chains?.iter().any(|it| it.get(NFTA_CHAIN_HOOK).is_some()),
    };
    let has_tables = |family| {
        let names = fs::read(format!("/proc/thread-self/net/{family}_tables_names"));
        names.map_or_else(
            |it| it.kind() != io::ErrorKind::NotFound,
            |it| !it.is_empty(),
        )
    };
    Ok(has_hook || has_tables("ip") || has_tables("ip6"))
}

/// The program would send in the clear what a policy has the kernel encrypt, and take what it would refuse.
fn has_ipsec() -> io::Result<bool> {
    match Message::new([]).ask_of(libc::NETLINK_XFRM, XFRM_MSG_GETPOLICY, libc::NLM_F_DUMP) {
        Err(error) if error.raw_os_error() == Some(libc::EPROTONOSUPPORT) => Ok(false),
        policies => Ok(!policies?.is_empty()),
    }
}

fn has_tc_filter(interface: &str) -> io::Result<bool> {
    let any_socket = std::os::unix::net::UnixDatagram::unbound()?;
    let index = rustix::net::netdevice::name_to_index(any_socket, interface)?;
    for parent in TC_PARENTS {
        let mut head = [0; 20];
        head[4..8].copy_from_slice(&index.to_ne_bytes());
        head[12..16].copy_from_slice(&parent.to_ne_bytes());
        if !(Message::new(head).ask(libc::RTM_GETTFILTER, libc::NLM_F_DUMP)?).is_empty() {
            return Ok(true);
        }
    }
    has_program(index, [BPF_TCX_INGRESS, BPF_TCX_EGRESS], 0)
}

/// systemd's `IPAddressDeny` is one.
fn has_cgroup_filter() -> io::Result<bool> {
    let groups = fs::read_to_string("/proc/self/cgroup")?;
    let Some(own) = groups.lines().find_map(|it| it.strip_prefix("0::")) else {
        return Ok(false);
    };
    let mut folders = ["/sys/fs/cgroup/unified", "/sys/fs/cgroup"].into_iter();
    let root = folders.find(|it| fs::exists(format!("{it}/cgroup.controllers")).unwrap_or(false));
    let Some(root) = root else {
        return Ok(false);
    };
    let group = File::open(format!("{root}{own}"))?;
    let hooks = [BPF_CGROUP_INET_INGRESS, BPF_CGROUP_INET_EGRESS];
    has_program(group.as_raw_fd() as u32, hooks, BPF_F_QUERY_EFFECTIVE)
}

/// aya's own queries open each program, which takes `CAP_SYS_ADMIN`.
fn has_program(target: u32, hooks: [bpf_attach_type; 2], flags: u32) -> io::Result<bool> {
    for hook in hooks {
        let mut attributes = blank();
        // SAFETY: the query holds no address, so the kernel gives only the count.
        let count = unsafe {
            let query = &mut attributes.query;
            query.__bindgen_anon_1.target_fd = target;
            (query.attach_type, query.query_flags) = (hook as u32, flags);
            bpf(bpf_cmd::BPF_PROG_QUERY, &mut attributes)
                .map(|_| attributes.query.__bindgen_anon_2.count)
        };
        match count {
            Ok(0) => {}
            Ok(_) => return Ok(true),
            // This kernel was built without that hook.
            Err(error) if error.raw_os_error() == Some(libc::EINVAL) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(false)
}
