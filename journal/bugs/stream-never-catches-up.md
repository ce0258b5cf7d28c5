# After one short outage, a stream went on losing pings for as long as the load lasted

Status: fixed

The independent test of the replay to streams found it. Pings filled 65% of the link to NATS, and the stream was away for 8 s. Its backlog grew to the limit afterwards, and half of all pings were dropped. No release has it.

**Cause.** While a stream had a backlog, each live event crossed the link twice, and went first.

**Fix.** Events are shown early only while the stream is stalled. While it answers, each goes once, in its turn. The same run now catches up in about 20 s and loses none.

**Test.** `a_stream_catches_up_over_a_link_that_is_nearly_full`.

**Cost.** While a stream catches up, subscribers get new events only after its backlog. With order kept, the link has no room for both.
