# Simulating fades, firewalls and TCP

## The problem

In `depot-fade.toml` an update took 8.3 s at p99, and the simulator said that no promise was broken. It could not make a stall, a sleeping radio or a
firewall at all, and nothing in it could fail on a wait that no handover timed.

## Goals and a promise

A percentile belongs to one scenario, so each file states its own in `[goals]`, by the report's keys. A percentile of nothing, or a key that does not
exist, is a miss. Goals can name another figure, so a file carries its own control group and does not go stale when the protocol's framing changes.

A promise must hold in any scenario, so P12 needed a condition that the network can vouch for. "The standby has lost nothing for 25 s" would have left
little to check in random scenarios of 30 s. A path now counts as sound from the first packet that reaches the phone after its last trouble.
That judges about three updates in each seed, and 94 to 98% of those in `quiet-rebinding.toml` and `sleeping-radio.toml`. Before phones left poor paths
it found 85 violations in `depot-fade.toml`. A test makes the real client let its standby lapse, and all ten of its updates are caught.

Updates that never came were missing from the delays, which flattered the worst runs. I first counted a session that had not heard the end of its
updates as an endless wait. That put the demo's p99 at "never", since a quiet phone behind a new NAT binding has often missed only the end mark. The phone now
replays the backend's plan to learn which updates are missing, and counts each up to the end of the run.

## The networks

A ramp follows the steps that `depot-fade.toml` had by hand. With a trace, the queue is counted in bytes at the trace's mean rate, since a limit in time
would turn each stall into loss. These are the figures before any of the work on paths, beside those of an earlier, separate model:

| | Here | Earlier model |
|---|--:|--:|
| A warm standby keeps the radio awake, in each hour | 2,480 s | 2,400 s |
| An hour without photos on a steady link | 827 kB | 800 kB |
| More than that on four real traces | 46, 62, 100 and 155% | 35 to 128%, on five |
| A photo of 250 kB behind a policer of 128 kbit/s, p99 | 16.2 s | 16.0 s |
| The same where flows are cut after 40 packets | 4.5 s | 70 s |

The last row's earlier figure is from a transport that resent what had arrived after each change of port. I did not check that this is the whole difference.
The traces are mahimahi's AT&T LTE and Verizon EV-DO drives (Winstein, Sivaraman and Balakrishnan, NSDI 2013), and two rural logs of CICV5G (Zhang and others,
doi:10.5281/zenodo.17475688). They are not in the repository, and `drive.trace` is synthetic.

## TCP

A fluid model, which gives each message a time of arrival as it is written, would have been shorter. But it cannot share a queue with the phone's UDP,
or meet a fade that begins later. So every segment and acknowledgement crosses the phone's own link. One object holds both ends, so an acknowledgement
is only a time. With real processes the same model carries the phone's leg, and a real TLS connection on loopback joins its far end to `homing bridge`.

| Median time for 2.5 MB at 5 Mbit/s and 65 ms | The model, 101 runs | Linux's Cubic, 3 runs |
|---|--:|--:|
| No loss | 4.27 s | |
| 0.5% loss | 4.47 s, and 6.9 s at p95 | 5.1 s |
| 3% loss | 15.1 s, and 18.6 s at p95 | 19.4 s |

So the model is 12 to 22% quick under loss. The kernel's figures are from an earlier trial. The model has no HyStart, pacing or delayed acknowledgements.

A bridge chooses its own balancer, which the checkers cannot see. They treat that way as one node that has every fault of every bridge and balancer.
That excuses too much while any of them is down, so `bridge-faults.toml` bounds the wait with a goal.

The first 2,000 seeds with TCP gave 23 false violations of P6 and P7. The checkers assumed that handshakes first send in the order of their numbers, and a
race on several paths begins some together.

The seeds that failed after this work have [their own entry](failing-seeds.md).
