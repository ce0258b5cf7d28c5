# Updates behind a real NAT

## The question

The slice's updates went from about 700 ms to 176 at p99 by [a correction of the simulator](watches.md#the-slice-on-real-processes), which had given each balancer an address of its own. Does the real client show the same, with none of the simulator's code?

## The trial

`rig/run bench/roaming/rebinding.py WAY 8` runs 600 of the Rust library's couriers on six emulated links, with the slice's round trips, jitter and loss. Each link has the kernel's NAT, whose mappings are deleted at the slice's rate of rebindings. Updates go through NATS and dispatch, and are timed from their publishing.
One of two balancers is killed every 50 s, which is about the slice's time at full load. It is dead for 2 s, and a stateless router notices after 1 s.

Each row is one run of 400 s, with about 40,000 updates, 2,300 rebindings and eight kills. The three ran side by side on three cores of a busy machine. The nodes had no LTO, and the phones were a debug build.

| The balancers | p50, ms | p99 | p99.9 | Away from the kills: p99; p99.9 |
|---|--:|--:|--:|---|
| Share the public address | 28 | 99 | 793 | 64; 668 |
| Have an address each, and `balancer.known_as` | 29 | 86 | 705 | 64; 605 |
| Have an address each | 29 | 559 | 1,647 | 64; 647 |

A first run of one round each gave a p99 of 82, 132 and 486 ms.

**The correction holds.** The ways differ only around a kill, and the simulator's 770 and 1,700 ms at p99.9 are close to these. `known_as`, which the simulator uses, does as well as a shared address.
The p99 is lower than the slice's, which also has moves between networks, a storm, an attack, photos and 400 times the phones. So this does not check the figure of 176 itself.

Two or three updates of each run were never read, and dispatch answered `superseded` for as many. They count as endless.
