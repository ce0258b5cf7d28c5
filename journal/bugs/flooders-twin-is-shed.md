# An honest phone can be shed as a flooder, and no metric shows that a flooder is shed

Status: fixed

The independent test of the shedding of floods found it, on real processes. A session whose address and port had the same exclusive or as the flooder's had 29 to 44% of its pings answered, where the others had all.

**Cause.** A sender's place on the sieve's circle is made from `ip ^ port`, and the fix for floods began to use that place as an identity. Each address of the flooder's /16 has one such port.

While only a flooder was shed, the `homing_shed_*` metrics also read 0, so `HomingOverloaded` was silent.

**Fix.** A flooder is known by its address and its port, which the kernel's filter compares in turn. A balancer has `homing_shed_floods_percent`, a backend counts floods in `homing_shed_percent`, and the alert reads both.

**What failed.** Scattering the address moved every sender on the circle, and `faults/run one-senders-flood-stops-moves` then broke P8. That was a fault of its own, on 9 seeds of 24, and [is mended too](floods-crowd-out-others.md).

**Cost.** Up to four instructions in the filter for each flooder, while there is one.

**Test.** `the_kernel_thins_only_what_hogs_send` in `crates/homing-udp/src/shedding.rs`.
