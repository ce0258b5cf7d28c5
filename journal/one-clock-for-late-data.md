# One clock for late data

## The problem

[The first rule](copies-by-the-standby.md) began its wait again at any acknowledged data, at each change of port and at a standby's validation. A network that lost some packets and delivered
others could so put a copy off for ever. That broke P12 in 2 of 24 runs of `failures/depot-fade.toml`, and in eight random seeds.

## The rule

The session knows when its oldest unacknowledged data first left (`recovery/oldest.rs`), and each standby works out its copies from that (`paths/lateness.rs`, `paths/copier.rs`).
Only data that arrives in order moves the clock, and after a loss it takes 4,400 bytes of it, or a copy.

Random seeds meet such a case once in tens of thousands. So we drew scenarios of 20 phones with a lossless standby, and a Wi-Fi of 4 to 400 ms that loses up to 30%, reorders, stalls and rebinds, and then gets worse.
Each row adds to those above. `fades/lossy-downlink.toml` keeps the kind, and had about 40 violations a run at first.

| Change | Scenarios that broke P12 |
|---|--:|
| Before | 27 of 150 |
| One clock, which any acknowledgement moves once over 4,400 bytes wait | 10 of 150 |
| Only data in order moves it | 11 of 400 |
| A cold standby warms when the backend's packets go missing | 3 of 400 |
| A change of port keeps the best round trip, and an address on another network is a standby however it was validated | 1 of 600 |
| The same, on new scenarios | 3 of 400 |

Those four have a path of 400 ms. In one, every sample of the round trip had stalled. In another the acknowledgement of a copy began the wait again for the updates behind it. Two are not traced.

## What else each change gains

Times are p99 in ms, on the virtual clock.

| The first copy goes | Fade: update; ping | Cellular kB an hour beside a healthy Wi-Fi with jitter of 5; 25; 60 ms |
|---|---|---|
| At 150 ms, with the old refresh | 204; 245 | 242; 262; 593 |
| At the probe timeout | 170; 228 | 136; 152; 587 |
| **At 1.25 smoothed round trips and 27 ms** | 130; 190 | 133; 246; 524 |
| At 1.25 least round trips and 30 ms | 127; 167 | 133; 409; 1,113 |

Only an overdue copy has a PING, so an early one moves nobody.

- **A warm standby's radio slept** between refreshes of 15 s, and an update then took 1,652. At 9 s it takes under 180. The radio is now always awake, where it was for two thirds of the time. A refresh is no longer sent twice.
- **An update of 64 KiB** fell from 783 to 450. Its first copy is 11 kB with the PING last, so the phone's move times the link, and the first window is what that rate clears in 250 ms. That window alone gives about 140.
  A spare copy of its last packet took the mean of 16 seeds from 447 to 437. At 400 ms the window overflowed a standby of 1 Mbit/s (1,206, against 978), and 200 ms cost 36 at 5 Mbit/s. The goal of 410 needs all 64 KiB sent blind, or redundancy, since a quarter of such updates lose a packet.
- **Beside a standby of 700 ms,** a photo took 7.25 s against the release's 6.38. An open stream is taken to be half done, so phones moved for the last tenth. Told the length, they take 6.38.
- **A download is measured** by its runs of full packets. "At least 1,200 bytes" took a writer of 4,096 bytes at a time for a slow link, so only the sender's exact sizes count.
- **On a network that stalls,** further ports carry no copies. The extra bytes on four traces fell from 12, 13, 18 and 21% to 11, 11, 15 and 19.
- **An acknowledgement by the standby** passed for a shorter path, and the upload then saw a queue. Without such samples the edge's photo takes 5.7 s against 6.0, and its worst 6.0 against 7.1.

## What failed

- **Acknowledging a copy by the standby** changed nothing: 1 of 600 either way.
- **A challenge ahead of the train,** to save timing the standby first, took a cold standby's median photo down by 5%, and the edge's p99 from about 6.4 to 7.0 s.
- **Telling a standby only by its challenge's purpose** missed one that a check had validated, and an update waited 8.7 s.
- **Measuring again after 1 s whatever the last rate came from** sent an upload back behind a policer: 27.8 s, where 26 is allowed.

## Links that were not tuned on

We drew 50 new fades and edges with 20 phones each, and held the slowest photo to 1.2 times its cellular link's bare sending time + 2 s. With a warm standby 3 of 25 missed, against 6 before.
With a cold one 7 of 25 missed, against 5. In an earlier draw such photos spent about 1.5 s waking and measuring the standby, or met the controller's own tail under jitter.

## Copies by the standby's round trip alone

A Wi-Fi with 25% loss and 150 ms of jitter broke P12 on 7 seeds of 500. In the three that we traced, a young session's first copy left after about 400 ms or more.
The wait goes by the active path's least round trip, and such a session has probably had only slow samples of it.

[This patch](copy-by-the-standbys-clock.patch) sends an update's first copy within two of the standby's round trips + 100 ms. The six failing seeds that we played again then passed, and so did
`an_update_is_copied_in_time_though_every_round_trip_so_far_has_stalled`. It is not applied, for two reasons.

- It copies updates beside a healthy slow path, which `a_path_that_works_leaves_the_standby_unused_however_slow_it_is` forbids. A backend cannot tell such a path from a quick one whose samples were all held up by as much, so P12 needs those copies.
- Seed 1100007144 then fails at another update, after 722 ms where 305 are allowed. That is not traced. `a_backend_whose_round_trips_have_all_stalled_still_breaks_p12` also still finds a violation.
