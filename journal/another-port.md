# Getting round a failed node from the phone

## The problem

With nothing wrong, a handover was within 5 ms of what the network forces. Behind a dead balancer the phone waited for the
router: 10.7 s at p99.9 in `silent-balancers.toml`. Behind a vanished backend it waited 15 s for the fleet's verdict, and on silent
Wi-Fi it never used its standby path.

Balancers hold no state and routers hash the source port, so the phone can cure all this itself. The danger is that a full
fleet is silent too. A prototype that cut the 11 s to 0.6 s also kept a saturated link saturated for good.

All figures here are from the virtual clock. Unless it says otherwise each is one seed, so a p99.9 is rough. The tuning was done on
shortened scenarios: 5,000 phones and two kills, with 1 balancer dead of 16 or of 4. The full scenarios then ran with five seeds.

## Designs for a dead balancer

Times are p99 / p99.9 in ms, for those that met the fault. Each row changes one thing from the first.

| Design | Handover, 1 of 16 | Ping, 1 of 16 | Handover, 1 of 4 | Ping, 1 of 4 | Datagrams, 1 of 4 |
|---|---|---|---|---|---|
| **Two ports a round, carrying the small messages** | 363 / 477 | 336 / 430 | 456 / 595 | 405 / 570 | 391,000 |
| One port a round | 434 / 579 | 419 / 530 | 645 / 1,242 | 821 / 1,385 | 383,000 |
| Three ports a round | 361 / 380 | 295 / 488 | 378 / 533 | 373 / 439 | 399,000 |
| A copy's acknowledgement does not settle its message | 369 / 459 | 435 / 541 | 452 / 636 | 499 / 636 | 392,000 |
| No least wait of 150 ms | 366 / 468 | 282 / 449 | 430 / 549 | 394 / 498 | 389,000 |
| Bare challenges | 363 / 381 | 426 / 605 | 444 / 527 | 501 / 719 | 384,000 |
| Bare challenges, and a pool of 24 IDs instead of 28 | 371 / 460 | 505 / 569 | 454 / 1,085 | 522 / 1,510 | 384,000 |

One port a round misses the goals of 500 and 700 ms. Three meet them with more room, but every false alarm costs half as much
again, and false alarms are what a full fleet produces. The least wait costs a little here and is kept for the same reason.

Ports may not take the 18 IDs that P9 keeps for moves, except one that [another session has found to work](bugs/dead-zone-then-move-strands-session.md). A pool of 24 left five, and one phone in 1,000 needs a sixth when a
quarter of the balancers are dead. 28 leaves nine, and they still fit one packet.

A phone with nothing to send cannot see that its downlink is lossy. Homing's server sends a bare PING only after two failed tries, so
the phone now takes one as a reason to search. Behind a balancer that loses 30%, that took updates' p99.9 from 1,560 and 1,392 ms to 1,166 and 1,181.

## A full fleet

The figure is the seconds from the attack's end until the queue of `saturated-link.toml` clears, with a queue of 1 s / of 100 ms.
At 393e0ae it was 32 / 8. The rows add up, and the backend's governor was present from the second on.

| Change | Seconds |
|---|---|
| Ports and second sessions, with no response to load | Never / never |
| Told that the fleet is full: no copies or timed repeats, and a wait of 1.3 s | 39 / 31 |
| A wait of 4 s, single probes of at least 0.5 s, no follow-ups | 17 / 6. With two of six settings, the short queue collapsed again a minute later |
| The signal rides on challenges, a search yields to it, and the four changes below | 16 / 3.3 |
| Later probes wait 3 s, and a second session's handshakes are sent once | 14 / 2.9 |
| Follow-ups return where P2 needs them, as kept | 16 / 3.5 |

| Taken out by itself, from 16 / 3.3 | Seconds |
|---|---|
| The least wait of 150 ms | 16 / 4.0 |
| Ports that are called off keep their IDs | 17 / 4.6 |
| Ports go in place of probe timeouts | 17 / 3.7 |
| Challenges are bare (given up later, for the pings above) | 17 / 3.9 |

Before those four changes, switching ports and second sessions off altogether gave 14 / 0.2, against 17 with them. So they cost about 3 s, and the rest
of the long queue's time is the ordinary backlog. Most of their packets come from phones that have not yet heard the signal, since a quiet phone hears
from its backend only every few seconds. Skipping follow-ups above a round trip of 300 ms gained 2 s more, but could break P2 on a slow radio.

## A second session

A handshake cannot change ports, since its first ID would then be on two. So an unanswered one is joined by a new connection from a new port, and the first
to be answered wins. The first design raced four handshakes twice, for every phone. With real processes past their capacity, 8,000 moving phones
then made 104,000 handshakes. Now a phone races three twice only when a working session goes silent, and not at all within a minute of a false alarm.
Fewer will not do: with half of the balancers dead, each succeeds half of the time, and the p99 is 4.3 s against a goal of 5.

The old session is closed by the phone, because only the phone can tell a dead backend from lost coverage: a newer session is answered on the same
port, and the old one is not. The clock starts when the newer one connects, and not when the silence began. Otherwise a phone that came out of a
tunnel would close a healthy session at once.

## What failed

- **A lost size probe drew a change of port,** which restarted the search for the packet size, which sent the probe again, for ever (seed 1564).
  A change of port now remembers which sizes failed.
