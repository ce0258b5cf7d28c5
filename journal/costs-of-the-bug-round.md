# Costs of the bug round

After a895c637, independent tests of each part found bugs, which were grouped by the rule that they broke. Each group is a folder of [`faults/cases/rules`](../faults/cases/rules).
Eleven groups were worked on. Apart from three cases, `addresses`, `budgets`, `damage`, `events`, `paths`, `relays`, `reloads` and `tokens` were not, and [stay open](../docs/known-issues.md).

## Speed

Most costs below are counted from the code. The figures are from single runs of debug builds on a busy, shared machine, so they show only the direction.

| Fix | Cost | Measured |
|---|---|---|
| [Proof after the write](proof-after-the-write.md) | A receipt takes three more round trips: a shared read of the ledger, two shared GETs, and a HEAD. The fleet writes about 4 marks a second under load, and one in 15 s when idle. Each round trip to the ledger has a timer. | The median receipt on MinIO went from 13 to 19 ms. `e2e/slow.py` stored 46, 3,931 and 5,056 photos, against 48, 5,338 and 5,315. |
| [No request follows a body](no-request-follows-a-body.md) | Each HTTP/1 request with a body takes a TCP connection. | An upload of 1 MB to an `http://` service with no key took 7.2 ms of CPU, against 4.6. By `tcp://` it takes 2.2. |
| [Who may be served](who-may-be-served.md) | A certificate's chain is verified twice. Each courier event reads the wall clock, and each write of a server's `SendStream` takes one more lock. A lease's renewal takes each worker's lock once. | No |
| [One identity for each update](one-identity-for-each-update.md) | An update with a key that is read at once takes a read and a commit of the ledger. `backed-up` takes a round trip to the phone. | No |
| [One order for items](one-order-for-items.md) | A photo that follows another has a long heading, and the phone sets priorities more often. | No |
| [Reconciling copies](reconciling-copies.md) | A repeat or refusal takes one more commit. `delete` lists the driver's objects or the whole store, and `import` reads all rows of its target. A folder's backend reads the leases every 5 s. | No |
| [Silent sessions](liveness.md) | The second session pings every 0.9 s while the first is silent. Without doubts, a close under loss can be slower. | On the virtual clock, the slowest of 60 took 34.8 s at 15% loss. |
| Bytes before an end | A worker keeps up to 4,096 closed sessions, without buffers and outside its memory count. A relay's reset is a round trip later, or 1 s if its receiver is stalled. | No |
| [Members beyond a cut](members-beyond-a-cut.md) | A handshake that is passed to another balancer takes one more hop. Commands ask every balancer. | No |

The benchmarks that would show these are `bench/store`, `bench/gateway` with `--routes named-http,named-http2,http3`, `bench/dispatch`, `bench/uploads` and `scenarios/pelican-slice.toml`.

## Availability

- A backend takes up to 2 s to join its store, or 8 s if it is the first upgraded one or a dead backend's lease is still held.
- A backend that is refused as a clone of a folder with its own ledger needs a restart. A standby that dies with `fsync` off must be unlisted, and a pooler in transaction mode is refused.
- A backend with no `[dispatch]` that starts in an outage of the ledger admits nobody. One that is paused for over 10 s in such an outage needs a peer or the ledger before it serves again.
- A cut-off backend holds its phones while no other is ready. In an outage of the ledger, [a balancer's pause](bugs/balancers-pause-stops-the-fleet-in-an-outage.md), [a backend's short pause](bugs/short-pause-holds-a-backend-for-a-whole-outage.md) or [its restart](bugs/holding-backend-takes-new-phones-in-an-outage.md) stops sessions that a895c637 served.
- The fixes also brought five other open bugs. [A recovered store can be refused](bugs/recovered-store-is-called-a-copy.md), [`recover` takes an imported folder](bugs/recover-takes-an-imported-folder.md), and [a second import sets a photo aside](bugs/second-import-sets-a-migrated-photo-aside.md).
  [An upgraded app can drop an update](bugs/upgraded-app-drops-a-keyed-update.md), and [a kept update supersedes one that was `offline`](bugs/kept-update-swallows-an-offline-one.md).
- A clock that is wrongly stepped ahead now ends open sessions, and so does the withdrawal of a JWT key.
- After a split, the first part's earlier events need the new part. That is the price of giving them their bodies.
- An item that the store refuses holds up the later items of its delivery. A delivery with rival photos and no receipt waits for the operator's choice.
- For a service with no key, the search refuses more bodies than before, and in HTTP/2 that ends the whole connection.
- A lone balancer that is cut from all its backends for 12 s resets their sessions, and P3 now says so. A cordoned backend serves while every other is impaired, and the operator's machine must reach every balancer.
- An app of 0.2 no longer loses a kept update when it is killed, but can be shown that one after its replacement.
- The manual has two new limits. Only an open stream keeps a stock client's session in a drain, and the bytes before a reset are lost after 1 s without room.

