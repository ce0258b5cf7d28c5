# The whole target

## The question

Does `pelican.toml` keep its promises with all its photos and default settings? Earlier runs had either two million phones with an eighth of the photos
and direct return, or 600,000 phones. One 32-core machine carries only the slice, and the slice cannot show what grows with pairs of nodes.

Each machine's link carries about 1 Gbit or 170,000 packets a second, so the 17 Gbit/s need about 80 balancers. A rehearsal with the slice on an eighth of the machines
sizes the rest.

## Rehearsals

Both are the slice at 669e0bb6. Times are p99.9 in ms.

| Machines of balancers, backends and phones | Excess | Ping at a fault | CPU withheld by hosts | |
|---|--:|--:|--:|---|
| 10, 6, 4 | 183 | 1,120 | 636 s | No late handover |
| 6, 4, 3 | 294 | 1,392 | 398 s | 160 late handovers, most as one balancer's host stalled |

## The pause after a reset

The slowest pings had met a killed backend. A phone whose reset took over 250 ms, or that had sent anything in the second before, waited for up to 500 ms before it dialled.
The pause exists to spread a crowd, but such a crowd gathers only while resets are held for a verdict. So the pause is now at most as long as this phone's reset was held.
A session of under 5 s keeps the whole pause, so that resets cannot make a tight loop. That one rule replaced two thresholds.

In `backend-killed.toml` with 16 balancers on the virtual clock, a ping at the fault went from 1,037, 1,076 and 1,033 to 946, 922 and 1,041 on three seeds.
We had expected the reconnections' p99 to fall too, but it stayed near 580, probably because one handshake in forty loses a packet. `silent-backends` and `half-vanishes` did not change.
