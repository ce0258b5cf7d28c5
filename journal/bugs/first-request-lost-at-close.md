# The HTTP/3 gateway dropped whole requests of a session that closed before it was first served

Status: fixed

The independent test of the clients found it. A client ended its handshake, sent a whole POST and closed, while the backend was paused. The service got 0 of 10 such requests, though
the manual says that a request that has arrived whole is passed on. Release 0.2 does the same.

**Cause.** `h3` opens its control stream and writes its settings before it reads any request. Both fail on a closed session, and the gateway then returned.

**Fix.** Our one-way streams discard what they are given once the session has closed (`OneWay` in `homing-gateway/src/http3/transport.rs`). `h3` therefore always starts, and learns of the close only after
the waiting requests have been accepted.

**Cost.** None is known.

**Test.** `a_whole_request_is_passed_on_though_its_session_closed_before_it_was_served` closes before the control stream is opened, and also while the settings wait for credit.
