# After 12 s of too many pings, a node stays overloaded for minutes

Status: partly fixed

The overload benchmark showed it, and the independent test under stress watched it for longer. At four times its capacity in pings, a balancer was
normal after 160 s, and a worker not after 240 s. Between 10 and 100 sessions broke in each run.

## Causes

The virtual clock shows it too, with a balancer's thread as the bottleneck. A count of packets by rank, there and in a real worker, found three faults, and a test the fourth.

1. **Messages that had piled up were shed as photos.** They filled large packets, which rank last. Their phones heard nothing, and searched for another way with
   small packets, which rank first. Those alone filled the thread, so under 1% of large packets passed in many seconds. Each phone that got a session joined them.
2. **A worker that was dropping its queue never changed its sieve.** If datagrams came faster than it could drop them, it served nothing at all: 7 s in one trace.
3. **A worker that shed every large packet called itself normal,** because it judged by the share of large ones among those that it read.
4. **Phones gave up living sessions.** A silent session that is short of IDs pads its challenges, which were shed, while the second session's small pings passed.

## Fix

1. While the server reports any load, a client keeps each datagram that has messages under 1,000 bytes. Messages are what is not marked as an upload, and is either
   under 2,400 bytes or has a priority above 0, as the courier's pings do.
2. If dropping the queue takes 100 ms, the worker shuts out all but small packets, and then three quarters of those in each further 100 ms.
3. A worker whose own queue is long enough for its sieve is busy.
4. While the fleet is full, as either session has heard, those challenges are not padded.

**Tests.** `faults/run overload-outlasts-its-cause`, in which moves were slow until the run's end. For the four parts:
`messages_that_have_piled_up_pass_a_node_that_sheds_uploads_and_bulk_data_does_not`, `a_flood_that_comes_faster_than_it_can_be_dropped_does_not_stop_the_worker`,
`a_worker_that_sheds_every_large_datagram_says_that_it_is_busy` and `a_living_session_is_not_given_up_because_a_full_fleet_sheds_large_packets`.

## What was tried

These are from the virtual clock, with 25,000 pings a second for a thread that passes 6,000 datagrams. What is owed at the load's end takes about 20 s to pass.

| Change | Pings a second after the load | Moves are normal after |
|---|--:|---|
| None | About 1,500 | Not in 23 s, and half of the phones have no session |
| Large packets always keep a quarter of the room | About 3,500 | Not in 33 s |
| They keep half | About 9,000 | 28 s. But any flood of large packets could then take that half. |
| Messages go in small datagrams only while the fleet is full | About 9,500 | 23 s |
| **The same while it is busy too** | About 12,000 | 22 s |

## Real processes

These runs shared their machine, whose load was 40 to 100 on 32 cores. The node's core was not its own, so its capacity varied widely. No session broke in any.

| Node | After the load |
|---|---|
| Worker, three runs | Under 5% of moves were slow after 10 to 20 s. Thousands of phones had not yet connected when the load began, and were let in at about 100 a second. |
| Balancer, six runs | Three were normal after 20 s. One was normal within 10 s, and relapsed for about 20 s half a minute later. Two, which got a fifth less of the core, had not recovered after 60 s, and were not traced. |

That balancer spends up to three quarters of its tenth of a core on the phones' usual traffic.

## A node with little room to spare

