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
| No copies once a move has taken 250 ms, or three tries | Fewer packets behind a long queue | `slow-old-path.toml`: 160 ms, which is two losses in a row and one retry | Yes |

The two that were dropped passed 30,000 random seeds and the standard scenarios. P8 is absolute only without loss, so only a percentile on a lossy path shows
such a fault. Both files were written for that.
