# A balancer judges only the incarnations that its side has heard

A worker that only phones' IDs name has either died before this balancer started, or runs beyond a cut. Four rules used to guess which: a mark on a fleet with no memory,
the balancer's age while another was lost, an older state file on any node, and the addresses in the balancer's last count. Each had a gap that ended living sessions.

**The rule.** Silence counts only for an incarnation that a balancer on this side has heard. An incarnation is drawn at each start, so no process beyond a cut can pass for one that died.
The exceptions are `homing forget-absent`, and a balancer that starts from its own state file of release 0.2 and hears every balancer in it.

**How it is remembered** (`homing-fleet/src/acquaintances.rs`, `balancer/strangers.rs`). A balancer's state file holds the incarnations that it hears, and those that ended in the last 200 s.
It names eight in each heartbeat. A worker is told the 64 that follow its own in order, stores them, and names them in turn, so balancers with empty disks learn them back.

- A balancer passes on only what it has heard itself. Otherwise frequent restarts would keep dead entries for ever.
- It takes them only for 12 s after its first worker, and counts silence from when it was told. A worker that comes later may have crossed a cut, or the cut may have healed.

**Rejected.** A Bloom filter in the count. It fills up in a large fleet, and its errors end sessions. A gap in the shares only leaves a phone to time out.

**Cost.** A heartbeat grows by up to 41 bytes. A new balancer's verdict on a stranger can come later by the time that it takes to be told, which is one heartbeat in a small fleet and at most 8 s.
If every node that knew of a lost backend has lost its disk, its stock phones get no close until `homing forget-absent` is run.
