# A second reading of the checks of overload, recovery and the store

Someone who made none of the changes since b17a84e4 read each one that touches an existing test, case, checker or expected failure, and each change to the manual.
They also tried the simulator's [causes of breaches](a-cause-for-each-late-update.md) with faults of their own, and traced one case that failed now and then.

## Changed tests

No test that b17a84e4 had is looser. A newer one was, and has been put back. The reading ends at e209fe05. No existing scenario was changed, and no case was deleted.

| Change | Verdict |
|---|---|
| df28eb7d replaces `a_far_ledger_is_not_taken_for_a_busy_one` | **It was looser.** That ledger was 400 ms away from the start, and fully loaded. The new one began near and had half the load, and at 900 ms it passed with 97% of its requests unanswered. The old test is now back unchanged, the new one is stricter, and what is left has an expected failure. |
| `quiet-phones-prolong-overload` is five cases | As strict. It has the same 46 runs and the same limit, and its controls play five where they played three. |
| `work_done` divides by 8 s, and not by the seconds that the report has | As strict. A run that ends its work early now scores less. The peak's run had all its seconds on eight seeds. |
| `handshakes_at_four_times_capacity_are_each_served_once` | Stricter: 90% for 80%, and under a quota too. |
| Topics' `backed-up` is judged in answers that are not whole | Stricter. |
| `an_old_secret_is_needed_while_its_ids_are_seen` gains a rotation | As strict. Its sidecar names no address, which a real one must. A new test has one that does, and needs no rotation by hand. |
| `POOLS_LEN` is 11, and a heartbeat has 183 later bytes | They follow the new field, which takes one byte or six. |
| Dispatch's world uses `READ_BY`, and its ledger can be slow | As strict. That is the same 5 s, and the old tests' ledger takes no time. |
| Credit's tests call `has_room_for_upload` | The same assertions, on the call that uploads now use. |
| `umount --lazy` in `list-and-import-take-an-unmounted-folder` | As strict, since the case still needs `verify` to refuse the folder. Nobody has traced what kept the mount busy. |
| The early answer's service writes its own 100 | The old cases ask for none, so they are as they were. |
| The checkers gather evidence | Each call of `check` has its old condition. A stall of the simulator's own edge or trunk now counts as the machines' trouble. |
| The depot's judge | It names the same faults. It pushes a topic every 33 s, where it pushed three in a period. |

Two expected failures on the virtual clock were taken off, and both cures hold on other seeds.

| Case | New runs | Result | Its limit |
|---|--:|---|---|
| `rush-of-handshakes-costs-a-worker-its-peak` | 8 | 78% to 94% of the peak | 60% |
| `quiet-phones-prolong-overload`, on both balancers | 32 | Thirty recover within 2 s. Two on the busier balancer take 11 and 14 s. | 15 s |

The other cases that were taken off use real processes, and only the two in the first table were changed. This reading did not repeat them.

## The manual

| Change | Verdict |
|---|---|
| A backend whose workers are full keeps only some updates, and one waits only 3 s for its mailbox | Narrower. K3 had `unknown` only without the ledger. Each refusal is answered, and nothing that was called `kept` is lost. |
| A keep-alive has a wait of 1 s | Narrower. An idle phone finds another port 0.85 s later, and dials after 3 s. Its messages keep the old wait. |
| A folder's backup must keep no hard links | Narrower, with an upgrade step. |
| A bucket must page by continuation tokens | Narrower. Such a service gave wrong answers before, and `homing check` still passes it. |
| A revocation whose time has passed is `revoked` | With a higher sequence it now replaces a standing revocation, where it was `invalid`. |
| "A phone that has shown a body ... does not show it again under other headers" | The words are unchanged, but [a fix has made an exception](bugs/old-kept-update-stops-all-plain-ones.md) after 1,024 updates. |

## Planted faults, and their excuses

Six namespaces had two balancers, two backends and 400 phones, with a ping each second and an update every two. nftables made each fault twice for 2.5 s. A held link passed nothing for the same time, and dropped nothing.
Each row is one run of a build with little optimisation, on three busy cores.

| Planted | The links | Breaches of P4 | Excused |
|---|---|--:|--:|
| Nothing | Held, to phones | 654 | 647 |
| Nothing | Held, to backends | 175 | 161 |
| Nothing | Held, to balancers | 412 | 208 |
| Nothing | 5% loss | 0 | 0 |
| Each backend gets the other's packets | Sound | 307 | 0 |
| The same | Held, to phones | 492 | 0 |
| The same | Held, to backends | 192 | 1 |
| Phones' packets go to a closed port | Held, to balancers | 408 | 71 |
| Phones' packets vanish at the backends | Sound | 384 | 0 |
| The same | Held, to phones | 608 | 0 |
| The same | Held, to phones, for 0.5 s | 318 | 0 |
| The same | Held, to backends | 331 | 0 |
| The same | 1% loss | 431 | 0 |
| The same | **5% loss** | 371 | **120** |
| Answers vanish at the balancers | Sound | 836 | 0 |
| The same | Held, to phones, for 0.5 s | 932 | 0 |
| The same | **Held, to phones** | 808 | **218** |
| The same | **Held, to backends** | 715 | **489** |

**A stall does not excuse a phone's packet that was dropped or misrouted.** The one exception had no known fate. Of the 71, the two examples that were read had reached their workers, since the fault ended just as the stall did. The rule had two gaps:

- **Light loss excused a total one.** One lost probe in a tenth of a second excused every packet there. The loss alone broke nothing, so all 120 were the planted fault's. Since 487d59b1 lost probes excuse nothing. That change was read, and the trial was not repeated.
- **A dropped answer still hides in a stall,** if the next one comes within the margin of the late probe. The probes were truly as late, but the report does not name the drop for those breaches.

Of P12's breaches under dropped answers, none of 701 was excused on sound links, and 441 of 741 beside held links to phones. No trial broke P2, so its rule was only read.

## A case that failed now and then

`migration-outlasts-a-failover-and-a-return` runs cf46680e's `create` and `check` against a primary with a standby. That release [must catch a commit in the act of waiting](bugs/sound-ledger-is-said-to-skip-its-standby.md), and a command gives up after 100 commits. With everything on one busy core, its `check` failed so in 22 of 100 runs.

The rig now gives the release's commands `standby=none` if the ledger has a standby, and then none of 100 failed. The server still makes their commits wait. Today's programs and the release's backends keep their URLs, and no assertion has changed.
The case still shows that the old `check` reads the ledger, since that must refuse a finished one. It passed 22 times under `rig/shake --freeze 800 --gap 10`.

Three more cases ran the release's `create` in that way, and the same change covers them: `rolling-upgrade-loses-nothing`, `storm-beside-the-release-loses-a-ping` and `failover-beside-the-release-loses-a-held-arrival`.
The release's backends miss too, but try again by themselves. One did in 18 starts, and was ready as soon as the others.

A slower standby was not tried. It would make a miss rarer but not impossible, and would change what today's programs meet.
