# `homing connect` reported a lifted revocation

**Found by** the independent test of the connectors.

**How it showed.** After a lift, one new connection was reset with the old refusal.

**Cause.** The client gives a refused session once, however old, and forwarding took that for the answer to a new connection.

**Fix.** Forwarding passes over sessions that had ended before the connection came. The phones' `open_stream` had the same fault, so both now call `Client::pass_over_ended_sessions`. The app still gets the streams that came on such a session, and its close as an event.

**Tests.** The fault case `connect-reports-a-lifted-revocation`, and `an_old_refusal_is_no_answer_to_a_new_call`.

**Cost.** Nothing measurable.

**An independent reading.** From Kotlin, each of nine calls by a revoked client still heard the refusal, within 3.6 s, and the first call after the lift was served.
