# On a narrow link, a lone upload takes its own queue for others', and fills it

Status: partly fixed

The independent test of the clients found it. One upload and an echo went through `homing connect`, over 100 to 155 kbit/s with a queue of 1 s. On 5 of 12 links the echoes took 1 s, where they otherwise take 0.2 s.
Behind a queue that drops at its tail, 20 to 42% of the bytes were lost and sent again. Release 0.2 does the same.

**Cause.** No cut goes below 2,400 bytes a round. A narrow link carries less than that, so three cuts leave the rate above the link's. The queue then passes for others', and the window grows until it loses packets.
Below 93 kbit/s there is a second cause. A packet's own time is taken to be 120 ms at most, so the rest of it passes for a queue.

**What failed.** A repeated cut was let down to one packet a round, and a queue of up to one packet got six cuts. Neither change was enough alone. But a sender that others have squeezed looks like one on a narrow link.
The last column is the least part of an equal share in any run of `bench/run uploads fairness`. It is 0.57 without the change.

| Where the change applied | Lone uploads, on the virtual clock | Least share |
|---|---|---|
| Everywhere | Cured from 100 kbit/s | 0.02 |
| While no measured rate has passed 320 kbit/s | Not cured at 2 ms | 0.02 |
| While a packet's time is over 40 ms and over the base | Nearly all cured from 100 kbit/s | 0.07 |
| While it is over 40 ms and over twice the base | Nearly all cured from 100 kbit/s, up to 30 ms | 0.57 |

The last left every figure for photos unchanged, and passed 10,000 seeds. But on real processes the bug then showed on 6 of 72 links, against 4 of 72 without it, so it was not kept.
That compared a debug build with a release build, on a busy machine. Why it still showed was not traced.

A wider margin in the contest cured few links. Allowing a packet 400 ms as well cured about half of those at 32 and 64 kbit/s, and was not tried on shared links.

**Fix.** Only a narrow link spreads out packets that were sent close together, so that is now the evidence ([narrow and changing links](../narrow-and-changing-links.md)).

**What is left.** At 64 kbit/s or less, a queue of three packets or fewer drops the burst that would show the rate. A first photo there can still cost 1.8 times its bytes.

**Tests.** `a_lone_upload_does_not_overflow_the_queue_of_a_narrow_link` and `a_link_that_narrows_in_mid_transfer_is_not_kept_full`.
