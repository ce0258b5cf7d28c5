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

## Rotations 2 s apart

A rotation must wait until no phone holds the key of six before, and some phone is always out of reach for 10 s. So twenty take three such waits, and fit in the
scenario only if renewing the reachable phones takes a few seconds. At 500 sessions a second it took 10 s, and 18 of the 20 took effect.

A faster tier made it worse: 12 took effect. The requests that had piled up were granted together, a worker saw them as one step, and it paced itself as for a routine
rotation. It now counts epochs, and all 20 take effect by 51 s.
