# Watches

## The problem

In the slice a ping took 0.26 s at p99, and an update 4 s, and 8 s at p99.9. A phone's NAT rebinds once in 154 s, and nothing reaches the phone until it next sends, up to 10 s later.
A keep-alive each second mends that, and doubles the backends' datagrams. A quiet phone also learnt of its backend's crash only at its next ping.

## How often

With rebindings at a rate r = 0.0065 a second, a watch after each quiet of T, and c to restore the way down, an update waits longer than d with a chance of r (T + c − d)² / 2T.
Restoring takes three round trips (watch and word, ping and challenge, response and data), so c is up to 0.3 s.

- For a p99.9 of 1 s, T may be 1.3 s, or a little less with loss.
- For a p99 of 200 ms, r T / 2 and the 0.35% of lost updates must stay under 1%, so T may be about 1.7 s.
- From a crash to the next session is T and three round trips. One phone in 30 meets a loss on the way, so 1.5 s at p99 needs T under about 1 s.

The crash decides. A watch that comes before the verdict of death is absorbed, so the p99 is T, the verdict and a handshake.

| T | Watches in `quiet-phones` | Its updates at p99.9 | Its crash at p99 | The slice's crash at p99: virtual, at a fortieth; real |
|---|--:|--:|--:|--:|
| 0.8 s, chosen | 266,000 | 560 to 584 ms | 1.07 s | Not run |
| 0.9 s | | | | 1.49, 1.56 and 1.56 s on real processes |
| 1 s | 206,000 | 595 to 793 ms | 1.23 to 1.33 s | 1.46 s; 1.66 s with a late simulator |

## The design

| Question | Options | Chosen |
|---|---|---|
| Who tells the phone its address? | The backend, in a frame; or the balancer, in the answer to a wrong proof | The balancer. No backend changes, and a balancer that knows no watches never answers, so nothing is negotiated. |
| What does a new address draw? | A challenge from the backend, or a word | A word. It costs one more round trip, but no replayed watch ever reaches a backend. |
| How is a watch told from a packet? | A bit, or its length | Its length. cf46680e drops 30 bytes as malformed, where it would forward 38, and a socket filter can read a length. |
| What keys the proof? | A new key, or the reset token | The token, which both sides have already. |
| A worker restarts on the same address | Trust the address, or compare incarnations | Compare. The kernel's cache of opened IDs has no incarnation, so watches skip it. An incarnation that the balancer never knew gets another place, so its phone pings once. |
| What is the nonce? | Random, or the time | The time plus an offset for each ID, so that a word gives its own age. |

The first watch of a port goes beside a real packet. Its word then needs no ping, which would have cost one for each move and session.

Absorbing a watch takes one AES block, one look-up in a set, and two SipHashes, of 24 rounds in all. It touches neither the flood guard nor a send queue. Its cost in time has not been measured.

## The radio

A watch is free only if the next real packet comes within 10 s of the last, and the phone cannot know that. So it bets from a credit of 10 s, which earns a fortieth of each gap that the radio did not sleep through.
These are the radio's added time in percent, by the seconds between pings, with no updates, and with one every 6 s.

| Run | 5 and 10 | 12 | 15 | 20 | 30 | 60 |
|---|--:|--:|--:|--:|--:|--:|
| 2 minutes | 0; 0 | **8.7**; 2.8 | **11.6**; 4.7 | **14.9**; **6.8** | **12.9**; **7.5** | **14.9**; **9.1** |
| 10 minutes | 0; 0 | 2.4; 2.6 | 2.5; 3.0 | 3.2; 2.2 | 3.7; 2.4 | 3.1; 3.4 |
| An hour, no updates | 0 | 1.3 | 0.7 | 0.7 | 1.8 | 0.6 |

The first row misses the 5%, by the first bet of each start of the app. A start with 3 s of credit would meet it. By calculation, not by trial, it would leave about 4 s of each phone's first 15 unwatched, and so put 0.13% of the slice's updates over a second.

An idle phone's radio is on for 52% of the time, and for 8.9% with a keep-alive of two minutes.

## What went wrong

