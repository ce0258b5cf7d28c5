# What the checks excuse

Several checkers gained an excuse after a run had failed. A reader who wrote none of them held each against [the promises](../docs/promises.md). An excuse may stay if the promise allows it, or if it covers
just a known issue that has its own failing case.

## Narrowed

| Excuse | It allowed | It now allows |
|---|---|---|
| Simulator, P3: `outnumbered` | Any reset while a balancer was apart and half of the nodes had any long fault, or while the only balancer was apart | Only if several nodes are apart together for over 8 s, and outnumber those that run outside or include every running balancer. The owner is then cut off. |
| Simulator, P2: [half of the fleet](bugs/half-the-fleet-vanishes.md) | No close if half of the nodes had any fault, even a pause of 50 ms, a delay or a clean drain | Only deaths and silences of over 1 s count. Drained nodes leave the count, until [a balancer restarts](bugs/scaled-down-fleet-never-judges.md). |
| Simulator, P2: [a lone balancer](bugs/lone-balancer-trusts-no-closed-port.md) | No close if all nodes but one had any fault | Degraded and draining nodes count as answering, and drained ones leave the count. |
| Simulator, P4: a cut | Any loss, through any balancer, for as long as the owner was cut from one, or the balancer was apart | [2 s to find a relay](bugs/cut-link-loses-packets.md), and 5 s to stand aside. Longer only if no sound balancer is left, the relay may have failed, or [a backend is apart too](bugs/partition-signal-missed.md). |
| Audit, P4: a socket overflowed | 1% of packets, whatever the cause | Only after a stall of 400 ms, since [the bug](bugs/light-load-loses-packets.md) is fixed. |
| Audit: the dispatcher gives up | Any number of updates that were pending when the app was killed | One for each death, which is the update that the manual says stays `unknown`. |

## Confirmed

| Excuse | Why it stays |
|---|---|
| A condemned backend's new sessions; `read` from a killed app | Both excuses were removed with their bugs. |
| Audit: `outvoted`, and `relay_search` | They are just the known issues of half of the fleet and of a cut link. The first still demands a prompt reset once the machine is back, and the second is bounded at 1 s. |
| Audit: a late time, while the machine was late or the kernel dropped datagrams | The timed promises assume no loss. Each such case is reported, and over 1% of them void the run. |
| A quiet phone in a drain, in both checkers | It is just [the known issue](bugs/short-drain-leaves-gaps.md): the phone was out of reach, or too late for a handshake. Its case counts every gap and restart. |
| The count of silent paths (c5c4cf8, 4ed4f80, 6848599) | P9 counts paths that never answer. A packet by an older path, or a reply to what was sent before the move, is no answer on this one. |
| Replies through a degraded balancer (3e4fa6d) | P4 is about the way in, and each routing decision is still judged exactly. |
| Every balancer of a handover (04ba73f) | P8 is absolute only where no failed node is met. |
| Probed ports, and streams begun after a drain (be42d17) | A port that carries no data is no move, and the stream's session must still end with a typed error. |
| Replies held after a session's last packet (973e88b) | The audit cannot see an ID until its reply leaves. It mends the observer. |
| A backend's start (3fb9450), and 10 s without NATS (6ae54b2) | No promise sets these times. They are the manual's, and the wait for a store has its own failing case. |
| A session that was left (e01964d) | It changes a count and no verdict, and P3 calls that a choice. |
| A store that does not answer (1c61ffe) | "No such photo" is final at once, and a photo that stays unreadable still breaks P10. |
| A second rename of a photo (2555c63, 7c843a8) | It is allowed only before the first is synced and before any receipt, so P10 is judged in full. Every rename must now follow a sync. |
| The random scenarios never silence a backend behind a rejecting firewall | That is just [the known issue](bugs/rejecting-firewall.md). |

## Checks that had fallen behind the product

- Two trials expected a cut-off upload to end in a FIN. It now ends in a reset, and the manual says only that the connection closes early. They still demand the same bytes, and no last chunk.
- Two trials expected a ticket for a client with a certificate, which [gets none now](bugs/resumption-ignores-issuers.md). They use an anonymous client's ticket, and the expired certificate must not be served with it.
- The roll call may count `null` backends until 13 s after the first balancer is ready, as the manual says. Every backend must still answer, and list every driver.

## Changes to tests, read a second time

