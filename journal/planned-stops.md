# Planned stops, and rotations in a hurry

## The problem

With 5 s of grace, `rolling-restart` left 366 of 28,219 phones without a session and restarted 4 photos. We blamed quiet phones behind rebound NATs, without
counting them. Only some were beyond help.

Phones there rebind 120 times a second and send every 10 s, so about 600 are out of reach at any time. A quarter of those stay quiet for 5 s more, and nothing
that the fleet does can reach them. But a backend asked its sessions in turn over half of the grace, and phones that rebound while they waited were lost too.

## Options

| Option | Outcome |
|---|---|
| Ask everyone at once | 5,000 handshakes in one instant, on backends that owe handovers in 200 ms. Rejected on paper. |
| A keep-alive under the grace period | Removes every gap. At 4 s it adds about 0.2 pings a second to each phone's 0.1, all day, and wakes its radio as often. An application can set it. |
| Hand the session's keys to another backend | The application's state is gone all the same, so the phone would hold a session in name only. Rejected on paper. |
| **Give everyone notice at once, and then ask in turn** | Built. A notice costs one small packet and no handshake. |

On the virtual clock, with the backend's drain set to 4.5 s as it then was:

| | Gaps | Photos restarted | Gap, median and longest |
|---|---|---|---|
| Before | 407 | 4 | 471 and 1,085 ms |
| Notices, and no pause after a reset that answers a quiet phone | 264 | 0 | 231 and 691 ms |

The checker now sorts each gap by what the simulated network did to that phone: 245 of the 264 never sent, and 19 sent too late for a handshake.
Its first version measured to the backend's exit, which would have excused one that left early. It now measures to the end of the grace, and the simulator sets
the drain to 4.9 s.

Four more seeds of the scenario left 217 to 232 gaps each. Three of those 901 are of neither kind: each phone came back in the last 750 ms and then lost a
handshake packet. Those seeds restarted 1, 1, 4 and 2 photos. The five that we traced had begun in the last 1.4 s of the grace or after it, on phones that had not yet heard of the stop.

The audit found one more way to lose a photo. A phone that waits for a receipt has nothing to send, so a rebinding lost the receipt. A session that has been asked to move now
pings every 500 ms.

## Sessions placed as a drain begins

A balancer publishes its view at most every 10 ms, and a lost heartbeat makes it 500 ms stale. A draining worker used to accept what was placed on it meanwhile,
since a refusal ends a stock client's attempt. It then closed that session 60 ms later. An end-to-end test, which had passed hundreds of times, caught this on a faster machine.

| Option | Outcome |
|---|---|
| Publish at once | Narrows the window and leaves it open. |
| Hand the packet back to the balancer | Loops for as long as the view is stale, unless the tunnel gets a hop count. |
| Answer with a Retry | A client takes only one, and the next worker may need to send its own. |
| **Ignore the packet** | Built. The client's repeat goes elsewhere, at the cost of one probe timeout for those few. |

## The last second of the grace

Of 16 seeds, 5 had a gap that was called avoidable, and 4 restarted a photo on a phone in reach. We traced them.

| Cause | Change |
|---|---|
| One lost packet in the next session's handshake or greeting cost 300 ms | Both ends send its first four datagrams twice. Seeds with such a gap: 5 and 2 of 16 without; 1 of 80 runs with, after three losses of one message |
| The simulated phone began photos on a draining session, which the courier's client never does | The model waits too |
| A lost ping had ended slow start for good | A loss while the window is unused leaves it on. In the test, 400 kB had taken 909 ms against 430 |
| After a rebinding, the ACK in the second challenge comes 70 ms late. That looked like a queue, and ended slow start | The window takes the whole reported delay off the sample. In the test, 400 kB had taken 1,239 ms against 543 |
| Four photos needed more time than was left | None in the system |

We first blamed every restart on the last row. Comparing each photo with its own resending showed that some had had twice the time that they needed.

The check had asked only whether a handshake fitted in what was left. It now asks whether the photo did, on any phone. By the old count 4 to 8 of 16 seeds fail, with no
trend over these changes. By the new one, 1 of 16 does, in which a random loss slowed the first attempt and not the second.

Two of 16 seeds still failed.

| Seed | Cause | Change |
|---|---|---|
| 7 | A phone lost both copies of its greeting. A bare acknowledgement then used up the spare copy, so the repeat went once, and was lost too. | Acknowledgements are not doubled, and five datagrams are |
| 8, and 10 after that change | In seed 10 the upload met three random losses, each of which cut its window to 0.7. Sent again, it met none until it was nearly done. | None. Not cutting the window would break RFC 9002, and the check stays as it is. |

A challenge could carry the request to move, and tell a late phone one round trip sooner. We did not build it: it would spare about 2% of the gaps, by estimate.

## Rotations 2 s apart

A rotation must wait until no phone holds the key of six before, and some phone is always out of reach for 10 s. So twenty take three such waits, and fit in the
scenario only if renewing the reachable phones takes a few seconds. At 500 sessions a second it took 10 s, and 18 of the 20 took effect.

A faster tier made it worse: 12 took effect. The requests that had piled up were granted together, a worker saw them as one step, and it paced itself as for a routine
rotation. It now counts epochs, and all 20 take effect by 51 s.
