# A photo that is past its quota does not wait on the phone, and is sent whole at every try

**Found by** the independent test of the operator's tools.

**Kind:** broken promise. **It takes** plain use.

The promise, in docs/photo-store.md: it "waits on the phone until the next day, a `delete` or a higher quota".

Steps: queue a photo of 2 MB under a daily quota of 1 MiB.

Expected: it is sent about once. Got: the balancer forwards 8.6 times its bytes in 40 s. The independent test of the ledger saw that go on about once a minute.

It showed in 3 of 3 runs. The control, which the case describes, was quiet in each of at least 2.

Cause: the quota is checked only after the write (crates/homing-store/src/upload.rs:310-324), and the phone retries as for any failure.

Fix: refuse at the item's heading, by its size, unless that delivery has a row. Have the phone stop sending at that answer.

**Open.** The case `photo-past-its-quota-is-sent-again-and-again` shows it, as an expected failure.

**Tried and undone.** After a session's first such refusal, the backend asked the ledger about each item as its heading came, and refused one that could not fit.
That took 1 to 13 ms on a busy machine, in which up to half of the photo came over loopback. The photo still crossed 2.1 and 3.3 times in two runs, so the outcome rested on a race.

**What is left to try.** With that early refusal, the phone must also hold back the body of an item that was refused for room, until its heading has been judged.
