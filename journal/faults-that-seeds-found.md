# Faults that random scenarios found

The first transport passed interop with three stock clients at once, and 197 of its first 200 seeds. The three failures were a checker's mistake. All the faults below came from running more seeds, and most need a slow path, a second move during the first, or two fleet faults together.

| Round | Seeds | Failed, checkers' mistakes included |
|---|---|---|
| First transport | 3,000 | 91 |
| After the first four transport fixes | 10,000 | 57 |
| After the ID pool fixes | 35,000 | 16 |
| After the rarer transport and fleet fixes | 60,000 | 2 |
| After the next two fleet fixes | 100,000 | 1 |
| After the fourth try at the reset ping | 100,000 | 0 |
| The same code, on seeds that had not been run | 100,000 | 2 |
| After fixing those, with other changes to the fleet | 200,000 | 2 |

## In the transport

| Promise | Fault | Fix |
|---|---|---|
| P3 | A late packet under a spent ID was taken to be under ID 0, which made its retirement of ID 0 a protocol error. | A spent ID has no sequence number. |
| P8 | The reconnecting client promoted its standby path without telling a session that was still on an older, dead path. It stayed there for good. | It tells its sessions. |
| P8 | During a soft move, a small message that a full window held back was never copied to the new path. After four copies, none was. | Small messages pass the window during a move, and later copies go together every 100 ms. |
| P8 | After a rebinding in mid-upload, a window that had just shrunk held a message for a whole round trip. | Five small packets a second pass even a full window. |
| P8 | More than one packet of unacknowledged small messages was not copied at all. | The newest bytes go. |
| P9 | Replacing an ID took a path that lasted two round trips. At 600 ms and two moves a second the pool drained, though paths kept answering. | A client that is short pads its challenge, and new IDs come back with the response. |
| P9 | After a key change, one NEW_CONNECTION_ID frame could retire all 24 IDs while the packet with the other 23 was lost. An old ID that was sent again retired every earlier one. | New IDs travel together, and old ones retire nothing. |
| P9 | With no ID and an old path that had died unannounced, a client waited for the idle timeout. | It gives up after 10 s of silence. |
| P2 | A dead backend's reset needs a packet after the verdict. With a probe timeout over 1 s, or between 333 and 400 ms, none fell in time. | The client pings 900 ms after each unacknowledged packet, unless it has sent another since 650 ms. |

The last fix took four tries. The first counted from the last packet heard, which may have left the backend before it died. The next two each tracked one chosen packet, and about one seed in 50,000 made a different packet the first after the death. The fourth reads the log of sent packets and covers them all, with less state than any of the others. A standby path's repeated challenge needed the same care.

Two fixes brought faults of their own, which later rounds caught. The 10 s wait for an ID could expire in the middle of the packet that brought the IDs. And the padding that asks for IDs vanished when data filled the packet, and a repeated challenge left out the retirements that make room for them.

## In the fleet

| Promise | Fault |
|---|---|
| P2 | A draining backend's goodbye reported no key in use, though phones out of coverage still held its IDs. Rotations dropped the key, and those phones never got a reset. |
| P4 | The only balancer restarted while a backend was silent, forgot it, and rotated past its key. Two variants followed: the backend sent packets but no heartbeats, or had restarted too. |
| P2 | A restarted balancer took traffic 700 ms before it learnt of a recent death. |
| P2 | A backend that restarted within 50 ms left its earlier incarnation with no verdict. |
| P2 | A balancer woke from a pause, took the old packets in its socket as signs of life, and restarted everyone's 10 s count. |
| P4 | A new balancer rotated past a silent backend's key while the only balancer that knew of it was paused. |
| P4 | Two balancers started together with empty disks. Each took the other to know the fleet's past, so neither held the old keys. |
| P2 | A restarted balancer knew a dead worker only from a phone's packet, and dropped the doubt when its successor started. That packet drew no reset. |
| P4 | A balancer woke eight rotations behind, learnt the epoch, and routed by its old view for 10 ms more. |
| P4 | A restarted balancer said that it was ready before it held the old keys. Another caught up from that heartbeat, and rotated past them. |

The last three came from denser scenarios: a seed's own, without attacks and bursts, plus two to four faults taken from other seeds with the same fleet. 9 of about 430,000 failed.

## Dense seeds

Those scenarios were not kept, so `--dense` now draws their like. Six failures had been written off. Five needed no more than a second look:

