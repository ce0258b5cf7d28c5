# After an outage of NATS, a restarted app's ping passes those that a stopping backend holds

**Found by** the independent test of [the fix that lets `offline` pass a stopped backend](backend-without-nats-hides-who-is-offline.md), which caused it. It was never released.

**Kind:** wrong answer (E3). The stream's last position for the driver is an old one.

**How it showed.** NATS is away, and a backend that holds Ann's pings 0 to 2 is stopped. Her app's next run pings on another backend, to which NATS returns 2 s sooner. The stream has 99, 0, 1, 2.
That came in 2 runs of 2, and in none on 83efc869 or with the backend left running.

**Cause.** A stopped backend that misses calls took the note of one that serves only gateways. After an outage, a new run waits for every backend of the roll but those. So one note said both "has no driver" and "has no events", and only the first was true.

**Fix.** It has a note of its own. Roll calls do not wait for it, and inquiries about pings do.

**Cost.** In the 8 s after an outage, a new run's first ping waits for such a backend as for any other.

**Test.** The case `app-restarts-while-its-backend-stops-without-nats`.

**An independent reading.** Every other reader of the note treats the new one as it did a gateway's. The two older cases that changed with this fix are at least as strict: one excuses less, and the other waits for its fault before the same check.
