# `homing check` calls settings good with which the node then refuses to start

**Found by** the independent test of the operator's commands.

**Kind:** broken promise. **It takes** plain use.

The promises: "`homing check` tests the file and all that it names" (docs/configuration.md), and "Run `homing check` after changing settings" (docs/runbook.md).

Steps: on the backend's own machine, run `homing check --role backend`, and then start the backend, with each of these:

- `backend.direct_return` names an address that the machine lacks.
- `log.qlog` or `node.state` names a plain file.
- `log.tls_keys` names a folder.

Expected: `check` fails. Got: it exits with 0 each time, and the backend exits at once. None of the first three reloads, so an operator learns of it only after draining the node.

It showed in 3 of 3 runs. The control, with the address present and the right kinds of path, showed it in 0 of 3.

Cause: `backend` in crates/homing-cli/src/check.rs:140 never looks at `direct_return`. `expect_writable` (line 116) tests the permission and not the kind.

In one run each, `check` also passed `balancer.xdp` with a binary that has no kernel program, and a NATS user who may neither publish nor subscribe to `homing.>`.

**Fix.** `check` tests each path's kind, and binds each of the role's addresses on port 0. An address that the machine lacks gives status 1, since the settings may be another machine's. For a balancer it calls the start's own checks of pinned threads, XDP's program and its interface. It does not test XDP's privileges, which belong to the service and not to the operator.

**Test.** The case of this name.