| Promise | Case | We had said | What was done |
|---|---|---|---|
| P3, twice | A gap of 73 to 81 ms between two silences, which only a balancer without heartbeats could see | The judge would have to probe every 5 ms | The worker already sends that often. Each of its signs now has a twin that the balancer passes on. |
| P4 | A balancer wakes nine rotations behind, with phones' packets ahead of any heartbeat | It routes up to seven behind | It keeps them for 1 s, and tries again with new keys |
| P4 | The only balancer with heartbeats restarts empty, and hears only a new backend | Nothing tells it from a new fleet | The phones' IDs do: one that opens under a later key proves that epoch. That also resets the phones of a fleet that has lost every disk. |
| P2 | The balancer that took a bare acknowledgement is killed before the verdict (also seed 20304441) | The checker looks only at the last balancer | It now looks at those that took the packets. No fleet can do better: a balancer that dies just after reading a packet leaves the same trace as a loss. |
| P2 | The phone's last packet is a response with a copy of data that is then acknowledged | The checker counts it as sending | It no longer does, once the answer has crossed the copy. No dense seed has shown this again, so only a planted fault tests it. |

For the waking balancer we also weighed relaying what it cannot open to a peer, which fails when the peer is gone, and making rotations wait for a silent balancer,
which only moves the limit. Neither was built.

The new seeds found more:

| Seed | Promise | Fault |
|---|---|---|
| 51552 | P3 | A backend came back and fell silent again while the only judge was paused. It ignored the old packets in its socket, and went on counting. |
| 145597 | P4 | Three balancers restarted 300 ms apart, just as a backend fell silent. None lived long enough to tell the next to hold its keys. |
| 316527 | P4 | A restarted balancer held the oldest key of the epoch that it had heard of, learnt of the next, and dropped the hold with that key |
| 425947 | P2 | A worker's goodbye named only its present incarnation, and its last packets then made it seem alive |
| 689063 | P2 | Four balancers relayed for a worker through each other, and each took another to speak for its keys |
| 766882 | P8 | A standby path's challenge was lost. A move onto it waited for the repeat, which was timed by the old path's 600 ms. |
| 777722, 789870 | P4 | Sessions began while the epoch was lost, and their IDs stopped routing when it returned. The search for the epoch had made this likelier. |
| 1087405 | P2 | The checker's mistake: it put a lost reset down to a session that had ended |

| Code | Dense seeds | Failed |
|---|---|---|
| ada5e23 | 0 to 299,999 | 6 |
| With the first five fixes | 0 to 699,999 | 6 |
| With three more | 700,000 to about 1,100,000 | 4 |

At fb536b9, 2 of 300,000 dense seeds and 1 of 200,000 plain ones failed, all on P2. A second reader found two more faults that no seed draws.

| Found by | Fault | Fix |
|---|---|---|
| Reading | A worker that could send and not receive was never declared dead, since each one-way sign broke its silence. Its phones waited 190 s | Only the first sign of a series counts |
| 30100440 | A paused balancer passed on six-second-old signs | The same, with the series timed by the worker's clock |
| 2218586 | A new balancer had heard a worker only through the tunnel, so it had no incarnation to declare dead | It takes one from the packets that it remembers |
| 2023385 | A phone that had been unanswered for 4 s sent two full packets just after the death, and nothing for 1.6 s | A large packet is followed up in an outage too |
| Reading | Heartbeats waited while a waking worker read its backlog. Two pauses of 7 s, 30 ms apart, were a death in 6 of 7 real runs, and in 2 of 6 before that wait was added | Heartbeats go before the first read |

At b7c9902, 3 of 400,000 more dense seeds failed, and none of 200,000 plain ones. In 3223117 a worker woke, read answers that had waited out its pause, and so
put off its beacon; it now goes by when the answered heartbeat was sent. 3360747 is of the second kind below, and 3329325 is the third.

The mending of the checker for seed 1087405 had also been too wide: it excused any session that had ever been at the lost address. It now needs a packet from there during the wait.

At 157798c, 4 of 400,000 more dense seeds failed, and none of 300,000 plain ones. All four also fail at fb536b9. 5144213 and 5229690 look like the second kind below, with no balancer
serving; we read their traces only briefly. 5212927 is a close 41 ms late, while three of four balancers had just failed, and was not traced. 4094228 is the fourth kind.

Release 0.1 left four kinds.

- **Two silences under 5 ms apart** (606649, with 2 ms). Nobody is told when a cut heals, so any finite rate of signs leaves some gap unseen. To the fleet that run is one
  silence of 16 s, for which P2 demands a reset.
- **A phone that changes path 24 times, and stays on none for long enough to be given IDs** (158965, 620767). One of those paths brought it a bare challenge, so the checker does not count 17
  silent ones in a row. An unproven address may be sent only three times what came from it, so a small packet's answer cannot carry IDs, and no pool outlasts every such series.
- **A backend that is replaced before a new balancer has had one heartbeat from it** (3329325). The balancer never learnt the old incarnation, so a phone whose packet fell in the
  400 ms between the two processes is reset only at its next, 2 s later. The balancer could review its record whenever a worker starts. We did not build that.
