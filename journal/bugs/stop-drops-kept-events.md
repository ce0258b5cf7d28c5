# A planned stop while NATS was away dropped every kept event in silence

Status: fixed

The independent tests of the core and of the clients and connectors both found it. The stop did not wait unless NATS was connected.

The drain waits, for the rest of its grace, until NATS has every event. What is left then is counted in the log.
`a_backend_that_is_stopped_waits_for_nats_to_take_its_events` and `a_backend_that_cannot_wait_for_nats_says_what_it_drops` show it.
A stop without NATS takes the whole grace, unless a second signal ends it. Events are not saved on disk, so an outage that outlasts the grace still loses them.