- **A backend that could send but not receive** kept its session open, since its retransmissions counted as signs of life. Only an answer counts now.
- **An overtaken move held the only spare ID** of a pool of two, and 990 sessions were opened in place of one.
- **A challenge that went unanswered was watched by nothing** once an older acknowledgement had ended the search (seed 14645). A ping follows it now.

## Paths that flap

A soft move used to abandon the one before it. With moves 300 ms apart on a 350 ms path none was ever finished, and the session stayed on a path that had died.
One overtaken move is now seen through, if the active path has been used for two round trips. In `handover/flapping.toml` the slowest photo went from 28.7 and
17.3 s to 3.0 and 3.4 s, on two seeds; the new congestion control has a share in that. With moves 50 ms apart, P8's violations went from 17 and 16 to none.

## A slow uplink

On `handover/slow-uplink.toml` a new path often takes over 130 ms, and needless challenges then queue ahead of the response. On a shortened run, hard moves' p99.9 was
186 ms without ports and 206 with them. A new path's wait is now at least 1.25 of the old path's round trips, which gives 176. Soft moves still lose 20 ms there: 173 against 152.

## Caution that outlived its cause

The audit saw pings behind a killed balancer take up to 1.1 s, on phones that had met a stall 10 to 17 s before. A needless search
lengthened the wait for a fixed 20 s, whatever came meanwhile. Each prompt answer now halves it. A cap of 300 ms was the other
option, and was not built, since a queue of a second would then draw new ports for as long as it stood.

## News of a full fleet

With 2,000,000 phones a ping behind a killed balancer took 4 s at p99. A phone that had once been told "full" believed it for 30 s, and
waited 4 s before it tried a port. `scenarios/failures/told-full.toml` has the same cliff with 10,000 phones. Shorter fixed waits had
[been tried](two-million-with-failures.md#a-phone-that-was-told-the-fleet-is-full), and they also bring forward the later rounds and the second session.

So the first try is now as early as ever, and what follows it is slow. It is one port and not two. Each later gap is some times the last, and a
needless try makes the next wait some times the delay that was seen. The second session still waits 12 s.

The cost shows on the two saturated links, with the attack raised until they do fill: to 900 packets a second for the queue of 1 s, and 1,400 for that
of 100 ms. Those figures are the mean seconds to clear over 10 seeds, and single runs differ by 4 and 2 s. The pings are of one seed.

| Gaps grow; a needless try counts | Ping at the fault, p99 / p99.9, ms | Long queue | Short queue |
|---|---|---|---|
| A wait of 4 s, as before | 3,908 / 4,094 | 20.3 | 6.4 |
| 4 times; once | 274 / 809 | 19.8 | 8.2 |
| 3 times; twice | 274 / 670 | 19.8 | 9.8 |
| 4 times; 4 times | 271 / 785 | 19.4 | 6.6 |
| **The same, keeping the probe timeout,** and with the last chance below | 281 / 897 | 19.9 | 7.7 |

In the first three designs a port went in place of the probe timeout, as it does in a healthy fleet. But a full backend ignores further ports
while it hears the old one, so a lost response then cost 3 s. In all, the change costs 4 to 5% more datagrams in a saturated run.
Over 16 seeds the old rule cleared in 20.6 and 6.9 s, and this one in 19.3 and 7.8. A least wait of 250 ms gave 19.2 and 7.6, and was left out.
Following up every challenge, as a healthy fleet's phones do, gave 24.0 and 8.4. It was added later all the same, because P2 needs it.

One phone in 16 draws the dead balancer again, which is the p99.9.

## The last chance by another port

A hard move's last chance leaves after 60 ms, so most moves to a cellular path send one. From another port it mends a loss just as well, and
gets round a stalled balancer 70 ms before the first round would. These are from `scenarios/failures/stalling-balancers.toml`, where 2% of moves meet a stall.

| Last chance | Every handover's excess, p99 / p99.9, ms | Datagrams in and out | IDs used |
|---|---|---|---|
| Same port | 170 / 285 | 814,000 | 55,700 |
| **Another port, at 60 ms** | 141 / 282 | +0.2% | +10% |
| At 80 ms | 154 / 273 | -0.8% | +6% |
| At 100 ms | 145 / 284 | -1.5% | +2% |
| At 60 ms, and a soft move's first retry too | 139 / 278 | The same | +12% |

The later ones save datagrams by putting off the cure for a loss, which this scenario hardly shows. A busy fleet's phones keep to their port,
since the short queue took 7.4 s to clear without that rule and 6.6 with it.

The p99.9 did not move. Those are moves whose balancer stalls between the challenge and the response: they have spent one round trip, wait another,
and need two more by the new port. Only validating two ports for every move would cure them, at about twice a move's datagrams. It was not built.

## A second handshake on a slow path

On `handover/slow-old-path.toml` every phone made two handshakes, since its round trip of 600 ms is longer than the 500 ms after which another joins.
The loser held a backend's state for 10 s. Enough of them started Retry, which cost every phone another round trip. And one lost packet ended an answered
handshake, because its probe timeout of 1.8 s was longer than the 1.5 s that it was given.

Before its first answer, no phone can tell a slow path from a dead node. Waiting 750 ms would spare the packet, and add 250 ms to every start behind a dead balancer.
Instead a first race's second handshake asks for a Retry, which costs the backend no state and no signature. It leaves at 450 ms, to make up for that round trip.
Later races wait 1.25 times the last handshake's round trip, and an answered handshake is given six round trips.

A phone on such a path still sends one spare first flight, once. In that scenario the bytes into the fleet fell from 111 to 88 MB, and a ping's p99 from 2,216 to 1,595 ms.
