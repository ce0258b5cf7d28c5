# Flaky checks, and how they were found

**The problem.** Three full runs of CI in a row each failed on one to four checks, of about 1,160 fault cases and 1,900 Rust tests, and never on the same ones.
A failure in a thousand is too rare to find by repetition: a plain pass of all the cases takes 47 minutes of CPU, and one such pass failed none.

## Holding processes up

The failures that had been traced were all races between two of a case's own processes, and the machine's host withholds up to 40% of a core's time. So a small program, [`stall.c`](stall.c), does the same on purpose.
It runs a command, and keeps picking one of its descendants and holding its threads, or some of them, for a random time. It uses `ptrace`, so that a case's own `SIGSTOP` and `SIGCONT` are not disturbed. Two such holds run at once.

To use it on the cases, put `stall 300 100` in front of `DIES_WITH_ITS_PARENT` in `rig/sandbox.py`. A Rust test or a step of CI runs under it as it is.

| Cases on real processes | Longest hold, and mean gap | Runs | Failed |
|---|---|---|---|
| Those changed since 0.3, at a load of 90 to 200 | None | 428 | 2 |
| All, those of the virtual clock aside | 300 ms, 100 ms | 1,110 | 3 |
| Those of up to 60 s | 900 ms, 150 ms | 1,060 | 27 |
| The same | 150 ms, 25 ms | 1,060 | 1 |
| All, after the cures, at a load of over 200 | None | 1,122 | 3: the two of the simulator's blame, which were not played alone, and `burst-of-downloads-closes-sessions` |
| A third, after the cures | 500 ms, 50 ms | 395 | 3 |

About 3,000 runs of the Rust tests that keep real time, each by itself under holds, found the two in the table below. The steps `outside`, `router`, `queries`, `store`, `ledger`, `paths`, `phone`, `wheel` and `packages`, and the guides' rehearsals, passed three to six times each under holds.
The tests of `xdp` passed four times with no holds, and `android` was not tried.

Many short holds found least. Holds of up to 900 ms break real limits too, so each failure has to be read, but they found the most races.

## The causes

In each, the check or its set-up was at fault, and the product did not change. The counts are failures in runs, under holds unless they say otherwise.

| Check | Cause | Cure | Before | After |
|---|---|---|---|---|
| `clients-of-a-dead-quinn-are-reset` | A server counted as up if its sidecar was ready. Just after a kill the sidecar still spoke of the dead server, and the rig, which asked twice, got a yes and then a no. | The server must also have bound its port, and one yes is enough for any server. | Once in CI | 0 in 10 |
| `unread-body-cuts-off-a-large-http3-answer` | The test's client copied the whole body for each packet, which is 6 GB for 4 MB, within a limit of 30 s. | It appends. | Once under load | 0 in 10 |
| `ledger-outage-stops-no-session` | It asked every 250 ms, each time with a new update, and the app read only one. One late answer left a second update in the way of all later ones. | The tries are of one update. | 1 in 1, under load alone | 0 in 10 |
| `crash-hides-why-a-photo-was-slow` | It wanted under half of the packets reported lost. But the link's short queue drops as many as the phone's first bursts overshoot by: 19 to 43% in plain runs. | The report may not exceed what the link has counted as dropped, and the packets that it leaves must be able to carry the bytes received. | 7 in 12 | 0 in 24, and 0 in 14 plain |
| `a-restarted-app-remembers-that-udp-was-blocked` | UDP could win before the SYN had left. An earlier cure dropped the first datagram, but sessions still came up in 13 ms. | UDP stays blocked, and the kernel's stamps must show a SYN within 0.2 s of the first datagram. With no memory it takes 0.25 s, and the case fails 3 times in 3. | 7 in 60 | 0 in 40 |
| `older-sessions-messages-hide-a-download` | One late answer in a young session raised its round trip, which brought on [an open bug](bugs/download-after-a-pause-stays-behind-a-policer.md) that has its own case. | Echoes settle the round trip first. | 5 in 14 | 0 in 24 |
| The seven `hostile-*` cases | They repeated an update after 6 s on a connection that answered no pings, which NATS had dropped by then. | Each try has its own connection. | 6 in 7 at 900 ms, of which four were read | 0 in 14 |
| `whole-request-is-dropped-*` | It slept for a second, and then needed the request to have arrived. | It waits for that. | Once | 0 in 8 |
| `padded-challenges-flood-slow-links` | The harness timed each echo, and was itself held up: it saw 0.53 s where the phone saw 0.06. | It takes the phone's own time. | Twice | 0 in 8 |
| `old-ids-cost-the-majority` | Probably, a fault fell between a record's acknowledgement and its echo, so that one phone of 60 never sent the packet that a reset answers. That was not forced. | Such a phone sends another record after 2 s. | Once | 0 in 8 |
| `saved-piece-lets-a-later-item-pass` | Its set-up waits for the phone's progress to near the photo's end. Probably its link dropped a packet just before that mark, whose repeat came last, so that progress jumped to the receipt. | The link drops nothing during that wait. The changed case was not played against the old bug. | 3 in 24 | 0 in 36 |
| `survivors-reset-no-stranger` | Its phones were to be quiet at the kill, but one could have a ping unanswered, and so had backed off for 15 s before the limit began. | Their backoff begins when they speak again. | Once in CI, by this or the open bug below, and 1 in 40 | 0 in 10, and 0 in 10 with such pings forced, both with no holds |
| `cut-link-loses-packets-for-half-a-second-at-most` | aioquic calls its oldest packet lost at each probe timeout, so an acknowledgement that was merely late passed for a loss. The last release's programs failed as often. | A packet counts only if later acknowledgements leave a gap for it. A cut that is planted 0.6 s late still fails the case. | Once in CI, and 14 in 140 single tries, with no holds | 0 in 180 single tries |
| `a_writer_that_never_reads_learns_…` | The relay's clock is virtual, but the kernel's is not. Probably its probe of a closed window, after a pause of 200 ms, fitted in a few more bytes, and the relay rightly began its 180 s anew. | The same bounds count from the last byte taken. | 2 in 51 | 0 in 150 |
| `a_leader_that_steps_down_puts_no_ping_out_of_order` | Probably its subscription had not reached the backend's NATS server when the first ping did. | It waits until every server passes a later subscription's messages. | 1 in 2 | 0 in 20 |

