# An honest phone can be shed as a flooder, and no metric shows that a flooder is shed

Status: open

The independent test of the shedding of floods found it, on real processes. A session whose address and port had the same exclusive or as the flooder's had 29 to 44% of its pings answered, where the others had all.

**Cause.** A sender's place on the sieve's circle is made from `ip ^ port`, and the fix for floods began to use that place as an identity. Each address of the flooder's /16 has one such port.

While only a flooder is shed, the `homing_shed_*` metrics also read 0, so `HomingOverloaded` is silent.

**What failed.** Scattering the address before the port is mixed in parts the neighbours. It also moves every sender on the circle, and `faults/run one-senders-flood-stops-moves`
then broke P8 for one phone of its run. We undid the change, since a twin is rare. That failure was not traced, and it suggests that a flood can still make a move late.

**No case shows it.**
