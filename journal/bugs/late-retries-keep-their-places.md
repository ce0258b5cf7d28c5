# Peers that answer their Retries late keep honest phones waiting for a handshake

Status: partly fixed

The independent test of the second fix for handshakes found it. 250 addresses begin 200 handshakes a second at a worker of 32 MiB, answer each Retry
4.5 s late, and finish none. Half of the honest phones then wait 3 to 11 s, where on 0.2.0 they waited 0.4 s. A handshake's place lasts for 2 s and
two round trips, and the peer chose the round trip.

No round trip past 2.5 s is believed. That lets such a handshake be displaced, but on real processes the honest phones still waited up to 11.4 s. The
cause is that [the budget affords 153 places](half-open-handshakes-escape-the-budget.md). Letting handshakes borrow memory that is free is the fix
that is left to try.

Test: `handshakes_that_answered_their_retries_late_still_give_way`. No case shows what is left.
