# A clone takes over from a paused fleet

**Found by** the design of proof after the write.

**How it showed.** A backend on a fresh clone becomes ready while the only other backend is paused.

**Cause.** The clone has the latest mark, and nobody answers its ask.

**Fix.** None. It [reads what it would read on the store of a dead fleet](../proof-after-the-write.md#what-no-backend-can-tell).

**Test.** The case `clone-takes-over-from-a-paused-fleet`.
