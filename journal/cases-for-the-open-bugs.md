# Cases for the open bugs of the fleet, paths and overload

## The problem

Most known issues of the fleet, paths, bridges and overload had no test. Many came from reading the code, or from one run that nobody traced. A case must fail every time, on a machine of any speed.

So each runs on a virtual clock if one can show its bug. Those on real processes wait for a condition, or hold the fault until the wrong thing has happened. No product code changed, and none of these bugs is fixed.

## What the cases showed

| Issue | Result |
|---|---|
| A session reaches the wrong region | All six ways end it, about 11 s after it gets there. |
| The same, by a pause | A pause of up to 8 s alone did not. The phone has a session in the other region after 2.4 s, but keeps its old connections, and the backend answers on them. The case also cuts those. |
| A balancer that restarts twice a second | Restarts with no gap hold nothing up, since it stays heard. If it is down for half of each cycle of 0.2 to 0.8 s, a silent backend's phones get no reset in 25 s. |
| A close that waits 8 s | The case follows the old seed 1101045787. A balancer misses another's goodbye, and no other node answers it. |
| A newer session's messages hide a policer | Messages of 3 kB every 1.8 s kept a photo behind it for 83 to 113 s, against about 22. Those of 2 kB or 8 kB hid nothing. |
| A former path dies before a rebinding | The scenario of seed 2940142367 breaks P8 on 17 of 600 other seeds. On seven of the eight that were read, the late moves came as the former paths died, and six that were played again passed with those paths kept. On the eighth, seed 232, a move took 8.6 s and was not traced. Simpler scenarios showed nothing. |
| Updates that pile up | At 40% loss, five seeds of eight break P12. One also did with an update every 2 s, so the pile is not the whole cause. |
| A bridge that is slow to open | At a round trip of 500 ms a ping waits 40 s. At 1 s it had not arrived after 100 s. |
| A longer round trip to the balancers | With 40 ms more, an idle fleet holds photos back for 97 s. |
| Bystanders' moves under a quota | On the virtual clock they take 7 to 18 s, and do finish. |
| A lost zone | A tenth of `zone-loss.toml` takes 10 s to play. Its p99.9 misses 0.3 s even in the control, so the case judges p99. It leaves sessions unanswered only on fuller links. |

## Cases that rest on one seed

A change of the transport or the simulator shifts each seed's luck, and these may then pass with their bugs open. Look for another seed before taking one off the list.

| Case | Seeds that fail |
|---|---|
| `poor-wifi-delays-an-update` | 229, 381, 390 and 453, of the first 500 |
| `dead-balancer-makes-a-rare-move-slow` | 3, 60, 98 and 126, of the first 156. With the balancer killed and not cut off, none of 40 did. |
| `a_rebinding_on_a_path_through_a_bridge_is_in_time` | Plain seed 731004483 |

## What has no case

These were not reproduced, and nothing here shows that they are gone.

- **Single runs that were never traced:** quinn's timeouts, the phone that stayed on a backend with no store, the lost packets after pauses and under many faults, the old key's IDs, the gaps between probes, and the wait of 43.7 s.
- **Bugs that need a real node past its capacity,** and so depend on the machine's speed: a worker with too many pings or small packets, phones of 0.2.0, senders that ignore notices, and uploads to named services on a busy worker. The virtual clock has no model of a worker's time.
- **Figures from runs on many machines.**
