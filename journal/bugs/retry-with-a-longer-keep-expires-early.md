# An update that is kept for an hour expires in seconds

The independent check of clients' records found it. The first try asked for 10 s, and its retry was answered `kept` for an hour.

**Cause.** A retry never changed the row that stood.

**Fix.** A retry with the same body moves the expiry later, and never sooner.

**Cost.** Each retry rewrites the row, and the time counts from the last one.

**Test.** `faults/run retry-with-a-longer-keep-expires-early`.
