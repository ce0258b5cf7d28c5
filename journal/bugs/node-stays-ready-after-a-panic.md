# A node stayed ready after a lasting task had panicked

**Found by** the independent test of the ledger, through [one such panic](restore-from-a-dump-panics-running-backends.md).

Only the packet threads were watched.

**Fix.** A panic on a thread of lasting tasks ends the process with status 2. The store's watch got a thread of its own, to tell it from uploads.
Ending at every panic would let one peer's input stop each backend in turn. A wrapper for each task would be forgotten at the next one.

**Test.** `only_a_lasting_threads_panic_ends_the_process`. No input is known that panics a node, so there is no case.
