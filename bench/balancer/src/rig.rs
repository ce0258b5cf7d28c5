//! Two namespaces and a veth pair that stands for a one-armed network card.

use std::time::Duration;
use std::{fs, process};

use anyhow::{Context, Result, ensure};
use nix::net::if_::if_nametoindex;

use crate::cores::{self, pin};
use crate::load::Load;
use crate::programs::Programs;
use crate::subject::{Running, Subject};
use crate::support::namespace::Namespace;

pub const ARM_MAC: [u8; 6] = [2, 0, 0, 0, 0, 1];
pub const WIRE_MAC: [u8; 6] = [2, 0, 0, 0, 0, 2];

/// How long a card holds back its interrupts for a balancer in user space, which any less would
/// interrupt for nearly every packet.
pub const COALESCE_FOR_SOCKETS: Duration = Duration::from_micros(200);

pub struct Rig {
    /// It comes first so that it stops first.
    pub running: Running,
    /// The balancer's.
    pub cores: Vec<usize>,
    pub inside: Namespace,
    pub outside: Namespace,
    pub arm: Interface,
    pub wire: Interface,
    pub programs: Programs,
}

/// One end of the pair. Its name is unique, so that its kernel threads can be found.
pub struct Interface {
    pub name: String,
    namespace: Namespace,
}

impl Rig {
    /// Starts `subject` on `cores`. Each end of the wire has `queues` queues, and a frame takes the
    /// one numbered as its sender's core, modulo that.
    pub fn start(
        subject: Subject,
        load: &Load,
        cores: &[usize],
        queues: usize,
        generators: usize,
        with_bundles: bool,
    ) -> Result<Self> {
        let (inside, outside) = (Namespace::new(), Namespace::new());
        let tag = format!("{:x}{:x}", process::id() & 0xfff, fastrand::u16(..));
        let (arm, wire) = (format!("a{tag}"), format!("w{tag}"));
        for namespace in [&inside, &outside] {
            namespace.shell("echo 1 > /proc/sys/net/ipv6/conf/default/disable_ipv6");
        }
        let queues_of_each = format!("numrxqueues {queues} numtxqueues {queues}");
        inside.shell(&format!(
            "ip link add {arm} address 2:0:0:0:0:1 {queues_of_each} type veth \
                 peer name {wire} address 2:0:0:0:0:2 {queues_of_each} netns {}
             ethtool -K {arm} gro on
             ip link set {arm} up
             ip addr add 10.1.0.1/24 dev {arm}
             ip addr add 203.0.113.7/32 dev lo
             ip neigh add 10.1.0.2 lladdr 2:0:0:0:0:2 dev {arm}
             ip route add default via 10.1.0.2
             cd /proc/sys/net/ipv4
             echo 1 > conf/{arm}/forwarding
             echo 0 | tee conf/all/send_redirects conf/{arm}/send_redirects
             echo 1024 65000 > ip_local_port_range",
            outside.path()
        ));
        outside.shell(&format!(
            "ip link set {wire} up
             ip addr add 10.1.0.2/24 dev {wire}
             ip neigh add 10.1.0.1 lladdr 2:0:0:0:0:1 dev {wire}
             ip route add local 10.2.0.0/16 dev lo
             for n in $(seq 0 {}); do
                 ip link add gen$n up type veth peer name inject$n
                 ip link set inject$n up
                 ip addr add 10.3.$n.1/24 dev gen$n
                 ip neigh add 10.3.$n.2 lladdr 2:0:0:0:0:3 dev gen$n
             done",
            generators - 1
        ));

        let mut programs = Programs::load(outside.enter(|| if_nametoindex(wire.as_str()))?, load)?;
        let injectors: Vec<_> = (0..generators).map(|n| format!("inject{n}")).collect();
        outside.enter(|| {
            programs.attach("sink", std::slice::from_ref(&wire))?;
            programs.attach("inject", &injectors)
        })?;
        let interface = |name, namespace: &Namespace| Interface {
            name,
            namespace: namespace.clone(),
        };
        let mut rig = Self {
            running: Running::default(),
            cores: cores.to_vec(),
            arm: interface(arm, &inside),
            wire: interface(wire, &outside),
            inside,
            outside,
            programs,
        };
        if queues > 1 {
            rig.arm.send_by_core(queues);
            rig.wire.send_by_core(queues);
        }
        rig.running = subject.start(&mut rig, with_bundles)?;
        Ok(rig)
    }
}

impl Interface {
    /// A veth receives on its sender's core, unless it is given a kernel thread. It must have one
    /// queue, and its XDP program already, since attaching one makes the queues anew.
    pub fn receive_on(&self, core: usize) -> Result<()> {
        self.in_sysfs("echo 1 > threaded");
        let name = format!("napi/{}-", self.name);
        let is_queue = |pid: &i32| {
            fs::read_to_string(format!("/proc/{pid}/comm"))
                .is_ok_and(|comm| comm.starts_with(&name))
        };
        let pids = fs::read_dir("/proc")?
            .filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
        let queues: Vec<i32> = pids.filter(is_queue).collect();
        ensure!(queues.len() == 1, "{name} names {} threads", queues.len());
        pin(queues[0], &[core])
    }

    /// Holds back interrupts as a card does: it polls on a timer, until it has found nothing
    /// `idle_polls` times.
    pub fn coalesce(&self, every: Duration, idle_polls: u32) {
        self.in_sysfs(&format!(
            "echo {} > gro_flush_timeout; echo {idle_polls} > napi_defer_hard_irqs",
            every.as_nanos()
        ));
    }

    /// Frames that it sent, and that found the other end's ring full.
    pub fn refused(&self) -> Result<u64> {
        let read = || fs::read_to_string("/proc/thread-self/net/dev");
        let (table, label) = (self.namespace.enter(read)?, format!("{}:", self.name));
        let (_, columns) = table.split_once(&label).context("no such interface")?;
        let transmit_drops = columns.split_whitespace().nth(11);
        Ok(transmit_drops.context("a short row")?.parse()?)
    }

    /// Gives each core its own send queue, as cards' drivers do. The default is a hash.
    fn send_by_core(&self, queues: usize) {
        let set = |core| format!("echo {} > queues/tx-{core}/xps_cpus;", cores::mask(core));
        self.in_sysfs(&(0..queues).map(set).collect::<String>());
    }

    /// sysfs shows the interfaces of the namespace that mounted it.
    fn in_sysfs(&self, script: &str) {
        self.namespace.shell(&format!(
            "unshare --mount sh -ec 'mount -t sysfs sysfs /sys; cd /sys/class/net/{}; {script}'",
            self.name
        ));
    }
}
