# While a region lacks NATS, no update is answered `kept`, though the ledger has it

**Found by** the independent test of the operator's tools.

**How it showed.** One backend of two was cut from NATS, as by a cut between regions. After 20 s, ten tries of an update with `Homing-Keep` were all answered `unknown`, with its row in the ledger, in 3 runs of 3.

**Cause.** `kept` waited for the whole roll, and that backend went on renewing its lease.

**Fix.** Such a backend says so in its lease, and nobody waits for it. [The same bug's other entry](backend-without-nats-stops-kept.md) has the rule, its cost and what is left.

**Test.** The case of this name.