- **Every node loses its disk, and the key is then rotated eight times in a second** (4094228). No node knows of the old session, so nothing holds its key, and its phone waits for the idle timeout.

Seed 199292 is in [the verdict of death](verdict-of-death.md#a-witness-that-cannot-speak). So is [seed 1139783](verdict-of-death.md#two-silences-close-together).

## After paths, liveness and overload were rebuilt

About one dense seed in 50,000 failed, and fewer plain ones. Seeds are dense unless marked. Most fail only on the code that they were found with, since any change
moves every later packet, so each fix follows from a trace and not from the seed's passing.

| Seeds | Promise | Fault | Fix |
|---|---|---|---|
| 50017713 | P2 | The first packet after a death was a challenge on a path that the session was not on, and nothing followed it in time for the reset. | Every unanswered challenge is followed up, whatever its leg. |
| 1028011 | P2 | A phone that had been told that the fleet was full, and had lost one packet, followed nothing up. | Only a round trip over 1 s stops follow-ups. |
| 828407 | P2 | Such a phone was quiet for 5 s, across the verdict on a vanished backend. | After 13 s of silence it sends every 2 s. |
| Plain 714002 | P8 | A move onto a standby path waited out a full backend's 400 ms between challenges. | A move's first challenge never does. |
| Plain 56024433 | Photos unfinished | An acknowledgement waited out 120 s without coverage and was taken as a round trip. Each loss then took 25 s to find. | A sample counts as 8 s at most, or twice the estimate, and a path's first is ignored if it is longer. The first try missed that second case, which was the seed's. |
| Plain 58207251 | P9 | After 18 silent paths the standby one answered, and brought no IDs, since its challenges carry no retirements. | They do once nothing has answered for 2 s. |
| 919043 | P2 | Two backends were cut off before a balancer joined, and returned when all the older balancers were paused. No node could answer the new one, so it did not trust a closed port. | It learns of silent workers from the others' inquiries. |
| 52255810 | P2 | A restarted balancer had heard a worker only through the tunnel, and had no incarnation to declare dead. The rebuild had lost the fix for 2218586. | It takes one from phones' IDs. Until then that worker's packets stay out of the kernel. |
| 924267 | P3 | A balancer that heard nobody hurried a verdict, because another had agreed for a moment 12 s before. | The other must still be heard. |
| 52031827 | P3 | The hurried verdict came in the tick in which the other balancer returned, before it could say that it heard the worker. | It must have been heard for 1.5 s. |
| 50045073 | P4 | The fleet lost its disks while one balancer, eight epochs on, got no heartbeats. A new worker's packets put that one back in service, though it could not open the worker's IDs. | Packets from so old an epoch are no sign of life. The kernel program does not make this test. |

Following up while the fleet is full costs a third packet in a phone's first 3 s of silence. On one seed, `zone-loss` did not change, and in `carrier-returns` the
bystanders' p99.9 went from 295 to 267 ms and the returning phones' p99 from 2,437 to 2,224 ms, with 2 violations of P4 where there had been none. Neither saturated link
stayed congested after its attack, with or without the change.

Four checks demanded more than the promises' words.

| Seeds | Promise | The check |
|---|---|---|
| 908211, 920361, 643595 | P8, P9 | It began its count of silent paths again at a packet that came by an old path, if that was between a move and its probe. Those phones had met 19 or more in a row. |
| 911321 | P8 | It asked only of a handover's last balancer whether replies might have gone round by a failed one. |
| 651707 | P4 | It blamed a balancer that got no heartbeats for replies that were lost in another, degraded one. |
| Plain 56009227 | P3 | It did not excuse a session that began just after a cut of 25 s, when the backend had not yet heard that it was declared dead. |

The last could also be cured in the product. A worker would start a new incarnation every 11 s that it goes unanswered, report the first, and end only the older sessions
when condemned. But a long loss of heartbeats would then renew every ID five times a minute, to save sessions that are a few seconds old. We did not build it.

One kind was left: every node loses its disk, and the key is rotated seven times while an old session's phone is quiet (3044359).
Holding every new fleet's keys for 200 s would cure it, but then no seed would drop a key under traffic. A balancer could also reset IDs under keys that have been dropped, but
sessions that began while the epoch was lost hold such IDs and are alive.

## Moves just after an outage

The late handovers and the empty pool that the last sweeps left were all the product's. No checker was changed for them.

| Seeds | Promise | Fault | Fix |
|---|---|---|---|
| Plain 100196163; 101121133, 101146729 | P8 | The session was on its standby path, which had died unannounced. To save packets, new messages were then not copied to the chosen path. | They always are, within 100 ms. |
| Plain 60512674 | P8 | A racer's copy of a size probe had made the path seem wider than it was. A response then left in a full packet, which was dropped. | A packet with a challenge or a response holds 1,200 bytes at most. |
| 64622826 | P9 | A phone that was short of IDs was answered once on a path, for a small packet that had not asked for any. Sixteen silent paths followed. | Until a path answers, every packet with data asks. |
| 101003917 | P2 | A backend paused during a soft move with nothing in flight. Only the active path's silence counted, so no second session was dialled. | A failing search on the next path challenges the active one. |

One check was changed later. In dense 200029901 a phone moved to its standby path while no balancer was in service, and then got replies to probes that had waited
out a pause of 8 s. That restarted the count of silent paths. A path now answers only once a balancer has been given a packet since the move.

Random scenarios seldom put a move in the second after an outage, which is where most of these were. So we also ran a biased generator. It took a seed's scenario, raised each
kind of move to as much as 1.5 a second for each phone, mostly removed loss, and added standby paths, racing, rotations and a row of outages of 0.3 to 5 s.
Some runs cut P8's 200 ms to 170, 140 or 105, to show near misses. Those were very few: a handover is either well in time or waits for a timer.

| Found | Fault | Fix |
|---|---|---|
| At 140 and 105 ms | The first data after a move was a backlog of echoes, and rode in a size probe that the path dropped. | A new path's first eight packets are never probes. |
| At 170 ms | After a backend's short cut, the first balancer to answer it was a slow one, and took all its replies for 500 ms. | It is the worker's choice of links, and not the transport's. |
| At 170 ms | With the pool empty after a long outage, a move retired the standby path's ID to make room, though no path could bring another. | It does so only while the active path works. |
| P9 | The answer that held new IDs was lost with its copy, and the backend's repeat was a bare challenge. Twelve silent paths followed. | Repeats hold the response and the IDs too, as far as the 3x budget goes. |
| P8, once in about 300,000 | At a rebinding on a 600 ms path, the NAT gave the phone's first port the address that a further port had just lost. That port's answer arrived there, so the phone switched to a port whose new address was not proven, and lost a round trip. | None at first, since it needs one of 64,000 ports to be drawn again. See below. |
| 5 seeds in 1,000, and none in 3,000 dense ones | A new rule had a full fleet's phones gather their messages for up to 1 s. The news outlives the queue, so it held the bytes written at a rebinding. | What is written within 2 ms of any packet, or of a move, is never held. |

## What is left

The last two sweeps ran 1,540,000 seeds that had not been run before, and ten failed. [One verdict for silence](one-verdict.md) mends those on P2, P3 and P4, and 3044359.

| Seed | Promise | What is known |
|---|---|---|
| Dense 60403811 | P3 | One balancer is mute and every other backend drains, so the verdict on a cut-off backend comes after 13 s and not 21.5. Its phones have no other backend, and P2 asks for a close within 15 s. The cut went on for 40 s |
| Dense 60626467 | P3 | For 25 s a backend's only witness is cut off, lossy or paused. Its heartbeats could have got through for under 2 s of that, so the checker does not excuse the verdict |
| Dense 64004468 | P4 | The only balancer loses its disk and rotates ten times while the only old backend is paused |
| Plain 61922603 | P4 | Not traced. One of two balancers loses 30% |
| Dense 101003917 | P2 | Not traced. A session was still open after 17.4 s |

## A sweep of the whole

After those fixes, 300,000 plain seeds from 300,000,000 and 400,000 dense ones from 301,000,000 had two failures.

| Seed | What happened | Fix |
|---|---|---|
| Plain 300092935, P8 | The port that a NAT drew again, as above | Between Homing's ends, a port is proven only by a response that comes to that port |
| Dense 301220875, a photo that never finished | A round trip rose from 5 to 600 ms, and the pace fell to 600 bytes a second. Five pings a second passed the pacer but were charged to it, so its debt grew for ever. With no bulk packet sent, the pace could not recover | Only one burst of such messages is charged in each pause. A seeded test gives bulk data a fifth of the rate under any messages |

With those two mended, 300,000 plain seeds from 302,000,000 passed, and one of 400,000 dense ones from 303,000,000 failed. **It is not mended.**

Dense 303320433 breaks P4 for 9 ms. The fleet rotates its key nine times in 5 s. Then one balancer loses its disk, the other is cut off, and a new balancer and a wiped backend start. Those three take themselves for a new
fleet, and are ready 12 ms before the one backend that knows the epoch is heard. A balancer drops that backend's ID meanwhile. Waiting a whole heartbeat before trusting a peer that started from nothing would mend this seed, but not
the new balancer, of which the old backend has never heard.
