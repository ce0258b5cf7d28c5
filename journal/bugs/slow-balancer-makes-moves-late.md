# While a balancer has turned slow, a move sometimes takes two seconds

Status: fixed

The simulator found it, at plain seed 733787, which is kept as a scenario file. One balancer is 150 ms slower than it was, and the phones' network has
just returned from 20 s of silence. A rebinding is echoed after 1.9 s, on a round trip of 0.4 s, against P8. About one other seed in 50 shows the same.

**Cause.** A worker leaves a slow balancer out of its mean delay only if three quarters of the balancers remain, which takes four. With two it took the fleet
for full, and a session that returned from an outage waited for a turn, though it came by the other balancer.

**Fix.** One slow lane is left out whenever all the others are clear. The cost is that with two or three balancers, as with more, a queue of over 100 ms at
only one of them holds no work back.

**Test.** `one_slow_lane_of_two_or_three_is_no_queue_unless_the_others_have_one` shows the rule, and `faults/run slow-balancer-makes-moves-late` plays the scenario at 401 seeds.