- **The simulator would have done the work.** It writes a probe at a rebinding's first packet, which would have followed the watch with no word. It now waits for a real packet.
- **Watches would have weakened its attacker,** as half of what it replays. It copies one in 16. They also have their own dice, so other packets meet the same luck with them as without.
- **They took a full balancer's room.** A handshake cost 21.7 datagrams of capacity, against under 10. They now have junk's rank in the sieve.
- **They filled a link that counts packets.** In `third-is-lost.toml`, a handover's stall at p99 went from 0.5 s to 5.3 s. A phone then watched until it heard that the fleet was full. Stopping for 30 s at busy gave 0.35 s there, and was wrong both ways: see [the pace](#the-pace).
- **They use up a firewall's flow.** Where a flow is cut after 40 packets, a photo's p99 rose by 170 ms, as each new port spent two on learning its place. That now waits for a pause.
  In `tcp/first-minutes` they also cut flows unseen. A port that replaces another now asks for answers, and if it dies too the path is left unwatched. The photos' p99 over six seeds is then 1.7 to 2.7 s, against 1.8 to 2.9 with no watches.
- **A word can pass where updates do not.** At 50% loss, three words in a row spared a cold standby's keep-alives while every update was lost, and P12 broke by 2 s. A question with no answer now draws a ping, and after several missing packets keep-alives are real, and twice as frequent.
  Doing that after any one missing packet took the standby's share of the backends' datagrams from 1.2% to 5.6%, where several give 2.5%. `fades/lossy-downlink` broke P12 on 2 seeds of 14 both with watches and without, before the keep-alives were doubled.

## The pace

In `zone-loss.toml` links count packets, and are two thirds full before the watches, which add another 43%. A move's excess was 4,866 ms at p99.9, against 285 with none.
A phone stopped for 30 s when its backend was busy. So watches filled the links, stopped, and came back together, while a backend that was short of CPU lost its watches for nothing.

| Who decides | For | Against |
|---|---|---|
| The phone, from a LOAD frame that says where the queue is | No new bytes | It reaches a quiet phone at its next packet, 4 s later on average, and the worker's mean is over all balancers. Not built. |
| The phone, from its own round trips | Sees a queue beyond the fleet too | A quiet phone has no samples, and a radio's jitter is ten times the queue. Not built. |
| The balancer, by telling a share of the phones to rest | No field in the watch | For the same load, some phones are blind for 20 s where all could wait 1.6. Not built. |
| **The balancer, by a pace in each watch and word** | No state, one word for each change, and the kernel's path compares one number | A phone hears at its next watch, so the load falls only a period later. |

The balancer already dates each heartbeat by its sender's clock, and the difference is the wait on the way in. That is the only queue that watches add to.

The control law took six tries. These are `zone-loss.toml`'s moves at p99.9 in ms, by seed, cut to 66 s unless noted.

| Law | Seeds 1 to 6 |
|---|---|
| No watches | 232, 186, 257, 230, 206, 201 |
| Halve at each queue, the slowest behind a long one, a step back each second or more; whole run | 3,877, 830 |
| Each queue slows by more steps, and doubles the time of a step back | 216, 394, 831, 2,136, 783, 399 |
| The second queue in a minute sets the slowest pace | Seeds 4 and 5: 215, 244 |
| The same over the whole run, with the balancers' governor, as in the rows below | 764, 744, 820; and 222, 193, 218 with no watches |
| Each phone draws its own period at a slow pace | 294, 257, 411 |
| **Each step back takes 16 s, and a delay that does not grow is one strike** | 761, 232, 333 |

We had wanted a controller that fills the link. But the traces showed the surviving balancers at a half or a third of the full rate when the zone fell, and phones leave a dead balancer by other ports within a round trip, long before any word.
That fleet is metastable, and one second of extra load tips it. So a link that has shown its limit twice gets no watches to speak of, and the graded paces serve only the way back.
The phones of a balancer are all slowed within a second, so without their own periods they came back in one second too, 19 or 26 s later, with as much load as if nothing had been slowed.
The slower return is for a small link that the watches alone fill: with steps of a second, six seeds of six had late moves there, and now three do (`watches-slow-moves-as-a-link-first-fills`). A second strike as soon as the queue had grown by 20 ms changed nothing.
Removing the rule about busy backends also let a cold standby's questions go on to a full fleet, where its keep-alives stop. `standbys-fill-a-fleet-again` caught that.
At the slowest paces a new port's first watch waits its turn too, since moves alone would otherwise make 330 a second there.

