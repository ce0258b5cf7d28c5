# With a full store, backends that restarted together refused every session

Status: proven impossible

The independent test of the core found it. Pings and route updates stopped too, though the store could be read.

**Cause.** Revocations were read only from a proven store, and the proof needs writes.

**Fix.** A backend also reads them from a store that takes no write, if it last used that location and the store has every step that it knows of.
A fleet that has lost every state directory, or whose store cannot be read at all, still waits, because it cannot know who is revoked.

**Tests.** See `revocations_are_read_from_a_store_that_takes_no_write_unless_it_is_an_older_one`.
`faults/run unreadable-store-admits-nobody` shows what is left.

**That part cannot be fixed.** While a backend is stopped, another can start, confirm a revocation and stop. The store is then the only record of it, and the first backend's disk is the same as if nothing had happened.
So a backend that admits a driver without reading the store, or hearing from one that has, admits a revoked driver in that history.
