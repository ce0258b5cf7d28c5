# One verdict for silence

## The problem

[The slow, plain verdict](a-slow-plain-verdict.md) had three waits for a silent worker: 12 s while every balancer answered, 21.5 s otherwise, and 12 s again if phones had no
other backend. A balancer that workers heard and the judge did not blocked any verdict. Three things showed that this was neither plain nor right.

- **It killed living workers.** The third rule did so in dense seed 60403811, and the second in 60626467. In both, a balancer that could not speak was still forwarding.
- **A flood put the verdict off for good.** With a full queue in front of each balancer, some peer has always just missed three heartbeats, and each time the count began again.
  On real machines 60 closes were late in `third-lost`. `scenarios/fleet/third-lost-flooded.toml` shows the mechanism on the virtual clock: no verdict in 60 s.
- **Our client's own close needs a second session,** and a flooded fleet is slow to give one.

## Options

| Rule | Outcome |
|---|---|
| Always 21.5 s | Breaks P2 for a phone with no second session. Rejected on paper. |
| The three waits, with probes added | Mends both seeds, and leaves the flood and every special case. Rejected on paper. |
| **Always 12 s, with probes through the balancers that do not answer** | Built. Probes were already there for closed ports, so it deletes code. |

| `third-lost-flooded.toml` | Before | After |
|---|--:|--:|
| The verdict | None | 12.1 s |
| Closes, p99 | 51.9 s | 18.3 s |
| Closes that the checker counts as late | 686 | 22 |

The checker does not see what that full queue drops, and P2 assumes no loss. In the one late close that we traced, five packets after the verdict drew no reset and the sixth did.

Probes cost nothing while every balancer answers. Otherwise each inquiry sends at most six for a worker. A probe crosses a lossy balancer four times, so at 30% loss only
one in four returns. While 16 workers or fewer are in doubt, inquiries therefore go ten times a second and not twice.

The price is that a true partition ends the smaller side's sessions after 12 s, not 21.5. Release 0.1 took 10 s.

## Packets wait for the verdict

A reset can only answer a packet. Release 0.1 remembered all small packets, and reset them at the verdict. That took 2 MiB a thread, 21 bytes of each packet's credit, and an
allowance in XDP. Without it, a phone whose last packet was a bare acknowledgement waited for its next ping.

| Option | Outcome |
|---|---|
| A verdict as soon as every balancer has seen the port closed | Forged ICMP would race the worker's answer. Rejected on paper. |
| The phone follows up each bare acknowledgement | The follow-up is then the last packet. Rejected on paper. |
| **Hold a phone's first packet once the port is reported closed** | Built, in 51 lines. It would be lost anyway. Since it is not sent on, P6 and XDP need nothing. |

| `backend-killed.toml` on the virtual clock, three seeds | p99 | p99.9 |
|---|---|---|
| Release 0.1 | 320–323 ms | 368–373 ms |
| Nothing remembered | 416–1,161 ms | 8.5–9.6 s |
| Held | 307–316 ms | 344–348 ms |

What still takes seconds is a phone that loses its only packet, or the reset, on the radio. Such a reset now goes twice. Packets that come before the first ICMP report are not held.

## A fleet cannot tell that it is new

After every balancer restarts, all keys are kept for 200 s, unless the fleet is new. Five signs told an old fleet from a new one, and in dense seeds 64004468 and 3044359 none
came before the seventh rotation. No sign can: quiet phones look like no phones.

| Option | Outcome |
|---|---|
| Hold every fleet's keys at its start | Right, but no short test could then drop a key under traffic. |
| Go on opening the oldest keys for 200 s | The same, and workers would need it too. |
| Go by the age of the secret's file | A copy onto an empty disk looks new. |
| **`homing init` says so in a file, which the first balancer removes** | Built. Without the file the keys are held, so forgetting it is safe. The five signs are gone. |

## The hunt

`crates/homing-sim/examples/hunt.rs` draws crowded faults on small fleets, and varies the seeds that once failed. Fresh draws found one fault in 60,000, and all else
came from the variations.

| Found by | Promise | Fault | Fix |
|---|---|---|---|
| Plain 61922603 | P4 | A full worker ignored a phone's further ports while its old one delivered. The answers were lost there, so the phone never heard that the fleet was full. | A search that has lasted 900 ms is answered. |
| Varying 50045073 | P4 | A mute balancer in epoch 7 entered service on the packets of a worker that had lost its disk and reached epoch 1. That worker's IDs of epoch 0 did not open. | Only packets of its own epoch put a balancer in service. |
| Varying 919043 | P2 | The other balancers paused 15 ms after one joined, so most workers never heard of it. No node could answer it, and it did not trust a closed port. | A balancer tells its workers of a newcomer at once. |
| The same | P2 | The only other running nodes had been declared dead, and had woken. | A balancer that hears no worker asks the dead ones. |
| Varying 50045073 | P4 | One balancer found a lost epoch, and another heard of it only after workers had minted IDs under it. | The finder tells the others at once. |
| Varying 101003917 | P2 | A phone that knew the fleet to be full followed up no challenge, and one was its first packet after a death. | It follows up each, with bare padding. |
| Varying 50045073 | A photo | An upload that began beside another had no head start. Once it was the only one, the worker took it to have one, and never gave it a second turn. | An upload that has had a turn always gets the next. |
| A search for late handovers | P8 | After a worker's own outage, the first balancer to answer got every reply for up to 500 ms, though it was degraded. | The worker then asks the others at once. |

One kind is left, in two variations of 919043. A new balancer knows a single worker, since the others were cut off when it joined, and every other balancer is paused. When that
worker's port closes, nothing tells it from a firewall that rejects all it sends, so it gives no verdict until some node answers (P2).

Dense 101003917 was the client's fault: it noticed silence only on its active path, and not on the one that it was moving to.

## Size

Liveness and keys took 1,971 lines in release 0.1, and take 1,655 now. The crate is larger than it was because of notes, impairment, retired secrets, partitions, load reports and the reply path.
