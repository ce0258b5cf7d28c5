# One list of ways, one budget, and when to take TCP

## The problem

The dialer and the session each searched for a port by rules of their own: four schedules of handshakes, scouts, turns, a count of false alarms, and five rules for swapping
ports. Neither knew what the other had found, TCP would have needed a place in both, and four open bugs lay between them. All figures here are from the virtual clock, and of one seed unless it says otherwise.

## The design

The dialer owns the list (`homing-quic/src/ways`), and lends it to its sessions. A race gives each way a handshake, and the way that has waited longest goes next. A session keeps
its waits and its IDs, and a port that has failed is given up once the server answers by another way.

Moving the session's rounds into the dialer as well was considered, and not built, since a bare connection needs them for its standby. So the rules are fewer, but the code is no shorter.

| Ping at the fault, p99 / p99.9, ms | Before | After |
|---|---|---|
| `silent-balancers` | 277 / 404 | 277 / 399 |
| `one-of-four` | 402 / 538 | 408 / 640 |
| `silent-backends` | 592 / 751 | 586 / 767 |
| `half-vanishes` | 9,945 / 12,542 | 912 / 1,594 |

The last is probably the gain of sharing: a dial begins on the port where a doubt arrived, whose balancer is alive. It was not measured by itself.

## The last IDs

No pool outlasts every series of dead paths, but a handshake costs no ID. So after 2 s without an answer, a move gets the last ID only where a handshake has been answered. That closed three bugs.
Races in a long silence now come every 8 s and send each handshake once. `dead-zone` has 63% more handshakes for that, and 1.5% more datagrams.

## The budget, and stalls

Prompt answers earn the budget back, and time does not, so waste is bounded by useful traffic. At first a move's search spent it too, and two moves then put off the next second session by 8 s.

These are the extra bytes, in percent, over a steady link's 826 kB an hour. The traces are two of mahimahi's drives and two rural 5G logs. The rows add up, and the rules were tuned on these traces.

| Change | AT&T | EVDO | Rural 1 | Rural 4 |
|---|--:|--:|--:|--:|
| Before | 47 | 61 | 97 | 155 |
| The list and the budget | 39 | 51 | 77 | 105 |
| A false alarm puts off the next dial by 8 s, and a spent budget sends no copies | 34 | 35 | 56 | 78 |
| A port costs three answers, not one | 29 | 26 | 42 | 67 |
| A sign of loss needs a missing packet, and probes are bare after three stalls | 20 | 21 | 26 | 42 |
| The count of stalls outlives a change of port | 13 | 14 | 18 | 23 |

The first guess was that dials made most of the waste. The larger parts were padded tests of width, which a stalled uplink drew, and updates that the backend sent again.

## TCP

| A 250 kB photo, p99, s | Flows cut at 40 packets | Policed to 128 kbit/s |
|---|--:|--:|
| Before | 70 | 16 |
| On TCP, with QUIC's controller still on | 3.0 | 3.2 |
| With TCP's alone | 2.1 | 2.0 |

Loss at a low rate does not prove a policer. A fade has it too, and went to TCP, where an update waited 2.9 s beside a standby. So has a link of 48 kbit/s with a short queue, whose photo went from 78 to 128 s.
A policer leaves the round trip alone, and passes a single full packet as fast as a small one. With those two tests, that photo takes 82 s, with bridges or without.

One attempt at a time, with a timeout of 3 s, made a paused bridge cost 7.4 s. Attempts that overlap, 400 ms apart, make it 1.8.

## The stampede, and patience

Silence by UDP looks the same whether a firewall, a dead balancer or a full one causes it. We had meant to let a bridge say "full". That still costs a TLS handshake for each phone, so balancers send notices in its place.

Notices alone hardly helped. A trace showed why: one search spends a phone's spare IDs, every later challenge is then padded to ask for more, and a full balancer neither passes nor answers large packets.
Each move also refilled the budget, so handshakes were a third of all datagrams. The rows below add up.

