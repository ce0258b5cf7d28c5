# An update was `superseded`, and a driver's older phone then showed it

Status: fixed

The independent test of dispatch's second fixes found it. Two phones of one driver, on two backends, lose coverage. Update 3 passes over the newer and
is sent to the older. The newer returns and reads 4, so a retry of 3 is `superseded`. The older returns and shows 3.

**Cause.** One phone's word was taken for every phone's. Only the backends that a try visited were asked for copies.

**Fix.** Each backend remembers the updates that a phone was sent and has not answered, until ten minutes after the session's end. An overtaken update goes into a roll call,
and is `superseded` only if every backend that the balancers know of denies that another phone has it. That replaces the check along the way.
We first waited for the balancers' complete count, as `offline` does. That gave `unknown` for a fleet's first 12 s, and gained nothing, since a backend that stays unheard is then taken for dead.
We also first took each run of an app for another phone. The Kotlin phone's job then retried for ever an update that had gone to a killed run. So runs with one folder share half of their instance.

**Tests.** `an_update_that_an_older_phone_may_yet_show_is_not_called_superseded` and `an_overtaken_update_is_superseded_only_if_every_backend_denies_that_another_phone_has_it`.

**Cost.** `superseded` takes a roll call, and becomes `unknown` while a living backend has no NATS.

**What is left.** The memory dies with its backend, and ends after those ten minutes. A phone that holds an unread update, out of everyone's reach, then looks the same as no phone at all,
so only a durable record of each update before it is sent could tell. `faults/run copy-outlives-its-backend` shows it.

We looked for a way without that record. A phone could drop unread updates when their session ends, but a paused one shows what it holds before it can learn of the end. A lease on each update
fails in the same way, since a pause can come between the check and the showing, and it would withhold updates in a tunnel. Answering `unknown` below the first sequence that a phone has read would cover a replaced phone,
but not two in use, and would leave a single phone's overtaken first update `unknown` for good. The record itself could only be in the photo store, so every update would wait for a write, and none would go while the store is away.

**Two phones cannot share "at most once".** A phone that falls silent after it was sent an update has either shown it or died first, and the backends see the same in both cases.
Withholding the retry from the other phone loses it in the second case, and sending it shows it twice in the first. So the promise holds for each phone, and `faults/run two-phones-show-one-update` shows the rest. For the same reason an older phone's `read` is the
answer while the newest is silent: the alternative is no `read` for 180 s after each killed app.

**Since then.** `superseded` is now defined as one phone's word, and the roll call for it is gone. A silent phone cannot be told to drop its copy, so the manual states that another phone may show it.
