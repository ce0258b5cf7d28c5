# One planner

## The problem

A review counted five places that decided what a phone tries next, and ten brakes, of which none bounded the total. The choice of address lived in the client's driver, so the simulator never ran it.
Three goals were missed: a new firewall cost 5 to 25 s, a far cell's slowest photo took 25 to 45 s, and nearly every phone on a far path dialled a bridge. All figures here are from the virtual clock.

## What the planner holds

`homing-quic/src/planner` has every rule of what is tried next and when, and touches no connection: the ways, the addresses, what each network has shown of UDP, the budget, the rounds of a search, the dial and the vigil.
The dialer gives it a `Sight` of its sessions, and gets back a `Racer` to start or a `Step` of a vigil. Rounds and races go by one `Pace`, and a second session and a bridge by one wariness of 8 s, where they had 8 and 25.

It was built in two steps, and the second moved rules without changing them. With the changes below, 37 of the 44 scenarios that were compared sent exactly the same traffic. Six of the others have firewalls, and one has narrow links, where its goals are as before at six seeds. Those of `scenarios/handover` and `scenarios/fleet`, and half of `scenarios/failures`, were not compared.

| The review's brake | Now |
|---|---|
| `shed_until` | A part of the hush |
| `put_off_until` | Deleted. A move within a silent network waits until 8 s after the silence began, which the dial already knew. |
| `crowded` and `queue_wait` | What the fleet has said. They are evidence, and only the plan's rules make waits of them for rounds and races. |
| The two `is_patient` | One is that evidence as a search began, and the other that a network was searched in vain. Both go into the `Pace`. |
| `Budget`, `wary_until` | One budget |
| `Caution`, `Backoff` | Kept, in the planner. One is a port's learned wait, and the other the pause between races. |

So it is one owner, and not one number. The code is no shorter, against the review's hope of a third less. Folding `Caution` and `Backoff` into the budget would change the timing of every scenario, and there was no time on the machine to judge that, so it was not tried.
A session still holds the state of its own search, since a bare connection needs it for its standby, and a port still repeats its own challenges.

## The budget

A *guess* is a datagram from a further port that nothing has come to. The dialer charges each one as it leaves, whoever asked for it, and drops it at the limit. The simulator counts them on the wire, under P11.

| Design | Outcome |
|---|---|
| One signed balance, so that every guess uses up credit | Four unit tests of searches failed. Repeats and late rounds on a dead network used the credit that the next network's search needed. |
| Credit buys only speed, and the rest is a debt of at most 90, repaid at one a second | A standby that returned after a minute waited for the next race. Two dead paths take 18 handshakes every 8 s. |
| **The same, with at most 60, repaid at three a second** | It binds no search that the tests ask for. |

So the bound is loose: it stops a runaway, and saves nothing in a usual outage. A move during a dial still refills the credit.

## A new firewall

