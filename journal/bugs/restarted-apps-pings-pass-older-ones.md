# A restarted app's ping is saved before its earlier run's, though no backend is given up

Status: fixed, but for pings that wait outside a backend

**Found by** the independent test of the clients.

**Kind:** wrong answer. The stream's last position for the driver is an old one. Nothing is lost. **It takes** an app's restart and one pause of 2 s, with NATS and the stream well. Two more ways take more faults.

**Promise.** `docs/events.md`: "A stream keeps each driver's pings in order", across an app's restart too (E3). The known issue covers only a backend that is paused or cut "until it is given up".

| Case | What happens | The stream has |
|---|---|---|
| `pings-sent-into-a-short-pause-are-saved-late` | The app pings into a backend's pause of 2 s, and restarts onto another. | 0, 1, 99, 2, … 40 |
| `pings-sent-into-a-balancers-pause-are-saved-late` | The same with a paused balancer, and one healthy backend. | 0, 99, 1, 2 |
| `app-restarts-with-an-expired-token-during-a-short-pause` | As `app-restarts-during-a-short-pause`, which passes, but the new run's cached token is refused first. | 99, 0, 1, 2 |
| `app-restarts-onto-a-backend-that-began-without-nats` | As `app-restarts-while-nats-is-away`, which passes, but the new backend started in the outage. | 99, 0, 1, 2 |

**Causes,** in crates/homing-dispatch/src.

1. For the first two, the old pings wait in a socket. The woken backend has not read them when it answers `WantPings`, or dates them from their reading, so `adopt_ping` (events/holds.rs) takes them for later ones. Nothing stops an old run's pings once a later run of that phone is known, even on the same backend.
2. `has_moved` (agent/stranded.rs) cuts the wait to 400 ms if `origin.session > 0`. That counts every hello, so also a refused one.
3. `unconnected_at` is set only if `echo_at` is, so a backend that has never had NATS waits for nobody.

**How often.** Each 3 of 3, and each control 0 of 2. The first rests on a race of 40 pings against one, so take the second for CI.
Plain random faults gave 9 such inversions among 3,923 pings, most of them probably the known issue.

**Fix.**

1. A backend that has just woken leaves an inquiry unanswered, so it comes again with the next heartbeat, when the sockets have been read. Pings that it read on waking are dated from the start of the pause.
2. The shorter wait for a run that has had another session is gone. Every run waits alike.
3. A backend that has no NATS after its first 2 s counts that as an outage.

**What is left** are pings that wait outside any backend, as in a paused balancer. In one run the old app sent them, and in the other it was killed first. The backends have heard the same, so they must save the new run's ping.
When the old ones come, the order could be kept only by dropping them, though nobody else has them. We keep them, as after [a long pause](restarted-apps-pings-are-saved-out-of-order.md).

**Cost.** A run whose backend falls silent before its very first ping is saved now waits up to 8 s for that, as a new run does, where it waited 400 ms. Beside a backend that has just woken, a first ping is saved about a second later.

**Tests.** The four cases above. That of the balancer's pause is an expected failure.

The first part of the fix [dated some pings too early](woken-backend-dates-a-new-runs-pings-too-early.md).
