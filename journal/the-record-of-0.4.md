# The record of 0.4

Someone who wrote none of the product listed what the brief and the manual promise, recorded Homing's client and stock ones under load and faults, and checked the records against that list.

**No data was lost, repeated or foreign, and no answer was wrong. One hang and one broken promise of time were found, and both were then fixed.** Two kinds of lateness stay open.
The check was [repeated on the frozen code](#the-repeat-on-the-frozen-code), ebd5d262, with the same result on data. There, one starved run broke P3 as it is written.

**The promises of time are only weakly checked.** The programs shared 18 cores whose load was 15 to 335, and mostly over 100, and most misses of time lie beside a stall of the recorder itself. That shows nothing either way.

## The runs

The programs were optimised builds without LTO, at ordinary priority, with fresh seeds. A few phones sent most of the traffic, and sizes had a long tail.
Nodes were killed, paused, cut off in one or both directions, drained, replaced, and restarted with the same, an old or an empty disk, up to three faults at once. The ledger, the store and NATS failed too.

| Recorder | Its clients | Early runs | Their faults |
|---|---|--:|--:|
| `recorder/run`, at half its load, mostly with doors, a topic and packs | About 190 of Homing's phones, 9 on quinn, and a dispatcher | 22 | 313 |
| `audit/run`, with every story at its short size. It decrypts each datagram. | Homing's client, cf46680e's, the Python bindings, aioquic and ngtcp2 | 23 | 226 |
| `roam/play.py`, through the TCP gateway. It decrypts each datagram. | 74 of Homing's phones and 24 on quinn, on emulated networks | 6 | 106 |
| `roam/web.py`: the recorder's site at a quarter of its load, with two bridges, a named service and latest values | Node's HTTP/1.1 and HTTP/2, curl by both, aioquic's HTTP/3, WebSockets, `homing connect`, and in two runs Chromium | 9 | 296 |
| `roam/pools.py`: two pools, and three quinn servers behind sidecars | 48 on quinn, and 16 of Homing's | 4 | 124 |

Of those 64 early runs, 54 were of b70f838e, and 10 of feb6702a, which has both fixes.
The last three recorders are in [`the-record-of-0.4.patch`](the-record-of-0.4.patch), and each script says how to run it. The nine scripts of cf46680e's known finds were all quiet on b70f838e, and none broke.

## What was found

| Find | How it showed | State |
|---|---|---|
| **A session hung.** Its last search spent every ID, the close was then overruled, and one soft move left it with no way to send. | After a cut of 18 s and three moves, one phone had neither an echo nor a close for the record's last 76 s. On the virtual clock, that cause gave a silence of 165 s, until the idle timeout. That the recorded session had this cause is inferred. | Fixed by 3b58a557 |
| **P2's 15 s was missed.** A balancer that restarted while a backend was silently lost began the whole fleet's count again, since it took "longer ago than my start" for "at my start". | Sixteen sessions were closed after 17 s or more, and only because the backend came back. `roam/late_verdict.py` got verdicts after 14 to 20 s in three runs of five. | Fixed by e3ad8353. The script then gave 11.5 to 11.6 s, four times of four. CI has no test of it. |
| **Only a phone's newest session is watched.** An app that keeps an older one, whose backend has woken, gets its data late after a rebinding. | By up to 18 s, in 42 of 54 such updates. None of the 529 other cases of watches was late. | Open, and among the known issues |
| **Three phones under one name wait longer than the manual's 9 s.** | Their pings took up to 18.5 s just after storms of moves, with apps of cf46680e. All were saved once and in order. | Open, and among the known issues |

Two guesses were wrong. A sweep of 1,092 cuts and moves on the virtual clock did not hang, since nothing in it overruled the close. And the first script for P2 stayed quiet, since no phone of the lost backend came to the restarted balancer.

## Each promise

The counts are flags among cases judged, over all the recorders that have such a rule. The brief's four promises are P1 and P2, P4, P6 and P7, and P8 and P9.

| Promise | Early runs | Frozen code | Of the early flags |
|---|--:|--:|---|
| P1: bytes come once, in order, and whole before a clean end | 0 of 2,091,062 | 0 of 913,317 | |
| P1: acknowledged bytes are delivered | 0 of 21,397 | 0 of 9,118 | |
| P2: a dead owner's session gets an explicit close | 1 of 4,044 | 0 of 1,113 | A quinn session timed out, in the starved runs. |
| P2: in time | 37 of 1,371 | 0 of 425 | 16 are the find. The rest were at a load of over 100, and were not traced. |
| P3: a living owner's session goes on | 18 of 13,610 | 17 of 3,778 | Those that were traced had a dead owner after all, or were a stock client's timeout after a loss of coverage, or a handshake that the phone had left. Six in the starved runs were not traced. |
| P4: no packet goes to another worker | 0 of 1,209,724 | 0 of 754,364 | |
| P4: each is forwarded, or acknowledged | 481 of 1,373,987 | 711 of 805,324 | 5 were for a worker that had drained. The rest are the audit's. In the one record that was looked into, 22 of 28 had drawn a reply of a doubt's size while the machine stalled, and P4 lets a doubted owner drop packets. The others were not traced. |
| P5: no ID is issued twice, forged or linked | 0 of 415,965 | 0 of 138,968 | |
| P6: at most three times | 0 of 980,964 | 0 of 386,328 | |
| P7: only probes before a challenge, and services see validated addresses | 14 of 743,745 | 0 of 357,159 | The rule was too strict. Each client had moved in its handshake, and had finished it under an ID that only the first address was sent. `roam/unproven_address.py` could not get an unproven address shown. |
| P8, Homing's client: up, down, and an upload's pause | 1 of 6,128 | 1 of 3,571 | It was 13 ms late, in a storm of replays. Moves beside loss, a failed node or a stall are set aside. |
| P8, quinn | 6 of 3,541 | 1 of 1,803 | quinn itself first sent 0.2 to 3.7 s after its move, in a storm or after a pause. |
| P8, in the audit | 30 of 4,114 | 0 of 1,079 | All were in one run with stalls of 3.5 s. That run and `crowd` also missed the audit's other bounds 68 times. |
| The brief's bound on a move, beside loss and failed balancers too | 28 of 6,736 | 19 of 4,020 | 18 were beside a balancer's fault, 4 beside loss, and 6 were quinn's beside neither. |
| P9: one ID, one path | 0 of 543,757 | 0 of 168,988 | |
| P9: 16 dead paths, and an error when IDs run out | 2 of 15 | 0 of 5 | After 40 dead paths, the story's reload closed the session 5 and 6 s later. The manual lets it wait for 5 s, and the rule allows 3. |
| P10, with shared receipts: an item with a receipt is stored, and rivals never both get one | 0 of 186,560 | 0 of 58,229 | |
| P11: order, recovery and memory, in the audit's `overload` and other stories | 0 of 647 | 0 of 518 | |
| P12: an update takes the standby | 0 of 1,566 | 62 of 955 | |
| Events, with packs too: the stream keeps each once and in order, and photos' have no gap | 0 of 1,986,780 | 0 of 649,748 | |
| Updates by NATS and by doors: each answer is true, and a phone shows each once and in order | 0 of 873,157 | 0 of 269,310 | |
| `revoked` shuts a driver out, also of web requests and WebSockets | 0 of 7,507 | 0 of 2,498 | |
| Topics: only members, once and in order, and `read` and `whole` are true | 0 of 213,301 | 0 of 63,126 | |
| Latest values: only the driver's own, never backwards by the manual's rule, and the last one in the end | 0 of 371,410 | 0 of 138,263 | |
| Watches: a quiet phone gets an update in 0.8 s + 3 round trips + 200 ms, and hears of a crash | 42 of 583 | 35 of 248 | All are the find. The manual has no such bound, so this adds up its steps. |
| A deploy of backends, balancers and bridges fails no request | 0 of 14,314 | 0 of 7,951 | |
| Web and named services: no hang, the true driver and address, whole bodies, and a POST at most once | 0 of 253,474 | 0 of 96,507 | Chromium is counted apart. It repeated 2 of 1,334 POSTs by TCP, after their backend was killed. |
| A plain HTTPS upload gets its own receipt | 0 of 6,066 | 0 of 2,511 | These items count under P10 too. |
| Pools: a dial succeeds, and reaches its own pool | 0 of 29,457 | 0 of 8,560 | |
| Sidecar: the true address, sessions outlive its restarts, and a dead server's are reset | 3 of 32,123 | 0 of 9,215 | Two were clients that moved in their handshake, which a quinn server does not follow. One's machine was lost as it opened. |
| The upgrade from cf46680e, node by node and by a full stop, with its apps | Four runs | Two runs | They are counted above, and none broke a rule on data. |
| No node exits or panics | 0 of 267 | 0 of 89 | |

**The starved runs.** Six runs met a load of over 300, in which the recorder's own processes stalled for up to 51 s. A plain subscriber of NATS then missed events that the stream had, which the manual allows. Two sessions ended as their tokens expired, and thousands of pings were late.
One of them, the audit's `crowd`, did not end whole. It is left out of the counts, as are first tries of `recoveries` and `trials`, since each was played again. Its 16 flags of unserved bytes did not come again.

The recorder's other rules of time had thousands of flags beside its own stalls, and these are not judged. Three slow uploads began again from their first byte on backends that had just lost their disks. One had been refused because no serving backend had yet seen its backend's writes, and two were not traced.

## The repeat on the frozen code

Twenty runs of ebd5d262 had 418 faults: six of the recorder, seven of the audit, three of `play.py`, three of `web.py` and one of `pools.py`. They ran beside the full CI, whose cases take the cores first.
The table above has their counts. Both fixes are in that commit, and neither bug showed again, which says little of the hang, since that had shown only once.

| Flags | Cause |
|---|---|
| **P3, 17 sessions.** They were reset or given up although their backend lived, so the audit also found 272 resets with live tokens. | All were in one run of `recoveries`, at a load of 170 to 290. The backend was paused twice for 6 s, with 1.13 s between, and P3 counts silences apart from 1 s. Probably it got too little of the processor to be heard in that gap, but that is **not proved**. The same story kept P3 in its four other runs, one of them on this commit. |
| P4, 711 packets that were not acknowledged | 663 were in that run, and were not traced. Each of the other 48 had drawn a reply of a doubt's size. |
| P12, 62 updates | All were in one run at a load of 200 to 320, and beside stalls of the recorder. The same scenario had no flag in the early runs. |
| P8, one of Homing's client | A move onto the standby was 103 ms late in a storm of replays. The early flag was such a move too. It was not traced. |
| P8, one of quinn | quinn first sent 0.3 s after its move. |
| The brief's bound, 19 moves | 13 were beside a balancer's fault, 5 beside loss, and one was quinn's beside neither. |
| Watches, 35 updates | All were on older sessions, which is the open find. |
| Six small items did not pass their photos. | Both backends of a small fleet were draining at once. All were stored. It was not traced further. |
| Three slow uploads sent up to 531 kB again. | Their backends had been slowed or paused, and a busy backend saves no pieces. |
| An old key's IDs were issued for 10.7 s after a rotation. Two drains took 2 s and 8 s too long. | The known issues have the first, and a likely cause of the longer drain. |

In one run, each call of a node to send or receive was slowed by 8 to 40 ms. Backends then refused dozens of packets, and balancers told about a hundred to wait, and no rule on data was broken.
The audit's checker crashed on one record of `deaths`, probably since two lines of a log were out of order. That record was judged with 250 ms allowed for this in place of 20, and had no fault. The audit itself still has that weakness.

## The checkers can fail

| Checker | Planted faults | Missed |
|---|--:|---|
| The recorder | 71 | One, for a rule that had no case in that record |
| The audit | 415 | Five, in four runs that the machine had stalled. Each was caught in another run. |
| `roam/plant.py` | 38 | One, whose delayed case was then set aside. It was caught in a later record. |
| `roam/judge_web.py` | 58 | None |
| `roam/judge_pools.py` | One for each rule, in each run | None |

Two of the audit's stories had fallen behind the product, and were mended and read by others. `trials` did not start. In `brownouts`, the six phones that share names now get their documented turn of 1 s, which is looser than before.
The rules in the patch for P7, for watches and for sidecars were changed after they flagged, as the table says.

## What was not checked

- **Scale and speed:** two million phones, the stadium's storm, 500,000 replays a second, and every figure of the results. No run had over 300 phones or left one machine.
- **P8's 99.9th percentile,** and any promise of time on a quiet machine.
- **The governor's refusals, as promised.** Throttled and slowed nodes refused only a few hundred packets. No rule checked a notice's time, the order of what waits on a full CPU, a balancer's shedding, or the pace of watches on a full link.
- **That a balancer keeps no state,** beyond its memory's size under forged addresses.
- **XDP, regions, zones, weights, JWTs,** clocks that differ beyond the audit's stale ones, a split ledger, and a bridge behind a proxy.
- **Envoy and s2n-quic behind a sidecar,** Firefox, gRPC, WebSockets by HTTP/2 or HTTP/3, and pools with bridges or in an upgrade.
- **The libraries' readers of events** (`missed`, `is_outdated`, `recall`), the Rust dispatcher, lists, presence and `homing.quiet`.
- **Restores, `import` and `verify` under load,** erasure, quotas, power cuts, a migration that is killed, and the data of releases before cf46680e.
- **Watches' bytes and radio time,** firewalls that cut or police flows, Kotlin, Swift, real phones and Amazon's S3.
- The audit's `--full` sizes, and 22 of the recorder's 42 scenarios.
- **On the frozen code:** Chromium, the bindings, IPv6, bridges for phones, the audit's other stories, and the scripts of known finds. Those ran only on the earlier commits.
