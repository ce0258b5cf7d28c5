# A plain update that was `offline` can never be delivered, once a later update is kept

**Found by** the independent test of the later fixes to the store and to updates.

**Kind:** regression, with no false answer. **It takes** plain use.

The promise, in docs/dispatch.md: after `offline`, "Push again when the driver arrives".

Steps: Ann is away. The plain update 1 is `offline`, and update 2, of the key `shift`, is `kept`. She arrives, and the dispatcher pushes update 1 again.

Expected: `read`. Got: `superseded`, since kept updates go out on arrival, before a dispatcher can act. In the control the kept one has another sender. **a895c637 shows both.**
By the same rule, a dispatcher whose keyed sequences run above its plain ones loses every plain update.

Cause: cab0a5fe makes any confirmed kept update overtake all of its sender's lower plain ones (`Memory::recall`). It added that to docs/away.md, so it is deliberate, and the changelog has a step for it.

**Fix.** The phone again compares a plain update only with plain ones. It cannot tell this update from [a replaced route's plain retry](superseded-update-is-shown-by-its-retry.md), since it saw neither first try. Backends can, so they give such a retry its key back.

**Cost.** Only the backends that handled the keyed try knew it, so the older bug [returned after a restart](superseded-update-is-shown-after-a-restart.md).

**The independent reader's verdict.** The claim that the ledger would have to be asked about every plain update was wrong, since once for each arrival is enough. The phone's property test is as strict as before cab0a5fe.

**Test.** `faults/run kept-update-swallows-an-offline-one`.