## What was not cured

- **`a_socket_that_is_shut_down_is_reported_and_replaced`** once hung in 1,800 runs, and did not in 2,500 more. The guess was that a late dial had moved to a port of the client's own, which the test did not kill. It now kills those too.
  But the old form also passed with that move forced, so the cause is unknown.
- **The closes within 25 s.** A stock client doubles its pauses, so its reset comes at up to twice the time of the verdict, which takes 12 s. That leaves half a second, and closes at 22.3 s were seen in plain runs. Five cases failed under holds of up to 900 ms. The limit is the promise itself, so it stays.
  That was taken for the whole story until one failed in CI. A probe after the verdict [can also go unanswered](bugs/stalled-balancer-misses-a-reset.md), which is the product's fault, and is open.
- **`doors-collapse-under-four-times-their-load`** reads 94 to 96 updates a second against a limit of 90, so it fails if its link idles for 0.4 s of 8.
- **The two cases of the simulator's blame** need a quiet machine by their nature, and fail beside other cases. CI plays them alone.
- **`burst-of-downloads-closes-sessions`** takes 85 s against a limit of 300, and missed it twice at a load of 160 to 240. `a-killed-bridge-costs-only-a-move` has a like margin.
- **Seen once each under holds of up to 900 ms, and not traced:** `cut-off-leaf-takes-every-phone`, where the phone left a backend that never called itself impaired, probably for its silence, `released-app-misses-long-doubts`, `last-releases-balancer-drops-watches`,
  `lingering-stream-costs-more-than-an-idle-session`, `tls-first-nats-is-unreachable`, and three cases in which a stalled backend refused phones or passed them on.
  At 500 ms, the phone of `ledger-outage-stops-no-session` once took a silence for a dead backend. At 150 ms, a client of `a_stock_clients_upload_gives_way_…` once timed out, in a run of 95 s.
- The five expected failures on real processes each failed with their words 10 times in 10, one of them once needing 6 of its 12 tries. **The control of `slowed-sessions-download-hides-a-policer`** failed 1 of 3 under load, and 2 of 6 with both round trips settled first, so that is not its cause. CI plays no controls.
- A phone whose link narrows at once can lose 80% of its packets in the next 5 s if it is also held up. No check bounds that now.

## What misled

- The passes with holds left out the cases that are played alone, and played each other case once, whatever its tries. So they missed the cut link, and a full run of CI after the cures still failed it and `survivors-reset-no-stranger`.
- A first look at the cut link's late losses called them real. It noted packets only as acknowledgements came, by when aioquic had dropped those in question.
- Two cures were looser than they looked, as an independent reader showed. The link's count of drops alone let a report of 100% loss pass, and a second record would have rescued the phone that `rebinding-at-some-point-strands-aioquic` looks for. Both are restored.
- Reading 6,700 lines of new cases for races found none of those above.
- Fewer cases at once would help little. They use about a third of a core each, and the host withholds most from cores that often sleep: 22 to 45% of their time, against 1% on busy ones.
- The holds have faults of their own. They interrupt system calls, which cuts Python's long lines short, and a program that is held as it starts can die of a trap. `strace` cannot attach during one. The first version also left helpers running after a very short command.

## Readings

Each cure was read by someone who had not written it. Besides the two above, all were found as strict. The set-ups of `saved-piece-lets-a-later-item-pass` and `survivors-reset-no-stranger` were read last, and keep their limits.

A change to the governor let the expected failure `lost-zone-leaves-sessions-unanswered` pass on its one seed, so it now plays seeds 1 to 3. An independent reading found the same check and workload, on more seeds.
It failed with its words twice in two runs, with the same count of 176, and its control passed.

The cure of the cut link's count was read too. Its limit is the same, it still needs a true loss in each try, and it drops only packets that were acknowledged or that no later acknowledgement has passed.
Afterwards that case, `cut-off-balancer-lingers`, `a-flood-through-a-bridge-is-shed` and `far-phone-dials-a-bridge-at-each-start` each passed 40 tries of 40.

## Shaking the Rust tests

`rig/shake` has since taken the place of `stall.c`. About 570 Rust tests, among them all on real sockets or processes that `cargo test` runs, were each played alone under it, 20 times or as often as a minute allowed. The slowest got 5 runs.
Freezing any thread showed little, since most threads sleep: `direct_return_bypasses_the_balancer` failed 0 runs of 20. With `--busy` it failed 8, and two bugs of the product showed. After the cures, eight whole test programs passed 122 runs of 122 with 32 threads under stalls.

These were left as they are:

- Ten tests that move much data reach their 30 s while threads are frozen nearly all the time, and pass 20 of 20 at `--gap 300`.
- `no_reply_holds_a_live_token_…` was stopped at 200 s in 4 runs of 22, with no failed assertion. It makes thousands of round trips in step, so that is probably slowness. It was not traced.
- The test of a cordoned backend has [two gaps](bugs/tests-count-a-balancers-own-packets.md).
- A move in the phones' scripts can still fail by a pause that draws no doubt, or that meets all three of its scenes.