An independent reader, who wrote neither the checks nor these changes, judged each one.

| Change | Verdict |
|---|---|
| `rotates_by_itself` excused one early rotation for each loss of a balancer | **Too loose, and narrowed.** It counted every balancer's report of every loss in the whole run, which made 18 for three cuts, and it excused the scheduled rotations during a cut too. Each epoch is now held to the time since the last. An early one needs a new report of a missing balancer, or a failed backend of its own. A plant of many rotations for one loss is caught. |
| The roll call may count `null` for 13 s | Confirmed. `null` is no wrong count, the manual gives 12 s, and the last second is for a heartbeat. The pages and the drivers are still judged. A new plant shows that a count which stays `null` is caught. |
| `dial-behind-failed-balancer` is played `alone` | Confirmed by reading. Its bound, workload and three tries are unchanged, and the load of other cases was never part of it. A hung balancer costs the old client 1.5 s on any machine. |
| `drained_balancers_have_no_vote_after_the_others_restart` waits 12 s | Confirmed. It still fails if a restart gives the drained balancers their votes back. Without the wait it fails today, so the wait does hide a breach of P2. That is just [a known issue](bugs/drain-blocks-verdicts-in-a-small-fleet.md) with its own failing case, and the proof there holds: five silent nodes of eight could be serving beyond a cut. |
| `scenarios/failures/run.py` fails on a violation | Confirmed, and it does fail: see below. |
| A handover while every balancer is dead counts as interrupted | Confirmed. P8 is absolute only where no failed node is met, and the excuse ends when any balancer runs. |
| A drain's restarted photo counts only if [the photo had time](planned-stops.md), where a handshake's time had been enough | Confirmed. `short-drain-leaves-gaps` counts every restart, so this covers just that known issue. |
| P2 and P3 were reworded after release 0.1 | They are weaker, as the changelog says. The brief asks for an explicit close and sets no times, and each exception still ends in a typed error. |
| Simulator, P2: drained nodes count again once any balancer restarts | **Wider than its known issue,** now that a balancer keeps the drained ones in its state file. It should last only if no balancer remembers them. It has [since been removed](bugs/scale-down-excuse-too-wide.md). |

The same reader changed one check, which a second reader has since [confined to stores with slowed syncs](bugs/checks-with-holes.md). `nodes_stay_up` gave every node 3 s to be ready. A backend without dispatch now stays unready until it has tried its store,
which takes 3 to 5 s when each sync is held back by 80 ms. Its workers must still be ready in 3 s. The backend then has half a second from finding its store, and never more than the manual's 5 s and that half.

`run.py` met every goal, with no violation, in the eleven scenarios of failure, at five seeds for the first and one for the others. The four of overload fail it. Each is a known issue with its own case.

| Scenario, five seeds | Goals | Violations in a run |
|---|---|---|
| `carrier-returns` | Both are met | 3,409 to 3,448 of P8, and 1 to 3 of P4 |
| `zone-loss` | The handover excess is 289 to 382 ms, against 300. The other three are met | 17 to 157 of P8 |
| `saturated-link-short-queue` | Met | One seed has 291 of P8 and 2 of P4 |
| `saturated-link` | One seed takes 10.3 s to clear, against 6 | That seed has 687 of P8 and 335 of P4 |

## The random faults

The scenarios already had restarts inside a change of secret, restarts during a cut, and cuts that go one way or come in steps. Nodes could stop for good, but the checker then excused every late verdict.
They now also scale the fleet down and then lose a backend, and give balancers different public addresses. Dense 303320433 was already kept, as `faults/scenarios/new-fleet-drops-valid-ids.toml`.

With the narrowed checks, 5 of 40,000 plain seeds from 750000000 failed, and 2 of 40,000 dense ones from 740000000. One of each was the known issue of a balancer that restarts after a scale-down,
which the checker has allowed since. These and earlier ranges showed six bugs:
[a crawl after an outage](bugs/outage-leaves-a-crawl.md), which is fixed, [outvoted backends](bugs/returning-nodes-are-outvoted.md), [a late reset](bugs/first-packet-draws-no-reset.md),
[lost replies](bugs/relay-forgets-whose-address.md), [dropped IDs](bugs/ids-from-beyond-a-cut-are-dropped.md) and [late moves](bugs/move-to-a-slow-path-is-late.md).
The widened scenarios were not run on release 0.2.
