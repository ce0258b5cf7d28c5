# A backend that missed an acceptance applied it to a later restore

Status: fixed

The independent test of restores found it, in three runs of three on MinIO and Garage. A waiting backend is paused during one `create`, and returns during a later restore. Two deliveries got second receipts. It was a regression of 7eb4c19.

**Cause.** A backend that found `accepted` beside its mark extended the acceptance over every step that it then knew of, and two minutes more, in whatever store it then had.
That could be long after `create`, in a copy that had brought the mark along, or in the same store after it had gone back again.

**Fix.** Only `create` writes an acceptance. A backend whose store lacks a step writes the extent of the loss into its mark. `create` reads the marks, and excuses that much before it accepts the store,
so every later step is numbered above it. `accepted` now only lets a backend go first beside silent ones, and it holds the origin of its store, so that it says nothing in a copy.

**What was set aside.** A first draft kept the backend's extension, and took a fresh mark at each new loss. A backend that had not yet heard of the second loss would still have excused two minutes of receipts.

**Cost.** `create` makes a read for each waiting backend. A backend whose store lacks a step writes its mark again at each look that follows news of a later step.
If steps are ahead of the store's clock, a loss that no backend had yet noted needs another `create`.

**Tests.** `faults/run missed-acceptance-serves-a-later-copy missed-acceptance-excuses-a-later-loss`. Each story of the model in `proof/tests.rs` now ends with a missed acceptance.