Heartbeats on a crowded machine are late too, and with one backend three in a row are no rarity. So a balancer with under 200 phones slows nobody.
`third-is-lost.toml` is too small to judge by: with no watches at all its p99.9 runs from 285 to 3,511 ms over six seeds. The medians of twelve are 761 ms with watches, and 612 without.

## The slice on real processes

An update took 660 to 1,083 ms at p99, and we had blamed the rule about busy backends. Removing it brought a crash's p99 from 10 s to 1.7, but left the updates at 682 ms, and 1.7 s at p99.9.
The same scenario on the virtual clock gave 164 and 808. Late updates by the second of their writing showed the difference: 60% of those of second 35, when a balancer is killed, against 18%.

On one machine each balancer listened on an address of its own, and the fleet took those for different public addresses. So no balancer could carry the dead one's replies, and half the phones waited for the router's failover and then for a watch.
Each failover also changed 125,000 phones' places, and each of those pinged. The virtual clock confirmed it: with `addresses = "own"` it gave 657 and 1,624 ms.

**So that gain is a correction of the simulator, and not of the product.** The job has one public address, as the virtual clock and runs on many machines always had. `balancer.known_as` now tells the balancers so.
A fleet whose balancers do have addresses of their own, as behind a translating router with state, still waits for its failover, and cannot meet these goals with one of a second.

What is left at p99 is near its floor. In a calm second 0.7% of the updates take over 200 ms, half for a rebinding and half for a loss. The killed balancer adds 0.3% over the run, since workers reply through it for 200 ms more.

## What a watch costs

| Change, each alone | Gain |
|---|---|
| The simulator gives watches a timer of their own, which touches no session | They cost it 2.1 cores in the slice at 1 s, where they had cost 4 at 0.8 s. Reports on the virtual clock are the same to the digit. |
| Its backlog is six queues, in place of one tree | Not measured alone |
| Its phones check the fleet's certificate once | Not measured alone; by the profile, 0.8 of a core during the ramp |

A balancer on sockets spends about 2.5 µs on a watch, nearly all in the kernel's receive path; its own code is a twentieth of its profile. Only [XDP](../docs/xdp.md) or fewer watches would change that.

## What stands in the way

- **The code with 0.8 s has no sound run of the slice.** In its only one the host withheld 529 s of CPU time, against 2 to 34 in the others. The simulator offered 89% of the load, updates took 5.1 s at p99, and P4 and P8 were broken.
- **A lost zone's moves are still slower with watches,** on two seeds of three. The worst had all its late moves at 80 to 84 s, which is 30 s after the fault, when news of a load lapses and the pace takes its second step. We did not find out which matters.
- **The pacer took any two delays for a full link,** even those of a starved machine: 600 phones on one then had updates of 3.5 s at p99. It now [tells stalls apart](the-last-open-bugs.md#stalls-passed-for-a-full-link).
- **One machine does not play 500,000 phones.** At 375,000 all 32 cores were full from the end of the ramp, and the simulator fell seconds behind. It takes 11 cores for 250,000 beside the fleet's 6.4, and 16 during the ramp.
  A third of that is the kernel's loopback, where each datagram has a source of its own and so shares no run. The rest is flat: no function of ours has over 4% of it.
- **The first bet of radio time cannot be avoided.** Until its second ping, a phone that pings every 10 s looks like one that pings every 20. Watching the first throughout costs the second up to 10 s, which is over 5% of any run under seven minutes.
  Not watching exposes each phone's first update, which is an eighth of the slice's, and by calculation puts 0.16% more of them over a second.
- **A firewall that cuts a quiet phone's first flow goes unseen** (`cut-flow-delays-an-update`). Only a question every 3 s on every new network would show it. By calculation that adds a quarter of a word a second for each of the slice's phones, which is 60,000 replies. It was not built.
- **Backends get 0.7% more datagrams,** 280,268 against 278,380. That is the one ping after each rebinding, which used to be the phone's next packet anyway.
- **With pings every 30 s the default gains little:** 10.6 s at p99, against 12.5. Only radio time can buy more, and `Always` gives 60 ms.
- **Balancers get twice the datagrams from phones.** The simulator's thread charges a watch as much as a forwarded packet, which overstates it.
- A dead owner's keys are kept for 200 s, which a keep-alive of two minutes and an outage can outlast. If they are retired meanwhile, that phone gets no reset, and dials after its silence.
