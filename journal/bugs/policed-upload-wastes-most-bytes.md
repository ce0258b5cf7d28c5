# Behind a narrow policer, a sender never slows to the link's rate

Status: fixed

The independent test of the clients found it. Through a policer of 64 kbit/s on a short path, `homing connect` sent 10.5 MB in 20 s, of which 0.1 MB arrived. At 128 kbit/s and 60 ms, 47% was lost.
Release 0.2 does the same. No byte is wrong or missing. But on the virtual clock, an endless upload's reader sometimes got only 2 to 9% of the link's rate in 40 s.

**Causes.**

- No cut for loss goes below 2,400 bytes a round, which is several times such a link's rate.
- On a short path, three probe timeouts pass before the policer admits the next packet. That is taken for lost coverage, and the sender starts afresh.
- Packets that are lost in a row count as one, so several whole windows go before the first cut.

**What failed.** The table gives the bytes that were sent for each one read, in 40 s behind a policer of 64 kbit/s with a burst of 1,500 bytes.

| Attempt | At 2 ms | At 30 ms | At 60 ms |
|---|---|---|---|
| None | 29.7 | 3.1 | 2.3 |
| A cut for loss with no queue may take a quarter off, below that floor | 29.7 | 2.7 | 1.9 |
| It may take half off | 29.7 | 2.0 | 1.8 |
| That, and timeouts of under a second keep the rate | 4.7 | 2.0 | 1.8 |

None reaches the 1.38 of other bad links. Cuts below the floor also bring back [the crawl after a full worker](session-crawls-after-a-full-worker-drains.md), whose refusals look like a policer's drops.
The way back to 1 MB a second took 28 s, where it takes 2.5 s. That would prolong every overload, so none was kept.

**Fix.** A sender goes below the floor on trial, and stays there only if that cures the loss ([narrow and changing links](../narrow-and-changing-links.md)).
A policer still gives no warning, so a photo costs 1.2 to 1.5 times its bytes, and the first on a network up to 1.8.

**Tests.** `an_upload_slows_to_the_rate_of_a_narrow_policer` and `a_link_that_narrows_in_mid_transfer_is_not_kept_full`.
