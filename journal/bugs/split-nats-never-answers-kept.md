# While NATS is split, no update is answered `kept`

**Found by** reading the fix for a backend that has lost NATS.

**Steps and result.** Two backends use two servers, whose route is cut. For 30 s, every try of an update with `Homing-Keep` got `unknown`, though the ledger had it.

**Cause.** `kept` waits until every backend that trusts its mailboxes has heard the news. A backend gave up that trust only when it had no connection.

**Fix.** It also does so when it cannot hear a backend that renews its lease and has a connection. It says so in its lease as before, beside how much of the roll it hears.

**Cost.** Neither side knows where dispatch is, so both do it. During a split, every update that may be kept goes by way of the ledger, and every mailbox is read each minute.

**Test.** `faults/run split-nats-never-answers-kept`, which also checks that a later update from the far side does not pass it.
