# JetStream's first error made a new backend forget its photos' events

Status: fixed

The independent test of dispatch's fixes found it, after 65d7a16b. A backend started while a NATS cluster restarted, and took five photos. The stream got none of their events, and none was counted as dropped.

**Cause.** JetStream was silent at first, and then answered with an error. That ends the doubt, after which a copy with no stream is forgotten. The backend added the stand-in for the pings' stream and sorted out all its copies, before photos, arrivals and departures had theirs.

**Fix.** All the stand-ins are added or removed first, and the copies are sorted out once.

**Tests.** `jetstreams_first_error_makes_a_backend_forget_no_kind_of_event`. The seeded test made the same step, but only with pings.

**Cost.** None.
