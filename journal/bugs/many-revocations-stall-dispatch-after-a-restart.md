# With over 16 MiB of revocations, a restarted backend stays unready for minutes

Status: open

**Found by** a model's test of a depot under load.

**Promise.** After a backend is lost, `offline` and `revoked` are exact again within 15 s.

**How it showed.** On cf46680e, six backends had 400,000 revocations, and one was restarted. It was unready for 85 s, and four in five requests for absent drivers were `unknown` meanwhile. The code that causes it is still there, but the load has not been run again.

**Cause.** A heartbeat with another digest makes a backend ask for the sender's whole list, once a second (homing-dispatch's `agent/mod.rs`). The outbox drops its oldest letters past 16 MiB, so the list never arrives whole, and other answers go with it.
The thread that is busy with those lists also drives the renewals, which bring 500 revocations each.

**What to try.** No fix has been made. Leave the list to the ledger while it answers, and read larger pages. With such a patch on cf46680e, one run was exact within 15 s.

**Test.** None. It needs several cores to itself, and depends on their speed.
