# The check of P4 blamed a sound balancer for a reply that another had lost

**Found by** two sweeps of the simulator, at plain seed 3730045947 and dense seed 3725000327.

**How it showed.** "2 packets in a row drew no answer", through a balancer that was forwarding well.

**Cause.** It is the checker's. `--trace` does not show which balancer carries a datagram, so two temporary prints did. In both seeds:

1. The first "ignored" packet was the second copy of a path response. Its first copy had just been answered, so it needed no answer.
2. The next packet came through a balancer that was cut from heartbeats, and reached its owner. P4 promises no more than that.
3. A worker sends no replies through a balancer that answers no heartbeats, since the link may be dead in that direction. So the acknowledgement took another balancer, which had failed 338 ms before in one seed, and 267 ms in the other.
   A worker needs up to 400 ms to notice that: one heartbeat, and the wait for its answer.
4. The phone's next packet came over half a second later, because of a slow path in one seed and a stall in the other. The check judges a packet as it arrives, so its prompt answer was too late to count.

The check already excused step 3 if the other balancer was degraded, but not if it had just stopped.

**Fix.** It now also excuses a packet if its own balancer has a fault, and another's death, pause or cut began within the last 400 ms or since the last packet that it counted. A second reader checked this.
The product is unchanged, and the phone still pays for the lost reply with one retransmission.

**Tests.** `p4_excuses_a_reply_through_another_balancer_only_just_after_that_fails` shows that the check still fires if the balancer has heartbeats, if the other still forwards, or if the silence goes on.
`scenarios/deterministic/drawn/replies-meet-a-balancer-that-has-just-paused.toml` forces the situation. It raised 5 to 8 false alarms at each of 4 seeds, and now raises none at 20.
Five versions of it with no jitter raised none, presumably because the backend's own second copy then leaves after the phone's arrives, and counts as its answer.

## Another cause on cf46680e

Seed 4100004862 has the same message, and was wrongly described as a move on a slow path. The phone was on a path of 33 ms, and a firewall had just cut its flow.
Its backend had been 20 ms slower for 2 s, and was reporting that it was full. Challenges from two new ports drew nothing, and a third was answered 3 s after the first, when the load was normal again.
Which node dropped them was not traced, since the code for overload has been replaced.

That scenario's file breaks P4 at 6 of the seeds from 1 to 150 on cf46680e, and at none today, even without the fix above. So it is not luck that the seed now passes.
