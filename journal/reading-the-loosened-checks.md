# Reading the loosened checks, and playing the outside checks in CI

Checkers had been changed after they failed, and neither the audit nor the recorder ran in CI. Someone who made none of those changes read them against the words of [the promises](../docs/promises.md).

## The reading

| Change | Verdict |
|---|---|
| 1fc55aa4: a photo's round trip includes a queue on the downlink | **Undone.** The backend can make that queue itself. No stored scenario needs the excuse any longer. |
| 1fc55aa4: a later session's reset excuses a move | **Narrowed** to a move on which the first session sent nothing. In its seed the app had left that session in a cut, and the second one's backend was killed, which is P8's failed node. |
| 1fc55aa4: the other five | They stand. Each names a loss, a longer path or a standby, as P8 does, or an echo that came in time, or a packet that its copies overtook. |
| The simulator's P4 needed three unanswered packets | **It needs two.** With one it failed both stored scenarios that were tried, which were not traced. |
| The recorder's C10 | **Narrowed.** The app records each confirmation, and no confirmed update may come again. |
| T3 for a stock client behind a balancer that is cut off | **Narrowed** to a balancer that does not call itself `ready`. It is still wider than P3's words. |
| T3 excused every close for a refused token | **Narrowed** to the drivers whom the dispatcher revokes |
| B2 and T2 need a quorum; D1's `offline`; the drains' limit | They stand, by the words of P2, of `offline` and of `backend.drain_limit` |
| C3, C9, C11, E3, E4, L2, D5 and `synced_before_receipt` | They stand. They allow for an earlier release, a scenario's own faults or a ledger's copy. |
| J2 lets a drain that runs out lose events | It stands only with `homing.gone`, and each such loss is printed. That is less than "an event stays with its source". |
| `never_issued_twice` ignores the incarnation | It stands, since a worker that was out of reach takes another. The search for a first ID crashed for lack of the same rule. |
| The audit's P4 skipped attacked phones | **Undone** |
| 8547d035, the overload benchmark | It is easier, and its figures do not compare with earlier ones. It judges no promise, and the results say that its goal is not shown. |
| 436d025f and 49ab5bdc | As strict. The balancer had two secrets already, and no assertion changed. |
| Four cases of unfixable bugs came to check something else | **The first forms are back,** as expected failures, in `faults/cases/rules/checks/`. |

With both of the simulator's excuses taken out whole, and P4 at two packets, plain seeds 0 to 1,499 broke no promise. Nor did 6,000 plain and 6,000 dense seeds from 530000000.

## Checks that were wrong

- `slow_is_not_dead`, `dead_paths` and the moves did not know that a reload closes the sessions that it would refuse. They now excuse that close alone, and a new check requires that it works.
- `draining` did not know that an upload to a service prolongs a drain.
- T8 timed pings while one of two backends drained and the other was cut off. It now needs a node that could have taken the ping.
- `overload` took a typical photo's wait from those that began after its onset, which were 7 of 504. It now takes all that waited.
- The plant for `retry_under_load` added fifty handshakes to whichever workers sent the first Retries, which need not pass any worker's limit. It now gives one worker 257.

## CI

`.ci/steps/outside` plays the audit's `faults` and the recorder's `brief` side by side. Each tool's `UNTIMED` lists the checks that judge them, and each of those must catch a planted fault.
Excusing lateness was the other option, but a run with too many excuses is void, which fails by luck. Five runs passed, in 102 to 152 s on an overloaded machine.
`acknowledged_is_readable` is left out, because a reload's close may race with the last bytes. That was not seen.

## What is left

Full runs of `faults` still show an old epoch's ID 10.7 s after a rotation, and a burst of four lost packets. The simulator has no checker for P11.

**The independent reader's verdict on "Checks that were wrong",** from the diff alone. All five match the code, and the reload's excuse, T8's condition and the new plant are sound.
Two are looser than they read. `draining` takes 16 KiB in the whole drain for an upload, where the manual asks for that in every 10 s, and no plant makes a drain too long.
`overload` now counts photos' waits from before and after the overload, which raises the bounds of both `photos_wait_first` and `sessions_pass_photos`, and their plants would be caught however high those were.

## The second reading

Someone who wrote none of it read every change to the simulator's checkers, the audit and the recorder from d5619e16 to c9478e82. None was found to hide a fault, so none is undone.

| Change | Verdict |
|---|---|
| The simulator's `on_reply`, `met_dead_owner` and P4; the audit's P4; the recorder's C10 and T3 | Each is stricter. |
| `shut_out`, in three checks | It stands. It needs that close's own code, after the reload, on a forwarded session. It does not ask whether the phone had a certificate, so it must if such phones ever get one. |
| `first_id` ignores the incarnation | It stands. It finds a session's handshake, and judges nothing. |
| `retry_under_load` | The rule is the same, and its plant is now one past the limit. |
| T8's `has_stand_in` | It stands, since no ping can pass while every node of a role is out. |
| `UNTIMED`, in both tools | It stands. It narrows only the runs that are new to CI, which therefore judge none of the four checks below. |
| The recorder's plants | They stand. That for "D1 offline and" now changes every answer and not 500, which is easier to catch, but the rule is the same. |
| `draining` and `overload` | Both were looser, and are tightened below. |

## Tightened to the promises

| Check | Now | Result on c9478e82 |
|---|---|---|
| T3 | A stock client behind a balancer that is cut off has no excuse. | One run of `half-vanishes` passed. The other scenarios were not played again. |
| J2 and E1 | Only a kill excuses a lost arrival or departure. | `half-vanishes` passed, but [a drain without NATS does lose them](bugs/drain-drops-a-departure-while-nats-is-away.md), so scenarios that have one will fail. |
| `draining` | Only new bytes count. Each 16 KiB to a service, or each piece of a photo, must come within 10 s of the last. | `faults` and `uploads` passed. A new plant brings 15 KiB in every 10 s. |
| `overload` | Only the part of a wait that lies in the overload counts, and a record with no photo in it fails. | It passed, with a typical photo at 18.1 s in place of 22.6. A new plant makes photos wait only afterwards. |

**The independent reader's verdict on "Tightened to the promises",** from the diff alone. All four stand. T3 and J2 each lose an excuse and gain none.
`draining` now asks for the manual's 16 KiB in every 10 s. It ignores bytes that came before the signal or that fill a gap, which errs on the strict side.
`overload` also cuts short the pings that cross either end of the overload, which is slightly looser, but they are too few to move a median. No plant has a record with no photo in the overload.
The case `last-old-balancer-turns-new-phones-away` demands what it did before it was split in two.
