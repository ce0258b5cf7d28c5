# A soft move whose new path rebinds takes a round trip too long

Status: fixed

A sweep of fresh seeds found it in about one seed of 20,000, among them plain 910000145 and dense 900021416. On paths of over 500 ms, the backend sent data on the new path a round trip after P8's bound.

**Cause.** A soft move [tests the new path's width](narrow-path-stalls-download.md) with one padded challenge. A rebinding lost its answer. The client sent a second only when a small challenge had been answered, and moved a round trip after that.

**Fix.** If the test's ID comes from another address within 1 s, the server sends the test's answer there too, without padding. If the first test never arrived, the second carries a PING, so the server moves as soon as it has that one.
The PING alone was not enough by reading, since an upload's later packets on the old path can overtake it.

**Tests.** `a_rebinding_that_loses_the_answer_to_the_test_of_width_costs_no_round_trip` in homing-quic, and dense seeds 900050651 and 902084724 for the PING.

**Cost.** A server's session is 32 bytes larger. A path that is narrow towards the phone and rebinds during its test is taken, and left again as any path that has become narrow is.
