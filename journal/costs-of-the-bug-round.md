# Costs of the bug round

After a895c637, independent tests of each part found bugs, which were grouped by the rule that they broke. Each group is a folder of [`faults/cases/rules`](../faults/cases/rules).
Each group was worked on, and [some bugs stay open](../docs/known-issues.md).

## Speed

[The gateways and the store were measured](measuring-the-bug-round.md) beside a895c637. Uploads by HTTP lost the most, and [at df761924](measuring-the-bug-round.md#at-the-rounds-end) ran at 0.64 to 0.93 of its rate. Small requests ran at 0.82 to 1.08, and a photo in a folder took 14% more CPU.
The changes after that commit, among them one to the client's receive path, were not measured.

Most costs below are counted from the code. Their figures are from single runs of debug builds on a busy, shared machine, so they show only the direction.

| Fix | Cost | Measured |
|---|---|---|
| [Proof after the write](proof-after-the-write.md) | A receipt takes three more round trips: a shared read of the ledger, two shared GETs, and a HEAD. The fleet writes about 4 marks a second under load, and one in 15 s when idle, and each takes one more read of each part. Each round trip to the ledger has a timer. | The median receipt on MinIO went from 13 to 19 ms. `e2e/slow.py` stored 46, 3,931 and 5,056 photos, against 48, 5,338 and 5,315. |
| [No request follows a body](no-request-follows-a-body.md) | Each HTTP/1 request with a body takes a TCP connection. | With all fixes up to df761924, [uploads ran](measuring-the-bug-round.md#at-the-rounds-end) at 0.93 of the release's rate by HTTP/1, 0.64 by HTTP/2 and 0.67 by HTTP/3. At 3229c4d7 those were 0.85, 0.56 and 0.79. |
| [Who may be served](who-may-be-served.md) | A certificate's chain is verified twice. Each courier event reads the wall clock, and each write of a server's `SendStream` takes one more lock. A lease's renewal takes each worker's lock once. | No |
| [One identity for each update](one-identity-for-each-update.md) | An update with a key that is read at once takes a read and a commit of the ledger. `backed-up` takes a round trip to the phone. | No |
| [Traces of replaced updates](bugs/superseded-update-is-shown-after-a-restart.md) | After an arrival, numbered plain updates wait for one reading of the ledger, for about a second at most. `superseded` takes a second commit. Each update with a key [leaves two rows](bugs/replaced-routes-retry-has-no-trace.md) for a week. A mailbox's reading gives up to 32 of their sequences, and a backend holds up to 640 bytes more for a driver. A plain update at or below its sender's highest keyed sequence waits for one read of the ledger. | No |
| [No filler](hung-backends.md#nats-29-with-no-filler) | NATS 2.9 needs very short pings to drop a hung backend. | An idle server then takes 11 to 14% of a core. |
| [One order for items](one-order-for-items.md) | A photo that follows another has a long heading, and the phone sets priorities more often. | No |
| [Reconciling copies](reconciling-copies.md) | A repeat or refusal takes one more commit. `delete` lists the driver's objects or the whole store, and `import` reads all rows of its target. A folder's backend reads the leases every 5 s. `import` makes one more read of the source's ledger for each row, and `delete` reads a split's remnants. | No |
| [Silent sessions](liveness.md) | The second session pings every 0.9 s while the first is silent. A doubted session whose own port is unanswered sends one more small packet as often. Without doubts, a close under loss can be slower. | On the virtual clock, the slowest of 60 took 34.8 s at 15% loss. |
| Bytes before an end | A worker keeps up to 4,096 closed sessions, without buffers and outside its memory count. A relay's reset is a round trip later, or 1 s if its receiver is stalled. | No |
| [Members beyond a cut](members-beyond-a-cut.md) | A handshake that is passed to another balancer takes one more hop. Commands ask every balancer, and wait up to 2 s for a silent one. They take 2 s longer while a balancer of 0.3.0 runs and another is missing. | No |
| [Silence is no proof](proof-after-the-write.md#silence-is-no-proof) | A mark takes two commits, and follows small items too. | No |
| A fault of the store stops only what needs it | Each photo takes one more read of the ledger, beside its claim. A request that the bucket refuses may be sent twice. `recover` reads an item's spare writes once more. A backend has one more thread. | No |
| [Budgets](budgets.md) | A connection to a service brings about 200 KiB in a round trip. Past a service's first 128, or 256 busy ones, it brings about 24 KiB and takes more system calls, and an HTTP/3 request counts for 32 KiB more. After [a service's broadcast](bugs/broadcast-closes-drivers-sessions.md), the kernel may hold up to 32 KiB for each forwarded connection beyond the budget. | No |
| [Bounded requests to the ledger](bugs/large-kept-updates-stop-the-ledger.md) | Updates of over 4 KiB are kept at 512 KiB in a round trip to each part. | No |
| [A body that is itself a request](no-request-follows-a-body.md#a-body-that-is-itself-a-request) | With no key, a head waits up to 250 ms for a body of up to 4 KiB. With a key, the search ends at a body's first line, unless that is a request's. | No |
| Good tokens | A token that fits no key causes fetches of the keys, and can cost two more signatures. Each courier event reads the monotonic clock once more, and each HTTP/3 request has one more wait. | No |
| [Withdrawn token keys](withdrawn-token-keys.md) | A backend's first courier sessions wait up to 3 s for the other backends' answers. Until a fit balancer answers, it asks its seeds every 100 ms. | No |
| [A home for each session](a-home-for-each-session.md) | A bridge behind a session's silent address is reached up to 2 s later, or about 1.7 s when UDP is newly blocked. A move to a network that reaches the fleet only at another public address can take about 130 ms more, or wait for its lookup and spend up to two more IDs. | No |
| [Tries of UDP](bugs/quiet-phone-retries-udp-late.md) | A quiet phone on TCP wakes its radio every 16 s, as well as for its keep-alives. | No |
| [Arrivals after a gap](bugs/arrival-is-lost-with-a-route.md), and [uploads in a drain](bugs/still-photo-prolongs-a-short-drain.md) | A session has about 88 more bytes, and each run of a stream's data takes one more comparison. | No |
| [Pings across an app's restart](bugs/restarted-apps-pings-are-saved-out-of-order.md) | With a stream of pings, each run's first is published up to 100 ms later, or 5 ms for each backend of a large fleet. It is saved up to 8 s later beside a backend that has just fallen silent, even if that is the run's own, and about a second later beside one that has just woken. While a backend has no room for the earlier pings, their copies cross NATS every 3 s. | No |
| [`kept` in a split of NATS](bugs/split-nats-never-answers-kept.md) | During a split, every update that may be kept goes by way of the ledger. | No |
| [Checking for a full ledger](bugs/check-passes-a-full-ledger.md) | `homing check` writes and deletes 256 KiB in each part of a PostgreSQL ledger. | No |
| [Shedding junk first](bugs/floods-crowd-out-others.md#junk-from-many-senders) | A balancer makes two or three more comparisons for each datagram. | [Its peak](measuring-the-bug-round.md) was 269 to 309 thousand packets a second, against the release's 276 to 301. At 0.04 cores, it seemed to recover later from a flood, but c9478e82 was then seen to be as slow once. The runs are too few to tell. |
| [Answering follow-ups](bugs/overload-outlasts-its-cause.md#follow-ups-that-drew-no-answer) | A follow-up after a loss draws one small packet. | No |
| [A full folder's ballast](bugs/spent-ballast-leaves-a-folder-full-for-good.md) | With a folder's own ledger, each item takes one more look at the disk's room. Any folder keeps up to 16 MiB once its disk has under 4 GiB free. While that is lent, each small item takes one more read of the folder's own ledger. | No |
| [Asking for room](bugs/photo-past-its-quota-is-sent-again-and-again.md) | An item that was refused for room takes one more round trip once there is room. A later item of its delivery begins a round trip later. | No |
| [Equal shares for waiting items](bugs/few-drivers-defer-everyones-items.md) | A worker keeps a map of the drivers that have uploads. Shares that were taken earlier are not taken back. | 300 drivers that began all the items that they could took 97% of a worker of 32 MiB, and six sessions were closed. Before, they took 72%, and none was. |
| [Updates beside a busy worker](bugs/busy-worker-delays-an-update-by-a-standby.md) | Phones with cold standbys send as many keep-alives to a busy fleet as to an idle one, and a busy backend copies late updates, so the fleet fills sooner. Both stop for 20 s after it was full. | On the virtual clock, [a lost zone](bugs/standbys-fill-a-fleet-again.md) left 923 to 4,289 sessions unanswered, against 501 to 1,548. |
| [Cancelled writes](bugs/cancelled-write-leaves-a-hole.md), and [killed sockets](bugs/killed-socket-sends-its-id-on-another-network.md) | A stream keeps one cancelled write's bytes until they are queued. Each send of a client first checks that its socket lives. [To notice a kill while it is quiet](bugs/killed-quiet-socket-holds-an-update.md), each socket takes two more allocations, and each read one more poll. | No |
| [Returning from the second link](bugs/connect-stays-on-the-costly-link.md) | Once `homing connect --no-standby` has crossed to its second link, it has a cold standby's keep-alives until the routes change. A new session takes 0.5 s longer while the first link is dead. | No |

The benchmarks that would show these are `bench/store`, `bench/gateway` with `--routes named-http,named-http2,http3`, `bench/dispatch`, `bench/uploads` and `scenarios/pelican-slice.toml`.

## Availability

- A backend takes up to 2 s to join its store, or 8 s if it is the first upgraded one or a dead backend's lease is still held.
- A backend that is refused as a clone of a folder with its own ledger needs a restart. A standby that dies with `fsync` off must be unlisted, and a pooler in transaction mode is refused.
- A backend with no `[dispatch]` that starts in an outage of the ledger admits nobody.
- A cut-off backend holds its phones while no other is ready. A fleet that loses its quorum, a backend's machine and the ledger together holds its sessions. So does one of two regions that loses both the ledger and NATS.
- While the ledger's answers take over 1.5 s, a `revoked` that would name lapsed backends is `unknown`. So is one for about 9 s after a backend with no lease falls silent, or after an outage if that backend was heard in the last 30 s.
- The withdrawal of a JWT key ends open sessions. So does a clock that is wrongly stepped ahead, unless the fleet's other clocks dispute it.
- A hello whose JWT no key fits waits for up to 5 s and one fetch, or for 15 s if fetches are slow. While the keys cannot be fetched or the clocks disagree, such a phone calls its token source at each dial.
- A backend whose clock is ahead of the fleet's by more than tokens last takes no new sessions, and is impaired. Where most clocks are that far ahead, a sound backend takes none either.
- Backends that stay out for a withdrawn token key keep each other out. If those that withdrew it are gone, all must be stopped before any is started.
- A stolen token's useless renewals can delay its driver's true renewal until the expiry. If over seven sessions of one driver renew under a key that has yet to be fetched, they can wait 5 s longer.
- While the ledger is away, a plain update is `unknown` if its sequence has had a key, or lies below 32 or more that have.
- A kept update waits, at most until it expires, while a higher one of its key was left unconfirmed by an earlier run and is never sent again.
- While NATS is away, stopping a backend that had sessions takes `backend.drain_limit`, which is 2 minutes, where it took 30 s. Its tunnel's ports stay open until it exits.
- `homing sessions` exits with 1 while a seed's machine has been off since before the other balancers started.
- After a split by a895c637, the first part's earlier events need the new part.
- A dead repeat's copy from before a recovery stays as `unclaimed`, until a deletion selects it or `verify --clear-unclaimed` runs. A follower whose epoch began from another backup gets all kept events again.
- `import` leaves a later write of an erased item, and asks to be run again after a repeated `delete --forget`.
- A store that has lost its newest photo is refused until that is put back, or `homing photos create` is run.
- An item that the store refuses holds up the later items of its delivery. A delivery with rival photos and no receipt waits for the operator's choice. So does a photo whose backup was cut short, unless a folder's own ledger has its digest.
- On a full disk, a folder with its own ledger takes no new item until its ballast has its room back.
- For a service with no key, the search refuses more bodies than before, and in HTTP/2 that ends the whole connection. Among them is one in which a line ends in `GET` and a path, only lines like headers follow, and the last has no line end.
- A proxy in front of a service with a key must pass the signed headers unchanged, and the service must list those that the proxy adds. A request fails the check if its server drops a header, as gunicorn does one with `_` in its name.
- A session's 99th unread stream to a service waits. A phone of 0.3.0 keeps no streams back for items, which can wait 180 s behind a hung service, as at that release. With 64 closed uploads stuck there, it waits that long for a new stream, where it waited 3 s.
- A drain lasts until `backend.drain_limit` for a hung service that is owed a whole upload, for an unfinished upload to a hung `http://` service, and for a service that has read a large upload and does not close. A stopping backend also waits up to 3 s for pieces to be deleted.
- If every ready worker refuses an address, it is refused, as in 0.3.0, and does not go to a cordoned backend. While every other backend refuses some address, an impaired or overfull one keeps all of its phones.
- A lone balancer that is cut from all its backends for 12 s resets their sessions, and P3 now says so. A cordoned backend serves while every other is impaired, and the operator's machine must reach every balancer.
- An app of 0.2 no longer loses a kept update when it is killed, but can be shown that one after its replacement.
- The manual has two new limits. Only an open stream keeps a stock client's session in a drain, and the bytes before a reset are lost after 1 s without room.
- A hung backend keeps its shards for up to 8 s, where it kept them for 3.5. On NATS 2.9, a replicated stream's events are only *sent*.
- A driver may have 1,024 connections to services on a backend, which holds an eighth fewer under one limit on open files. Under a limit of 1,024 open files, one driver may have 167 unfinished photos, in place of 256.
- A connection that has carried a body holds a local port for a minute. Such ports are reused once they are an eighth of all, but not if the service lacks TCP timestamps or takes over a minute to close, or if there is no descriptor to spare for the wait.
- A worker defers drivers' backlogs of items once waiting ones take a quarter of its budget.
- On a narrow connection, less of an answer arrives ahead of the service's reset. An idle connection to a service no longer outlives a cut of about three minutes.
- While a path loses over about 15% each way, doubts seldom close a dead session.
- A network whose first answer after an outage is slow gets its session back later. Behind a proxy, or at a round trip of 500 ms or more, a session may take a bridge for a while after a loss of coverage.
- A replaced `forward.client_ca` needs its SIGHUP. Going back from `use-secret`, or dropping an intermediate from a chain, takes a restart.

## Bugs that the fixes brought

These are open, and a895c637 does not have them, or has them less.

| Bug | What its fix mended |
|---|---|
| NATS 2.9 [gives a hung backend requests](hung-backends.md) for a minute or more, or for up to 15 s with its own settings, where it took 5. That is so if the backend is alone on its server, the ledger is down, or a program watches `homing.>`. | Filler broke routes, and lost pings. |
| Past about 470 bodies a second, by arithmetic, requests to some services [fail for want of ports](bugs/left-connection-cuts-an-upload-at-a-proxy.md). With no key, [some logs](bugs/log-without-a-last-line-end-is-refused.md), [stack traces and lines of JSON](bugs/json-lines-that-name-a-get-are-refused.md) are refused. | Bodies passed for requests. |
| [An outage that looks like a cut](bugs/wider-outage-holds-sessions.md) holds sessions. | A cut-off backend served revoked drivers. |
| While the clocks disagree, even a sound backend [takes no token that expires between their times](bugs/one-slow-clock-accepts-expired-tokens.md), and [ends some of their sessions](bugs/session-from-a-tie-of-clocks-outlives-its-token.md). | One wrong clock refused good tokens, or accepted expired ones. |
| Backends with no `[dispatch]` that all start while the ledger is away or [full](bugs/restart-on-a-full-folder-admits-nobody.md) admit nobody. | They admitted revoked drivers. |
| In an outage of the keys, an app with no token source [hears of no refusal](bugs/replaced-keys-jwt-waits-out-a-key-outage.md). | Good JWTs under a new key were called invalid. |
| By the code, a program that never fetches its keys [never refuses a wrong signature](bugs/just-published-key-is-called-invalid.md). | The same |
| A backend that returns with a restored token key and an empty disk [keeps every backend out](bugs/second-restart-forgets-a-restored-token-key.md). | Stale backends admitted withdrawn tokens. |
| While the ledger is away, [some plain updates stay `unknown`](bugs/ledger-outage-stops-a-plain-update.md). | A replaced route's retry was shown. |
| An app of 0.2 [can be shown a route after its replacement](bugs/released-app-loses-a-kept-update.md). | It lost a kept update when it was killed. |
| A deletion by age [leaves a grown copy](bugs/deletion-by-age-leaves-an-undecided-copy.md) of an undecided photo of 0.3.0. | A grown copy took a rebuilt receipt. |
| A busy fleet whose phones have standbys [fills sooner](bugs/standbys-fill-a-fleet-again.md). | An update waited 19 s beside a sound standby. |
| A slowed session's download [keeps a newer one's behind a policer](bugs/slowed-sessions-download-hides-a-policer.md). | One session's messages hid another's transfer. |

## Formats

The ledger's schema is unchanged. A backend of a895c637 ran beside a new one, and after it. The cases `upgrade-under-load-loses-nothing` and `mixed-fleet-serves-through-an-outage` play mixed fleets.

| Where | Change |
|---|---|
| The ledger | The mark is in the JSON of `head.label_written`, where a895c637 ignores it. Each key's highest sequence, and each keyed update's trace, is a further row of `kept` under a suffixed driver. A receipt's note has its lease, which a895c637 would publish at the end of `session` after a return to it. A forgotten photo leaves two rows, and a recovery one. A split keeps one row for each moved receipt that has an event. |
| The store | There are new objects under `v2/marks/`. A move into PostgreSQL deletes the folder's SQLite files. A folder with its own ledger gains `v1/commits`, and any folder may gain `v2/ballast`. [A key holds its time](time-in-a-key.md), and has 32 bits to tell it from others of its sixteenth of a second, where it had 64 in all. |
| The phone's folder | Its memory of updates has checksums. |
| Messages | A balancer's heartbeat has a further byte for its best sort of worker, which earlier nodes ignore. Heartbeats are up to 26 bytes longer, for reads of the ledger and for clocks, and those over NATS about 9. A forwarded update has 4 more bytes. A worker's grow by 1 to 5 more, to say that it refuses some address. Each renewed JWT draws an answer of 14 bytes, and a backend that accepts JWTs sends its claim's name with 5 more. |

## What was run

The transport's and the items' long runs came before the last fixes. A run that names a fix may lack others that were made at the same time.

| Test | Seeds | Result |
|---|---|---|
| The simulator, plain, at c2d6c7b0 | 20,000 from 1100000000 | 1100007144 breaks P12, with 339 ms against 305. It does on a895c637 too. |
| The simulator, dense | 30,000 from 1200000000 at c2d6c7b0, and 1,500 from 1200030000 on the final transport | All pass. |
| homing-quic's `tests/liveness.rs` | 0 to 2,999, and 3,000 to 3,999 on the final transport | All pass. |
| The courier's items | 100000–102910, 105000–107925, 110000–112951, 115000–117828, 120000–121499 and 125000–126499, and 1,789 of those again with outages | All 14,618 pass. The aim was 20,000. |
| The same, at 35d87b10 | 200000 to 205749, each with and without outages | All 5,750 pass. |
| Dispatch | 0 to 1,999 | All pass. The model doubts no update with a key, since seed 24 then meets the open bug of apps of 0.2. |
| `rig/run faults/kit/history.py SEED` | 1 to 32 and 101 to 132 on earlier commits, and 201 to 216 on the last | 21 and 22 failed, and were fixed. The aim was 2,000. On a895c637, seeds 22, 23, 25, 26 and 28 fail. |
| The same, with the later fixes to the store | 104 from 10001 | 100 pass. In 10020, 10022, 10035 and 10039 a command's ledger gave no answer in 5 s, on an overloaded machine. They passed when replayed, and were not traced further. |
| The same, at 35d87b10 | 1001 to 1410 | All 410 pass. |
| The simulator, [with fewer excuses](reading-the-loosened-checks.md) | Plain 0 to 1,499, and 6,000 plain and 6,000 dense from 530000000 | All pass. |
| The simulator, with [the fix for older sessions](bugs/older-session-never-takes-a-bridge.md) | 4,000 plain from 3100000000, and 3,000 dense from 3110000000 | All pass. |
| The simulator, with [no forgiven round after losses](bugs/forgiven-round-hides-a-waking.md) | 4,000 dense from 4151001000 | All pass. |
| The simulator, with the fixes for overload | 5,000 plain and 5,000 dense from 731000000 | Plain 731004483 breaks P8. It does on c9478e82 too. |
| The simulator, with [the fix for a slow lookup](bugs/move-waits-on-the-last-networks-address.md) | 5,000 plain from 4152000000, and 5,000 dense from 4152100000 | All pass. |
| `waking-lost-in-a-fade.toml` | 1,000 | [465 breaks P3](bugs/forgiven-round-hides-a-waking.md). |
| `fuzz/requests.rs`, without `cargo-fuzz` | 1.5 million seeded inputs | No failure was reported. |
| Real HTTP servers | 600 rounds on each of 8 ways | None of 6,784 requests was forged. |

The recorder's `pair-cut-off`, `short-drains` and `chaos` passed once each, the last two with a checker that dates a refusal by the backend's log.
Its `stream-away` passed at 3f460db0, and `ledger-away` and `rolling-upgrade` with the fixes of bd3a1cb2. The last starts from c18dcb62, so it has no backend of a895c637.

The audit's `faults --full` ran once, at c2d6c7b0, and failed 4 checks of 40. A ready balancer lost a packet, a drain took 10.6 s, and an old epoch's IDs came 10.7 s after a rotation, which were all known.
The fourth counted 53 ended sessions against P3. That check [did not know](reading-the-loosened-checks.md#checks-that-were-wrong) that a reload now closes the sessions that it shuts out. It and [the drain](bugs/still-photo-prolongs-a-short-drain.md) have since been mended. One later run passed all of its 41 checks.

[The fourth independent record](the-fourth-record.md) and [a test of the operator's procedures](following-the-operators-procedures.md) ran at 83efc869, before the last fixes.

## Tried and not fixed

Each of these has an argument that no fix exists. Some were judged by a reader who did not write them.

| What remains | Argument | The reader's verdict |
|---|---|---|
| A clone with the latest mark and the newest photo passes for the store while no backend answers, and some restores go unnoticed. | [Proof after the write](proof-after-the-write.md) | It holds. Beside a895c637, it holds only until another photo is stored. |
| A standby that was never reached can have `fsync` off. | The same | The first reader called it a choice. The later argument holds for a role without `pg_monitor`. |
| A lone orphan gets a receipt from `recover`, which cannot bring back what lived only in the ledger. | [Reconciling copies](reconciling-copies.md) | It holds, though a stream of events may still have small items and headers. |
| The key that keeps release 0.2 out spoils some listings, and some buckets do not take it. | [Moving a ledger](moving-a-ledger.md) | The first holds. The second shows only that no other fence was found. |
| A stock client's upload crawls beside its unread ones on a full worker. | [Budgets](budgets.md#what-is-left) | It holds in general, but not for the case's one session. |
| A restarted app's pings are saved out of order while its last backend is paused. | [Its bug](bugs/restarted-apps-pings-are-saved-out-of-order.md) | It held only for a long pause, and shorter ones have since been fixed. What is left is a choice between order and unconfirmed pings. |
| A failure reads as an end on Swift's detached descriptor. A TCP connection in its place was tried, and undone. | [Its bug](bugs/detached-descriptor-hides-a-failure.md) | It is likely, but untried on Apple's systems. |
| A region that is cut off with its own NATS serves a revoked driver, and an outage that looks like a cut holds sessions. | [Knowing who is revoked](knowing-who-is-revoked.md#two-regions) | It holds for two regions, but not for a revocation just before an outage. To hold a zone that still has NATS [is a choice](bugs/wider-outage-holds-sessions.md). |
| A backend cannot tell its own wrong clock from everyone else's. | [Its bug](bugs/one-slow-clock-accepts-expired-tokens.md) | It holds. |
| nginx with upstream keepalive mixes requests to a server that leaves bodies unread. A control with no Homing leaks the same password. | [No request follows a body](no-request-follows-a-body.md) | It holds for a plain form. [A partly read body is worse](bugs/lenient-servers.md). |
| With no key, no search of bodies can both be safe and pass every log. | [Its bug](bugs/lenient-servers.md) | It holds for a log with no last line end, and is weaker for bare request lines. Such logs are now refused. |
| After a restore with new file times, a deletion cannot date a photo of 0.3.0. | [Its bug](bugs/repeated-deletion-misses-an-undated-photo.md) | It holds. |
| A region with no `[dispatch]` serves a revoked driver. | [Its bug](bugs/cut-off-region-without-dispatch-serves-on.md) | It holds for a ledger that falls silent. |
| A node with a lone certificate loads one that lacks its intermediate. | [Its bug](bugs/renewal-without-its-intermediate-is-loaded.md) | It holds. |
| An app that exits while it owes bytes stays present, and a long wait hides a dead backend. | [Its bug](bugs/ends-of-a-stream-are-noticed-late.md) | The first holds for the session, but not for the driver's presence. The second is a trade. |
| Requests to a service with no TCP timestamps fail for want of ports. | [Its bug](bugs/left-connection-cuts-an-upload-at-a-proxy.md) | It compares three ways, and does not prove that there is no other. |
| Pings that wait outside any backend are saved after a new run's. | [Its bug](bugs/restarted-apps-pings-pass-older-ones.md) | None |
| In an outage of the ledger, a plain update below many keyed ones waits. | [Its bug](bugs/ledger-outage-stops-a-plain-update.md) | It rests on a bound of memory, and does not prove that 32 is the most. |
| No `homing.gone` follows a backend with no lease whose whole fleet is replaced. | [Its bug](bugs/leaseless-backend-is-never-announced-gone.md) | None |
| A listing lacks a photo that MinIO hides. | [Its bug](bugs/whole-listing-lacks-a-hidden-photo.md) | It holds only for a driver who has left no other trace. The rest could be fixed. |
| A backend cannot notice the cut of a NATS server that is not advertised. | [Its bug](bugs/arrival-is-lost-with-a-route.md) | It holds, but backends could repeat every arrival at intervals. |
| Retries keep an overloaded NATS from recovering. | [Its bug](bugs/overloaded-nats-stays-collapsed.md) | It holds for a dispatcher that retries every second, and says nothing of one that backs off. |
| A backend that starts in the login service's outage trusts its saved keys. | [A token that cannot be judged](tokens-that-cannot-be-judged.md#saved-keys) | None |
| A path can hide a backend's waking, and a short drain cannot reach a quiet phone behind a rebound NAT. | [Silent sessions](liveness.md) | The second holds. The first holds only in part, and only for today's doubts. |
| An update with no sequence can show late, and one can show twice in an app with no folder. | [One identity for each update](one-identity-for-each-update.md) | The first holds. The second is a choice of cost, since a record in the ledger could give at most once. |
| With no coverage, a folder that never had a session takes a JWT with its driver's name in another claim. | [Its bug](bugs/other-drivers-jwt-passes-for-the-owners.md) | None |

These have a likely fix, which was not built.

| What remains | What it would take |
|---|---|
| [A lone backend trusts a withdrawn token key](withdrawn-token-keys.md). | A record in the ledger |
| [A region that has had no NATS since it started serves a revoked driver](bugs/cut-off-region-without-dispatch-serves-on.md). | A roll that names each backend's fleet |
| [A lapsed backend serves a driver who was revoked just before an outage](bugs/slow-ledger-lets-a-lapsed-backend-serve.md). | Balancers that pass on the latest revision |
| [A planned stop drops events if NATS is away for all of `backend.drain_limit`](bugs/drain-drops-a-departure-while-nats-is-away.md). | Leaving them in the ledger |
| [No answer is `offline` while a backend lacks NATS](bugs/backend-without-nats-hides-who-is-offline.md). | An answer, or a promise to admit nobody, by way of the ledger |
| [A download stays behind a policer after a pause](bugs/download-after-a-pause-stays-behind-a-policer.md). | Going by the latest round trips, and not the smoothed one |
| [A firewall that blocks only outbound UDP passes for a false alarm](bugs/firewall-passes-for-a-false-alarm.md). | Counting none while the path's bridge is open |

A replaced route's retry with other headers [can still show](bugs/replaced-routes-retry-has-no-trace.md) if the ledger has no trace of it, or does not answer. A rule on the phone was tried, and [lost plain updates](bugs/kept-update-swallows-an-offline-one.md).
The lasting collapse of NATS in the run at scale [was not reproduced](bugs/overloaded-nats-stays-collapsed.md) on one machine.
A last search still spends the IDs that are kept for moves, since [keeping some back only moves the failure](liveness.md#what-is-still-open). The timeouts of quinn's sessions and one wait of 43.7 s were not traced.
In one control run of `retry-with-keep-is-shown-twice`, an app showed nothing in the 40 s after a pause of 10 s. Neither 24 reruns nor 1,440 rounds of the same steps showed it again.
