# Leaving a poor path

## The problem

With [the backend's copies](copies-by-the-standby.md) alone, a phone stayed on a network that barely worked, and returned to it a second after leaving. In `failures/depot-fade.toml` an update, a ping and a photo
took 0.73, 1.0 and 8.2 s at p99. [A first attempt](leaving-a-poor-path.patch) left without measuring the standby, which is wrong wherever cellular is the worse link.

## The design

[The manual](../docs/paths.md) has the rules, and `paths/client/standby/` the code. When the standby takes over, the two paths change roles inside the session, so one set of rules watches both.

Each row below turns one part off. Times are p99 in seconds, on the virtual clock, from one seed, with slices of 250 ms.

| Without | Fade: update | Ping | Photo | Edge: 2.5 MB | Worse standby: 2.5 MB |
|---|--:|--:|--:|--:|--:|
| Nothing | 0.20 | 0.25 | 1.6 | 5.9 | 14.6 |
| The phone's copies | 0.20 | 0.35 | 1.7 | 6.4 | 14.7 |
| Leaving for a poor rate | 0.21 | 0.25 | 7.9 | 27.1 | 14.6 |
| Measuring the standby first, or coming back | 0.20 | 0.25 | 1.5 | 5.5 | **70.7** |
| The probation | 0.53 | 0.34 | 2.4 | 6.2 | 14.6 |
| Leaving when the standby answers first | 0.20 | 0.25 | 1.8 | 6.0 | 14.6 |

The last gains nothing here. It is kept for a Wi-Fi whose round trip steps up to 900 ms, which no other rule leaves.

## Choices

- **A train of padding, not a trial move.** A trial cost 2 s of a 14 s photo in the prototype. A train costs no time, and at most 19 kB. A policer's burst fools it, so the meter has the last word.
- **A copy moves nobody.** Data from a validated address would move the backend there, so a packet with a `Check` challenge makes no claim. An older backend moves, and comes back.
- **The meter takes the better of two slices,** so that neither a start nor one stall counts. Time spent waiting for credit or for the writer does not count at all.
  Slices of 175 ms in place of 250 took the p99 behind a policer from 2.40 to 2.29 s, as a mean of six seeds. A move is costed at four round trips, since at two one of 30 worse standbys was then taken.
- **A cold standby has no leg,** so that no search can wake it by accident. A keep-alive of 1.8 s cost 253 kB an hour, and 1.85 s costs 246.
- **A network is held to its best round trip.** A change of port in a fade began the estimate afresh, and an update then waited 0.5 s for its copy.

## What failed

- **One answer as enough for a first return** gave 0.28 and 0.41 s for updates and pings, against 0.20 and 0.29. It is kept only after a real outage, or from a far slower standby.
  Allowed after every relapse, the second of those gave updates of 1 s beside a standby of 200 ms.
- **Ending a train at any answer.** That often came before the acknowledgement, so a good standby looked useless and the fade's photo took 5.3 s.
- **A larger first window for an update of 64 KiB.** At 48 and 64 kB its p99 fell from 757 to 644 and 599 ms, but on a standby of 1 Mbit/s it rose from 1.07 to 1.32 and 1.76 s.
  Cellular alone takes 533 ms at p99, since a quarter of such updates lose a packet. So the goal of 410 ms needs redundancy, and is open.

## One controller through a bridge

A phone sends whenever its socket has room, with no pacing, repeats, spare copies or size probes, and its probe timeouts send a bare PING. It still detects loss, since the tunnel behind the bridge is UDP.
Its own controller returns while the fleet is busy or the backend is silent. A photo of 2.5 MB fell from 1.42 to 1.09 times bare TCP with real processes.
Nothing pushes back on a backend, so it sends 64 KiB freely, which is half of a bridge's queue, and its controller rules past that.

**Cost.** A ping passes the photo, but waits in the queue that TCP builds, which is about 0.3 s in `tcp/large-photo.toml`. One that meets the repair of Cubic's first overshoot takes 0.95 s.
