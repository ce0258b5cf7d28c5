# `homing check` passes a gateway whose ledger does not exist, and which then serves nobody

**Found by** the independent test of the fixes to the gateways.

Kind: a wrong answer to an operator. Takes: a backend with only `[forward]`, in a loopback fleet whose ledger is in PostgreSQL. **a895c637 does not have it** (played once): such a backend served.

Promise: M2, and the rule of *reloads*.

Steps: move the ledger to PostgreSQL. Run `homing check` on a backend with no `[courier]`, and start it.

Expected `check` to fail. It exits with 0, and the backend stays `impaired` and refuses every client. Its log suggests `homing photos create`, which is the wrong remedy.

It showed in 3 of 3 runs at 7fbf524d. The control, with the folder's own ledger: 0 of 2.

Cause: `check` calls `gateway_ledger`, which only sees that the folder exists. The ledger is never opened.

**Fix.** `check` accepts that folder by the same code as any store, and its error names both remedies.

**Tests.** The case of this name.

**Cost.** None.
