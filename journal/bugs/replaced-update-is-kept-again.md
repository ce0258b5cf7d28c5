# A replaced route is kept again

The independent test of dispatch found it. Route 2 was read, route 1 was retried and answered `kept`, and the driver's next phone showed route 1.

**Cause.** A key's row was deleted when its update was read, so only the first phone knew of the replacement. One that expired, or was read at once, left no trace either.

**Fix.** Each key has a mark in the ledger, with its highest sequence that was kept or read. `Keep` obeys it, and it is asked before an update with a key goes to a connected phone.

**Not chosen.** [One identity for each update](../one-identity-for-each-update.md) has the options.

**Cost.** An update with a key that is read at once takes a read and a commit of the ledger, where it took none. Each waits 1 s at most.

**Test.** `faults/run replaced-update-is-kept-again`, `faults/run connected-phone-gets-a-replaced-update`, and the ledger's `a_key_keeps_its_highest_sequence`.
