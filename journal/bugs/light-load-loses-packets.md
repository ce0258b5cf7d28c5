# Healthy balancers under a light load sometimes lose packets

Status: fixed

The audit found it. Public sockets dropped 258 of 18,708 packets in one run, and 13 and none in others. [The audit](../audit.md) has the runs.

**Cause.** A balancer began to shed when its queue had grown in two periods in a row. Each of two stalls makes one such period, if the thread runs too briefly between
them to empty its socket. The audit's own runs were not traced, but their machine was up to 86 ms late, and a light load cannot fill the socket's buffer in that time.

A real balancer with 2,000 pings a second and a few photos was stopped four times in a row, every half second or so. It ran for up to 2 ms between the stops.

| Each stop | Packets dropped before the fix, of about 80,000 | After it |
|---|--:|--:|
| None | 0 | |
| 20 ms | 253 | 0 |
| 50 ms, two runs | 1,355; 3,365 | 0; 0 |
| 80 ms | 4,506 | 0 |

**Fix.** A period that took over twice its length counts as growth only once the queue is 400 ms long.

**Cost.** A balancer that is both overloaded and held by a control group's quota begins to shed at that queue, and then drops what is stale.

**Test.** `stalls_in_a_row_shed_nothing_unless_they_go_on` in `homing-udp`.
