# Closing the courier discards the rest of a finished stream

Status: fixed

The independent test of the app's interface found it. An app finished 50,000 bytes to a service, dropped its courier and awaited `shutdown`. The service got 10,000 bytes and a reset.

**Cause.** The courier and its greeter each closed the session at once.

**Fix.** Both call `Dialer::leave`, which closes once the finished streams to services are acknowledged, or after three minutes. The session is not the current one meanwhile, so the next driver's courier does not wait for it. The courier's own streams are not reset first, since a backend takes that for a fault or for an item's outcome.

**Cost.** A driver stays present until those bytes have arrived.

**Tests.** The case of this name, and `a_session_that_is_left_closes_behind_its_finished_lasting_streams`.
