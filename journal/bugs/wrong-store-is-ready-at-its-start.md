# A backend on the wrong store could be ready, if it was asked just after its start

Status: fixed

`a_backend_that_joins_with_another_store_is_never_ready` failed now and then under load. A rolling restart could have carried a wrong store past [its gate](ready-gate-passes-an-unusable-store.md).

**Cause.** A backend is ready for good once it sees that no other is proven, and three things could show that falsely.

- A backend's first heartbeats have no note, so their answers bring no notes. That read as a fleet in which none is proven, and none has NATS. It is the only one of the three that fits the 105 ms in the failed run's log.
- A backend called its store ready before the balancers had its note.
- A balancer told others of a new note only with its next view, up to 10 ms later.

**Fix.** An answer without the notes is no account of the fleet, for the store or for dispatch, and only a whole account shows that none is proven.
A backend exchanges notes with the balancers before it calls its store ready. A balancer publishes at once when it hears a kind of note that it would not hand out.

**Cost.** A store is ready one round trip later. Behind balancers of 0.2.0, which give only a sample, a backend of a fleet of more than five is not ready until it has found its store.

**Tests.** One forces each order: `only_a_whole_account_of_the_fleet_shows_that_no_backend_is_proven`, `a_store_is_ready_only_once_the_balancers_can_tell_a_newcomer_so` and
`once_a_note_of_a_new_kind_is_answered_the_next_worker_to_ask_is_told_of_it`.
