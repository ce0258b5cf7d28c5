# While a backend of release 0.2 runs, a revocation can be `superseded` by an earlier lift

Status: fixed

The independent test of upgrades found it. The old backend's clock was 2 s ahead. It took a lift, and a revocation with a higher `Homing-Sequence` then got `superseded`.

**Cause.** Release 0.2 ignores the header, and stamps the request with its own clock.

**Why no new backend can mend it.** NATS gives the lift to the old backend alone, which passes on its stamp and not its sequence. So the others see the same whether the lift's sequence was below the revocation's
or above it, and the right answers differ. Listening to every request would not help. The old backend keeps the highest stamp whatever the others conclude, and confirms its own requests.
The answer gives the stamp that stands, so the dispatcher can override it.

**Test.** `faults/run restamped-lift-supersedes-a-revocation` shows it. It leaves the header out of the lift, which is all that release 0.2 does differently.

**Since then.** Backends of that release no longer share a fleet with this one, and no backend stamps a lift.
