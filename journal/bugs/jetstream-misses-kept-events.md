# After an outage of a NATS cluster, the events that backends kept never reached JetStream

Status: fixed

The independent test of the clients found it. Three servers were stopped for 8 s. About 1,550 of 3,650 confirmed pings and 155 of 360 photos' events were missing from a stream with three replicas, and nothing counted them. Release 0.2 has it too.

**Cause.** A backend forgot an event once its server had taken it. A server takes events, and drops them, while a stream has no leader. That is so for seconds after a start, and after a leader's death.

**Fix.** An event that a stream is set to keep stays until the stream acknowledges it. There is no setting. A backend asks every 3 s
which subjects the streams keep.

**Tests.** `what_is_kept_through_an_outage_waits_for_the_streams_leader`, `what_comes_while_a_stream_elects_a_leader_goes_again` and `a_full_stream_is_counted_and_holds_no_subscriber_up`.

**Cost.** Each event that a stream keeps gets an acknowledgement.

**Regressions.** The first fix held all events until every stream had a leader, for up to 60 s. A healthy stream's acknowledgements began that time anew for a lost one, so one batch a minute got out.
A backend also stopped with events held. [The present design](../discovered-streams.md) holds nothing back.

**Rejected.** Learning of a stream from its acknowledgements alone needs no permission. But a backend that starts during the outage would know of none, and a stream of one driver's pings would look like one that is down.
