# In a fleet with backends of 0.2.0, one request to a `via` subject was shown twice

Status: fixed

The independent test of the reworked dispatch found it. A backend that lost NATS took the others for gone, and subscribed to their `via` subjects. A backend of 0.2.0 is in no queue group, so both got the request and numbered it.

A backend that sends no ticks has heirs only once it says that it is leaving. If it is killed, its subject gives "no responders", as in 0.2.0.
`a_backend_that_sends_no_ticks_has_no_heir_until_it_says_that_it_leaves` shows it.
