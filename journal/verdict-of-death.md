# The verdict of death

This is how 0.1 reached its verdict. [A slow, plain verdict](a-slow-plain-verdict.md) says what has gone since, and why.

## The problem

A reset token ends a session, so a wrong verdict ends up to 5,000 living sessions for each worker. A late one leaves phones
uploading to nobody. The bounds are 1 s for a dead process, 15 s for a silent machine, and never for a pause of 8 s.

## Options

| Rule | Outcome |
|---|---|
| A majority of the balancers still running (our first guess) | One that is cut off is its own majority, and would reset up to 125,000 sessions. Rejected on paper. |
| A verdict on an address | A worker that restarts there, unheard by one balancer, has its new sessions reset. Rejected on paper. |
| Every balancer passes on all that it hears | 64 × 63 lists of 2,000, twice a second, to say that nothing is wrong. Rejected on paper. |
| **Ask about suspects only; gather evidence by address; name an incarnation known before the evidence** | Built. |

## Details that matter

- **A starting balancer cannot rely on being told of deaths.** After all balancers restart nobody
  has the list, so it must cope with an ID whose owner it has never heard of in any case. That path (ask the others, probe
  the port, count 10 s) served every case at first, and cost such a phone one more packet. Random seed 8300 showed that this can miss the
  1 s bound, so running balancers now also pass on their latest deaths.
- **"No balancer has heard it for 300 ms" is empty when heartbeats are 500 ms apart.** On a report of a closed port, the other
  balancers prod the worker before they answer.
- **A firewall that rejects looks like a whole fleet of closed ports.** So the balancer must have heard from others *after* the
  report. Requiring every other balancer was too slow when one had just died too; hence "or most of the nodes whose ports
  are open".
- **A balancer needs 1.2 s to notice that it is the one cut off,** and counts that against the workers. Added to a later pause of 8 s,
  it came close to 10 s. The count now runs backwards while the balancer is out of touch.
- **Tunnel packets keep a worker alive, but give the balancer no right to judge.** Without messages it cannot hear testimony.
- **Hearing a worker does not mean reaching it.** With packets lost only towards the worker, its heartbeats and replies kept arriving, and the
  balancer forwarded into the void for ever. A test found it. The age of a heartbeat's echo now shows that the worker is deaf, and it is relayed to.
- **The 300 ms must run from the question, not from the report.** A balancer already relaying around a rejecting firewall asked only every 400 ms,
  and so could declare a living worker dead before anyone had answered. A test found it. The verdict now needs two inquiries after the report.
- **Three delays that random seeds found,** each past the bound by a little. A worker that restarted within 50 ms left no verdict on its earlier life. A
  balancer waking from a pause vouched for a dead worker on the strength of old packets in its socket. And one silent balancer made the others wait for
  heartbeats from most of the fleet.

## A witness that cannot speak

Seed 199292: balancer 0 cannot reach a worker, and balancer 1, which can, exchanges no heartbeats. To balancer 0 that looks like two silent machines, which
P2 wants closed in 15 s. We first wrote it off as undecidable. It is not, because balancer 1 still forwards.

| Option | Outcome |
|---|---|
| No verdict while any balancer is silent | Breaks P2 when a third of the machines vanish. Rejected on paper. |
| Workers report which balancers bring them packets, and the verdict waits for those | Shows that the balancer runs, not that the worker does, so a true death would wait too. With few phones no other worker sees any. Rejected on paper. |
| The worker sends its signs of life through other balancers | It must know the judge, and it costs for as long as any balancer is down. Rejected on paper. |
| **A source-routed probe on the packet path** | Built. It also gives the blind balancer a relay, so its phones keep flowing. |

A test that fails each direction of each link at random then found three more of the kind:

- A worker that got no heartbeats from its own balancer counted as deaf, and was reset by the balancer that served it. Hence the direct probe.
- A witness that answers may still be unable to prod the worker. So probes go through every balancer, not only the silent ones.
- Hearing others does not show that one's own packets get through. A verdict on a closed port now needs an echo of a time after the inquiry.

Random seeds found two more. A rotation dropped the keys of a worker that only probes reached, since a relay was taken to speak for it (74923). And a worker
came back to a balancer that had forgotten its death, took new sessions, and lost them when another balancer woke (2199091).

With the echo in place, the majority was no longer needed for a closed port. Nor is it for silence, when every balancer is heard: there is no other side.

## Two silences close together

Seeds 88689, 1139783 and 4182343: a backend is cut off twice, each time for 8 s or less, 37 to 111 ms apart. No heartbeat fell in between, so the count ran on to 10 s. We had
written it off. But nobody is told when a cut heals, so the only question is how often someone tries.

| Option | Outcome |
|---|---|
| Wait 16 s | Breaks P2, and three silences beat it. Rejected on paper. |
| Balancers ask every 5 ms | A third of a fleet of 2,000 vanishes, and each of 64 balancers sends 133,000 questions a second for 10 s. It needs a round trip, too. Rejected on paper. |
| The worker sends heartbeats every 5 ms | After 3 s its echo is stale, so one counts only after a challenge: three trips, all on the control thread. Rejected on paper. |
| The worker sends an empty tunnel packet to every balancer | 12,800 a second from each worker when 64 balancers restart together. Rejected on paper. |
| **One empty tunnel packet every 5 ms, to each balancer in turn** | Built. A dead machine sends none, and the one balancer that hears it testifies to the rest. |

