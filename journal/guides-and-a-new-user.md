# Three guides, the demo, and a new user's trials

## The problem

The manual's walk-throughs were spread over five pages. `deploy/rehearse.py` ran some of them by their position on the page, with waits and checks of its own that the reader never saw. So a page could pass while a reader who typed it met a race. A fault case ran a sixth with a second parser. The only walk-through of a deployment needed PostgreSQL, S3 and NATS, and none used the phones' bindings.

## One runner, and everything on the page

The runner now knows no page. It gives one `bash -e` each `sh` block, and waits for the lines of each `text` block. So every wait that CI needs is on the page, where the reader needs it too.

| Option | Why not |
|---|---|
| Keep hooks for each page in the runner | They hid the waits, and broke whenever a block moved. |
| A doctest tool that compares whole output | Nodes log as they please, and ports, IDs and times vary. |
| Replace `/tmp/` in the text, as before | The guides use `~`, and the runner sets `HOME`, so no word is changed. |
| Keep the sidecar's steps for real machines, with a fault case | A newcomer could not try them. The guide makes the same three machines as namespaces. Someone who did not write it compared the two, and found the checks the same, less the control run. |

What is not word for word: each page's block of installs is left out, since the sandbox has no network, and the runner supplies those programs. PostgreSQL runs through a wrapper that drops root. The README and the guide for services run on the binary that lacks the courier.
I ran the other install lines once, with debug builds in place of release ones. The app's guide uses the Python binding, so no Kotlin or Swift of a guide is run.

These runs were on 18 shared cores, at a load of 100 to 200:

| Page | Passed | Seconds |
|---|--:|--:|
| README | 20 of 20 | 2 to 3 |
| Service | 20 of 20 | 14 to 18 |
| Fleet | 25 of 25 | 24 to 44 |
| App, at first | **16 of 20** | 10 to 13 |
| App, after the fix below | 30 of 30 | 7 to 19 |

## Python aborted as it ended

The four failures were one bug. A program that ended soon after a call died with `FATAL: exception not rethrown`, in about one exit of fifteen. The library's thread wakes Python's event loop by a callback, and needs the interpreter's lock again before that callback returns. If the program has ended by then, Python 3.11 kills the thread with `pthread_exit`, and the unwinding meets Rust's `catch_unwind`. The existing test of the wheel ends in the same way, so it could have failed too.

A sleep in the guide would have hidden it. Waiting in Python for callbacks under way would miss later ones, such as the release of the token provider. So the module now stops the library's runtime from `atexit`, which runs while the interpreter is whole. `crates/homing-mobile/e2e/python/ending.py` holds the thread in that callback. It crashed in three runs of three before the change, and passes after it.

## The demo

It ended on about 60 lines of the simulator's report. It now ends on nine, and prints the whole report with `--details` or after a failure. It also kills a backend.

My first version killed that backend 6 s before the end, and on two cores the slowest 1% of its phones "never" had a new session. That was the run's end and not a stall. On the virtual clock, with 14 s more, all came back:

| The same demo, for 30 s | Crash to next session: p50; p99; longest |
|---|--:|
| As it was, with a dead balancer that the router still uses | 0.75; 8.3; 9.5 s |
| With only one phone on TCP, in place of 50 | 0.77; 8.1; 8.5 s |
| With a router that drops the balancer in 1 s | 0.70; 4.0; 9.5 s |

So two kinds of phone seem to hear of a crash only when they next send: those on TCP, which do not watch, and a few of those behind the dead balancer. I inferred that from these three runs, and traced no phone. The demo now kills the backend first, which gives 0.79, 1.7 and 8.9 s. Its test checks that the run outlasts those waits. On real processes, a debug build passed five runs of five on two shared cores, where the slowest 1% took 1.6 to 2.2 s. In two of those it said that the machine was too busy to check everything.

## Trials as a new user

I wrote none of these features. I tried each from the manual, on debug builds of b70f838e and 76eb1748, on one busy machine. Each row is one run, unless it says otherwise. "Random faults" kill, stop or pause (1 to 6 s) one node of `homing up` every few seconds, and restart it.

| Way in | What I did | Outcome |
|---|---|---|
| Plain HTTPS | curl downloaded 3 MB and stored items, by HTTP/1.1 and HTTP/2, through 100 s of random faults, twice | Every download that curl called whole was right, and cut ones were errors. In the second run, each of 415 items with a 200 was stored byte for byte. My check of the first run read the wrong paths. |
| Odd uploads | A repeat, another body, a bad token, an empty body, `..` and `%2F` in names, bad UTF-8, no length | Each got the manual's status. Names stayed names. |
| Chromium | It imported the root, and fetched in a loop | **With `localhost` it stayed on HTTP/2.** With `127.0.0.1` it used HTTP/3. The likely cause is that it tries HTTP/3 only at `::1`. The manual now says so. On HTTP/2, its fetches failed while the only bridge was dead. |
| Browsers with bearer tokens | Chromium and Firefox fetched in turn as two drivers, and with no token but a forged `homing-driver`, through 42 s of random faults | All 611 answers named the right driver or none, and the service saw no token. Firefox had no error, and used HTTP/3 for 317 of 319. Chromium had 6 errors, and **used HTTP/2 for 175 of 292,** probably since it shuns HTTP/3 for a while after a failure. |
| Doors, topics, packs and latest values, in Python | Four phones changed network 129 times in 100 s of random faults, while NATS was killed and paused. They had 2,517 updates, 47 pushes to a topic and 1,743 pings. | No update came twice or out of order. Each `read` or `kept` one was seen, and no refused one was. Each ping came once and in order, and each last value arrived. **One update was `superseded`,** most likely by a topic's, since they share a sender. The manual now warns of that. |
| The Rust dispatcher | Its example served 40 drivers through 50 s of random faults and a kill of NATS | Each photo's event came once, and each driver got a route. |
| The core alone, and pools | 30 MB were echoed through `homing connect`. Meanwhile, six times, its link went down, a balancer was killed, its backend was paused, and another pool's only backend was killed. | The bytes were the same. The empty pool borrowed no backend, its `/ready?serves=` failed, and it served again when its backend returned. |
| Wrong commands on the core | The courier's commands and options, missing addresses, a wrong name, no certificate | Each message gave the cause. The settings of `homing init --for tcp` spoke of a ledger, and no longer do. |
| Sidecars and `homing-ids` | 15 aioquic sessions to three quinn servers in two pools moved after each of nine kills or pauses of a sidecar or balancer, with six rotations | All lived. A killed server's clients were reset. **A pool whose only server was dead still passed `/ready?serves=`,** since its sidecar counted as a backend. |
| The ID crate | A new crate with the latest quinn and the manual's lines | It builds, and names the file that it lacks. |
| Watches | An idle `homing connect` had its port rewritten 3 s before its service spoke | The bytes were 0.03 s late with `--watch always`, and 6 s with `never`. |

I found no lost data.

I did not try a browser that changes address, WebSockets, JWTs, Envoy under faults, s2n-quic, the Node client of a door, a cluster of NATS, IPv6, Kotlin or Swift. Nor did I try any of these at scale.
