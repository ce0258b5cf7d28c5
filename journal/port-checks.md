# Port checks, and the stampede

**None of this is in the product.** [The patch](port-checks.patch) passed 3,000 new random seeds, but fails two tests. `tcp/cut-flows` takes 2,513 ms of 2,500 on its own seed, though it misses on 2 seeds of 16 where the product misses on 4.
`drawn/server-stays-on-the-standby` breaks P12, and the cause was not found. The audit was not run with it. `bad-radio` sends 17% more datagrams. All figures are from the virtual clock.

## The problem

A new phone that hears nothing cannot tell a dead balancer from a full one or from a firewall. To keep 99% off TCP with one of two balancers dead, it must try seven ports within 130 ms.
To keep a crowd to three handshakes a phone, it may try two. No schedule of handshakes does both.

## The design

After 120 ms without an answer, a dial sends one datagram of 37 bytes from each of eight new ports. A balancer sends the first 21 back, and the first port to be answered gets the next handshake.
A balancer that is shedding has the kernel drop them, so an answer also shows that the fleet is not full. Two more handshakes still follow at 130 ms, and no later ones unless a check is answered.

| New phones that dial TCP | Before | Checks, with handshakes at 200 and 700 ms | The same, with room kept for notices | Checks, with two at 130 ms (chosen) |
|---|--:|--:|--:|--:|
| One of two balancers dead | 12.7% | 0.5% | 0.5% | 0.1% |
| `tcp/crowd` | 30% | 53% | 1 to 3% | 25% |
| Handshakes at four times capacity | 75% | 83% | 1.2% | 73% |
| The same, handshakes started | 96,000 | 50,000 | 18,000 | 73,000 |
| The same, datagrams | 283,000 | 348,000 | 152,000 | 364,000 |
| The same, sessions a second in the rush | 270 | not measured | 130 | 260 |
| The second at which the backlog clears | 66 | not measured | 60 to 63 | 59 to 60 |

I had guessed that fewer handshakes would by themselves make the notices go further. They made crowds worse: the room for notices falls to nothing whenever the queue rises, and three early handshakes are three chances.

[Keeping 40% of the capacity for notices in a real crowd](room-for-notices.patch), with no `FIRST_HEAD_START`, ends the stampede. With 20%, 70% still dialled TCP. Keeping that room only while the measured demand fitted in it gave 1 to 50%, since the measure is noisy.
**It was not chosen, because it halves the sessions opened during the rush,** which P11 forbids. Telling 1,200 phones a second to wait is a third of that balancer's work, so it cannot both tell them all and do 90% of its peak.
Both could be had only if notices cost the thread nothing, as they would from XDP.

## A silent session

With one of two balancers dead and 2,000 moving phones, some move took over 5 s in 6 runs of 40, and in 1 of 30 with the last release. A move during a dial puts that dial off by 8 s, and a search by handshakes left seconds for one to fall in.

| Change, added up | Runs with a move over 5 s | Median of the slowest move |
|---|--:|--:|
| Before | 6 of 40 | 2.7 s |
| The dial checks ports | 3 of 24 | 1.4 s |
| A dial that the fleet has just let in is not put off | 1 of 30 | 1.4 s |

There are only four checks, since each costs 4,500 datagrams when moves are at ten times capacity, where the limit is 300,000. A patient move also no longer repeats dead ports.
That case takes 287,000, against 277,000. On 30 new seeds, one run had a move over 5 s and two had such a ping, as with the release. Moves took 717 and 1,384 ms at p99 and p99.9, against its 718 and 1,783.
What is left is a move within the dial's first round trip, and a second silence just after one that passed for a false alarm.

## Cut flows

The slowest photos never went to TCP. Jitter and the cuts themselves had made full packets look slow, and a slow link is not blamed on a firewall. A port that delivered over 320 kbit/s in its life now overrules that.
By itself this took p99 from 2.3–2.5 s to 2.2–2.3, and at 110 ms from 3.5 to 2.8–3.1. The rest of that tail is Cubic losing a packet early. Dialling at the first cut would save 0.4 s, but would send every photo that meets a dead balancer to a bridge.

## What cannot be had

A blocked start on a quick network must send its SYN at 250 ms. Until then it looks the same as a path of 300 ms or a waking radio, so those send one too. They close the socket when UDP answers.
The report's new `tcp_open_share` counts those that complete TCP's handshake: none at 300 ms, and 2% with a sleeping radio. That is another measure, and no gain.
Remembering across starts where UDP has worked would spare later SYNs, at the cost of a slow start where a firewall is new. It was not built.
