# When two of five backends had NATS, the other three kept their phones

Status: fixed

The independent test of the reworked dispatch found it. A minority on NATS gave way if any other backend vouched for dispatch, so the two gave way to each other.

A bit in a backend's note says that it is of a minority, and a minority gives way only to one that is not. Counting those that vouch would not do, since a backend sees only four notes at a time.
`three_backends_without_nats_send_their_phones_to_the_other_two` shows it.