Trying TCP after 2 s had been [rejected](one-list-of-ways.md#the-stampede-and-patience), since full fleets and stalls then drew dials. Two things limit that now: a refused phone is hushed, and the early attempt is a single one, which a false alarm or a busy fleet rules out for ten minutes.
It comes after 1.2 s and twelve round trips, by which time seven ports and several handshakes have failed. The later attempts keep their times, so `lost-coverage` is unchanged.

| | Before | After |
|---|--:|--:|
| `blocked-later`, the slowest ping, s | 5.4 | 1.6 |
| `stalls`, phones that ever send a SYN | 25% | 57% |

The second row is the price. A stall of over 1.45 s cannot be told from a firewall.

A proxy that loses the first byte sent before its 101, as Traefik does, left such a connection open and silent, and the next attempt came 32 s later. A session's first connection now awaits the 101, which costs a round trip.
Doing so behind a policer too raised a ping's p99 there from 217 to 356 ms, so where UDP has already failed it speaks early, and stops if a connection carries nothing.

## A far cell is no policer

Traces showed three ways onto TCP, which at 5% loss and 400 ms does about 20 kB/s.

| Change, each added to the last | Slowest photo, seed 5, s |
|---|--:|
| Before | 45.3 |
| A rate that a small window explains is no policer's, and attempts at a bridge are a round trip apart | 17.5 |
| A search that began before a transfer is no cut of it; TCP must stay ahead until it leads fourfold | 17.5, with two phones on TCP in place of four |
| Lost probes of the path's width are not a policer's losses | 12.3 |

The opposite mistake was in `cut-flows`, where one phone in a hundred blamed its radio or its link for a cut, and sent its whole photo by a new port every 40 packets. Three such cuts, the last two alike, now overrule both.

A clause that took a third lost for a policer at any round trip was tried and removed. At 350 ms a real policer or cut now costs a first photo 7.1 to 7.6 s at p99, against 6.5.

## A first dial on a far path: the limit

`blocked-start` wants a first update within 550 ms at a round trip of 60, and TCP needs five round trips. So the SYN must leave at 250 ms. Until then a phone on a path of 300 ms has heard exactly as little.
No rule can meet both goals without another fact. The needless dial costs a SYN, its answer and a reset, since UDP answers first and TLS never begins.

The app has one such fact: Android and iOS say which networks are cellular, and those seldom block UDP. On a network that is said to be metered, UDP gets 900 ms. That takes `slow-start`'s sleeping radios from 100% to none, and costs a phone behind a metered firewall 650 ms, once.
The other fact is the phone's own past. It already kept the networks where UDP had failed, and now keeps those where it has worked, which get the same 900 ms.
On real processes at 300 ms, an app's first start dials a bridge, and none of its next five does. So the goal of 5% is met by a phone that starts twenty times on each network, and never at a first start.
A network is known by the phone's own address there, so one that gives a new address at each visit is always new, and two that give the same pass for one, which costs 650 ms once.

The same limit is behind two more cases, in which a new phone has heard nothing after 250 ms.

- **One balancer of two is dead** (12% dial, against 1%). Each port is a coin's toss, and three have been tried in time, so an eighth lose. One in a hundred needs seven first packets within 130 ms. That is 8.4 kB, which every first dial on a path of over 130 ms would send in vain, and which fills a link of 64 kbit/s for a second.
  A probe of a few bytes that any balancer answers would do it for less. That needs a new message, in the kernel's path too, and was not built.
- **A balancer is full** (19% dial). It can answer only a part of what it gets, and the rest of the phones hear what a firewall would let them hear.

## Very long and very narrow paths

A race was given up after 6 s at most, and its handshakes with it, so no answer that took longer was ever read. On a narrow link the races' own packets kept the queue longer than that.
Doubling the patience without end would make every outage's end slow to notice. So the first handshake of a dial that fails is kept, and sends nothing. An answer to it measures the path, and the next two races are single handshakes that allow six such round trips.
The race under way is left alone, since after a mere stall it is about to be answered too. The client names the round trip in a transport parameter, and only then does the server wait longer than its 10 s.

| Seconds to a first update | Before | After |
|---|--:|--:|
| A round trip of 4 s | 12.8 | 12.8 |
| 5.5 s | Never | 26 |
| 8 s | Never | 27 |
| 20 s | Never | 65 |
| 16 kbit/s, with a queue of 10 s | 26 | 14 |
| 9.6 kbit/s, with that queue; with one of 2 s | 71; 14.3 | 21; 14.6 |
| 2.4 kbit/s | Never | 105 |

The floor is two round trips, so a dial spends one or two more on learning. An answer is listened for during 30 s, and a Retry's token lasts 10 s, so a path of over 10 s cannot connect to a worker that is under a flood.
A gateway's streams, those to named services included, widen their windows with their readers' pace. A photo's is still fixed at 3 MiB, which is a bound on memory. At 600 ms it holds a photo to 40 Mbit/s: one of 30 MB takes 11.2 s on a link of 200, most of it in the start.

## A policer on a slow link

A link that took over 15 ms for a full packet was never blamed on a policer, since a slow link with a short queue loses packets too. But that time gives the link's own rate, and a slow link delivers it. So a lossy transfer at under half of that rate is now a policer's.

| | Before | After |
|---|--:|--:|
| `slow-policed`, a photo's median, s | 31.7 | 10.1 |
| `first-minutes`, photos' p99 at five seeds, the worst, s | 15.8 | 2.2 |
| `first-minutes`, updates' p99 at its own seed, s, which misses its goal either way | 2.7 | 3.3 |

The second row was a surprise: jitter had made a quick link look slow. Applied everywhere, the rule also took `cut-flows` from 2.37 to 2.57 s at its own seed, past its goal of 2.5, though four seeds of six miss that goal with or without it.
So on a link that only looks slow, it yields to the count of cuts. Yielding on every link lost the first row. The last two rows were measured before that exception.

## A rebinding behind a bridge

Plain seed 731004483 was an open bug, and passed after these changes by luck alone, since another phone's packets had shifted. Its trace showed the cause: after three stalls a session puts no copies of messages in the challenges of its path's other ports, where they would only queue.
That held for a new TCP connection too, although the originals had gone into the firewall, so a message waited one more round trip. A scenario of stalls and blocked UDP showed it 28 times in six runs, and not once afterwards. The rule now holds only for ports of the same kind.

Fresh dense seed 3720002279 showed one decision with two owners. The dialer opened a bridge after twelve of the least round trip, and the session took it only after twelve of its last challenge's, which had been slow. Both now go by the least.

## The other cases of paths that still fail

| Case | What stands in the way |
|---|---|
| `former-path-dies-before-a-rebinding` | Ten late moves were traced. In nine, rebindings had driven the session back to its former path, which then died unannounced, mostly just as a rebinding of the other path was being timed. The phone learns of that death only by an overdue answer, so it needs a wait and one and a half round trips. Meeting P8 there means sending every message by both paths. Going back at once when a bridge's connection closes, as in one trace, mended no seed. |
| `cut-flow-delays-an-update` | A cut flow is silent, so only a packet that asks for an answer can find it. A wait of 5 s needs one every 4 s from every quiet phone. That is a cost, and no limit of physics. |
| `cut-flow-slows-the-first-photo` | Its p99 is 3.7 s against 2.5. TCP alone takes 1.85 there. In a typical trace, two cuts take 0.93 s to tell from a dead balancer, and the bridge 0.4 s to open, which makes 3.2. Only dialling at the first cut could meet the goal, and a dead balancer would then send every upload to a bridge. |
| `slower-router-prefers-a-dead-balancer`, `router-prefers-a-quorum-that-died-with-a-backend` | Every port leads to a dead balancer until the router moves, and [a survivor cannot tell this from a cut](bugs/slow-router-prefers-a-dead-balancer.md). |
| `updates-pile-up-beside-a-slow-path`, the two downloads behind a policer, and the two that cost too many bytes | No limit is shown. They were not worked on. The first misses P12 by 2 to 21 ms at the two seeds that were read. |

## A stalled phone and a lost owner

A phone that stood still for two rounds of its vigil never went back to the port that had drawn its last doubt. It now goes back however late, and counts a missing doubt as a loss only if the last was recent.

## What is left

- Watches shifted every seed's luck, so the seeds of `poor-wifi-delays-an-update` and `dead-balancer-makes-a-rare-move-slow` pass. Neither cause is mended. About 60 further seeds of the second showed no slow move, and the first was not searched.
- `cut-flows` meets its 2.5 s on its own seed, and takes 2.53 and 2.56 on two others, where it took 2.70 on one of them.
- Of the 100,000 fresh seeds that were wanted, the finished planner played 1,900 plain and 5,500 dense ones. Two dense ones failed, as they did before it: 3720002279, which is mended, and 3725000327, which was the checker's fault. [The full sweep](two-hundred-thousand-fresh-seeds.md) came later.
  Its first step had played 1,500 and 7,000, with watches. Dense seed 3300000283 failed P8 [for an older cause](stock-clients-that-move.md#a-photos-pause-at-dense-seed-3300000283), which is mended.
- A phone whose upload is refused is not hushed, so nothing here bounds the photos in progress when balancers shed bulk data.