Quiet phones that go unanswered also search, and send about ten times their usual traffic. On the virtual clock, a thread recovers from 8 s of flood in 2 s if its usual load is a third of its
capacity, in about 12 s at a half, and in about 20 s at two thirds. There it relapsed in one run of eight. [That has since been mended.](#a-keep-alive-is-in-no-hurry)

The phones that are answered last all send their keep-alives together, so those were spread over the second half of their interval. Doing so in a full fleet made recovery 10 s slower on six seeds.
Doing so after any load made it about 5 s quicker on three and slower on three. Neither was kept.

A phone with no stream's bytes in flight was also made to search as patiently as in a full fleet. On the case's seed, recovery went from 21 s to 16 s, and to 19 s when such a phone also sent no copies.
That misses the goal of 15 s, and would slow a quiet phone's way round a dead node, so it was not kept.

## Follow-ups that drew no answer

A trace of 200 quiet phones in that case showed that, from the flood's end on, a third to a half of their packets were the padding that follows a question up (P2). Those took the same room as pings, and drew no answer when they got through.
So the phone went on searching, though its backend had just heard it.

A backend now acknowledges a padding-only packet from our client if the packet before it is missing. That ends the silence and tells of the load. The change is only in the backend, and costs one small packet.
RFC 9000 §13.2.1 forbids it so that acknowledgements cannot loop. They cannot here, since only a server does it, and never for a packet that holds an acknowledgement.
The test is `a_follow_up_that_gets_through_is_answered_in_place_of_the_packet_that_was_shed`.

These are from the case's seed. The run ends 27 s after the flood, and the goal is 15 s.

| Change | Moves are slow for, s | Violations of P4 |
|---|--:|--:|
| None | Over 27 | 22,983 |
| **A: such follow-ups are answered** | 21 | 17,924 |
| No follow-ups once a session is silent | 24 | 18,703 |
| No follow-ups of repeats in a full fleet | Over 27 | 19,678 |
| B: balancers send sessions no notices | 20 | 14,677 |
| C: an unanswered keep-alive tries no ports in the quick rounds, or in a full fleet | 21 | 14,968 |
| A, and a notice makes a search patient | 21 | 11,658 |
| A and B | 17 | 13,215 |
| A and C | 16 | 12,043 |
| A, B and C | 17 | 13,676 |
| A and C, and no ports for three rounds after a notice | 15 | 12,059 |
| **A, and [junk ranks last](floods-crowd-out-others.md#junk-from-many-senders),** as the code stands | 25 | 12,458 |

On three more seeds A alone gave 23, 25 and 26 s, where none had recovered in 27. **So it helps, and the case still fails.**

Only A was kept. Fewer follow-ups give up P2's bound. The row that meets the goal does so with no margin on one seed, and takes away a quiet phone's quick way round a dead balancer, whose cost was not measured.
B was not tried under other loads. B and C are the best leads: a phone that changes port in a full fleet costs five packets where a keep-alive costs two, and changing port is how it gets through the sieve.

## A keep-alive is in no hurry

A later count showed where the case tips. The flood leaves the thread a third short, and it then tells most of the phones that it refuses. But a phone that is not told tries six more ports within half a second. Those packets thin the notices out, and a phone that gets in by another port costs four datagrams where its keep-alive costs one. The thread stayed full of them for 22 s.

**Fix.** Nothing waits on a keep-alive, so its search has a wait of 1 s, and not 150 ms. Its own repeats go on, and each may draw a notice. Any message, wake-up or sign of loss from the backend brings the usual wait back at once, and a doubt is heeded as before. Beside a cold standby nothing has changed.

| On the busier balancer, seed 6 | Moves are slow for, s | False alarms |
|---|--:|--:|
| Notices get 0.3 of the room, and not 0.1 | Over 27 | 514 |
| **A wait of 1 s** | 0 | 0 |
| Both | 3 | 0 |
| A wait of 3 s | 4 | 0 |

With a slower ramp and a later flood, so that fewer phones had heard of a load, a fresh seed went from 23 s to none, and from 1,926 false alarms to none.
**The cure has not been shown on real processes.** In two pairs of runs, a balancer with a quota of 0.015 cores made moves slow before the flood began, and three of the four runs offered their load over 17 s late. One of those, at b17a84e4, counted 1,447 broken sessions, which we did not trace.

**Cost.** An idle phone whose port has died finds another 0.85 s later, after a keep-alive that comes every 20 s. It dials a second session after 3 s in place of 0.9.

**Tests.** `faults/run quiet-phones-prolong-overload`, which passes on all of its 46 seeds, and the four cases that share those out. Also `a_lost_keep_alive_is_repeated_for_a_second_before_it_costs_a_search` and `whatever_follows_a_lost_keep_alive_gets_its_search_in_the_usual_time`.

## Costs and what else is left

A pile of messages takes up to half as many packets again while the fleet is loaded. It ranks with moves, so those stay slow until it has passed.

The first part is in the phone. Phones of release 0.2.0, stock clients and piles on a stream of the default priority are still ranked as uploads.
