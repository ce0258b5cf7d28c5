# At the target scale, some handovers and closes are late

Status: open

Runs with two million phones found it. The handover delay was 190, 216 and 948 ms at p99.9, against 200. Most of that came from the test links, but 2
to 5 late handovers in each run were the product's. Under a flood, a simulated run also had 22 late closes, with 18 s at p99 against 15.

**Cause.** It is not traced. Balancers' sockets dropped 18,000 to 54,000 packets in a run, and some workers said that they were full. [Two million
with failures](../two-million-with-failures.md) has the runs.

**No case shows it.** `bench/scale/pelican-slow-router.toml` takes 58 machines. The late closes, in `scenarios/fleet/third-lost-flooded.toml`, were
put down to full queues, which P2 excludes.

## What was tried

A hundredth of `pelican.toml`, with the same load on each backend, its storm and its attack, ran on the virtual clock with three seeds. Of 44,000 handovers none was late: the excess was 137 to
138 ms at p99.9, and 185 ms at most. So the cause is probably in the processes and not in the protocol, or needs the larger fleet.

Balancers did [shed packets after a few stalls in a row](light-load-loses-packets.md), which would explain both their sockets' drops and workers that said they were full. That is fixed, but
no run at the target scale has shown whether it was the cause.
