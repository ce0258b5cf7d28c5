# Faults that random scenarios found

The first transport passed interop with three stock clients at once, and 197 of its first 200 seeds. The three failures were a checker's mistake. All the faults below came from running more seeds, and most need a slow path, a second move during the first, or two fleet faults together.

| Round | Seeds | Failed, checkers' mistakes included |
|---|---|---|
| First transport | 3,000 | 91 |
| After the first four transport fixes | 10,000 | 57 |
| After the ID pool fixes | 35,000 | 16 |
| After the rarer transport and fleet fixes | 60,000 | 2 |
| After the next two fleet fixes | 100,000 | 1 |
| After the fourth try at the reset ping | 100,000 | 0 |
| The same code, on seeds that had not been run | 100,000 | 2 |
| After fixing those, with other changes to the fleet | 200,000 | 2 |

## In the transport

| Promise | Fault | Fix |
|---|---|---|
| P3 | A late packet under a spent ID was taken to be under ID 0, which made its retirement of ID 0 a protocol error. | A spent ID has no sequence number. |
| P8 | The reconnecting client promoted its standby path without telling a session that was still on an older, dead path. It stayed there for good. | It tells its sessions. |
| P8 | During a soft move, a small message that a full window held back was never copied to the new path. After four copies, none was. | Small messages pass the window during a move, and later copies go together every 100 ms. |
| P8 | After a rebinding in mid-upload, a window that had just shrunk held a message for a whole round trip. | Five small packets a second pass even a full window. |
| P8 | More than one packet of unacknowledged small messages was not copied at all. | The newest bytes go. |
| P9 | Replacing an ID took a path that lasted two round trips. At 600 ms and two moves a second the pool drained, though paths kept answering. | A client that is short pads its challenge, and new IDs come back with the response. |
| P9 | After a key change, one NEW_CONNECTION_ID frame could retire all 24 IDs while the packet with the other 23 was lost. An old ID that was sent again retired every earlier one. | New IDs travel together, and old ones retire nothing. |
| P9 | With no ID and an old path that had died unannounced, a client waited for the idle timeout. | It gives up after 10 s of silence. |
| P2 | A dead backend's reset needs a packet after the verdict. With a probe timeout over 1 s, or between 333 and 400 ms, none fell in time. | The client pings 900 ms after each unacknowledged packet, unless it has sent another since 650 ms. |

The last fix took four tries. The first counted from the last packet heard, which may have left the backend before it died. The next two each tracked one chosen packet, and about one seed in 50,000 made a different packet the first after the death. The fourth reads the log of sent packets and covers them all, with less state than any of the others. A standby path's repeated challenge needed the same care.

Two fixes brought faults of their own, which later rounds caught. The 10 s wait for an ID could expire in the middle of the packet that brought the IDs. And the padding that asks for IDs vanished when data filled the packet, and a repeated challenge left out the retirements that make room for them.

## In the fleet

| Promise | Fault |
|---|---|
| P2 | A draining backend's goodbye reported no key in use, though phones out of coverage still held its IDs. Rotations dropped the key, and those phones never got a reset. |
| P4 | The only balancer restarted while a backend was silent, forgot it, and rotated past its key. Two variants followed: the backend sent packets but no heartbeats, or had restarted too. |
| P2 | A restarted balancer took traffic 700 ms before it learnt of a recent death. |
| P2 | A backend that restarted within 50 ms left its earlier incarnation with no verdict. |
| P2 | A balancer woke from a pause, took the old packets in its socket as signs of life, and restarted everyone's 10 s count. |
| P4 | A new balancer rotated past a silent backend's key while the only balancer that knew of it was paused. |
| P4 | Two balancers started together with empty disks. Each took the other to know the fleet's past, so neither held the old keys. |
| P2 | A restarted balancer knew a dead worker only from a phone's packet, and dropped the doubt when its successor started. That packet drew no reset. |
| P4 | A balancer woke eight rotations behind, learnt the epoch, and routed by its old view for 10 ms more. |
| P4 | A restarted balancer said that it was ready before it held the old keys. Another caught up from that heartbeat, and rotated past them. |

The last three came from denser scenarios: a seed's own, without attacks and bursts, plus two to four faults taken from other seeds with the same fleet. 9 of about 430,000 failed.
The other six are left:

| Count | Promise | Case | Why it is left |
|---|---|---|---|
| 2 | P3 | A gap of 73 to 81 ms between two silences, which only a balancer without heartbeats could see | The judge would have to probe every 5 ms. It is a stated limit. |
| 1 | P4 | A balancer wakes nine rotations behind, with phones' packets ahead of any heartbeat in its socket | It routes up to seven behind |
| 1 | P4 | The only balancer with heartbeats restarts empty, and hears only a new backend | Nothing tells it from a new fleet |
| 1 | P2 | The balancer that took a bare acknowledgement is killed before the verdict, and the phone later rebinds to another | P2 excuses it, but the checker looks only at the last balancer |
| 1 | P2 | The phone's last packet is a response with a copy of data that is then acknowledged | The phone awaits nothing, but the checker counts it as sending |

Seed 199292 is in [the verdict of death](verdict-of-death.md#a-witness-that-cannot-speak). So is [seed 1139783](verdict-of-death.md#two-silences-close-together). One case has no fix. If every node loses its disk at once, after enough rotations, no key for the old IDs can be found, and their phones wait for the idle timeout.