## Formats

The ledger's schema is unchanged. A backend of a895c637 ran beside a new one, and after it. Mixed fleets served through an outage of 18 s, in a trial that is not in CI.

| Where | Change |
|---|---|
| The ledger | The mark is in the JSON of `head.label_written`, where a895c637 ignores it. Each key's highest sequence is a further row of `kept`, with a negative `expires_us`. A forgotten photo leaves two rows. |
| The store | There are new objects under `v2/marks/`. A move into PostgreSQL deletes the folder's SQLite files. |
| The phone's folder | Its memory of updates has checksums. |
| Messages | A balancer's heartbeat has a further byte for its best sort of worker, which earlier nodes ignore. Every heartbeat has one more, for who reads the ledger. A forwarded update has 4 more bytes. |

## What was run

The transport's and the items' long runs came before the last fixes.

| Test | Seeds | Result |
|---|---|---|
| The simulator, plain, at c2d6c7b0 | 20,000 from 1100000000 | 1100007144 breaks P12, with 339 ms against 305. It does on a895c637 too. |
| The simulator, dense | 30,000 from 1200000000 at c2d6c7b0, and 1,500 from 1200030000 on the final transport | All pass. |
| homing-quic's `tests/liveness.rs` | 0 to 2,999, and 3,000 to 3,999 on the final transport | All pass. |
| The courier's items | 100000–102910, 105000–107925, 110000–112951, 115000–117828, 120000–121499 and 125000–126499, and 1,789 of those again with outages | All 14,618 pass. The aim was 20,000. |
| Dispatch | 0 to 1,999 | All pass. The model doubts no update with a key, since seed 24 then meets the open bug of apps of 0.2. |
| `rig/run faults/kit/history.py SEED` | 1 to 32 and 101 to 132 on earlier commits, and 201 to 216 on the last | 21 and 22 failed, and were fixed. The aim was 2,000. On a895c637, seeds 22, 23, 25, 26 and 28 fail. |
| `fuzz/requests.rs`, without `cargo-fuzz` | 1.5 million seeded inputs | No failure was reported. |
| Real HTTP servers | 600 rounds on each of 8 ways | None of 6,784 requests was forged. |

The recorder's `pair-cut-off`, `short-drains` and `chaos` passed once each, the last two with a checker that dates a refusal by the backend's log.

The audit's `faults --full` ran once, at c2d6c7b0, and failed 4 checks of 40. A ready balancer lost a packet, a drain took 10.6 s, and an old epoch's IDs came 10.7 s after a rotation, which were all known.
The fourth counted 53 ended sessions against P3. Those that it printed were closed with "forwarding needs a client certificate". The story begins to demand certificates that no phone has, so that looks like the new rule that a reload closes the sessions that it shuts out, but was not traced.

## Tried and not fixed

Each of these has an argument that no fix exists. Nobody but its author has checked the new arguments.

| What remains | Argument |
|---|---|
| A clone with the latest mark passes for the store while no backend answers, and some restores go unnoticed. | [Proof after the write](proof-after-the-write.md) |
| A lone orphan gets a receipt from `recover`, which cannot bring back what lived only in the ledger. | [Reconciling copies](reconciling-copies.md) |
| The key that keeps release 0.2 out spoils some listings, and some buckets do not take it. | [Moving a ledger](moving-a-ledger.md) |
| nginx with upstream keepalive mixes requests to a server that leaves bodies unread. A control with no Homing leaks the same password. | [No request follows a body](no-request-follows-a-body.md) |
| A backend that starts in the login service's outage trusts its saved keys. | [Who may be served](who-may-be-served.md) |
| A path can hide a backend's waking, and a short drain cannot reach a quiet phone behind a rebound NAT. | [Silent sessions](liveness.md) |
| An update with no sequence can show late, and one can show twice in an app with no folder. | [One identity for each update](one-identity-for-each-update.md) |
| With no coverage, a folder that never had a session takes a JWT with its driver's name in another claim. | [Its bug](bugs/other-drivers-jwt-passes-for-the-owners.md) |

A last search still spends the IDs that are kept for moves, since [keeping some back only moves the failure](liveness.md#what-is-still-open). The timeouts of quinn's sessions and one wait of 43.7 s were not traced.
In one control run of `retry-with-keep-is-shown-twice`, an app showed nothing in the 40 s after a pause of 10 s. Neither 24 reruns nor 1,440 rounds of the same steps showed it again.
