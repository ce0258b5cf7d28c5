# Once a draining backend's first worker was empty, every receipt took 3.9 s

Status: fixed

The independent test of the core found it, and no release has it. With a grace of 5 s, a photo that came after 1.5 s got no receipt.

**Cause.** `exchange_notes` and `keep_note` spoke through the first worker, which stops as soon as it is empty, so each waited in vain.
It is the mistake of [an earlier bug](unknown-while-draining.md) in new code.

**Fix.** The first worker that runs speaks for the backend, and the next takes over if it stops during a call. `neighbours` answers from the worker
that last exchanged notes, even if that has just stopped, since the next one's account may be older than the exchange.

**Test.** `notes_are_exchanged_and_kept_while_any_worker_has_yet_to_drain`.

**Cost.** Each poll reads the workers' states under a lock.