| 6,000 phones move at ten times a balancer's capacity | Datagrams, thousands | Movers that dial a bridge |
|---|--:|--:|
| Before | 769 | 29% |
| Notices | 730 | 21% |
| A move within a network that was just searched in vain is patient: no padding, last chance or new race | 486 | 9% |
| A phone that was turned away repeats every 2 s, and follows nothing up | 344 | 2.5% |
| A patient move repeats as seldom, and waits 8 s to dial and 20 s for TCP | 317 | 0.1% |
| It sends no copy, and one round of ports counts as a search | 291 | 0.1% |

Asking for no IDs at all let sessions run out, so such a move pays for them with half a packet, which ranks as small. The price of patience is that such a move takes 0.9 s if its first packet is lost. Waits of 3 s saved 4% more, and slowed the moves. Giving notices 60% of the balancer, in place of 10%, doubled their p99.

With one of four balancers dead, 22% of cold starts began a TCP connection, since the second port's answer came after 250 ms. Two more ports at 130 ms make that about 1%. On paths of 130 to 200 ms they are wasted.
Dialling TCP after 2 s of silence in place of 5 was tried, for firewalls that rise in mid-session. It raised the dials of a full fleet from 17 to 43% of phones, and those on two stalling traces from 28 to 63%, so the 5 s stay.
Phones without coverage do send a SYN, which reaches nobody. The simulator had gone on repeating it after the socket was closed, as no kernel does.

## Staying off bad UDP

One answered challenge used to bring a phone back to cut or policed UDP, so most photos paid for the discovery again. Now only a transfer tries it, with TCP kept open. A test by padding was weighed, and would cost 150 kB each time.

| p99, s | Before | After |
|---|--:|--:|
| Photos over half an hour: cut; policed | 2.7; 4.1 | 2.3; 2.54 |
| Updates behind cut flows, with no photos | 8.6 | 0.5 |
| A photo, with flows cut at 10 packets | 7.8 | 1.2 |
| A download of 65 kB, policed | 3.6 | 0.4 |
| A policed photo beside a standby of 100 kbit/s | 16 | 1.2 |

Three things failed first. The controller remembered the policer's rate, so no trial could succeed. Packets left behind on TCP counted as the trial's losses. And padded challenges counted as a download, which barred UDP for a phone that moved ten times a second.

## Patience needs a cause

With one of two balancers dead and 2,000 moving phones, some move took over 5 s in 11 runs of 29, against 4 before the list. Two rules put a second session off by 8 s, and a dead balancer set off both: a budget that
real searches had run down, and a move during a search. The session's IDs were spent by then, so only handshakes could have found a port. The wait now also needs a false alarm or a busy fleet in the last ten minutes.
That makes it 6 runs of 30, for pings too. Moves at ten times the capacity cost 278,000 datagrams, against 277,000.

In two of those six runs, 15 ports in a row led to the dead balancer. In one, a rebinding ended the silence, which passes for a false alarm, and the next move took 8.6 s.
The other three go if a move *during a dial* needs the same cause to be patient (`dial_afresh`). That was not kept, since such a move must cost under ten datagrams in 5 s even if no notice has reached the phone.

## What is not solved

- A new phone that a full balancer does not answer tries five ports and a bridge. At four times the capacity for handshakes, 80% do, and they start 96,000 handshakes against a goal of 45,000. Fewer ports would slow the way round a dead balancer.
- A backend can find a policer's rate before its phone has seen enough loss. So a download that stays slow for 10 s now tries TCP too. One of 100 on loopback still took 30 s, and the rest under 2.
- At 48 and 64 kbit/s a photo that meets a fault costs 1.11 to 1.14 times its bytes. Of 250 kB, headers take 9 kB, the first dial's further ports 6, and the unsaved piece 11. Pieces half as large gained 0.01, for twice the writes, and were not kept.
