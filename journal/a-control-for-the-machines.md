# A control for the machines

## The problem

[The first whole run](the-whole-target.md) missed its goals on machines that stalled, and nobody could say whose fault that was. The simulator timed its links, and put a late move down to the machines if any link on its way had been 40 ms slow at some time during it.
Links were in such trouble 35% of the time there, and 70% in a later slice, so that test excuses nearly anything. In that slice it left 2 of 3,639 late moves to the product.

## The options

| Control | Why not, or why |
|---|---|
| A steady stream of probes on every way | 70 by 80 by 80 machines make 448,000 ways. Seeing a stall of 100 ms on each takes more packets than the load has. |
| Adding up the links' own delays | It leaves out the threads between the links, whose waking is most of the delay on robbed cores. |
| One probe for each move, with two round trips on a timer | Its second crossing drifts from the move's by the radio's jitter and losses, and stalls are as short as that. |
| **A twin for each of a move's two crossings** | It leaves with the move's own packet, in the same bundle, for the same balancer's and backend's machines. It adds about 3% to the packets. |

Only the last was built. A relay on each machine stands in for the node, and wakes for each datagram. A lost twin is repeated after 100 ms, and then ever more seldom, so that twins do not add to a collapse.
A late move is the machines' only if its twins took 40 ms or more, and the move took no more than they did, with a tenth and 20 ms to spare. The radio's own delay is taken off first.

## Does it tell them apart?

`faults/cases/machines.py` plays six namespaces on a busy machine, and stops something five times for half a second.

| What is stopped | Twins as late | Late, but less so | On time | Excess p99 of the product; of the twins, ms |
|---|--:|--:|--:|---|
| A backend's whole machine | 132 | 5 | 1 | 466; 509 |
| Only the backend's process | 0 | 0 | 145 | 505; 78 |

In the slice above, the twins were as late for 1,148, less late for 2,475, and on time for 7.

## Its limits

- A host that withholds only the worker's core, and not the relay's, counts against the product. So "late, but less so" is a mixture.
- A twin's repeat waits 100 ms, where a transport could send copies. Under heavy loss the twins are therefore slower than the true limit.
- Pings, updates and closes have no twins, so no violation of P2, P4 or P12 is ever put down to the machines.
- The older test remains, because reports keep their fields. Its soundings grew with pairs of machines, to 768,000 packets a second in the first whole run, and the simulated router's checks to 77,000 requests. Both are now capped for each machine.

## Beginning together

Two runs were void because time 0 was fixed before the command had reached every machine. Now each machine tells the first machine of phones that it is ready, and is told how far off time 0 is once all are.
It goes by the quickest of five answers, so clocks need not agree closely. The same connection later takes its results. On 230 machines, all were ready 2.3 s after the first was launched.
Our first version told only ready machines that a run was called off, so those that waited for a failed balancer waited for four minutes. Each now asks from its launch.
