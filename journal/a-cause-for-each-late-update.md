# A cause for each late update, and for each breach

## The problem

With two million phones, updates took 8 to 17 s at p99.9 where [bare twins](a-control-for-the-machines.md) took 2.3 to 2.9, and P4 broke 6,000 to 21,000 times. Only moves had a control, so nobody could say why.

## The options

| Way to see inside the fleet | Why not, or why |
|---|---|
| Stamps in the tunnel's header, or a log in each node | It costs the packet path, and `--program` could not compare an older build. |
| A packet socket on each backend's machine | It would give each packet's own times. But it needs root, must undo the kernel's joining of datagrams, and takes 45,000 packets a second from machines that are already short. It was not built. |
| A twin for each update and each question | An update's twin would have to leave when the worker writes, and nobody knows beforehand which question will go unanswered. Twins for all would double the small packets. |
| **Keep what the probes already measure** | Each bundle between phones and edges has a stamp, and each balancer's machine sounds each backend's. They were reduced to "trouble or not". Kept as the worst delay of each 100 ms, they give a bare packet's time on any hops at any moment, with no new packet. |

The rest was already in the checkers' sight, since they decrypt every packet. They see each copy of an update leave the fleet and meet its fate, each watch and its pace, and which packets a worker acknowledges. The nodes' metrics are read once a second. The product did not change.

## Updates

A session notes what its missing bytes are waiting for, and when that changes. An update's wait is cut at those times, so one that waits behind another takes the other's cause. Each packet's way through the machines is taken off the part that it ends. What is left before its first copy was spent in the fleet, and the worker's metrics say whether that was full.

No shard knows where the whole run's slowest 1% begin. So each keeps an even sample of each half octave of waits, with its weight.

**Updates whose session ended first had never been counted.** A backend's machine was paused twice for 2.5 s, and its phones left for the other backend within about a second. The p99.9 was then 0.9 s, while 256 of 5,459 updates were never read. So leaving a session sooner flatters the percentile. Those updates are now reported apart, until the phone's next session.

## Breaches

A breach of P4 has two unanswered packets, and each needs an excuse of its own. A bare packet that left with it must have come back no sooner than the answer, less a tenth and 50 ms. Lost probes were an excuse too at first, until a second reader planted a drop beside 5% of random loss, and 120 of its 371 breaches were excused. P2 and P12 gain what a probe took, and no more.

`faults/cases/machines.py` plays six namespaces with 1,000 phones, and makes each trouble twice for 2.5 s.

| Trouble | Breaches | Excused | The main cause given |
|---|--:|--:|---|
| The links to the phones' machines are held | 1,212 | 1,181 | Probes were as late |
| Balancers send each backend's packets to the other | 350 | 0 | Perhaps misrouted |
| Phones' packets vanish, just while the backends' links are held | 218 | 0 | Never reached its session |
| The links to the backends are held, and nothing is planted | 245 | 11 | Never reached its session: `overloaded` |

The last row is the product's. A worker took what the link had held for its own queue, and refused it.

### Wrong guesses

- **That a packet which probes show to be still on its way needs no acknowledgement.** A drop during a stall would then be excused. A packet is now followed for 20 s, and one that its worker passes over is never excused by a stall.
- **That any counter of drops explains one.** Every busy second has some `unauthentic` and `doubted` packets, and the planted misroute was put down to them. Only reasons that can meet that packet now count, and the largest is named.
- **That a hole in the packet numbers is a loss.** Behind a paused balancer the first copy is only stuck, and its repeat comes by another way. The probes of the earlier way are now the ones that count.

## Its cost

A made-up run of the whole target's size had 46 million updates, a million breaches and 21,000 links. Its records took 77 MB, were merged in 4.6 s by a build with little optimisation, and made 25 kB of the report. The sample put the slowest 1% and 0.1% within a thousandth of their true bounds.

## Its limits

- A packet's own time at a balancer or a worker is not seen. Probes give its arrival at their machines, and the worker's acknowledgement says about when it had it. So a balancer's queue and a worker that is slow but not full are one cause.
- A drop's reason is a count of its nodes in that second. In the third row above, other counts hid the planted drop in 80% of the breaches. No count excuses anything.
- All that a stall has held arrives at once, so a link is given the most that it can have taken.
- If a phone leaves before any acknowledgement, its packets' fate is unknown, and a stall that lasted until then excuses it. The report names those apart.
