# Which promises have narrowed

A weaker promise is no fix. So a reader who wrote none of the newer code compared the manual of 0.4.0 with that of cf46680e, and judged each promise that is narrower, and each limit that followed a failing run.
The numbers are those of [the checklist](../audit/promises.md). There are three verdicts:

- **Resource:** it bounds a resource.
- **No fix:** the linked entry or the given argument shows that none exists.
- **Open:** it is an open bug, and belongs in [the known issues](../docs/known-issues.md).

This was done by reading alone, and nothing was run. The reader went by the manual, and by the entries that are linked here or their titles. Features that are new in 0.4.0 are judged only where they weaken an older promise.

## Open bugs

The known issues lacked the first eight when this was written.

| Promise | What is weaker | Why it is open |
|---|---|---|
| R12, M11 | A `delete` during a split of the ledger can leave an item in the other copy. This was so in cf46680e too. | A copy of the first part that lacks the deletion [is now refused](bugs/delete-during-a-split-stays-in-the-copy.md). A copy of a later part is not. |
| A12, F1, G5 | A fleet with no ledger judges certificates by each machine's own clock. | The other nodes' clocks used to outvote one wrong clock. [The ledger's clock](keys-and-time-from-the-ledger.md) replaced that vote, and such a fleet has none. |
| A7 | Whoever can write to the ledger can plant JWT keys, which count while the login service is away. | [The entry](keys-and-time-from-the-ledger.md#what-it-costs) lists it as a cost, and weighs no remedy, such as a MAC under the fleet secret. |
| V1, V5 | A backend that was cut off publishes a revoked driver's pings when it returns. | It had to take them, since an outage may stop no ping. But they are unconfirmed, and [nothing shows](one-plain-lease.md#what-it-costs) that it could not drop them once it can learn who is revoked. |
| K2 | A kept update that another client answers with "unknown" can follow its replacement. | [It showed](updates-named-by-their-headers.md#a-doubted-route) in one seed of about 1,500, and became a limit with no proof. |
| R10 | A server that logs the end of every command is refused. | [The earlier watcher could pass it](proving-that-commits-wait.md#what-it-costs), so a way exists. It loses no data. |
| L11, S15 | Regions must be one fleet, within 100 ms of round trip. Two fleets may no longer share a name. | [Other timers](regions-of-one-fleet.md#costs) would allow a longer distance. |
| L9 | A balancer's core serves 35,000 phones, where it served 60,000. | [That capacity](release-0.4-figures.md) is lost, and nothing shows that it must be. Watches double a balancer's datagrams. |
| F1, M11 | A clock that jumps ahead can make a deletion by age erase items up to 9 days of 90 early. | It is listed, as lost data. |
| G4, G16 | A service that stops checking signatures gets requests for 50 ms to 2 s, or longer. | It is listed. [No probe can close the last moment](identity-is-chosen.md#a-service-that-stops-checking), but the rest is a choice. |
| G2, L8 | A drain cuts a slow answer that passes for an event stream, and a request can cross an idle connection's close. | Both are listed. |
| G8 | About 470 HTTP/3 sessions a second can end on an upload before ports run out. | It is listed, and is what remains of the limit on all bodies. |
| E3 | The pings of phones that share a name wait for turns, with no bound beside an old backend or client. | It is listed. |
| T2 | A phone waits 0.9 s for a bridge on some networks, and 8 s after a false alarm. | Both late and needless dials are listed. |
| B6, B9 to B12 | P8 has conditions that the goal B6 lacks, and no numbered promise states the goals' scale. | The missed delays at scale and in a full fleet are listed. No protocol bounds a time under random loss. |

## Narrower than in cf46680e

| Promise | What is weaker | Verdict |
|---|---|---|
| R9, V5 | Named services, and gateways with certificates, stop after 5 minutes without the ledger. A cut-off backend serves a revoked driver for as long. | **No fix.** A cut and an outage [send a backend the same packets](one-plain-lease.md), so one term bounds both harms. |
| R9, V3 | A backend that starts while the ledger is away or full admits nobody. | **No fix.** Only the ledger can show that a copied list of revocations is whole, and [a model](one-plain-lease.md#the-checks) catches a backend that admits on one. |
| K5, D4 | A retry that changes `Homing-Key` or `Homing-Keep` is another update. | **No fix** beside R9. [The exact rule](updates-named-by-their-headers.md) makes every plain update wait for the ledger. |
| D4 | At most once holds for each folder, and an update with no sequence has no order. | **No fix.** A phone that fell silent before showing an update looks like one that did so afterwards, and a request with no number does not show how long it was held up. |
| E3, Q6 | An ended run's unconfirmed pings can be dropped, even a first one. Their order is lost if the stream has dropped the later ones, or beside an old client or backend. | **No fix.** [Only a living run can say](order-of-pings.md#a-first-ping-of-an-app-that-ends-at-once) that its ping is the later one, unless clocks are trusted. In the three exceptions there is no record to compare, or no party that takes part. |
| E1, E6 | A crash loses the last second's arrivals and departures, and any that neither NATS nor the ledger took. | **No fix** beside R9. To save each arrival first would let an outage stop sessions. [`homing.gone` ends them](speaking-through-the-lease.md). |
| E1 | NATS must be 2.15.1 or later, with JetStream. | **No fix.** Older servers [lose what they have acknowledged](bugs/old-replicated-stream-is-called-saved.md). |
| F2 | No time is promised while NATS is sent more than it can carry. | **Resource:** NATS's capacity. |
| F3, R4 | A whole copy of the store is refused only once it lacks a mark or a photo. | **No fix.** Until then it gives the same answers as the store. |
| F3 | No lifecycle rule may expire or archive the label. | **No fix.** The bucket then loses what it has acknowledged, and a store with no label looks like a wrong one. |
| F4, Q5, U1 | A queued file that another program deletes between runs gets no outcome. Release 0.2's folders have no checksum, and may have no driver. | **No fix.** The folder is the only record. |
| F5, M13, M14 | A backend only usually notices a restore, and `recover` cannot bring back small items, headers or deletions. | **No fix.** A restore leaves no record of what followed the backup. |
| M12 | MinIO hides some photos of release 0.2 until their driver is named. | **No fix.** The listing is their only record. |
| A12 | The ledger's clock must be right. | **No fix.** Some clock must be trusted, and [every vote could be lost](keys-and-time-from-the-ledger.md). |
| A11, M7 | A key's withdrawal needs a command, or for a URL counts from its first fetch. | **No fix.** [A missed replacement looks like a deliberate return](keys-and-time-from-the-ledger.md#sets-of-jwt-keys), and nobody can know what the login service has not yet said. |
| G4, G10 | Bodies are not searched, and a client's connection is reused after one. So `identity = "plain"` is safe only for a service that reads each body or closes. | **No fix** in the gateway. [No search knows every parser](identity-is-chosen.md), and a key closes the hole. |
| G2 | Long streams are cut in the second half of a drain, where they stayed until its end. | **Resource:** [the rate of reconnecting](a-deploy-fails-no-request.md). |
| G8 | An HTTP/3 request with a hop-by-hop header is malformed, where the header was removed. | **No fix.** RFC 9114 §4.2 requires it. |
| G9 | A session can hold 37 MiB unread, where it held 29. | **Resource:** what is lent comes from the backend's budget. |
| K3 | A backend whose workers or ledger have fallen behind keeps only some updates, and one is `unknown` if its mailbox is not read in 3 s. | **Resource:** [the ledger's capacity, which a fleet needs to recover](a-budget-for-failures.md). |
| S10 | An idle phone searches other ports 1 s after a lost keep-alive, and dials after 3 s. Those were 150 ms and about 1 s. | **Resource:** [a balancer's capacity after a flood](bugs/overload-outlasts-its-cause.md). |
| F3, M13 | A bucket must page by continuation tokens, and a folder's backup may keep no hard links. | **No fix** for the first, since nothing else finds the rest of a listing. The second is **open,** and listed. |
| D4 | A replaced update can be shown again if it is repeated without its key, over 1,024 updates later. | **Open,** and listed. |
| R3 | A backend saves no pieces while it is busy or its store is slow. | **Resource:** [a backend's capacity, which it needs to catch up](the-depot-in-one-command.md). |
| R13 | A receipt can wait 300 ms to share its proof. | **Resource:** the store's reads and the ledger's commits. |
| R11 | A SQLite ledger needs a disk of 128 MiB. | **Resource:** room for its log and for the commands. |
| K4 | Past 200 silences at once, `homing.quiet` waits its turn. | **Resource:** the rate of events. |
| P2 | A close is late if a backend's last heartbeats are held up, if a balancer has missed a goodbye, or for a stock client with no quorum. | **No fix.** The balancers see the same in a sound run, in which P3 forbids the close. |
| P3 | A phone gives a session up if every balancer that answers it has been cut from the owner for 9 s. | **No fix.** [It hears just what it would of a dead owner](timing-a-silence.md#a-lossy-path-is-no-witness), for which P2 demands the close. |
| P4 | It holds only from half a second after a cut. | **No fix.** A cut link looks sound until an answer is overdue. |
| P4 | A balancer may refuse packets for a worker that is past its capacity. | **Resource:** that worker's CPU. |
| P4, L3 | A balancer whose replies are lost beyond its machine stays ready. | **No fix** in the balancer, which sees the same when phones stop listening. |
| P9 | IDs can run out, and a session stays silent if the port that got its last ID dies. | **No fix.** [Only the owner can give more](the-last-ids.md), and an ID may serve one path. |
| P11, O2 | A worker whose memory is full closes its largest holders. | **Resource:** memory. |
| S1, K4 | A quiet phone cannot be reached after a rebinding, and an app that exits with no close stays present for 180 s. | **No fix.** No node knows more than has reached it. |
| U1, U2 | A release runs only beside the one before it, and older programs must be kept from the store. | **No fix.** [An old program takes no part](only-the-last-release.md) in any fence. All stored data still opens. |

## Narrowed between a895c637 and cf46680e

All but the last two rows followed a failing run.

| Promise | What was weaker | Verdict today |
|---|---|---|
| P3 | With a quorum of 1, a balancer that is cut off for 12 s resets living sessions. | **No fix.** [It cannot tell that from their backends' loss](bugs/lone-balancer-never-reports-its-last-backend.md). |
| R9, V3 | Backends held sessions in an outage that looked like a cut, and one with no `[dispatch]` did not start in an outage. | The holding of drivers' sessions is gone. The rest is the lease's rule above: **no fix.** |
| R9, K3 | Some plain updates waited for the ledger. | [It is gone](updates-named-by-their-headers.md). |
| V1, L11 | A side with a quorum served a revoked driver, and `revoked` was `unknown` for longer. | The term now bounds it: **no fix.** That driver's pings are **open**, as above. |
| R4, F3, R10 | A fresh clone can pass, and only a standby that was reached has its `fsync` checked. | **No fix.** A clone answers as the store does, and a standby confirms alike with `fsync` off. |
| E1, D11 | NATS 2.9 gave only *sent*, and kept a hung backend for a minute. | It is gone, since that version is refused. |
| E6, D2 | A long stop dropped arrivals, a cut of an unadvertised server went unseen, and retries had to stay under a fifth. | The first is now only what the ledger could not take either: **no fix.** Streams end the second. The third is a **resource.** |
| E3, K4 | A restarted app's first ping could wait 8 s, and presence can be `unknown` without the whole roll. | The wait now needs [a dead run's turn](order-of-pings.md#turns), and is **open** with the other waits for turns. Presence has **no fix,** since a silent backend may have the living session. |
| D4, D3 | A damaged record's update shows again, and `superseded` did not hold against a later `Homing-Keep`. | **No fix.** [The damaged record](bugs/damaged-update-log-refuses-new-routes.md) was the only one, and damage is outside the fault model. The second is K5 above. |
| G4 | Behind a proxy, only a key makes an identity safe, and proxies' headers never are. | **No fix.** Such a proxy and service mix up requests without Homing too. |
| G3 | Honest bodies were refused, and only 470 a second passed. | [The search is gone](identity-is-chosen.md). What is left of the ports is **open,** as above. |
| G1, O1, O2 | Connections, streams and waiting items got caps, and each service needs 128 MiB. | **Resource:** files, and [the kernel's](bugs/stalled-service-fills-the-kernel.md) and the worker's memory. |
| P5, P9 | An unreported change of route links two networks. | **No fix** for an unbound path, to which it looks like a rebinding. |
| S3, S14 | The 12 s before a close can begin again, and `Reset` may mean that a living backend has forgotten the session. | The first has **no fix,** since a phone that was deaf has no evidence. The second is a **resource:** 4,096 closed sessions. |
| A1, Q4 | Good tokens were put off while clocks disagreed, and a new folder took the app's word for a JWT. | Both are gone, by the ledger's clock and [the named claim](the-app-names-its-claim.md). |
| M11, M13 | `recover` leaves rivals `undecided`, a repeated deletion spares photos of 0.3.0, and PostgreSQL keeps erased bodies for a time. | **No fix.** [Nothing tells the rivals apart](bugs/refused-photo-wins-a-recovery.md), [those keys hold no time](bugs/repeated-deletion-misses-an-undated-photo.md), and [PostgreSQL cannot be told to overwrite](bugs/erased-body-stays-in-the-ledgers-files.md). |
| L6 | A cordoned backend serves while the others are impaired. | **No fix** beside R8, since [one of the two must take the phone](bugs/impaired-backend-churns-beside-a-cordoned-one.md). |
| R12 | No `delete` may run during a split. | **Open,** as above. |
| F5, M3, K2 | Nothing names the photos that both store and ledger lost, lost state hides a restore, and a kept update shows once in each run. | **No fix.** No record is left of the first two. A run that died before confirming may not have shown the update. |

Three outside checks were also loosened then, and none narrows a promise. A `verify` [at a wrong address](the-fourth-record.md) was excused, and commands now [prove their writes](commands-prove-their-writes.md). This reading did not check whether that excuse is gone.
The audit [excuses](reading-the-loosened-checks.md) sessions that a reload shuts out, which G12 demands, and drains that wait for uploads, which L8 allows.
