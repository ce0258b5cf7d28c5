# After a secret is retired, a running backend accepts the first stage's file, goes back to the retired secret, and loses every session while it says `ready`

**Found by** the independent test of the fleet.

**Kind:** broken promise. **It takes** an ordinary fault.

Promises: SIGHUP reloads "none if any is wrong" (configuration.md), and in a replacement "No session drops" (runbook.md). The last release's runbook said "A replacement only goes forward", as the node's own refusals still do. The present manual no longer says so.

Steps: replace the secret in all three stages. Then install the file of stage 1 on one backend and send SIGHUP, as a late or repeated rollout job would.

Expected a refusal. It logs `now using fleet secret` with the retired fingerprint, and `reloaded`. No balancer can read it from then on, and all four of its sessions are reset. Its `/ready` still says `ready`.

It showed in 3 of 3 runs. The control, which installs the last file again: 0 of 3.

Cause: `can_replace` (`homing-fleet/src/replacement.rs:64`), which is to say whether a node can take a file "and end no session", checks only that no needed secret is dropped. It does not check which secret the file puts in use.

Elsewhere, untested: balancers and bridges share the check. The file of stage 2 passes too, and silently makes a leaked secret valid again.

**Fix.** A running node refuses a file that brings back a secret older than its own, or that goes from the second stage to the first.

**Cost.** Going back from `use-secret` takes a restart.

**Tests.** The case of this name, and `a_replacement_only_goes_forward`.
