# `homing connect` reported a lifted revocation

**Found by** the independent test of the connectors.

**How it showed.** After a lift, one new connection was reset with the old refusal.

**Cause.** The client gives a refused session once, however old, and forwarding took that for the answer to a new connection.

**Fix.** Forwarding passes over sessions that had ended before the connection came. The phones' `open_stream` still reports such a refusal once, on purpose.

**Test.** The fault case `connect-reports-a-lifted-revocation`.

**Cost.** Nothing measurable.
