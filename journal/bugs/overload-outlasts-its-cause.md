# After 12 s of too many pings, a node stays overloaded for minutes

Status: open

The overload benchmark showed it, and the independent test under stress watched it for longer. At four times its capacity in pings, a balancer was
normal after 160 s, and a worker not after 240 s. Between 10 and 100 sessions broke in each run. Work also falls to between 28 and 78% of its peak,
against P11.

**Cause.** It is not traced. The phones' own traffic keeps the node full. Pings that have piled up fill large packets, which
`homing-udp/src/shedding.rs` ranks last, so their phones hear nothing and dial second sessions.

**No case shows it.** It needs five quiet cores, a real-time process that holds the node to a tenth of a core, and a rate that is tuned to the
machine, so its verdict would not be steady in CI. `bench/overload/run.py` shows it. The case `full-link-stays-full` shows the same kind of fault on
the virtual clock.
