# How many photos a backend writes at once

**Problem.** Thirty-two photos that share a link which has just turned narrow all time out together, and none is stored. The old answer let them all start, and called all but one back after 8 s.
A proxy that buffers cannot be called back, so `buffered-photos-jam-a-slow-link` stayed open. That answer also counted a photo's many requests, and a photo now has one.

**Chosen: a congestion window** (`window.rs`, with no I/O). It starts at three, grows by one for each write that ends within 4 s, and falls back to twice what was used in the last 2 s.
A slow write shrinks it by a half place, unless it took no longer than the quickest, since distance is not helped by sending fewer. A write that has waited 10 s while a later one ended is sent again under a new key.
That is QUIC's rule for loss, and a trial write serves as the probe when no photo follows.

| Tried | Result |
|---|---|
| Start at four | Four photos and two trials share the case's link, so the first would end at about 18 s, which is the case's limit. It was not run. With three it passes, as do both cases that were open. A burst after idling pays one more round trip at most. |
| Grow only if one more write would still end within 27 s on a shared link | A store 17 s away stuck at one write: 100 photos took 1,649 s in the model, against a limit of 300. One write alone cannot tell distance from a narrow link, so the window must probe. It now does, at half speed. |
| Take a write for lost after 2 s | It would send twice a photo that is held for 4.5 s while others pass, which `resent-photo-duels-with-itself` forbids. It was not run. At 10 s a lost request costs a third of the 30 s timeout. |

**Sending phones away with no notes.** Backends used to vouch for the store in notes that the balancers passed round. Now the only evidence is the balancers' count of impaired backends, so a slow store impairs a backend too.
The first form of that was wrong: backends that share a slow store find it well in turn, each for 8 s, and the count added those up to 10 s of health (seed 4 of the model in `standing.rs`).
A backend that has found the store slow now stays impaired until it has been well for 10 s.

`crates/homing-store/e2e/slow.py`, with 4 backends and 96 phones, was run once. No session was replaced while the store was slow, came and went, or lost requests. At 400 kB/s it stored 46 photos in 40 s, where about 64 fit.
A backend that alone was cut off had handed its phones over after 17 s.

**Cost.** One bit serves both the store and dispatch, so a backend that lacks one keeps its phones while most others lack the other.
