# A full store gave a repeat no receipt

**Found by** the listing of the known bugs, as a limit that the manual stated. It breaks "sending the same photo again gets another receipt".

**Cause.** A repeat was written before it was known to be one.

**Fix.** If a write or a spool fails, or the backend has started on a store that it cannot write, it asks the ledger whether the item has a row. If so it only hashes the bytes, proves the store, and makes a claim with no key.
Such a claim can be a repeat or a conflict. The ledger never records it, and it mends nothing, so a photo that is lost still waits on the phone. A resumed upload that cannot be spooled begins again, since its digest must be taken from its first byte.

**Set aside.** Asking the ledger before every write would cost each photo a round trip.

**Tests.** `full-folder-gives-a-repeat-no-receipt` and `full-bucket-gives-a-repeat-no-receipt`.
