# Members beyond a cut

Independent tests showed that a balancer treated a worker that it reached by a relay as less than a member. It was left out of placement and of the operator's lists,
and its last report stood for ever. A worker that had been cut off also issued IDs that were already condemned. The options below were weighed by reading, except where a test is named.

## Who places a session

| Option | Verdict |
|---|---|
| Relay heartbeats, so that every balancer has every report | It would mend placement, keys and lists at once. But a cut zone would make each balancer pass on thousands of heartbeats, and lateness must make no work. |
| Use the relay whenever no direct worker is ready and open | The relay's workers may be worse than ours. A backend that started beyond the cut has no relay until one of its IDs comes. |
| Each heartbeat between balancers names the best sort of worker that its sender hears | Chosen. It is one byte, and needs no member for the worker. A relayed first packet is never relayed again, so there is no loop. |

Keys need nothing new, since the relay already reports what its workers use. The commands ask every balancer, since only they need the whole list.

## Which incarnation a cut-off worker issues

A verdict needs 11.5 s of silence from an incarnation that the balancers knew of throughout. A balancer that is cut off with the worker goes on claiming a quorum for 2 s, which the first version forgot. So an incarnation that is under 8.5 s old, counted from the last such claim, is under none.

| Option | Verdict |
|---|---|
| Refuse sessions while no quorum answers | A fleet with no quorum must still serve. |
| Reincarnate in full each period | Each would add a key schedule that every unknown ID is tried against, and would renew every session's IDs. A day with no quorum would leave 8,000. |
| Change only the incarnation, keep the counter, and name it in heartbeats | It failed two tests. The worker no longer heard that its first incarnation was proved dead, and balancers gathered a life for each period. |
| The same, but heartbeats keep naming the first | Chosen. An ID's counter finds its incarnation by a binary search. On its return the worker reincarnates in full, as before. |
