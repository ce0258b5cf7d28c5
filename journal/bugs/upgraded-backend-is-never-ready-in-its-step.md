# A rolling upgrade by the manual stalls at step 4, with all receipts stopped, because no new backend can become ready there

**Found by** the independent test of the operator's commands.

**Kind:** broken promise. **It takes** plain use.

The promise, in docs/runbook.md, under "Restart or upgrade a node": "wait for `/ready` before the next node. The changelog gives an upgrade's order". In CHANGELOG.md, step 4 is "Start new backends beside the old ones", and the balancers come in step 5.

Steps: run c18dcb62. Migrate the store, start a new backend, and wait for `/ready`.

Expected: it becomes ready, or the step says that it will not. Got: it is `starting` after 30 s, and a photo gets no answer, since the old backends refuse the store from step 3 on. Its log has no warning. The changelog's only cause for `starting` is a missing secret, which misleads.

It showed in 3 of 3 runs. The control, with a new balancer, showed it in 0 of 3. With no wait, the upgrade went through.

Cause: the nodes' messages have a new version (crates/homing-fleet/src/message.rs:17, 159). A worker stays `starting` until a balancer answers (worker/control.rs:178). The recorder's upgrade does not wait at this step (recorder/upgrade.py, `node_by_node`).

**Fix.** Step 4 now says that new backends stay `starting` until a balancer is new, and not to wait for them. Restarting one balancer before step 3 would shorten the time without receipts, and was not tried.

**Test.** The case of this name. The step must say so, and the backend must be ready once a balancer is new.

**Checked by** the independent test of the fix for reloads. The changed case is stricter than it was.
