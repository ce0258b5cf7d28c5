# After an outage of a NATS cluster, the events that backends kept never reached JetStream

Status: fixed

The independent test of the clients found it. Three servers were stopped for 8 s. About 1,550 of 3,650 confirmed pings and 155 of 360 photos' events were missing from a stream with three replicas, and nothing counted them. Release 0.2 has it too.

**Cause.** A backend forgot an event once its server had taken it. A server takes events, and drops them, while a stream has no leader. That is so for seconds after a start, and after a leader's death.

**Fix.** An event that a stream is set to keep stays until the stream acknowledges it (`homing-dispatch/src/streams.rs`). There is no setting. If its server has JetStream, a backend asks every 3 s
which subjects the streams keep. On a new connection, and after a missed acknowledgement, it publishes nothing until they all have leaders. So other subscribers see few repeats, and pings stay in order.

**Tests.** `what_is_kept_through_an_outage_waits_for_the_streams_leader`, `what_comes_while_a_stream_elects_a_leader_goes_again` and `a_full_stream_is_counted_and_holds_no_subscriber_up`.

**Cost.** Each event that a stream keeps gets an acknowledgement. Other subscribers wait through an election with the stream. They must not wait for good, so after 60 s events go on, and those that
the stream misses are counted. Without JetStream nothing changes.

**Regressions.** The independent test of this fix found two. A healthy stream's acknowledgements began the 60 s anew for a lost one, so one batch a minute got out. Now only JetStream's word that every stream is ready
does that, and only a new connection or a missed acknowledgement begins a wait. A backend also stopped with events held, and now publishes them. The tests are
`a_stream_that_acknowledges_does_not_begin_another_wait_for_the_rest` and `a_backend_that_stops_publishes_what_waited_for_a_stream`.

**Rejected.** Learning of a stream from its acknowledgements alone needs no permission. But a backend that starts during the outage would know of none, and a stream of one driver's pings would look like one that is down.
