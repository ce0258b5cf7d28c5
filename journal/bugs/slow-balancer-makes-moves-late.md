# While a balancer has turned slow, a move sometimes takes two seconds

Status: open

The simulator found it, at plain seed 733787, which is kept as a scenario file. One balancer is 150 ms slower than it was, and the phones' network has
just returned from 20 s of silence. A rebinding is echoed after 1.9 s, on a round trip of 0.4 s, against P8. About one other seed in 50 shows the same.

**Cause.** It is not traced. At most of those seeds the worker takes the fleet for full, because a lasting rise in the round trip looks like a queue for up
to two minutes. [A full fleet sends no copies](full-fleet-slows-moves.md) of a move's packets.

**Test.** `faults/run slow-balancer-makes-moves-late` shows it.
