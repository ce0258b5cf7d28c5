# A backend that was declared dead kept its sessions if a restarted balancer answered it first

Status: fixed

The independent test of the core found it. 15 s after the cut had healed, the backend still held five sessions whose phones had been reset.

**Cause.** The first answer had no verdict, so the worker took a new incarnation. Its heartbeats then named only that one, and a balancer condemns
only an incarnation that a heartbeat names.

**Fix.** Heartbeats ask about the incarnations that the worker left, until no session uses them. That came with
[another fix](condemned-backend-takes-sessions.md), which gives its cost.

**Test.** `faults/run condemned-sessions-linger` fails on release 0.2, and passes with the fix.
