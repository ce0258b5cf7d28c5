# A gateway closes sessions when uploads or many clients' requests fill its memory

Status: fixed

It was what remained of [an earlier bug](burst-of-downloads-closes-sessions.md). A worker of 32 MiB stood before a service that read nothing. It closed sessions when four clients each began 100 uploads,
and when 60 clients each sent 100 requests with no body. Meanwhile it reported no load.

**Cause.** A session is granted its streams and their windows before it uses them, and the grants add up to more than the budget. Past the budget the only remedy was to close whole sessions,
with the streams that their service was reading.

**Fix.** Clients are held back in steps, the largest first (`homing-quic/src/listener/memory.rs`), and [the manual](../../docs/gateways.md#memory) lists the steps.

1. Near the limit their windows narrow, so buffers shrink as the service reads, and hyper gets one piece of a body at a time. The worker reports that it is busy.
2. Where sessions used to be closed, the worker stops acknowledging what no reader is waiting for, and the gateway refuses streams that the service has not seen.
3. A refused packet holds up its whole session, so that must not last. [The session's streams are held](held-back-session-starves-its-reader.md) where they are.

The first version rationed a run of packets as one. A run can double many buffers at once, so near the limit each packet is rationed.
Refused packets also leave gaps, and one wanted packet could then have a whole window zeroed for frames that lay beyond. Those frames now wait aside.

Sessions are still closed three sixteenths later, as when drivers need the memory or a client sends what cannot be refused.

A worker of 8 MiB still closed a session in about one loaded run of ten, and the independent test of this fix found why. Below a quarter of the budget, sessions were counted only when they next sent.
A gateway's session took up to 4 MiB in that time, so the rationing went by a stale count. It is now counted after each run of packets. That test also found [starved readers](held-back-session-starves-its-reader.md)
and [slow readers that were reset](steady-slow-readers-are-reset.md).

**Rejected.** Small first windows would cost every upload a round trip, and would only raise the number of streams that fill a worker. Setting a window aside for each stream would allow about a hundred idle connections.
The worker stays ready, since a service that clogs one backend clogs all, and drivers are still served.

**Measured.** A service with four threads read 700 uploads of about 1 MB in order, through a worker of 32 MiB, and all arrived. Of 1,900 at once, 1,623 arrived and the rest were refused or reset. No session was closed.

**Cost.** A worker can count 25 sixteenths of its budget, where it counted 22. A timer runs for each request and for each forwarded chunk that waits, and each stream takes the worker's lock once more.
Each run of a gateway's packets has its session's streams added up.

**Tests.** In `crates/homing-gateway/tests/gateways/memory.rs`: `a_full_worker_is_busy_and_refuses_a_large_clients_new_streams_until_there_is_room`.
The stale count shows in `what_a_gateways_session_is_sent_counts_before_the_worker_next_sends`, and showed now and then in `more_uploads_than_a_worker_can_hold_all_reach_a_service_that_pauses`.
Also `faults/run unread-uploads-close-sessions` and `faults/run many-clients-requests-close-sessions`.
