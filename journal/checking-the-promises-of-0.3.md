# Checking the promises of 0.3 from outside

Someone who wrote none of the product listed its promises, and ran [the recorder and the audit](../docs/contributing.md#checks-from-outside) on b52b02c3 and then on e2956c40.
Builds were optimised, without LTO. The ledger was PostgreSQL 15 with a synchronous standby, and NATS was 2.9. Fourteen full stories shared an otherwise idle machine of 32 cores.
All else ran at a raised priority on one whose load was 17 to 97. No run was repeated to make it pass. Where a rule was wrong, it was mended, and that is listed below.

## The promises

| Promise | Recorder | Audit | At e2956c40 |
|---|---|---|---|
| P1, exactly once | B1 | `delivery` | Held |
| P2, explicit close | B2, T2 | `endings` | **Broken:** see the first finding |
| P3, slow is not dead | T3 | `endings` | Held |
| P4, any balancer routes | B3 | `routing`, `lost_epochs` | **Failed:** 8 packets of 119,641 were lost |
| P5, secret IDs | | `identity`, `keys` | Held |
| P6 and P7, unproven addresses | B4, B5 | `addresses` | Held |
| P8, handover | B6 | `handover` | Held |
| P9, one ID on one path | B7 | `identity` | No ID was on two paths. One typed end never came at b52b02c3. |
| P10, receipts, items and resumed uploads | C1 to C6, S, I | `photos`, `store` | Held |
| P11, overload | | `overload`, `stalls` | **Not shown:** see `overload` |
| P12, updates find a way | P12 (new) | | Held |
| A session goes on by TCP | G1 (new) | | Held |
| Pings and events | C9, C11, D4, E, J | `dispatch` | Held |
| `read`, `offline`, `kept` and `revoked` | D1, D5, D6, C10, K | `dispatch` | Held, but see D6 below |
| Drains, rotations and secrets | F | `drains`, `keys`, `waits` | **Failed** in two drains |
| Gateways | | `trials`, `uploads` | Held |
| The upgrade | Two scenarios (new) | `upgrade`, `rolling` | Held |

Nothing from outside covers named services, JWTs, weights and zones, XDP, an overloaded processor, a network that is poor but alive, or a bridge behind a proxy.

## Every run

| Commit | Runs | Passed as first judged | Failed |
|---|---|---|---|
| b52b02c3 | The recorder's 35 scenarios with faults | 21 | `single`, `chaos`, `leader-lost`, `zone-cut-ignored`, `two-phones`, `half-vanishes`, `small`, `lone-balancer`, `spinning`, `autoscaled`, `services`, `leader-cut-off`, `short-drains`, and `bucket-restored`, which must |
| b52b02c3 | `fades` and `udp-blocked` | Both | |
| b52b02c3 | `rolling-upgrade` on a folder and on MinIO, and `stopped-upgrade` | None | All three, before the rules knew the last release |
| b52b02c3 | The full audit, 23 stories | 15 | Both `faults`, both `recoveries`, `crowd+direct`, `keys`, `upgrade` and `races` |
| b52b02c3 | For their records, `faults` and `recoveries+direct` in full, and a short `crowd+direct` | The last | The first two |
| e2956c40 | 18 of the recorder's scenarios, with two upgrades | 14 | `small`, `half-vanishes`, `short-drains` and `stopped-upgrade` |
| e2956c40 | 19 short stories, and `faults` in full | 15 | Both `faults`, `overload`, `crowd+direct` and `recoveries+direct` |

The recorder caught all 63 of its planted faults. Once the rules were mended, the kept records of `upgrade`, `races`, `recoveries+direct`, `two-phones` and `zone-cut-ignored` passed. That of `recoveries+direct` needed one more line, without which its checker could crash.

## Findings in the product

| Finding | Evidence | State at e2956c40 |
|---|---|---|
| A silent session of our client can neither work nor close. One cause is that with no spare ID it cannot try its successor's port, and each move restarts its deadline. | In `single`, one hung for 86 s after its backend's pause of 14 s. In all three full `faults` of b52b02c3, two sessions of a lost machine never ended. | Open |
| A ready balancer lost a burst of packets | 13 of 129,955, and 24 of 115,406, in two of those three, and 8 at e2956c40 | Not traced |
| In one full `faults`, an ID of an old epoch appeared 13 s after a rotation. | The record was not kept | Not traced |
| A session of our client broke in a drain, and a drain of 4 s took 10.4 s | The first in both runs of `faults+direct+ipv6`, and the second in three full runs of four | Not traced |
| One move of 952 in the full `keys` took 607 ms of 500 | The record was not kept. The machine ran 90 ms late. | Not traced |
| A backend that alone loses NATS holds its phones' pings for up to 14.5 s | `services`. It says `impaired` after 12 s, and L2 allows 8. No ping is lost. | Open. The manual promises no time. |
| A lapsed backend that returns announces a revoked driver's arrival again, a few milliseconds before it closes the session | `chaos` and `spinning`. The answer named it in `lapsed`. | Within the promise |
| A stock client prolongs a drain by starting new uploads after its time | 11.7 s for a drain of 4 s | Within `backend.drain_limit` |

Three of these were then looked at on the wire, in one case each. The lost packets were a photo's, within 0.3 s of their backend's waking, and it answered others, so it probably shed them itself.
The session that broke was an idle second one behind a NAT that had rebound, which is a stated limit. The long drain waited for two phones that had sent no data for 50 s, where the manual says 10.

## After the fix for the first finding

64c7951e was meant to mend it. On 05fb7422, which has it, six of eight scenarios passed, and four of seven stories. No later commit was run.

| Run | Failure |
|---|---|
| `faults` in full, and a short `faults+direct+ipv6` | **P2 is still broken.** Sessions of our client whose machine was lost never ended. Those shown were of phones that keep moving, under replays or loss. So this has another cause than the hang in `single`, which did not recur. |
| `faults` in full | Also two lost packets, both faults of drains, and an old epoch's ID after 10.7 s |
| `partitions` | A backend left 8 and 20 s between its probes to one phone, where 4 are allowed. Not traced. |
| `pair-cut-off` | Against P3, a session that opened as the cut healed was reset at once, and one of quinn's ended by its backend's idle timeout. Not traced. |
| `fades` | D6, as below |

## Failures that remain, and are not shown to be the product's

- `overload`, at e2956c40: pings took 196 ms and sessions 2.7 s, and the checks took a typical photo to need 23 ms. They count only those begun after the onset. Those that ended in the overload took 23 s, so the checks seem wrong. The full run of b52b02c3 passed.
- `small`: T8 times pings while one of two backends drains and the other is silent. No backend could take them.
- D6, in `half-vanishes` and `short-drains`: a phone got a refusal 10 and 20 ms after the answer to a lift. Its path takes 30 ms, so the refusal left before the answer.
- `stopped-upgrade`: a balancer of c18dcb62 dropped one packet as its secret was replaced, before any node was new.
- `leader-cut-off`: NATS went back in its log, and gave a later ping an earlier place. J3 counted 28, of which one was traced.
- One session of quinn timed out in `spinning`, after 17 s of loss, and one that dialled as its balancer died never got an echo in an upgrade.
- The plant `fifty_handshakes_past_the_limit` was missed in two runs of three, so a pass of `retry_under_load` says little.

## Rules that were changed after they failed

| Rule | Now | Why |
|---|---|---|
| D1, `offline` | A backend may hold the driver if it could not renew for 8 s, and `arrived` follows or the session ends | That is the answer's meaning |
| C10 and `superseded` | They are judged for each phone | A driver may have two |
| D6 | A repeated arrival from a backend in `lapsed` is allowed | Pings, photos and updates still are not |
| Drains, in both tools | The time runs to the last upload, and 2 minutes at most | `backend.drain_limit` |
| B2, T2 and T3, for stock clients | They need a quorum, and a router that leaves a balancer which is cut off | P2 states the first. The second is wider than P3's words. |
| J2 | A drain that runs out may lose events, if `homing.gone` follows | The manual says so |
| L2 and D5 | Elections that a scenario asks for are faults, and so is being outvoted in `half-vanishes`. Nothing is judged after the run's end. | The faults themselves are unchanged |
| C3, C9, C11, E3 and E4 | They allow for the last release's pings, photos and backends | It has no leases and no events in a ledger |
| `never_issued_twice` | It knows every epoch, and finds a worker's handshake at any of the phone's addresses, whatever its incarnation | It knew 84, and a full `races` has 105 |
| `synced_before_receipt` | It follows the ledger into its copies | It missed their syncs |

## The upgrade and the README

Under 390 phones built on c18dcb62, steps 1 to 6 and 10 of the changelog were followed node by node, on a folder and on MinIO, and with a full stop. The dispatcher was that of step 8 throughout.
Every receipt read back, and the upgraded app sent what the old one had queued. Steps 7 and 9, the deletion of old claims, and the Gradle and Swift packages were not tried.

From fresh clones of b52b02c3, each held to 2 cores of the busy machine, the demo passed in 14 minutes and `cargo test --workspace` in 41, builds included.
`cargo install --locked --git` from a `file://` URL gave a binary whose demo passed.

## Others' changes to checks

| Change | Verdict |
|---|---|
| `dead_paths` lets a session outlive 40 dead paths | Sound. It still caught the first finding. Its plant had stopped working, and is mended. |
| C10 lets a kept update show again in the app's next run | Looser, as the promise is. It would miss a repeat of one that was confirmed just before the app died. |
| `service-overwrites-an-old-racer` is gone | Allowed, since it needs 0.2. One of its two replacements is not in CI. |
| 1fc55aa4, in the simulator's checkers | Each of its seven changes excuses more, and no limit rose. Two can hide the product's own delay: a photo's round trip now includes a queue that its backend made, and a later session's reset excuses a living one that sent nothing. |
| P3's rule on making way, and a packet's lateness in the simulator | The first is stricter, and the second as strict |
| The gateways' tests pass `Homing-Role` in a body | As strict. New cases require that the two earlier names are refused. |
| 436d025f gives a test's backend both secrets | As strict, since only its set-up changed |
| 8547d035, in the overload benchmark | Easier. Phones connect sooner, the node has priority, and the peak of pings is lower, so its figures do not compare with earlier ones. |
