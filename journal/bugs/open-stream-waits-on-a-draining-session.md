# An `openStream()` that waited for a stream stayed with the draining session, and failed with it

Status: fixed

The independent test of the clients found it. With 100 streams open, one more call waited out a whole drain and threw, though the client had an empty session within 0.1 s.

**Cause.** The call waited on one session. The forwarder had had the same fault. The call could also be given a session that had ended and was kept only for the streams that had come on it, and then threw once.

**Fix.** It also waits for the next session, and passes over one that has ended without a refusal.

**Tests.** `a_call_that_waits_for_a_stream_takes_one_of_the_next_session` and `a_stream_is_not_opened_on_a_session_that_was_kept_only_for_its_arrivals`, in `crates/homing-mobile/tests/api.rs`.
