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

## What is not solved

Silence by UDP has the same look whether a firewall or a full balancer causes it.

- With a quarter of the balancers dead, 22% of cold starts begin a TCP connection, because the second port's answer comes after 250 ms. Two of 700 phones finished opening one.
- At ten times a balancer's capacity, about 70% of bystanders are unheard for 5 s, and dial a bridge. Counting any datagram as proof of UDP hardly changed that, and stranded phones whose uplink alone was blocked. A wait of 25 s would, and a firewall that rises under a session would cost as long.
- At four times its capacity for handshakes, bridges nearly doubled the datagrams. Until the balancer shed bridged datagrams as it does others, these overloads never ended.

The cure is for a bridge to say "full" itself, since it is the one node that such a phone can hear.
