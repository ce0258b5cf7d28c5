# A control message of kind 0x10, or an unknown one over 65,536 bytes, closed the session

Status: fixed

The independent test of the clients and connectors found it. The manual says that unknown kinds are skipped. But 0x10 is the load test's ping, which was refused outside a
test, and every other kind was held whole, up to the limit.

Only known kinds are held whole. The rest pass in pieces and are ignored, as 0x10 is outside a test. `an_unknown_kind_of_any_length_is_never_held` shows the one part, and
`a_test_ping_outside_a_test_is_skipped` the other.