It begins after 1.2 s without an answer. A gap missed before that is harmless, since 8 s more still end short of the verdict. It stops when the worker has no session to lose.
The first version gave a turn to seeds that had never answered, and the test caught a gap spent on one.

## Finding a relay sooner

The longest loss of packets, over 30 phases of the heartbeats and ticks, on the virtual clock (`tests/fleet/relays.rs`):

| Fault | Before | After, at most | What changed |
|---|---|---|---|
| A cut both ways | 805 ms | 750 ms | The first probe that returns counts. It had to be later than the doubt, and it leaves at the same instant. |
| A cut towards the worker alone | 1,805 ms | 1,000 ms | An echo that is late and has not moved shows deafness. Age alone had to reach 1.2 s, to spare a slow worker. |
| The relay is paused | 1,190 ms | 300 ms | The relay is probed at each tick |
| The relay is paused as the cut heals | 375 ms | 300 ms | The same |

| Not built | Why |
|---|---|
| Send each packet both directly and through the relay | No loss at all. But the worker would count both copies towards the 3x budget, which breaks P6. |
| Doubt a busy worker after 200 ms without a tunnel packet | It gains 300 ms on a rare fault. Every stall of a worker would then cost an inquiry from every balancer to every other. |
| Faster heartbeats | They already grow with workers times balancers |

Seed 6229571 was the last row of the first table. A cut healed, and 76 ms later a handover's packets still went to the relay, which was paused. The seed now passes, but a
handover that begins within those 300 ms can still be late. Its packets do meet a failed node, so P8 does not cover it. The checker cannot see inside the fleet, and would report it.

## Half the fleet, and a balancer

When half of the fleet or more vanishes in silence, a balancer among them, nobody resets those phones. We looked for a rule that would, and none can keep P3.

Take two runs. In one those machines lose power. In the other a partition parts them from the rest, and they go on serving. The surviving balancer gets the same packets at the same
times in both: a phone that the router sends to it goes unanswered either way. So it must act the same. P2 wants a reset in the first. P3 forbids one in the second, where it is
just a balancer that is cut off, and the phone's next move may take it to the other side. A majority settles only which side may be wrong.

| Option | Outcome |
|---|---|
| Break a tie by the lowest address | Helps only at exactly half, and makes an even partition end sessions that now survive it |
| Wait longer, then judge alone | P3 covers a balancer that is cut off "for any time" |
| The client gives up after 15 s | It cannot tell this from the 2 minutes without coverage that P3 covers |
| Probe the public address, to see whether another balancer serves | Needs a router that turns packets round, and a paused balancer answers no more than a dead one |
| Ask a third party, such as the cloud's API | Sound, but it is the control plane that the design does without |

## ICMP is rationed

On real machines 266 of 15,513 closes came up to 1.9 s late after power losses. Loopback is exempt from `icmp_ratelimit`, so no local run showed it. Over a veth pair,
with 500 packets a second, these are the seconds from the kill to each verdict:

| | Before | One report covers its process | And inquiries begin at 650 ms |
|---|---|---|---|
| 1 worker | 0.32 | 0.32 | 0.31 |
| 12 workers | 0.32 for three, then one a second | 0.31 to 0.36 | 0.30 to 0.32 |
| 1 worker, the machine silent for 100 ms | 1.32 | 1.32 | 1.00 |
| 12 workers, silent for 100 ms | 1.31, then one a second | 1.32 to 1.38 | 1.01 to 1.03 |
| The same with `icmp_ratelimit = 0` | 0.48 to 0.55 | 0.43 to 0.51 | 0.41 to 0.43 |

The third row fits the real runs: a verdict at 1.3 s misses the phone's ping at 0.9 s, and meets the one at 1.8 s. We did not capture packets on those machines.
The second row is a worse fault, which they hid by running one worker a backend.

Doubting after one missed heartbeat made each lost one cost a new view and an inquiry to every balancer. So the worker alone is prodded 100 ms earlier.

## The bare acknowledgement

If a phone's first packet after a death is an acknowledgement, nothing follows it for up to 20 s.

| Option | Outcome |
|---|---|
| Repeat the acknowledgement after 900 ms | The repeat is then the last packet, with the same gap. |
| Make each lone acknowledgement ask for an answer | Sound, but three packets for each update in place of two. Not built. |
| Reset the packets that ICMP quotes | Rationed, and a dying process keeps its socket open while its memory is freed. Not built. |
| **Remember small packets, and reset them at the verdict** | Built. No packet is added while the owner lives. The worker may have answered them, so P6 needs 21 bytes kept back. |

One record served all workers at first. `pelican-slice.toml` on the virtual clock, where a balancer has one thread, sends it about 60,000 small packets a second. They
overwrote the record in 270 ms, and the verdict takes 300, so 21 to 27 closes came up to 10 s late. A larger record would only move that limit. Packets for workers
in doubt now have a record of their own, and are moved there when the doubt begins.
