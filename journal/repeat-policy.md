# How many times to send a move's packets

## The problem

After a hard move or a rebinding, four packets must get through in turn before an echo is back: the phone's first, the
challenge, the response and the echo. At 0.5% loss one handover in 50 loses one of them, and a timer then costs 100 ms or more. That
is far more often than the one in 1,000 that the bound allows.

## Options

`move_copies` sends each of those packets once, twice or three times, 2 ms apart. All three ran on the virtual clock, with one seed:
`homing sim seeds FILE --move-copies N`.

| Scenario | Copies | Excess p99 / p99.9 / max, ms | Fresh update p99, ms | Datagrams in + out | Bytes in + out |
|---|---|---|---|---|---|
| `pelican-small.toml`, 9,467 moves | 1 | 171 / 395 / 458 | | 1,718,293 | 1,370.2 MB |
| | **2** | 129 / 140 / 153 | | +1.9% | +0.3% |
| | 3 | 129 / 137 / 196 | | +3.7% | +0.7% |
| `handover/outage.toml`, 2% loss, 11,000 moves | 1 | 160 / 241 / 760 | 248 | 4,805,094 | 1,332.0 MB |
| | **2** | 62 / 65 / 165 | 206 | +1.0% | +1.1% |
| | 3 | 62 / 64 / 66 | 203 | +2.0% | +2.2% |

## Choice

Two. One copy misses the 200 ms bound by a factor of two. The second costs 3.5 datagrams a move, and the third costs as much again for
nothing at p99.9 under the standard load. It does help at 2% loss, where both of two copies are lost in about one handover in 1,000: that
p99.9 came out as 65 ms in this run and as 122 to 128 ms in three runs of earlier commits. Either is within the bound.

CPU was not measured for each policy. It follows the datagrams, and a copy is not encrypted again.

The simulator loses packets independently. On a radio that loses them in bursts longer than 2 ms, copies help less than they do here.

## What failed

- **Copies behind a photo.** A response went out in a full packet of photo data, with a burst of more behind it, so its copy
  waited in the uplink's queue. Holding bulk data until the copies have left took the hard moves of `handover/slow-uplink.toml` from
  204 / 327 ms (p99 / p99.9) to 173 / 194, with 0.5% fewer photos confirmed.
- **Expecting copies to cure the outage case.** The echo was quick, but a fresh update took 393 to 395 ms at p99 with one, two or three
  copies. The cause was the window: see [congestion control](congestion-control.md).

## Fewer copies

Copies cost a backend half of a move's datagrams, and they lengthen a queue that is already long. Four ways of sending fewer were tried, on the virtual clock.

| Rule | Gain | Cost, in excess p99.9 | Kept |
|---|---|---|---|
| No copy of a backend's data on a path of 25 ms or less, where one timeout fits the bound (33bbf76) | One datagram a move | `quick-lossy-path.toml`: 121 to 275 ms, since two losses cost two timeouts | No |
| That copy waits for the acknowledgement instead | The same | 122 ms; p99 goes from 26 to 77 | Yes |
| A round trip over 400 ms is taken for a queue before the fleet: no copy of a response, and it paces the next path's retries (deb57a8) | A move at a round trip of 1 s: 40 datagrams to 19 | `slow-old-path.toml`: 65 to 266 ms. A slow Wi-Fi is the usual reason to move | No |
| No copies once a move has taken 250 ms, or three tries | Fewer packets behind a long queue | `slow-old-path.toml`: 160 ms, which is two losses in a row and one retry | Replaced: only a move's first probe is copied |

The two that were dropped passed 30,000 random seeds and the standard scenarios. P8 is absolute only without loss, so only a percentile on a lossy path shows
such a fault. Both files were written for that.

## A last chance

With 1% loss and a 10 ms round trip inside the fleet, real machines gave a p99.9 of 221 ms. The virtual clock gave 159 for the same
scenario (`deterministic/lossy-fleet.toml`). Both are on one cliff: somewhat under one handover in 1,000 loses a packet and its copy, and then waits
100 to 400 ms for a timeout. So the options were compared by counting late handovers, in a denser run on the same networks: 2,000 phones make 78,000 hard
moves and rebindings, with no other load but a ping a second.

| Policy | Over 200 ms | Datagrams in / out, thousands |
|---|---|---|
| Two copies; two seeds | 24 and 31 | 504 / 543 |
| A probe timeout of 1.5 round trips after a move, instead of 3 | 31 | 504 / 545 |
| A prompt third copy of the phone's probes, on paths over 55 ms | 17 | 590 / 544 |
| And of the backend's data, with the shorter timeout and the savings of [overload](overload.md) | 17 | 578 / 569 |
| And of its challenge | 7 | 578 / 623 |
| **A last chance that waits for the answer**, with the same savings; two seeds | 5 and 6 | 567 / 597 |
| The same, with the phone's own waiting 60 ms instead of 10, as kept | Not counted; p99.9 the same | 545 / 606 |

The last chance waits 150 ms less the round trip. On Wi-Fi the answer always comes first, so nothing is sent. The challenge's is the candidate's first timed repeat,
brought forward. It draws a new response, so the response needs no third copy, and a raced copy's is called off when the original arrives. Stock clients get none,
since they send their own packets once.

It costs about 1.3 datagrams for each of these moves. On `pelican-small.toml` that is 0.2% of all datagrams, because a backend no longer copies a
packet that holds only a new ID. Three runs of the lossy fleet on real machines then gave 176, 185 and 175 ms, though the simulator's bundling was also 3 ms shorter.

At 2% loss, more than one handover in 1,000 loses both copies, so the p99.9 is that of the last chance. `slow-old-path.toml` gave 160, 65 and 160 ms on three
seeds, with a slowest of 735. It now gives 120 to 122, with a slowest of 160. The 65 was luck, and so was `outage.toml`'s 67, which is now 120.

## The cost on a 60 ms path

A move there costs a backend 0.57 of quiche's CPU, and the goal is 0.5. Nothing that was tried removes a copy for free. These are 40,000 moves with the radio's loss alone.

| Rule | Datagrams out | Excess p99.9, ms | Kept |
|---|---|---|---|
| The echo's copy waits for the acknowledgement on paths up to 62 ms | 5% fewer | 135 to 137. Each lost echo on such a path takes up to 165, which at 2% loss is the p99 | No |
| The same, and no copy of the challenge, without Homing's extensions | 19% fewer | 140 to 202 | No |

Copies that follow the loss that a session or a worker has seen were weighed on paper only. A session sends too few packets to tell 0% from 0.5%, and a new path is another
radio. A worker could tell, but one copy is enough only under about 0.05% loss, which none of Pelican's networks has. So only a benchmark would gain, and a peer could dilute the estimate.

## One rule

The phone's last chance was a third copy of its first datagram, with a fresh challenge 40 ms later. The backend's was a fresh challenge, and each end had a
back-off of its own. Both ends now take their waits from `paths/repeats.rs`: a copy after 2 ms, a last chance, then one back-off, and no copy or last chance
while the fleet is full. The phone's last chance is its first retry, so a move behind a 2 s queue takes 15 datagrams instead of 17.
`quick-lossy-path.toml` gives a p99.9 of 125 ms and a slowest of 152.

A last chance for a challenge cannot be an identical copy: a phone drops a duplicate, so it would not mend a lost response. Which packets count as awaited is still
decided in two places, for a move's first flight and for a draining session's successor. They have nothing in common but the schedule.
