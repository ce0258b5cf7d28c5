# A backend without NATS stops every `kept`

The independent tests of the connectors and of the operator's tools both found it. While one backend was cut from NATS, every update that the ledger had was answered `unknown`.

**Cause.** `kept` waited for each backend of the roll to answer a call, and that one went on renewing its lease.

**Fix.** After 3 s with no connection, a backend says in its lease that it is deaf. Nobody waits for it with news. It lets no update pass a mailbox, reads them all each minute, and reads them all again once the ledger has its new note.

A backend that is connected to a part of NATS which is split from the rest does not know that it is deaf, so `kept` is still `unknown` during such a split.

**Not chosen.** The existing note of having no connection lasts 10 s beyond each start and reconnection. A backend would pass no kept update for that long.

**Cost.** `kept` takes a second more meanwhile. After an outage of all of NATS, every connected driver's mailbox is read once.

**Test.** `faults/run backend-without-nats-stops-kept`, and `faults/run kept-is-never-answered-while-a-region-lacks-nats`.
