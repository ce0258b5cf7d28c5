# Peers that answer their Retries late keep honest phones waiting for a handshake

Status: fixed

The independent test of the second fix for handshakes found it. 250 addresses begin 200 handshakes a second at a worker of 32 MiB, answer each Retry
4.5 s late, and finish none. Half of the honest phones then wait 3 to 11 s, where on 0.2.0 they waited 0.4 s. A handshake's place lasts for 2 s and
two round trips, and the peer chose the round trip.

No round trip past 2.5 s is believed. That lets such a handshake be displaced, but on real processes the honest phones still waited up to 11.4 s. The
cause was that [the budget afforded 153 places](half-open-handshakes-escape-the-budget.md). Handshakes [borrow free memory](slow-rush-never-connects.md), and those
whose Retry took over a second leave an eighth of the places to quicker ones. Honest phones on paths that slow still compete with such peers.

Tests: `handshakes_that_answered_their_retries_late_still_give_way` and `handshakes_that_answer_their_retries_late_leave_places_for_quick_ones`. The run on real processes was not repeated.
