# Updates that followed `via` went on reaching a driver's older phone

Status: fixed

The independent test of dispatch's second fixes found it. A driver has two phones on two backends, and the dispatcher follows `via`. After one gap of
1.5 s on the newer phone, or if that phone arrived later, every update was `read` by the older one alone.

**Cause.** A push by `via` asked the driver's keeper only when it failed, and every `read` renewed the `via`.

**Fix.** A keeper tells a backend that its session is outranked, at once and then with each heartbeat. For the next 10 s, that backend sends the driver's `via` requests to the keeper.

**Tests.** `via_reaches_a_newer_phone_on_another_backend` and `an_update_that_comes_straight_to_an_older_session_goes_to_the_newest`.

**Cost.** A keeper sends up to one more message a second to each backend that has such a session.
