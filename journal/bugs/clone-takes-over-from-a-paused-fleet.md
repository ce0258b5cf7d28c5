# A clone takes over from a paused fleet

**Found by** the design of proof after the write.

**How it showed.** A backend on a fresh clone becomes ready while the only other backend is paused.

**Cause.** The clone has the latest mark, and nobody answers its ask.

**Fix.** By [the rule](../proof-after-the-write.md#silence-is-no-proof), the clone is refused if the paused backend is on the same machine and network namespace, or if it lacks the newest photo.
Elsewhere a whole clone [reads as the store of a dead fleet would](../proof-after-the-write.md#what-no-backend-can-tell).

**Test.** The case `clone-takes-over-from-a-paused-fleet`.
