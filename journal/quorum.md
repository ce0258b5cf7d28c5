# A stated quorum in place of a census

## The problem

A reset cannot be taken back, so a balancer must know that it is not on the small side of a cut. It used to work that out by counting
the fleet: a census in every heartbeat, a roll on disk, a signal by key rotation, and a command to forget nodes. Its readiness came from
comparing itself with others, and from guessing which routes phones needed. A fleet that shrinks looks just like one that is cut, so each
repair moved the error elsewhere. The list of open bugs held 30 cases from that code, and the manual took 2,700 words to state its exceptions.

The rules are now those of [the manual](../docs/fleet.md). The operator states the one fact that no node can know.

| | Before | After |
|---|--:|--:|
| Lines in `homing-fleet/src`, without tests | 9,893 | 7,650 |
| Words in the manual | 2,700 | 1,150 |
| Those cases that fail | 30 | 5 |
| Heartbeats from a backend of 8 workers to each balancer | One for each worker | One |

Some of the 25 pass because the operator now states something: a quorum, or the addresses that phones come from.
The aim was 6,000 lines. The forwarder, the guard against floods, the search for lost epochs and the draining of workers did not shrink.

## The choices

| Question | Options | Chosen |
|---|---|---|
| How often does a backend speak? | 100, 200 or 500 ms | 200 ms. A doubt needs one late heartbeat and one unanswered probe, which is about 350 ms. At 100 ms, 2,000 backends would send each balancer 20,000 a second. The others were reasoned, and not built. |
| Who sends it? | A thread of its own, or any worker | Whichever worker finds it due. A thread of its own would vouch for workers that hang, and need another port. |
| How is a relay found? | Balancers tell each other whom they reach, or probes | Probes through two heard and two unheard balancers. Lists would make a balancer's work grow with the other balancers. At most 64 workers are probed in a tick, so lateness cannot make more work. |
| Is a verdict of silence final? | Yes, or only while a quorum says so | Only while. A proof is for good, but a silent worker may return, and its remaining sessions then go on under new IDs. |
| What does a doubt cost the 3x limit? | Count it at the worker, or take the packet's credit | The packet is marked, and a worker drops it if its address is not validated. So a move to a new address waits for up to one heartbeat after a cut heals. |
| How does a balancer know that it can reach phones? | Guess from recent clients, or be told | `balancer.routes_to`. Five open bugs came from the guess. |
| How is the secret replaced? | Nodes agree when to switch, or the file says | The file. The operator's command checks each of three stages, so a node that restarts needs no memory of them. |

## Wrong guesses

- That any answer from another node proves a closed port. A firewall that rejects everything and then goes gives such an answer just before the worker's own. A late witness now earns the worker one more probe.
- That a balancer could doubt whenever it was not behind. One that is cut off would then doubt every owner. It must have reached another worker since.
- That workers should stop replying through an unfit balancer. With one address shared by all, that took its last phones from a balancer that could serve them. Only a lost route diverts replies.
- That a worker which speaks behind a closed port deserves 2 s of grace. That broke P2, so it has 750 ms, which is two lost heartbeats.
- That stopped balancers could answer challenges like any other. Two of them then answered each other without end, and a seed hung.
- That a balancer had been listening for a worker that it first met in an ID. It had not, so a closed port was proof before the next heartbeat could come. When every balancer restarted beside a rejecting firewall, 118 seeds of 300 ended a living session, and now none does.
- That the operator's check of the secret was enough. A balancer that was down for it could return with the old file just before the switch, and drop valid IDs, in about one plain seed of 10,000. It now stays unfit while a fit balancer holds a new secret that it lacks.
- That a balancer should be degraded as soon as it lacks a quorum. When one of two was killed, the other's grade fell within 64 ms, and the router sent everything to the dead one until it noticed. Pings in `pelican-small` took 916 ms at p99, against 427. The grade now waits until the closed balancer has been unheard for 2 s. A router that takes longer than that to drop a dead balancer still meets this.
- That a doubt would not disturb the checkers. The checker of P9 took one for a path's answer, and blamed five phones in 30,000 dense seeds for running out of IDs.

## Four seeds

They are kept in `faults/scenarios`, and `faults/run seeds-that-broke-the-census` plays them.

| Seed and file | What happened | Now |
|---|---|---|
| Plain 1201094633, `slow-witness-delays-a-close` | Two of three balancers were paused, and the only witness of a closed port was 400 ms slow. The close took 1,139 ms, against 1,097. | The verdict comes 64 ms sooner, which is within the limit. |
| Dense 1200075868, `mute-balancer-is-ready-again` | A balancer whose packets were all lost stood aside after 3.6 s. It was ready again 0.2 s later, while it still heard the others. | It is unfit after 1.1 s and stays so, since only a round trip counts. |
| Dense 2890557379, `lone-balancer-loses-every-backend` | Every backend was killed while the other balancer was stopped. No node answered for 5 s, so no closed port was believed. | The wait is the same. P2 now says that proof needs an answer from another node, or a quorum of 1. |
| Dense 2890567918, `last-backend-dies-unwitnessed` | The last backend died while the other balancer was cut off. The verdict waited 1.3 s, until a new balancer answered. | The same. |

So two are mended, and two show a limit that the promise had left out. Without a witness, a dead process looks like a firewall that refuses all.
[Later rules](what-a-balancer-can-know.md) mended those two as well, and the cost below.

## At scale

`bench/scale/heartbeats.py` has one real balancer hear 2,000 idle backends of 8 workers, among 80 balancers.

These are from a release build without LTO, on a shared machine.

| Change | Control thread | Packet thread | Cores in all |
|---|--:|--:|--:|
| As first written | 0.27 | 0.05 or more | 0.31 or more |
| Only late workers are judged, totals are counted at a beat or a change, and each worker is looked up once | 0.23 | 0.07 | 0.30 |
| A dense table in place of a B-tree, and forgetting at each beat | 0.17 | 0.08 | 0.25 |

The goal of 0.20 is missed. Before the last change, a quarter of the time went on scans of every worker, and nearly a third on system calls.
Some samples on a machine with a load over 100 showed the packet thread at up to 0.37, which was not traced.
The balancer is right at once after a pause of 1 or 5 s, and `homing status` takes under 0.2 s.
