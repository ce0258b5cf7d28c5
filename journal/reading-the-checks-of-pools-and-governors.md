# Reading the checks of pools and governors

This reading covers the checks that changed from c5d8f3d7 to f32bca8c, and a proposed change to `doors.py`. Nothing was run.

| Change | Verdict | Reason |
|---|---|---|
| `watches_give_way_on_a_full_link` | Looser | It lost its assertion that every promise holds. The expected failure that replaces it accepts any broken promise, though only late moves are known. |
| The sieve past capacity | Looser | It has 30 seeds for 40, lighter side loads, and 3.5 s to settle for 1.5. Each class's share is no longer checked, not even the uploads' fifth. Notices explain only the lower total. |
| The sieve under a quota | Looser | The load fell from 3.4 times capacity to 1.15. Small packets may lose 12.5% for 2.5%, and waits have no limit. |
| The sieve's other tests | Looser | Handshakes beside a flood, and one long stall, have lighter loads. The floods' share is not checked. Stalls in a row are no longer excused, by design. |
| The excuse for unknown IDs | Deleted with its test | The fault case remains, but the bug's page still names both. |
| The virtual thread | It flatters under a quota | It adds stalls and charges notices in full. But it times every datagram, and turns in 2 ms where the product takes 5. It shows more photos under a quota than before, while real runs show about half. |
| Web refusals | Looser | Three checks dropped HTTP/2, in the commit that changed how it refuses. The blame on curl is unproven, since a related error is far rarer beside nginx. |
| Other web cases | Looser | Items repeat any 503 for a minute, two waits grew, and HAProxy departs from the manual by `fall 60`. |
| `far_phone_dials_a_bridge_at_each_start` | Looser | Two of five starts may dial, for one. It no longer shows that it can see a dial. |
| `pools_in_an_upgrade` | Looser | It retries for a minute until twelve answers are right, so an intermittent fault can pass. |
| `cburst 128k` in `doors.py` | A sound repair, slightly looser | The default of 1,600 bytes cancelled the stated burst. The link carries about 95 updates a second, against a limit of 90, and the bucket adds under two. It also forgives the product's own pauses of up to 130 ms. |
| `kills.py` | Acceptable | An earlier move to cellular now counts. Both ends must still name each network, and the return must be fresh. |
| Five lines leave `known.toml` | Mended | Their cases and scenarios are unchanged, and each has a matching change in the product. The policer's rests on one seed. The drain is mended only for answers of a known length, and the rest has no expected failure. |
| Seed 731004483 | Stricter | It passed by luck, so a scenario now tests its cause. |
| Two expected failures play many seeds | Stricter | One bad seed now satisfies each, though, so neither shows a worsening. |
| P4's judge, the watch's bits, lost events | Stricter | A notice must be authentic, and the others assert more. |
| Late HTTP/2 hellos, CONNECT, a rebinding's challenges | Acceptable | They follow intended changes of behaviour. |

## Promises

One promise narrowed: watches may come "more seldom" on a full link. That has no bound, and the known issues say that two stalls cause it too. The promise of `revoked` widened, to cover bearer tokens.

## What was restored

The watches' test again allows no broken promise but P8. The sieve's test past capacity has its 40 seeds and both checks of the classes' shares, and the floods' share is checked again. The cases of the far phone and of pools in an upgrade have their first limits.
The other loosenings stand: the sieve's lighter loads and longer settling, its test under a quota, the web cases, and the virtual thread's turn of 2 ms.

## Two later changes

Each was read by someone who had not made it.

- **The two cases of the simulator's blame** counted real stalls of the host as wrong blame. They now play alone, and a run is void, twice at most, if the twins were slow and the kernel says that the host withheld over 5% of the busy time. The reader asked for that second condition.
- **`token-key-is-replaced-through-a-failover`** tried a stolen token under a second after its key's withdrawal, which counts only from a backend's next renewal. It now waits until 2 s have passed. That allows one missed renewal, so it is a little looser than the promise.
