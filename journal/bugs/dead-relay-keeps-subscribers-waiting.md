# A dead relay keeps subscribers waiting

The independent check of clients' records found it. After a long outage of the photos' stream, a killed relay was not replaced for up to 32 s, and subscribers got no copies meanwhile.

**Cause.** Others knew a relay only by its progress, and wait longer after each fruitless turn.

**Fix.** Such a relay rewrites its mark each second, and is replaced after 6 s without that.

**Cost.** One commit a second for each part while its stream is away.

**Test.** `faults/run dead-relay-keeps-subscribers-waiting`.
